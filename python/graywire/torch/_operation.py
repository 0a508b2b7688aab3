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
from typing import Any, TypeVar

from graywire import Communicator, Fenced, Handle, TimedOut
from graywire.torch._tensors import Flat, Span

T = TypeVar("T")

_log = logging.getLogger("graywire")

#: Limits of a wait, on the clock of ``time.monotonic``.
AT_ONCE, NEVER = 0.0, math.inf

#: The longest pause between two looks at the GPU, in seconds. A call may start this late at no cost.
TICK = 0.001

_NO_TIME = timedelta()


class _Steps(threading.local):
    def __init__(self) -> None:
        #: The calls whose locks this thread may hold, the innermost last.
        self.open: list[Operation] = []


_steps = _Steps()


def time_until(until: float) -> timedelta | None:
    return None if until == NEVER else timedelta(seconds=max(until - time.monotonic(), 0))


def is_in_step() -> bool:
    return bool(_steps.open)


def is_interrupted(stream: object) -> bool:
    """Whether this thread is in a signal handler that came in the middle of a step of this stream.

    The handler must then see its calls to their end, since no other thread can.
    """
    return bool(_steps.open) and any(
        it._stream_id == id(stream) and not it.has_finished and it._lock._is_owned()
        for it in _steps.open
    )


