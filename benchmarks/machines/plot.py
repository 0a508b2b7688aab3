#!/usr/bin/env python3
"""Plots each rank's costs against the size of the job, from what `measure.py` printed. It needs matplotlib.

plot.py benchmarks/reports/machines/final.jsonl journal/many-machines.svg
"""

import json
import statistics
import sys
from collections import defaultdict
from pathlib import Path

from matplotlib import pyplot, rcParams, ticker

SIZES = {"4096": "4 KiB", "1048576": "1 MiB", "26214400": "25 MiB"}
TITLES = [f"All-reduce of {size}, ms" for size in SIZES.values()]
TITLES += ["Start-up of the last rank, s", "Packets that a rank sends", "A rank's peak memory, MiB"]


def add_races(panels: list[dict], rounds: dict[tuple[str, str, int], list[float]]) -> None:
    """Each entrant's median over all its rounds. Open MPI's is that of its best settings."""
    for (name, size, count), times_ms in rounds.items():
        label = "Open MPI" if name.startswith("mpi/") else name
        line, median = panels[list(SIZES).index(size)][label], statistics.median(times_ms)
        line[count] = min(median, line.get(count, median))


def main(source: str, target: str) -> None:
    panels, rounds = [defaultdict(dict) for _ in TITLES], defaultdict(list)
    for text in Path(source).read_text().splitlines():
        result = json.loads(text)
        (kind, size, *_), count = [*result["phase"].split(":"), ""], result["machines"]
        if result["agents"]:
            continue
        if kind == "race":
            for name in (name for name in result if "/" in name and result[name]["ms"]):
                rounds[name, size, count] += result[name]["ms"]
        elif kind in ("idle", "calls"):
            label = SIZES.get(size, "idle")
            panels[3][label][count] = result["start_s"]["most"]
            panels[4][f"a call of {label}" if size else "idle, a second"][count] = result[
                "packets"
            ]["mean"]
            panels[5][label][count] = result["peak_mib"]["most"]
    add_races(panels, rounds)
    rcParams["svg.fonttype"] = "none"
    figure, grid = pyplot.subplots(2, 3, figsize=(11, 6), layout="constrained")
    for axes, title, lines in zip(grid.flat, TITLES, panels, strict=True):
        for label, points in sorted(lines.items()):
            axes.plot(*zip(*sorted(points.items()), strict=True), marker="o", label=label)
        axes.set(title=title, xlabel="machines", xscale="log")
        axes.set_xticks(sorted({count for it in lines.values() for count in it}))
        axes.xaxis.set(major_formatter=ticker.ScalarFormatter(), minor_locator=ticker.NullLocator())
        axes.set(**{"yscale": "log"} if title.startswith("Packets") else {"ylim": (0, None)})
        axes.legend(fontsize="small")
    figure.savefig(target, metadata={"Date": None})


if __name__ == "__main__":
    main(*sys.argv[1:])
