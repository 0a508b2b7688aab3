"""Training state: how it is handed from one rank to another, and compared."""

import copy
import hashlib
import io
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import torch
from torch import Tensor
from torch.nn import Module
from torch.nn.parameter import is_lazy

#: Stands among a module's attributes for its hooks, its children and its parameters' names.
STRUCTURE = " structure"
#: The attributes that tell of a module's hooks, such as `_forward_hooks_with_kwargs`.
HOOKS = [name for name in vars(Module()) if "hook" in name]


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> Any: ...


def never_zeroed(holders: Sequence[Stateful]) -> list[Tensor]:
    """The parameters whose gradients outlive a step: all but those of the optimizer, the second holder."""
    if len(holders) < 2:
        return []
    zeroed = set(map(id, parameters_of(holders[1])))
    kept = {
        id(it): it for holder in holders for it in parameters_of(holder) if id(it) not in zeroed
    }
    return list(kept.values())


def loose_parameters(holders: Sequence[Stateful]) -> list[Tensor]:
    """Those of the optimizers' that are in no module, such as master weights. No state holds them."""
    held = {
        id(it) for holder in holders if isinstance(holder, Module) for it in holder.parameters()
    }
    loose = {id(it): it for holder in holders for it in parameters_of(holder) if id(it) not in held}
    return list(loose.values())


def load_tensors(tensors: Sequence[Tensor], values: Sequence[Tensor]) -> None:
    for tensor, value in zip(tensors, values, strict=True):
        overwrite(tensor, value)


def parameters_of(holder: Stateful) -> list[Tensor]:
    if isinstance(holder, Module):
        return list(holder.parameters())
    groups = getattr(holder, "param_groups", ())
    return [parameter for group in groups for parameter in group["params"]]


def trainable(holder: Stateful) -> list[bool]:
    return [it.requires_grad for it in parameters_of(holder)]


def load_trainable(holder: Stateful, flags: Sequence[bool]) -> None:
    for parameter, flag in zip(parameters_of(holder), flags, strict=True):
        if parameter.requires_grad != flag:
            parameter.requires_grad_(flag)


def is_plain_tensor(value: Any) -> bool:
    """Whether it is a dense tensor that is only data: no parameter, and no part of a graph."""
    if type(value) is not Tensor or value.requires_grad or value.is_meta or value.is_nested:
        return False
    # One that has escaped from `vmap` or the like can no longer be read.
    is_wrapped = torch._C._functorch.is_functorch_wrapped_tensor(value)
    return value.layout == torch.strided and not is_wrapped


def is_leaf_tensor(value: Any) -> bool:
    """Whether it is no parameter, but is given a gradient as one is."""
    if type(value) is not Tensor or torch._C._functorch.is_functorch_wrapped_tensor(value):
        return False
    # PyTorch refuses to say of some views whether they are leaves.
    is_leaf = value.requires_grad and not value._is_view() and value.is_leaf
    return is_leaf and is_plain_tensor(value.detach())


def hooks_of(owner: Tensor | Module) -> list[dict[int, Any]]:
    if isinstance(owner, Tensor):
        hooks = [owner._backward_hooks, owner._post_accumulate_grad_hooks]
    else:
        names = "_forward_pre_hooks", "_forward_hooks", "_backward_pre_hooks", "_backward_hooks"
        hooks = [vars(owner).get(name) for name in names]
    return [{} if it is None else it for it in hooks]


def refill(container: Any, contents: Any) -> None:
    """The container stays the same object, since others may hold it."""
    if isinstance(container, np.ndarray):
        container[...] = contents
    elif isinstance(container, dict):
        if list(map(id, container)) != list(map(id, contents)):
            container.clear()
        for key, value in contents.items():
            container[key] = value
    else:
        container.clear()
        (container.update if isinstance(container, set) else container.extend)(contents)


def overwrite(tensor: Tensor, value: Tensor) -> None:
    """The tensor stays the same object, since others may hold it, and takes any shape and type."""
    if (tensor.shape, tensor.dtype) == (value.shape, value.dtype) and 0 not in _strides(tensor):
        with torch.inference_mode(tensor.is_inference()):
            tensor.detach().copy_(value)
    else:
        tensor.data = value.to(tensor.device, copy=True)


def _strides(tensor: Tensor) -> tuple[int, ...]:
    return tensor.stride() if tensor.layout == torch.strided else ()


def buffers_of(model: Module) -> dict[str, tuple[Tensor | None, bool]]:
    """Every buffer, even one that is ``None``, with whether it is persistent."""
    return {
        f"{path}.{name}".lstrip("."): (buffer, name not in module._non_persistent_buffers_set)
        for path, module in model.named_modules()
        for name, buffer in module._buffers.items()
    }


def buffer_versions(model: Module) -> dict[str, int]:
    """How often each has been written to, as far as PyTorch counts."""
    buffers = {name: it for name, (it, _) in buffers_of(model).items() if it is not None}
    return {name: it._version for name, it in buffers.items() if not it.is_inference()}


