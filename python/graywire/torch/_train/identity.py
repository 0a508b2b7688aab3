"""What tells one call of ``train`` from another, in a process that has seen neither."""

import abc
import collections
import contextlib
import dis
import functools
import hashlib
import inspect
import itertools
import json
import os
import re
import socket
import time
from collections.abc import Container, Iterator
from pathlib import PosixPath
from types import FrameType, FunctionType
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import torch

from graywire import Communicator, _native
from graywire._launch import readable
from graywire.torch._train import runs
from graywire.torch._train.callbacks import is_foreign
from graywire.torch._train.paths import Views, last_name, path_of
from graywire.torch._train.pieces import Stream, name_of
from graywire.torch._train.sources import Origins

if TYPE_CHECKING:
    from graywire.torch._train.session import Session

_SEED, _DRAWN = "PyTorch's seed", "PyTorch's seeded generator"
_SOWN = ", from which a seed is made"
_HOST, _PLACE, _NUMBER = "the host's name", "the local rank", "the call's number"
#: Labels that lack this entry lack others too.
_FORM = "the label's form"
#: PyTorch draws 64 bits for a process that has chosen no seed.
_CHOSEN_SEEDS = 2**32
#: A shorter text may be a part of another by chance.
_SHORTEST_NAME = 3
#: Each clock's reading at this import, and how much earlier a script may have read it.
_IMPORTED, _IMPORTS_S = {it: it() for it in (time.time, time.monotonic)}, 600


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
        seeds = {_SEED, _DRAWN, *(it for it in self.given | other.given if it.endswith(_SOWN))}
        unset = seeds - (self.given.keys() & other.given)
        if _FORM not in other.given:
            unset |= self.given.keys() - other.given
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


class Judge:
    """Says which of the values that were there before ``build`` tell one call from another."""

    def __init__(self, origins: Origins, session: "Session", build: Any) -> None:
        self.origins, self.session, self._reached = origins, session, session.reached
        self._made = session.seal.made + session.inside
        self._build = getattr(build, "func", getattr(build, "__func__", build))

    def may_differ(self, path: str, sources: Container[str] | None = None) -> bool:
        """Whether `build` has only passed a value on to the script's logs and files.

        It must come from one that was there before, or be a name that `build` has drawn. ``sources``
        narrows the former to some paths.
        """
        if not (found := self._built.get(path)):
            return False
        it, name = found[2], last_name(path)
        is_text = isinstance(it, str | os.PathLike)
        if not (_is_the_scripts(*found[:2]) or (is_text and type(found[0]) is dict)):
            return False
        if self.session.flow.is_blind or self.session.flow.computes_with(name, is_text, False):
            return False
        if any(self.session.flow.searches(x, is_text) for x in self._names[id(found[0])]):
            return False
        assert self.session.seal.outer
        for source, (_, _, given) in _by_path(self.session.seal.outer.made).items():
            if (sources is None or source in sources) and _comes_from(it, given):
                # The analysis cannot follow a text into a library or a file, so it must be drawn too.
                origins, its = self.origins, last_name(source)
                if not is_text or origins.is_drawn(its) or origins.is_a_new_folder(its):
                    return True
        return is_text and type(self._build) is FunctionType and Origins(self._build).is_drawn(name)

    def settings(self, paths: set[str], has_moved: bool) -> set[str]:
        """Those that the state depends on: a chosen seed, and what the steps compute with.

        A rank that ``has_moved`` may have other values of what follows from its local rank.
        """
        seeds = {it for it in paths if it == _SEED or it.endswith(_SOWN)}
        return seeds | {it for it in paths if self._is_setting(it, has_moved)}

    def choices(self, paths: set[str]) -> set[str]:
        """All but those that each process draws for its logs, such as its id."""
        return {
            it for it in paths if not self.origins.is_drawn(last_name(it)) or self._is_setting(it)
        }

    def numbered(self, label: Label, earlier: list[Label]) -> Label:
        """Adds which call this is, of those that nothing else tells from it.

        An ensemble's members may differ only in how far the generators have got. A sweep's trials
        differ in more, and so keep their numbers if a restart skips the finished ones.
        """
        odd = (label.differences(it) for it in earlier)
        alike = sum(not (made or self.choices(given - {_DRAWN, _NUMBER})) for made, given in odd)
        return Label(label.made, label.given | {_NUMBER: str(1 + alike)})

    def _is_setting(self, path: str, has_moved: bool = True) -> bool:
        # Only the other call's list may be that long.
        value = self._values.get(path, self._values.get(re.sub(r"\d+$", "0", path)))
        if value is None or path in self.session.seal.names:
            return False
        holder, key, it = value
        name, flow = last_name(path), self.session.flow
        is_data = isinstance(holder, torch.Tensor | np.ndarray)
        if isinstance(it, torch.device) or (type(it) is float and self.origins.is_a_time(name)):
            return False
        if has_moved and not is_data and self.origins.is_a_place(name):
            return False
        is_text = isinstance(it, str | os.PathLike) and not is_data
        tables = self._names[id(holder)]
        names = {name, *self._parameters(holder, key), *(() if type(key) is str else tables)}
        if any(flow.computes_with(x, is_text, callable(it)) for x in names):
            return True
        start = self.session.run.start
        start = getattr(start, "func", getattr(start, "__func__", start))
        is_starts = type(start) is FunctionType and name in Origins(start).words
        if self.origins.is_drawn(name) or is_starts:
            return False
        # Only its own code reads the options of one of PyTorch's layers.
        is_an_option = isinstance(holder, torch.nn.Module) and key in getattr(
            holder, "__constants__", ()
        )
        return is_an_option or any(flow.searches(x, is_text) for x in tables)

    def _parameters(self, holder: Any, key: Any) -> Iterator[str]:
        """Those that get a tuple's member, as a default or from a `partial`."""
        for _, it, _ in self._reached if type(holder) is tuple else ():
            if type(it) is FunctionType and it.__defaults__ is holder:
                yield it.__code__.co_varnames[it.__code__.co_argcount - len(holder or ()) + key]
            elif type(it) is functools.partial and it.args is holder:
                with contextlib.suppress(ValueError, TypeError):
                    yield from list(inspect.signature(it.func).parameters)[key : key + 1]

    @functools.cached_property
    def _values(self) -> dict[str, tuple[Any, Any, Any]]:
        """Those that a step can reach, each with its holder and its key there."""
        return _by_path(self._reached)

    @functools.cached_property
    def _built(self) -> dict[str, tuple[Any, Any, Any]]:
        return _by_path(self._made)

    @functools.cached_property
    def _names(self) -> dict[int, set[str]]:
        """By an object's id, the variables and attributes that hold it."""
        names = collections.defaultdict(set)
        for path, _, parts in self._reached:
            for key, part in parts.items():
                names[id(part)].add(last_name(path_of(path, key)))
        return names


