"""Sends that start after their caller has gone on, since the GPU has yet to write their tensors."""

import itertools
import time
from datetime import timedelta

from graywire import Handle
from graywire.torch._completer import Completer, Thread
from graywire.torch._operation import NEVER, TICK, Operation
from graywire.torch._tensors import Flat


class Outbox:
    """One peer's sends that have not started. A thread starts them in order, if nobody waits."""

    def __init__(self) -> None:
        #: Oldest first. Other threads change it, so it is read by copying.
        self.sends: dict[Send, None] = {}
        self._starter = Completer()

    def start_soon(self, send: "Send") -> None:
        self._starter.add(send.start_or_fail)

    def stop(self) -> list[Thread]:
        return self._starter.stop()


class Send(Operation):
    """A send of a CUDA tensor, or any send that would otherwise overtake one."""

    def __init__(self, handle: Handle, source: Flat, outbox: Outbox) -> None:
        super().__init__(handle, source, None)
        self.outbox, self.waits_for_gpu = outbox, True
        self._limit: timedelta | None = None

    def follow(self, previous: Operation | None, rival: Operation | None) -> None:
        super().follow(previous, rival)
        self.outbox.sends[self] = None

    def run_briefly(self) -> bool:
        return False

    def limit(self, time: timedelta) -> None:
        self._limit = time
        super().limit(time)

    def start(self, *, is_awaited: bool = False, until: float = NEVER) -> None:
        sends = [] if self.has_started else list(self.outbox.sends)
        for earlier in itertools.takewhile(lambda it: it is not self, sends):
            while not (earlier.has_started or self.has_started):
                # If this one is given up, so is every other call of its communicator.
                earlier.is_abandoned |= self.is_abandoned or time.monotonic() > self.due
                earlier.start(until=min(until, time.monotonic() + TICK))
                if not earlier.has_started and time.monotonic() >= until:
                    return
        super().start(is_awaited=is_awaited, until=until)
        if self.has_started:
            if self._limit:
                super().limit(self._limit)
            self.outbox.sends.pop(self, None)

    def start_or_fail(self) -> None:
        """For when there is no caller to raise to."""
        try:
            self.start()
        except Exception as error:
            self._give_up(error.with_traceback(None))
            self.start()
