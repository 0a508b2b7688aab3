"""One rule: whatever a function can reach, and is not declared, must stay as it is.

Nothing is copied, rolled back or sent. What cannot be looked into is refused.
"""

import collections
import logging
import operator
import sys
import threading
import traceback
import types
from collections.abc import Sequence
from pathlib import PosixPath
from typing import Any

from torch.nn import Module

from graywire.torch._train import chance
from graywire.torch._train.callbacks import is_foreign, is_own_function, module_of, words_in
from graywire.torch._train.parts import OPAQUE, Inspector, is_value
from graywire.torch._train.paths import (
    REMEDY,
    Views,
    by_path,
    digest,
    is_table,
    path_of,
    unseen,
    values,
    walk,
)
from graywire.torch._train.settings import Settings
from graywire.torch._train.slots import slot_of
from graywire.torch._train.state import State
from graywire.torch._train.trust import is_trusted

_ABSENT = object()
_RECORDS = "argparse", "types", "collections", "torch.nn.modules.", "torch.utils.data."
_CODE = type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, logging.Logger


class Seal:
    def __init__(
        self,
        roots: dict[str, Any],
        ignore: Sequence[Any],
        state: State | None = None,
        outer: "Seal | None" = None,
        held: Sequence[tuple[str, Any]] = (),
        step: Any = None,
    ) -> None:
        """The seal of a step has a ``state``, and includes the ``outer`` one, which is ``build``'s.

        ``held`` is the code that libraries hold, by module. Some may be left from an earlier build.
        The outer seal looks at ``step`` only to learn what the names in ``ignore`` mean.
        """
        self.state, self.outer = state or State({}), outer
        self.names = {it for it in ignore if isinstance(it, str)}
        declared = [it for it in self.state.selves.values() if not isinstance(it, Module)]
        for optimizer in self.state.optimizers:
            declared += [
                optimizer.state,
                optimizer.defaults,
                optimizer.param_groups,
                *optimizer.param_groups,
            ]
        self.ignored = {id(it): it for it in (*ignore, *chance.GLOBAL)}
        passed = self.ignored | {id(it): it for it in declared} | (outer.seen if outer else {})
        roots = (
            dict(sorted(self.state.objects.items())) | roots | ({} if outer else {"": Settings()})
        )
        self.shadowed: set[str] = outer.shadowed if outer else set()
        if not outer and any(it in sys.modules for it in self.names):
            self._reach(roots | {"step": step}, passed, self.names)
            self.shadowed = self._shadowed()
        self._reach(roots, passed, self.names - self.shadowed)
        reached = list(self.seen.values())
        codes = (it.__code__ for it in reached if is_own_function(it))
        if any("__subclasses__" in words_in(it) for it in codes):
            kinds = [it for it in reached if issubclass(type(it), type) and is_foreign(it)]
            for kind in kinds:
                kinds += type.__subclasses__(kind)
            held = [*held, *((it.__module__, it) for it in kinds)]
        others = (it for module, it in held if not is_trusted(module, self.inspector.ignored))
        roots = {f"<a library's {type(it).__name__} {at}>": it for at, it in enumerate(others)}
        self.views = self.made + walk(roots, self.seen, self.inspector, self.names)
        self.namesakes = self._namesakes() if outer else {}

    def _reach(self, roots: dict[str, Any], passed: dict[int, Any], packages: set[str]) -> None:
        self.inspector = Inspector(packages, self.state)
        self.inspector.aliases = self.state.aliases()
        self.seen: dict[int, Any] = passed.copy()
        self.made: Views = walk(roots, self.seen, self.inspector, self.names)

    def _ignored_variables(self) -> list[tuple[str, Any, Any]]:
        """Each one's name, a function that has it, and its value."""
        functions = [it for it in self.made if is_own_function(it[1])]
        pairs = ((name, *it[1:]) for name in sorted(self.names) for it in functions)
        return [(name, it, parts[f"${name}"]) for name, it, parts in pairs if f"${name}" in parts]

    def unwatched(self) -> set[int]:
        """The ids of the objects that `ignore` gives or names."""
        named = self._ignored_variables() + (self.outer._ignored_variables() if self.outer else [])
        ignored = *self.ignored.values(), *(it for _, _, it in named)
        return {id(it) for it in ignored if not is_value(it)} - set(map(id, chance.GLOBAL))

    def _shadowed(self) -> set[str]:
        """The names in `ignore` that mean a variable, although a package has them too."""
        return {
            name
            for name, _, it in self._ignored_variables()
            if name in sys.modules and not issubclass(type(it), types.ModuleType)
            if module_of(it).partition(".")[0] != name
        }

    def _namesakes(self) -> dict[str, list[tuple[Any, Any, Views]]]:
        """The names in `ignore` that several variables have. Only one of those may change."""
        assert self.outer
        found: dict[str, dict[int, Any]] = collections.defaultdict(dict)
        for name, function, it in self.outer._ignored_variables() + self._ignored_variables():
            if id(it) not in self.ignored or is_value(it):
                found[name][id(_cells(function).get(name) if is_value(it) else it)] = function, it
        return {
            name: [
                (
                    function,
                    it,
                    walk({name: it}, self.seen.copy(), self.inspector, self.names - {name}),
                )
                for function, it in variables.values()
            ]
            for name, variables in found.items()
            if len(variables) > 1
        }

    def shared_with_a_thread(self) -> str:
        """A thread's variables cannot be seen, and whatever it shares may carry them to a step."""
        frames = sys._current_frames()
        shared = {k for k, it in self.seen.items() if not issubclass(type(it), _CODE)}
        for thread in set(threading.enumerate()) - {
            threading.current_thread(),
            threading.main_thread(),
        }:
            if (
                id(thread) in self.ignored
                or thread.name in self.names
                or thread.ident not in frames
            ):
                continue
            for frame, _ in traceback.walk_stack(frames[thread.ident]):
                if is_trusted(frame.f_globals.get("__name__"), self.inspector.ignored):
                    continue
                used = *frame.f_locals.values(), *map(frame.f_globals.get, words_in(frame.f_code))
                if shared.intersection(map(id, used)) - self.ignored.keys():
                    return (
                        f"the thread `{thread.name}` shares an object with the steps, and its state "
                        f"cannot be seen. Do its work in `step`, {REMEDY}"
                    )
        return ""

    def broken(self) -> str:
        """Says what has changed, if anything has."""
        if self.outer and (complaint := self.outer.broken()):
            return complaint
        self.inspector.aliases = self.state.aliases()
        for name, variables in self.namesakes.items():
            changed = [
                function.__name__
                for function, then, views in variables
                if not _is_same(then, self.inspector.parts(function).get(f"${name}"))
                or self._changed(views)
            ]
            if len(changed) > 1:
                return (
                    f"`ignore` names `{name}`, but `{changed[0]}` and `{changed[1]}` each have a "
                    "variable of that name that has changed. Rename one, so that each can be "
                    "declared or ignored by itself"
                )
        return self._changed(self.views)

    def spoilt(self) -> str:
        """Says what has changed of this build's own objects, whatever a later build has registered."""
        self.inspector.aliases = self.state.aliases()
        return self._changed([it for it in self.made if it[0]])

    def _changed(self, views: Views) -> str:
        where = "and is not declared" if self.outer else "and outlives `build`"
        for path, it, then in views:
            now = self.inspector.parts(it)
            if OPAQUE in now:
                return unseen(path, it, now[OPAQUE])
            if list(now) == list(then) and all(map(operator.is_, now.values(), then.values())):
                continue
            paths = [
                path_of(path, key)
                for key in then | now
                if not _is_same(then.get(key, _ABSENT), now.get(key, _ABSENT))
                if not (then.get(key, _ABSENT) is None and self._is_filled(it, key, now.get(key)))
            ]
            if now.keys() == then.keys() and list(now) != list(then):
                paths.append(path)
            if changed := next((it for it in paths if it not in self.names), ""):
                return (
                    f"`{changed}` has changed, {where}, so no recovery could bring it back. "
                    f"Make it in `build` and put it in `state`, {REMEDY}"
                )
        return ""

    def _is_filled(self, it: Any, key: Any, part: Any) -> bool:
        """Whether this is a slot that has been given a declared loader's iterator."""
        is_iterator = type(part) is str and any(part is x for x in self.inspector.aliases.values())
        return bool(self.outer and is_iterator and slot_of(it, key))

    def options(self) -> dict[str, str]:
        """Which code the script's variables hold, and its values in libraries' records and layers."""
        records = [
            (path, it, {key: part for key, part in parts.items() if str(key)[:1] != "_"})
            for path, it, parts in self.made
            if str(type(it).__module__).startswith(_RECORDS)
        ]
        chosen = [
            (path_of(path, key), str(part.__name__))
            for path, _, parts in self._own() + records
            for key, part in parts.items()
            if issubclass(type(part), type | types.FunctionType | types.BuiltinFunctionType)
        ]
        return by_path(values(records) + chosen, self.names)

    def constants(self) -> dict[str, str]:
        """The undeclared values as the seal found them, but for those that the outer one has."""
        return by_path(values(self._own()), self.names)

    def _own(self) -> Views:
        own = [it for it in self.made if not self.inspector.is_a_librarys(it[1])]
        if self.outer:
            given = {id(cell) for _, it, _ in self.outer.made for cell in _cells(it).values()}
            own = [(path, it, _own_parts(it, parts, given)) for path, it, parts in own]
        return own

    def shuffles(self) -> dict[tuple[str, str], str]:
        """How each list and table of words is arranged, by its path and what it holds.

        A process may have a clock or a name of its own, but the same words in another order are
        the work of a set or of a directory's listing.
        """
        found = {}
        for path, it, _ in self.made:
            if is_table(it) and all(map(is_value, it.values())):
                held, arranged = [*it, *map(repr, it.values())], sorted(it.items())
            elif (
                type(it) in (list, tuple) and len(it) > 1 and set(map(type, it)) <= {str, PosixPath}
            ):
                held, arranged = [*map(str, it)], list(it)
            else:
                continue
            found[path, digest(repr(sorted(held)))] = digest(repr(arranged))
        return found

    def _tables(self) -> Views:
        return [it for it in (self.outer.made if self.outer else []) + self.made if is_table(it[1])]

    def orders(self) -> list[tuple[str, list[str]]]:
        return [(path, list(it)) for path, it, _ in self._tables()]

    def reorder(self, orders: list[tuple[str, list[str]]]) -> None:
        """A table that was filled from a set gets the order that it had when the run began."""
        wanted = collections.defaultdict(list)
        for path, keys in orders:
            wanted[path, frozenset(keys)].append(keys)
        for path, it, parts in self._tables():
            alike = wanted[path, frozenset(it)]
            if alike and (keys := alike.pop(0)) != list(it):
                for key in keys:
                    it[key] = it.pop(key)
                for key in filter(parts.__contains__, self.inspector.parts(it)):
                    parts[key] = parts.pop(key)


def _cells(it: Any) -> dict[str, Any]:
    if type(it) is not types.FunctionType:
        return {}
    return dict(zip(it.__code__.co_freevars, it.__closure__ or (), strict=True))


def _own_parts(it: Any, parts: dict[Any, Any], given: set[int]) -> dict[Any, Any]:
    """Leaves out a function's globals, and those of its variables that are among the ``given``."""
    if type(it) is not types.FunctionType:
        return parts
    own = {f"${name}" for name, cell in _cells(it).items() if id(cell) not in given}
    return {key: part for key, part in parts.items() if key in own or not str(key).startswith("$")}


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (type(a) is type(b) and is_value(a) and repr(a) == repr(b))
