"""How the ranks tell each other what they have found, so that all go on or all refuse."""

import os
from collections.abc import Sequence
from typing import Any

import torch
import torch.distributed as dist

from graywire import GraywireError
from graywire.torch import _job


class Refused(GraywireError):
    """``train`` cannot keep its promise for this script. Every rank raises this, as would a restart."""


def is_a_lost_worker(error: Exception) -> bool:
    """PyTorch raises this from a signal's handler, in whatever code runs. A restart would go on."""
    return isinstance(error, RuntimeError) and str(error).startswith("DataLoader worker (pid")


def has_ordered_sums() -> bool:
    """Whether the bits of a sum may depend on the size of its call."""
    return os.environ.get("GRAYWIRE_SUM") == "ordered"


def gather(value: Any) -> list[Any]:
    rows = [None] * dist.get_world_size()
    dist.all_gather_object(rows, value)
    return rows


def gather_late(value: Any) -> list[Any]:
    catch_up()
    return gather(value)


def total(*numbers: float) -> list[int]:
    """Each one's sum over all ranks, in whole numbers."""
    dist.all_reduce(sums := torch.tensor([*map(int, numbers)], device="cpu"))
    return sums.tolist()


def catch_up() -> None:
    """Waits for ranks that are slower at ``train``'s own work, which no step's deadline allows for."""
    for group in _job._live():
        group.stream.drain()
    world = _job.communicator()
    world.start.within(world._native.join_timeout.total_seconds()).barrier().wait()


def refuse_if_any(complaints: Sequence[str], step: int | None = None) -> None:
    when = "" if step is None else f"by step {step}, "
    for rank, complaint in enumerate(complaints):
        if complaint:
            raise Refused(f"{when}rank {rank}: {complaint}")


def agree(complaint: str, at: int | None = None) -> None:
    """All ranks refuse if one has a complaint, or if they would begin at different steps."""
    end_calls()
    rows = gather_late((complaint, at))
    refuse_if_any([it[0] for it in rows], at)
    if len(firsts := {it[1] for it in rows}) > 1:
        raise Refused(f"`start` gave the ranks different first steps: {sorted(firsts)}")


def end_calls() -> None:
    """A step may have caught a call's error, and the groups that it did not strike would go on."""
    for group in () if _job.has_failed() else _job._live():
        group.stream.drain()
    if _job.has_failed():
        raise GraywireError("a collective call has failed, and the step went on without it")
