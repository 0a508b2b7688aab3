"""Saves and loads torchdata's `StatefulDataLoader`, which need not be installed.

For most samplers, torchdata saves only a count, and a load skips that far in an order that it draws
anew. So the generators and epochs from which each order was drawn are noted here as it is drawn.
"""

import contextlib
import functools
import gc
import importlib
import itertools
import operator
import sys
import types
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import torch

from graywire.torch._train import chance, conditions, frames, reader, streams, workers
from graywire.torch._train.packing import pack
from graywire.torch._train.pieces import name_of

_MODULE = "torchdata.stateful_dataloader.stateful_dataloader"
#: Attributes of an iterator's, and of a loader's during a load.
_DRAW, _REDRAW = "<draw>", "<redraw>"


@dataclass
class _Draw:
    """What an iterator's order was drawn from."""

    #: The conditions when the sampler's iterator was made, and the checkpoint that it was made of.
    made: Any
    checkpoint: Any = None
    #: The conditions before the first batch and the latest that drew something, by their numbers.
    batches: dict[int, Any] = field(default_factory=dict)
    first: int = 0
    #: The declared values when it was made, under -1, and before the first batch.
    inputs: dict[int, Any] = field(default_factory=dict)


def is_loader(it: Any) -> bool:
    return _is_a(it, "StatefulDataLoader")


def is_iterator(it: Any) -> bool:
    return _is_a(it, "_StatefulBaseDataLoaderIter")


def _is_a(it: Any, kind: str) -> bool:
    return any(base.__name__ == kind for base in type(it).__mro__)


def save(loader: Any) -> Any:
    # Asked for its state, a loader that has no iterator would make one.
    position = loader.next_iter_state if loader._iterator is None else steady(loader.state_dict())
    generator = loader.generator and loader.generator.get_state()
    return loader._iterator is not None, position, generator, getattr(loader.sampler, "epoch", None)


def steady(position: Any) -> Any:
    """A stream's workers are sent empty indices. Once one has ended, their count depends on timing."""
    snapshot = position.get("_snapshot", {})
    if not any(map(reader.has_ended, snapshot.get("_worker_snapshots", {}).values())):
        return position
    main = snapshot["_main_snapshot"] | {"_sampler_iter_state": None, "_sampler_iter_yielded": 0}
    return position | {"_snapshot": snapshot | {"_main_snapshot": main}}


def feed(loader: Any, inputs: conditions.Inputs) -> None:
    """What `build` has made of the loader is taken to have read the inputs as `build` left them."""
    vars(loader)[conditions.INPUTS] = inputs
    if (iterator := loader._iterator) is not None and not vars(iterator).get(conditions.INPUTS):
        noted = conditions.note_inputs(loader)
        vars(iterator).update({conditions.INPUTS: inputs, workers.INHERITED: noted})
        streams.feed(iterator, noted)
        if draw := vars(iterator).get(_DRAW):
            draw.inputs = dict.fromkeys([-1, *draw.batches], noted)
            draw.made = conditions.completed(iterator, draw.made)


def save_order(loader: Any) -> Any:
    names = _DRAW, workers.GENERATORS, workers.INHERITED
    draw, states, inherited = (getattr(loader._iterator, it, None) for it in names)
    more = {workers.INHERITED: inherited, streams.PASSES: streams.save(loader._iterator)}
    if use := getattr(loader._iterator, frames.USE, None):
        more[frames.USE] = use.save()
    is_unused = loader._initial_iter_for_state_dict
    return conditions.note(loader), draw and vars(draw), states, is_unused, more


@contextlib.contextmanager
def ordered(loader: Any, order: Any) -> Iterator[None]:
    """The iterator that a load makes in here, be it the script's load, gets the saved one's order."""
    noted, draw, states, is_unused, more = order
    wanted = {_REDRAW: draw and _Draw(**draw), workers.GENERATORS: states} | more
    vars(loader).update(wanted)
    yield
    for name in wanted:
        vars(loader).pop(name, None)
    if loader._iterator is not None:
        _redraw(loader._iterator)
        if use := wanted.get(frames.USE):
            vars(loader._iterator)[frames.USE] = frames.Use(*use)
        loader._initial_iter_for_state_dict = is_unused
    conditions.impose(loader, noted)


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
        key = "<order>" if len(draw.batches) < conditions.MOST_NOTES else "<long order>"
        parts[key] = name_of(pack(_variables(order, is_whole=True)))
    if not iterator._finished and (use := vars(iterator).get(frames.USE)) and use.states:
        parts[frames.USE] = name_of(pack(use.states))
    rows = getattr(getattr(iterator, "_dataset_fetcher", None), "dataset_iter", None)
    if not (
        iterator._finished
        or conditions.saves_itself(rows)
        or conditions.saves_itself(iterator._dataset)
    ):
        parts["<stream>"] = name_of(pack(_variables(rows, is_whole=False)))
        if streams.is_long(iterator):
            parts["<long order>"] = name_of(pack(_variables(rows, is_whole=True)))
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


