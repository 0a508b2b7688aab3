"""Measures the documents' tables, and rewrites them in place. `run` prepares for this."""

import argparse
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "benchmarks" / "race"))

import race  # noqa: E402
from report import median_ms  # noqa: E402

GRAYWIRE = str(Path(sys.executable).with_name("graywire"))
LIMITED = "bf16:8M --mbits 1000 1000 --patience 20 --loss"
#: The arguments of each race, and a title for each of its cases.
RACES = {
    "bf16:25M bf16:256M f32:4K": ["25 MiB", "256 MiB", "4 KiB"],
    "bf16:25M --shape 2x4 --cores 6 --nics 4": ["25 MiB, 2 hosts of 4 ranks"],
    f"{LIMITED} 0": ["8 MiB on links of 1 Gbit/s"],
    f"{LIMITED} 0.5": ["... and one NIC loses 0.5%"],
    f"{LIMITED} 100": ["... and one NIC is dead"],
}


def cell(runs: list[float]) -> str:
    """The median and the worst."""
    if stalls := runs.count(math.inf):
        return "stalls" if stalls == len(runs) else f"stalls in {stalls} of {len(runs)}"
    digits = 0 if min(runs) >= 10 else 2
    return f"{statistics.median(runs):,.{digits}f} ({max(runs):,.{digits}f})"


def between_hosts(rounds: int) -> list[str]:
    lines = ["| All-reduce, ms | Graywire | Gloo | Open MPI |", "|---|--:|--:|--:|"]
    for words, titles in RACES.items():
        entrants = ["--only", "graywire torch", "gloo", "mpi", "--rounds", str(rounds)]
        runs = race.race(race.options().parse_args(words.split() + entrants))
        for title, table in zip(titles, runs.values(), strict=True):
            mpi = min((it for name, it in table.items() if "mpi" in name), key=median_ms)
            columns = table["graywire torch"], table["gloo"], mpi
            cells = (cell([it.ms for it in column]) for column in columns)
            lines.append(f"| {title} | {' | '.join(cells)} |")
    return lines


def under_torchft(rounds: int) -> list[str]:
    faults = {"killed": "A replica is killed", "paused": "A replica is paused"}
    faults |= {"gray": "A NIC loses 5%", "dead": "A NIC dies"}
    with tempfile.NamedTemporaryFile() as file:
        command = [sys.executable, f"{ROOT}/benchmarks/torchft/measure.py", "--faults", *faults]
        command += ["--runs", str(rounds), "--steps", "20", "--timeout", "5", "--json", file.name]
        subprocess.run(command, check=True, stdout=sys.stderr)
        runs = json.loads(Path(file.name).read_text())

    def lost(fault: str, backend: str) -> str:
        chosen = (it for it in runs if (it["fault"], it["backend"]) == (fault, backend))
        return cell([math.inf if it["lost_s"] is None else it["lost_s"] for it in chosen])

    rows = [f"| {it} | {lost(f, 'graywire')} | {lost(f, 'gloo')} |" for f, it in faults.items()]
    return ["| Seconds lost | Graywire | Gloo |", "|---|--:|--:|", *rows]


def simulated(_rounds: int) -> list[str]:
    chart = [GRAYWIRE, "sim", "scenarios/link-bound.toml", "--svg", "docs/link-bound.svg"]
    subprocess.run(chart, cwd=ROOT, check=True, stdout=sys.stderr)
    table = subprocess.check_output([ROOT / "benchmarks/one-link/run", GRAYWIRE], text=True)
    return table.splitlines()


TABLES = {
    "hosts": ("docs/performance.md", between_hosts),
    "torchft": ("docs/performance.md", under_torchft),
    "simulated": ("docs/performance.md", simulated),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=TABLES, default=TABLES)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    for name in args.only:
        page, measure = TABLES[name]
        table = "".join(f"{line}\n" for line in measure(args.rounds))
        print(table, flush=True)
        place = re.compile(rf"(?<=<!-- {name} -->\n).*?(?=<!-- end -->)", re.DOTALL)
        before, after = place.split((ROOT / page).read_text())
        (ROOT / page).write_text(before + table + after)


if __name__ == "__main__":
    main()
