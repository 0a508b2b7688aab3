"""Saves and loads torchdata's `StatefulDataLoader`, which need not be installed.

For most samplers, torchdata saves only a count, and a load skips that far in an order that it draws
anew. So the generators and epochs from which each order was drawn are noted here as it is drawn.
"""

import contextlib
import functools
import gc
import itertools
import operator
import sys
import types
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch
from torch.utils.data import Sampler

from graywire.torch._train import chance, workers
from graywire.torch._train.packing import pack
from graywire.torch._train.pieces import name_of

_MODULE = "torchdata.stateful_dataloader.stateful_dataloader"
#: Attributes of an iterator's, and of a loader's during a load.
_DRAW, _REDRAW = "<draw>", "<redraw>"
#: Each takes about 10 kB. Past this, a redraw may end elsewhere, which `order_of` then shows.
_MOST_NOTES = 1024


@dataclass
class _Draw:
    """What an iterator's order was drawn from."""

    #: The conditions when the sampler's iterator was made, and the checkpoint that it was made of.
    made: Any
    checkpoint: Any = None
    #: The conditions before the first batch and the latest that drew something, by their numbers.
    batches: dict[int, Any] = field(default_factory=dict)
    first: int = 0


def is_loader(it: Any) -> bool:
    return _is_a(it, "StatefulDataLoader")


def is_iterator(it: Any) -> bool:
    return _is_a(it, "_StatefulBaseDataLoaderIter")


def _is_a(it: Any, kind: str) -> bool:
    return any(base.__name__ == kind for base in type(it).__mro__)


def samplers(it: Any) -> list[Any]:
    """Those of a loader or an iterator, and those that they are made of."""
    found = {id(x): x for x in _chain(it)}
    for sampler in (queue := list(found.values())):
        for held in getattr(sampler, "__dict__", {}).values():
            parts = (
                held.values()
                if type(held) is dict
                else held
                if type(held) in (list, tuple)
                else [held]
            )
            for part in itertools.takewhile(lambda x: isinstance(x, Sampler), parts):
                queue += [found.setdefault(id(part), part)] if id(part) not in found else []
    return queue


def _chain(it: Any) -> list[Any]:
    """The samplers that torchdata knows of, from the outermost in."""
    found = [it._index_sampler]
    while (inner := getattr(found[-1], "sampler", None)) is not None and len(found) < 8:
        found.append(inner)
    return found


def save(loader: Any) -> Any:
    # Asked for its state, a loader that has no iterator would make one.
    position = loader.next_iter_state if loader._iterator is None else loader.state_dict()
    generator = loader.generator and loader.generator.get_state()
    return loader._iterator is not None, position, generator, getattr(loader.sampler, "epoch", None)


def save_order(loader: Any) -> Any:
    draw, states = (getattr(loader._iterator, it, None) for it in (_DRAW, workers.GENERATORS))
    return _conditions(loader), draw and vars(draw), states, loader._initial_iter_for_state_dict


@contextlib.contextmanager
def ordered(loader: Any, order: Any) -> Iterator[None]:
    """The iterator that a load makes in here, be it the script's load, gets the saved one's order."""
    conditions, draw, states, is_unused = order
    vars(loader).update({_REDRAW: draw and _Draw(**draw), workers.GENERATORS: states})
    yield
    vars(loader).pop(_REDRAW, None), vars(loader).pop(workers.GENERATORS, None)
    if loader._iterator is not None:
        _redraw(loader._iterator)
        loader._initial_iter_for_state_dict = is_unused
    _impose(loader, conditions)


def load(loader: Any, has_iterator: bool, position: Any, generator: Any, epoch: Any) -> None:
    """torchdata loads into the next iterator, but the script may hold the one that `build` made."""
    held, is_redrawn = loader._iterator, vars(loader).get(_REDRAW)
    if epoch is not None:
        loader.sampler.epoch = epoch
    loader._iterator, loader.next_iter_state = None, position
    if has_iterator:
        loader.next_iter_state = None
        loader.load_state_dict(position)
        loader._iterator = loaded = loader._get_iterator()
        # A distributed sampler would skip ahead only at its next use, which may be in a new epoch.
        if not is_redrawn and (drawn := getattr(loader.sampler, "next_yielded", None)) is not None:
            if drawn and loaded._sampler_iter_yielded:
                loader.sampler.next_yielded = drawn - 1
                next(getattr(loaded._sampler_iter, "sampler_iter", loaded._sampler_iter))
            else:
                loader.sampler.next_yielded, loader.sampler.yielded = None, drawn
        if held is not None:
            held.__dict__, loaded.__dict__, loader._iterator = vars(loaded), vars(held), held
    if generator is not None:
        loader.generator.set_state(generator)


def order_of(iterator: Any) -> dict[str, str]:
    """Digests of the variables in which its sampler and its stream keep what is yet to come."""
    parts, is_spent, draw = {}, False, vars(iterator).get(_DRAW)
    with contextlib.suppress(TypeError):
        is_spent = iterator._sampler_iter_yielded >= len(iterator._index_sampler)
    if draw and not is_spent:
        order = getattr(iterator._sampler_iter, "sampler_iter", iterator._sampler_iter)
        # Under another name, the load is rehearsed again.
        key = "<order>" if len(draw.batches) < _MOST_NOTES else "<long order>"
        parts[key] = name_of(pack(_variables(order, is_whole=True)))
    rows = getattr(getattr(iterator, "_dataset_fetcher", None), "dataset_iter", None)
    if not (iterator._finished or _saves_itself(rows) or _saves_itself(iterator._dataset)):
        parts["<stream>"] = name_of(pack(_variables(rows, is_whole=False)))
    return parts


