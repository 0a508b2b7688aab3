"""Tells the watcher of a named run's snapshots whether torchrun's other hosts have ended well.

An agent whose own ranks have succeeded waits for the others in a last barrier, and exits with 0
whatever comes of that. So the marks of its ranks' success are taken away until it has passed.
"""

import contextlib
import functools
import os
from datetime import timedelta
from pathlib import Path
from typing import Any

_LINKS = Path("/dev/shm")
_LAST_BARRIER = "torchelastic/agent/terminal_state"
#: Keys in the agents' store. The first counts those that have marks and are in the barrier.
_LISTENERS, _ALL_HAVE_HEARD = "graywire/last_barrier/listeners", "graywire/last_barrier/heard"
_SLOWEST_LISTENER = timedelta(seconds=30)
_EXITED, _AWAITING = "mark.exited", "mark.awaiting"


def announce(agent: int, root: Path, lineage: str) -> Path:
    """In a rank. Makes a link that leads its agent to the run's directory, and returns that."""
    link = _LINKS / (_stem(agent) + lineage)
    with contextlib.suppress(OSError):
        link.symlink_to(root)
    return link


def watch() -> None:
    """In any process, since it may become an agent."""
    from torch.distributed.elastic.utils import store

    barrier = store.barrier

    @functools.wraps(barrier)
    def watched(*arguments: Any, **named: Any) -> None:
        is_last = named.get("key_prefix") == _LAST_BARRIER
        if not (marks := _rename(_marks() if is_last else [], _AWAITING)):
            barrier(*arguments, **named)
            return
        named["store"].add(_LISTENERS, 1)
        barrier(*arguments, **named)
        _rename(marks, _EXITED)
        _await_listeners(named["store"])

    store.barrier = watched


def _await_listeners(store: Any) -> None:
    """One agent takes the store with it, and a slower one may not yet have heard of the good end."""
    with contextlib.suppress(RuntimeError):
        if store.add(_LISTENERS, -1):
            store.wait([_ALL_HAVE_HEARD], _SLOWEST_LISTENER)
        else:
            store.set(_ALL_HAVE_HEARD, "")


def _stem(agent: int) -> str:
    return f"graywire-torchrun-{os.stat('/proc/self/ns/pid').st_ino}-{agent}-"


def _marks() -> list[Path]:
    with contextlib.suppress(OSError):
        links = _LINKS.glob(_stem(os.getpid()) + "*")
        roots = (it.readlink() for it in links if it.lstat().st_uid == os.getuid())
        return [mark for it in roots for mark in it.glob(f"call.*/{_EXITED}")]
    return []


def _rename(marks: list[Path], name: str) -> list[Path]:
    for it in marks:
        with contextlib.suppress(OSError):
            it.rename(it.with_name(name))
    return [it.with_name(name) for it in marks]
