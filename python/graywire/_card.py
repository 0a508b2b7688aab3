"""What a process has found out about itself, and shows to the others at PyTorch's store.

None of it says where to meet. The ranks compare it there, by the library's rules.
"""

import itertools
import json
import time
from collections.abc import Sequence
from typing import NamedTuple

from graywire import _native

TWO_RUNS = "under static torchruns that may be of two runs"
_ONE_JOB = "if they are one job, give all ranks one GRAYWIRE_LAUNCH or GRAYWIRE_ATTEMPT"


#: Two dates by rank 0's calendar, between which all the cards were written.
Span = tuple[float, float]


class Card(NamedTuple):
    #: Its program and its place in the launcher's task, if it has a launcher.
    origin: str = ""
    #: Where it is in its program: how many jobs it has had here, and how many starts have failed.
    turn: str = ""
    #: Its static torchrun's agent, if nothing else tells that from another run's.
    agent: str = ""
    script: str = ""
    role: str = ""
    is_wrapped: bool = False
    #: Its torchrun's attempt, which need not be the others' at a store of the caller's own.
    attempt: str = ""
    #: When its static torchrun's agent began, and when it started this task, in seconds since the boot.
    agent_began: float = 0.0
    task_began: float = 0.0
    #: When the card was written, by that clock and by the calendar.
    uptime: float = 0.0
    date: float = 0.0
    #: Stands for all the names that it was given, its ``GRAYWIRE_ATTEMPT`` among them.
    names: str = ""
    #: Whether its static torchrun has yet to have a job, or to start its workers again.
    is_agents_first: bool = False

    @classmethod
    def read(cls, text: str) -> "Card":
        try:
            fields = json.loads(text)
        except (ValueError, RecursionError):
            fields = None
        if not isinstance(fields, list) or [*map(type, fields)] != [*map(type, cls())]:
            raise ValueError("a stranger, or another build of Graywire, is at PyTorch's store")
        return cls(*fields)

    def text(self) -> str:
        now = time.clock_gettime(time.CLOCK_BOOTTIME)
        return json.dumps(self._replace(uptime=now, date=time.time()))

    def problem_beside(self, rank: int, other: "Card", others_rank: int, span: Span) -> str | None:
        """Why these two processes cannot begin a job together, if they cannot."""
        both = f"rank {rank} runs {self.script}, and rank {others_rank} runs {other.script}"
        is_one_script = self.script == other.script
        if self.origin and other.origin and not _native.are_one_program(self.origin, other.origin):
            how = " with other arguments or in another directory" * is_one_script
            return f"{both}{how}, and each program of a wrapper is a job of its own; {_ONE_JOB}"
        if self.agent and self.agent != other.agent and self._is_another_run(other, span):
            how = ", one of them by an agent that came late" * is_one_script
            return f"{both}{how}, {TWO_RUNS}; {_ONE_JOB}"
        return _native.compare_turns(rank, self.turn, others_rank, other.turn)

    def problem_after(self, rank: int, first: "Card") -> str | None:
        """Why this process cannot take the ``rank`` with which the ``first`` began a job."""
        if self.names != first.names:
            return "it has another GRAYWIRE_ATTEMPT"
        if self.attempt != first.attempt:
            return f"its rank {rank} was of another attempt of torchrun's"
        if self.agent != first.agent:
            return f"another torchrun's agent started its rank {rank}; {_ONE_JOB}"
        if self.origin and first.origin and not _native.may_replace(self.origin, first.origin):
            return f"its rank {rank} had another command, which ran {first.script}; {_ONE_JOB}"
        return _native.compare_turns(rank, self.turn, None, first.turn)

    def may_be_another_trial(self, other: "Card") -> bool:
        """Whether one of two static torchruns' agents would be a sweep's next trial if it were late.

        Before any job, that is as likely as a retry. After one, it takes other arguments.
        """
        if not (self.agent and other.agent) or self.agent == other.agent:
            return False
        if self.is_agents_first and other.is_agents_first:
            return True
        has_origins = bool(self.origin and other.origin)
        return has_origins and not _native.are_alike(self.origin, other.origin)

    def _is_another_run(self, other: "Card", span: Span) -> bool:
        if self.role != other.role or self.script != other.script:
            return self.role == other.role
        # No agent starts a worker until all have come. So a later one has taken another's place,
        # as a sweep's next does if a trial has failed on its node.
        is_late = self._came_after(other, span) or other._came_after(self, span)
        return is_late and self.may_be_another_trial(other)

    def _came_after(self, other: "Card", span: Span) -> bool:
        """Whether this agent is surely younger than the ``other`` task."""
        agent = self._written(span)[0] - self.uptime + self.agent_began
        task = other._written(span)[1] - other.uptime + other.task_began
        return min(self.agent_began, other.task_began) > 0 and task < agent

    def _written(self, span: Span) -> Span:
        """A calendar that is outside the ``span`` differs from rank 0's, and says nothing."""
        return (self.date, self.date) if span[0] <= self.date <= span[1] else span


def problem_among(cards: Sequence[Card], span: Span) -> str | None:
    """Why the ranks that have these cards are not one job, if they are not."""
    ranks = range(len(cards))
    # Whoever fits the first, the one that is furthest on, a wrapped one and one whose wrapper has
    # lost a run fits all the rest.
    furthest = max(ranks, key=lambda it: _native.finished_jobs(cards[it].turn))
    wrapped = max(ranks, key=lambda it: cards[it].is_wrapped)
    unsure = max(ranks, key=lambda it: _native.has_gap(cards[it].turn))
    pairs = itertools.product(sorted({0, furthest, wrapped, unsure}), ranks)
    problems = (cards[a].problem_beside(a, cards[b], b, span) for a, b in pairs)
    return next(filter(None, problems), None)
