"""The ranks that save or load together. An error on one is raised on all, so that none waits."""

from collections.abc import Callable
from typing import Any, TypeVar

import torch
import torch.distributed as dist

from graywire import GraywireError
from graywire.torch._train.pieces import Bytes

T = TypeVar("T")
#: A script's own messages may be open in the same group.
_TAG = 2**31 - 2


class Ranks:
    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self.group = group or dist.group.WORLD
        self.rank, self.size = (self.group.rank(), self.group.size()) if self.group else (0, 1)
        if self.group and torch.device("cpu") not in self.group._device_types:
            raise ValueError(
                "checkpoints in memory need a process group for CPU tensors. Start with the "
                'backend "cpu:graywire,cuda:nccl", or pass a `process_group`'
            )

    def gather(self, work: Callable[[], T]) -> list[T]:
        own, cause = _attempt(work)
        rows = [own] * self.size
        if self.size > 1:
            dist.all_gather_object(rows, own, self.group)
        return _results(rows, cause)

    def broadcast(self, work: Callable[[], T]) -> T:
        """Only the first rank does the work."""
        own, cause = _attempt(work if self.rank == 0 else lambda: None)
        rows = [own]
        if self.size > 1:
            dist.broadcast_object_list(rows, group=self.group, group_src=0)
        result: T = _results(rows, cause)[0]
        return result

    def in_job(self, rank: int) -> int:
        return dist.get_global_rank(self.group, rank) if self.group else rank

    def send(self, data: Bytes, taker: int) -> Any:
        return dist.isend(torch.from_numpy(data), group=self.group, tag=_TAG, group_dst=taker)

    def receive(self, data: Bytes, giver: int) -> Any:
        return dist.irecv(torch.from_numpy(data), group=self.group, tag=_TAG, group_src=giver)


def _attempt(work: Callable[[], Any]) -> tuple[tuple[Any, str], Exception | None]:
    try:
        return (work(), ""), None
    except Exception as error:
        return (None, f"{type(error).__name__}: {error}"), error


def _results(rows: list[tuple[Any, str]], cause: Exception | None) -> list[Any]:
    for rank, (_, complaint) in enumerate(rows):
        if complaint:
            raise GraywireError(f"rank {rank}: {complaint}") from cause
    return [it for it, _ in rows]
