#!/usr/bin/env python3
"""What watching costs, and what it finds, where a server's NICs share a limit on packets.

    benchmarks/fabric/bottleneck.py
    benchmarks/fabric/bottleneck.py --watch agents --rates 10000 --rounds 10 --onsets 30 --seconds 1

Each server's cables end at a leaf of its own, whose one uplink sends so many packets a second.
Each cell starts a fresh job, times its healthy steps, and then has one cable after another lose
0.5% one way. The modes take turns, and every element of every sum is checked.

  off       GRAYWIRE_DETECTION=off, which the others' steps are divided by
  defaults  The ranks' defaults, and no agents
  agents    The ranks' defaults, and an agent at both ends of every cable
  alone     Those agents, with detection off. Beside `off` it shows what their processor time costs

Run it as root, by a Python that has NumPy and the Graywire to be measured. It needs Clang, libbpf
and four cores. The exit status is 1 if a step failed or a sum was wrong.
"""

import argparse
import contextlib
import math
import os
import statistics
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "python" / "checks"))

from fabric.agents import Agents, processor_s
from fabric.job import Job, Work
from fabric.tunnels import Tunnels
from fabric.waiting import happens
from fabric.wire import Loss

LIMIT_MS, GIVE_UP_S = 200, 2


@dataclass
class Cell:
    step_s: list[float] = field(default_factory=list)
    packets_per_mb: list[float] = field(default_factory=list)
    agents_cores: list[float] = field(default_factory=list)
    verdict_ms: list[float] = field(default_factory=list)
    false_verdicts: int = 0
    is_sound: bool = True


def time_steps(args: argparse.Namespace, network: Tunnels, job: Job, cell: Cell) -> None:
    packets, began = network.packets(), time.monotonic()
    time.sleep(args.seconds)
    per_s = (network.packets() - packets) / (time.monotonic() - began)
    steps = job.steps(began)
    cell.step_s.append(job.step_s(began, math.inf))
    period = (steps[-1].ended - steps[0].ended) / (len(steps) - 1) if steps[1:] else math.nan
    cell.packets_per_mb.append(per_s * period / args.mb)


def time_onsets(args: argparse.Namespace, network: Tunnels, job: Job, cell: Cell) -> None:
    """Also counts the verdicts, since the job began, that no fault explains."""
    faults = list[tuple[str, float, float]]()
    # A link that was struck again would still be held down.
    for link in network.draws.sample(network.shape.access, args.onsets):
        way = network.draws.choice(link.ways)
        time.sleep(network.draws.uniform(0.3, 0.5))
        onset, _ = network.wire.set_loss([way], Loss(args.loss))

        def times(name: str = link.name, onset: float = onset) -> list[float]:
            return [at - onset for at, it in job.verdicts() if it == name and at > onset - 0.002]

        # To read the logs takes a core from the job, so that waits until the verdict is due.
        time.sleep(LIMIT_MS / 1000)
        happens(times, GIVE_UP_S)
        _, mended = network.wire.set_loss([way], None)
        cell.verdict_ms.append(1000 * min(times(), default=math.inf))
        faults.append((link.name, onset - 0.002, mended + GIVE_UP_S))
    for at, name in job.verdicts():
        is_true = any(name == it and began < at < ended for it, began, ended in faults)
        cell.false_verdicts += not is_true


def run(args: argparse.Namespace, network: Tunnels, watch: str, cell: Cell) -> None:
    detection = "off" if watch in ("off", "alone") else "host"
    work = Work(args.ranks, round(args.mb * 1e6 / 1024), args.gap, detection, args.pinned)
    with contextlib.ExitStack() as stack:
        links = network.shape.access if watch in ("agents", "alone") else []
        agents = Agents(stack, network.nodes, links, ["--uplinks=report"])
        # The kernel balances cores by weight, and beside agents that roam it crowds ranks on one.
        cores = sorted(os.sched_getaffinity(0))
        for node, agent in agents.processes.items():
            os.sched_setaffinity(agent.pid, [cores[int(node[1:]) % len(cores)]])
        job = Job(stack, network, work)
        time.sleep(1)
        used, began = processor_s(agents.processes.values()), time.monotonic()
        time_steps(args, network, job, cell)
        used = processor_s(agents.processes.values()) - used
        cell.agents_cores.append(used / (time.monotonic() - began))
        if watch != "off":
            time_onsets(args, network, job, cell)
        cell.is_sound &= job.is_sound()


def row(rate: int, watch: str, cell: Cell, off: Cell | None) -> str:
    step_s, times = statistics.median(cell.step_s), sorted(cell.verdict_ms)
    spread = [f"{times[round(it * (len(times) - 1))]:.0f}" for it in (0.5, 0.99, 1) if times]
    columns = [
        f"{rate:,}",
        watch,
        "; ".join(f"{1000 * it:.0f}" for it in cell.step_s),
        f"{step_s / statistics.median(off.step_s):.2f}" if off else "",
        f"{statistics.median(cell.packets_per_mb):.0f}",
        f"{statistics.median(cell.agents_cores):.2f}",
        f"{sum(it <= LIMIT_MS for it in times)} of {len(times)}",
        "; ".join(spread),
        str(cell.false_verdicts),
    ]
    return f"| {' | '.join(columns)} |"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add, modes = parser.add_argument, ["off", "defaults", "agents"]
    add("--watch", nargs="+", choices=[*modes, "alone"], default=modes)
    add("--rates", nargs="+", type=int, default=[3000, 10000, 30000], help="packets a second")
    add("--servers", type=int, default=4)
    add("--nics", type=int, default=8)
    add("--ranks", type=int, default=2, help="on each server")
    add("--pinned", action="store_true", help="each server's ranks share one core")
    add("--mb", type=float, default=16, help="of each step")
    add("--gap", type=float, default=0.05, help="the seconds between steps")
    add("--seconds", type=float, default=7, help="of healthy steps in each cell")
    add("--rounds", type=int, default=3)
    add("--onsets", type=int, default=3, help="in each cell of each round")
    add("--loss", type=float, default=0.005)
    add("--seed", type=int, default=0)
    args, is_sound = parser.parse_args(), True
    if args.onsets > args.servers * args.nics:
        parser.error("a round strikes each link once at most, so ask for more --rounds")
    print(
        "| Packets a second | Watch | Step, ms | Over `off` | Packets for each MB | Agents' cores |"
        " Verdicts in 200 ms | Median; 99%; worst, ms | False verdicts |\n"
        "|--:|---|--:|--:|--:|--:|--:|--:|--:|"
    )
    with contextlib.ExitStack() as stack:
        network = Tunnels(stack, args.servers, args.nics, args.seed)
        for rate in args.rates:
            cells = {watch: Cell() for watch in args.watch}
            for turn in range(args.rounds):
                for watch in args.watch[:: -1 if turn % 2 else 1]:
                    network.limit(rate)
                    run(args, network, watch, cells[watch])
            for watch, cell in cells.items():
                print(row(rate, watch, cell, cells.get("off")), flush=True)
                is_sound &= cell.is_sound
    sys.exit(0 if is_sound else "A step failed, or a sum was wrong.")


if __name__ == "__main__":
    main()
