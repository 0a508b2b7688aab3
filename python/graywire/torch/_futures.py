"""Counts the error of a failed future when a caller is handed it.

PyTorch keeps only the words of the error, and raises them with no code of Graywire's on the way. That
matters once there has been a recovery: a loop that an old future stops may repeat its step's calls. And a
stream that has refused a receive must refuse the next ones until its caller knows.
"""

import functools
import weakref
from collections import deque
from collections.abc import Callable
from typing import Any

import torch

from graywire import Communicator, Handle, _native
from graywire.torch._synchronize import note_told
from graywire.torch._untraced import untraced

_MOST_ERRORS = 1024

#: Each communicator's latest calls whose futures have failed, by the words of their errors.
_failed: weakref.WeakKeyDictionary[Communicator, dict[str, _native.Handle]] = (
    weakref.WeakKeyDictionary()
)
#: A future may outlive its group, and nothing tells when it has gone. So the latest are kept.
_latest: deque[Communicator] = deque(maxlen=16)


def note_failed_future(handle: Handle, error: Exception) -> None:
    watch_futures()
    if handle._communicator not in _failed:
        _latest.append(handle._communicator)
    calls = _failed.setdefault(handle._communicator, {})
    calls[f"{type(error).__name__}: {error}"] = handle._native
    for words in list(calls)[:-_MOST_ERRORS]:
        calls.pop(words, None)


@functools.cache
def watch_futures() -> None:
    """A wait that has begun by then is not watched."""
    _wrap("wait")
    _wrap("value")


def _wrap(name: str) -> None:
    original: Callable[[Any], Any] = getattr(torch._C.Future, name)

    def method(future: Any) -> Any:
        try:
            return original(future)
        except RuntimeError as error:
            _report(str(error))
            raise

    setattr(torch._C.Future, name, untraced(method))


def _report(text: str) -> None:
    for communicator, calls in list(_failed.items()):
        for words, call in list(calls.items()):
            if words not in text:
                continue
            error = call.report()
            note_told(communicator, call)
            if isinstance(error, ValueError) and str(error) not in words:
                raise error
