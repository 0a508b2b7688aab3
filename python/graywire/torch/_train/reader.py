"""Runs in a loader's worker. It tells the worker's generators with each batch, and puts them back.

A data set may make, seed or draw from a generator as it is first read, and does so again in a new
worker. So that worker first reads a batch for nothing, from the generators that the pass began with.
In a stream it then reads the last batch again, and goes on only if that comes out as it did.
"""

import contextlib
import copy
import functools
import gc
import itertools
import logging
import sys
import types
import weakref
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch

from graywire.torch._train import chance, frames
from graywire.torch._train.callbacks import is_foreign, words_in
from graywire.torch._train.packing import pack
from graywire.torch._train.pieces import name_of

#: A longer container holds rows, and is not searched for generators beyond this.
_MOST_PARTS = 1024
_MOST_OBJECTS = 20_000
_INCREMENTS = "torchdata.stateful_dataloader.incremental_state"


#: A count of batches, with torchdata's state and both kinds of generators after those.
Mark = tuple[int, Any, bytes, dict[str, bytes] | None]


class Place(NamedTuple):
    """What a worker has beside the state that torchdata saves."""

    generators: bytes
    #: The batches that it has read in this pass, and the first one's indices.
    batches: int = 0
    first: Any = None
    #: The generators when the pass began. A message leaves them out if the last one had them.
    opening: bytes | None = None
    #: Where a stream was in the two messages before, or the only one.
    earlier: tuple[Mark, ...] = ()
    #: A digest of a stream's last batch, if it has drawn in this pass.
    last: str | None = None
    #: The generators among a stream's local variables.
    variables: dict[str, bytes] | None = None


def saves_its_place(saved: Any) -> bool:
    """Of the state of a stream's worker."""
    parts = saved["dataset_state"], saved["fetcher_state"]["dataset_iter_state"]
    return any(it is not None for it in parts)


def has_ended(saved: Any) -> bool:
    """Whether a worker has come to the end of a stream that saves its place."""
    fetcher = saved and saved["fetcher_state"]
    return bool(fetcher and fetcher["fetcher_ended"]) and saves_its_place(saved)


