"""Brings back the random generators of a `StatefulDataLoader`'s workers, which augment its rows.

A worker tells its state with each batch. Its generators travel with that, and are kept out of the
loader's own `state_dict`, so that the script's checkpoints stay as a plain loop writes them.
"""

import functools
import gc
import itertools
import logging
import sys
import types
from typing import Any

import torch

from graywire.torch._train import chance, conditions
from graywire.torch._train.callbacks import is_foreign, words_in

#: A key of a worker's messages, and an attribute of the objects that take them.
GENERATORS = "<workers' generators>"
#: An iterator's attribute, and a loader's during a load: the declared values that workers inherited.
INHERITED = "<inherited>"
#: A longer container holds rows, and is not searched for generators beyond this.
_MOST_PARTS = 1024
_MOST_OBJECTS = 20_000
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
    states, prepare = vars(loader).pop(GENERATORS, None), loader.worker_init_fn
    # The workers of a stream that has no state go through it again from its start.
    if not checkpoint or (loader._dataset_kind and not hasattr(loader.dataset, "state_dict")):
        states = None
    saved = checkpoint["_snapshot"]["_worker_snapshots"].values() if checkpoint else ()
    ends = {it["worker_id"]: it for it in saved if has_ended(it)}
    loader.worker_init_fn = functools.partial(_start, prepare, loader.collate_fn, states, ends)
    try:
        with conditions.earlier_inputs(loader, vars(loader).pop(INHERITED, None)):
            vars(iterator)[INHERITED] = conditions.note_inputs(loader)
            start(iterator, loader, checkpoint)
    finally:
        loader.worker_init_fn = prepare


def _take(holder: Any, take: Any, message: Any) -> None:
    take(holder, message)
    vars(holder)[GENERATORS] = message and message.get(GENERATORS)


def _gather(iterator: Any, update: Any, *arguments: Any, **options: Any) -> None:
    update(iterator, *arguments, **options)
    vars(iterator)[GENERATORS] = [
        vars(it).get(GENERATORS) for it in iterator._worker_snapshots.values()
    ]


def _start(
    prepare: Any, collate: Any, states: list[bytes] | None, ends: dict[int, Any], number: int
) -> None:
    """Runs in the worker's process."""
    if prepare:
        prepare(number)
    module: Any = sys.modules[_WORKER]
    worker: Any = torch.utils.data.get_worker_info()
    describe = module._make_state_dict
    holders = [worker.dataset, *_generators_in([worker.dataset, collate])]
    if states and states[number]:
        chance.impose(holders, states[number])

    def tell(number: int, kind: Any, fetcher: Any, dataset: Any) -> Any:
        if end := ends.pop(number, None):
            noted = chance.note(holders)
            _end(fetcher, end)
            chance.impose(holders, noted)
        return describe(number, kind, fetcher, dataset) | {GENERATORS: chance.note(holders)}

    module._make_state_dict = tell
    around(module._IncrementalWorkerState, "generate_delta", _pass_on)


def has_ended(saved: Any) -> bool:
    """Whether a worker has come to the end of a stream that saves its place."""
    if not (fetcher := saved and saved["fetcher_state"]) or not fetcher["fetcher_ended"]:
        return False
    return saved["dataset_state"] is not None or fetcher["dataset_iter_state"] is not None


def _end(fetcher: Any, saved: Any) -> None:
    """torchdata would read on, and a stream that has gone back to its start would give all again."""
    fetcher.ended = True
    # A stream may use what it has loaded only when it is read, which must not be in the next epoch.
    for _ in itertools.islice(fetcher.dataset_iter, 1):
        if saved["dataset_state"] is not None:
            fetcher.dataset.load_state_dict(saved["dataset_state"])
        if (its := saved["fetcher_state"]["dataset_iter_state"]) is not None:
            fetcher.dataset_iter.load_state_dict(its)


def _generators_in(queue: list[Any]) -> list[Any]:
    """Those of inner data sets and of transforms too, and the globals that their code names."""
    seen, found = set(map(id, chance.GLOBAL)), []
    for it in itertools.islice(queue, _MOST_OBJECTS):
        if id(it) not in seen:
            seen.add(id(it))
            if type(it) in chance.GENERATORS:
                found.append(it)
            elif len(queue) < _MOST_OBJECTS:
                queue += (
                    x for x in _parts(it) if not isinstance(x, int | float | str | torch.Tensor)
                )
    return found


def _parts(it: Any) -> list[Any]:
    kind = type(it)
    if issubclass(kind, dict | list | tuple):
        return [*itertools.islice(it.values() if issubclass(kind, dict) else it, _MOST_PARTS)]
    if issubclass(kind, type):
        return [*vars(it).values(), *it.__bases__] if is_foreign(it) else []
    if kind is types.FunctionType:
        names = sorted(words_in(it.__code__)) if is_foreign(it) else ()
        own = *gc.get_referents(*it.__closure__ or ()), it.__defaults__, it.__kwdefaults__
        return [*own, *map(it.__globals__.get, names)]
    if kind is types.BuiltinMethodType:
        return [it.__self__]
    if kind in (functools.partial, types.MethodType) or vars(kind).get("__slots__"):
        return gc.get_referents(it)
    is_open = kind.__dictoffset__ and not issubclass(kind, types.ModuleType | logging.Logger)
    return [*getattr(it, "__dict__", {}).values(), kind] if is_open else []


def _pass_on(holder: Any, shorten: Any, message: dict[str, Any]) -> Any:
    return shorten(holder, message) | {GENERATORS: message[GENERATORS]}
