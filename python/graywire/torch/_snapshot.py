"""What a failed step goes back to."""

import copy
from collections import deque
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.modules.lazy import LazyModuleMixin
from torch.nn.parameter import is_lazy

from graywire.torch._bare import is_bare
from graywire.torch._state import (
    HOOKS,
    STRUCTURE,
    Stateful,
    digest,
    hooks_of,
    is_leaf_tensor,
    is_plain_tensor,
    never_zeroed,
    overwrite,
    parameters_of,
    refill,
)


class Change(NamedTuple):
    """A tensor, a container or an array that is not as it was, or else one name in a dictionary."""

    owner: Any
    key: str | None = None
    value: Any = None


_ABSENT = object()
#: Stands for the hooks of a parameter, which has no dictionary for them at first.
_HOOKS = "hooks"
#: Stands for whether a parameter is frozen.
_TRAINS = "requires_grad"


class Snapshot:
    """What the two passes may change: tensors, the attributes that tell of them, and kept gradients.

    Every parameter is copied, since nothing tells of a change that is made through ``data``.
    """

    def __init__(self, holders: Sequence[Stateful], copies_moments: bool = False) -> None:
        roots = [it for it in holders if isinstance(it, Module)]
        modules = [module for root in roots for module in root.modules()]
        parameters = [it for holder in holders for it in parameters_of(holder) if not is_lazy(it)]
        #: Each tensor's memory, and a copy of what that held.
        self._tensors: dict[Tensor, tuple[Tensor, Tensor]] = {}
        #: Each container or array, by its identity, with a shallow copy.
        self._contents: dict[int, tuple[Any, Any]] = {}
        self._roots, self._trains = roots, {it: it.requires_grad for it in parameters}
        self._hooks = {it: list(map(dict, hooks_of(it))) for it in parameters}
        self._buffers = [(it, dict(it._buffers)) for it in modules]
        for tensor in [*parameters, *(it for root in roots for it in root.buffers())]:
            self._keep_tensor(tensor)
        for module in modules:
            # Nothing can make such a module lazy again.
            if not (isinstance(module, LazyModuleMixin) and any(map(is_lazy, module.parameters()))):
                self._keep(vars(module), copies_tensors=True)
        #: The versions of the moments that are not copied.
        self._moments: dict[Tensor, tuple[int, int]] = {}
        for index, holder in enumerate(holders):
            if hasattr(holder, "param_groups"):
                self._keep(holder.param_groups, copies_tensors=True)
                # Only their step moves those of PyTorch's own optimizers, and `train` makes this one's.
                is_still = index == 1 and type(holder).__module__.startswith("torch.optim.")
                for name in ("__dict__", "state"):
                    self._keep(
                        getattr(holder, name, None), copies_tensors=copies_moments or not is_still
                    )
        self._versions = {it: _version(it) for it in self._tensors}
        leaves = [it for it in self._tensors if is_leaf_tensor(it) and it not in self._trains]
        self._gradients = [(it, _copy_of(it.grad)) for it in [*never_zeroed(holders), *leaves]]
        self._extra = [
            (it, copy.deepcopy(it.get_extra_state()))
            for it in modules
            if type(it).get_extra_state is not Module.get_extra_state
        ]

    def restore(self) -> list[Change]:
        """Returns what it has undone, but for gradients and extra state."""
        changes = self._changes()
        for parameter, trains in self._trains.items():
            if parameter.requires_grad != trains:
                parameter.requires_grad_(trains)
        # One that was given other memory may now share it, as after `key.data = query.data`.
        for tensor, (memory, _) in self._tensors.items():
            with torch.inference_mode(tensor.is_inference()):
                tensor.data = memory
        for tensor, (_, value) in self._tensors.items():
            _put_back(tensor, value)
        for parameter, gradient in self._gradients:
            parameter.grad = _copy_of(gradient)
        for container, contents in self._contents.values():
            refill(container, contents)
        for owner, earlier in self._hooks.items():
            for hooks, contents in zip(hooks_of(owner), earlier, strict=True):
                refill(hooks, contents)
        # A scripted module holds these in no container of Python's.
        for module, buffers in self._buffers:
            for name, buffer in buffers.items():
                module._buffers[name] = buffer
        for module, extra in self._extra:
            module.set_extra_state(copy.deepcopy(extra))
        return changes

    def is_enough(self) -> bool:
        """Whether it can undo all that has been done, which a step of the optimizer is not."""
        moments = self._moments.items()
        return all(it in self._tensors or _version(it) == version for it, version in moments)

    def _changes(self) -> list[Change]:
        found = [Change(it) for it, (_, was) in self._tensors.items() if digest(it) != digest(was)]
        others = [Change(it, key) for it in self._hooks for key in (_HOOKS, _TRAINS)]
        for owner, contents in self._contents.values():
            names = [*contents, *owner] if isinstance(owner, dict) else [None]
            if all(isinstance(it, str) for it in names):
                others += [Change(owner, it, owner.get(it)) for it in dict.fromkeys(names)]
            else:
                others.append(Change(owner))
        return found + list(filter(self.is_touched, others))

    def is_touched(self, change: Change) -> bool:
        """Whether it is not as it was. A tensor may also show a write that has been taken back."""
        owner, key, _ = change
        if isinstance(owner, Tensor) and key == _TRAINS:
            return owner.requires_grad != self._trains.get(owner)
        if isinstance(owner, Tensor) and key == _HOOKS:
            return list(map(dict, hooks_of(owner))) != self._hooks.get(owner)
        if isinstance(owner, Tensor):
            if self._versions.get(owner) != _version(owner):
                return True
            return digest(owner) != digest(self._tensors[owner][1])
        if id(owner) not in self._contents:
            return True
        earlier = self._contents[id(owner)][1]
        if key is not None:
            return not _is_same(owner.get(key, _ABSENT), earlier.get(key, _ABSENT))
        if isinstance(owner, np.ndarray):
            return bool(owner.tobytes() != earlier.tobytes())
        if isinstance(owner, set):
            return bool(owner != earlier)
        now, was = (
            [*it, *it.values()] if isinstance(it, dict) else [*it] for it in (owner, earlier)
        )
        return len(now) != len(was) or not all(map(_is_same, now, was))

    def describe(self, change: Change) -> str:
        for root in self._roots:
            for path, module in root.named_modules(prefix=type(root).__name__):
                if any(change.owner is it for it in (vars(module), module._buffers)):
                    return f"{path}.{change.key}"
                for space in (module._parameters, module._buffers, vars(module)):
                    for name, value in space.items():
                        if value is change.owner:
                            return ".".join(filter(None, [path, name, change.key]))
        return (
            f"{change.key!r} in a dictionary" if change.key else f"a {type(change.owner).__name__}"
        )

    def adopt(self, module: Module, name: str) -> None:
        """Has a rollback leave this attribute, or the module's structure, as it is now."""
        space, fresh = vars(module), Snapshot([])
        if id(space) not in self._contents:
            return
        earlier = self._contents[id(space)][1]
        for it in [*HOOKS, "_modules", "_parameters"] if name == STRUCTURE else [name]:
            if it in space:
                earlier[it] = space[it]
                fresh._keep(space[it], copies_tensors=True)
            else:
                earlier.pop(it, None)
        if name == STRUCTURE:
            self._hooks |= {it: list(map(dict, hooks_of(it))) for it in module.parameters(False)}
            self._trains |= {it: it.requires_grad for it in module.parameters(False)}
        self._contents |= fresh._contents
        self._tensors |= fresh._tensors

    def restore_buffers(self) -> None:
        """Only their values, into whatever memory and type they have now."""
        for module, buffers in self._buffers:
            for name, earlier in buffers.items():
                if earlier is not None and (buffer := dict(module._buffers).get(name)) is not None:
                    _put_back(buffer, self._tensors[earlier][1].to(buffer.dtype))

    def _keep_tensor(self, tensor: Tensor) -> None:
        if tensor not in self._tensors:
            self._tensors[tensor] = tensor.data, tensor.detach().clone()

    def _keep(self, value: Any, *, copies_tensors: bool) -> None:
        """Looks into containers and bare objects, but into no other."""
        if id(value) in self._contents:
            return
        items: Any = ()
        if isinstance(value, tuple):
            items = value
        elif type(value).__module__ in ("builtins", "collections"):
            if isinstance(value, dict | list | set | deque):
                self._contents[id(value)] = value, value.copy()
                items = value.values() if isinstance(value, dict) else value
        elif copies_tensors and (is_plain_tensor(value) or is_leaf_tensor(value)):
            self._keep_tensor(value)
        elif copies_tensors and is_bare(value):
            items = [vars(value)]
        elif is_plain_tensor(value):
            self._moments[value] = _version(value)
        elif copies_tensors and type(value) is np.ndarray and value.flags.writeable:
            self._contents[id(value)] = value, value.copy()
        for item in list(items):
            self._keep(item, copies_tensors=copies_tensors)


def _is_same(value: Any, earlier: Any) -> bool:
    is_scalar = type(value) is type(earlier) and isinstance(value, int | float | str)
    return value is earlier or (is_scalar and value == earlier)


def _put_back(tensor: Tensor, value: Tensor) -> None:
    """Memory that has not changed may be a file's, which cannot be written to."""
    if digest(tensor) != digest(value):
        overwrite(tensor, value)


def _version(parameter: Tensor) -> tuple[int, int]:
    address = parameter.data_ptr() if parameter.layout == torch.strided else 0
    return 0 if parameter.is_inference() else parameter._version, address


def _copy_of(gradient: Tensor | None) -> Tensor | None:
    return None if gradient is None else gradient.detach().clone()
