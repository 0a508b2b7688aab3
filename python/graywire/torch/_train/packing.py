"""Values as bytes, such that equal values give equal bytes."""

import copy
import functools
import io
import pickle
import types
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import torch
from torch.distributed.tensor import DeviceMesh, DTensor

from graywire.torch._train.pieces import Bytes, Stream

#: In elements. No kernel tells a larger alignment from this one.
_ALIGNMENT = 256


def local(tensor: torch.Tensor) -> torch.Tensor:
    return tensor._local_tensor if isinstance(tensor, DTensor) else tensor


def raw(tensor: torch.Tensor) -> Bytes:
    """A view of a dense tensor in the host's memory, and a copy of any other."""
    plain = local(tensor).detach().cpu().resolve_conj().resolve_neg().contiguous()
    data = plain.as_strided((plain.numel(),), (1,)).view(torch.uint8)
    if not len(data):
        return np.empty(0, np.uint8)
    if type(data) is not torch.Tensor or not data.data_ptr():
        return data.numpy()
    # After `numpy()` the tensor's memory could never be resized, which is how FSDP2 frees it.
    layout = {
        "data": (data.data_ptr(), False),
        "shape": (len(data),),
        "typestr": "|u1",
        "version": 3,
    }
    return np.asarray(types.SimpleNamespace(__array_interface__=layout, tensor=data))


def device_of(kind: str, known: Sequence[Any]) -> torch.device:
    """A snapshot names no GPU, since a rank may move. The script need not have made its own current."""
    own = {it.device for it in known if isinstance(it, torch.Tensor) and it.device.type == kind}
    return own.pop() if len(own) == 1 else torch.device(kind)


class _Pickler(pickle._Pickler):
    def memoize(self, it: Any) -> None:
        """Only what can change in place is the same object again, wherever else it was held."""
        if isinstance(it, list | dict | np.ndarray) or type(it).__dictoffset__:
            super().memoize(it)  # type: ignore[misc]


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, make: Callable[[Any], Any]) -> None:
        super().__init__(file)
        self._make = make

    def persistent_load(self, description: Any) -> Any:
        """Python 3.13.0 lets nothing be assigned in this one's place."""
        return self._make(description)


def pack(
    value: Any, known: Sequence[Any] = (), is_state: bool = False, has_views: bool = False
) -> Stream:
    """A pickle, and then the tensors' data. Objects in ``known`` are referred to by their places.

    With ``has_views``, tensors keep their gaps and alignment, on which a kernel's rounding depends.
    """
    head, data, met = io.BytesIO(), [], list(known)
    meshes = [it for it in known if isinstance(it, DeviceMesh)]
    places = {id(it): place for place, it in enumerate(known)}
    learning: dict[int, tuple[int, torch.Tensor]] = {}

    def describe(it: Any) -> Any:
        if id(it) in places:
            return "known", places[id(it)]
        if type(it) in (set, frozenset):
            if is_state and len(it) > 1:
                raise TypeError("no load can bring back a set's order: use a dictionary's keys")
            return "set", type(it), sorted(it, key=repr)
        if not isinstance(it, torch.Tensor):
            return None
        role = it.requires_grad and it.is_leaf, isinstance(it, torch.nn.Parameter)
        if any(role) and (isinstance(it, DTensor) or it.is_sparse):
            return (
                "learning",
                learning.setdefault(id(it), (len(learning), it))[0],
                it.detach(),
                *role,
            )
        if isinstance(it, DTensor):
            mesh = next((mesh for mesh in meshes if mesh == it.device_mesh), None)
            # As bytes, so that it does not show which tensors share their placements.
            layout = pickle.dumps([*map(copy.copy, it.placements), tuple(it.shape), it.stride()])
            shard = local(it).detach() if local(it).requires_grad else local(it)
            return "shard", shard, it.device_mesh if mesh is None else mesh, layout
        if it.is_sparse:
            return "sparse", it._indices(), it._values(), it.shape, it.is_coalesced()
        data.append(raw(it))
        places[id(it)] = len(met)
        met.append(it)
        strides = None if it.is_contiguous() else torch.empty_like(it, device="meta").stride()
        offset = 0
        if has_views and it.numel() and all(it.stride()):
            strides, offset = it.stride(), int(it.storage_offset()) % _ALIGNMENT
        return "dense", it.dtype, it.shape, strides, offset, it.device.type, *role

    pickler = _Pickler(head, protocol=4)
    pickler.persistent_id = describe  # type: ignore[method-assign, assignment]
    pickler.dump(value)
    return [np.frombuffer(head.tell().to_bytes(8, "little") + head.getvalue(), np.uint8), *data]


def unpack(stream: Stream, known: Sequence[Any] = ()) -> Any:
    parts, known = stream[::-1], list(known)
    learning: dict[int, torch.Tensor] = {}
    device_for = functools.cache(lambda kind: device_of(kind, known))

    def fill(out: Bytes) -> Bytes:
        at = 0
        while at < len(out):
            part, room = parts.pop(), len(out) - at
            out[at : at + len(part)] = part[:room]
            at += len(part)
            if len(part) > room:
                parts.append(part[room:])
        return out

    def make(description: Any) -> Any:
        match description:
            case "known", place:
                return known[place]
            case "set", kind, members:
                return kind(members)
            case "learning", number, tensor, *role:
                return learning.setdefault(number, _in_role(tensor, *role))
            case "shard", shard, mesh, layout:
                *placements, shape, stride = pickle.loads(layout)
                return DTensor.from_local(
                    shard, mesh, placements, shape=torch.Size(shape), stride=stride
                )
            case "sparse", indices, values, shape, is_coalesced:
                return torch.sparse_coo_tensor(indices, values, shape, is_coalesced=is_coalesced)
        _, dtype, shape, strides, offset, kind, *role = description
        device = device_for(kind)
        fill(raw(tensor := torch.empty(shape, dtype=dtype, device="cpu")))
        if offset or strides not in (None, tensor.stride()):
            last = offset + sum((size - 1) * it for size, it in zip(shape, strides, strict=True))
            memory = torch.empty(last + 1, dtype=dtype, device=device)
            tensor = memory.set_(memory.untyped_storage(), offset, shape, strides).copy_(tensor)
        known.append(_in_role(tensor.to(device), *role))
        return known[-1]

    length = int.from_bytes(fill(np.empty(8, np.uint8)).data, "little")
    return _Unpickler(io.BytesIO(fill(np.empty(length, np.uint8)).data), make).load()


def _in_role(tensor: torch.Tensor, wants_gradient: bool, is_parameter: bool) -> torch.Tensor:
    if is_parameter:
        return torch.nn.Parameter(tensor, wants_gradient)
    return tensor.requires_grad_(wants_gradient)
