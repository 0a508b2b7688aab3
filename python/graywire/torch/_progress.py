"""Decides, from how far each rank has come, who takes whose state. Every rank decides alike."""

from collections.abc import Sequence
from enum import IntEnum
from typing import NamedTuple

from graywire import GraywireError


class Standing(IntEnum):
    """What a rank's state is worth."""

    #: A replacement's, as its script made it.
    NEWCOMER = 0
    #: A first process's, before DDP has given it rank 0's weights.
    INITIAL = 1
    #: The job's, after a whole number of steps.
    WHOLE = 2
    #: That with part of a step applied.
    TORN = 3


class Progress(NamedTuple):
    """What a rank tells the others."""

    standing: int
    #: How many calls of ``train`` came before this one.
    call: int
    done: int
    steps: int
    #: Whether ``steps`` has grown with each call, and so tells the calls apart.
    is_numbered: int
    has_one_model: int
    #: Whether every call has had the same optimizer, and the same in ``also``.
    has_one_optimizer: int
    #: A digest of the weights that the first call was given.
    origin: int
    #: Whether it joined at the end of the last call, perhaps from a checkpoint that had put it in this one.
    may_be_ahead: int
    #: Whether it has seen a failure, or has taken a state, since the ranks last compared theirs.
    has_failed: int
    has_taken: int
    #: Whether it has ever skipped a call, and the ranks have yet to compare their states in this one.
    has_skipped: int


class Decision(NamedTuple):
    #: The rank that has come furthest.
    source: int
    #: The ranks that take its state.
    takers: list[int]
    #: Those that are in a call of ``train`` that the job has left. The others wait for them.
    late: list[int]
    #: Replacements whose checkpoint is of the end of this call. They wait in the next for the others.
    early: list[int]


def decide(ranks: Sequence[Progress]) -> Decision:
    everyone = range(len(ranks))
    whole = [rank for rank in everyone if ranks[rank].standing == Standing.WHOLE]
    if not whole and any(it.standing == Standing.TORN or it.call for it in ranks):
        raise GraywireError(
            "no rank holds the state after a whole step: those that are left failed in "
            "optimizer.step() or after_step, which cannot be undone, or had yet to catch up"
        )
    # Until training has begun, a replacement's script gives it the state that its predecessor had.
    source = max(whole or everyone, key=lambda rank: (ranks[rank].call, ranks[rank].done))
    origins = {ranks[rank].origin for rank in whole}
    early = [rank for rank in everyone if _is_early(ranks[rank], ranks[source])]
    rest = [rank for rank in everyone if rank not in early]
    late = [rank for rank in rest if _is_late(rank, ranks[rank], ranks[source], origins)]
    if late:
        return Decision(
            source, [it for it in late if ranks[it].standing == Standing.NEWCOMER], late, early
        )
    worthless = (Standing.NEWCOMER, Standing.TORN) if whole else ()
    takers = [
        rank
        for rank in rest
        if ranks[rank].standing in worthless or ranks[rank].done != ranks[source].done
    ]
    return Decision(source, takers, [], early)


def _is_early(own: Progress, job: Progress) -> bool:
    has_ended = job.standing == Standing.WHOLE and job.done >= job.steps
    is_next = bool(job.is_numbered) and own.steps > job.steps and own.done >= job.steps
    return own.standing == Standing.NEWCOMER and has_ended and is_next


def _is_late(rank: int, own: Progress, job: Progress, origins: set[int]) -> bool:
    """Raises unless the rank is surely in the job's call of ``train``, or in one that it may skip."""
    if own.may_be_ahead and not own.is_numbered:
        raise _unplaced(rank)
    if own.standing != Standing.NEWCOMER:
        is_late = own.call < job.call and own.done >= own.steps
        is_level = own.call == job.call
    elif job.is_numbered:
        is_late, is_level = job.call > 0 and own.steps < job.steps, True
    elif own.origin in origins:
        is_late, is_level = own.call < job.call, own.call == job.call
    else:
        raise _unplaced(rank)
    if is_late and own.standing == Standing.NEWCOMER and not job.has_one_model:
        raise GraywireError(f"rank {rank} has missed a call of train() with another model")
    if not is_late and not (is_level and own.steps == job.steps):
        raise GraywireError(
            f"rank {rank} is in a call of train() for {own.steps} steps, after {own.call} others, "
            f"but the job is in one for {job.steps}, after {job.call}"
        )
    return is_late


def _unplaced(rank: int) -> GraywireError:
    """It may have begun at a checkpoint, and so its count of calls says nothing."""
    return GraywireError(
        f"rank {rank} began with other weights than the job did, so it is unknown which call of "
        "train() it is in; number the steps through all the calls, with start="
    )
