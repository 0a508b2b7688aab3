"""The states of random generators."""

import contextlib
import functools
import pickle
import random
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch

GENERATORS = torch.Generator, np.random.RandomState, np.random.Generator, random.Random
#: The global generators of the host.
GLOBAL = random.random.__self__, np.random.mtrand._rand, torch.default_generator  # type: ignore[attr-defined]
#: With no GPU, PyTorch would search for the driver each time.
_has_gpus = functools.cache(torch.cuda.is_available)


def generators() -> Any:
    gpus = torch.cuda.get_rng_state_all() if _has_gpus() else []
    # As one array, Python's 625 numbers are pickled much sooner.
    version, numbers, gauss = random.getstate()
    return (version, np.array(numbers), gauss), np.random.get_state(), torch.get_rng_state(), gpus


def set_generators(states: Any) -> None:
    version, numbers, gauss = states[0]
    random.setstate((version, tuple(numbers.tolist()), gauss))
    np.random.set_state(states[1])
    torch.set_rng_state(states[2])
    torch.cuda.set_rng_state_all(states[3])


@contextlib.contextmanager
def undone() -> Iterator[None]:
    """What is drawn from the global generators in here is drawn again afterwards."""
    states = generators()
    try:
        yield
    finally:
        set_generators(states)


def numpys_state(generator: np.random.Generator) -> tuple[Any, int]:
    bits = generator.bit_generator
    return bits.state, getattr(bits.seed_seq, "n_children_spawned", 0)


def state_of(generator: Any) -> Any:
    if isinstance(generator, np.random.Generator):
        return numpys_state(generator)
    return generator.getstate() if isinstance(generator, random.Random) else generator.get_state()


def put(generator: Any, state: Any) -> None:
    if isinstance(generator, np.random.Generator):
        generator.bit_generator.state, spawned = state
        if (more := spawned - numpys_state(generator)[1]) > 0:
            generator.spawn(more)
    elif isinstance(generator, random.Random):
        generator.setstate(state)
    else:
        generator.set_state(state)


def note(holders: list[Any]) -> bytes:
    """The states of the host's global generators and of these objects' own, quick to compare."""
    return pickle.dumps([*map(plain, held(holders))])


def impose(holders: list[Any], noted: bytes) -> None:
    """A generator that has been made since, or has yet to be made, is left out."""
    for generator, state in zip(held(holders), pickle.loads(noted), strict=False):
        if _form(plain(generator)) == _form(state):
            put_plain(generator, state)


def fits(holders: list[Any], noted: bytes) -> bool:
    return len(held(holders)) == len(pickle.loads(noted))


def _form(state: Any) -> Any:
    return type(state), len(state)


def completed(holders: list[Any], noted: bytes) -> bytes:
    states = pickle.loads(noted)
    return pickle.dumps([*states, *map(plain, held(holders)[len(states) :])])


def note_each(holders: list[Any]) -> dict[int, bytes]:
    return {at: pickle.dumps(plain(it)) for at, it in enumerate(held(holders))}


def impose_some(holders: list[Any], noted: dict[int, bytes]) -> None:
    found = held(holders)
    for at, state in noted.items():
        put_plain(found[at], pickle.loads(state))


def plain(generator: Any) -> Any:
    return it.numpy() if isinstance(it := state_of(generator), torch.Tensor) else it


def put_plain(generator: Any, state: Any) -> None:
    put(generator, torch.from_numpy(state) if isinstance(generator, torch.Generator) else state)


def held(holders: list[Any]) -> list[Any]:
    """A generator counts as its own holder."""
    parts = (it for holder in holders for it in (holder, *getattr(holder, "__dict__", {}).values()))
    return [*GLOBAL, *(it for it in parts if type(it) in GENERATORS)]
