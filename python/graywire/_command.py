"""Tells the library which script this interpreter runs, whatever its options and its profilers."""

import contextlib
import hashlib
import inspect
import os
import sys
from types import CodeType
from typing import Any

from graywire import _native


def describe_command() -> None:
    whole, words = sys.orig_argv[1:], sys.argv or [""]
    script, directory = words[0], None
    # A program may change ``argv``, so the interpreter's own is better if the script is found there.
    if script in whole:
        words = whole[whole.index(script) :]
    elif "-m" in whole:
        words = whole[whole.index("-m") + 1 :]
    if script in ("", "-"):
        words = [*words, hashlib.sha256(repr(_outline(_outermost_code())).encode()).hexdigest()]
    if "--multiprocessing-fork" in whole:
        words = [*sys.argv, "in a child"]
    file = getattr(sys.modules.get("__main__"), "__file__", None) or ""
    with contextlib.suppress(OSError):
        is_relative = script and file.endswith(os.sep + script)
        directory = os.path.realpath(file.removesuffix(script) if is_relative else ".")
    _native.set_command([os.fsencode(it).decode(errors="replace") for it in words], directory)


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
