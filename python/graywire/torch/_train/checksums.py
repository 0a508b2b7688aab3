"""A digest of the state that is cheap enough to take after every step.

It asks no object for its `state_dict`, which may be slow, make collective calls or change the
object. A state that is too large is digested in slices, of which each step takes the next.
"""

import collections
import itertools
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch.nn import Module
from torch.optim import Optimizer

from graywire._native import Memory, digest
from graywire.torch._train import containers
from graywire.torch._train.callbacks import is_foreign
from graywire.torch._train.conditions import saves_itself
from graywire.torch._train.packing import local, raw
from graywire.torch._train.parts import is_value
from graywire.torch._train.paths import path_of
from graywire.torch._train.seal import Seal

#: A tensor of up to so many bytes is never cut into slices.
_SMALL = 2**14
#: An optimizer's state has this many times as many slices. It is twice the weights' size, and
#: whatever changes it changes them too, unless that is rounded away.
_MOMENT_SLICES = 16
#: A longer container is taken for a log, of which only the last members count.
_MOST_MEMBERS, _LAST_MEMBERS = 2**10, 2**5
#: The search of containers ends after so many objects, or so many values.
_MOST_VALUES = 2**13
#: On a GPU a tensor is folded into rows of this many elements.
_WIDTH = 2**12
#: Of a digest. Those of half a million ranks can be summed in 64.
_BITS = 44
_INTEGERS = {1: torch.uint8, 2: torch.int16, 4: torch.int32, 8: torch.int64}
_PLAIN = torch.Tensor, torch.nn.Parameter


def checksum(seal: Seal, step: int, slices: int) -> tuple[int, int]:
    """Returns the digest, and the bytes of the weights' and declared arrays' slices in it."""
    state, values = seal.state, list(itertools.islice(_values(seal), _MOST_VALUES))
    arrays = [it for it in values if not is_value(it)]
    weights = [*state.tensors, *(it.grad for it in state.tensors if it.is_leaf), *arrays]
    tables = (x for it in state.optimizers for x in it.state.values() if isinstance(x, dict))
    moments = [it for table in tables for it in table.values()]
    chosen = [_slice(it, step, slices) for it in _dense(weights)]
    size = sum(it.nbytes for it in chosen)
    chosen += [_slice(it, step, slices * _MOMENT_SLICES) for it in _dense(moments)]
    folded = collections.defaultdict[torch.device, list[torch.Tensor]](list)
    # Python refuses to write a very large number in decimals.
    plain = [hex(it) if type(it) is int else it for it in values if is_value(it)]
    memories = [Memory(repr(plain).encode())]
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
    if slices == 1 or it.nbytes <= _SMALL:
        return it
    if isinstance(it, torch.Tensor):
        it = it.detach().view(-1) if it.is_contiguous() else it.detach()
    return it[len(it) * (at := step % slices) // slices : len(it) * (at + 1) // slices]


def _values(seal: Seal) -> Iterator[Any]:
    """What declared containers hold, and the tensors in the script's objects that save themselves."""
    selves = {k: it for k, it in seal.state.selves.items() if not isinstance(it, Module)}
    queue = [(name, it, containers.is_container(it)) for name, it in selves.items()]
    seen = set(map(id, selves.values()))
    for path, it, is_whole in queue:
        yield from [it] if isinstance(it, torch.Tensor | np.ndarray) else ()
        for key, part in _members(it):
            yield from filter(is_value, (key, part)) if is_whole else ()
            is_old = is_value(part) or id(part) in seen or id(part) in seal.seen
            if not (is_old or len(queue) > _MOST_VALUES or path_of(path, key) in seal.names):
                seen |= set() if type(part) is tuple else {id(part)}
                queue.append((path_of(path, key), part, is_whole))


def _members(it: Any) -> Any:
    if isinstance(it, dict | list | tuple | collections.deque):
        places = zip(reversed(range(len(it))), reversed(it), strict=False)
        pairs = reversed(it.items()) if isinstance(it, dict) else places
        return itertools.islice(pairs, _LAST_MEMBERS if len(it) > _MOST_MEMBERS else None)
    if isinstance(it, Module):
        return itertools.chain(it.named_parameters(), it.named_buffers())
    if isinstance(it, type | Optimizer | torch.utils.data.DataLoader):
        return ()
    if containers.is_container(it):
        return _members(containers.state_of(it))
    return _members(getattr(it, "__dict__", ()) if is_foreign(it) and saves_itself(it) else ())
