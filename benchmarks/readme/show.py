"""Prints tables of what `measure.py` found, and draws the pictures. It needs matplotlib.

    show.py benchmarks/reports/figures.csv --pictures docs

A cell is the median of the rounds, with the worst. Open MPI's is of its best algorithm in each round,
and a speed is a ratio of medians.
"""

import argparse
import csv
import sys
from pathlib import Path
from statistics import median
from typing import Any

from matplotlib import pyplot, ticker  # type: ignore[import-not-found, unused-ignore]

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "race"))

from case import Case
from heats import HEATS

#: For each heat and case, each entrant's rows of times.
Times = dict[tuple[str, str], dict[str, list[list[float]]]]
LINES = {
    "graywire allocated": ("Graywire, in its own buffers", "#56b4e9"),
    "graywire": ("Graywire", "#0072b2"),
    "baseline": ("The earlier release", "#999999"),
    "mpi": ("Open MPI's best", "#009e73"),
    "gloo": ("Gloo", "#d55e00"),
}


def read(path: Path) -> Times:
    times: Times = {}
    for row in csv.DictReader(path.read_text().splitlines()):
        table = times.setdefault((row["heat"], row["case"]), {})
        table.setdefault(row["entrant"], []).append([float(it) for it in row["ms"].split()])
    return times


def is_struck(heat: str) -> bool:
    return "--strike" in " ".join([HEATS[heat].track, *HEATS[heat].entrants.values()])


def rounds(table: dict[str, list[list[float]]]) -> dict[str, list[float]]:
    """Open MPI's algorithms become one entrant."""
    found = {name: rows[0] for name, rows in table.items()}
    algorithms = [found.pop(it) for it in table if it.startswith("mpi")]
    return found | ({"mpi": list(map(min, zip(*algorithms, strict=True)))} if algorithms else {})


def cell(runs: list[float]) -> str:
    style = ",.0f" if abs(median(runs)) >= 10 else ".1f" if median(runs) >= 2 else ".2f"
    return f"{median(runs):{style}} ({max(runs):{style}})"


def print_speeds(times: Times) -> None:
    print("| Heat | Case | Entrant | ms | Speed over the baseline's | Over the best rival's |")
    print("|---|---|---|--:|--:|--:|")
    for (heat, case), table in ((key, it) for key, it in times.items() if not is_struck(key[0])):
        found = rounds(table)
        for name, runs in found.items():
            others = [["baseline rust" if name == "rust" else "baseline"], ["mpi", "gloo"]]
            medians = ([median(found[it]) for it in names if it in found] for names in others)
            speeds = (f"{min(it) / median(runs):.2f}" if it else "" for it in medians)
            print(f"| {' | '.join([heat, case, name, cell(runs), *speeds])} |")


def print_faults(times: Times) -> None:
    print("| Heat | Entrant | ms before | After | Ratio | Lost at the onset |")
    print("|---|---|--:|--:|--:|--:|")
    for (heat, _), table in ((key, it) for key, it in times.items() if is_struck(key[0])):
        for name, rows in table.items():
            runs = []
            for calls in (it for it in rows if len(it) > 1):
                middle = len(calls) // 2
                before, after = median(calls[:middle]), median(calls[middle + 1 :])
                # The firewall's rule may take effect a call or two after its cue.
                lost = max(calls[middle : middle + 3]) - before
                runs.append([before, after, after / before, lost])
            cells = [cell(list(it)) for it in zip(*runs, strict=True)]
            stalls = f", which stalled in {len(rows) - len(runs)}" * (len(runs) < len(rows))
            print(f"| {' | '.join([heat, name + stalls, *cells])} |")


def draw_sizes(figure: Any, times: Times) -> None:
    tables = {
        Case.parse(case).size_bytes: rounds(table)
        for (heat, case), table in times.items()
        if heat in ("2x8", "step")
    }
    axes, sizes = figure.subplots(), sorted(tables)
    for name, (label, color) in LINES.items():
        own = [it for it in sizes if name in tables[it]]
        rates = [[size / ms / 1e6 for ms in tables[size][name]] for size in own]
        axes.plot(own, list(map(median, rates)), "o-", label=label, color=color)
        axes.vlines(own, list(map(min, rates)), list(map(max, rates)), color=color)
    axes.set(xscale="log", ylabel="GB summed a second", ylim=(0, None))
    axes.set_title("All-reduce on two hosts of eight ranks: the median and the range of the runs")
    units = [(30, "GiB in buckets"), (20, "MiB"), (10, "KiB")]
    names = [next(f"{size >> it} {unit}" for it, unit in units if size >> it) for size in sizes]
    axes.set_xticks(sizes, [it.replace(" in", "\nin") for it in names])
    axes.minorticks_off()
    axes.legend(frameon=False)


def draw_gray_link(figure: Any, times: Times) -> None:
    tables = {heat: table for (heat, _), table in times.items() if heat.startswith("gray-")}
    panels = figure.subplots(1, len(tables), sharey=True, squeeze=False)[0]
    for axes, (heat, table) in zip(panels, tables.items(), strict=True):
        for name, rows in table.items():
            label, color = LINES[name]
            for index, calls in enumerate(rows):
                steps = [it - len(calls) // 2 for it in range(len(calls))]
                axes.plot(steps, calls, color=color, linewidth=1, label=None if index else label)
        axes.axvline(-0.5, color="black", linestyle=":")
        title = f"One NIC of eight loses {heat.removeprefix('gray-')}%"
        axes.set(title=title, xlabel="Steps since the fault's cue", yscale="log")
    panels[0].set_ylabel("ms for 25 MiB; a line for each run")
    panels[0].yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    panels[0].yaxis.set_major_formatter("{x:,.0f}")
    panels[0].minorticks_off()
    panels[0].legend(frameon=False)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("figures", type=Path)
    parser.add_argument("--pictures", metavar="FOLDER", type=Path)
    args = parser.parse_args()
    times = read(args.figures)
    print_speeds(times)
    print()
    print_faults(times)
    pictures = [("2x8", "speed-by-size", draw_sizes), ("gray-0.5", "gray-link", draw_gray_link)]
    for needed, name, draw in pictures:
        if args.pictures and any(heat == needed for heat, _ in times):
            pyplot.rcParams["svg.fonttype"] = "none"
            figure = pyplot.figure(figsize=(8, 3.8), layout="constrained")
            draw(figure, times)
            figure.savefig(args.pictures / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
