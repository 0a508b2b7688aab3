"""Hands over modules' plain attributes, which often say what has been done to their tensors."""

import weakref
from collections import OrderedDict
from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch.nn import Module

from graywire.torch._state import digest, is_plain_tensor, refill

_PYTORCHS_OWN = set(vars(Module())) - {"training"}
_SCALARS = (type(None), bool, int, float, str, torch.dtype, torch.Size)
#: Anything that is nested deeper may hold itself.
_MOST_DEPTH = 8

#: A module's plain attributes, and the names of those that have changed. `None` if it is left alone.
Given = tuple[dict[str, Any], list[str]] | None


class Attributes:
    """One that no rank has changed since training began may be each rank's own, and so stays."""

    def __init__(self) -> None:
        self._first = weakref.WeakKeyDictionary[Module, dict[str, int | None]]()

    def note(self, root: Module, *, afresh: bool = False) -> None:
        shared = _memory([root])
        for module in root.modules():
            if afresh or module not in self._first:
                self._first[module] = _digests(module, shared)

    def digests(self, roots: Sequence[Module]) -> list[int]:
        """For each module, of what has changed in it."""
        shared = _memory(roots)
        return [digest(self._changes(it, shared)) for it in _modules(roots)]

    def give(self, roots: Sequence[Module], are_alike: Sequence[bool]) -> list[Given]:
        """A module's go all together or not at all, since one may say that another has been made.

        They go with its tensors. If it has none, they go only if they are known to be alike on all ranks.
        """
        shared = _memory(roots)
        given: list[Given] = []
        for module, is_alike in zip(_modules(roots), are_alike, strict=True):
            changes = self._changes(module, shared)
            goes = (is_alike or module._parameters or module._buffers) and all(
                it is not None for it in changes.values()
            )
            given.append((_plain(module, shared), list(changes)) if goes else None)
        return given

    def take(self, roots: Sequence[Module], given: Sequence[Given]) -> None:
        shared = _memory(roots)
        for module, entry in zip(_modules(roots), given, strict=True):
            if entry is None:
                continue
            (values, changed), own = entry, vars(module)
            for name in {*changed, *self._changes(module, shared)}:
                if name not in values:
                    own.pop(name, None)
                elif type(own.get(name)) is type(values[name]) in (list, dict, set):
                    refill(own[name], values[name])
                else:
                    own[name] = values[name]

    def _changes(self, module: Module, shared: set[int]) -> dict[str, int | None]:
        """The digest is 0 of one that has gone, and ``None`` of one that is not plain."""
        first, now = self._first.get(module, {}), _digests(module, shared)
        names = first.keys() | now.keys()
        return {it: now.get(it, 0) for it in names if now.get(it, 0) != first.get(it, 0)}


def _modules(roots: Sequence[Module]) -> list[Module]:
    return [module for root in roots for module in root.modules()]


def _memory(roots: Sequence[Module]) -> set[int]:
    """Where the parameters and buffers lie. A copy could not take the place of a view of them."""
    tensors = [it.data for root in roots for it in (*root.parameters(), *root.buffers())]
    return {it.untyped_storage().data_ptr() for it in tensors if is_plain_tensor(it)}


def _digests(module: Module, shared: set[int]) -> dict[str, int | None]:
    plain = _plain(module, shared)
    names = vars(module).keys() - _PYTORCHS_OWN
    return {name: digest(plain[name]) if name in plain else None for name in names}


def _plain(module: Module, shared: set[int]) -> dict[str, Any]:
    own = vars(module)
    return {it: own[it] for it in own.keys() - _PYTORCHS_OWN if _is_plain(own[it], shared)}


def _is_plain(value: Any, shared: set[int], depth: int = 0) -> bool:
    if is_plain_tensor(value):
        return value.untyped_storage().data_ptr() not in shared
    if type(value) in (list, tuple, set, dict, OrderedDict) and depth < _MOST_DEPTH:
        items = [*value, *value.values()] if isinstance(value, Mapping) else value
        return all(_is_plain(it, shared, depth + 1) for it in items)
    return type(value) in _SCALARS
