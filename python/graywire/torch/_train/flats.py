"""A step may move parameters into one flat tensor, as `vector_to_parameters` does. A load does so too.

A kernel may round by where its input begins, so each comes to the place that it had.
"""

import collections
import itertools
from collections.abc import Container

import torch

#: For each memory, its tensors' numbers and where they begin.
Flats = list[dict[int, int]]


def find(tensors: list[torch.Tensor], excluded: Container[int]) -> Flats:
    """Those in which tensors lie side by side, unless one of their ids is ``excluded``."""
    groups = collections.defaultdict(list)
    for at, it in enumerate(tensors):
        if type(it) in (torch.Tensor, torch.nn.Parameter) and not it.is_sparse and it.numel():
            groups[it.untyped_storage().data_ptr()].append((int(it.storage_offset()), at, it))
    return [
        {at: offset for offset, at, _ in group}
        for group in groups.values()
        if len(group) > 1 and len({it.dtype for _, _, it in group}) == 1
        if all(it.is_contiguous() and id(it) not in excluded for _, _, it in group)
        if all(a + it.numel() <= b for (a, _, it), (b, _, _) in itertools.pairwise(sorted(group)))
    ]


def make(tensors: list[torch.Tensor], flats: Flats, spared: Container[int]) -> None:
    """Their values are lost."""
    for flat in flats:
        if not any(id(tensors[at]) in spared for at in flat):
            size = max(offset + tensors[at].numel() for at, offset in flat.items())
            memory = tensors[min(flat)].detach().new_empty(size)
            for it, offset in zip(map(tensors.__getitem__, flat), flat.values(), strict=True):
                it.data = memory.as_strided(it.shape, it.stride(), offset)
