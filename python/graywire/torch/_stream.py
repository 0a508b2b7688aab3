"""A group's calls take effect in the order in which they were made, as on a CUDA stream.

The engine overlaps calls, and knows only flat buffers. So two things are left to do here: to hold back
a call that shares memory with an earlier one, and to copy a result into tensors that are not flat. A
thread does both if the caller does not wait. There is no lock, which a signal handler could find held.

A call on CUDA tensors can start only once the GPU has reached it. A second thread waits for that and
copies the input, while the caller runs ahead and earlier calls are being exchanged.
"""

import contextlib
import functools
import time
import weakref
from collections import defaultdict
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any, TypeVar

from graywire import Communicator
from graywire._native import PlainCall, Queue, on_unwinding
from graywire._unwinding import Watcher
from graywire.torch._completer import Completer, Thread, await_calls, run_apart
from graywire.torch._copies import check_free, claim
from graywire.torch._operation import AT_ONCE, NEVER, Operation, is_interrupted
from graywire.torch._outbox import Outbox, Send
from graywire.torch._untraced import untraced

T = TypeVar("T")

untraced(Watcher)

#: How late the flight recorder may learn that a plain call has ended, if nobody waits for the call.
_TENDING_S = 0.05


class Stream:
    """Once a call is known to have finished, so have all that were made before it."""

    def __init__(self, communicator: Communicator, beside: "Stream | None" = None) -> None:
        """A message's stream is made ``beside`` that of its group's collectives."""
        self._communicator = communicator
        #: The communicator's streams. One that has a copy to make is held by the thread that makes it.
        self._streams: set[weakref.ref[Stream]] = beside._streams if beside else set()
        self._streams.add(weakref.ref(self, self._streams.discard))
        #: Whether its job fails apart from the process's others, and so has no part in their recovery.
        self.is_separate: bool = beside.is_separate if beside else False
        self._unfinished: Queue[Operation] = Queue()
        #: The latest call whose deadline did not begin as it was made.
        self._untimed: Operation | None = None
        self._completer, self._stager = Completer(), Completer()
        #: The group's sends that wait for the GPU, by peer. They are drained and abandoned with it.
        self.outboxes: dict[int, Outbox] = defaultdict(Outbox)

    def run(
        self,
        operations: Sequence[Operation],
        *,
        blocking: bool,
        then: Callable[[], None] = lambda: None,
    ) -> None:
        """A blocking call waits here. Whatever else belongs to making the call is done by ``then``.

        The caller must enter no Python function afterwards. Under a profiler that would use up the
        watch on its frame, and an exception from there would come before the result had landed.
        """
        check_free(operations, self, self._unfinished)
        unfinished = self._unfinished

        def run() -> None:
            waits = blocking or is_interrupted(self)
            # Forgets the calls that have ended, though nobody has waited for them.
            while (it := unfinished.oldest()) and not is_interrupted(self) and it.finish(AT_ONCE):
                pass
            places = unfinished.extend([(it, it.access(self)) for it in operations])
            for operation, (previous, rival) in zip(operations, places, strict=True):
                operation.follow(previous, rival)
                # Such a call is quicker if it is started by its wait.
                is_alone = waits and len(operations) == 1 and previous is None
                if is_alone and operation.run_briefly():
                    break
                claim(operation, self)
                self._time(operation)
                if operation.waits_for_gpu and not waits:
                    self._stage(operation)
                elif not is_alone and not operation.is_held():
                    operation.start()
            if waits:
                self._finish(operations, NEVER)
            elif any(map(_needs_attention, operations)):
                self._attend(operations)
            then()
            on_unwinding(functools.partial(self._fence, operations))

        self._guard(run, operations)

    def run_bare(self, call: PlainCall, *, blocking: bool, is_recorded: bool) -> bool:
        """The same for a plain call. It says no, and does nothing, if the call has to be held back."""
        tend = self._tend if is_recorded else None
        try:
            return await_calls(self._unfinished.run, call, blocking, tend)
        except BaseException:
            self.hand_back()
            raise

    def wait_bare(self, operations: Sequence[Any]) -> bool:
        """Waits for the one plain call in ``operations``, and says whether it has succeeded."""
        self._unfinished.note_wait(call := operations[0])
        if call.has_finished or self._communicator._native.is_inherited:
            return bool(call.has_succeeded)
        try:
            return await_calls(self._unfinished.wait, call)
        except BaseException:
            try:
                call.fence()
            finally:
                self._settle(operations)
            raise

    def wait(self, operations: Sequence[Operation], timeout: float | None) -> bool:
        """Whether these calls finish in time."""
        # A forked child may find the locks held. The engine refuses it, and `check` says so.
        if have_finished(operations) or self._communicator._native.is_inherited:
            return True
        if timeout is None or is_interrupted(self):
            until = NEVER
        else:
            until = time.monotonic() + timeout if timeout > 0 else AT_ONCE
        return self._guard(lambda: self._finish(operations, until), operations)

    def await_tensors(self, operations: Sequence[Operation]) -> None:
        """Waits until a call's tensors are its caller's again, and raises none of its errors."""
        self.wait(operations, None)

    def is_done_with_tensors(self, operation: Operation) -> bool:
        """Whether a call's tensors are as they should be, however it may yet end."""
        return operation.has_succeeded

    def see_through(self, operations: Sequence[Operation]) -> None:
        """Waits for these calls, on a thread that runs no signal handlers and has nobody to raise to."""
        await_calls(self._finish, operations, NEVER, raises=False)

    def abandon(self) -> None:
        """Ends the communicator's calls, those that are held back or wait for the GPU included."""
        self._communicator.abandon()
        self._release()
        self.hand_back()

    def hand_back(self) -> None:
        """Waits until no thread touches the tensors of the communicator's calls that have ended.

        The engine knows nothing of copies, so whatever has it end calls must call this next. A call
        that has been abandoned before its start counts as ended.
        """
        # A forked child may find the locks held.
        for stream in () if self._communicator._native.is_inherited else self._all_streams():
            calls = stream._unfinished.all()
            while calls and not calls[-1].is_ending():
                calls.pop()
            stream.see_through(calls)

    def end_messages(self) -> None:
        """Ends the communicator's sends and receives, and waits for their tensors to be free."""
        self._communicator._native.limit_all(timedelta())
        for stream in self._all_streams():
            if isinstance(stream, MessageStream):
                stream.drain()

    def abort(self) -> None:
        """Ends the calls that are under way. If there is none, no failure is caused or logged."""
        if self._unstarted_sends() or not self.wait(self._unfinished.all(), 0):
            self.abandon()

    def drain(self) -> None:
        """Waits for every call that has been made, and raises none of their errors."""
        self.start_sends()
        self.wait(self._unfinished.all(), None)

    def start_sends(self) -> None:
        """Waits until the engine has been given every send."""
        self._start(self._unstarted_sends())

    def stop(self) -> list[Thread]:
        starters = [thread for it in list(self.outboxes.values()) for thread in it.stop()]
        return starters + self._stager.stop() + self._completer.stop()

    def _unstarted_sends(self) -> list[Operation]:
        return [send for it in list(self.outboxes.values()) for send in list(it.sends)]

    def _start(self, sends: Sequence[Operation]) -> None:
        # A forked child may find their locks held.
        for send in () if self._communicator._native.is_inherited else sends:
            self._guard(send.start, [send])

    def _all_streams(self) -> list["Stream"]:
        return [stream for held in self._streams.copy() if (stream := held())]

    def _release(self) -> None:
        for stream in self._all_streams():
            for operation in [*stream._unfinished.all(), *stream._unstarted_sends()]:
                operation.is_abandoned = True

    def _time(self, operation: Operation) -> None:
        """A deadline runs from the call, unless the call must wait for an earlier one to end."""
        it = self._untimed
        if operation.awaits_memory() or (it and not it.has_started and it.due == NEVER):
            self._untimed = operation
        else:
            operation.begin_deadline()

    def _tend(self) -> None:
        """A thread that woke as each call ended would cost a small call more than all the rest."""
        unfinished = self._unfinished

        def tend() -> None:
            while unfinished.tend():
                time.sleep(_TENDING_S)

        run_apart(tend)

    def _stage(self, operation: Operation) -> None:
        def start() -> None:
            # Whoever finishes the call meets any error again.
            with contextlib.suppress(Exception):
                if not operation.is_held():
                    operation.start()

        self._stager.add(start)

    def _attend(self, operations: Sequence[Operation]) -> None:
        self._completer.add(lambda: self.see_through(operations))

    def _finish(
        self, operations: Sequence[Operation], until: float, *, raises: bool = True
    ) -> bool:
        """Finishes calls from the oldest on, up to the last of ``operations``."""
        while (oldest := self._unfinished.oldest()) and not have_finished(operations):
            # The engine cannot keep the deadline of a call that it has not been given.
            held = [it for it in operations if not (it is oldest or it.has_started)]
            due = min((it.due for it in held if not it.is_abandoned), default=NEVER)
            finish = oldest.finish if raises else oldest.finish_or_fail
            if not finish(min(until, due)):
                if until <= due:
                    return False
                if any(it.due == due and not it.has_started for it in held):
                    self.abandon()
        return True

    def _guard(self, action: Callable[[], T], operations: Sequence[Operation]) -> T:
        calls = [it.handle._native for it in operations]
        settle = functools.partial(self._settle, operations)
        return await_calls(self._communicator._guard, action, calls, settle)

    def _fence(self, operations: Sequence[Operation]) -> None:
        """Does what the guard would have done, for an exception that came after it."""
        calls = [it.handle._native for it in operations]
        self._communicator._native.interrupt(calls, False)
        self._settle(operations)
        self._communicator._native.interrupt(calls, False)

    def _settle(self, operations: Sequence[Operation]) -> None:
        """The engine has ended these calls. One that had committed lands now, and not later."""
        self._release()
        self.see_through(operations)
        for operation in operations:
            operation.is_abandoned = True
            operation.finish_or_fail()
        self.hand_back()


