"""Follows which of the modules' attributes change in this process, and when."""

import functools
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.nn import Module
from torch.nn.parameter import is_lazy

from graywire.torch._state import STRUCTURE, hooks_of, is_plain_tensor
from graywire.torch._values import Packed, name_of

#: The last two are a recurrent layer's cache of its weights.
_PYTORCHS_OWN = set(vars(Module())) - {"training"} | {"_flat_weights", "_flat_weight_refs"}
_SCALARS = {type(None), bool, int, float, str}
#: The digest of an attribute that has been deleted.
GONE = 0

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


class Marks:
    def __init__(self) -> None:
        self._known = weakref.WeakKeyDictionary[Module, dict[tuple[str, bool], _Known]]()
        #: The tensors and arrays that the attributes began with. The script may hold them too.
        self._first = weakref.WeakValueDictionary[int, Any]()

    def scan(self, roots: Sequence[Module], at: int, is_scripts: bool, has_run: bool) -> Scan:
        """Marks with ``at`` what has changed since :meth:`keep`, or is in a layer made in training."""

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
        for key, it in fresh.items():
            if not is_scripts and key[2] != STRUCTURE:
                fresh[key] = it._replace(mark=it.mark._replace(changes=1, at=at))
        self.keep(fresh, is_first=True)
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
                it.mark, it.objects, it.identities, it.is_kept
            )
            if is_first and it.packed:
                held = [part for part in it.packed.parts if not isinstance(part, np.generic)]
                self._first.update({id(part): part for part in held})

    def parcel(self, seen: Seen) -> tuple[Any, ...] | None:
        """That of an alias is its key, and that of an attribute that has gone is ``None``."""
        return seen.alias or (
            tuple(seen.packed.parcel(self._first, seen.is_kept)) if seen.packed else None
        )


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
        scan[key] = Seen(
            module, Mark(packed.digest(), not objects), objects, packed, None, identities, kept
        )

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
    return Seen(module, mark, tuple(number for kind in hooks for number in kind))


def _memory(tensors: list[Any]) -> set[int]:
    plain = [it.data for it in tensors if not is_lazy(it) and is_plain_tensor(it.data)]
    return {it.untyped_storage().data_ptr() for it in plain}
