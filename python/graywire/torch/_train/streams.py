"""Brings back a loader's place in an `IterableDataset` that has no `state_dict`.

Such a stream can only be read again from its start. torchdata does that with other random numbers,
and counts the batches twice. So what each pass drew from is noted here, and a load repeats it.
"""

from dataclasses import dataclass, field
from typing import Any

from graywire.torch._train import chance, conditions, frames, workers

#: An attribute of an iterator's, and of a loader's during a load.
PASSES = "<passes>"
_LEFT = "<generators after the last batch>"


@dataclass
class _Pass:
    #: The conditions when it began, and the checkpoint that it began at.
    made: Any
    checkpoint: Any = None
    batches: int = 0
    #: By a batch's number, those of the generators that it drew from which others had used too.
    generators: dict[int, dict[int, bytes]] = field(default_factory=dict)
    #: The declared values when it began, under -1, and before the first batch.
    inputs: dict[int, Any] = field(default_factory=dict)


def save(iterator: Any) -> list[Any]:
    return [vars(it) for it in getattr(iterator, PASSES, ())]


def feed(iterator: Any, noted: Any) -> None:
    for it in getattr(iterator, PASSES, ()):
        it.made, it.inputs = conditions.completed(iterator, it.made), dict.fromkeys([-1, 0], noted)


def is_long(iterator: Any) -> bool:
    return any(len(it.generators) >= conditions.MOST_NOTES for it in getattr(iterator, PASSES, ()))


def watch(module: Any) -> None:
    workers.around(module.StatefulDataLoader, "_get_iterator", _make)
    workers.around(module._StatefulMultiProcessingDataLoaderIter, "_reset", _reset)
    workers.around(module._StatefulBaseDataLoaderIter, "__next__", _next)


def _make(loader: Any, make: Any) -> Any:
    if passes := [_Pass(**it) for it in vars(loader).pop(PASSES, ())]:
        with conditions.keeping_inputs(loader):
            return _repeat(loader, make, passes)
    if not conditions.is_a_bare_stream(loader):
        return make(loader)
    first = _Pass(conditions.note(loader), loader.next_iter_state)
    first.inputs[-1] = conditions.note_inputs(loader)
    iterator = make(loader)
    if not _saves_its_place(iterator):
        vars(iterator)[PASSES] = [first]
    return iterator


def _saves_its_place(iterator: Any) -> bool:
    if fetcher := getattr(iterator, "_dataset_fetcher", None):
        return conditions.saves_itself(fetcher.dataset_iter)
    states = (it.get_state()["fetcher_state"] for it in iterator._worker_snapshots.values())
    return any(it and it["dataset_iter_state"] is not None for it in states)


def _repeat(loader: Any, make: Any, passes: list[_Pass]) -> Any:
    """Persistent workers have drawn in all the passes so far."""
    iterator: Any = None
    for it in passes:
        conditions.impose(loader, it.made)
        loader.next_iter_state = it.checkpoint
        if iterator is None:
            with conditions.earlier_inputs(loader, it.inputs.get(-1)):
                iterator = make(loader)
        else:
            iterator._reset(loader)
        for number in range(it.batches):
            if noted := it.generators.get(number):
                chance.impose_some(conditions.holders(loader), noted)
            with conditions.earlier_inputs(loader, it.inputs.get(number)):
                next(iterator, None)
    vars(iterator)[PASSES] = passes
    return iterator


def _reset(iterator: Any, reset: Any, loader: Any, *arguments: Any, **options: Any) -> None:
    if passes := vars(iterator).get(PASSES):
        passes.append(_Pass(conditions.note(loader)))
    reset(iterator, loader, *arguments, **options)


def _own_source(iterator: Any) -> Any:
    """The iterator of a stream or of a script's sampler that saves itself, if this process runs it."""
    if iterator._dataset_kind:
        return getattr(getattr(iterator, "_dataset_fetcher", None), "dataset_iter", None)
    own = (it for it in conditions.chain(iterator) if conditions.saves_itself(it))
    is_own = any(not type(it).__module__.startswith("torchdata.") for it in own)
    return iterator._sampler_iter if is_own else None


def _next(iterator: Any, take: Any) -> Any:
    if not (passes := vars(iterator).get(PASSES)):
        rows = take(iterator)
        if (source := _own_source(iterator)) is not None:
            vars(iterator).setdefault(frames.USE, frames.Use()).follow(source)
        return rows
    holders, it = conditions.holders(iterator), passes[-1]
    before, left = chance.note_each(holders), vars(iterator).get(_LEFT, {})
    if not it.batches:
        it.inputs[0] = conditions.note_inputs(iterator)
    try:
        return take(iterator)
    finally:
        vars(iterator)[_LEFT] = after = chance.note_each(holders)
        if shared := {at: x for at, x in before.items() if x not in (after.get(at), left.get(at))}:
            it.generators[it.batches] = shared
            conditions.thin(it.generators)
        it.batches += 1
