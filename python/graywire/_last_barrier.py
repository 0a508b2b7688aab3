"""Erases a named run's snapshots once all of torchrun's hosts have ended well.

An agent whose own ranks have succeeded waits for the others in a last barrier, and exits with 0
whatever comes of that. So it takes the erasure over from the watcher, which goes by the ranks' own
marks. A rank that ends by `os._exit` leaves none, and a scheduler may kill the watcher with the agent.
"""

import contextlib
import functools
import os
import shutil
from datetime import timedelta
from pathlib import Path
from typing import Any

_LINKS = Path("/dev/shm")
_LAST_BARRIER = "torchelastic/agent/terminal_state"
#: Keys in the agents' store. The first counts those that have marks and are in the barrier.
_LISTENERS, _ALL_HAVE_HEARD = "graywire/last_barrier/listeners", "graywire/last_barrier/heard"
_SLOWEST_LISTENER = timedelta(seconds=30)
_RETURNED, _EXITED, _AWAITING = "mark.returned", "mark.exited", "mark.awaiting"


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
        if not (folders := _returned() if is_last else []):
            barrier(*arguments, **named)
            return
        for it in folders:
            with contextlib.suppress(OSError):
                (it / _AWAITING).touch()
                (it / _EXITED).unlink()
        named["store"].add(_LISTENERS, 1)
        barrier(*arguments, **named)
        _await_listeners(named["store"])
        _erase(folders)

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


def _links() -> list[Path]:
    with contextlib.suppress(OSError):
        links = _LINKS.glob(_stem(os.getpid()) + "*")
        return [it for it in links if it.lstat().st_uid == os.getuid()]
    return []


def _returned() -> list[Path]:
    """The folders of the calls that have returned."""
    with contextlib.suppress(OSError):
        roots = {it.readlink() for it in _links()}
        return [mark.parent for it in roots for mark in it.glob(f"call.*/{_RETURNED}")]
    return []


def _erase(folders: list[Path]) -> None:
    for it in folders:
        shutil.rmtree(it, ignore_errors=True)
        with contextlib.suppress(OSError):
            it.parent.rmdir()
    for it in _links():
        it.unlink(missing_ok=True)
