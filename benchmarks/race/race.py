"""Graywire, Gloo and Open MPI in turn, between network namespaces, with every result checked.

    race.py bf16:25M all_gather:f32:1M buckets:bf16:2G --shape 2x4 --cores 6 --nics 4

It needs root, and times the Graywire that is installed in the Python that runs it. A sample is the
slowest rank's time for a call, or its mean over a batch of small calls. A figure is the median of the
rounds' medians. "speed" is the best rival's time over the entrant's, so above 1 the entrant is faster.
"CPU s/GB" is a rank's processor time. "wire" is what a host sent over the least that it must send.
Buckets are also given as a share of a training step of 1.2 s.
"""

import argparse
import math
import os
import signal
import statistics
import sys
from collections.abc import Callable
from functools import partial

from case import Case
from entrants import Job, Result, Stalled
from hosts import Hosts

Entrant = Callable[[list[Case]], dict[Case, Result]]
#: Each case's results for each entrant, one a round.
Runs = dict[Case, dict[str, list[Result]]]
RIVALS = ("gloo", "mpi")
STEP_MS = 1200


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("cases", nargs="*", default=["f32:4K", "bf16:25M", "bf16:256M"], help="[call:]type:size")
    add("--shape", default="4x1", help="hosts x ranks a host")
    add("--cores", type=int, default=3, help="for each host")
    add("--nics", type=int, default=2)
    add("--mtu", type=int, default=9000)
    add("--mbits", type=int, nargs="+", default=[], help="each rail's rate; by default no limit")
    add("--loss", type=float, help="the percent that one NIC loses; compare with --loss 0")
    add("--rounds", type=int, default=3)
    add("--patience", type=float, default=180, help="seconds after which a job has stalled")
    add("--sum", default="exact", choices=["exact", "ordered"])
    add("--data", default="binades", choices=["binades", "cauchy"], help="under PyTorch")
    add("--baseline", metavar="PYTHON", help="a Python that has another build of Graywire")
    add("--only", nargs="+", default=[""], help="entrants whose names begin so")
    return parser


def entrants(job: Job, baseline: str | None) -> dict[str, Entrant]:
    chosen: dict[str, Entrant] = {}
    for name, python in ("graywire", sys.executable), ("baseline", baseline):
        if python:
            chosen[f"{name} torch"] = partial(job.pytorch, python, "graywire")
            chosen[f"{name} rust"] = partial(job.library, python)
    chosen["gloo"] = partial(job.pytorch, sys.executable, "gloo")
    for name, algorithm in ("default", 0), ("ring", 5), ("rabenseifner", 6):
        chosen[f"mpi {name}"] = partial(job.mpi, algorithm)
    return chosen


def race(args: argparse.Namespace) -> Runs:
    """Runs the entrants in turn, and in the opposite order in every other round."""
    cases = [Case.parse(it) for it in args.cases]
    count, ranks = shape(args)
    runs: Runs = {case: {} for case in cases}
    with Hosts(count, args.cores, args.nics, args.mtu, args.mbits) as hosts:
        if args.loss is not None:
            hosts.harm(args.loss)
        everyone = entrants(Job(hosts, ranks, args.sum, args.data, args.patience), args.baseline)
        names = [it for it in everyone if it.startswith(tuple(args.only))]
        for turn in range(args.rounds):
            for name in names[:: -1 if turn % 2 else 1]:
                try:
                    results = everyone[name](cases)
                except Stalled:
                    results = dict.fromkeys(cases, Result(math.inf, None, None))
                for case, result in results.items():
                    runs[case].setdefault(name, []).append(result)
    return runs


def shape(args: argparse.Namespace) -> tuple[int, int]:
    hosts, ranks = map(int, args.shape.split("x"))
    if hosts < 2 or ranks < 1:
        raise ValueError("a race needs at least two hosts, and a rank on each")
    return hosts, ranks


def median_ms(results: list[Result]) -> float:
    return statistics.median(it.ms for it in results)


def report(args: argparse.Namespace, runs: Runs) -> None:
    def column(values: list[float | None], unit: float) -> str:
        known = [it for it in values if it is not None]
        return f"{statistics.median(known) / unit:10.2f}" if known else f"{'-':>10}"

    loss = "" if args.loss is None else f", one losing {args.loss}%"
    rates = f" of {'/'.join(map(str, args.mbits))} Mbit/s" if args.mbits else ""
    print(
        f"{args.shape} on {args.cores} cores a host, {args.nics} NICs{rates}{loss},"
        f" MTU {args.mtu}, load {os.getloadavg()[0]:.0f}"
    )
    for case, table in runs.items():
        print(f"{case.name:26}{'ms':>9}{'best':>9}{'worst':>9}{'speed':>7}  CPU s/GB      wire")
        rivals = [median_ms(it) for name, it in table.items() if name.startswith(RIVALS)]
        for name, results in table.items():
            ms, each = median_ms(results), [it.ms for it in results]
            speed = min(rivals, default=math.nan) / ms
            cpu = column([it.cpu_ms for it in results], case.size_bytes / 1e6)
            wire = column([it.wire_bytes for it in results], case.least_bytes(*shape(args)))
            times = f"{ms:9.4g}{min(each):9.4g}{max(each):9.4g}"
            share = f"  {ms / STEP_MS:.0%} of a step" if case.operation == "buckets" else ""
            print(f"  {name:24}{times}{speed:7.2f}{cpu}{wire}{share}")


def main() -> None:
    parser = options()
    args = parser.parse_args()
    if os.geteuid():
        parser.error("network namespaces need root")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    try:
        report(args, race(args))
    except ValueError as error:
        parser.error(str(error))


if __name__ == "__main__":
    main()
