"""Small calls from Rust and in Open MPI, timed one by one between network namespaces.

    cargo build --release -p graywire-perf --example each_call
    small.py all-reduce:4096 barrier:0 async-8:4 --shape 2x8 --cores 8

It needs root. A case is KIND:BYTES, of `f32`, and every result is checked. A call's time is that of
its slowest rank. The figures are each round's median, and the 99th percentile of all rounds, in us.

  all-reduce, barrier, broadcast, all-gather, reduce-scatter   blocking calls, with no pause
  async, async-8   so many all-reduces are started and then awaited; the time is for all of them
  spaced           an all-reduce after each 2 ms of computing
  beside           the same, beside all-reduces of 25 MiB on another communicator; not in Open MPI
"""

import argparse
import signal
import statistics
import sys
from pathlib import Path

from case import parse_shape
from entrants import Job, Result
from hosts import Hosts

_BUILT = Path(__file__).resolve().parents[2] / "target" / "release" / "examples" / "each_call"


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("cases", nargs="*", default=["all-reduce:4096", "barrier:0"])
    add("--shape", default="4x1", help="hosts x ranks a host")
    add("--cores", type=int, default=1, help="for each host")
    add("--mtu", type=int, default=9000)
    add("--calls", type=int, default=2000)
    add("--rounds", type=int, default=3)
    add("--entrants", nargs="+", default=[str(_BUILT), "mpi"], help="builds of each_call, or mpi")
    return parser


def run(job: Job, entrant: str, calls: int, cases: list[str]) -> dict[str, Result]:
    if entrant != "mpi":
        return dict(zip(cases, job.ranks([entrant, str(calls), *cases]), strict=True))
    cases = [it for it in cases if not it.startswith("beside")]
    return dict(zip(cases, job.mpirun("mpi_each_call", [str(calls), *cases]), strict=True))


def main() -> None:
    args = options().parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    shape = parse_shape(args.shape)
    runs: dict[str, dict[str, list[Result]]] = {case: {} for case in args.cases}
    with Hosts(len(shape), args.cores, 2, args.mtu, []) as hosts:
        job = Job(hosts, shape, "exact", "ordinary", None, patience_s=180)
        for turn in range(args.rounds):
            for entrant in args.entrants[:: -1 if turn % 2 else 1]:
                for case, result in run(job, entrant, args.calls, args.cases).items():
                    runs[case].setdefault(entrant, []).append(result)
    for case, entrants in runs.items():
        for entrant, results in entrants.items():
            samples_ms = [it for result in results for it in result.samples_ms]
            medians = "".join(f"{1e3 * it.ms:9.1f}" for it in results)
            tail = 1e3 * statistics.quantiles(samples_ms, n=100)[-1]
            print(f"{args.shape} {case:20}{medians}   p99 {tail:8.1f}   {Path(entrant).name}")


if __name__ == "__main__":
    main()