def _is_drawn_anew(it: Any) -> bool:
    """A sampler of the script's that saves itself is left to do so."""
    own = (x for x in conditions.chain(it) if not _is_a(x, "StatefulDistributedSampler"))
    last = type(conditions.chain(it)[-1])
    is_torchdatas = last.__name__ == "RandomSampler" and last.__module__.startswith("torchdata.")
    return not (it._dataset_kind or is_torchdatas or any(map(conditions.saves_itself, own)))


def _redraw(iterator: Any) -> None:
    """In a load, draws the order that the saved iterator had, and goes to its place in that."""
    if not (draw := vars(iterator).pop(_REDRAW, None)):
        return
    conditions.impose(iterator, draw.made)
    with conditions.earlier_inputs(iterator, draw.inputs.get(-1)):
        order, skipped = iter(iterator._index_sampler), draw.first
        if draw.checkpoint is not None:
            order.load_state_dict(draw.checkpoint)
            skipped = 0
    order = itertools.islice(order, skipped, None) if skipped else order
    with conditions.keeping_inputs(iterator):
        for number in range(draw.first, iterator._sampler_iter_yielded):
            if number in draw.batches:
                conditions.impose(iterator, draw.batches[number])
            with conditions.earlier_inputs(iterator, draw.inputs.get(number)):
                next(order)
    iterator._sampler_iter, vars(iterator)[_DRAW] = order, draw


@functools.cache
def _watch(module: Any) -> None:
    base = module._StatefulBaseDataLoaderIter
    workers.watch(module)
    streams.watch(module)
    workers.around(base, "__init__", _begin)
    workers.around(base, "_reset", _begin)
    workers.around(base, "_next_index", _next_index)
    workers.around(module._StatefulSingleProcessDataLoaderIter, "load_state_dict", _resume)
    workers.around(module._StatefulMultiProcessingDataLoaderIter, "_restore_main_state", _resume)


def watch() -> None:
    """From now on, iterators note what their orders are drawn from."""
    # `build` may import it, and make an iterator at once. One that is broken may be of no use here.
    with contextlib.suppress(Exception):
        importlib.import_module(_MODULE)
    if module := sys.modules.get(_MODULE):
        _watch(module)


def _begin(iterator: Any, begin: Any, loader: Any, *arguments: Any, **options: Any) -> None:
    if redraw := vars(loader).pop(_REDRAW, None):
        vars(iterator)[_REDRAW] = redraw
    vars(iterator)[conditions.INPUTS] = vars(loader).get(conditions.INPUTS)
    if _is_drawn_anew(loader):
        inputs = {-1: conditions.note_inputs(loader)}
        vars(iterator)[_DRAW] = _Draw(conditions.note(loader), inputs=inputs)
    begin(iterator, loader, *arguments, **options)


def _resume(iterator: Any, resume: Any, state_dict: Any) -> None:
    if _DRAW in vars(iterator):
        checkpoint, first = state_dict["_sampler_iter_state"], state_dict["_sampler_iter_yielded"]
        inputs = {-1: conditions.note_inputs(iterator)}
        vars(iterator)[_DRAW] = _Draw(conditions.note(iterator), checkpoint, {}, first, inputs)
    resume(iterator, state_dict)


def _next_index(iterator: Any, next_index: Any) -> Any:
    _redraw(iterator)
    if not (draw := vars(iterator).get(_DRAW)):
        return next_index(iterator)
    if (number := iterator._sampler_iter_yielded) in draw.batches:
        # A load is drawing again what the saved iterator had drawn ahead for its workers.
        conditions.impose(iterator, draw.batches[number])
    if number == draw.first and number not in draw.inputs:
        draw.inputs[number] = conditions.note_inputs(iterator)
    before = conditions.note(iterator)
    index = next_index(iterator)
    if number == draw.first or before[0] != conditions.note(iterator)[0]:
        draw.batches[number] = before
        conditions.thin(draw.batches)
    return index
