"""Lists every value in the state that saves itself, so that one which a load loses shows."""

import collections
import enum
import types
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch.distributed.tensor import DTensor
from torch.nn import Module

from graywire.torch._train import flats
from graywire.torch._train.callbacks import is_foreign
from graywire.torch._train.packing import local, pack, unpack
from graywire.torch._train.parts import OPAQUE, Inspector, is_value
from graywire.torch._train.paths import (
    Views,
    by_path,
    digest,
    last_name,
    path_of,
    text_of,
    unseen,
    values,
    walk,
)
from graywire.torch._train.pieces import Stream
from graywire.torch._train.seal import Seal

MEMORIES = _TENSORS, _GRADIENTS = "<the tensors' memory>", "<the gradients' memory>"
_SET = "<the order of its members>"


class Contents:
    def __init__(self, seal: Seal, iterates: Callable[[str], bool]) -> None:
        """``iterates`` says whether steps may go through the set that has a name."""
        self.seal, self.state, self.iterates = seal, seal.state, iterates
        self.sharing = self._sharing()
        self.relist()

    def relist(self) -> None:
        seal = self.seal
        made = (seal.outer.made if seal.outer else []) + seal.made
        self.sealed = {id(it): path for path, it, _ in made}
        self.arrays = list(filter(_address, seal.seen.values()))

    def held(self) -> list[Any]:
        views = self.views(self.state.settings(), self.state.tables(), {})
        return [it for _, _, parts in views for it in parts.values()]

    def living(self) -> dict[str, str]:
        return self._list(self.views(self.state.settings(), self.state.tables(), {}))

    def copied(self, selves: list[Stream]) -> dict[str, str]:
        """As they would be after a load of the containers and optimizers, which stay as they are."""
        tables, known = self.state.tables(), self.state.known
        moments = {id(it): it for it in _moments(tables)}.values()
        gradients = (it.grad for it in self.state.tensors if it.is_leaf)
        others = {*map(_address, (*self.arrays, *self.state.tensors, *gradients))}
        users = collections.Counter([*map(_address, moments), *others])
        # Two copies of the optimizers' state may not fit, and these have nothing else to lose.
        known = known + [it for it in moments if _is_bare(it) and users[_address(it)] == 1]
        settings, tables = unpack(pack((self.state.settings(), tables), known), known)
        has = self._list(self.views(settings, tables, self.state.copies(selves)))
        # A load gives each gradient its own memory, and tensors share theirs as `build` made them.
        if _GRADIENTS in has:
            count = sum(bool(_address(it.grad)) for it in self.state.tensors if it.is_leaf)
            has[_GRADIENTS] = repr([""] * count)
        flat = {frozenset(id(self.state.tensors[at]) for at in it) for it in self.flats()}
        if self._sharing() - flat != self.sharing:
            has[_TENSORS] = ""
        return has

    def flats(self) -> flats.Flats:
        """Those that steps have made, and that nothing else holds."""
        others = {_address(it) for it in self.arrays if id(it) not in self.state.saved}
        held = (id(it) for it in self.state.tensors if _address(it) in others)
        return flats.find(self.state.tensors, set(held).union(*self.sharing))

    def _sharing(self) -> set[frozenset[int]]:
        users = collections.defaultdict(set)
        for it in self.state.tensors:
            users[_address(it)].add(id(it))
        return {frozenset(it) for address, it in users.items() if address and len(it) > 1}

    def views(self, settings: list[Any], tables: list[Any], copies: dict[int, Any]) -> Views:
        seal, state = self.seal, self.state
        roots = state.roots() | {"<optimizers' settings>": settings, "<optimizers' state>": tables}
        seen = seal.seen.copy()
        for it in roots.values():
            if id(it) not in seal.ignored:
                seen.pop(id(it), None)
        for it in state.optimizers:
            # Its `load_state_dict` makes these anew.
            seen |= {id(x): x for x in (it.state, it.param_groups, *it.param_groups)}
        inspector = Inspector(seal.inspector.ignored, state, is_inside=True)
        inspector.saved = state.saved | dict.fromkeys(map(id, _moments(tables)), ())
        inspector.stand_ins = copies
        return walk(roots, seen, inspector, seal.names)

    def _list(self, views: Views) -> dict[str, str]:
        seal, state = self.seal, self.state
        # A load must not part what was one object or one memory, so each is known by its first path.
        paths, found = {id(it): path for path, it, _ in views}, values(views)
        places = {id(it): at for at, it in enumerate(state.tensors)}
        owners: dict[int, str] = {}
        for at, address in enumerate(map(_address, state.tensors)):
            found.append((_TENSORS, owners.setdefault(address, f"tensor {at}")))
        owners = dict.fromkeys(map(_address, self.arrays), "another's") | owners
        gradients = [_address(it.grad) for it in state.tensors if it.is_leaf]
        found += [(_GRADIENTS, owners.get(it, "")) for it in gradients if it]
        owners = dict.fromkeys(gradients, "a gradient's") | owners
        for path, it, parts in views:
            if OPAQUE in parts:
                raise TypeError(unseen(path, it, parts[OPAQUE]))
            if address := _address(it):
                found.append((f"{path}.<memory>", owners.setdefault(address, path)))
                found += [
                    (f"{path}.__class__", type(it).__name__),
                    (f"{path}.<strides>", _gaps(it)),
                ]
            if isinstance(it, torch.Tensor) and it.requires_grad:
                found.append((f"{path}.requires_grad", ""))
            if isinstance(it, collections.deque):
                found.append((f"{path}.maxlen", repr(it.maxlen)))
            if _has_an_order(it) and self.iterates(last_name(path)):
                found.append((f"{path}.{_SET}", repr(list(it))))
            for key, part in parts.items():
                if not is_value(part) and not isinstance(part, tuple | frozenset):
                    found.append((path_of(path, key), paths.get(id(part), "")))
                    if name := self._name(part):
                        found.append((f"{path_of(path, key)}.<identity>", name))
                if id(part) in places:
                    found.append((f"{path_of(path, key)}.<which>", str(places[id(part)])))
        return by_path(found, seal.names)

    def _name(self, it: Any) -> str:
        """Of code or a sealed object, alike in any process. Their contents are not listed."""
        kind = type(it)
        if kind is types.CodeType:
            return digest(text_of(it))
        if kind is types.FunctionType and not (it.__closure__ and is_foreign(it)):
            return digest(text_of(it.__code__)) if is_foreign(it) else str(it.__qualname__)
        if issubclass(kind, type | types.BuiltinFunctionType):
            return str(it.__name__)
        if issubclass(kind, enum.Enum):
            return str(it.name)
        is_own = issubclass(kind, Module) or not self.seal.inspector.is_a_librarys(it)
        is_known = issubclass(kind, torch.Tensor) and id(it) in self.state.saved
        return (
            self.sealed.get(id(it), "")
            if is_own and not is_known and kind is not types.ModuleType
            else ""
        )


