"""The callbacks that futures have yet to run. One that outlived a recovery would call into the retry."""

import contextlib
import os
import threading
import time
import weakref
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any

from torch.futures import Future

from graywire import Communicator, GraywireError, TimedOut
from graywire.torch._completer import is_background, run_callbacks
from graywire.torch._operation import Operation
from graywire.torch._stream import Stream

_POLL_S = 0.002

#: Each is held by the thread or the queue that is to run it.
_pending: set[weakref.ref["Callbacks"]] = set()
#: While a recovery waits for them, the receives that callbacks have posted.
_posted: list[set[Hashable]] = []
os.register_at_fork(after_in_child=_pending.clear)


class _Sequence(list["Callbacks"]):
    """The callbacks that :func:`in_sequence` waits for, if any of them may make a call."""

    has_calls = False


class _Current(threading.local):
    #: If this thread runs in one or for one.
    sequence: _Sequence | None = None
    #: Whether it is in a callback that was taken to make no call.
    is_unordered = False


_current = _Current()


class Callbacks:
    """A job that completes a future once some calls have ended, and so runs what was chained to it."""

    def __init__(self, stream: Stream, operations: Sequence[Operation], future: Future[None]):
        self._stream, self._operations, self._future = stream, operations, future
        self._thread: int | None = None
        self._is_over = False
        self._sequence = _current.sequence
        #: Whether it was another callback that asked for the future.
        self.is_nested = is_background()

    def __call__(self) -> None:
        self._thread = threading.get_ident()
        _current.sequence = self._sequence
        try:
            self._stream.see_through(self._operations)
            run_callbacks(lambda: self._future.set_result(None))
        finally:
            _current.sequence, self._is_over = None, True

    def track(self, *, holds_turn: bool) -> None:
        """Comes once it is sure to be run."""
        if holds_turn and self._sequence is not None:
            self._sequence.append(self)
        _pending.add(weakref.ref(self, _pending.discard))

    def await_return(self, since: float) -> None:
        """Raises once the join timeout has passed ``since`` that time."""
        patience = self._stream._communicator._native.join_timeout.total_seconds()
        while time.monotonic() < since + patience:
            if self._is_over:
                return
            time.sleep(_POLL_S / 10)
        raise TimedOut("the callbacks of a future have not returned within the join timeout")

    def _is_due(self, abandoned: Sequence[Communicator]) -> bool:
        """Whether its calls have ended, or are about to."""
        return self._stream._communicator in abandoned or self._stream.wait(self._operations, 0)


@contextlib.contextmanager
def in_sequence() -> Iterator[None]:
    """If a callback that may make a call is :func:`chained` in it, it ends once all have run."""
    outer, sequence = _current.sequence, _Sequence()
    _current.sequence = sequence
    try:
        yield
        for callbacks in sequence if sequence.has_calls else ():
            callbacks._stream.wait(callbacks._operations, None)
            patience = callbacks._stream._communicator._native.join_timeout
            until = time.monotonic() + patience.total_seconds()
            while not callbacks._is_over:
                if time.monotonic() > until:
                    callbacks._stream.abandon()
                    raise TimedOut(
                        "a hook's callback has not returned: one that makes collective calls may "
                        "not wait for a later bucket"
                    )
                time.sleep(_POLL_S / 10)
    finally:
        _current.sequence = outer
        sequence.clear()


def is_in_sequence() -> bool:
    return _current.sequence is not None


def chained(callback: Callable[[Any], Any], may_call: bool) -> Callable[[Any], Any]:
    """Gives what a future is to run for a callback that is chained to it in a sequence."""
    sequence = _current.sequence
    assert sequence is not None
    sequence.has_calls |= may_call and not _current.is_unordered
    is_unordered = not sequence.has_calls

    def run(future: Any) -> Any:
        outer, _current.is_unordered = _current.is_unordered, is_unordered
        try:
            return callback(future)
        finally:
            _current.is_unordered = outer

    return run


def check_ordered() -> None:
    if _current.is_unordered:
        raise GraywireError(
            "a callback of a DDP hook has made a collective call that its code does not name, and "
            "which could overtake another. Make that call in the callback's own code"
        )


def has_callbacks() -> bool:
    """Whether there are any to wait for. If it is one of them that asks, there are none."""
    return bool(_in_recovery()) and all(it._thread != threading.get_ident() for it in _unfinished())


def _in_recovery() -> list[Callbacks]:
    """Those that a recovery concerns. A separate job's go on through it."""
    return [it for it in _unfinished() if not it._stream.is_separate]


def pending_on(gpu: int) -> list[Callbacks]:
    """Those that are for calls on this GPU, and have yet to return."""
    return [it for it in _unfinished() if any(call.gpu == gpu for call in it._operations)]


def _unfinished() -> list[Callbacks]:
    while True:
        known = _pending.copy()
        pending = [it for held in known if (it := held()) and not it._is_over]
        # One that has just returned may have left another.
        if _pending <= known:
            return pending


def await_callbacks(abandoned: Sequence[Communicator], until: float) -> None:
    """Waits for those of these communicators' calls, and of any other that has ended in their jobs."""
    _posted.append(set())
    try:
        while any(it._is_due(abandoned) for it in _in_recovery()):
            if time.monotonic() > until:
                raise TimedOut("a callback of a future from before the recovery has not returned")
            time.sleep(_POLL_S)
    finally:
        _posted.pop()


def is_posted_again(receive: Hashable) -> bool:
    """Whether callbacks that a recovery waits for keep posting it. Their chain would never end."""
    for posted in _posted[-1:]:
        if any(it._thread == threading.get_ident() for it in _in_recovery()):
            if receive in posted:
                return True
            posted.add(receive)
    return False
