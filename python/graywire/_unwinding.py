"""Fences a rank if an exception comes out of the function that its caller called, after the call was made.

PyTorch runs lines of its own once the backend has returned, and a signal handler may raise in them. So it
may in Graywire's last lines, under a debugger or on Python 3.10. The caller could not tell that from an
exception before the call, and might make it twice. No ``try`` of ours can cover those lines, so the frame
that the caller entered is watched until it ends.
"""

import inspect
import opcode
import sys
import threading
from collections.abc import Callable
from types import FrameType
from typing import TypeVar

from graywire import _native

T = TypeVar("T")

#: The modules whose functions make calls.
_ENTRIES = {
    f"torch.distributed.{name}"
    for name in ("distributed_c10d", "c10d_logger", "_functional_collectives")
}

#: The modules whose frames can lie between a caller and a stream.
_BETWEEN = {
    *(f"graywire.torch.{name}" for name in ("_stream", "_group", "_process_group", "_completer")),
    *("graywire._communicator", "graywire._calls", "graywire._unwinding"),
    *_ENTRIES,
    *("torch._ops", "torch.overrides", "torch.utils._device"),
    # Those of `@deprecated`.
    *("typing_extensions", "warnings", "_py_warnings"),
}


class Watcher:
    def __init__(self, frame: FrameType) -> None:
        self.frame = frame
        self.fences: list[Callable[[], None]] = []
        #: The latest error that a call has raised under the frame.
        self.error: Exception | None = None

    def __call__(self, is_interrupted: bool = False) -> None:
        if is_interrupted or not self._has_told_caller():
            for fence in self.fences:
                fence()

    def _has_told_caller(self) -> bool:
        """Whether it was that error which came out, and no other took its place on the way."""
        step, last = self.error and self.error.__traceback__, self.frame.f_lasti
        raises_again = opcode.opname[self.frame.f_code.co_code[last]] in (
            "RAISE_VARARGS",
            "RERAISE",
        )
        while step:
            if step.tb_frame is self.frame and (raises_again or step.tb_lasti == last):
                return True
            step = step.tb_next
        return False


def on_unwinding(fence: Callable[[], None], error: Exception | None = None) -> None:
    """Runs ``fence`` unless the function that the caller called returns, or raises a call's own error."""
    # No other thread runs handlers.
    if threading.get_ident() != threading.main_thread().ident:
        return
    frame = _entered(sys._getframe(1))
    watcher = _native.watcher()
    if watcher is None or watcher.frame is not frame:
        watcher = Watcher(frame)
    watcher.fences.append(fence)
    watcher.error = error or watcher.error
    _native.watch(frame, watcher)


def undo_if_raises(action: Callable[[], T], undo: Callable[[], None]) -> T:
    """Runs ``action``, and ``undo`` if the function that the caller called then raises.

    That may run twice, or with nothing to undo. It must be native, or a second handler could cut it short.
    """
    try:
        # Otherwise the interpreter runs no handler on the way to the `except`, or on the way out.
        if sys.version_info < (3, 11) or _native.is_hooked():
            on_unwinding(undo)
        return action()
    except BaseException:
        undo()
        raise


def _entered(frame: FrameType) -> FrameType:
    """A tensor's class, a mode or autograd may put frames of its own between an entry and the backend."""
    entered, is_foreign = frame, False
    while caller := frame.f_back:
        module = str(caller.f_globals.get("__name__"))
        if is_foreign and module in _BETWEEN:
            break  # A signal handler has interrupted that frame.
        # A generator is a context manager, whose exit the caller called.
        is_between = module in _BETWEEN or frame.f_code.co_flags & inspect.CO_GENERATOR
        if module in _ENTRIES or (is_between and frame is entered):
            entered = caller
        elif caller.f_code.co_name in ("__torch_function__", "__torch_dispatch__"):
            is_foreign = False
        elif not module.startswith("torch."):
            is_foreign = True
        frame = caller
    return entered


def note_raised(error: Exception) -> None:
    if watcher := _native.watcher():
        watcher.error = error
