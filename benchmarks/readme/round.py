"""One round of the documents' measurements, for timing two builds in turn. It wants 32 idle cores.

    NEW/bin/python round.py --rivals; OLD/bin/python round.py; ...

It times the Graywire of the Python that runs it. A race prints "ms/processor s for each GB" for
Graywire, Gloo and Open MPI's three algorithms, in that order. The first races and the scenario have
the machine to themselves. The rest run at once, on separate cores.
"""

import argparse
import math
import os
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tables import GRAYWIRE, ROOT, race

Trial = Callable[[bool], str]
SHARED = "--shape 2x4 --cores 6 --nics 4"
LIMITED = "bf16:8M --mbits 1000 1000 --patience 20 --loss"
CALLS = "reduce_scatter", "all_gather", "all_to_all", "skewed", "send_recv"


def run_race(words: str, has_rivals: bool, with_rivals: bool) -> str:
    only = ["graywire torch", *race.RIVALS * (has_rivals and with_rivals)]
    runs = race.race(race.options().parse_args([*words.split(), "--rounds", "1", "--only", *only]))

    def cell(result: race.Result, size_bytes: int) -> str:
        return f"{result.ms:.4g}/{(result.cpu_ms or math.nan) * 1e6 / size_bytes:.3g}"

    cells = ([cell(it, case.size_bytes) for (it,) in row.values()] for case, row in runs.items())
    return "; ".join(map(" ".join, cells))


def racing(words: str, has_rivals: bool = True) -> Trial:
    return partial(run_race, words, has_rivals)


def output(*command: str) -> list[str]:
    done = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False)
    return [*done.stdout.splitlines(), f"exit {done.returncode}"]


def link_bound(_with_rivals: bool) -> str:
    """A step's ms with no fault, the fault's row, and the false reroutes."""
    lines = output(GRAYWIRE, "run", "scenarios/link-bound.toml")
    words = [it.split(" for ")[1].split()[0] for it in lines if "communicates for" in it]
    words += [word for it in lines if it.startswith("s5.n3") for word in it.split()[-6:]]
    words += [it.split(" false")[0].split()[-1] for it in lines if " false reroute" in it]
    return " ".join([*words, lines[-1]])


def torchft(with_rivals: bool) -> str:
    """The seconds lost to a killed and a paused replica, and to a gray and a dead NIC."""
    words = "--faults killed paused gray dead --runs 1 --steps 20 --timeout 5 --backends graywire"
    script = "benchmarks/torchft/measure.py"
    *rows, end = output(sys.executable, script, *words.split(), *["gloo"] * with_rivals)
    return " ".join([*(it.split("|")[5].split()[0] for it in rows[2:]), end])


ALONE: dict[str, Trial] = {
    "alone": racing("bf16:25M bf16:256M f32:4K"),
    "mtu1500": racing("bf16:25M --mtu 1500"),
    "link-bound": link_bound,
}
#: The trials of each range of cores.
TOGETHER: dict[range, dict[str, Trial]] = {
    range(0, 12): {
        "2x4": racing(f"bf16:25M {SHARED}"),
        "calls": racing(" ".join(f"{it}:bf16:25M" for it in CALLS)),
        "step": racing(f"buckets:bf16:2G {SHARED} --loss 0.5", has_rivals=False),
    },
    range(12, 24): {
        "cauchy": racing("bf16:7013K f32:61M buckets:bf16:93M --data cauchy"),
        **{f"1G-{it}": racing(f"{LIMITED} {it}", it < 100) for it in (0, 0.5, 100)},
        **{f"4n-{it}": racing(f"bf16:25M --nics 4 --loss {it}", False) for it in (0, 0.5, 100)},
    },
    range(24, 28): {
        "1core": racing("bf16:25M --cores 1"),
        "1core-1G-100": racing(f"{LIMITED} 100 --cores 1"),
    },
    range(28, 32): {"torchft": torchft},
}


def run(with_rivals: bool, cores: range, trials: dict[str, Trial]) -> str:
    os.sched_setaffinity(0, cores)
    return "\n".join(f"{name} {trial(with_rivals)}" for name, trial in trials.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rivals", action="store_true", help="also time Gloo and Open MPI")
    on = partial(run, parser.parse_args().rivals)
    print(on(range(32), ALONE), flush=True)
    with ProcessPoolExecutor(len(TOGETHER)) as pool:
        for lines in pool.map(on, TOGETHER, TOGETHER.values()):
            print(lines, flush=True)


if __name__ == "__main__":
    main()
