"""Times Graywire, Gloo and Open MPI in turn on one machine, and judges Graywire's targets.

All run an in-place f32 sum over 16 ranks, on the same fresh inputs, with every result checked. A
sample is the slowest rank's time for one call, or for a small size its mean over a batch of calls.
"""

import argparse
import json
import os
import socket
import statistics
import subprocess
import sys
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

RANKS, MIB = 16, 1 << 20
HERE = Path(__file__).parent


@dataclass(frozen=True)
class Work:
    name: str
    size_bytes: int
    warmup: int
    timed: int

    def arguments(self) -> list[str]:
        return [str(self.size_bytes), str(self.warmup), str(self.timed)]


LARGE, SMALL = Work("64 MiB", 64 * MIB, 2, 8), Work("4 KiB", 4096, 256, 1024)

# Graywire's entrant, the work, the rivals whose best it is set against, and the speed-up wanted.
TARGETS = [
    ("graywire 2x8 ordered", LARGE, ["gloo"], 2.0),
    ("graywire 2x8 ordered", LARGE, ["mpi tcp", "mpi shm"], 1.0),
    ("graywire 2x8 exact", LARGE, ["gloo"], 1.0),
    ("graywire 16x1 ordered", LARGE, ["gloo"], 1.2),
    ("graywire 16x1 ordered", LARGE, ["mpi tcp"], 1.2),
    ("graywire 16x1 ordered", SMALL, ["gloo"], 1.0),
    ("graywire 16x1 ordered", SMALL, ["mpi tcp"], 0.5),
]


def merged(output: str) -> dict:
    objects = (json.loads(line) for line in output.splitlines() if line.startswith("{"))
    return {key: value for each in objects for key, value in each.items()}


def graywire(program: str, servers: int, sum_mode: str, work: Work, *extra: str) -> dict:
    size, warmup, timed = work.arguments()
    command = [program, "perf", "all-reduce", "-b", size, "-e", size, "-w", warmup, "-n", timed]
    command += ["--servers", str(servers), "--nics", str(RANKS // servers), "--sum", sum_mode]
    return merged(subprocess.check_output([*command, "--json", *extra], text=True))


def gloo(work: Work) -> dict:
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
    return merged(b"".join(rank.communicate()[0] for rank in ranks).decode())


def mpi(program: str, transport: str, work: Work) -> dict:
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "-np", str(RANKS)]
    for name, value in [("pml", "ob1"), ("btl", f"self,{transport}"), ("btl_tcp_if_include", "lo")]:
        command += ["--mca", name, value]
    return merged(subprocess.check_output([*command, program, *work.arguments()], text=True))


def race(entrants: dict[str, Callable[[Work], dict]], work: Work, rounds: int) -> dict[str, float]:
    """Prints every entrant's times, and returns its median of the rounds' medians."""
    runs: dict[str, list[list[float]]] = {name: [] for name in entrants}
    for _ in range(rounds):
        for name, run in entrants.items():
            result = run(work)["in_place"]
            if result["wrong"] != 0:
                sys.exit(f"{name} gave {result['wrong']} wrong elements")
            runs[name].append(result["samples_us"])
    print(f"\n{work.name + ', ms':22} {'median':>8} {'worst run':>9} {'worst sample':>12}")
    medians = {}
    for name, samples in runs.items():
        each = [statistics.median(run) / 1e3 for run in samples]
        medians[name], worst = statistics.median(each), max(map(max, samples)) / 1e3
        print(f"{name:22} {medians[name]:8.4g} {max(each):9.4g} {worst:12.4g}", flush=True)
    return medians


def judge(claim: str, is_met: bool) -> None:
    print(f"{'met' if is_met else 'MISSED':6} {claim}")


def judge_footprint(program: str) -> None:
    for servers in (2, RANKS):
        found = graywire(program, servers, "exact", Work("", LARGE.size_bytes, 1, 2), "--footprint")
        used, idle = found["server_working_bytes"], found["idle_core_percent"]
        limit = 3 * LARGE.size_bytes + 16 * MIB * RANKS // servers
        shape = f"{servers}x{RANKS // servers}"
        judge(f"{shape}: {used // MIB} MiB a server, of {limit // MIB} allowed", used <= limit)
        judge(f"{shape}: an idle rank takes {idle:.2f}% of a core, of 1% allowed", idle < 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--graywire", required=True, help="the graywire program")
    parser.add_argument("--mpi", required=True, help="mpi.c, compiled")
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()

    entrants: dict[str, Callable[[Work], dict]] = {
        f"graywire {servers}x{RANKS // servers} {mode}": partial(
            graywire, args.graywire, servers, mode
        )
        for servers in (2, RANKS)
        for mode in ("ordered", "exact")
    }
    entrants["gloo"] = gloo
    entrants["mpi tcp"] = partial(mpi, args.mpi, "tcp")
    entrants["mpi shm"] = partial(mpi, args.mpi, "vader")
    print(f"{os.cpu_count()} cores, load {os.getloadavg()[0]:.1f} at the start")
    medians = {work: race(entrants, work, args.rounds) for work in (LARGE, SMALL)}

    print()
    for ours, work, rivals, wanted in TARGETS:
        best = min(rivals, key=medians[work].__getitem__)
        ratio = medians[work][best] / medians[work][ours]
        judge(
            f"{ours}, {work.name}: {ratio:.2f}x {best}'s speed, {wanted}x wanted", ratio >= wanted
        )
    judge_footprint(args.graywire)


if __name__ == "__main__":
    main()
