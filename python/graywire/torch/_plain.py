"""Calls on tensors that are used where they lie. The extension module makes them and waits for them.

What is here is for the rest of the stream, and for all that is rarer than a wait that succeeds.
"""

from datetime import timedelta
from types import FrameType
from typing import Any

import torch
import torch.distributed as dist

from graywire import Communicator, Handle, _native
from graywire._pytorch import torch_version
from graywire.torch._operation import NEVER, Operation, time_until
from graywire.torch._untraced import untraced
from graywire.torch._work import CollectiveWork

_C10D = vars(dist.distributed_c10d)
#: PyTorch's own work of a call that has succeeded. It answers the flight recorder without Python.
_FINISHED = torch._C._distributed_c10d.FakeWork() if torch_version() >= (2, 16) else None


class PlainOperation(_native.PlainCall, Operation):
    """It has started by the time that anything else sees it."""

    has_started, is_abandoned = True, False
    source = target = gpu = _previous = _rival = _copy_error = None
    due = NEVER

    def __init__(self, _: _native.Handle, communicator: Communicator) -> None:
        self._communicator = communicator

    @property
    def handle(self) -> Handle:  # type: ignore[override]
        return Handle(self._communicator, self.native)

    def finish(self, until: float) -> bool:
        if has_ended := self.native.wait(time_until(until)):
            self.land()
        return has_ended

    def finish_or_fail(self, until: float = NEVER) -> bool:
        return self.finish(until)


@untraced
class PlainWork(CollectiveWork):
    get_future_result: Any = property(_native.find_verdict)

    def wait(self, timeout: timedelta | None = None) -> bool:
        self._is_seen = True
        return (not timeout and self._stream.wait_bare(self._operations)) or super().wait(timeout)


def finished_work(caller: FrameType | None) -> Any:
    """One for a blocking call that succeeds, if its ``caller`` will only wait for it and drop it."""
    return _FINISHED if caller and caller.f_globals is _C10D else None
