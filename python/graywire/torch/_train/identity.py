"""What tells one call of ``train`` from another, in a process that has seen neither."""

import contextlib
import dis
import hashlib
import itertools
import json
import os
import socket
from collections.abc import Iterator
from types import FrameType
from typing import NamedTuple

import numpy as np
import torch

from graywire import Communicator, _native
from graywire._launch import readable
from graywire.torch._train import runs
from graywire.torch._train.pieces import Stream, name_of
from graywire.torch._train.sources import Origins

SEED, DRAWN = "PyTorch's seed", "PyTorch's seeded generator"
SOWN = ", from which a seed is made"
_HOST, _PLACE, NUMBER = "the host's name", "the local rank", "the call's number"
#: PyTorch draws 64 bits for a process that has chosen no seed.
_CHOSEN_SEEDS = 2**32


class Label(NamedTuple):
    """One rank's view of a call, as digests by path. Each snapshot has every rank's."""

    #: What ``build`` made, and the variables of the loops that the call is in.
    made: dict[str, str]
    #: What was there before ``build``. A process's id or a seed that was drawn may be among it.
    given: dict[str, str]

    def differences(self, other: "Label") -> tuple[set[str], set[str]]:
        """The paths that differ, of what was made and of what was given."""
        # Memory that was never written has no entry.
        made = {it for it in self.made.keys() & other.made if self.made[it] != other.made[it]}
        # A seed that only one has was left by an earlier call, which the other's script has skipped.
        seeds = {SEED, DRAWN, *(it for it in self.given | other.given if it.endswith(SOWN))}
        unset = seeds - (self.given.keys() & other.given)
        return made, _unequal(self.given, other.given) - unset - {_HOST, _PLACE}

    def has_moved(self, other: "Label") -> bool:
        return self.given.get(_HOST) != other.given.get(_HOST)

    def has_another_place(self, other: "Label") -> bool:
        return self.given.get(_PLACE, "") != other.given.get(_PLACE)

    def __and__(self, other: "Label") -> "Label":
        """The entries that both have alike."""
        return Label(*(dict(a.items() & b.items()) for a, b in zip(self, other, strict=True)))

    def encode(self) -> Stream:
        return [np.frombuffer(json.dumps(self, sort_keys=True).encode(), np.uint8)]


def decode(stream: Stream) -> Label:
    return Label(*json.loads(np.concatenate(stream).tobytes()))


def surroundings(caller: FrameType, origins: Origins) -> Label:
    """The part of a label that ``build`` and ``step`` need not reach."""
    made, given, lines = {}, {}, []
    frame: FrameType | None = caller
    while frame and frame.f_code.co_filename == caller.f_code.co_filename:
        lines.append(frame.f_lineno)
        for name in _loop_variables(frame):
            path, value = f"{name}, of the loop in {frame.f_code.co_name}", frame.f_locals.get(name)
            made[path], given[path] = _digest(value), _digest(getattr(value, "__dict__", None))
        frame = frame.f_back
    own = runs.variables(os.getpid())
    wrappers = runs.variables(runs.launch().worker or os.getpid())
    given |= {f"${it}": _digest(own.get(it)) for it in _unequal(own, wrappers)}
    if torch.initial_seed() < _CHOSEN_SEEDS and not origins.is_seed_drawn():
        given[SEED] = str(torch.initial_seed())
        given[DRAWN] = name_of([torch.get_rng_state().numpy()])
    given |= {name + SOWN: str(it) for name, it in origins.seeds().items()}
    given["the line that calls train"] = str(lines)
    if place := os.environ.get("LOCAL_RANK"):
        given[_PLACE] = place
    return Label(made, given | {_HOST: socket.gethostname(), "the label's form": "2"})


@contextlib.contextmanager
def filling_new_tensors() -> Iterator[None]:
    """Two builds may get the same memory, and what they leave unwritten would then look chosen."""
    mode = torch.get_deterministic_debug_mode()
    torch.set_deterministic_debug_mode(mode or "warn")
    try:
        yield
    finally:
        torch.set_deterministic_debug_mode(mode)


def member(world: Communicator) -> int:
    """This process's rank in its launch, if the job is only a part of that."""
    with contextlib.suppress(ValueError):
        rank, size, _ = _native.seat(readable(os.environ))
        if size != world.size:
            return rank
    return world.rank


def _unequal(one: dict[str, str], other: dict[str, str]) -> set[str]:
    return {path for path, _ in one.items() ^ other.items()}


def _loop_variables(frame: FrameType) -> Iterator[str]:
    """Of the ``for`` loops that the frame is in. Nothing else may tell a sweep's trials apart."""
    code = list(dis.get_instructions(frame.f_code))
    for at, loop in enumerate(code):
        if loop.opname == "FOR_ITER" and loop.offset < frame.f_lasti < loop.argval:
            kinds = "STORE_", "UNPACK_", "EXTENDED_ARG"
            for it in itertools.takewhile(lambda it: it.opname.startswith(kinds), code[at + 1 :]):  # noqa: B023
                # From Python 3.13, one instruction may store two names, or store one and load one.
                names = it.argval if isinstance(it.argval, tuple) else (it.argval,)
                yield from names[: it.opname.count("STORE_")]


def _digest(value: object) -> str:
    """Of plain data. Any other object counts only by its type, since its text may hold an address."""

    def plain(it: object) -> str:
        return str(it) if isinstance(it, os.PathLike | np.generic) else type(it).__name__

    try:
        text = json.dumps(value, default=plain, skipkeys=True, sort_keys=True)
    except (TypeError, ValueError, RecursionError):
        text = plain(value)
    return hashlib.sha256(text.encode()).hexdigest()[:32]
