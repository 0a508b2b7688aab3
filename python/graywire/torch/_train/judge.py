"""A snapshot is a cache, and misses on any doubt.

All that a step can reach must be as it was, unless `ignore` has it, or it is a clock's reading or
the rank's place. Nothing asks what steps do with it. A path is neither, as it may lead to other data.
"""

import collections
import datetime
import os
import socket
import time
from collections.abc import Container, Iterator
from types import CodeType, ModuleType
from typing import Any

import torch

from graywire.torch._train.callbacks import is_own_function
from graywire.torch._train.identity import DRAWN, NUMBER, SEED, SOWN, Label
from graywire.torch._train.parts import is_value
from graywire.torch._train.paths import Views, by_path, digest, last_name, path_of, reach, text_of
from graywire.torch._train.session import Session
from graywire.torch._train.sources import Origins, is_beside
from graywire.torch._train.trust import is_trusted

#: A number that is within so many seconds of the present is a time, as a deadline is.
_YEAR_S = 365 * 24 * 3600
#: The monotonic clock at this import, and how much earlier a script may have read it.
_IMPORTED, _IMPORTS_S = time.monotonic(), 600
_COPIED = int, float, str
#: A launcher sets these anew for each job.
_LAUNCHERS = "TORCHELASTIC_", "GRAYWIRE_", "MASTER_", "LOCAL_", "GROUP_"


class Judge:
    """Says which of the differences between two labels count."""

    def __init__(self, origins: Origins, session: Session) -> None:
        assert session.seal.outer
        self.origins, self.seal, self._reached = origins, session.seal, session.reached
        self._outer, self._unwatched = session.seal.outer, session.seal.unwatched()
        self._given = _by_path(self._outer.made)
        self._built = _by_path(session.seal.made + session.inside)
        #: All that a step can reach, by path.
        self._values = {k: it for k, it, _ in self._reached if k} | _by_path(self._reached)

    def outline(self) -> dict[str, str]:
        """Digests of what else a step can reach, which any build in any process has alike.

        That is the script's code, the environment's variables that it spells, the containers'
        sizes and orders, the modules, and the values in libraries' objects from before `build`.
        """
        modules = (it for it in self._values.items() if type(it[1]) is ModuleType)
        found = [(f"{path} (module)", it.__name__) for path, it in modules]
        views = self._outer.made + self.seal.made
        for path, it, parts in reach((it[1] for it in self._reached), views):
            if type(it) in (dict, list, tuple, set, frozenset, collections.deque):
                found.append((f"{path} (length)", str(len(it))))
                if type(it) is dict and {int, float}.issuperset(map(type, it)):
                    found.append((f"{path} (order)", repr([*it])))
            elif is_own_function(it) and is_beside(it.__code__, self.origins.code):
                names = sorted(set(_variables_in(it.__code__)) - self.seal.names)
                found.append((f"{path} (code)", text_of(it.__code__)))
                names = [x for x in names if os.environ.get(x) != socket.gethostname()]
                found += [(f"os.environ[{x!r}]", repr(os.environ.get(x))) for x in names]
            elif _is_a_librarys(it) and id(it) in self._outer.seen:
                own = (x for x in parts.items() if is_value(x[1]) and not _is_a_time(x[1]))
                is_now = type(it) is datetime.datetime and self.origins.is_drawn(path)
                pairs = ((path_of(path, key), x) for key, x in own if not is_now)
                found += [(k, repr(x)) for k, x in pairs if not self._is_incidental(k, x, True)]
        return {path: digest(it) for path, it in by_path(found, self.seal.names).items()}

    def may_differ(
        self, path: str, sources: Container[str] | None = None, has_moved: bool = True
    ) -> bool:
        """Whether `ignore` has that value of `build`'s, or it is a copy of one that may differ.

        ``sources`` narrows the latter to some paths.
        """
        if self._is_ignored(path.rpartition(" (")[0] or path):
            return True
        kind = type(it := self._built.get(path))
        alike = (k for k, x in self._given.items() if type(x) is kind in _COPIED and x == it)
        opened = (k for k in alike if sources is None or k in sources or _is_a_time(it))
        return any(self._is_incidental(k, it, has_moved) for k in opened)

    def settings(self, paths: set[str], has_moved: bool) -> set[str]:
        """Of the values from before `build`: a chosen seed, and those that a step can reach.

        A rank that ``has_moved`` may have other values of what follows from its local rank.
        """
        seeds = {it for it in paths if it == SEED or it.endswith(SOWN)}
        return seeds | {it for it in paths if self._is_setting(it, has_moved)}

    def choices(self, paths: set[str]) -> set[str]:
        """Those, and all others that a process does not draw for itself."""
        drawn = {it for it in paths if self.origins.is_drawn(last_name(it))}
        chosen = (it for it in paths if it not in drawn or _is_a_path(self._given.get(it)))
        kept = (it for it in chosen if not self._is_incidental(it, self._given.get(it), False))
        return {it for it in kept if not self._is_ignored(it)} | self.settings(paths, True)

    def numbered(self, label: Label, earlier: list[Label]) -> Label:
        """Adds which call this is, of those that nothing else tells from it.

        An ensemble's members may differ only in how far the generators have got. A sweep's trials
        differ in more, and so keep their numbers if a restart skips the finished ones.
        """
        odd = (label.differences(it) for it in earlier)
        alike = sum(not (made or self.choices(given - {DRAWN, NUMBER})) for made, given in odd)
        return Label(label.made, label.given | {NUMBER: str(1 + alike)})

    def _is_setting(self, path: str, has_moved: bool) -> bool:
        if self._is_ignored(path):
            return False
        if path in self._values:
            return not self._is_incidental(path, self._values[path], has_moved)
        # Only the other call may have had that member.
        return any(it in self._values for it in _holders(path))

    def _is_incidental(self, path: str, it: Any, has_moved: bool) -> bool:
        is_a_place = type(it) is torch.device or (type(it) is str and it == socket.gethostname())
        follows = has_moved and not _is_a_path(it) and self.origins.is_a_place(last_name(path))
        return is_a_place or follows or (_is_a_time(it) and self.origins.is_drawn(path))

    def _is_ignored(self, path: str) -> bool:
        """The snapshot may be from before `ignore` had it."""
        paths = path, *_holders(path)
        held = {id(self._values[it]) for it in paths if it in self._values}
        return bool(self.seal.names.intersection(paths) or self._unwatched & held)


