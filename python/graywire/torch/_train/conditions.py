"""What a loader's order depends on: random generators, samplers' epochs, and declared values."""

import contextlib
import itertools
from collections.abc import Iterator
from typing import Any

from torch.utils.data import Sampler

from graywire.torch._train import chance, containers
from graywire.torch._train.images import Images
from graywire.torch._train.packing import pack, unpack
from graywire.torch._train.pieces import Stream

#: An attribute of a loader's and its iterator's: the declared values that they can reach.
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
    """A loader's or an iterator's samplers, their parts, its bare stream, and declared generators."""
    found = {id(x): x for x in chain(it)}
    for sampler in (queue := list(found.values())):
        for held in getattr(sampler, "__dict__", {}).values():
            held = list(held.values()) if type(held) is dict else held
            parts = held if type(held) in (list, tuple) else [held]
            for part in itertools.takewhile(lambda x: isinstance(x, Sampler), parts):
                queue += [found.setdefault(id(part), part)] if id(part) not in found else []
    queue += [_dataset(it)] if is_a_bare_stream(it) else []
    if (inputs := vars(it).get(INPUTS)) and inputs.generators:
        own = set(map(id, chance.held(queue)))
        queue += [x for x in inputs.generators if id(x) not in own]
    return queue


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
    for holder, its in zip(holders(it), noted[1], strict=False):
        if its:
            vars(holder).update(its)


def completed(it: Any, noted: Any) -> Any:
    """A note that was taken in `build`, with the declared generators as they are now."""
    return chance.completed(holders(it), noted[0]), noted[1]


def thin(notes: dict[int, Any]) -> None:
    """Keeps the first and the latest."""
    if len(notes) > MOST_NOTES:
        del notes[list(notes)[1]]


class Inputs:
    """Declared values. A sampler or a worker may have read them before steps changed them."""

    def __init__(
        self, objects: list[Any], generators: list[Any], images: Images, known: list[Any]
    ) -> None:
        """The ``objects`` are containers, which are noted whole. ``images`` has all others."""
        self.objects, self.generators, self.images, self.known = objects, generators, images, known

    def __reduce__(self) -> Any:
        """A copy of a loader is no part of the state."""
        return type(None), ()

    def note(self, spared: list[Any]) -> Stream | None:
        # What cannot be saved is refused by the next snapshot.
        with contextlib.suppress(Exception):
            values = [*map(containers.state_of, self.objects), self.images.take(spared)]
            return [it.copy() for it in pack(values, self.known, has_views=True)]
        return None

    def impose(self, noted: Stream, undo: contextlib.ExitStack | None = None) -> None:
        """The images need an ``undo``."""
        values = unpack(noted, self.known)
        for pair in zip(self.objects, values, strict=False):
            containers.put(*pair)
        if undo:
            self.images.show(values[-1], undo)


def note_inputs(it: Any) -> Stream | None:
    if not (inputs := vars(it).get(INPUTS)):
        return None
    # These go on from their own notes, which no image may take back.
    own = [x for x in holders(it) if x is not _dataset(it)]
    return inputs.note([*own, *chance.held(holders(it))])  # type: ignore[no-any-return]


@contextlib.contextmanager
def earlier_inputs(it: Any, noted: Stream | None) -> Iterator[None]:
    """Only a load gives anything ``noted``."""
    with contextlib.ExitStack() as undo:
        if present := noted and note_inputs(it):
            undo.callback(vars(it)[INPUTS].impose, present)
            vars(it)[INPUTS].impose(noted, undo)
        yield


def keeping_inputs(it: Any) -> contextlib.AbstractContextManager[None]:
    """A sampler or a stream may write to them, and a load runs it again."""
    return earlier_inputs(it, note_inputs(it))