class Reader:
    def __init__(self, dataset: Any, collate: Any, place: Place | None, saved: Any) -> None:
        """The last two are what is to be loaded, if anything is."""
        self._roots, self._wanted, self._saved = (dataset, collate), place, copy.deepcopy(saved)
        self._search()
        self._place, self._opening = Place(b""), b""
        self._rows: list[Any] = []

    def open(self, make: Any, *arguments: Any) -> Any:
        """Begins a pass, and returns PyTorch's fetcher for it."""
        if arguments[1] is not self._roots[0]:
            # The data set reads through a loader of its own.
            return make(*arguments)
        if place := self._wanted:
            is_read_again = _has_drawn(place) and place.earlier and not has_ended(self._saved)
            chance.impose(self._holders, (is_read_again and place.opening) or place.generators)
            # `__iter__` may shuffle in place, so it must run only once.
            if is_read_again:
                _load_dataset(self._roots[0], place.earlier[0][1])
        self._place, self._rows = Place(b"", opening=chance.note(self._holders)), []
        fetcher = make(*arguments)
        # A cycle would keep the last pass's stream open.
        fetch = functools.partial(type(fetcher).fetch, weakref.proxy(fetcher))
        fetcher.fetch = functools.partial(self._fetch, fetch)
        return fetcher

    def resume(self, fetcher: Any, describe: Any) -> None:
        """Comes once torchdata has loaded its state, which ``describe`` gives."""
        (place, self._wanted), (saved, self._saved) = (self._wanted, None), (self._saved, None)
        if not place:
            # A load of the script's own does what it would in a plain loop.
            return
        if has_ended(saved):
            # torchdata would read on, and a stream that has gone back to its start gives all again.
            # Another may use its load only when it is read, which must not be in the next epoch.
            if list(itertools.islice(fetcher.dataset_iter, 1)):
                _load(fetcher, saved)
            fetcher.ended = True
        elif _has_drawn(place):
            self._read_again(fetcher, describe, place, saved)
            if place.variables:
                frames.impose(fetcher.dataset_iter, place.variables)
        self._search()
        chance.impose(self._holders, place.generators)
        self._place, self._rows = place, []

    def tell(self, fetcher: Any) -> Place:
        told, self._place = self._place, self._place._replace(opening=None, earlier=())
        told = told._replace(generators=chance.note(self._holders))
        rows, self._rows = self._rows, []
        self._opening = told.opening or self._opening
        if rows:
            told = told._replace(variables=frames.note(fetcher.dataset_iter))
            if told.variables or self._opening != told.generators:
                told = told._replace(last=_digest(rows[0]))
        return told

    def _read_again(self, fetcher: Any, describe: Any, place: Place, saved: Any) -> None:
        assert place.opening
        if not saved["fetcher_state"]:
            chance.impose(self._holders, place.opening)
            if saved["dataset_state"] is None or not chance.fits(self._holders, place.generators):
                fetcher.fetch(place.first)
                _load(fetcher, saved)
        elif place.earlier:
            with contextlib.suppress(Exception):
                has_passed = self._pass_the_opening(fetcher, describe, place)
                is_alike = has_passed and _gives_the_last_batch(fetcher, place)
                if is_alike and _is_at(describe(), saved):
                    return
            # Its place may depend on what it has drawn since it was opened.
            _, state, generators, _ = place.earlier[-1]
            chance.impose(self._holders, generators)
            _load(fetcher, state)
            if not _gives_the_last_batch(fetcher, place):
                raise ValueError(
                    "a stream's `state_dict` lacks an order that the stream has drawn, or something "
                    "else that its rows depend on: its last batch came out otherwise when read again"
                )
            if not _is_at(describe(), saved):
                # It has read ahead, so the saved generators would be behind it.
                chance.impose(self._holders, place.generators)
                _load(fetcher, saved)

    def _pass_the_opening(self, fetcher: Any, describe: Any, place: Place) -> bool:
        """The stream draws what it did as it was first opened. Says if it comes to the last mark."""
        (first, state, *_), *later = place.earlier
        _load_iterator(fetcher, state)
        for batches, state, generators, variables in later:
            for _ in range(first, batches):
                fetcher.fetch(place.first)
            if not _is_at(describe(), state):
                return False
            self._search()
            chance.impose(self._holders, generators)
            frames.impose(fetcher.dataset_iter, variables or {})
        return True

    def _fetch(self, fetch: Any, indices: Any) -> Any:
        rows, place = fetch(indices), self._place
        first = place.first if place.batches else indices
        self._place = place._replace(
            batches=place.batches + 1, first=first, last=None, variables=None
        )
        self._rows = [rows] * isinstance(self._roots[0], torch.utils.data.IterableDataset)
        if not place.batches:
            self._search()
        return rows

    def _search(self) -> None:
        self._holders = [self._roots[0], *_generators_in(list(self._roots))]


def _gives_the_last_batch(fetcher: Any, place: Place) -> bool:
    """Reads on from the last mark."""
    with contextlib.suppress(StopIteration):
        for _ in range(place.earlier[-1][0], place.batches):
            rows = fetcher.fetch(place.first)
        return not fetcher.ended and place.last in (None, _digest(rows))
    return False


def _load(fetcher: Any, saved: Any) -> None:
    """In torchdata's order."""
    # A stream that is given up may still write to its data set.
    fetcher.dataset_iter, fetcher.ended = None, False
    _load_dataset(fetcher.dataset, saved)
    if saved["fetcher_state"]:
        fetcher.dataset_iter = iter(fetcher.dataset)
        _load_iterator(fetcher, saved)


def _load_dataset(dataset: Any, saved: Any) -> None:
    if saved["dataset_state"] is not None:
        dataset.load_state_dict(copy.deepcopy(saved["dataset_state"]))


def _load_iterator(fetcher: Any, saved: Any) -> None:
    if (its := saved["fetcher_state"]["dataset_iter_state"]) is not None:
        fetcher.dataset_iter.load_state_dict(copy.deepcopy(its))


def _has_drawn(place: Place) -> bool:
    is_changed = place.variables or place.opening != place.generators
    return bool(place.batches and place.opening and is_changed)


def _digest(rows: Any) -> str | None:
    with contextlib.suppress(Exception):
        return name_of(pack(_values_in(rows)))
    return None


def _values_in(rows: Any) -> Any:
    """A tokenizer's mapping has attributes too, which may not pickle alike in two processes."""
    if isinstance(rows, Mapping):
        return [*map(_values_in, rows.values())]
    if not isinstance(rows, list | tuple):
        return rows
    return repr(rows) if set(map(type, rows)) <= {int, float, str} else [*map(_values_in, rows)]


def _is_at(state: Any, wanted: Any) -> bool:
    def digests(it: Any) -> dict[Any, str]:
        return {key: name_of(pack(x)) for key, x in sys.modules[_INCREMENTS]._flatten(it).items()}

    return digests(state) == digests(wanted)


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
