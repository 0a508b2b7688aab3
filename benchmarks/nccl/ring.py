"""The plugin beside NCCL's own socket transport, through the same C interface, with no GPU.

    ring.py target/release/libnccl_net_graywire.so --nccl .../nvidia/nccl/lib/libnccl.so.2

For each fault it prints the mean step before and after, their ratio, that ratio over the one that the
remaining NICs allow, and the time lost in the first second beyond what they allow. Every byte is
checked.
"""

import argparse
import itertools
import os
import subprocess
import tempfile
import time
from pathlib import Path

from hosts import Hosts

SOURCE = Path(__file__).resolve().parents[2] / "crates/nccl/tests/ring.c"

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("plugin", type=Path)
parser.add_argument(
    "--nccl", type=Path, help="a libnccl.so.2 of version 2.30 or later, with its symbols"
)
parser.add_argument("--hosts", type=int, default=4)
parser.add_argument("--rails", type=int, default=4)
parser.add_argument("--mbits", type=int, default=1000, help="each NIC's rate, or 0 for no limit")
parser.add_argument("--mtu", type=int, default=9000)
parser.add_argument("--channels", type=int, default=4)
parser.add_argument("--bytes", type=int, default=25 << 20)
parser.add_argument("--loss", type=float, nargs="+", default=[0.5, 5, 100], help="percents")
parser.add_argument(
    "--seconds", type=float, default=3, help="before the fault, during it, and after it"
)
args = parser.parse_args()


def mean_step(ends: list[float], start: float, stop: float) -> float:
    within = [end for end in ends if start <= end <= stop]
    return (within[-1] - within[0]) / (len(within) - 1) if len(within) > 1 else float("inf")


def measure(hosts: Hosts, ring: Path, name: str, table: list[str], loss: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        logs = [Path(folder, f"log{rank}") for rank in range(args.hosts)]
        shape = [str(it) for it in (args.hosts, args.channels, args.bytes)]
        ranks = [
            subprocess.Popen(
                [*hosts.within(rank), ring, *table, folder, str(rank), *shape],
                env={"NCCL_SOCKET_IFNAME": "nic", "GRAYWIRE_LOG": "off", **os.environ},
                stdout=log.open("w"),
            )
            for rank, log in enumerate(logs)
        ]
        try:
            while not logs[0].read_text() and ranks[0].poll() is None:
                time.sleep(0.1)
            times = [time.monotonic() + 0.5]
            rates = []
            for percent in (loss, 0):
                time.sleep(args.seconds - 1)
                before, start = hosts.sent(1), time.monotonic()
                time.sleep(1)
                pairs, span = zip(before, hosts.sent(1), strict=True), time.monotonic() - start
                rates.append("/".join(f"{(b - a) * 8e-6 / span:.0f}" for a, b in pairs))
                times.append(time.monotonic())
                hosts.lose(percent)
            time.sleep(args.seconds)
            Path(folder, "stop").touch()
            codes = [rank.wait(60) for rank in ranks]
        finally:
            for rank in ranks:
                rank.kill()
        assert codes == [0] * args.hosts, codes
        lines = logs[0].read_text().splitlines()
    ends = [float(line.split()[2]) for line in lines if line.startswith("step")]
    start, onset, repair = times
    healthy, faulty = mean_step(ends, start, onset), mean_step(ends, onset + 1, repair)
    allowed = healthy * args.rails / max(args.rails - 1, 1)
    early = [b - a for a, b in itertools.pairwise(ends) if b > onset and a < onset + 1]
    print(
        f"{name:8} {loss:5}%  healthy {healthy * 1e3:8.3f} ms  faulty {faulty * 1e3:8.3f} ms"
        f"  x{faulty / healthy:5.2f}  of allowed x{faulty / allowed:5.2f}"
        f"  lost {max(sum(early) - allowed * len(early), max(early) - allowed) * 1e3:6.0f} ms"
        f"  repaired {mean_step(ends, repair + args.seconds - 1, ends[-1]) * 1e3:8.3f} ms"
        f"  Mbit/s {rates[0]}, then {rates[1]}",
        flush=True,
    )


with (
    tempfile.TemporaryDirectory() as scratch,
    Hosts(args.hosts, args.rails, args.mbits, args.mtu) as site,
):
    program = Path(scratch, "ring")
    subprocess.run(["cc", "-O2", "-o", program, SOURCE, "-ldl"], check=True)
    tables = {"graywire": [str(args.plugin.resolve()), "ncclNetPlugin_v12"]}
    if args.nccl:
        listed = subprocess.check_output(["nm", args.nccl], text=True).splitlines()
        at = {line.split()[-1]: line.split()[0] for line in listed}
        tables["socket"] = [str(args.nccl), f"0x{at['ncclNetSocket']},0x{at['cudaGetDevice']}"]
    for percent, (label, words) in itertools.product(args.loss, tables.items()):
        measure(site, program, label, words, percent)