def _by_path(views: Views) -> dict[str, tuple[Any, Any, Any]]:
    items = ((path, it, *x) for path, it, parts in views for x in parts.items())
    return {path_of(path, key): (it, key, part) for path, it, key, part in items}


def _is_the_scripts(holder: Any, key: Any) -> bool:
    """Whether only the script's code reads this variable or attribute."""
    if type(holder) is FunctionType:
        return is_foreign(holder)
    bases = (it for it in type(holder).__mro__ if not is_foreign(it))
    return type(key) is str and all(it in (object, abc.ABC, torch.nn.Module) for it in bases)


def _comes_from(it: Any, given: Any) -> bool:
    if isinstance(it, str | os.PathLike):
        is_a_name = type(given) in (str, int, PosixPath) and len(str(given)) >= _SHORTEST_NAME
        return is_a_name and str(given) in str(it)
    return type(it) is type(given) in (int, float) and bool(it == given)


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
        given[_SEED] = str(torch.initial_seed())
        given[_DRAWN] = name_of([torch.get_rng_state().numpy()])
    given |= {name + _SOWN: str(it) for name, it in origins.seeds().items()}
    given["the line that calls train"] = str(lines)
    if place := os.environ.get("LOCAL_RANK"):
        given[_PLACE] = place
    return Label(made, given | {_HOST: socket.gethostname(), _FORM: "2"})


def is_incidental(text: str) -> bool:
    """Whether a value, given by its ``repr``, is a reading of a clock that this process has made.

    A script that is started again reads another, and is the same script.
    """
    with contextlib.suppress(ValueError):
        spans = ((max(then - _IMPORTS_S, then / 2), clock()) for clock, then in _IMPORTED.items())
        return not (number := float(text)).is_integer() and any(a < number < b for a, b in spans)
    return False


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
