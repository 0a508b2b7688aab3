"""A digest of the state that is cheap enough to take after every step.

It asks no object of the script's for its `state_dict`, which may be slow, make collective calls or
change the object. A state that is too large is digested in slices, of which each step takes the next.
"""

import collections
import marshal
import types
from collections.abc import Iterator
from itertools import chain, count, islice
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from graywire._native import Memory, digest
from graywire.torch._train import chance, loaders
from graywire.torch._train.packing import local, raw
from graywire.torch._train.parts import Inspector, is_value
from graywire.torch._train.paths import Views, by_path, path_of, values, walk
from graywire.torch._train.seal import Seal
from graywire.torch._train.session import Session

#: A tensor of up to so many bytes is never cut into slices, nor a container of so many members.
_SMALL, _FEW = 2**14, 2**6
#: An optimizer's state is cut first, and into this many times as many slices. It is twice the
#: weights' size, and whatever changes it changes them too, unless that is rounded away.
_MOMENT_SLICES = 16
#: Every slice has a container's last members, as it may be a log, and at most so many objects.
_LAST_MEMBERS, _MOST_OBJECTS = 2**5, 2**14
#: A list's number or text, and any other member, take about as long as so many bytes of a tensor.
_NUMBER_BYTES, _MEMBER_BYTES = 2**8, 2**14
#: On a GPU a tensor is folded into rows of this many elements.
_WIDTH = 2**12
#: Of a digest. Those of half a million ranks can be summed in 64.
_BITS = 44
_INTEGERS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_CONTAINERS = dict, list, tuple, collections.deque, set, frozenset
_SHUT = type, types.FunctionType, types.ModuleType, torch.Tensor
_PLAIN = torch.Tensor, torch.nn.Parameter