class Operation:
    def __init__(self, handle: Handle, source: Flat | None, target: Flat | None) -> None:
        """The ``handle`` is lazy. The call reads ``source`` and writes ``target``."""
        if target:
            target.check_writable()
        self.handle, self.source, self.target = handle, source, target
        self.has_started = self.has_finished = self.has_succeeded = False
        #: The index of the GPU that its result is on, or else its input.
        self.gpu = target.gpu if target and target.gpu is not None else source and source.gpu
        #: Whether it starts only once the GPU has done with its tensors.
        self.waits_for_gpu = self.gpu is not None
        #: Its deadline, once that has begun to run.
        self.due = NEVER
        #: Whether its communicator has been abandoned, so that it need not wait for the GPU.
        self.is_abandoned = False
        #: Whether it is a message that the engine times from when it is waited for.
        self.is_posted_ahead = False
        self.on_finish: Callable[[], None] | None = None
        #: Its claims on its tensors, which last as long as they are held here.
        self.uses: Sequence[object] = ()
        #: The call before it, and the latest whose memory it must wait for.
        self._previous: Operation | None = None
        self._rival: Operation | None = None
        self._stream_id = 0
        self._is_read = False
        self._copy_error: Exception | None = None
        self._lock: Any = threading.RLock()

    def access(self, stream: object) -> tuple[list[Span], list[Span], bool]:
        """For the queue of its ``stream``. A result that goes through a copy is written in its turn."""
        source, target, self._stream_id = self.source, self.target, id(stream)
        read, written = source.spans if source else [], target.spans if target else []
        return read, written, target is not None and target.is_copy

    def follow(self, previous: "Operation | None", rival: "Operation | None") -> None:
        self._previous, self._rival = previous, rival

    def awaits_memory(self) -> bool:
        return (rival := self._rival) is not None and not rival.has_finished

    def is_held(self) -> bool:
        """Calls start in order."""
        return ((it := self._previous) is not None and not it.has_started) or self.awaits_memory()

    def has_copy(self) -> bool:
        source, target = self.source, self.target
        return bool((source and source.is_copy) or (target and target.is_copy))

    def run_briefly(self) -> bool:
        """Runs a call that needs no copy until signal handlers are due. Says whether it has finished."""
        if self.has_copy():
            return False
        has_succeeded, self.has_started = self.handle._native.succeeds_soon(), True
        return has_succeeded and self.finish(NEVER)

    def begin_deadline(self, timeout: timedelta | None = None) -> None:
        seconds = (timeout or self.handle._native.deadline).total_seconds()
        self.due = min(self.due, time.monotonic() + seconds)

    def limit(self, time: timedelta) -> None:
        """Lets a message last so much longer at most."""
        self.handle._native.limit(time)

    def start(self, *, is_awaited: bool = False, until: float = NEVER) -> None:
        """Does nothing if the GPU is still busy at ``until``."""
        if self.has_started or (self.waits_for_gpu and not self._await_gpu(until)):
            return
        self._step(self._read_once)
        if self.waits_for_gpu and not self._await_gpu(until):
            return
        native, left = self.handle._native, self.due - time.monotonic()
        if not self.is_posted_ahead and left < native.deadline.total_seconds() - TICK:
            native.allow(timedelta(seconds=max(left, TICK)))
        native.start(is_awaited, counts=True)
        self.has_started = True

    def finish(self, until: float) -> bool:
        """Whether the call ends in time. If it has succeeded, its result is then in its tensors."""
        if not self.has_started and not (self.waits_for_gpu and until == AT_ONCE):
            self.start(is_awaited=until == NEVER, until=until)
        if not self.has_started or not self.handle._native.wait(time_until(until)):
            return False
        target = self.target
        is_on_gpu = target is not None and target.gpu is not None
        if is_on_gpu and not self.has_failed() and not self._await_gpu(until):
            return False
        self._step(self._land)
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
        return self.handle._native.wait(_NO_TIME)

    def is_ending(self) -> bool:
        """Whether it can be finished without any other rank."""
        return self.is_abandoned or (self.has_started and self.has_ended())

    def is_known_to_have_failed(self) -> bool:
        return self.has_ended() and self.has_failed()

    def check(self) -> None:
        # One that is raised holds the caller's stack, and PyTorch hides the cycle from the collector.
        if self._copy_error:
            raise copy.copy(self._copy_error)
        self.handle.wait()

    def _step(self, step: Callable[[], T]) -> T:
        _steps.open.append(self)
        try:
            with self._lock:
                return step()
        finally:
            _steps.open.pop()

    def _read_once(self) -> None:
        if not self._is_read:
            self._read()
            self._is_read = True

    def _land(self) -> None:
        if (target := self.target) and not target.has_result() and not self.has_failed():
            self._lose_result()
        if (target := self.target) and target.gpu is not None and not self.has_failed():
            self._await_way_back(target)
        has_succeeded = not self.has_failed()
        if has_succeeded and (target := self.target) and target.is_copy:
            target.write_back()
        on_finish, self.on_finish = self.on_finish, None
        if on_finish:
            on_finish()
        self.source = self.target = self._previous = self._rival = None
        self.uses, self.has_finished, self.has_succeeded = (), True, has_succeeded

    def _await_way_back(self, target: Flat) -> None:
        """A copy into the caller's tensor cannot be called off, so its stream must first move."""
        began, seconds = time.monotonic(), self.handle._native.deadline.total_seconds()
        target.probe_way_back()
        while not (target.is_settled() or self.has_finished):
            if (waited := time.monotonic() - began) > seconds:
                problem = "the call succeeded, but the GPU was not free to take its result in time"
                return self._give_up(TimedOut(problem))
            time.sleep(min(waited / 8, TICK))

    def _lose_result(self) -> None:
        communicator = self.handle._communicator
        communicator._native.interrupt([self.handle._native], False)
        step = next((it.step for it in reversed(communicator.fenced_calls) if it.committed), 0)
        problem = f"step {step} committed, but this rank's GPU failed while gathering the result"
        self._give_up(Fenced(problem, step))

    def _read(self) -> None:
        if self.source:
            self.source.read()

    def _await_gpu(self, until: float) -> bool:
        """Whether the GPU has done with the tensors by ``until``, or the call has been given up."""
        self.begin_deadline()
        began = time.monotonic()
        while not self._step(self._has_done_with_gpu):
            if (now := time.monotonic()) >= until:
                return False
            time.sleep(min((now - began) / 8, TICK))
        return True

    def _has_done_with_gpu(self) -> bool:
        if all(it.is_settled() for it in (self.source, self.target) if it):
            return True
        if time.monotonic() < self.due and not self.is_abandoned:
            return False
        problem = "the GPU had not reached the call when it was given up"
        _log.error(problem)
        self._give_up(TimedOut(problem) if self.has_started else None)
        return True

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
        self,
        communicator: Communicator,
        describe: Callable[[], tuple[Handle, Flat, Flat]],
        reserved: Flat,
    ) -> None:
        """Until then, ``reserved`` stands for what the call will write."""
        # If `describe` raises, the communicator is abandoned, and it refuses and counts this instead.
        super().__init__(communicator._lazy.barrier(), None, reserved)
        self._describe = describe

    def follow(self, previous: Operation | None, rival: Operation | None) -> None:
        super().follow(previous, previous)

    def run_briefly(self) -> bool:
        return False

    def begin_deadline(self, timeout: timedelta | None = None) -> None:
        """It runs from the start."""

    def _read(self) -> None:
        described = self._describe()
        # A signal handler's call may have seen this one through meanwhile.
        if not self._is_read:
            self.handle, self.source, self.target = described
        super()._read()
