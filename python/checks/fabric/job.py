"""A job on a fabric's servers: its steps, and its verdicts on links."""

import contextlib
import math
import os
import re
import secrets
import statistics
import sys
import tempfile
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from .agents import named
from .network import Fabric
from .waiting import RigError, wait_for

_VERDICT = re.compile(r"time=(\S+)Z \S+ event=verdict link=(s\d+)\.(n\d+) \S+ state=(\S+)")


@dataclass(frozen=True)
class Work:
    ranks_per_server: int = 2
    #: The gradients of one step.
    kib: int = 512
    #: The pause after each step.
    gap_s: float = 0
    #: The ranks' own `GRAYWIRE_DETECTION`.
    detection: str = "off"
    #: Whether each server's ranks have one core between them, and one thread each.
    is_pinned: bool = True


@dataclass(frozen=True)
class Step:
    """From the last rank's call until the last rank's return."""

    began: float
    ended: float
    outcomes: frozenset[str]

    @property
    def seconds(self) -> float:
        return self.ended - self.began


class Job:
    """It runs until `stack` ends, which ends all else on the first server too, where its store is."""

    def __init__(self, stack: contextlib.ExitStack, fabric: Fabric, work: Work) -> None:
        shape, self.work = fabric.shape, work
        self._folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self._size = shape.servers * work.ranks_per_server
        shared = os.environ | {
            "MASTER_ADDR": fabric.MASTER,
            "MASTER_PORT": str(fabric.draws.randrange(10_000, 30_000)),
            "WORLD_SIZE": str(self._size),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": ",".join(f"n{nic}" for nic in range(shape.nics)),
            "GRAYWIRE_DETECTION": work.detection,
            "GRAYWIRE_LOG": "text",
            "OPENBLAS_NUM_THREADS": "1",
        }
        shared |= {"GRAYWIRE_WORKERS": "1"} if work.is_pinned else {}
        script = [sys.executable, Path(__file__).with_name("rank.py"), work.kib * 256, work.gap_s]
        cores, self.ranks = sorted(os.sched_getaffinity(0)), []
        for name in shape.server_names:
            stack.callback(fabric.nodes[name].kill)
        for rank in range(self._size):
            server, local = divmod(rank, work.ranks_per_server)
            (home := self._folder / f"s{server}").mkdir(exist_ok=True)
            own = {"RANK": rank, "LOCAL_RANK": local, "GRAYWIRE_SERVER": server, "TMPDIR": home}
            # Ranks that each seemed to have a core would spin while they wait, and starve the rest.
            core = ["taskset", "-c", cores[server % len(cores)]] if work.is_pinned else []
            pinned = [*core, *named(f"s{server}"), *script]
            with self._file(rank, "out").open("w") as out, self._file(rank, "log").open("w") as log:
                env = shared | {name: str(value) for name, value in own.items()}
                node = fabric.nodes[f"s{server}"]
                self.ranks.append(node.start(*pinned, env=env, stdout=out, stderr=log))
        least = 1 if work.gap_s else 8
        wait_for("the job runs", lambda: self.has_exited() or len(self.steps()) >= least)
        if self.has_exited():
            raise RigError(f"the job did not start:\n{self.log()[-2000:]}")

    def _file(self, rank: int, kind: str) -> Path:
        return self._folder / f"rank{rank}.{kind}"

    def has_exited(self) -> bool:
        return any(it.poll() is not None for it in self.ranks)

    def is_sound(self) -> bool:
        """Whether every step has given every rank the exact sum."""
        return not self.has_exited() and all(it.outcomes == {"ok"} for it in self.steps())

    def log(self) -> str:
        return "".join(self._file(rank, "log").read_text() for rank in range(self._size))

    def steps(self, start: float = 0, end: float = math.inf) -> list[Step]:
        """Those that all ranks began and ended in that span."""
        texts = (self._file(rank, "out").read_text() for rank in range(self._size))
        steps = []
        for lines in zip(*(it.split("\n")[:-1] for it in texts), strict=False):
            began, ended, outcomes = zip(*map(str.split, lines), strict=True)
            steps.append(Step(max(map(float, began)), max(map(float, ended)), frozenset(outcomes)))
        return [it for it in steps if start <= it.began and it.ended <= end]

    def step_s(self, start: float, end: float) -> float:
        return statistics.median([it.seconds for it in self.steps(start, end)] or [math.inf])

    def verdicts(self) -> list[tuple[float, str]]:
        """When a rank of each link's own server logged it as faulty, having held it to be fit."""
        offset, found = time.monotonic() - time.time(), []
        # Each log is read in its own order: a verdict may be amended and lifted in one millisecond.
        for rank in range(self._size):
            faulty = set[str]()
            for when, server, nic, state in _VERDICT.findall(self._file(rank, "log").read_text()):
                if state == "fit":
                    faulty.discard(server + nic)
                elif server + nic not in faulty:
                    faulty.add(server + nic)
                    at = datetime.fromisoformat(f"{when}+00:00").timestamp()
                    found.append((at + offset, server + nic))
        return sorted(found)
