"""Runs the heats of `heats.py`, and prints their figures as CSV, for `show.py`. It needs root.

    measure.py 2x8 step --baseline ../old-venv

`ms` has each round's median, and the later columns are as in `race.py`. Where a NIC is struck, each
round has a row, and `ms` has each of its calls. The middle one gives the fault its cue.
"""

import argparse
import contextlib
import csv
import math
import statistics
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "race"))

import inputs
import race
from case import Case, parse_shape
from entrants import Job, Result, Stalled
from heats import HEATS, Heat
from hosts import Hosts, run_as_root

COLUMNS = "heat", "case", "entrant", "ms", "CPU s/GB", "wire", "held MiB", "tail"


@dataclass(frozen=True)
class Entry:
    job: Job
    cases: list[Case]


def enter(stack: contextlib.ExitStack, heat: Heat, names: list[str]) -> dict[str, Entry]:
    """Entrants share their hosts if their links and inputs are alike."""
    tracks: dict[str, Hosts] = {}
    entries = {}
    for name in names:
        args = race.options().parse_args(f"{heat.entrants[name]} {heat.track}".split())
        shape, cases = parse_shape(args.shape), [Case.parse(it) for it in args.cases]
        links = len(shape), args.cores, args.nics, args.mtu, args.mbits
        is_gray = args.strike not in (None, 100)
        if (key := str((shape, links, args.data, is_gray))) not in tracks:
            tracks[key] = stack.enter_context(Hosts(*links))
            if is_gray:
                tracks[key].split_frames()
        for case in cases:
            if not (table := tracks[key].folder / case.dtype).exists():
                inputs.write_table(table, args.data, case.dtype, sum(shape))
        job = Job(tracks[key], shape, args.sum, args.tensors, args.strike, args.patience)
        entries[name] = Entry(job, cases)
    return entries


def start(name: str, entry: Entry, baseline: Path | None) -> dict[Case, Result]:
    job, cases, (library, _, rest) = entry.job, entry.cases, name.partition(" ")
    python = str(baseline / "bin/python") if baseline and library == "baseline" else sys.executable
    try:
        if library == "mpi":
            return job.mpi(rest, cases)
        if "rust" in (library, rest):
            return job.library(python, cases)
        return job.python(python, "gloo" if library == "gloo" else "graywire", cases)
    except Stalled:
        return dict.fromkeys(cases, Result([math.inf]))


def figures(job: Job, case: Case, results: list[Result]) -> Iterator[list[str]]:
    def middle(values: list[float | None], unit: float) -> str:
        known = [it for it in values if it is not None]
        return f"{statistics.median(known) / unit:.3g}" if known else ""

    if job.strike is not None:
        yield from ([" ".join(f"{ms:.0f}" for ms in it.samples_ms)] for it in results)
        return
    samples = sorted(sample for it in results for sample in it.samples_ms)
    tail = samples[-(len(samples) // 100)] if len(samples) >= 100 else None
    yield [
        " ".join(f"{it.ms:.4g}" if it.ms > 999 else f"{it.ms:.3g}" for it in results),
        middle([it.cpu_ms for it in results], case.size_bytes / 1e6),
        middle([it.wire_bytes for it in results], case.least_bytes(job.shape)),
        middle([it.held_bytes for it in results], len(job.shape) << 20),
        middle([tail], statistics.median(samples)),
    ]


def run(heat: Heat, rounds: int, baseline: Path | None) -> Iterator[list[str]]:
    """The order of the entrants is reversed in every other round."""
    names = [it for it in heat.entrants if baseline or not it.startswith("baseline")]
    runs: dict[Case, dict[str, list[Result]]] = {}
    with contextlib.ExitStack() as stack:
        entries = enter(stack, heat, names)
        for turn in range(rounds):
            for name in names[:: -1 if turn % 2 else 1]:
                for case, result in start(name, entries[name], baseline).items():
                    runs.setdefault(case, {}).setdefault(name, []).append(result)
    for case, table in runs.items():
        for name, results in table.items():
            yield from ([case.name, name, *it] for it in figures(entries[name].job, case, results))


def main(args: argparse.Namespace) -> None:
    if unknown := set(args.heats) - set(HEATS):
        raise ValueError(f"no heat is called {', '.join(unknown)}")
    output = csv.writer(sys.stdout, lineterminator="\n")
    output.writerow(COLUMNS)
    for name in args.heats:
        output.writerows([name, *it] for it in run(HEATS[name], args.rounds, args.baseline))
        sys.stdout.flush()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("heats", nargs="*", default=list(HEATS), help=", ".join(HEATS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--baseline", metavar="VENV", type=Path, help="another build")
    run_as_root(parser, main)
