"""Has ``torch.cuda.synchronize()`` wait for the asynchronous calls on its GPU, as it does for NCCL's.

NCCL's call is a kernel, which the device waits for by itself. Graywire's is on no stream, so the host
waits first. A wait on the device would have to be released by host code that needs the device too.

A program that synchronizes in place of ``wait()`` has no other way to learn that its tensor holds no
result. So this also raises the error of a failed call, unless the program has been told already.
"""

import functools
import os
import sys
import threading
import time
from collections.abc import Callable, Iterable, Sequence

import torch

from graywire import Communicator, _native
from graywire.torch._callbacks import pending_on
from graywire.torch._completer import is_background
from graywire.torch._operation import Operation, is_in_step
from graywire.torch._stream import Stream
from graywire.torch._untraced import untraced


class _Call:
    """An asynchronous call on CUDA tensors. Once it has finished, this holds none of them."""

    def __init__(self, stream: Stream, operations: Sequence[Operation], is_told: bool) -> None:
        self.stream, self.operations = stream, operations
        self.gpu, self.communicator = operations[-1].gpu, operations[-1].handle._communicator
        #: Whether it was a callback that made it.
        self.is_nested = is_background()
        #: Whether the program knows that it may have failed.
        self.is_told = is_told
        #: The other threads than the main one to which its error has been raised.
        self.told_threads: set[int] = set()

    def is_over(self) -> bool:
        last = self.operations[-1]
        return self.stream.is_done_with_tensors(last) or (last.has_finished and self.is_told)


class _Calls:
    """Those that may not be over. They are swept each time that their number has doubled."""

    def __init__(self) -> None:
        self._calls: dict[_Call, None] = {}
        self._kept = 0

    def add(self, call: _Call) -> None:
        self._calls[call] = None
        if len(self._calls) > 2 * self._kept:
            self.sweep()

    def sweep(self) -> list[_Call]:
        for call in filter(_Call.is_over, list(self._calls)):
            self._calls.pop(call, None)
        self._kept = len(self._calls)
        return list(self._calls)


_calls = _Calls()
os.register_at_fork(after_in_child=_calls._calls.clear)


def note_call(stream: Stream, operations: Sequence[Operation], *, is_told: bool) -> None:
    """Takes a call that has been made, and that its caller is not about to wait for."""
    if operations and operations[-1].gpu is not None:
        _calls.add(_Call(stream, operations, is_told))


def note_given_up(communicator: Communicator) -> None:
    """The program expects nothing more of the calls that it has made there."""
    for call in _calls.sweep():
        call.is_told |= call.communicator is communicator


def note_told(communicator: Communicator, failed: _native.Handle) -> None:
    """This thread is being handed a call's error."""
    # On a thread of Graywire's it goes into a future, at which the program may never look.
    if is_background() or not _calls.sweep():
        return
    if communicator.failure:
        note_given_up(communicator)
    for call in _calls.sweep():
        call.is_told |= any(it.handle._native is failed for it in call.operations)


def cover_synchronize() -> None:
    """Wraps what ``torch.cuda`` and ``torch.accelerator`` call, whose names a program may have kept."""

    def wrap(original: Callable[..., None]) -> Callable[..., None]:
        @functools.wraps(original)
        def synchronize(*gpu: int) -> None:
            # Some other kind of accelerator may be meant, and to ask for the GPU would start CUDA.
            is_cudas = torch.cuda.is_initialized()
            calls = _await_calls(*gpu or [torch.cuda.current_device()]) if is_cudas else []
            original(*gpu)
            _raise_untold(calls)

        return untraced(synchronize)

    for name in ("_cuda_synchronize", "_accelerator_synchronizeDevice"):
        # A build for the CPU alone lacks the first.
        if original := getattr(torch._C, name, None):
            setattr(torch._C, name, wrap(original))


def _await_calls(gpu: int) -> list[_Call]:
    """NCCL runs a future's callbacks at once, so they and their own calls are waited for too."""
    # A callback would wait for itself, and a signal handler may hold a lock that they need.
    awaits_callbacks = not (is_background() or is_in_step())
    callbacks = pending_on(gpu) if awaits_callbacks else []
    awaited = _await_each(it for it in _calls.sweep() if it.gpu == gpu)
    since = time.monotonic()
    while callbacks:
        for it in callbacks:
            it.await_return(since)
        callbacks = [it for it in pending_on(gpu) if it.is_nested]
        awaited += _await_each(it for it in _calls.sweep() if it.gpu == gpu and it.is_nested)
    return awaited


def _await_each(calls: Iterable[_Call]) -> list[_Call]:
    for call in (awaited := list(calls)):
        call.stream.await_tensors(call.operations)
    return awaited


def _raise_untold(calls: Sequence[_Call]) -> None:
    thread, handled = threading.get_ident(), str(sys.exc_info()[1])
    failed: list[Operation] = []
    for call in calls:
        if not (call.is_over() or call.is_told or thread in call.told_threads):
            call.told_threads.add(thread)
            call.is_told = thread == threading.main_thread().ident
            failed += filter(Operation.has_failed, call.operations)
    # DDP raises the words of a future's error from C++, where nothing notes that it has.
    if failed and not any(str(it.error()) in handled for it in failed):
        failed[0].check()
