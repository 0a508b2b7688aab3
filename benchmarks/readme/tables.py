"""Measures and rewrites the README's tables, and draws its chart. `run` prepares for this."""

import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "benchmarks" / "peers"))

import bad_link  # noqa: E402
import compare  # noqa: E402

GRAYWIRE, MPI = str(ROOT / "target/release/graywire"), str(ROOT / "target/peers/mpi")
ROUNDS = 3
MARKERS = re.compile(r"(?<=<!-- measured -->\n).*(?=<!-- end -->)", re.DOTALL)


def cell(runs: list[float | None], digits: int = 0) -> str:
    """The median and the worst."""
    if None in runs:
        return "stalls" if not any(runs) else f"stalls in {runs.count(None)} of {len(runs)}"
    return f"{statistics.median(runs):,.{digits}f} ({max(runs):,.{digits}f})"


def row(title: str, entrants: list[Callable[[], float | None]], rounds: int = ROUNDS) -> str:
    """Runs the entrants in turn."""
    runs = zip(*([enter() for enter in entrants] for _ in range(rounds)), strict=True)
    line = " | ".join(["", title, *(cell(list(it)) for it in runs), ""]).strip()
    print(line, file=sys.stderr, flush=True)
    return line


def timed(enter: Callable[[compare.Work], compare.Run], work: compare.Work, scale: int) -> float:
    run = enter(work)
    if run.wrong_elements:
        sys.exit(f"{enter} gave {run.wrong_elements} wrong elements")
    return scale * statistics.median(run.samples)


def healthy(title: str, servers: int, transport: str, work: compare.Work, scale: int = 1) -> str:
    ours = partial(compare.direct, GRAYWIRE, servers, "ordered")
    entrants = [ours, compare.gloo, partial(compare.mpi, MPI, transport)]
    return row(title, [partial(timed, it, work, scale) for it in entrants])


def linked(title: str, loss: float) -> str:
    programs = {"graywire": GRAYWIRE, "gloo": "", "mpi": MPI}
    return row(title, [partial(bad_link.call_ms, *it, loss) for it in programs.items()])


def under_torchft() -> list[str]:
    faults = {"killed": "a replica is killed", "paused": "a replica is paused"}
    faults |= {"gray": "a NIC loses 5%", "dead": "a NIC dies"}
    with tempfile.NamedTemporaryFile() as file:
        command = [sys.executable, ROOT / "benchmarks/torchft/measure.py", "--faults", *faults]
        command += ["--runs", str(ROUNDS), "--steps", "20", "--timeout", "5", "--json", file.name]
        subprocess.run(command, check=True, stdout=sys.stderr)
        runs = json.loads(Path(file.name).read_text())

    def lost(fault: str, backend: str) -> str:
        chosen = (it for it in runs if (it["fault"], it["backend"]) == (fault, backend))
        return cell([it["lost_s"] for it in chosen], digits=2)

    return [
        f"| torchft, {title}: s lost | {lost(fault, 'graywire')} | {lost(fault, 'gloo')} | |"
        for fault, title in faults.items()
    ]


def main(commit: str) -> None:
    processor = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    simulated = subprocess.check_output([ROOT / "benchmarks/one-link/run", GRAYWIRE], text=True)
    shared = partial(compare.direct, GRAYWIRE, 16, "ordered", shared=True)
    lines = [
        f"At `{commit}`, on {os.cpu_count()} cores of an {processor and processor[1]}:",
        "",
        "| Median (worst) of three runs | Graywire | Gloo | Open MPI |",
        "|---|--:|--:|--:|",
        healthy("16 ranks, 64 MiB, all by sockets: ms", 16, "tcp", compare.LARGE),
        row("The same in buffers from `allocate`: ms", [partial(timed, shared, compare.LARGE, 1)])
        + " | |",
        healthy("As two servers; Open MPI as one: ms", 2, "vader", compare.LARGE),
        healthy("16 ranks, 4 KiB, all by sockets: us", 16, "tcp", compare.SMALL, 1000),
        linked("4 hosts of 2 NICs, 8 MiB: ms", 0),
        linked("4 hosts, and a NIC loses 5%: ms", 0.05),
        linked("4 hosts, and a NIC dies: ms", 1),
        *under_torchft(),
        "",
        simulated,
    ]
    chart = [GRAYWIRE, "sim", "scenarios/link-bound.toml", "--svg", "docs/link-bound.svg"]
    subprocess.run(chart, cwd=ROOT, check=True, stdout=sys.stderr)
    readme, tables = ROOT / "README.md", "\n".join(lines)
    readme.write_text(MARKERS.sub(lambda _: tables, readme.read_text()))
    print(tables, end="")


if __name__ == "__main__":
    main(*sys.argv[1:])
