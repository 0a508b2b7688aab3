"""The plugin beside NCCL's own sockets, both under the released NCCL, with no GPU. It needs root.

    ring.py target/release/libnccl_net_graywire.so [OTHER_BUILD.so]

The transports take turns. Each line is one run's figures, in milliseconds, and every sum is checked.
The kernel is a stand-in that runs on the processor, and the NICs are veth pairs.
"""

import argparse
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python/checks"))

from real_nccl import Servers

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("plugins", type=Path, nargs="+")
parser.add_argument("--each", type=int, default=1, help="ranks on each of the two servers")
parser.add_argument("--mbits", type=int, default=0, help="each NIC's rate, or 0 for no limit")
parser.add_argument("--bytes", type=int, nargs="*", default=[4096, 25 << 20])
parser.add_argument("--loss", type=float, nargs="*", default=[0.5, 100], help="percents")
parser.add_argument("--seconds", type=float, default=3, help="of each state")
parser.add_argument("--runs", type=int, default=3)
args = parser.parse_args()


def steps_since(servers: Servers, start: float) -> list[float]:
    """How long each all-reduce took, from then until a while later."""
    time.sleep(max(start + args.seconds - time.time(), 0))
    return [span * 1e3 for end, span in servers.ranks[0].steps() if end > start]


def describe(spans: list[float]) -> str:
    if not spans:
        return "stops"
    return f"median {statistics.median(spans):.3f}, longest {max(spans):.1f}"


def wait_for(is_so: Callable[[], bool], start: float) -> str:
    while not is_so():
        if time.time() > start + args.seconds:
            return "never"
        time.sleep(0.002)
    return f"{(time.time() - start) * 1e3:.0f}"


def healthy(servers: Servers, size: int) -> str:
    servers.start(args.each, f"--bytes={size}")
    servers.step(3)
    spans = steps_since(servers, time.time())
    servers.finish()
    speed, rings = servers.rings()
    return f"{size} bytes: {describe(spans)}; NCCL planned {len(rings)} x {speed:g} GB/s"


def faulty(servers: Servers, percent: float) -> str:
    """The fault strikes the second server's busiest NIC."""
    servers.start(args.each, f"--bytes={25 << 20}")
    servers.step(3)
    shares = servers.shares(1)
    nic = max(shares, key=shares.__getitem__)
    before = steps_since(servers, time.time())
    servers.switch.drop([f"h1-{nic}"], percent / 100)
    onset = time.time()
    named = wait_for(lambda: any(f"link={nic} " in it.log() for it in servers.ranks), onset)
    during = steps_since(servers, onset)
    servers.switch.mend()
    after = steps_since(servers, time.time())
    return (
        f"{percent:g}% loss: before {describe(before)}; during {describe(during)};"
        f" named after {named}; mended {describe(after)}"
    )


def killed(servers: Servers) -> str:
    servers.start(args.each, "--bytes=4096")
    servers.step(3)
    start = time.time()
    for rank in servers.ranks[args.each :]:
        rank.process.kill()
    noticed = wait_for(lambda: any("error 6" in it.log() for it in servers.ranks), start)
    return f"a killed server: noticed after {noticed}"


for _ in range(args.runs):
    for plugin in [*args.plugins, None]:
        with Servers(str(plugin.resolve()) if plugin else None) as site:
            name = plugin.name if plugin else "NCCL's sockets"
            if args.mbits:
                site.limit(args.mbits)
            for count in args.bytes:
                print(f"{name}: {healthy(site, count)}", flush=True)
            for loss in args.loss:
                print(f"{name}: {faulty(site, loss)}", flush=True)
            print(f"{name}: {killed(site)}", flush=True)