def load_buffers(model: Module, buffers: Mapping[str, tuple[Tensor | None, bool]]) -> None:
    """``load_state_dict`` leaves out those that are not persistent, and cannot make or resize one."""
    for key, (value, is_persistent) in buffers.items():
        path, _, name = key.rpartition(".")
        module = model.get_submodule(path)
        if value is not None and (buffer := module._buffers.get(name)) is not None:
            overwrite(buffer, value)
        else:
            vars(module).pop(name, None)
            module.register_buffer(name, value, is_persistent)


def resized_caches(
    model: Module, buffers: Mapping[str, tuple[Tensor | None, bool]], paths: set[str]
) -> set[str]:
    """Those at ``paths`` that are in no checkpoint and have another shape, of which attributes may tell."""
    return {
        key
        for key, (own, is_persistent) in buffers_of(model).items()
        if key in buffers and not is_persistent and key.rpartition(".")[0] in paths
        if own is not None and own.shape != getattr(buffers[key][0], "shape", None)
    }


def load_exactly(holder: Stateful, state: Any) -> None:
    """An optimizer's ``load_state_dict`` casts its state, and copies its groups. This undoes both."""
    given, earlier = dict(_leaves(state)), list(getattr(holder, "param_groups", ()))
    holder.load_state_dict(state)
    groups = getattr(holder, "param_groups", [])
    if isinstance(groups, list) and len(groups) == len(earlier):
        groups[:] = map(_refilled, earlier, groups)
    for path, held in _leaves(holder.state_dict()):
        value = given.get(path)
        if isinstance(held, Tensor) and isinstance(value, Tensor) and held.dtype != value.dtype:
            overwrite(held, value)


def _refilled(group: dict[str, Any], loaded: dict[str, Any]) -> dict[str, Any]:
    """The script may hold the group, or a tensor in it such as its rate."""
    for name, value in loaded.items():
        if is_plain_tensor(value) and is_plain_tensor(group.get(name)):
            overwrite(group[name], value)
            loaded[name] = group[name]
    refill(group, dict(loaded))
    return group


def save(state: Any) -> bytes:
    torch.save(state, saved := io.BytesIO())
    return saved.getvalue()


def load(saved: bytes | bytearray) -> Any:
    """Takes tensors, NumPy's numbers, plain data, and classes that the caller has told PyTorch are safe."""
    numbers = [
        np.dtype(code) for code in np.typecodes["AllInteger"] + np.typecodes["AllFloat"] + "?"
    ]
    makers = [np.float64().__reduce__()[0], np.empty(0).__reduce__()[0]]
    allowed: set[Any] = {np.ndarray, np.dtype, *makers, *map(type, numbers)}
    # PyTorch forgets all of these afterwards, even one that the caller had allowed.
    allowed -= set(torch.serialization.get_safe_globals())
    with torch.serialization.safe_globals(list(allowed)):
        return torch.load(io.BytesIO(saved), _place, weights_only=True)


def try_handing_over(state: Any) -> None:
    """Raises if :func:`load` would. Tensors always load, and are too large to try."""
    tensors = {id(leaf): None for _, leaf in _leaves(state) if isinstance(leaf, Tensor)}
    load(save(copy.deepcopy(state, tensors)))


def _place(storage: Any, location: str) -> Any:
    """What was on a peer's GPU goes to this rank's."""
    return storage.cuda() if location.startswith("cuda") else storage


def digest(state: Any) -> int:
    """Of every value, type and shape, but not of where tensors lie or of the order of a dictionary."""
    total = hashlib.sha256()
    for path, leaf in _leaves(state):
        if isinstance(leaf, Tensor):
            total.update(f"{path} {leaf.dtype} {leaf.shape}".encode())
            total.update(_bytes(leaf))
        elif isinstance(leaf, np.ndarray):
            total.update(f"{path} {leaf.dtype} {leaf.shape}".encode() + leaf.tobytes())
        else:
            total.update(f"{path} {leaf!r}".encode())
    return int.from_bytes(total.digest()[:8], "little", signed=True)


def _bytes(tensor: Tensor) -> Any:
    if is_lazy(tensor):
        return b""
    dense = tensor.int_repr() if tensor.is_quantized else tensor.detach().to_dense()
    # It must be a copy, as a tensor that NumPy has seen can never be resized again.
    flat = torch.empty(dense.numel(), dtype=dense.dtype, device="cpu")
    flat.view(dense.shape).copy_(dense.resolve_conj().resolve_neg())
    return flat.view(torch.uint8).numpy()


def _leaves(state: Any, path: str = "") -> Iterator[tuple[str, Any]]:
    if isinstance(state, Mapping):
        for key in sorted(state, key=repr):
            yield from _leaves(state[key], f"{path}/{key!r}")
    elif isinstance(state, list | tuple):
        for index, item in enumerate(state):
            yield from _leaves(item, f"{path}/{index}")
    elif isinstance(state, set | frozenset):
        yield from _leaves(sorted(state, key=repr), path)
    elif not isinstance(state, Tensor | np.ndarray) and repr(state) == object.__repr__(state):
        # That shows its address.
        yield from _leaves(getattr(state, "__dict__", {}), f"{path}/{type(state).__name__}")
    else:
        yield path, state
