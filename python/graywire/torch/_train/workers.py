"""Brings back the random generators of a `StatefulDataLoader`'s workers, which augment its rows.

A worker tells its state with each batch. Its generators travel with that, and are kept out of the
loader's own `state_dict`, so that the script's checkpoints stay as a plain loop writes them.
"""

import functools
import multiprocessing.queues
import sys
import weakref
from typing import Any

import torch

from graywire.torch._train import conditions
from graywire.torch._train.reader import Place, Reader, saves_its_place

#: A key of a worker's messages, and an attribute of the objects that take them.
GENERATORS = "<workers' generators>"
#: An iterator's attribute, and a loader's during a load: the declared values that workers inherited.
INHERITED = "<inherited>"
_WORKER = "torchdata.stateful_dataloader.worker"


def around(kind: type, name: str, wrapper: Any) -> None:
    """The wrapper is given the object, the method that it replaces, and the call's arguments."""
    setattr(kind, name, functools.partialmethod(wrapper, getattr(kind, name)))


def watch(module: Any) -> None:
    around(module._StatefulMultiProcessingDataLoaderIter, "__init__", _start_all)
    around(module._StatefulMultiProcessingDataLoaderIter, "_update_snapshot", _gather)
    around(module._IncrementalWorkerState, "__init__", _take)
    around(module._IncrementalWorkerState, "apply_delta", _take)


def _start_all(iterator: Any, start: Any, loader: Any, checkpoint: Any) -> None:
    places, prepare = vars(loader).pop(GENERATORS, None), loader.worker_init_fn
    saved = checkpoint["_snapshot"]["_worker_snapshots"].values() if checkpoint else ()
    states = {it["worker_id"]: it for it in saved if it}
    # The workers of a stream that has no state go through it again from its start.
    if not states or (loader._dataset_kind and not all(map(saves_its_place, states.values()))):
        places = None
    loader.worker_init_fn = functools.partial(_start, prepare, loader.collate_fn, places, states)
    try:
        with conditions.earlier_inputs(loader, vars(loader).pop(INHERITED, None)):
            vars(iterator)[INHERITED] = conditions.note_inputs(loader)
            start(iterator, loader, checkpoint)
    finally:
        loader.worker_init_fn = prepare
    # An old build is collected as a cycle. Queues that were a part of it would be closed before the
    # iterator could tell its workers to end, and it would wait 5 s for each. So they are held from
    # outside, for as long as this attribute lasts: a load moves the attributes to another iterator.
    weakref.finalize(iterator._workers_done_event, len, iterator._index_queues)


def _take(holder: Any, take: Any, message: Any) -> None:
    place, last = message and message.get(GENERATORS), vars(holder).get(GENERATORS)
    if place and last:
        earlier = last.earlier
        if place.batches != last.batches and message["fetcher_state"]:
            mark = last.batches, holder.get_state(), last.generators, last.variables
            earlier = *earlier[-1:], mark
        place = place._replace(opening=last.opening, earlier=earlier)
    take(holder, message)
    vars(holder)[GENERATORS] = place


def _gather(iterator: Any, update: Any, *arguments: Any, **options: Any) -> None:
    update(iterator, *arguments, **options)
    places = (vars(it).get(GENERATORS) for it in iterator._worker_snapshots.values())
    vars(iterator)[GENERATORS] = [it and tuple(it) for it in places]


def _start(prepare: Any, collate: Any, places: Any, states: dict[int, Any], number: int) -> None:
    """Runs in the worker's process."""
    # With the generators, a few messages fill the pipe, and a rank that was killed never reads them.
    for it in getattr(multiprocessing.current_process(), "_args", ()):
        if isinstance(it, multiprocessing.queues.Queue):
            it.cancel_join_thread()
    if prepare:
        prepare(number)
    module: Any = sys.modules[_WORKER]
    worker: Any = torch.utils.data.get_worker_info()
    kinds: Any = torch.utils.data._DatasetKind
    describe, place = module._make_state_dict, places and places[number]
    reader = Reader(worker.dataset, collate, Place(*place) if place else None, states.get(number))

    def tell(number: int, kind: Any, fetcher: Any, dataset: Any) -> Any:
        state = functools.partial(describe, number, kind, fetcher, dataset)
        reader.resume(fetcher, state)
        return state() | {GENERATORS: reader.tell(fetcher)}

    module._make_state_dict = tell
    kinds.create_fetcher = staticmethod(functools.partial(reader.open, kinds.create_fetcher))
    around(module._IncrementalWorkerState, "generate_delta", _pass_on)


def _pass_on(holder: Any, shorten: Any, message: dict[str, Any]) -> Any:
    return shorten(holder, message) | {GENERATORS: message[GENERATORS]}
