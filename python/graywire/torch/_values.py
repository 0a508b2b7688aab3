"""An attribute's value: its digest, and a form in which another process can load it."""

import hashlib
import io
import pickle
import sys
import weakref
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Sequence
from enum import Enum
from types import BuiltinFunctionType, FunctionType
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.utils.weak import WeakIdKeyDictionary

from graywire import GraywireError
from graywire.torch._bare import is_bare
from graywire.torch._state import digest, is_leaf_tensor, is_plain_tensor, overwrite, refill

#: Besides Python's own numbers, texts and containers, these are data.
_KINDS: tuple[Any, ...] = (OrderedDict, defaultdict, Counter, deque, complex, range, slice)
_KINDS += (torch.Size, torch.device, int, float, list, dict, set)
_DTYPES = [it for it in vars(torch).values() if isinstance(it, torch.dtype)]
_NAMED = {it.__name__: it for it in _KINDS} | {str(it).partition(".")[2]: it for it in _DTYPES}
_NAMED_IDS = set(map(id, _NAMED.values()))

#: A tensor of more elements is compared with a copy where it lies, and digested only if it differs.
_LARGE = 1 << 14
_digested = WeakIdKeyDictionary()


class Parcel(NamedTuple):
    pickled: bytes
    #: Its tensors and arrays, and which of those are in a graph.
    parts: list[Any]
    in_graph: list[bool]
    #: Whether its tensors, and its containers, are those that the script made, and so may hold.
    keeps_parts: bool
    keeps_containers: bool
    #: The kinds of its bare objects. The taker's are filled, and none is made.
    kinds: list[str]
    #: For each of those, the fields that have never changed, and so may be each process's own.
    settled: Sequence[list[str]] = ()
    #: Whether the taker's tensors that are given gradients stay, since an optimizer may hold them.
    keeps_leaves: bool = False


def _part(index: int) -> Any:
    """Stands in a pickle for a tensor or an array."""


def _leaf(index: int, gradient: Any) -> Any:
    """Stands in a pickle for a tensor that is given a gradient."""


def _bare(index: int, kind: str, fields: dict[str, Any]) -> Any:
    """Stands in a pickle for a bare object."""


_MAKERS = {id(_part), id(_leaf), id(_bare), id(str)}


class Packed(pickle.Pickler):
    """Looks into containers and bare objects. A value that holds any other object cannot be sent."""

    def __init__(self, value: Any, reserved: set[int]) -> None:
        """A copy could not take the place of a view of the ``reserved`` memory."""
        super().__init__(file := io.BytesIO(), protocol=5)
        # Without its memo, equal values make equal pickles.
        self.fast, self._reserved = True, reserved
        self.parts: list[Any] = []
        self.bare: list[Any] = []
        #: The identities of the other objects.
        self.objects: list[int] = []
        #: Whether it holds a library's function or class, which its name tells from any other.
        self.has_names = False
        try:
            self.dump(value)
            self.pickled = file.getvalue()
        except (ValueError, RuntimeError):
            # It holds itself, or another thread is changing it, or PyTorch refuses to read it.
            self.pickled, self.parts, self.bare, self.objects = b"", [], [], [id(value)]

    def reducer_override(self, value: Any) -> Any:
        if type(value) in _KINDS or id(value) in _NAMED_IDS or id(value) in _MAKERS:
            return NotImplemented
        if self._is_part(value):
            self.parts.append(value)
            if is_leaf_tensor(value):
                return _leaf, (len(self.parts) - 1, value.grad)
            return _part, (len(self.parts) - 1,)
        if is_bare(value):
            self.bare.append(value)
            return _bare, (len(self.bare) - 1, name_of(value), vars(value))
        if name := _library_name(value):
            self.has_names = True
            return str, (name,)
        self.objects.append(id(value))
        return str, (name_of(value),)

    def digest(self) -> int:
        total = hashlib.sha256(self.pickled + str(list(map(_digest_of, self.parts))).encode())
        return int.from_bytes(total.digest()[:8], "little", signed=True)

    def size(self) -> int:
        return len(self.pickled) + sum(int(it.nbytes) for it in self.parts)

    def parcel(self, first: weakref.WeakValueDictionary[int, Any], is_kept: bool) -> Parcel:
        """It holds copies, as PyTorch cannot save two views of one memory that differ in type."""
        parts = [it.detach().clone() if isinstance(it, Tensor) else it.copy() for it in self.parts]
        in_graph = [isinstance(it, Tensor) and it.grad_fn is not None for it in self.parts]
        return Parcel(self.pickled, parts, in_graph, self.is_among(first), is_kept, self.kinds())

    def is_among(self, first: weakref.WeakValueDictionary[int, Any]) -> bool:
        gradients = {id(it.grad) for it in self.parts if is_leaf_tensor(it)}
        return all(id(it) in first or id(it) in gradients for it in self.parts)

    def kinds(self) -> list[str]:
        return list(map(name_of, self.bare))

    def _is_part(self, value: Any) -> bool:
        if type(value) is np.ndarray or isinstance(value, np.generic):
            # One that cannot be written to may be a whole file.
            return value.dtype.kind in "biuf" and (value.flags.writeable or value.size <= _LARGE)
        if type(value) is not Tensor or torch._C._functorch.is_functorch_wrapped_tensor(value):
            return False
        if not is_plain_tensor(value.detach() if value.grad_fn or is_leaf_tensor(value) else value):
            return False
        return not value.numel() or value.untyped_storage().data_ptr() not in self._reserved


