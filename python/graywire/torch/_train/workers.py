"""Brings back the random generators of a `StatefulDataLoader`'s workers, which augment its rows.

A worker tells its state with each batch. Its generators travel with that, and are kept out of the
loader's own `state_dict`, so that the script's checkpoints stay as a plain loop writes them.
"""

import functools
import sys
from typing import Any

import torch

from graywire.torch._train import chance

#: A key of a worker's messages, and an attribute of the objects that take them.
GENERATORS = "<workers' generators>"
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
    loader.worker_init_fn = functools.partial(_start, prepare, states)
    try:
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


def _start(prepare: Any, states: list[bytes] | None, number: int) -> None:
    """Runs in the worker's process."""
    if prepare:
        prepare(number)
    module: Any = sys.modules[_WORKER]
    worker: Any = torch.utils.data.get_worker_info()
    describe = module._make_state_dict
    if states and states[number]:
        chance.impose([worker.dataset], states[number])
    module._make_state_dict = lambda *it: (
        describe(*it) | {GENERATORS: chance.note([worker.dataset])}
    )
    around(module._IncrementalWorkerState, "generate_delta", _pass_on)


def _pass_on(holder: Any, shorten: Any, message: dict[str, Any]) -> Any:
    return shorten(holder, message) | {GENERATORS: message[GENERATORS]}
