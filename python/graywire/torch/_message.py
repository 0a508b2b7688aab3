"""The work of a send or a receive. As on Gloo, its timeout runs from when it is first waited for."""

from collections.abc import Hashable
from datetime import timedelta
from typing import Any

from torch import Tensor
from torch.futures import Future

from graywire.torch._callbacks import is_posted_again
from graywire.torch._operation import Operation
from graywire.torch._stream import MessageStream
from graywire.torch._untraced import untraced
from graywire.torch._work import Work


@untraced
class MessageWork(Work):
    def __init__(self, stream: MessageStream, operation: Operation, tensors: list[Tensor]) -> None:
        super().__init__(stream, [operation], tensors, None)
        self._native = operation.handle._native
        #: For a receive, its group and its source.
        self.place: Hashable = None
        self._is_limited = False

    def post_ahead(self) -> None:
        """Takes the deadline off a call that has not started, since its wait may be a long way off."""
        self._native.allow(timedelta.max)
        self._operations[0].is_posted_ahead = True

    def wait(self, timeout: timedelta | None = None) -> bool:
        """The call itself times out. If it went on, it would take the message of the next try."""
        self._limit(timeout)
        self._operations[0].begin_deadline(timeout)
        return super().wait()

    def is_completed(self) -> bool:
        self._limit()
        return super().is_completed()

    def get_future(self) -> Future[Any]:
        self._limit()
        if self.place and is_posted_again(self.place):
            # The group has been abandoned, so this raises.
            self.wait()
        return super().get_future()

    def _limit(self, timeout: timedelta | None = None) -> None:
        """The group's timeout begins once, and a ``timeout`` of the caller's takes its place."""
        if timeout or not self._is_limited:
            self._is_limited = self._operations[0].has_started
            self._operations[0].limit(timeout or self._native.deadline)
