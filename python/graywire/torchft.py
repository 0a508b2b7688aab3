"""Graywire as torchft's process group between replicas.

    manager = torchft.Manager(pg=ProcessGroupGraywire(timeout=timedelta(seconds=10)), ...)

torchft decides who is in the quorum, and each quorum is a Graywire job of its own.
"""

import os
import threading
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torchft.process_group import ProcessGroupWrapper

from graywire._exit import at_exit
from graywire._native import Spans
from graywire._rendezvous import Scope
from graywire.torch._group import Group
from graywire.torch._job import start_job
from graywire.torch._process_group import GraywireProcessGroup
from graywire.torch._tensors import only
from graywire.torch._work import Work

__all__ = ["ProcessGroupGraywire"]


class ProcessGroupGraywire(ProcessGroupWrapper):  # type: ignore[misc]
    """In place of ``torchft.ProcessGroupGloo``. The ``timeout`` is the deadline of each call."""

    _pg: "_Quorum | None"

    def __init__(self, timeout: timedelta = timedelta(seconds=60)) -> None:
        super().__init__(timeout=timeout)
        self._owner = os.getpid()

    def getBackendName(self) -> str:
        return "torchft-graywire"

    def configure(self, store_addr: str, *args: Any, **named: Any) -> None:
        """What follows the store's host names the quorum, and the rank within each replica."""
        self._scope = Scope(store_addr.partition("/")[2], is_launchers=False)
        super().configure(store_addr, *args, **named)

    def errored(self) -> Exception | None:
        group = self._pg
        return group.group.communicator.failure if group else None

    def shutdown(self) -> None:
        """Ends unfinished calls, and leaves the job."""
        group, self._pg = self._pg, None
        if group and os.getpid() == self._owner:
            group.end_calls()
            group.shutdown()

    def _create_pg(self, store: dist.Store, rank: int, world_size: int) -> dist.ProcessGroup:
        group = start_job(store, rank, world_size, self._timeout, self._scope, is_apart=True)
        # The group's threads must end before its engine does.
        at_exit(self.shutdown)
        return _Quorum(group)


class _Quorum(GraywireProcessGroup):
    def __init__(self, group: Group) -> None:
        super().__init__(group)
        group.is_voted_on = True
        self._receives: Spans[Work] = Spans()

    def recv(self, tensors: list[Tensor], srcRank: int, tag: int) -> Work:
        """A healing posts a receive for each of a tied weight's names, before it waits for any."""
        tensor = only(tensors)
        is_flat = (
            type(tensor) is Tensor and tensor.layout is torch.strided and tensor.is_contiguous()
        )
        span = (tensor.data_ptr(), tensor.data_ptr() + tensor.nbytes) if is_flat else (0, 0)
        for earlier in self._receives.overlapping(span):
            earlier.wait()
        self._receives.add(span, [], work := super().recv(tensors, srcRank, tag))
        return work

    def end_calls(self) -> None:
        """No call touches a tensor once this returns."""
        self.group.stream.abort()
        self.group.stream.end_messages()

    def abort(self) -> None:
        """The next quorum need not wait for the close."""
        self.end_calls()
        threading.Thread(target=self.group.close, name="graywire-close").start()
