"""Times Graywire, Gloo and Open MPI in turn on one machine, and judges Graywire's targets.

All run an in-place f32 sum over 16 ranks, on the same fresh inputs, with every result checked. A
sample is the slowest rank's time for one call, or for a small size its mean over a batch of calls.

Graywire also runs `scenarios/floor.toml`, where its rival is the bandwidth floor and a sample is a step.
Given an earlier version, it is set against that on all of these and on `scenarios/link-bound.toml`.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from itertools import product
from pathlib import Path

RANKS, MIB = 16, 1 << 20
HERE = Path(__file__).parent
SUMS = ("ordered", "exact")


@dataclass(frozen=True)
class Work:
    name: str
    size_bytes: int
    warmup: int
    timed: int
    unit: str = "ms"

    def arguments(self) -> list[str]:
        return [str(self.size_bytes), str(self.warmup), str(self.timed)]


@dataclass(frozen=True)
class Run:
    samples: list[float]
    wrong_elements: int


Entrants = dict[str, Callable[[Work], Run]]

LARGE, SMALL = Work("64 MiB", 64 * MIB, 2, 8), Work("4 KiB", 4096, 256, 1024)
# The scenario gives its own sizes.
FLOOR = Work("floor.toml", 0, 2, 6, "x floor")
# Its link goes gray in step 8, so the steps that count are the twin's and those that go round the link.
LINK_BOUND = Work("link-bound.toml", 0, 10, 3, "x floor")
SCENARIOS = HERE.parent.parent / "scenarios"
MOST_OVER_BASELINE = 1.03
MOST_OVER_FLOOR = {"ordered": 1.2, "exact": 1.7, "shared": 1.2}

# Graywire's entrant, the work, the rivals whose best it is set against, and the speed-up wanted.
TARGETS = [
    ("graywire 2x8 ordered", LARGE, ["gloo"], 2.0),
    ("graywire 2x8 ordered", LARGE, ["mpi tcp", "mpi shm"], 1.0),
    ("graywire 2x8 exact", LARGE, ["gloo"], 1.0),
    ("graywire 16x1 ordered", LARGE, ["gloo"], 1.2),
    ("graywire 16x1 ordered", LARGE, ["mpi tcp"], 1.2),
    ("graywire 16x1 shared", LARGE, ["gloo"], 1.5),
    ("graywire 16x1 ordered", SMALL, ["gloo"], 1.0),
    ("graywire 16x1 ordered", SMALL, ["mpi tcp"], 1.0),
]


def merged(output: str) -> dict:
    objects = (json.loads(line) for line in output.splitlines() if line.startswith("{"))
    return {key: value for each in objects for key, value in each.items()}


def in_place(result: dict) -> Run:
    timing = result["in_place"]
    return Run([us / 1e3 for us in timing["samples_us"]], timing["wrong"])


def perf(program: str, servers: int, sum_mode: str, work: Work, *extra: str) -> dict:
    size, warmup, timed = work.arguments()
    command = [program, "perf", "all-reduce", "-b", size, "-e", size, "-w", warmup, "-n", timed]
    command += ["--servers", str(servers), "--nics", str(RANKS // servers), "--sum", sum_mode]
    return merged(subprocess.check_output([*command, "--json", *extra], text=True))


def direct(program: str, servers: int, sum_mode: str, work: Work, shared: bool = False) -> Run:
    return in_place(perf(program, servers, sum_mode, work, *["--shared-buffers"] * shared))


def fabric(program: str, sum_mode: str, work: Work, shared: bool = False) -> Run:
    with tempfile.NamedTemporaryFile() as file:
        command = [program, "run", str(SCENARIOS / work.name), "--report", file.name]
        command += [
            "--set",
            f"job.sum={sum_mode}",
            "--set",
            f"job.steps={work.warmup + work.timed}",
        ]
        command += ["--set", "job.shared_buffers=true"] * shared
        ended = subprocess.run(command, check=False, capture_output=True, text=True)
        if ended.returncode != 0:
            sys.exit(ended.stderr + ended.stdout)
        report = json.loads(Path(file.name).read_text())
    steps = [step for run in (report, report["twin"]) for step in run["steps"][work.warmup :]]
    samples = [step["comm_ms"] / report["floor_ms"] for step in steps]
    return Run(samples, report["wrong_elements"])


def gloo(work: Work) -> Run:
    # It takes milliseconds over a small call, so fewer of them are enough.
    work = replace(work, warmup=min(work.warmup, 64), timed=min(work.timed, 128))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    job = {"MASTER_ADDR": "127.0.0.1", "MASTER_PORT": str(port), "WORLD_SIZE": str(RANKS)}
    job |= {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": "1"}
    command = [sys.executable, str(HERE / "gloo.py"), *work.arguments()]
    ranks = [
        subprocess.Popen(
            command, env=os.environ | job | {"RANK": str(rank)}, stdout=subprocess.PIPE
        )
        for rank in range(RANKS)
    ]
    return in_place(merged(b"".join(rank.communicate()[0] for rank in ranks).decode()))


def mpi(program: str, transport: str, work: Work) -> Run:
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-np", str(RANKS)]
    for name, value in [("pml", "ob1"), ("btl", f"self,{transport}"), ("btl_tcp_if_include", "lo")]:
        command += ["--mca", name, value]
    output = subprocess.check_output([*command, program, *work.arguments()], text=True)
    return in_place(merged(output))


def race(entrants: Entrants, work: Work, rounds: int) -> dict[str, float]:
    """Prints every entrant's times, and returns its median of the rounds' medians."""
    runs: dict[str, list[list[float]]] = {name: [] for name in entrants}
    for turn in range(rounds):
        for name, enter in list(entrants.items())[:: -1 if turn % 2 else 1]:
            run = enter(work=work)
            if run.wrong_elements != 0:
                sys.exit(f"{name} gave {run.wrong_elements} wrong elements")
            runs[name].append(run.samples)
    title = f"{work.name}, {work.unit}"
    print(f"\n{title:22} {'median':>8} {'worst run':>9} {'worst sample':>12}")
    medians = {}
    for name, samples in runs.items():
        each = [statistics.median(run) for run in samples]
        medians[name], worst = statistics.median(each), max(map(max, samples))
        print(f"{name:22} {medians[name]:8.4g} {max(each):9.4g} {worst:12.4g}", flush=True)
    return medians


def judge(claim: str, is_met: bool) -> None:
    print(f"{'met' if is_met else 'MISSED':6} {claim}", flush=True)


def judge_peers(versions: dict[str, str], mpi_program: str, work: Work, rounds: int) -> None:
    entrants: Entrants = {
        f"{name} {servers}x{RANKS // servers} {mode}": partial(direct, program, servers, mode)
        for servers in (2, RANKS)
        for mode in SUMS
        for name, program in versions.items()
    }
    ours = partial(direct, versions["graywire"], RANKS, "ordered", shared=True)
    entrants["graywire 16x1 shared"] = ours
    entrants["gloo"] = gloo
    entrants["mpi tcp"] = partial(mpi, mpi_program, "tcp")
    entrants["mpi shm"] = partial(mpi, mpi_program, "vader")
    medians = race(entrants, work, rounds)
    for ours, _, rivals, wanted in (target for target in TARGETS if target[1] == work):
        best = min(rivals, key=medians.__getitem__)
        ratio = medians[best] / medians[ours]
        judge(f"{ours}: {ratio:.2f}x {best}'s speed, {wanted}x wanted", ratio >= wanted)


def judge_floor(versions: dict[str, str], rounds: int) -> None:
    entrants: Entrants = {
        f"{name} {mode}": partial(fabric, program, mode)
        for mode in SUMS
        for name, program in versions.items()
    }
    entrants["graywire shared"] = partial(fabric, versions["graywire"], "ordered", shared=True)
    medians = race(entrants, FLOOR, rounds)
    for mode, most in MOST_OVER_FLOOR.items():
        ratio = medians[f"graywire {mode}"]
        judge(f"graywire {mode}: {ratio:.3f}x the floor, {most}x allowed", ratio <= most)


def judge_baseline(versions: dict[str, str], rounds: int) -> None:
    """Short runs differ by more than the limit, so they get more rounds."""
    races = [
        (f"{servers}x{RANKS // servers}", partial(direct, servers=servers), work, turns * rounds)
        for work, turns in [(LARGE, 2), (SMALL, 5)]
        for servers in (2, RANKS)
    ]
    races += [("fabric", fabric, FLOOR, rounds), ("fabric", fabric, LINK_BOUND, (rounds + 1) // 2)]
    for shape, enter, work, turns in races:
        mode = "exact" if work == LINK_BOUND else "ordered"
        entrants: Entrants = {
            f"{name} {shape}": partial(enter, program, sum_mode=mode)
            for name, program in versions.items()
        }
        ours, theirs = race(entrants, work, turns).values()
        judge(f"{ours / theirs:.3f}x the baseline's time", ours / theirs <= MOST_OVER_BASELINE)


def judge_footprint(versions: dict[str, str]) -> None:
    print()
    for servers, (name, program) in product((2, RANKS), versions.items()):
        found = perf(program, servers, "exact", replace(LARGE, warmup=1, timed=2), "--footprint")
        used, idle = found["server_working_bytes"], found["idle_core_percent"]
        limit = 3 * LARGE.size_bytes + 16 * MIB * RANKS // servers
        ours = f"{name} {servers}x{RANKS // servers}"
        judge(f"{ours}: {used // MIB} MiB a server, of {limit // MIB} allowed", used <= limit)
        judge(f"{ours}: an idle rank takes {idle:.2f}% of a core, of 1% allowed", idle < 1)


def main() -> None:
    parts = {
        "large": lambda: judge_peers(versions, args.mpi, LARGE, args.rounds),
        "small": lambda: judge_peers(versions, args.mpi, SMALL, args.rounds),
        "floor": lambda: judge_floor(versions, args.rounds),
        "footprint": lambda: judge_footprint(versions),
        "baseline": lambda: args.baseline and judge_baseline(versions, args.rounds),
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--graywire", required=True, help="the graywire program")
    parser.add_argument("--baseline", help="an earlier graywire program, to run in turn with it")
    parser.add_argument("--mpi", help="mpi.c, compiled")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--only", nargs="+", choices=parts, default=list(parts))
    args = parser.parse_args()
    versions = {"graywire": args.graywire} | ({"baseline": args.baseline} if args.baseline else {})

    print(f"{os.cpu_count()} cores, load {os.getloadavg()[0]:.1f} at the start")
    for part in args.only:
        parts[part]()


if __name__ == "__main__":
    main()