def _by_path(views: Views) -> dict[str, Any]:
    return {path_of(path, key): it for path, _, parts in views for key, it in parts.items()}


def _holders(path: str) -> list[str]:
    return [path[:at] for at, it in enumerate(path) if it == "."]


def _is_a_librarys(it: Any) -> bool:
    """PyTorch's objects show their options in other parts of the label."""
    is_plain = (module := str(type(it).__module__)).startswith(("builtins", "torch", "graywire"))
    return is_trusted(module) and not is_plain


def _is_a_path(it: Any) -> bool:
    return isinstance(it, os.PathLike) or (type(it) is str and ("/" in it or os.path.lexists(it)))


def _is_a_time(it: Any) -> bool:
    if type(it) is not float:
        return False
    is_an_uptime = max(_IMPORTED - _IMPORTS_S, _IMPORTED / 2) < it < time.monotonic()
    return abs(it - time.time()) < _YEAR_S or (is_an_uptime and not it.is_integer())


def _variables_in(code: CodeType) -> Iterator[str]:
    """The texts in some code that may be names of the environment's variables."""
    for it in (constants := list(code.co_consts)):
        constants += it.co_consts if isinstance(it, CodeType) else it if type(it) is tuple else ()
        is_a_name = type(it) is str and it.isidentifier() and (it.isupper() or it in os.environ)
        if is_a_name and not it.startswith(_LAUNCHERS):
            yield it
