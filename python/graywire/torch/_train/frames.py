"""The random generators that a running stream or sampler keeps in its local variables."""

import gc
import pickle
import types
from collections.abc import Iterable
from typing import Any

from graywire.torch._train import chance

#: An attribute of an iterator's.
USE = "<local generators>"
_MOST_ITERATORS = 64


def note(stream: Any) -> dict[str, bytes]:
    """Those that share a path are numbered, in the order in which they are found."""
    found = _all_generators(stream).items()
    return {_key(path, at, its): _state(it) for path, its in found for at, it in enumerate(its)}


def impose(stream: Any, noted: dict[str, bytes]) -> None:
    """A stream that has been opened again may not have made them all."""
    for path, its in _all_generators(stream).items():
        keys = [_key(path, at, its) for at in range(len(its))]
        if not noted.keys() >= set(keys) or _key(path, len(its), its) in noted.keys() - set(keys):
            continue
        # Sources may change places, so one that has come to a noted state by itself keeps it.
        wanted, others = [noted[it] for it in keys], []
        for it in its:
            wanted.remove(state) if (state := _state(it)) in wanted else others.append(it)
        for it, state in zip(others, wanted, strict=True):
            chance.put_plain(it, pickle.loads(state))


class Use:
    """Of a sampler, or a stream with no worker. No load sets its generators, so a replay checks them.

    One counts from the snapshot after a batch has drawn from it, unless that batch made it.
    """

    def __init__(self, counted: Iterable[str] = (), states: Iterable[bytes] = ()) -> None:
        self._counted, self._drawn = [*counted], {*counted}
        self._last: dict[str, tuple[Any, bytes]] = {}
        #: Of those that count, after the last batch.
        self.states = [*states]

    def __reduce__(self) -> Any:
        """A copy of a loader is no part of the state."""
        return Use, ()

    def follow(self, stream: Any) -> None:
        """Comes after each batch."""
        now = {k: (it, _state(it)) for k, it in _generators(stream).items()}
        for path, (it, state) in self._last.items():
            if path in now and now[path][0] is it and now[path][1] != state:
                self._drawn.add(path)
        self._last, self.states = now, [now[it][1] for it in self._counted if it in now]

    def save(self) -> tuple[list[str], list[bytes]]:
        self._counted = sorted(self._drawn)
        return self._counted, self.states


def _key(path: str, number: int, alike: list[Any]) -> str:
    return f"{path} {number}" if len(alike) > 1 else path


def _state(generator: Any) -> bytes:
    return pickle.dumps(chance.plain(generator))


def _generators(stream: Any) -> dict[str, Any]:
    """Those whose paths are their own."""
    return {path: its[0] for path, its in _all_generators(stream).items() if len(its) == 1}


def _all_generators(stream: Any) -> dict[str, list[Any]]:
    """Also those of the iterators that it reads."""
    found: dict[str, list[Any]] = {}
    queue, seen = [("", stream)], {id(stream)}
    for path, it in queue:
        parts, variables = gc.get_referents(it), getattr(it, "__dict__", {})
        if type(it) is types.GeneratorType and it.gi_frame:
            path, variables = f"{path}/{it.__qualname__}", it.gi_frame.f_locals
            # Before Python 3.11, the frame is what holds the iterator of a `for`.
            parts += gc.get_referents(it.gi_frame)
        for name, value in variables.items():
            if type(value) in chance.GENERATORS:
                found.setdefault(f"{path} {name} {type(value).__module__}", []).append(value)
        for part in (*parts, *variables.values()):
            if hasattr(type(part), "__next__") and id(part) not in seen:
                seen.add(id(part))
                queue += [(path, part)] * (len(queue) < _MOST_ITERATORS)
    return found
