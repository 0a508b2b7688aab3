"""Races DDP, FSDP2 and HSDP steps against Gloo, between network namespaces.

    steps.py --shapes 4x1 2x8 --work computing ddp-llama fsdp-llama hsdp-llama
    steps.py --shapes 4x1/2 --baseline ../old-venv --also quiet:GRAYWIRE_DETECTION=off

It needs root, and times the Graywire that is installed in the Python that runs it. A shape is
HOSTSxRANKS, with one core a rank unless /CORES gives a host's cores. The entrants take turns of
a few seconds on the same cores, and each one's losses must agree with Gloo's. Each rank of each
entrant needs about 1 GB.

  median, p99   of the steps, each on its slowest rank. With under 100 steps, p99 is the slowest
  over Gloo's   the median of the ratios of paired turns, and their quartiles; under 1 is faster
  others        the percent of a core that a rank's threads use, but for the main one
"""

import argparse
import contextlib
import dataclasses
import json
import math
import re
import statistics
from collections.abc import Iterator
from pathlib import Path

from catalog import BACKGROUND, CALLS, TRAININGS
from turns import Entrant, Hosts, Job, Turn, run_as_root, track_options

#: Each entrant's turns at one work.
Table = dict[str, list[Turn]]

HEADING = "median ms  p99 ms  over Gloo's        at p99  others  wakes/s  packets/s"


def options() -> argparse.ArgumentParser:
    parser = track_options(__doc__)
    add, usual = parser.add_argument, [*BACKGROUND, *TRAININGS]
    add("--shapes", nargs="+", default=["4x1", "2x2", "2x8"])
    add("--work", nargs="+", default=usual, choices=[*usual, *CALLS])
    add("--launches", type=int, default=2)
    add("--turns", type=int, default=3, help="of each entrant at each work, in a launch")
    add("--also", nargs="+", default=[], metavar="NAME:VARIABLE=VALUE,...", help="more entrants")
    add("--threads", action="store_true", help="show each thread's share of a core")
    add("--json", type=Path, help="where to keep every figure")
    return parser


def entrants(args: argparse.Namespace) -> dict[str, Entrant]:
    chosen = {"gloo": Entrant("gloo"), "graywire": Entrant()}
    for venv in args.baseline:
        chosen[venv.name] = Entrant(python=str(venv / "bin" / "python"))
    for name, _, words in (it.partition(":") for it in args.also):
        pairs = (it.partition("=") for it in words.split(",") if it)
        chosen[name] = Entrant(variables={key: value for key, _, value in pairs})
    return chosen


def race(args: argparse.Namespace, shape: str) -> Iterator[tuple[str, Table]]:
    """Gives each work's turns, once its last launch has taken them.

    The order is reversed in every other turn. Each entrant's first at a work is not counted.
    """
    if not (parts := re.fullmatch(r"(\d+)x(\d+)(?:/(\d+))?", shape)):
        raise ValueError(f"{shape} is no shape: write 2x8, or 4x1/2 for hosts of two cores")
    count, ranks, cores = int(parts[1]), int(parts[2]), int(parts[3] or parts[2])
    everyone = entrants(args)
    tables: dict[str, Table] = {work: {name: [] for name in everyone} for work in args.work}
    for launch in range(args.launches):
        with contextlib.ExitStack() as stack:
            jobs = {}
            for name, entrant in everyone.items():
                # The jobs of one host would share its links' probers.
                hosts = stack.enter_context(Hosts(count, cores, args.nics, args.mtu, args.mbits))
                jobs[name] = stack.enter_context(Job(hosts, ranks, entrant))
            for job in jobs.values():
                job.await_start()
            for work, table in tables.items():
                for turn in range(args.turns + 1):
                    for name in list(jobs)[:: -1 if (launch + turn) % 2 else 1]:
                        taken = jobs[name].take_turn(work)
                        table[name] += [taken] if turn else []
                if launch == args.launches - 1:
                    yield work, table
            for job in jobs.values():
                job.end()


def percentile(turns: list[Turn], percent: int) -> float:
    steps = sorted(ms for it in turns for ms in it.steps_ms)
    return steps[math.ceil(len(steps) * percent / 100) - 1]


def describe(turns: list[Turn], gloos: list[Turn], shows_threads: bool) -> str:
    def rate(key: str) -> float:
        return statistics.median(it.rates.get(key, 0) for it in turns)

    ratios = [it.ms / other.ms for it, other in zip(turns, gloos, strict=True)]
    low, ratio, high = statistics.quantiles(2 * ratios, method="inclusive")
    keys = sorted({key for it in turns for key in it.rates if key.startswith("cpu ")})
    shares = {key.removeprefix("cpu "): 100 * rate(key) for key in keys}
    threads = ", ".join(f"{key} {it:.1f}" for key, it in shares.items() if it >= 0.1)
    return (
        f"{percentile(turns, 50):10.4g}{percentile(turns, 99):8.4g}"
        f"{ratio:7.2f} ({low:.2f}, {high:.2f}){percentile(turns, 99) / percentile(gloos, 99):7.2f}"
        f"{sum(shares.values()) - shares['main']:8.1f}{rate('slices'):9.0f}{rate('packets'):11.0f}"
        + f"  {threads}"
        * shows_threads
    )


def report(work: str, table: Table, shows_threads: bool) -> None:
    gloos = table["gloo"]
    for name, turns in table.items():
        print(f"{work:14}{name:10}{describe(turns, gloos, shows_threads)}", flush=True)
        pairs = zip(turns, gloos, strict=True)
        if not all(math.isclose(it.loss, other.loss, rel_tol=1e-3) for it, other in pairs):
            raise SystemExit(f"{name} has other losses than Gloo in {work}")


def main(args: argparse.Namespace) -> None:
    results: dict[str, dict[str, Table]] = {shape: {} for shape in args.shapes}
    for shape, tables in results.items():
        print(f"\n{shape:24} {HEADING}", flush=True)
        for work, table in race(args, shape):
            tables[work] = table
            if args.json:
                args.json.write_text(json.dumps(results, default=dataclasses.asdict))
            report(work, table, args.threads)


if __name__ == "__main__":
    run_as_root(options(), main)
