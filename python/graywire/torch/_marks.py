"""Follows which of the modules' attributes change in this process, and when."""

import contextlib
import functools
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.nn import Module
from torch.nn.modules.batchnorm import _NormBase
from torch.nn.parameter import is_lazy
from torch.utils.weak import WeakIdKeyDictionary

from graywire.torch._state import STRUCTURE, hooks_of, is_plain_tensor
from graywire.torch._values import Packed, Parcel, name_of

#: The last two are a recurrent layer's cache of its weights.
_PYTORCHS_OWN = set(vars(Module())) - {"training"} | {"_flat_weights", "_flat_weight_refs"}
_SCALARS = {type(None), bool, int, float, str}
#: The digest of an attribute that has been deleted.
GONE = 0
#: An attribute's first value is kept if it takes no more bytes than this.
_SMALL = 1 << 16
#: For each hook, the number of its first handle. Its identity could pass to another.
_hook_numbers = WeakIdKeyDictionary()

#: The module's place among the holders, its path there, the attribute's name, and whether it is a buffer.
Key = tuple[int, str, str, bool]


class Mark(NamedTuple):
    digest: int
    #: Whether a copy could stand for it. Otherwise the digest is only of its objects' names.
    is_data: bool
    #: In how many exchanges it has been seen to have changed, and the number of the last of those.
    changes: int = 0
    at: int = 0
    #: Whether that change was made between two calls of ``train``.
    is_scripts: bool = False
    #: How many of the changes were made outside the two passes.
    updates: int = 0


class Seen(NamedTuple):
    module: Module
    mark: Mark
    #: The identities of what it holds that is not data.
    objects: tuple[int, ...] = ()
    packed: Packed | None = None
    #: An earlier attribute that is the very same tensor or container.
    alias: Key | None = None
    #: Of its container and its bare objects, and whether those are still the ones that the script made.
    identities: tuple[int, ...] = ()
    is_kept: bool = True

    def is_like(self, other: "Seen") -> bool:
        return (self.mark.digest, self.objects) == (other.mark.digest, other.objects)


Scan = dict[Key, Seen]


class _Known(NamedTuple):
    """What lasts of a `Seen`. It keeps nothing alive."""

    mark: Mark = Mark(GONE, True)
    objects: tuple[int, ...] = ()
    identities: tuple[int, ...] = ()
    is_kept: bool = True
    #: For each bare object, the numbers and texts in it that have never changed.
    settled: Sequence[dict[str, Any]] = ()


class _Origin(NamedTuple):
    """An attribute as the script first made it. It has a parcel if it was small and held no tensor."""

    mark: Mark
    identities: tuple[int, ...]
    parcel: Parcel | None


