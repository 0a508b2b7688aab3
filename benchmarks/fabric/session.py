"""A job and its watchers on a fabric, all fresh, so that no link owes a hold-down."""

import contextlib
import math
import os
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from fabric.agents import Agents, Line, processor_s
from fabric.counters import Counters
from fabric.job import Job, Work
from fabric.network import Fabric
from fabric.shape import Link
from fabric.waiting import RigError, wait_for

#: A healthy link has been left if it is quiet for most of the shortest hold-down.
FALSE_QUIET_S = 0.8
#: A verdict that comes so long after a fault has ended still belongs to it.
AFTERMATH_S = 1


@dataclass(frozen=True)
class Setup:
    fabric: Fabric
    work: Work
    has_agents: bool
    agent_options: Sequence[str] = ()
    #: Whether agents also watch the tier of links that a case does not strike.
    watches_all: bool = False
    each_line: Callable[[Line], None] = lambda line: None


@dataclass
class Fault:
    links: set[str]
    began: float
    ended: float = math.inf


@dataclass
class Finding:
    """What one case has shown, and whether each promise held."""

    text: str
    promises: dict[str, bool] = field(default_factory=dict)


class Session(contextlib.ExitStack):
    def __init__(self, setup: Setup, tier: Sequence[Link]) -> None:
        super().__init__()
        self.fabric = fabric = setup.fabric
        self.faults: list[Fault] = []
        self.is_idle = setup.work.gap_s > 0
        watched = (fabric.shape.links if setup.watches_all else tier) if setup.has_agents else []
        with contextlib.ExitStack() as stack:
            fabric.wait_for_routes()
            self.agents = Agents(stack, fabric.nodes, watched, setup.agent_options, setup.each_line)
            self.counters = Counters(stack, fabric.wire)
            self.job = Job(stack, fabric, setup.work)
            self.began, self._idle_before = time.monotonic(), _idle_s()
            self.step_s = math.inf
            self.time_healthy_steps()
            self.enter_context(stack.pop_all())

    def time_healthy_steps(self) -> None:
        """If this is called after the faults as well, the quicker time counts."""
        began = time.monotonic()
        time.sleep(1.5)
        wait_for("the job makes steps", lambda: self.is_idle or len(self.job.steps(began)) >= 5)
        self.step_s = min(self.step_s, self.job.step_s(began, time.monotonic()))

    def carries(self, way: str) -> bool:
        """Whether payload has entered it lately."""
        now = time.monotonic()
        return self.counters.count([way], now - max(0.3, 2 * self.step_s), now) > 0

    def require_payload(self, ways: Sequence[str]) -> None:
        """A way that carries nothing would seem to have been left at once."""
        if not self.counters.count(ways, 0, time.monotonic()):
            raise RigError(
                f"no payload has entered {', '.join(ways)}, so a fault there would show nothing."
                " Uplinks carry payload only if a rail has several leaves."
            )
        wait_for(f"payload enters {ways[0]}", lambda: any(map(self.carries, ways)))

    def verdicts(self) -> list[tuple[float, str]]:
        """For an access link, the job's. For an uplink, which no job hears of, the agents'."""
        uplinks = {it.name for it in self.fabric.shape.uplinks}
        return self.job.verdicts() + [it for it in self.agents.verdicts() if it[1] in uplinks]

    def false_reroutes(self) -> set[str]:
        """Healthy links that were condemned, or that carried nothing while steps went on."""
        now, found = time.monotonic(), set()
        for at, link in self.job.verdicts() + self.agents.verdicts():
            spans = ((it.began, it.ended + AFTERMATH_S) for it in self.faults if link in it.links)
            if not any(began <= at <= ended for began, ended in spans):
                found.add(link)
                self._explain(link, "condemned", at)
        ends = [it.ended for it in self.job.steps()]
        for access in [] if self.is_idle else self.fabric.shape.access:
            for since, until in self.counters.silences(access.ways, self.began, now, FALSE_QUIET_S):
                was_struck = any(access.name in it.links and it.began < until for it in self.faults)
                if sum(since < it < until for it in ends) >= 2 and not was_struck:
                    found.add(access.name)
                    self._explain(access.name, f"quiet for {until - since:.1f} s", since)
        return found

    def _explain(self, link: str, what: str, at: float) -> None:
        faults = (f"{' '.join(it.links)} at {it.began - at:+.2f} s" for it in self.faults)
        said = (f"{it.node}: {it.text}" for it in self.agents.lines if abs(it.at - at) < 0.1)
        title = f"  false: {link} was {what}; faults began on {', '.join(faults)}"
        print(title, *said, sep="\n    ", file=sys.stderr, flush=True)

    def busy_share(self) -> float:
        """Of the cores that the rig may use, by anyone. Near 1, it measures nothing about links."""
        return 1 - (_idle_s() - self._idle_before) / (time.monotonic() - self.began)

    def processor_s(self) -> tuple[float, float]:
        """That of the ranks so far, and that of the agents."""
        return processor_s(self.job.ranks), processor_s(self.agents.processes.values())


def _idle_s() -> float:
    cores = {f"cpu{it}" for it in os.sched_getaffinity(0)}
    rows = (it for it in map(str.split, Path("/proc/stat").read_text().splitlines()))
    ticks = sum(int(it[4]) + int(it[5]) for it in rows if it[0] in cores)
    return ticks / os.sysconf("SC_CLK_TCK") / len(cores)
