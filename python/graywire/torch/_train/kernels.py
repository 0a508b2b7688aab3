"""Brings back the very kernels that Inductor has generated, since they round by how they are tuned.

A kernel for variable sizes is tuned for the first size that it meets. Inductor's caches know it only
by its graph, so a spare lacks it, and a host may have another rank's under the same key.
"""

import functools
import pickle
from collections.abc import Iterator
from typing import Any

#: By a cache's name and a key, the entries that this rank has run.
Entries = dict[tuple[str, str], list[bytes]]
_used: Entries = {}
_loaded: Entries = {}


def save() -> Entries:
    return _used


def load(saved: Entries) -> None:
    global _used, _loaded
    _used, _loaded = {key: list(it) for key, it in saved.items()}, saved


@functools.cache
def watch() -> None:
    # These take long to import, and most scripts compile nothing.
    from torch._functorch._aot_autograd.autograd_cache import AOTAutogradCache
    from torch._inductor.codecache import FxGraphCache

    for cache in FxGraphCache, AOTAutogradCache:
        for name, wrapper in ("find_guarded_entry", _find), ("_write_to_local_cache", _write):
            bound = functools.partial(wrapper, cache.__name__, getattr(cache, name))
            setattr(cache, name, staticmethod(bound))


def _find(cache: str, find: Any, key: str, local: bool, remote: Any, fits: Any, sizes: Any) -> Any:
    for entry, content in _saved(cache, key):
        if not entry.guards_expr or fits(entry.guards_expr, sizes):
            return entry, content, {"cache_status_detailed": "hit"}
    if (found := find(key, local, remote, fits, sizes))[1]:
        _note(cache, key, found[1])
    return found


def _saved(cache: str, key: str) -> Iterator[tuple[Any, bytes]]:
    return ((pickle.loads(it), it) for it in _loaded.get((cache, key), ()))


def _write(cache: str, write: Any, key: str, content: bytes) -> None:
    _note(cache, key, content)
    write(key, content)


def _note(cache: str, key: str, content: bytes) -> None:
    if content not in (entries := _used.setdefault((cache, key), [])):
        entries.append(content)
