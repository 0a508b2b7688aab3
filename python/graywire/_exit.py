"""Leaves the process's jobs as it ends, once none of the program's threads or handlers can use them.

After an uncaught exception it does so at once, or a handler's call could run with the peers' step.
"""

import atexit
import contextlib
import os
import sys
import threading
import traceback
from collections.abc import Callable

Action = Callable[[], None]


class _Exit:
    """Of one process. A forked child has no engine's thread, and must not speak for its parent."""

    def __init__(self) -> None:
        self.pid = os.getpid()
        self.actions: dict[Action, None] = {}
        self.has_raised = self.has_begun = False
        atexit.register(_AfterHandlers(self.run))
        processes = sys.modules.get("multiprocessing")
        if processes and processes.parent_process():
            processes.util.Finalize(None, self._note_childs_error, exitpriority=sys.maxsize)
            processes.util.Finalize(None, self._end_child, exitpriority=-sys.maxsize)
            with contextlib.suppress(RuntimeError):  # The child's function has already ended.
                threading._register_atexit(self._note_childs_status)  # type: ignore[attr-defined]

    def run(self) -> None:
        if self.pid == os.getpid():
            self.has_begun = True
            with contextlib.ExitStack() as stack:
                for action in list(self.actions):
                    stack.callback(action)
                self.actions.clear()

    def _note_childs_error(self) -> None:
        _, error, trace = sys.exc_info()
        # Any other is one that the parent was handling as it forked.
        if trace and trace.tb_frame.f_code.co_name == "_bootstrap":
            self.has_raised = not isinstance(error, SystemExit) or bool(error.code)
        if self.has_raised:
            self.run()

    def _note_childs_status(self) -> None:
        """From Python 3.13 on, the finalizers run only once the error has become a status."""
        for frame, _ in traceback.walk_stack(sys._getframe()):
            if frame.f_code.co_name == "_bootstrap" and frame.f_locals.get("exitcode"):
                self.has_raised = True
                self.run()

    def _end_child(self) -> None:
        """A child that ``multiprocessing`` has forked waits for its threads, and calls ``os._exit``."""
        callers = {it.f_globals.get("__name__") for it, _ in traceback.walk_stack(sys._getframe())}
        if callers & {"multiprocessing.popen_fork", "multiprocessing.forkserver"}:
            try:
                threading._shutdown()  # type: ignore[attr-defined]
            finally:
                self.run()


class _AfterHandlers:
    """``atexit`` calls its handlers, newest first, and drops them only when all have run."""

    def __init__(self, action: Action) -> None:
        self._action, self._is_due = action, False

    def __call__(self) -> None:
        self._is_due = True
        if has_raised():
            self._action()

    def __del__(self) -> None:
        if self._is_due:
            self._action()


_latest: _Exit | None = None


def _own() -> _Exit:
    global _latest
    if _latest is None or _latest.pid != os.getpid():
        _latest = _Exit()
    return _latest


def at_exit(action: Action) -> None:
    """The action that was given last runs first, and none runs twice."""
    not_at_exit(action)
    _own().actions[action] = None


def not_at_exit(action: Action) -> None:
    _own().actions.pop(action, None)


def has_raised() -> bool:
    """Whether it is an exception that ends the program."""
    return _own().has_raised or (hasattr(sys, "last_value") and not hasattr(sys, "ps1"))


def is_crashing() -> bool:
    """Whether the process is leaving its jobs now, after such an exception."""
    # A test runner also notes the exceptions that it has caught.
    trace = getattr(sys, "last_traceback", None)
    has_left_main = (
        trace is not None
        and trace.tb_frame.f_back is None
        and trace.tb_frame.f_code.co_name in ("<module>", "_run_module_as_main")
    )
    return _own().has_begun and has_raised() and (has_left_main or _own().has_raised)
