"""Tells the library which script this interpreter runs, whatever its options and its profilers."""

import contextlib
import functools
import hashlib
import inspect
import operator
import os
import queue
import re
import sys
import threading
import traceback
from types import CodeType, FrameType
from typing import Any

from graywire import _native
from graywire._launch import readable

#: ``-m`` or ``-c``, which may follow other options in one word, and have its value there too.
_MODULE_OR_CODE = re.compile(r"-[bBdEiIOPqRsSuvx]*[mc](.*)", re.DOTALL)
#: Tells apart processes that have one id on two machines.
_CHANCE = int.from_bytes(os.urandom(7), "little")
#: What several threads have been seen to run. The last of them is no safer for being alone.
_shared_work: list[CodeType] = []


def describe_command() -> None:
    whole, words = sys.orig_argv[1:], sys.argv or [""]
    script, directory, is_sure = words[0], None, False
    # A program may change ``argv``, so the interpreter's own is better if the script is found there.
    if script in whole:
        words = whole[whole.index(script) :]
    elif option := next(filter(None, map(_MODULE_OR_CODE.fullmatch, whole)), None):
        words = [*filter(None, [option[1]]), *whole[whole.index(option[0]) + 1 :]]
    if script in ("", "-"):
        words = [*words, hashlib.sha256(repr(_outline(_outermost_code())).encode()).hexdigest()]
    if is_spawned := "--multiprocessing-fork" in whole:
        # While a child loads the script, its path is whole, and not as the parent was given it.
        with contextlib.suppress(OSError), open(f"/proc/{os.getppid()}/cmdline", "rb") as parent:
            given = os.fsdecode(parent.read()).split("\0")[1:]
            script = next(
                (it for it in given if script.endswith(os.sep + os.path.normpath(it))), script
            )
        words = [script, *sys.argv[1:]]
    file = getattr(sys.modules.get("__main__"), "__file__", None) or ""
    with contextlib.suppress(OSError):
        directory = os.path.realpath(".")
        # Python has made the script's path whole, or has put where it began first for a module.
        if script and file.endswith(os.sep + script):
            directory, is_sure = os.path.realpath(file.removesuffix(script)), True
        elif script not in whole and not is_spawned:
            is_sure = sys.path[:1] == [directory]
    words = [os.fsencode(it).decode(errors="replace") for it in words]
    _native.set_command(words, directory, is_sure, is_spawned)
    # This leaves a note for the wrapper's next run, in case this one fails before it starts a job.
    _native.count_run(readable(os.environ))


def caller() -> tuple[int, int, int, tuple[int, int, int, bool]]:
    """This thread's place in the program, the process's number as a child, its restarts and its threads."""
    lines = []
    for frame, line in traceback.walk_stack(inspect.currentframe()):
        if frame.f_globals.get("__package__") != __package__:
            lines.append((os.path.basename(frame.f_code.co_filename), line))
        # Whatever has run the script, such as a profiler, is no part of it.
        if frame.f_code.co_name == "<module>" and frame.f_globals.get("__name__") == "__main__":
            break
    site = int.from_bytes(hashlib.sha256(ascii(lines).encode()).digest()[:8], "little")
    module = sys.modules.get("multiprocessing")
    numbers = module.current_process()._identity if module else ()
    restarts = os.environ.get("TORCHELASTIC_RESTART_COUNT", "")
    own, others = _works()
    threads = (
        _mark(own),
        functools.reduce(operator.or_, map(_mark, others), 0),
        _CHANCE + os.getpid(),
        threading.current_thread() is not threading.main_thread(),
    )
    return (
        site,
        numbers[-1] if numbers else 0,
        int(restarts) if restarts.isdecimal() else 0,
        threads,
    )


def _mark(work: CodeType | None) -> int:
    """A few of 64 bits, as in a Bloom filter."""
    if work is None:
        return 0
    name = ascii((os.path.basename(work.co_filename), work.co_firstlineno, work.co_name))
    return sum({1 << it % 64 for it in hashlib.sha256(name.encode()).digest()[:6]})


def is_one_of_several_threads() -> bool:
    """Whether another thread is or was doing the same work as this one, as in a pool that runs trials."""
    own, others = _works()
    if own is not None and any(it is own for it in others):
        _shared_work.append(own)
    return any(it is own for it in _shared_work)


def _works() -> tuple[CodeType | None, list[CodeType | None]]:
    """The outermost function of this thread, and of each other that is not idle."""
    # `sysconfig` would import a module, which a rank that has dropped its privileges may not read.
    library = os.path.dirname(threading.__file__)
    plumbing = tuple(
        os.path.join(library, it) for it in ("threading", "concurrent", "multiprocessing")
    )

    def work(frame: FrameType) -> CodeType | None:
        codes = [it.f_code for it, _ in traceback.walk_stack(frame)]
        if queue.Queue.get.__code__ in codes:
            return None
        return next((it for it in reversed(codes) if not it.co_filename.startswith(plumbing)), None)

    works = {thread: work(frame) for thread, frame in sys._current_frames().items()}
    return works.pop(threading.get_ident(), None), list(works.values())


def _outermost_code() -> CodeType | None:
    """All that is left of a script that came by the standard input."""
    frame = inspect.currentframe()
    while frame and frame.f_back:
        frame = frame.f_back
    return frame.f_code if frame else None


def _outline(value: Any) -> Any:
    """Leaves out what differs between processes: addresses, and the order of sets."""
    if isinstance(value, CodeType):
        return value.co_code, value.co_names, [_outline(it) for it in value.co_consts]
    return sorted(map(repr, value)) if isinstance(value, frozenset) else value
