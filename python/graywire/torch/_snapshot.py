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

from graywire.torch._state import (
    Stateful,
    digest,
    hooks_of,
    is_plain_tensor,
    never_zeroed,
    overwrite,
    parameters_of,
    refill,
)


class Setting(NamedTuple):
    """A number, flag, text or plain tensor that has been given a new value."""

    owner: dict[Any, Any]
    key: Any
    earlier: Any
    value: Any


class Snapshot:
    """What the two passes may change: tensors, the attributes that tell of them, and kept gradients.

    Every parameter is copied, since nothing tells of a change that is made through ``data``.
    """

    def __init__(self, holders: Sequence[Stateful]) -> None:
        roots = [it for it in holders if isinstance(it, Module)]
        modules = [module for root in roots for module in root.modules()]
        parameters = [it for holder in holders for it in parameters_of(holder) if not is_lazy(it)]
        #: Each tensor's memory, and a copy of what that held.
        self._tensors: dict[Tensor, tuple[Tensor, Tensor]] = {}
        #: Each container or array, by its identity, with a shallow copy.
        self._contents: dict[int, tuple[Any, Any]] = {}
        owners: list[Tensor | Module] = [*parameters, *modules]
        self._hooks = {it: list(map(dict, hooks_of(it))) for it in owners}
        self._buffers = [(it, dict(it._buffers)) for it in modules]
        for tensor in [*parameters, *(it for root in roots for it in root.buffers())]:
            self._keep_tensor(tensor)
        for module in modules:
            # Nothing can make such a module lazy again.
            if not (isinstance(module, LazyModuleMixin) and any(map(is_lazy, module.parameters()))):
                self._keep(vars(module), copies_tensors=True)
        for holder in holders:
            if hasattr(holder, "param_groups"):
                self._keep(holder.param_groups, copies_tensors=True)
                # Its moments are too large to copy, and only its step moves them.
                self._keep(getattr(holder, "__dict__", None), copies_tensors=False)
        # A buffer's change may depend on the batch, and its guard belongs in a buffer too.
        buffers = {it for root in roots for it in root.buffers()}
        self._versions = {it: _version(it) for it in self._tensors if it not in buffers}
        self._gradients = [(it, _copy_of(it.grad)) for it in never_zeroed(holders)]
        self._extra = [
            (it, copy.deepcopy(it.get_extra_state()))
            for it in modules
            if type(it).get_extra_state is not Module.get_extra_state
        ]

    def restore(self) -> list[Tensor]:
        """Returns the tensors, other than buffers, that had other values."""
        changed = [it for it, (_, value) in self._tensors.items() if digest(it) != digest(value)]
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
        return [it for it in changed if it in self._versions]

    def new_settings(self) -> list[Setting]:
        tables = {id(module._buffers) for module, _ in self._buffers}
        return [
            Setting(owner, key, contents.get(key), value)
            for owner, contents in self._contents.values()
            if isinstance(owner, dict) and id(owner) not in tables
            for key, value in list(owner.items())
            if _is_new(value, contents.get(key))
        ]

    def new_hooks(self) -> dict[Tensor | Module, set[int]]:
        """Their numbers, for each parameter or module that has any."""
        new = {
            owner: set().union(*hooks_of(owner)).difference(*earlier)
            for owner, earlier in self._hooks.items()
        }
        return {owner: numbers for owner, numbers in new.items() if numbers}

    def restore_buffers(self) -> None:
        """Only their values, into whatever memory and type they have now."""
        for module, buffers in self._buffers:
            for name, earlier in buffers.items():
                if earlier is not None and (buffer := dict(module._buffers).get(name)) is not None:
                    _put_back(buffer, self._tensors[earlier][1].to(buffer.dtype))

    def is_untouched(self, tensor: Tensor) -> bool:
        """Whether it shows no sign of a write, even of one that has been taken back."""
        if self._versions.get(tensor) != _version(tensor):
            return False
        return digest(tensor) == digest(self._tensors[tensor][1])

    def _keep_tensor(self, tensor: Tensor) -> None:
        if tensor not in self._tensors:
            self._tensors[tensor] = tensor.data, tensor.detach().clone()

    def _keep(self, value: Any, *, copies_tensors: bool) -> None:
        """Looks into containers, but into no other object."""
        if id(value) in self._contents:
            return
        items: Any = ()
        if isinstance(value, tuple):
            items = value
        elif type(value).__module__ in ("builtins", "collections"):
            if isinstance(value, dict | list | set | deque):
                self._contents[id(value)] = value, value.copy()
                items = value.values() if isinstance(value, dict) else value
        elif copies_tensors and is_plain_tensor(value):
            self._keep_tensor(value)
        elif copies_tensors and type(value) is np.ndarray and value.flags.writeable:
            self._contents[id(value)] = value, value.copy()
        for item in list(items):
            self._keep(item, copies_tensors=copies_tensors)


def _is_new(value: Any, earlier: Any) -> bool:
    if isinstance(value, int | float | str):
        return value is not earlier and not (type(earlier) is type(value) and earlier == value)
    return value is not earlier and is_plain_tensor(value)


def _put_back(tensor: Tensor, value: Tensor) -> None:
    """Memory that has not changed may be a file's, which cannot be written to."""
    if digest(tensor) != digest(value):
        overwrite(tensor, value)


def _version(parameter: Tensor) -> tuple[int, int]:
    address = parameter.data_ptr() if parameter.layout == torch.strided else 0
    return 0 if parameter.is_inference() else parameter._version, address


def _copy_of(gradient: Tensor | None) -> Tensor | None:
    return None if gradient is None else gradient.detach().clone()
