"""One rule: whatever a function can reach, and is not declared, must stay as it is.

Nothing is copied, rolled back or sent. What cannot be looked into is refused.
"""

import collections
import logging
import operator
import random
import sys
import threading
import traceback
import types
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from graywire.torch._train.callbacks import is_foreign
from graywire.torch._train.parts import (
    OPAQUE,
    Inspector,
    Settings,
    is_machinery,
    is_value,
    words_in,
)
from graywire.torch._train.pieces import local
from graywire.torch._train.state import State
from graywire.torch._train.trust import is_trusted

_REMEDY = "or name it in `ignore` if no weight depends on it"
_ABSENT = object()
_CODE = type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, logging.Logger
#: Each object that has been reached: its path, itself and its parts.
Views = list[tuple[str, Any, dict[Any, Any]]]


class Seal:
    def __init__(
        self,
        roots: dict[str, Any],
        ignore: Sequence[Any],
        state: State | None = None,
        outer: "Seal | None" = None,
        held: Sequence[tuple[str, Any]] = (),
    ) -> None:
        """The seal of a step has a ``state``, and includes the ``outer`` one, which is ``build``'s.

        ``held`` is the code that libraries hold, by module. Some may be left from an earlier build.
        """
        self.state, self.outer = state or State({}), outer
        self.names = {it for it in ignore if isinstance(it, str)}
        self.inspector = Inspector(self.names, self.state)
        generators = random.random.__self__, np.random.mtrand._rand, torch.default_generator  # type: ignore[attr-defined]
        declared = [it for it in self.state.selves.values() if not isinstance(it, Module)]
        for optimizer in self.state.optimizers:
            declared += [optimizer.state, optimizer.param_groups, *optimizer.param_groups]
        self.ignored = {id(it): it for it in (*ignore, *generators)}
        self.seen: dict[int, Any] = (
            self.ignored | {id(it): it for it in declared} | (outer.seen if outer else {})
        )
        roots = self.state.objects | roots | ({} if outer else {"": Settings()})
        self.made = self.walk(roots, self.seen, self.inspector)
        reached = list(self.seen.values())
        codes = (it.__code__ for it in reached if type(it) is types.FunctionType and is_foreign(it))
        if any("__subclasses__" in words_in(it) for it in codes):
            kinds = [it for it in reached if issubclass(type(it), type) and is_foreign(it)]
            for kind in kinds:
                kinds += type.__subclasses__(kind)
            held = [*held, *((it.__module__, it) for it in kinds)]
        others = (it for module, it in held if not is_trusted(module, self.names))
        roots = {f"<a library's {type(it).__name__} {at}>": it for at, it in enumerate(others)}
        self.views = self.made + self.walk(roots, self.seen, self.inspector)
        self.arrays = list(filter(_address, self.seen.values()))
        # A load must not part an optimizer's setting from the constant that it is.
        sealed = self.seen.keys() - self.ignored.keys()
        self.state.known += [it for it in self.state.settings() if id(it) in sealed]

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
                if is_trusted(frame.f_globals.get("__name__"), self.names):
                    continue
                used = *frame.f_locals.values(), *map(frame.f_globals.get, words_in(frame.f_code))
                if shared.intersection(map(id, used)) - self.ignored.keys():
                    return (
                        f"the thread `{thread.name}` shares an object with the steps, and its state "
                        f"cannot be seen. Do its work in `step`, {_REMEDY}"
                    )
        return ""

    def walk(self, roots: dict[str, Any], seen: dict[int, Any], inspector: Inspector) -> Views:
        views, queue = [], collections.deque(roots.items())
        while queue:
            path, it = queue.popleft()
            if is_value(it) or id(it) in seen or is_machinery(it) or path in self.names:
                continue
            # A tuple is as good as its copy, so it does not matter who else holds it.
            if not isinstance(it, tuple | frozenset):
                seen[id(it)] = it
            views.append((path, it, parts := inspector.parts(it)))
            queue.extend((_path(path, key), it) for key, it in parts.items() if not is_value(it))
        return views

    def broken(self) -> str:
        """Says what has changed, if anything has."""
        self.state.settle()
        if self.outer and (complaint := self.outer.broken()):
            return complaint
        where = "and is not declared" if self.outer else "and outlives `build`"
        for path, it, then in self.views:
            now = self.inspector.parts(it)
            if OPAQUE in now:
                return _unseen(path, it, now[OPAQUE])
            if list(now) == list(then) and all(map(operator.is_, now.values(), then.values())):
                continue
            paths = [
                _path(path, key)
                for key in then | now
                if not _is_same(then.get(key, _ABSENT), now.get(key, _ABSENT))
            ]
            if now.keys() == then.keys() and list(now) != list(then):
                paths.append(path)
            if changed := next((it for it in paths if it not in self.names), ""):
                return (
                    f"`{changed}` has changed, {where}, so no recovery could bring it back. "
                    f"Make it in `build` and put it in `state`, {_REMEDY}"
                )
        return ""

    def remade(self, constants: dict[str, str]) -> str:
        """Says what `build` has made otherwise than the last time, and notes what it has made now."""
        own = [it for it in self.made if not self.inspector.is_a_librarys(it[1])]
        for path, value in self.by_path(_values(own)).items():
            if constants.setdefault(path, value) != value:
                return (
                    f"`{path}` came out otherwise when `build` ran again, and is not declared. "
                    f"Derive it from a seed, or put it in `state`, {_REMEDY}"
                )
        return ""

    def contents(self) -> dict[str, str]:
        """All values in the objects that save themselves. A load must bring back every one."""
        roots = {
            name: {key: vars(it).get(key) for key in sorted(self.state.saved[id(it)])}
            if isinstance(it, Module)
            else it
            for name, it in self.state.selves.items()
        }
        roots["<optimizers' settings>"] = self.state.settings()
        roots["<optimizers' state>"] = [
            x for it in self.state.optimizers for x in it.state.values()
        ]
        seen = self.seen.copy()
        for it in roots.values():
            if id(it) not in self.ignored:
                seen.pop(id(it), None)
        views = self.walk(roots, seen, Inspector(self.names, self.state, is_inside=True))
        # A load must not part what was one object or one memory, so each is known by its first path.
        paths, found = {id(it): path for path, it, _ in views}, _values(views)
        owners: dict[int, str] = {}
        for at, address in enumerate(map(_address, self.state.tensors)):
            found.append(("<the tensors' memory>", owners.setdefault(address, f"tensor {at}")))
        owners = dict.fromkeys(map(_address, self.arrays), "another's") | owners
        gradients = [_address(it.grad) for it in self.state.tensors if it.is_leaf]
        found += [("<the gradients' memory>", owners.get(it, "")) for it in gradients if it]
        owners = dict.fromkeys(gradients, "a gradient's") | owners
        for path, it, parts in views:
            if OPAQUE in parts:
                raise TypeError(_unseen(path, it, parts[OPAQUE]))
            if address := _address(it):
                found.append((f"{path}.<memory>", owners.setdefault(address, path)))
                found += [
                    (f"{path}.__class__", type(it).__name__),
                    (f"{path}.<strides>", _gaps(it)),
                ]
            for key, part in parts.items():
                if not is_value(part) and not isinstance(part, tuple | frozenset):
                    found.append((_path(path, key), paths.get(id(part), "")))
        return self.by_path(found)

    def by_path(self, found: list[tuple[str, str]]) -> dict[str, str]:
        """Several values may have one path, such as a tensor's identity and its data."""
        values = collections.defaultdict(list)
        for path, value in found:
            values[path].append(value)
        return {path: repr(value) for path, value in values.items() if path not in self.names}


