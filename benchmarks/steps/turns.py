"""Jobs that stay alive and take turns, since a machine's speed drifts by more than they differ."""

import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "race"))

from hosts import Hosts as Hosts
from hosts import run_as_root as run_as_root
from hosts import track_options as track_options

_RANK = Path(__file__).with_name("step_rank.py")


@dataclass(frozen=True)
class Entrant:
    backend: str = "graywire"
    python: str = sys.executable
    variables: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class Turn:
    #: Each step's time on its slowest rank.
    steps_ms: list[float]
    #: The mean step of the rank that was slowest over the whole turn.
    ms: float
    loss: float
    #: What `step_rank.counters` counts, each second, as a mean of the ranks.
    rates: dict[str, float]


class Job(contextlib.ExitStack):
    """One entrant's ranks. They are stopped between turns, so that they cost the others nothing."""

    def __init__(self, hosts: Hosts, ranks_a_host: int, entrant: Entrant) -> None:
        super().__init__()
        self._ranks: list[subprocess.Popen[str]] = []
        for prefix, variables in hosts.launch([ranks_a_host] * len(hosts.hosts)):
            process = subprocess.Popen(
                [*prefix, entrant.python, str(_RANK), entrant.backend],
                env=os.environ | variables | entrant.variables,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            self._ranks.append(self.enter_context(process))
            self.callback(process.kill)

    def await_start(self) -> None:
        self._hear("its start")

    def take_turn(self, work: str) -> Turn:
        self._signal(signal.SIGCONT)
        for it in self._ranks:
            print(work, file=it.stdin, flush=True)
        rows = list(map(json.loads, self._hear(work)))
        rates = [it["rates"] for it in rows]
        return Turn(
            [max(times) for times in zip(*(it["ms"] for it in rows), strict=True)],
            max(statistics.fmean(it["ms"]) for it in rows),
            rows[0]["loss"],
            {key: statistics.fmean(it.get(key, 0) for it in rates) for key in set().union(*rates)},
        )

    def end(self) -> None:
        self._signal(signal.SIGCONT)
        for pipe in filter(None, (it.stdin for it in self._ranks)):
            pipe.close()
        if any(codes := [it.wait(60) for it in self._ranks]):
            print(f"ranks ended with {codes} after their last turn", file=sys.stderr)

    def _hear(self, doing: str) -> list[str]:
        """Takes a line from each rank, and stops them."""
        lines = [it.stdout.readline() for it in self._ranks if it.stdout]
        if not all(lines):
            raise SystemExit(f"a rank has failed in {doing}: {[it.poll() for it in self._ranks]}")
        self._signal(signal.SIGSTOP)
        return lines

    def _signal(self, number: int) -> None:
        for it in self._ranks:
            it.send_signal(number)
