"""Tells each loader which declared values its samplers, streams and workers can reach."""

from typing import Any

import numpy as np
import torch

from graywire.torch._train import chance, conditions, containers, loaders
from graywire.torch._train.images import Images
from graywire.torch._train.paths import Views, reach
from graywire.torch._train.seal import Seal
from graywire.torch._train.state import numbered

_KINDS = "layers", "optimizers", "own", "shared"


def feed_loaders(seal: Seal, inside: Views, views: Views) -> None:
    """``inside`` is what the objects that save themselves hold. It is among the ``views``."""
    assert seal.outer
    if not (fed := (state := seal.state).named["loaders"].values()):
        return
    declared = [it for _, it in sorted(state.objects.items())]
    tensors = state.named["shared"] | state.named["own"]
    known = declared + [tensors[it] for it in sorted(tensors)]
    plain = [it for it in declared if _is_plain(it)]
    apart = {*map(id, (*plain, *fed))}
    savers = [it for it in state.selves.values() if id(it) not in apart]
    inner = {id(it) for _, it, _ in reach(savers, [x for x in inside if id(x[1]) not in apart])}
    outside = [it for it in views if id(it[1]) not in inner]
    constants = numbered(it[:2] for it in seal.outer.made + seal.made if type(it[1]) is not tuple)
    ignored = apart | seal.unwatched() | seal.names
    # Parameters come last, since an image may have no room for them.
    candidates = [
        pair
        for part in ([it[:2] for it in inside], *(state.named[it].items() for it in _KINDS))
        for pair in sorted(part, key=lambda it: it[0])
    ]
    for loader in fed:
        held = _held(loader, views) - seal.outer.seen.keys()
        # A data set may hold a part of such an object, and not the object.
        wanted = held & {*map(id, savers), *state.saved} | inner & _held(loader, outside)
        wanted -= set(map(id, conditions.holders(loader))) - inner
        roots = [it for it in candidates if id(it[1]) in wanted and id(it[1]) not in apart]
        if (objects := [it for it in plain if id(it) in held]) or roots:
            generators = [it for it in declared if id(it) in held and type(it) in chance.GENERATORS]
            images = Images(roots, constants, state.saved, ignored)
            loaders.feed(loader, conditions.Inputs(objects, generators, images, known))


def _held(loader: Any, views: Views) -> set[int]:
    return {id(it) for _, _, parts in reach([loader], views) for it in parts.values()}


def _is_plain(it: Any) -> bool:
    if type(it) is torch.Tensor:
        # Workers see shared memory as it is now.
        return it.is_cuda or not it.is_shared()
    return isinstance(it, np.ndarray) or containers.is_container(it)