def _values(views: Views) -> list[tuple[str, str]]:
    parts = ((path, *item) for path, _, parts in views for item in parts.items())
    return [(_path(path, key), repr(it)) for path, key, it in parts if is_value(it)]


def _address(it: Any) -> int:
    """Where the memory begins of which a tensor or an array may be a view."""
    while isinstance(it, np.ndarray) and isinstance(it.base, np.ndarray | torch.Tensor):
        it = it.base
    if isinstance(it, torch.Tensor) and not it.is_sparse and it.numel():
        return local(it).untyped_storage().data_ptr()
    return it.ctypes.data if isinstance(it, np.ndarray) and it.size else 0


def _gaps(it: Any) -> str:
    """The strides that matter, of a tensor or an array."""
    strides = it.strides if isinstance(it, np.ndarray) else (it := local(it)).stride()
    return repr([stride for stride, size in zip(strides, it.shape, strict=True) if size > 1])


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (type(a) is type(b) and is_value(a) and repr(a) == repr(b))


def _unseen(path: str, it: Any, code: str | None) -> str:
    if code:
        return f"{code} whose state cannot be seen. If it keeps none, put that name in `ignore`"
    return (
        f"`{path}` is a {type(it).__name__}, whose state cannot be seen. Use an object with a "
        f"`state_dict` in its place, such as torchdata's StatefulDataLoader, {_REMEDY}"
    )


def _path(path: str, key: Any) -> str:
    """As a script would spell it. A function's variables, whose keys begin with ``$``, stand alone."""
    if isinstance(key, str) and key.startswith("$"):
        return key[1:]
    is_silent = key is OPAQUE or key in ("_modules", "_parameters", "_buffers", "<data>")
    return path if is_silent else f"{path}.{key}"