def have_finished(operations: Sequence[Operation]) -> bool:
    return not operations or operations[-1].has_finished


def _needs_attention(operation: Operation) -> bool:
    target = operation.target
    has_copy = target is not None and target.is_copy
    return not operation.has_started or has_copy or operation.on_finish is not None


class MessageStream(Stream):
    """Holds one send or receive. These end in any order, so they are in no stream with other calls."""

    def await_tensors(self, operations: Sequence[Operation]) -> None:
        """A send need only have been copied. A receive's timeout begins, as with any other wait."""
        if isinstance(message := operations[0], Send):
            return self._start(operations)
        message.limit(message.handle._native.deadline)
        super().await_tensors(operations)

    def is_done_with_tensors(self, operation: Operation) -> bool:
        return operation.has_started if isinstance(operation, Send) else operation.has_succeeded

    def _time(self, operation: Operation) -> None:
        """The engine times a message. A receive is posted at once, and waits for the GPU afterwards."""
        operation.waits_for_gpu = isinstance(operation, Send)
        if operation.waits_for_gpu:
            operation.begin_deadline()

    def _stage(self, operation: Operation) -> None:
        assert isinstance(operation, Send)
        operation.outbox.start_soon(operation)

    def _attend(self, operations: Sequence[Operation]) -> None:
        if not isinstance(operations[0], Send) or operations[0].on_finish:
            run_apart(lambda: self.see_through(operations))