def checksum(session: Session, step: int, slices: int) -> tuple[int, int]:
    """Returns the digest, and the bytes in it that more slices would reduce."""
    state, few = session.state, max(slices // _MOMENT_SLICES, 1)
    held = [x for it in state.tables() for x in (it.values() if isinstance(it, dict) else [it])]
    others = state.settings() + [it for it in held if not isinstance(it, torch.Tensor)]
    views = (reader := _Reader(session.seal, step, few)).read(others)
    found = [*by_path(values(views), session.seal.names).items(), *session.dropped.values()]
    plain = [(it[0], session.former.get(it, it[1])) for it in sorted(found)]
    flags = [it.training for it in state.layers], [it.requires_grad for it in state.tensors]
    memories, chosen, size = [Memory(repr((plain, flags)).encode())], [], reader.size
    weights = [*state.tensors, *(it.grad for it in state.tensors if it.is_leaf)]
    arrays = [it[1] for it in sorted(views, key=lambda it: it[0])]
    # An array in a long container comes up only once in each round of slices.
    groups = (weights, step, few), (held, step, slices), (arrays, step // few + step, few)
    for group, *cut in groups:
        for it in _dense(group):
            chosen.append(_slice(it, *cut) if it.nbytes > _SMALL and cut[1] > 1 else it)
            size += chosen[-1].nbytes * (it.nbytes > _SMALL)
    folded = collections.defaultdict[torch.device, list[torch.Tensor]](list)
    for it in chosen:
        if isinstance(it, np.ndarray):
            memories.append(Memory(np.ascontiguousarray(it).reshape(-1).view(np.uint8).data))
        elif not it.is_cpu:
            folded[it.device] += fold(it)
        elif it.is_contiguous() and not (it.is_conj() or it.is_neg()):
            memories.append(Memory.of_tensor(it))
        else:
            memories.append(Memory(raw(it).data))
    memories += [Memory(raw(torch.cat(it)).data) for it in folded.values()]
    return digest(memories) >> 128 - _BITS, size


class _Reader(Inspector):
    """Looks into the objects that save themselves as a snapshot does, but pickles nothing large."""

    def __init__(self, seal: Seal, step: int, slices: int) -> None:
        super().__init__(seal.inspector.ignored, seal.state, is_inside=True)
        self.seal, self.cut = seal, (step % slices, None, slices)
        self.size, self.counter = 0, count()

    def read(self, others: list[Any]) -> Views:
        seal, selves = self.seal, self.seal.state.roots() | {"<optimizers>": others}
        views = [(k, it, self.parts(it)) for k, it in selves.items() if id(it) not in seal.ignored]
        roots = {path_of(path, k): x for path, _, parts in views for k, x in parts.items()}
        views += walk({"<generators>": chance.generators()}, {}, self, ())
        seen: Any = collections.ChainMap({}, seal.seen)
        return views + walk(roots, seen, self, seal.names)

    def _parts(self, it: Any) -> dict[Any, Any]:
        is_shut = loaders.is_loader(it) or loaders.is_iterator(it) or isinstance(it, _SHUT)
        if is_shut or next(self.counter) > _MOST_OBJECTS:
            return {}
        if isinstance(it, Module):
            return dict(chain(it.named_parameters(), it.named_buffers()))
        if not isinstance(it, _CONTAINERS) or len(it) <= _FEW:
            # Python refuses to write a very large number in decimals.
            parts = super()._parts(it).items()
            return {k: hex(x) if type(x) is int and abs(x) >> 999 else x for k, x in parts}
        if isinstance(it, set | frozenset):
            return {"<length>": len(it)}
        members = self._some(it.values() if isinstance(it, dict) else it)
        if not isinstance(it, dict) and {int, float, str}.issuperset(map(type, members)):
            self.size += _NUMBER_BYTES * (len(members) - _LAST_MEMBERS)
            return {"<data>": digest([Memory(marshal.dumps(members, 2))]), "<length>": len(it)}
        self.size += _MEMBER_BYTES * (len(members) - _LAST_MEMBERS)
        keys = self._some(it if isinstance(it, dict) else range(len(it)))
        named = keys if all(map(is_value, keys)) else range(len(keys))
        return dict(zip(named, members, strict=True)) | {"<length>": len(it)}

    def _native_parts(self, it: Any, kind: Any) -> dict[Any, Any]:
        is_small = isinstance(it, (*_CONTAINERS, *chance.GENERATORS))
        return super()._native_parts(it, kind) if is_small else {}

    def _some(self, members: Any) -> list[Any]:
        last = islice(reversed(members), _LAST_MEMBERS)
        is_quick = isinstance(members, list | range)
        return [*last, *(members[slice(*self.cut)] if is_quick else islice(members, *self.cut))]


def fold(tensor: torch.Tensor) -> list[torch.Tensor]:
    """The bytes of the sums of its rows and of its columns, so that only those leave its GPU.

    They are sums of the elements' bits as integers, which wrap, and so are alike in any order.
    """
    plain = tensor.detach().resolve_conj().resolve_neg()
    plain = torch.view_as_real(plain) if plain.is_complex() else plain
    words = plain.view(kind := _INTEGERS[plain.element_size()]).contiguous()
    words = words.as_strided((words.numel(),), (1,))
    whole = len(words) // _WIDTH * _WIDTH
    rows = words[:whole].view(-1, _WIDTH)
    sums = [rows.sum(axis, dtype=kind) for axis in (0, 1)] if whole else []
    return [it.view(torch.uint8) for it in (*sums, words[whole:]) if len(it)]


def _dense(found: list[Any]) -> Iterator[Any]:
    """The arrays and tensors that have these ones' bytes."""
    for it in found:
        if type(it) is np.ndarray:
            yield from () if it.dtype.hasobject else [it]
        elif isinstance(it, torch.Tensor):
            it = local(it)
            if it.is_sparse:
                yield from (it._indices(), it._values())
            elif type(it) not in _PLAIN and hasattr(it, "__tensor_flatten__"):
                yield from _dense([getattr(it, name) for name in it.__tensor_flatten__()[0]])
            elif it.layout == torch.strided and not it.is_nested and it.data_ptr():
                yield it


def _slice(it: Any, step: int, slices: int) -> Any:
    if isinstance(it, torch.Tensor):
        it = it.detach().view(-1) if it.is_contiguous() else it.detach()
    return it[len(it) * (at := step % slices) // slices : len(it) * (at + 1) // slices]
