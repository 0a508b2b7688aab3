"""The plugin beside NCCL's own sockets, both under the released NCCL, with no GPU. It needs root.

    ring.py target/release/libnccl_net_graywire.so [OTHER_BUILD.so]

The transports take turns. Each line is one run's figures, in milliseconds, and every sum is checked.
The kernel is a stand-in that runs on the processor, and the NICs are veth pairs.
"""

import argparse
import re
import statistics
import sys
import time
from collections.abc import Callable
from datetime import datetime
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
parser.add_argument(
    "--onsets", type=int, default=1, help="of each loss in a run, each in a new job"
)
parser.add_argument("--offload", action="store_true", help="a burst crosses a link as one packet")
parser.add_argument("--threads", type=int, nargs="*", default=[0], help="NCCL_SOCKET_NTHREADS")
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


def busy_spells(servers: Servers, nic: str, start: float) -> list[float]:
    """When this NIC carried most of its server's payload, in ms from then until a while later."""
    spells, last = [], servers.hosts[1].sent()
    while time.time() < start + args.seconds:
        time.sleep(0.005)
        sent = servers.hosts[1].sent()
        # Between two all-reduces there are only probes, of which this is 50 ms' worth.
        if (total := sum(sent.values()) - sum(last.values())) > 4e6:
            spells += [(time.time() - start) * 1e3] * (sent[nic] - last[nic] > 0.9 * total)
            last = sent
    return spells


def logged_after(servers: Servers, words: str, onset: float) -> str:
    """By the time in the log of the server whose link it is."""
    log = "".join(it.log() for it in servers.ranks[args.each :])
    times = re.findall(rf"time=(\S+)Z .* {words}", log)
    first = min((datetime.fromisoformat(f"{it}+00:00").timestamp() for it in times), default=None)
    return "never" if first is None else f"{(first - onset) * 1e3:.0f}"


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
    # The rule takes effect some milliseconds later.
    onset = time.time()
    servers.switch.drop([f"h1-{nic}"], percent / 100)
    left = max(busy_spells(servers, nic, onset), default=0)
    during, named = steps_since(servers, onset), logged_after(servers, f"link={nic} ", onset)
    servers.switch.mend()
    mended = time.time()
    after = steps_since(servers, mended)
    back = logged_after(servers, f"link={nic} judge=host state=fit", mended)
    return (
        f"{percent:g}% loss: before {describe(before)}; during {describe(during)};"
        f" named after {named}; last busy after {left:.0f}; taken back after {back};"
        f" mended {describe(after)}"
    )


def killed(servers: Servers) -> str:
    servers.start(args.each, "--bytes=4096")
    servers.step(3)
    start = time.time()
    for rank in servers.ranks[args.each :]:
        rank.process.kill()
    noticed = wait_for(lambda: any("error 6" in it.log() for it in servers.ranks), start)
    return f"a killed server: noticed after {noticed}"


transports = [(it.name, str(it.resolve()), 0) for it in args.plugins]
transports += [(f"NCCL's sockets, {it} threads", "", it) for it in args.threads]
for _ in range(args.runs):
    for name, plugin, threads in transports:
        with Servers(plugin or None, offload=args.offload) as site:
            if threads:
                site.variables |= {
                    "NCCL_SOCKET_NTHREADS": str(threads),
                    "NCCL_NSOCKS_PERTHREAD": "1",
                }
            if args.mbits:
                site.limit(args.mbits)
            for count in args.bytes:
                print(f"{name}: {healthy(site, count)}", flush=True)
            for loss in args.loss * (args.onsets if plugin else 1):
                print(f"{name}: {faulty(site, loss)}", flush=True)
                # The next job must not inherit a verdict.
                for kept in site.folder.glob("*/link-*.json"):
                    kept.unlink()
            print(f"{name}: {killed(site)}", flush=True)
