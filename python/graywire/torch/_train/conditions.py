"""What a loader's order depends on: random generators, samplers' epochs, and declared values."""

import contextlib
import itertools
from collections.abc import Iterator
from typing import Any

from torch.utils.data import Sampler

from graywire.torch._train import chance, containers
from graywire.torch._train.packing import pack, unpack
from graywire.torch._train.pieces import Stream

#: An attribute of a loader's and its iterator's: the declared containers that they can reach.
INPUTS = "<inputs>"
#: Each takes about 10 kB. Past this, a redraw may end elsewhere, which `order_of` then shows.
MOST_NOTES = 1024


def saves_itself(it: Any) -> bool:
    return hasattr(it, "state_dict") and hasattr(it, "load_state_dict")


def is_a_bare_stream(it: Any) -> bool:
    return bool(it._dataset_kind) and not saves_itself(_dataset(it))


def _dataset(it: Any) -> Any:
    return it._dataset if "_dataset" in vars(it) else it.dataset


def holders(it: Any) -> list[Any]:
    """A loader's or an iterator's samplers, those that they are made of, and its bare stream."""
    found = {id(x): x for x in chain(it)}
    for sampler in (queue := list(found.values())):
        for held in getattr(sampler, "__dict__", {}).values():
            held = list(held.values()) if type(held) is dict else held
            parts = held if type(held) in (list, tuple) else [held]
            for part in itertools.takewhile(lambda x: isinstance(x, Sampler), parts):
                queue += [found.setdefault(id(part), part)] if id(part) not in found else []
    return [*queue, _dataset(it)] if is_a_bare_stream(it) else queue


def chain(it: Any) -> list[Any]:
    """The samplers that torchdata knows of, from the outermost in."""
    found = [it._index_sampler]
    while (inner := getattr(found[-1], "sampler", None)) is not None and len(found) < 8:
        found.append(inner)
    return found


def counts(holder: Any) -> list[str]:
    """The attributes of a holder's that are saved with its loader."""
    names = ("epoch", "yielded", "next_yielded") if hasattr(holder, "set_epoch") else ()
    return [it for it in names if it in getattr(holder, "__dict__", ())]


def note(it: Any) -> Any:
    return chance.note(holders(it)), [{k: vars(x)[k] for k in counts(x)} for x in holders(it)]


def impose(it: Any, noted: Any) -> None:
    chance.impose(holders(it), noted[0])
    # Older snapshots have nothing of a stream's.
    for holder, its in zip(holders(it), noted[1], strict=False):
        if its:
            vars(holder).update(its)


def thin(notes: dict[int, Any]) -> None:
    """Keeps the first and the latest."""
    if len(notes) > MOST_NOTES:
        del notes[list(notes)[1]]


class Inputs:
    """Declared containers. A sampler or a worker may have read them before steps changed them."""

    def __init__(self, objects: list[Any], known: list[Any]) -> None:
        self.objects, self.known = objects, known

    def __reduce__(self) -> Any:
        """A copy of a loader is no part of the state."""
        return type(None), ()

    def note(self) -> Stream | None:
        # What cannot be saved is refused by the next snapshot.
        with contextlib.suppress(Exception):
            stream = pack([*map(containers.state_of, self.objects)], self.known, has_views=True)
            return [it.copy() for it in stream]
        return None

    def impose(self, noted: Stream) -> None:
        for pair in zip(self.objects, unpack(noted, self.known), strict=True):
            containers.put(*pair)


def note_inputs(it: Any) -> Stream | None:
    return inputs.note() if (inputs := vars(it).get(INPUTS)) else None


@contextlib.contextmanager
def earlier_inputs(it: Any, noted: Stream | None) -> Iterator[None]:
    """Only a load gives anything ``noted``."""
    if present := noted and note_inputs(it):
        vars(it)[INPUTS].impose(noted)
    yield
    if present:
        vars(it)[INPUTS].impose(present)