def name_of(value: Any) -> str:
    """All that is known of an object that is not data."""
    if isinstance(value, Enum):
        return repr(value)
    is_named = isinstance(value, type) or type(value).__name__.endswith(("function", "method"))
    return str(getattr(value, "__qualname__", "") if is_named else type(value).__qualname__)


def _library_name(value: Any) -> str:
    """The script's own are left out, as a loop may define one again under the same name."""
    if not isinstance(value, type | FunctionType | BuiltinFunctionType):
        return ""
    module, name = value.__module__, value.__name__
    is_found = getattr(sys.modules.get(module), "__dict__", {}).get(name) is value
    return f"{module} {name}" if is_found and module not in ("__main__", "__mp_main__") else ""


def unpack(parcel: Parcel, own: Any, name: str) -> Any:
    """The value to put in the place of ``own``, which may be that, written to."""
    objects = Packed(own, set()).bare if parcel.kinds else []

    def part(index: int) -> Any:
        given = parcel.parts[index]
        return _cut_off(given, name) if parcel.in_graph[index] else given

    def leaf(index: int, gradient: Any) -> Any:
        given = parcel.parts[index].requires_grad_()
        given.grad = gradient
        return given

    def bare(index: int, _: str, fields: dict[str, Any]) -> Any:
        for field in parcel.settled[index] if parcel.settled else ():
            fields[field] = vars(objects[index])[field]
        _merged(vars(objects[index]), fields, parcel)
        return objects[index]

    class Loader(pickle.Unpickler):
        def find_class(self, module: str, kind: str) -> Any:
            return {**_NAMED, "str": str, "_part": part, "_leaf": leaf, "_bare": bare}[kind]

    return _merged(own, Loader(io.BytesIO(parcel.pickled)).load(), parcel)


def _cut_off(value: Tensor, name: str) -> Tensor:
    """Its graph stayed with the process that made it."""

    def refuse(_: Tensor) -> None:
        raise GraywireError(f"{name} was handed over without its graph; compute it in each step")

    value.requires_grad_().register_hook(refuse)
    with torch.enable_grad():
        return value.clone()


def _merged(own: Any, given: Any, parcel: Parcel) -> Any:
    """Keeps containers, and tensors that have only been written to, since the script may hold them."""
    in_place = parcel.keeps_parts
    if type(own) is not type(given):
        return given
    if is_leaf_tensor(given) and is_leaf_tensor(own) and (in_place or parcel.keeps_leaves):
        overwrite(own, given.detach())
        own.grad = given.grad
        return own
    if is_leaf_tensor(given) and in_place and is_plain_tensor(own) and not own._is_view():
        return _merged(own.requires_grad_(), given, parcel)
    if isinstance(own, Tensor) and in_place and own.is_leaf and not given.requires_grad:
        if digest(own) != digest(given):
            overwrite(own, given)
        return own
    if isinstance(own, dict):
        for key, it in given.items():
            given[key] = _merged(own.get(key), it, parcel)
    elif isinstance(own, list | tuple) and len(own) == len(given):
        given = type(own)(_merged(*pair, parcel) for pair in zip(own, given, strict=True))
    is_array = in_place and isinstance(own, np.ndarray) and own.flags.writeable
    is_container = parcel.keeps_containers and isinstance(own, dict | list | set | deque)
    if is_container or (is_array and own.shape == given.shape):
        refill(own, given)
        return own
    return given


def _digest_of(part: Any) -> int:
    if isinstance(part, np.ndarray) and part.size > _LARGE:
        kept, flat = _digested.get(part), np.ascontiguousarray(part).reshape(-1).view(np.uint8)
        if kept is None or kept[0] != (part.shape, part.dtype) or not np.array_equal(kept[1], flat):
            kept = _digested[part] = (part.shape, part.dtype), flat.copy(), digest(part)
        return int(kept[2])
    if not isinstance(part, Tensor) or part.numel() <= _LARGE or part.is_quantized:
        return digest(part)
    bits = part.detach().resolve_conj().resolve_neg().contiguous().view(-1).view(torch.uint8)
    form = part.shape, part.dtype, part.device
    known = _digested.get(part)
    if known is None or known[0] != form or not torch.equal(known[1], bits):
        known = _digested[part] = form, bits.clone(), digest(part)
    return int(known[2])
