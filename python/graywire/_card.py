"""What a process has found out about itself, and shows to the others at PyTorch's store.

None of it says where to meet. The ranks compare it there, by the library's rules.
"""

import itertools
import json
from collections.abc import Sequence
from typing import NamedTuple

from graywire import _native

_ONE_JOB = "if they are one job, give all ranks one GRAYWIRE_LAUNCH"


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
    #: When its static torchrun's agent began, and when that started its task, by the calendar.
    agent_began: float = 0.0
    task_began: float = 0.0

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
        return json.dumps(self)

    def problem_beside(self, rank: int, other: "Card", others_rank: int) -> str | None:
        """Why these two processes cannot begin a job together, if they cannot."""
        both = f"rank {rank} runs {self.script}, and rank {others_rank} runs {other.script}"
        how = " with other arguments or in another directory" * (self.script == other.script)
        if self.origin and other.origin and not _native.are_one_program(self.origin, other.origin):
            return f"{both}{how}, and each program of a wrapper is a job of its own; {_ONE_JOB}"
        if self.agent and self.agent != other.agent and self._is_another_run(other):
            return f"{both}{how}, under static torchruns that may be of two runs; {_ONE_JOB}"
        return _native.compare_turns(rank, self.turn, others_rank, other.turn)

    def problem_after(self, rank: int, first: "Card") -> str | None:
        """Why this process cannot take the ``rank`` with which the ``first`` began a job."""
        if self.attempt != first.attempt:
            return f"its rank {rank} was of another attempt of torchrun's"
        if self.agent != first.agent:
            return f"another torchrun's agent started its rank {rank}; {_ONE_JOB}"
        if self.origin and first.origin and not _native.may_replace(self.origin, first.origin):
            return f"its rank {rank} had another command, which ran {first.script}; {_ONE_JOB}"
        return _native.compare_turns(rank, self.turn, None, first.turn)

    def _is_another_run(self, other: "Card") -> bool:
        if self.role != other.role or self.script != other.script:
            return self.role == other.role
        # No agent starts a worker until all have come. So a later one has taken another's place,
        # as a sweep's next does if a trial has failed on its node.
        first_task = min(self.task_began, other.task_began)
        is_late = 0 < first_task < max(self.agent_began, other.agent_began)
        has_origins = bool(self.origin and other.origin)
        return is_late and has_origins and not _native.are_alike(self.origin, other.origin)


def problem_among(cards: Sequence[Card]) -> str | None:
    """Why the ranks that have these cards are not one job, if they are not."""
    ranks = range(len(cards))
    # Whoever fits the first, the one that is furthest on and a wrapped one fits all the rest.
    furthest = max(ranks, key=lambda it: _native.finished_jobs(cards[it].turn))
    wrapped = max(ranks, key=lambda it: cards[it].is_wrapped)
    pairs = itertools.product(sorted({0, furthest, wrapped}), ranks)
    return next(filter(None, (cards[a].problem_beside(a, cards[b], b) for a, b in pairs)), None)
