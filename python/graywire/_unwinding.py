"""Fences a rank if an exception comes out of the function that its caller called, after the call was made.

PyTorch runs lines of its own once the backend has returned, and a signal handler may raise in them. So it
may in Graywire's last lines, under a debugger or on Python 3.10. The caller could not tell that from an
exception before the call, and might make it twice. No ``try`` of ours can cover those lines, so the frame
that the caller entered is watched until it ends.
"""

import opcode
from collections.abc import Callable
from types import FrameType
from typing import TypeVar

from graywire import _native

T = TypeVar("T")


class Watcher:
    """The extension module makes one of a frame, in ``on_unwinding``."""

    frame: FrameType
    fences: list[Callable[[], None]]
    #: The latest error that a call has raised under the frame.
    error: Exception | None = None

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


def undo_if_raises(action: Callable[[], T], undo: Callable[[], None]) -> T:
    """Runs ``action``, and ``undo`` if the function that the caller called then raises.

    That may run twice, or with nothing to undo. It must be native, or a second handler could cut it short.
    """
    try:
        # Otherwise the interpreter runs no handler on the way to the `except`, or on the way out.
        if _native.needs_watch():
            _native.on_unwinding(undo)
        return action()
    except BaseException:
        undo()
        raise


def note_raised(error: Exception) -> None:
    if watcher := _native.watcher():
        watcher.error = error
