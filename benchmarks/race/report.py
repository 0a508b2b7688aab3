"""Prints a race's results. `race.py` explains the columns."""

import argparse
import math
import os
import statistics
from pathlib import Path

from case import STEPS, Case, parse_shape
from entrants import Result

#: Each case's results for each entrant, one a round.
Runs = dict[Case, dict[str, list[Result]]]
RIVALS = ("gloo", "mpi")
STEP_MS = 1200


def median_ms(results: list[Result]) -> float:
    return statistics.median(it.ms for it in results)


def report(args: argparse.Namespace, runs: Runs) -> None:
    print(_title(args))
    for case, table in runs.items():
        if args.strike is None:
            _print_speeds(case, table, parse_shape(args.shape), args.mbits)
        else:
            _print_onsets(case, table)


def _title(args: argparse.Namespace) -> str:
    rates = f" of {'/'.join(map(str, args.mbits))} Mbit/s" if args.mbits else ""
    percent = args.loss if args.strike is None else args.strike
    loss = "" if percent is None else f", one losing {percent}%"
    vectors = "with" if "avx512" in Path("/proc/cpuinfo").read_text() else "without"
    return (
        f"{args.shape} on {args.cores} cores a host, {args.nics} NICs{rates}{loss}, MTU {args.mtu},"
        f" {args.data} in {args.tensors} tensors, {args.sum} sums, load {os.getloadavg()[0]:.0f},"
        f" {vectors} AVX-512"
    )


def _print_speeds(
    case: Case, table: dict[str, list[Result]], shape: list[int], mbits: list[int]
) -> None:
    def column(values: list[float | None], unit: float, digits: int = 2) -> str:
        known = [it for it in values if it is not None]
        return f"{statistics.median(known) / unit:9.{digits}f}" if known else f"{'-':>9}"

    heads = "ms", "best", "worst", "speed", "tail", "CPU s/GB", "wire", "held MiB"
    print(f"{case.name:28}" + "".join(f"{it:>9}" for it in heads))
    rivals = [median_ms(it) for name, it in table.items() if name.startswith(RIVALS)]
    for name, results in table.items():
        ms, each = median_ms(results), [it.ms for it in results]
        samples = sorted(sample for it in results for sample in it.samples_ms)
        tail = samples[-(len(samples) // 100)] if len(samples) >= 100 else None
        cells = [
            f"{ms:9.4g}{min(each):9.4g}{max(each):9.4g}{min(rivals, default=math.nan) / ms:9.2f}",
            column([tail], statistics.median(samples)),
            column([it.cpu_ms for it in results], case.size_bytes / 1e6),
            column([it.wire_bytes for it in results], case.least_bytes(shape)),
            column([it.held_bytes for it in results], len(shape) << 20, digits=0),
            f"  {ms / STEP_MS:.0%} of a step" if case.operation in STEPS else "",
            f"  {case.least_bytes(shape) / 125 / ms / sum(mbits):.0%} of the links"
            if mbits
            else "",
        ]
        print(f"  {name:26}{''.join(cells)}")


def _print_onsets(case: Case, table: dict[str, list[Result]]) -> None:
    """A row a round. What the onset loses is the struck call's time beyond a healthy one's."""
    heads = "before", "after", "ratio", "lost ms"
    print(f"{case.name:28}" + "".join(f"{it:>9}" for it in heads))
    for name, results in table.items():
        for samples in (it.samples_ms for it in results):
            middle = len(samples) // 2
            if middle == 0:
                print(f"  {name:26}{'stalled':>9}")
                continue
            before, after = map(statistics.median, (samples[:middle], samples[middle + 1 :]))
            lost = samples[middle] - before
            print(f"  {name:26}{before:9.4g}{after:9.4g}{after / before:9.2f}{lost:9.0f}")
