"""One call, from before it starts until its result is in its tensors.

Any thread may do any step, and do it again, so it does no harm to be interrupted half-way by a signal
handler, whether that raises or makes a call of its own. No lock is held during a wait.
"""

import copy
import logging
import math
import threading
import time
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any

from graywire import Communicator, Handle, TimedOut
from graywire.torch._tensors import Flat

_log = logging.getLogger("graywire")

#: Limits of a wait, on the clock of ``time.monotonic``.
AT_ONCE, NEVER = 0.0, math.inf

#: The longest pause between two looks at the GPU, in seconds. A call may start this late at no cost.
_TICK = 0.001


class Operation:
    def __init__(self, handle: Handle, source: Flat | None, target: Flat | None) -> None:
        """The ``handle`` is lazy. The call reads ``source`` and writes ``target``."""
        if target:
            target.check_writable()
        self.handle, self.source, self.target = handle, source, target
        self.has_started = self.has_finished = False
        #: Whether it starts only once the GPU has done with its tensors.
        self.waits_for_gpu = any(it and it.is_on_gpu for it in (source, target))
        #: Its deadline, once that has begun to run.
        self.due = NEVER
        #: Whether its communicator has been abandoned, so that it need not wait for the GPU.
        self.is_abandoned = False
        #: Whether it is a message that the engine times from when it is waited for.
        self.is_posted_ahead = False
        self.on_finish: Callable[[], None] | None = None
        #: Its claims on its tensors, which last as long as they are held here.
        self.uses: Sequence[object] = ()
        self._is_read = False
        self._copy_error: Exception | None = None
        self._lock: Any = threading.RLock()

    def shares_memory_with(self, earlier: "Operation") -> bool:
        """In a way that makes it wait. A result that goes through a copy is written in its turn."""
        target = self.target
        written = None if target is None or target.is_copy else target
        return (
            _overlap(self.source, earlier.target)
            or _overlap(written, earlier.source)
            or _overlap(written, earlier.target)
        )

    def is_interrupted(self) -> bool:
        """Whether this thread is in a signal handler that came in the middle of one of these steps."""
        return bool(self._lock._is_owned())

    def begin_deadline(self, timeout: timedelta | None = None) -> None:
        seconds = (timeout or self.handle._native.deadline).total_seconds()
        self.due = min(self.due, time.monotonic() + seconds)

    def start(self, *, is_awaited: bool = False, until: float = NEVER) -> None:
        """Does nothing if the GPU is still busy at ``until``."""
        if self.has_started or (self.waits_for_gpu and not self._await_gpu(until)):
            return
        with self._lock:
            if not self._is_read:
                self._read()
                self._is_read = True
        if self.waits_for_gpu and not self._await_gpu(until):
            return
        native, left = self.handle._native, self.due - time.monotonic()
        if not self.is_posted_ahead and left < native.deadline.total_seconds() - _TICK:
            native.allow(timedelta(seconds=max(left, _TICK)))
        native.start(is_awaited, counts=True)
        self.has_started = True

    def finish(self, until: float) -> bool:
        """Whether the call ends in time. If it has succeeded, its result is then in its tensors."""
        if not self.has_started and not (self.waits_for_gpu and until == AT_ONCE):
            self.start(is_awaited=until == NEVER, until=until)
        left = None if until == NEVER else timedelta(seconds=max(until - time.monotonic(), 0))
        if not self.has_started or not self.handle._native.wait(left):
            return False
        target = self.target
        lands = target is not None and target.is_copy and self.handle._native.error() is None
        if lands and target and target.is_on_gpu and not self._await_gpu(until):
            return False
        with self._lock:
            if lands and self.target:
                self.target.write_back()
            on_finish, self.on_finish = self.on_finish, None
            if on_finish:
                on_finish()
            self.source, self.target, self.uses, self.has_finished = None, None, (), True
        return True

    def finish_or_fail(self, until: float = NEVER) -> bool:
        """For when there is no caller to raise to. A tensor may have been resized, for example."""
        try:
            return self.finish(until)
        except Exception as error:
            self._give_up(error.with_traceback(None))
            return self.finish(NEVER)

    def error(self) -> Exception | None:
        """Of a call that has finished."""
        return self.handle._outcome() or copy.copy(self._copy_error)

    def has_failed(self) -> bool:
        return self._copy_error is not None or self.handle._native.error() is not None

    def has_ended(self) -> bool:
        """Whether the engine has done with a call that has started. It does not wait."""
        return self.handle._native.wait(timedelta())

    def is_known_to_have_failed(self) -> bool:
        return self.has_ended() and self.has_failed()

    def check(self) -> None:
        # One that is raised holds the caller's stack, and PyTorch hides the cycle from the collector.
        if self._copy_error:
            raise copy.copy(self._copy_error)
        self.handle.wait()

    def _read(self) -> None:
        if self.source:
            self.source.read()

    def _await_gpu(self, until: float) -> bool:
        """Whether the GPU has done with the tensors by ``until``, or the call has been given up."""
        self.begin_deadline()
        began = time.monotonic()
        while True:
            with self._lock:
                if all(it.is_settled() for it in (self.source, self.target) if it):
                    return True
                if (now := time.monotonic()) >= self.due or self.is_abandoned:
                    problem = "the GPU had not reached the call when it was given up"
                    _log.error(problem)
                    self._give_up(TimedOut(problem) if self.has_started else None)
                    return True
            if now >= until:
                return False
            time.sleep(min((now - began) / 8, _TICK))

    def _give_up(self, error: Exception | None) -> None:
        """If the call has not started it is then counted and refused, so the next cannot take its place.

        If it has committed, it is listed among the fenced calls, since its caller gets an error.
        """
        self.handle._communicator._native.interrupt([self.handle._native], False)
        with self._lock:
            self._copy_error, self._is_read, self.source, self.target = error, True, None, None


class Deferred(Operation):
    """A call that can be described only when all before it have finished."""

    def __init__(
        self, communicator: Communicator, describe: Callable[[], tuple[Handle, Flat, Flat]]
    ) -> None:
        # If `describe` raises, the communicator is abandoned, and it refuses and counts this instead.
        super().__init__(communicator._lazy.barrier(), None, None)
        self._describe = describe

    def shares_memory_with(self, earlier: Operation) -> bool:
        return not earlier.has_finished

    def begin_deadline(self, timeout: timedelta | None = None) -> None:
        """It runs from the start."""

    def _read(self) -> None:
        described = self._describe()
        # A signal handler's call may have seen this one through meanwhile.
        if not self._is_read:
            self.handle, self.source, self.target = described
        super()._read()


def _overlap(one: Flat | None, other: Flat | None) -> bool:
    return one is not None and other is not None and one.overlaps(other)
