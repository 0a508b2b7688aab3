"""Follows which of the modules' attributes change in this process, and when."""

import weakref
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from torch import Tensor
from torch.nn import Module
from torch.nn.parameter import is_lazy

from graywire.torch._state import STRUCTURE, hooks_of, is_plain_tensor
from graywire.torch._values import Packed, Parcel, name_of

#: The last two are a recurrent layer's cache of its weights.
_PYTORCHS_OWN = set(vars(Module())) - {"training"} | {"_flat_weights", "_flat_weight_refs"}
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


class Seen(NamedTuple):
    module: Module
    mark: Mark
    #: The identities of what it holds that is not data.
    objects: tuple[int, ...] = ()
    packed: Packed | None = None
    #: An earlier attribute that is the very same tensor or container.
    alias: Key | None = None

    def is_like(self, other: "Seen") -> bool:
        return (self.mark.digest, self.objects) == (other.mark.digest, other.objects)


Scan = dict[Key, Seen]
_Known = dict[tuple[str, bool], tuple[Mark, tuple[int, ...]]]


class Marks:
    def __init__(self) -> None:
        self._known = weakref.WeakKeyDictionary[Module, _Known]()
        #: The tensors and arrays that the attributes began with. The script may hold them too.
        self._first = weakref.WeakValueDictionary[int, Any]()

    def scan(self, roots: Sequence[Module], at: int, is_scripts: bool) -> Scan:
        """Marks with ``at`` what has changed since :meth:`keep`. A new module has not changed."""
        now = _look_at(roots)
        for index, path, module in modules_of(roots):
            for name, is_buffer in self._known.get(module, ()):
                now.setdefault((index, path, name, is_buffer), Seen(module, Mark(GONE, True)))
        fresh: Scan = {key: it for key, it in now.items() if it.module not in self._known}
        self.keep(fresh, is_first=True)
        for key, it in now.items():
            mark, objects = self._known[it.module].get(key[2:], (Mark(GONE, True), ()))
            if (mark.digest, objects) != (it.mark.digest, it.objects):
                mark = Mark(it.mark.digest, it.mark.is_data, mark.changes + 1, at, is_scripts)
            now[key] = Seen(it.module, mark, *it[2:])
        return now

    def keep(self, scan: Scan, *, is_first: bool = False) -> None:
        for key, it in scan.items():
            self._known.setdefault(it.module, {})[key[2:]] = it.mark, it.objects
            if is_first and it.packed:
                held = [part for part in it.packed.parts if not isinstance(part, np.generic)]
                self._first.update({id(part): part for part in held})

    def parcel(self, seen: Seen) -> Parcel | Key | None:
        """That of an alias is its key, and that of an attribute that has gone is ``None``."""
        return seen.alias or (seen.packed.parcel(self._first) if seen.packed else None)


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


def _look_at(roots: Sequence[Module]) -> Scan:
    modules, scan = list(modules_of(roots)), Scan()
    weights = _memory([it for root in roots for it in root.parameters()])
    reserved = weights | _memory([it for root in roots for it in root.buffers()])
    holders: dict[int, Key] = {}

    def see(key: Key, module: Module, value: Any, reserved: set[int]) -> None:
        is_mutable = isinstance(value, Tensor | np.ndarray | list | dict | set | deque)
        if is_mutable and (first := holders.setdefault(id(value), key)) != key and not key[3]:
            same = scan[first]
            mark = Mark(Packed((first, same.mark.digest), reserved).digest(), same.mark.is_data)
            scan[key] = Seen(module, mark, same.objects, None, first)
            return
        packed = Packed(value, reserved)
        mark = Mark(packed.digest(), not packed.objects)
        scan[key] = Seen(module, mark, tuple(packed.objects), packed)

    for index, path, module in modules:
        for name, buffer in module._buffers.items():
            see((index, path, name, True), module, buffer, weights)
    for index, path, module in modules:
        # A scripted module keeps its own in C++, and here only a cache of its methods.
        for name, value in [] if "_c" in vars(module) else list(vars(module).items()):
            if name not in _PYTORCHS_OWN:
                see((index, path, name, False), module, value, reserved)
        structure = Packed(_structure(module), reserved).digest()
        scan[index, path, STRUCTURE, False] = Seen(module, Mark(structure, False))
    return scan


def _structure(module: Module) -> list[Any]:
    parameters = dict(module.named_parameters(recurse=False))
    owners: list[Tensor | Module] = [module, *parameters.values()]
    hooks = [hooks.values() for owner in owners for hooks in hooks_of(owner)]
    return [
        [list(map(name_of, kind)) for kind in hooks],
        sorted((name, it.requires_grad) for name, it in parameters.items()),
        [(name, name_of(it)) for name, it in module._modules.items()],
    ]


def _memory(tensors: list[Any]) -> set[int]:
    plain = [it.data for it in tensors if not is_lazy(it) and is_plain_tensor(it.data)]
    return {it.untyped_storage().data_ptr() for it in plain}