def _has_an_order(it: Any) -> bool:
    """A set of words has another in each process, so no script can rely on that."""
    return isinstance(it, set) and len(it) > 1 and set(map(type, it)) <= {int, float}


def lost(had: dict[str, str], has: dict[str, str]) -> str:
    path = next((path for path in had | has if has.get(path) != had.get(path)), "")
    if path.endswith(("order>", "<stream>", "._iterator")):
        return (
            f"`{path}` is not brought back by a load. Give the loader's sampler or its "
            "`IterableDataset` a `state_dict` and a `load_state_dict`"
        )
    if path.endswith(_SET):
        return f"`{path}` is not brought back by a load: use a dictionary's keys, or `sorted`"
    return path and (
        f"`{path}` is not brought back by a load, or is shared with another object. Of a tensor, "
        "keep `detach().clone()`, and of an array, `copy()`"
    )


def _moments(tables: list[Any]) -> list[torch.Tensor]:
    """The tensors that optimizers keep for their parameters."""
    held = (it for table in tables if isinstance(table, dict) for it in table.values())
    return [it for it in held if isinstance(it, torch.Tensor)]


def _is_bare(it: torch.Tensor) -> bool:
    """Whether it is its values and nothing else."""
    is_dense = type(it) in (torch.Tensor, DTensor) and it.layout == torch.strided
    return (
        is_dense and it.is_contiguous() and not (vars(it) or it.requires_grad) and it.grad is None
    )


def _address(it: Any) -> int:
    """Where the memory begins of which a tensor or an array may be a view."""
    while isinstance(it, np.ndarray) and isinstance(it.base, np.ndarray | torch.Tensor):
        it = it.base
    if isinstance(it, torch.Tensor) and not it.is_sparse and local(it).numel():
        return local(it).untyped_storage().data_ptr()
    return it.ctypes.data if isinstance(it, np.ndarray) and it.size else 0


def _gaps(it: Any) -> str:
    """The strides that matter, of a tensor or an array."""
    strides = it.strides if isinstance(it, np.ndarray) else (it := local(it)).stride()
    return repr([stride for stride, size in zip(strides, it.shape, strict=True) if size > 1])
