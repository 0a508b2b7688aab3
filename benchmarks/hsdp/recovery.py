"""What `train` and `python -m graywire.run` cost, with and without faults. All traffic is on loopback.

  cost     A step's time with no fault, at the default `every`, over that of the step's own code
  faults   The seconds until the replay begins, and all the seconds lost, for each kind of fault
  kills    Ranks, hosts and launchers are killed at random times, in recoveries too

A host is a launcher with its ranks and a memory of its own, which it loses when it is killed. There is
one spare. Every step of every rank must leave the weights of a plain loop, and no job may go back to
`start` while its hosts have a whole snapshot, or this exits with 1.
"""

import argparse
import collections
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import shutil
import signal
import socket
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import torch

from graywire.run import __main__ as launcher
from graywire.run import preload

HANG_S = 120
#: Within each host's working directory.
MEMORY = "memory"
Event = dict[str, Any]


class Job(contextlib.ExitStack):
    def __init__(self, options: argparse.Namespace, layout: str, steps: int, every: int) -> None:
        """An ``every`` of 0 is the default, and -1 is a plain loop."""
        super().__init__()
        self.size = options.hosts * options.ranks
        self.folder = folder = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        self.file = self.enter_context(open(f"{folder}/events", "a+"))  # noqa: SIM115
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind(("127.0.0.1", 0))
            flags = f"--rdzv-endpoint=127.0.0.1:{probe.getsockname()[1]} --rdzv-id={folder}"
        flags += f" --nnodes={options.hosts} --spares=1 --nproc-per-node={options.ranks}"
        words = self.file.name, MEMORY, layout, options.width, options.tokens, steps, every
        script = Path(__file__).resolve().with_name("learner.py")
        self.command = ["", *flags.split(), "--max-restarts=100", str(script), *map(str, words)]
        self.log, self.partial = options.log, ""
        self.events: list[Event] = []
        self.latest: dict[int, Event] = {}
        self.launchers: dict[int, Any] = {}
        self.homes: dict[int, str] = {}
        self.callback(lambda: [self.kill("launcher", it) for it in list(self.launchers)])
        for _ in range(options.hosts + 1):
            self.add_host()

    def add_host(self, home: str = "") -> None:
        """Forked from this process, which stands for a host that has long been up."""
        home = home or tempfile.mkdtemp(dir=self.folder)

        def launch() -> None:
            os.dup2(os.open(self.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
            os.chdir(home)
            sys.argv = self.command
            sys.exit(launcher.main())

        (process := multiprocessing.get_context("fork").Process(target=launch)).start()
        self.launchers[process.pid or 0], self.homes[process.pid or 0] = process, home

    def kill(self, what: str, host: int) -> None:
        """A launcher's ranks end by themselves, and its memory stays. A host loses both at once."""
        for pid in family(host) if what == "host" else [host]:
            send(pid, signal.SIGKILL)
        self.launchers.pop(host).join()
        if what == "host":
            shutil.rmtree(f"{self.homes[host]}/{MEMORY}", ignore_errors=True)

    def until(self, condition: Callable[[], object]) -> None:
        give_up = time.monotonic() + HANG_S
        while True:
            *lines, self.partial = (self.partial + self.file.read()).split("\n")
            for event in map(json.loads, lines):
                self.events.append(event)
                if event["what"] == "step":
                    self.latest[event["rank"]], give_up = event, time.monotonic() + HANG_S
            if condition():
                return
            if time.monotonic() > give_up:
                sys.exit(f"the job hangs: see {self.log}")
            time.sleep(0.02)

    def until_step(self, step: int, since: float = 0) -> None:
        def have_all() -> bool:
            steps = self.latest.values()
            return sum(it["step"] >= step and it["began"] > since for it in steps) == self.size

        self.until(have_all)

    def steps(self, rank: int | None = None) -> list[Event]:
        return [it for it in self.events if it["what"] == "step" and rank in (None, it["rank"])]


def family(pid: int) -> list[int]:
    """A launcher, its fork server and the ranks."""

    def children(of: int) -> list[int]:
        with contextlib.suppress(OSError):
            return list(map(int, Path(f"/proc/{of}/task/{of}/children").read_text().split()))
        return []

    return [pid, *children(pid), *(it for child in children(pid) for it in children(child))]


def send(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def compare(options: argparse.Namespace, layout: str, steps: list[Event]) -> list[Event]:
    """Returns the plain loop's steps on rank 0."""
    with Job(options, layout, count := max(it["step"] for it in steps) + 1, -1) as plain:
        plain.until_step(count - 1)
    expected = {(it["rank"], it["step"]): it["digest"] for it in plain.steps()}
    if wrong := [it for it in steps if it["digest"] != expected[it["rank"], it["step"]]]:
        sys.exit(f"{len(wrong)} steps left other weights than a plain loop, first {wrong[0]}")
    print(
        f"{layout}: all {len(steps)} steps of all ranks left the plain loop's weights", flush=True
    )
    return plain.steps(0)


def pace(steps: list[Event]) -> tuple[float, float]:
    """The seconds a step, in all and in the step's own code."""
    whole = (steps[-1]["time"] - steps[0]["time"]) / (len(steps) - 1)
    return whole, statistics.mean(it["time"] - it["began"] for it in steps[1:])


def cost(options: argparse.Namespace, layout: str) -> None:
    with Job(options, layout, 10**9, options.every) as job:
        job.until_step(options.count)
    steps = [it for it in job.steps(0) if it["step"] > 3]
    (whole, own), (plain, _) = pace(steps), pace(compare(options, layout, job.steps())[4:])
    gaps = [(b["step"], b["began"] - a["time"]) for a, b in itertools.pairwise(steps)]
    print(f"{job.events[0]['megabytes']:.0f} MB a rank; a plain loop's step takes {plain:.3f} s")
    print(
        f"under train {whole:.3f} s: {whole / plain:.3f} times that, {whole / own:.3f} times its own"
    )
    print("ms before steps:", *(f"{at}: {gap * 1e3:.0f}," for at, gap in gaps if gap > 0.01))


def faults(options: argparse.Namespace, layout: str) -> None:
    chance = random.Random(options.seed)
    with Job(options, layout, 10**9, options.every) as job:
        job.until_step(12)
        seconds, _ = pace([it for it in job.steps(0) if it["step"] > 3])
        print(f"{job.events[0]['megabytes']:.0f} MB a rank, {seconds:.2f} s a step")
        for what in ["rank", "host", "silent host"] * options.count:
            job.until_step(job.latest[0]["step"] + chance.randint(2, 8))
            time.sleep(chance.uniform(0, seconds))
            job.until(lambda: True)
            victim, last = job.latest[chance.randrange(job.size)], job.latest[0]
            struck = time.monotonic()
            if what == "host":
                job.kill(what, victim["host"])
            for pid in {"rank": [victim["pid"]], "silent host": family(victim["host"])}.get(
                what, []
            ):
                send(pid, signal.SIGKILL if what == "rank" else signal.SIGSTOP)
            job.until_step(last["step"] + 1, since=struck)
            replay = next(it for it in job.steps(0) if it["began"] > struck)
            lost = (
                job.latest[0]["time"]
                - last["time"]
                - seconds * (job.latest[0]["step"] - last["step"])
            )
            print(
                f"{what:12} {replay['began'] - struck:5.2f} s until the replay, {lost:5.2f} s lost, "
                f"{last['step'] + 1 - replay['step']} steps run again",
                flush=True,
            )
            if what == "silent host":
                job.kill("host", victim["host"])
            if what != "rank":
                job.add_host()
    compare(options, layout, job.steps())


def kills(options: argparse.Namespace, layout: str) -> None:
    chance, counts = random.Random(f"{options.seed} {layout}"), collections.Counter[str]()
    with Job(options, layout, 10**9, options.every) as job:
        job.until_step(0)
        while counts.total() < options.count:
            time.sleep(chance.uniform(0, 0.7))
            host = chance.choice(list(job.launchers))
            # One with no ranks is the spare, or is between jobs, and is struck but not counted.
            ranks, what = family(host)[2:], chance.choice(["rank", "rank", "host", "launcher"])
            if what != "rank":
                job.kill(what, host)
                job.add_host(job.homes[host])
            elif ranks:
                send(chance.choice(ranks), signal.SIGKILL)
            counts[what] += bool(ranks)
            # A third of the kills come while the job is still recovering from the last.
            if chance.random() > 1 / 3:
                job.until_step(0, since=time.monotonic())
        job.until_step(0, since=time.monotonic())
    starts = [it for it in job.events if it["what"] == "start"][1:]
    if passed := [it for it in starts if it["in_job"]]:
        sys.exit(f"the job went back to `start` beside a whole snapshot: {passed[0]}")
    print(
        f"{layout}: {dict(counts)}, no hang; back to `start` {len(starts)} times, at "
        f"{sum(bool(it['anywhere']) for it in starts)} of which the spare had the missing pieces",
        flush=True,
    )
    compare(options, layout, job.steps())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    add = parser.add_argument
    add("trial", choices=["cost", "faults", "kills"])
    add("--layouts", default="hsdp", help="of ddp, fsdp2, hsdp and hsdp-tp, which needs 8 ranks")
    add("--count", type=int, help="of steps, of rounds of faults, or of kills in each layout")
    add("--hosts", type=int, default=2)
    add("--ranks", type=int, default=2, help="on each host")
    add(
        "--width",
        type=int,
        help="of the model; the default makes 200 MB a rank, or little for kills",
    )
    add("--tokens", type=int, default=16, help="in each rank's step")
    add("--every", type=int, default=0)
    add("--seed", type=int, default=1)
    add("--log", default="recovery.log", help="for the launchers' and the ranks' errors")
    options = parser.parse_args()
    options.width = options.width or (128 if options.trial == "kills" else 1152)
    options.count = options.count or {"cost": 60, "faults": 3, "kills": 334}[options.trial]
    torch.set_num_threads(1)
    preload.load([])
    for layout in options.layouts.split(","):
        {"cost": cost, "faults": faults, "kills": kills}[options.trial](options, layout)


if __name__ == "__main__":
    main()
