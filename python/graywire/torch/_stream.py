"""A group's calls take effect in the order in which they were made, as on a CUDA stream.

The engine overlaps calls, and knows only flat buffers. So two things are left to do here: to hold back
a call that shares memory with an earlier one, and to copy a result into tensors that are not flat. A
thread does both if the caller does not wait. Any thread may do any step, and do it again, so it does no
harm to be interrupted by a signal handler half-way.

A call that reads a CUDA tensor can start only once the GPU has computed it. A second thread waits for
that and copies it, while the caller runs ahead and earlier calls are being exchanged.
"""

import contextlib
import itertools
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta
from typing import TypeVar

from graywire import Communicator, Handle
from graywire.torch._completer import Completer, run_apart
from graywire.torch._tensors import Flat

T = TypeVar("T")


class Operation:
    """One call, from before it starts until its result is in its tensors."""

    def __init__(self, handle: Handle, source: Flat | None, target: Flat | None) -> None:
        """The ``handle`` is lazy. The call reads ``source`` and writes ``target``."""
        self.handle, self.source, self.target = handle, source, target
        self.has_started = self.has_finished = False
        self.waits_for_gpu = source is not None and source.staging is not None
        self.on_finish: Callable[[], None] | None = None
        self._copy_error: Exception | None = None
        self._lock = threading.Lock()

    def must_follow(self, earlier: "Operation") -> bool:
        return (
            not earlier.has_started
            or _overlap(self.source, earlier.target)
            or _overlap(self.target, earlier.source)
            or _overlap(self.target, earlier.target)
        )

    def start(self, *, is_awaited: bool = False) -> None:
        with self._lock:
            if not self.has_started:
                if self.source:
                    self.source.read()
                self.handle._native.start(is_awaited)
                self.has_started = True

    def finish(self, timeout: float | None) -> bool:
        """Whether the call ends in time. If it has succeeded, its result is then in its tensors."""
        if not self.has_started:
            if self.waits_for_gpu and timeout == 0:
                return False
            self.start(is_awaited=timeout is None)
        if not self.handle._native.wait(None if timeout is None else timedelta(seconds=timeout)):
            return False
        with self._lock:
            if self.target and self.target.is_copy and self.handle._native.error() is None:
                self.target.write_back()
            on_finish, self.on_finish = self.on_finish, None
            if on_finish:
                on_finish()
            self.source, self.target, self.has_finished = None, None, True
        return True

    def finish_or_fail(self) -> None:
        """For when there is no caller to raise to. A tensor may have been resized, for example."""
        try:
            self.finish(None)
        except Exception as error:
            # The call may not have started, and then the next must not take its place.
            self.handle._communicator.abandon()
            with self._lock:
                self._copy_error, self.source, self.target = error, None, None
            self.finish(None)

    def error(self) -> Exception | None:
        """Of a call that has finished."""
        return self.handle._outcome() or self._copy_error

    def has_failed(self) -> bool:
        return self._copy_error is not None or self.handle._native.error() is not None

    def check(self) -> None:
        if self._copy_error:
            raise self._copy_error
        self.handle.wait()


class Deferred(Operation):
    """A call that can be described only when all before it have finished."""

    def __init__(
        self, communicator: Communicator, describe: Callable[[], tuple[Handle, Flat, Flat]]
    ) -> None:
        # If `describe` raises, the communicator is abandoned, and it refuses and counts this instead.
        super().__init__(communicator._lazy.barrier(), None, None)
        self._describe: Callable[[], tuple[Handle, Flat, Flat]] | None = describe

    def must_follow(self, earlier: Operation) -> bool:
        return True

    def start(self, *, is_awaited: bool = False) -> None:
        with self._lock:
            describe, self._describe = self._describe, None
            if describe:
                self.handle, self.source, self.target = describe()
        super().start(is_awaited=is_awaited)


def _overlap(one: Flat | None, other: Flat | None) -> bool:
    return one is not None and other is not None and one.overlaps(other)