class Marks:
    def __init__(self) -> None:
        self._known = weakref.WeakKeyDictionary[Module, dict[tuple[str, bool], _Known]]()
        #: The tensors and arrays that the attributes began with. The script may hold them too.
        self._first = weakref.WeakValueDictionary[int, Any]()
        self._origins = weakref.WeakKeyDictionary[Module, dict[str, _Origin]]()
        #: For each root, those of the first layer that was at each path.
        self._places = weakref.WeakKeyDictionary[Module, dict[tuple[str, str], _Origin]]()
        #: The names that have changed in some module of each class.
        self._changed = weakref.WeakKeyDictionary[type, set[str]]()

    def scan(self, roots: Sequence[Module], at: int, is_scripts: bool, has_run: bool) -> Scan:
        """Marks with ``at`` what has changed since :meth:`keep`, or is in a layer made in training.

        A module that the script makes between calls may be a copy of one that training has changed,
        or differ from the layer whose place it takes.
        """

        def is_kept(module: Module, key: Key, identities: tuple[int, ...]) -> bool:
            if module not in self._known:
                return True
            known = self._known[module].get(key[2:], _Known())
            return known.is_kept if known.identities == identities else is_scripts

        now = _look_at(roots, is_kept)
        for index, path, module in modules_of(roots):
            for name, is_buffer in self._known.get(module, ()):
                now.setdefault((index, path, name, is_buffer), Seen(module, Mark(GONE, True)))
        fresh: Scan = {key: it for key, it in now.items() if it.module not in self._known}
        origins = {
            key: self._places.setdefault(roots[key[0]], {}).setdefault(key[1:3], self._origin(it))
            for key, it in fresh.items()
            if it.mark.is_data and not key[3]
        }
        changing = self._changing(now) if fresh and is_scripts else set()
        for key, it in fresh.items():
            if not is_scripts and key[2] != STRUCTURE:
                fresh[key] = it._replace(mark=it.mark._replace(changes=1, at=at))
            elif (key in origins and origins[key].mark.digest != it.mark.digest) or (
                _may_be_copied(key, it)
                and (
                    key[2] in self._changed.get(type(it.module), ())
                    or (type(it.module), key[2]) in changing
                )
            ):
                fresh[key] = it._replace(mark=it.mark._replace(changes=1, at=at, is_scripts=True))
        self.keep(fresh, is_first=True)
        for key, origin in origins.items():
            self._origins[fresh[key].module][key[2]] = origin
        for key, it in now.items():
            mark, objects, *_ = self._known[it.module].get(key[2:], _Known())
            if (mark.digest, objects) != (it.mark.digest, it.objects):
                counts = mark.changes + 1, at, is_scripts, mark.updates + (not has_run)
                mark = Mark(it.mark.digest, it.mark.is_data, *counts)
            now[key] = Seen(it.module, mark, *it[2:])
        return now

    def keep(self, scan: Scan, *, is_first: bool = False) -> None:
        for key, it in scan.items():
            self._known.setdefault(it.module, {})[key[2:]] = _Known(
                it.mark, it.objects, it.identities, it.is_kept, self.settled(key, it)
            )
            if it.mark.changes:
                self._changed.setdefault(type(it.module), set()).add(key[2])
            if is_first and not key[3]:
                self._origins.setdefault(it.module, {})[key[2]] = self._origin(it)
            if is_first and it.packed:
                held = [part for part in it.packed.parts if not isinstance(part, np.generic)]
                self._first.update({id(part): part for part in held})

    def parcel(self, key: Key, seen: Seen) -> tuple[Any, ...] | None:
        """That of an alias is its key, and that of an attribute that has gone is ``None``."""
        if seen.packed is None:
            return seen.alias
        parcel = seen.packed.parcel(self._first, seen.is_kept)
        return tuple(parcel._replace(settled=list(map(list, self.settled(key, seen)))))

    def fitted(self, key: Key, value: Any, own: Seen | None) -> Any:
        """A peer's ``value``, with what this process must keep of its ``own``."""
        if not (value and isinstance(value[0], bytes) and own and own.packed):
            return value
        parcel = Parcel(*value)
        pairs = zip(parcel.settled, self.settled(key, own), strict=False)
        settled = [[name for name in given if name in kept] for given, kept in pairs]
        return parcel._replace(settled=settled, keeps_leaves=not own.packed.is_among(self._first))

    def settled(self, key: Key, seen: Seen) -> list[dict[str, Any]]:
        if not (seen.packed and seen.packed.bare):
            return []
        fields = list(map(vars, seen.packed.bare))
        if not seen.mark.changes:
            return [
                {name: it for name, it in now.items() if type(it) in _SCALARS} for now in fields
            ]
        known = self._known.get(seen.module, {}).get(key[2:], _Known())
        if known.identities != seen.identities:
            return []
        return [
            {name: it for name, it in was.items() if name in now and now[name] is it}
            for was, now in zip(known.settled, fields, strict=False)
        ]

    def undoing(self, key: Key, seen: Seen) -> tuple[Mark, list[Any]]:
        """The attribute's first mark, and its first value if that can be put back."""
        if (origin := self._origins.get(seen.module, {}).get(key[2])) is None:
            return Mark(GONE, True), [None]
        is_same = origin.identities == seen.identities
        if origin.parcel is None or (origin.parcel.kinds and not is_same):
            return origin.mark, []
        return origin.mark, [origin.parcel._replace(keeps_containers=is_same)]

    def _changing(self, now: Scan) -> set[tuple[type, str]]:
        """The classes and names of what has changed in known modules since :meth:`keep`."""
        return {
            (type(it.module), key[2])
            for key, it in now.items()
            if it.module in self._known
            and self._known[it.module].get(key[2:], _Known()).mark.digest != it.mark.digest
        }

    def _origin(self, seen: Seen) -> _Origin:
        packed, parcel = seen.packed, None
        if packed and seen.mark.is_data and not packed.parts and packed.size() <= _SMALL:
            parcel = packed.parcel(self._first, True)
        return _Origin(seen.mark, seen.identities, parcel)


