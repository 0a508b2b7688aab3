"""Hands over modules' plain attributes, which often say what has been done to their tensors."""

import copy
import weakref
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import torch
from torch import Tensor
from torch.nn import Module

from graywire.torch._state import digest, hooks_of, is_plain_tensor, overwrite, refill

_PYTORCHS_OWN = set(vars(Module())) - {"training"}
_SCALARS = (type(None), bool, int, float, str, torch.dtype, torch.Size)
#: Anything that is nested deeper may hold itself.
_MOST_DEPTH = 8

#: Stands among a module's attributes for its hooks. No attribute has such a name.
_HOOKS = " hooks"

#: The fields of a `_Given`, or `None` if the module is left alone.
Given = tuple[Any, ...] | None


class _Given(NamedTuple):
    plain: dict[str, Any]
    #: The names of all attributes, of those that have changed, and of those with their first tensors.
    present: list[str]
    changed: list[str]
    in_place: list[str]


class Attributes:
    """One that no rank has changed since training began may be each rank's own, and so stays."""

    def __init__(self) -> None:
        self._first = weakref.WeakKeyDictionary[Module, dict[str, int | None]]()
        self._first_buffers = weakref.WeakKeyDictionary[Module, int]()
        self._first_tensors = weakref.WeakValueDictionary[int, Tensor]()

    def note(self, root: Module, *, afresh: bool = False) -> None:
        shared = _memory([root])
        for module in root.modules():
            if afresh or module not in self._first:
                self._first[module] = _digests(module, shared)
                self._first_buffers[module] = digest(list(module.buffers(recurse=False)))
                self._first_tensors.update({id(it): it for it in _tensors(_plain(module, shared))})

    def digests(self, roots: Sequence[Module]) -> list[int]:
        """For each module, of what has changed in it."""
        shared = _memory(roots)
        return [digest(self._changes(it, shared)) for it in _modules(roots)]

    def give(self, roots: Sequence[Module], are_alike: Sequence[bool | None]) -> list[Given]:
        shared = _memory(roots)
        given: list[Given] = []
        for module, is_alike in zip(_modules(roots), are_alike, strict=True):
            if not self._may_go(module, changes := self._changes(module, shared), is_alike):
                given.append(None)
                continue
            plain = _plain(module, shared)
            in_place = [
                name
                for name, value in plain.items()
                if all(id(it) in self._first_tensors for it in _tensors(value))
            ]
            given.append(tuple(_Given(_copied(plain), list(vars(module)), list(changes), in_place)))
        return given

    def take(self, roots: Sequence[Module], given: Sequence[Given]) -> None:
        shared = _memory(roots)
        for module, entry in zip(_modules(roots), given, strict=True):
            changes, own = self._changes(module, shared), vars(module)
            if entry is None or _HOOKS in changes:
                continue
            peer = _Given(*entry)
            for name in {*peer.changed, *changes}:
                if name in peer.plain:
                    own[name] = _merged(own.get(name), peer.plain[name], name in peer.in_place)
                elif name not in peer.present:
                    own.pop(name, None)

    def _may_go(
        self, module: Module, changes: dict[str, int | None], is_alike: bool | None
    ) -> bool:
        """They go all together or not at all, since one may say that another, or a hook, has been made."""
        if _HOOKS in changes or None in changes.values():
            return False
        if is_alike:
            return True
        # What was made on first use may be each rank's own, and the taker will make it too.
        first, nothing, empty = self._first.get(module, {}), digest(None), digest([])
        for name in changes:
            was, has_tensors = first.get(name, nothing), list(_tensors(vars(module).get(name)))
            if was == nothing or (was == empty and has_tensors):
                return False
        # They go with the tensors that they tell of. Of those, only buffers differ from rank to rank.
        if is_alike is None or not changes:
            return bool(module._buffers or (is_alike is None and module._parameters))
        return digest(list(module.buffers(recurse=False))) != self._first_buffers.get(module)

    def _changes(self, module: Module, shared: set[int]) -> dict[str, int | None]:
        """The digest is 0 of one that has gone, and ``None`` of one that is not plain."""
        first, now = self._first.get(module, {}), _digests(module, shared)
        # Each forward pass makes these afresh.
        results = {
            name for name, it in vars(module).items() if isinstance(it, Tensor) and it.grad_fn
        }
        names = (first.keys() | now.keys()) - results
        return {it: now.get(it, 0) for it in names if now.get(it, 0) != first.get(it, 0)}


def _tensors(value: Any) -> Iterator[Tensor]:
    if isinstance(value, Tensor):
        yield value
    elif isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from _tensors(item)


def _copied(value: Any) -> Any:
    """PyTorch cannot save two views of one memory that differ in type."""
    return copy.deepcopy(value, {id(it): it.clone() for it in _tensors(value)})


def _merged(own: Any, given: Any, in_place: bool) -> Any:
    """Keeps containers, and tensors that the peer has only written to, since the script may hold them."""
    if type(own) is not type(given):
        return given
    if isinstance(own, Tensor) and in_place:
        if digest(own) != digest(given):
            overwrite(own, given)
        return own
    if isinstance(own, dict):
        given = {key: _merged(own.get(key), it, in_place) for key, it in given.items()}
    elif isinstance(own, list | tuple) and len(own) == len(given):
        given = type(own)(_merged(*pair, in_place) for pair in zip(own, given, strict=True))
    if isinstance(own, dict | list | set):
        refill(own, given)
        return own
    return given


def _modules(roots: Sequence[Module]) -> list[Module]:
    return [module for root in roots for module in root.modules()]


def _memory(roots: Sequence[Module]) -> set[int]:
    """Where the parameters and buffers lie. A copy could not take the place of a view of them."""
    tensors = [it.data for root in roots for it in (*root.parameters(), *root.buffers())]
    return {it.untyped_storage().data_ptr() for it in tensors if is_plain_tensor(it)}


def _digests(module: Module, shared: set[int]) -> dict[str, int | None]:
    plain = _plain(module, shared)
    names = vars(module).keys() - _PYTORCHS_OWN
    digests = {name: digest(plain[name]) if name in plain else None for name in names}
    owners: list[Tensor | Module] = [*module.parameters(), *module.modules()]
    hooks = [it for owner in owners for it in hooks_of(owner)]
    return digests | {_HOOKS: sum(map(len, hooks))}


def _plain(module: Module, shared: set[int]) -> dict[str, Any]:
    own = vars(module)
    return {it: own[it] for it in own.keys() - _PYTORCHS_OWN if _is_plain(own[it], shared)}


def _is_plain(value: Any, shared: set[int], depth: int = 0) -> bool:
    if is_plain_tensor(value):
        return value.untyped_storage().data_ptr() not in shared
    if type(value) in (list, tuple, set, dict, OrderedDict) and depth < _MOST_DEPTH:
        items = [*value, *value.values()] if isinstance(value, Mapping) else value
        return all(_is_plain(it, shared, depth + 1) for it in items)
    # PyTorch loads no longer integer.
    return type(value) in _SCALARS and not (isinstance(value, int) and value.bit_length() > 2000)