class Stream:
    """Once a call is known to have finished, so have all that were made before it."""

    def __init__(self, communicator: Communicator) -> None:
        self._communicator = communicator
        self._unfinished: deque[Operation] = deque()
        self._lock = threading.RLock()
        self._completer, self._stager = Completer(), Completer()

    def run(self, operations: Sequence[Operation], *, blocking: bool) -> None:
        """A blocking call waits here, as no guard covers PyTorch's code between the call and its wait."""

        def run() -> None:
            with self._lock:
                # Forgets the calls that have ended, though nobody has waited for them.
                while (oldest := self._oldest()) and oldest.finish(0):
                    pass
                # Such a call is quicker if it is started by its wait.
                is_alone = blocking and len(operations) == 1 and not self._unfinished
                for operation in operations:
                    is_held = any(map(operation.must_follow, self._unfinished))
                    self._unfinished.append(operation)
                    if operation.waits_for_gpu and not blocking:
                        self._stage(operation)
                    elif not is_held and not is_alone:
                        operation.start()
            if blocking:
                self._finish(operations, None)
            elif any(map(_needs_attention, operations)):
                self._attend(operations)

        self._guard(run, operations)

    def wait(self, operations: Sequence[Operation], timeout: float | None) -> bool:
        """Whether these calls finish in time."""
        # A forked child may find the locks held. The engine refuses it, and `check` says so.
        if have_finished(operations) or self._communicator._native.is_inherited:
            return True
        return self._guard(lambda: self._finish(operations, timeout), operations)

    def see_through(self, operations: Sequence[Operation]) -> None:
        """Waits for these calls, on a thread that runs no signal handlers and has nobody to raise to."""
        while (oldest := self._oldest()) and not have_finished(operations):
            oldest.finish_or_fail()

    def abort(self) -> None:
        """Ends the calls that are under way. If there is none, no failure is caused or logged."""
        with self._lock:
            operations = list(self._unfinished)
        if not self.wait(operations, 0):
            self._communicator.abandon()
            self.drain()

    def drain(self) -> None:
        """Waits for every call that has been made, and raises none of their errors."""
        with self._lock:
            operations = list(self._unfinished)
        self.wait(operations, None)

    def stop(self) -> None:
        self._stager.stop()
        self._completer.stop()

    def _stage(self, operation: Operation) -> None:
        self._stager.add(lambda: self._start_unless_held(operation))

    def _start_unless_held(self, operation: Operation) -> None:
        with self._lock:
            earlier = itertools.takewhile(lambda it: it is not operation, self._unfinished)
            if any(map(operation.must_follow, earlier)):
                return
        # Whoever finishes the call meets any error again.
        with contextlib.suppress(Exception):
            operation.start()

    def _attend(self, operations: Sequence[Operation]) -> None:
        self._completer.add(lambda: self.see_through(operations))

    def _finish(self, operations: Sequence[Operation], timeout: float | None) -> bool:
        """Finishes calls from the oldest on, up to the last of ``operations``."""
        end = None if timeout is None else time.monotonic() + timeout
        while (oldest := self._oldest()) and not have_finished(operations):
            if not oldest.finish(None if end is None else max(end - time.monotonic(), 0)):
                return False
        return True

    def _oldest(self) -> Operation | None:
        with self._lock:
            while self._unfinished and self._unfinished[0].has_finished:
                self._unfinished.popleft()
            return self._unfinished[0] if self._unfinished else None

    def _guard(self, action: Callable[[], T], operations: Iterable[Operation]) -> T:
        def settle() -> None:
            # The engine has ended these calls. One that had committed lands now, and not later.
            for operation in operations:
                operation.finish_or_fail()

        return self._communicator._guard(action, [it.handle._native for it in operations], settle)


def have_finished(operations: Sequence[Operation]) -> bool:
    return not operations or operations[-1].has_finished


def _needs_attention(operation: Operation) -> bool:
    target = operation.target
    has_copy = target is not None and target.is_copy
    return not operation.has_started or has_copy or operation.on_finish is not None


class MessageStream(Stream):
    """Holds one send or receive. These end in any order, so they are in no stream with other calls."""

    def _stage(self, operation: Operation) -> None:
        """Messages to one peer must start in order, and they share no thread."""
        operation.start()

    def _attend(self, operations: Sequence[Operation]) -> None:
        run_apart(lambda: self.see_through(operations))