def table_of(scan: Scan) -> dict[Key, Mark]:
    """An attribute that has never changed is left out, as a replacement's script makes it too."""
    return {
        key: it.mark for key, it in scan.items() if (it.mark.is_data if key[3] else it.mark.changes)
    }


def modules_of(roots: Sequence[Module]) -> Iterator[tuple[int, str, Module]]:
    met: set[Module] = set()
    for index, root in enumerate(roots):
        for path, module in root.named_modules(met):
            yield index, path, module


def _may_be_copied(key: Key, seen: Seen) -> bool:
    """Whether it is data, other than the statistics of a layer in training, which nothing reads."""
    is_statistic = key[3] and isinstance(seen.module, _NormBase) and seen.module.training
    return seen.mark.is_data and not is_statistic


def _look_at(
    roots: Sequence[Module], is_kept: Callable[[Module, Key, tuple[int, ...]], bool]
) -> Scan:
    modules, scan = list(modules_of(roots)), Scan()
    weights = _memory([it for root in roots for it in root.parameters()])
    reserved = weights | _memory([it for root in roots for it in root.buffers()])
    holders: dict[int, Key] = {}

    def see(key: Key, module: Module, value: Any, reserved: set[int]) -> None:
        if type(value) in _SCALARS or (
            type(value) is tuple and all(type(it) is int for it in value)
        ):
            scan[key] = Seen(
                module, *_constant(type(value).__name__, value, str(value) if not value else "")
            )
            return
        is_container = isinstance(value, list | dict | set | deque)
        is_mutable = is_container or isinstance(value, Tensor | np.ndarray)
        first = holders.get(id(value))
        if first and not key[3]:
            same = scan[first]
            mark = Mark(Packed((first, same.mark.digest), reserved).digest(), same.mark.is_data)
            scan[key] = Seen(module, mark, same.objects, None, first)
            return
        packed = Packed(value, reserved)
        if is_mutable or (packed.bare and packed.bare[0] is value):
            holders.setdefault(id(value), key)
        bare = tuple(map(id, packed.bare))
        identities = (id(value), *bare) if is_container else bare
        # An object that training has put there may be known by its identity, so no copy will do.
        kept = is_kept(module, key, identities)
        objects = (*packed.objects, *(() if kept else bare))
        mark = Mark(packed.digest(), not (objects or packed.has_names))
        scan[key] = Seen(module, mark, objects, packed, None, identities, kept)

    for index, path, module in modules:
        for name, buffer in module._buffers.items():
            see((index, path, name, True), module, buffer, weights)
    for index, path, module in modules:
        # A scripted module keeps its own in C++, and here only a cache of its methods.
        for name, value in [] if "_c" in vars(module) else list(vars(module).items()):
            if name not in _PYTORCHS_OWN:
                see((index, path, name, False), module, value, reserved)
        scan[index, path, STRUCTURE, False] = _structure(module)
    return scan


@functools.lru_cache(maxsize=1 << 12)
def _constant(kind: str, value: Any, sign: str) -> tuple[Mark, tuple[()], Packed]:
    """Most attributes are such. The other arguments part values that are equal, as 0, 0.0 and -0.0 are."""
    packed = Packed(value, set())
    return Mark(packed.digest(), True), (), packed


def _structure(module: Module) -> Seen:
    parameters = {name: it for name, it in module._parameters.items() if it is not None}
    owners: list[Tensor | Module] = [module, *parameters.values()]
    hooks = [hooks for owner in owners for hooks in hooks_of(owner)]
    names = [list(map(name_of, kind.values())) for kind in hooks], sorted(parameters)
    children = [(name, name_of(it)) for name, it in module._modules.items()]
    mark = Mark(_constant("str", repr((names, children)), "")[0].digest, False)
    return Seen(module, mark, tuple(_number(*it) for kind in hooks for it in kind.items()))


def _number(handle: int, hook: Any) -> int:
    with contextlib.suppress(TypeError):
        return int(_hook_numbers.setdefault(hook, handle))
    return handle


def _memory(tensors: list[Any]) -> set[int]:
    plain = [it.data for it in tensors if not is_lazy(it) and is_plain_tensor(it.data)]
    return {it.untyped_storage().data_ptr() for it in plain}