def _variables(it: Any, is_whole: bool, depth: int = 12) -> list[Any]:
    """Unless ``is_whole``, this leaves out what may be the last row, which is spent."""
    kind = type(it)
    if kind in (int, str, range) or isinstance(it, torch.Tensor | np.ndarray | np.integer):
        return [it] if is_whole else []
    if kind in chance.GENERATORS:
        return [chance.state_of(it)] if is_whole and it not in chance.GLOBAL else []
    if kind in (list, tuple) and set(map(type, it)) <= {int, str}:
        return [repr(it)]
    is_native = kind.__module__ in ("builtins", "itertools", "collections")
    is_holder = kind in (list, tuple, types.FrameType) or (kind is dict and "__name__" not in it)
    if not depth or not (is_holder or (is_native and isinstance(it, Iterator))):
        return []
    parts = (x for x in gc.get_referents(it) if not kind is type(x) is types.FrameType)
    if kind is types.GeneratorType:
        # A spent generator still has its names, where a spent `islice` has let go of it.
        parts = (x for x in parts if x is not it.__name__ and x is not it.__qualname__)
    left = [operator.length_hint(it)] if is_whole and hasattr(it, "__length_hint__") else []
    return left + [found for part in parts for found in _variables(part, is_whole, depth - 1)]


def _saves_itself(it: Any) -> bool:
    return hasattr(it, "state_dict") and hasattr(it, "load_state_dict")


def counts(sampler: Any) -> list[str]:
    """The attributes of a sampler's that are saved with its loader."""
    names = ("epoch", "yielded", "next_yielded") if hasattr(sampler, "set_epoch") else ()
    return [it for it in names if it in getattr(sampler, "__dict__", ())]


def _conditions(it: Any) -> Any:
    return chance.note(samplers(it)), [{k: vars(x)[k] for k in counts(x)} for x in samplers(it)]


def _impose(it: Any, conditions: Any) -> None:
    chance.impose(samplers(it), conditions[0])
    for sampler, its in zip(samplers(it), conditions[1], strict=True):
        if its:
            vars(sampler).update(its)


def _is_drawn_anew(it: Any) -> bool:
    """A sampler of the script's that saves itself is left to do so."""
    own = (x for x in _chain(it) if not _is_a(x, "StatefulDistributedSampler"))
    last = type(_chain(it)[-1])
    is_torchdatas = last.__name__ == "RandomSampler" and last.__module__.startswith("torchdata.")
    return not (it._dataset_kind or is_torchdatas or any(map(_saves_itself, own)))


def _redraw(iterator: Any) -> None:
    """In a load, draws the order that the saved iterator had, and goes to its place in that."""
    if not (draw := vars(iterator).pop(_REDRAW, None)):
        return
    _impose(iterator, draw.made)
    order = iter(iterator._index_sampler)
    skipped = draw.first
    if draw.checkpoint is not None:
        order.load_state_dict(draw.checkpoint)
        skipped = 0
    order = itertools.islice(order, skipped, None) if skipped else order
    for number in range(draw.first, iterator._sampler_iter_yielded):
        if number in draw.batches:
            _impose(iterator, draw.batches[number])
        next(order)
    iterator._sampler_iter, vars(iterator)[_DRAW] = order, draw


@functools.cache
def _watch(module: Any) -> None:
    base = module._StatefulBaseDataLoaderIter
    workers.watch(module)
    workers.around(base, "__init__", _begin)
    workers.around(base, "_reset", _begin)
    workers.around(base, "_next_index", _next_index)
    workers.around(module._StatefulSingleProcessDataLoaderIter, "load_state_dict", _resume)
    workers.around(module._StatefulMultiProcessingDataLoaderIter, "_restore_main_state", _resume)


def watch() -> None:
    """From now on, iterators note what their orders are drawn from."""
    if module := sys.modules.get(_MODULE):
        _watch(module)


def _begin(iterator: Any, begin: Any, loader: Any, *arguments: Any, **options: Any) -> None:
    if redraw := vars(loader).pop(_REDRAW, None):
        vars(iterator)[_REDRAW] = redraw
    if _is_drawn_anew(loader):
        vars(iterator)[_DRAW] = _Draw(_conditions(loader))
    begin(iterator, loader, *arguments, **options)


def _resume(iterator: Any, resume: Any, state_dict: Any) -> None:
    if _DRAW in vars(iterator):
        checkpoint, first = state_dict["_sampler_iter_state"], state_dict["_sampler_iter_yielded"]
        vars(iterator)[_DRAW] = _Draw(_conditions(iterator), checkpoint, first=first)
    resume(iterator, state_dict)


def _next_index(iterator: Any, next_index: Any) -> Any:
    _redraw(iterator)
    if not (draw := vars(iterator).get(_DRAW)):
        return next_index(iterator)
    if (number := iterator._sampler_iter_yielded) in draw.batches:
        # A load is drawing again what the saved iterator had drawn ahead for its workers.
        _impose(iterator, draw.batches[number])
    before = _conditions(iterator)
    index = next_index(iterator)
    if number == draw.first or before[0] != _conditions(iterator)[0]:
        draw.batches[number] = before
        if len(draw.batches) > _MOST_NOTES:
            del draw.batches[list(draw.batches)[1]]
    return index
