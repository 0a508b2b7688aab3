"""Imports before the forks only what leaves each fork as a fresh process would be.

An import that looks at its rank, or makes something that ranks must not share, is left to each rank.
A child tries the imports first, since one cannot be taken back.
"""

import _random
import builtins
import collections
import contextlib
import gc
import hashlib
import importlib
import json
import logging
import os
import pickle
import random
import sys
import threading
import time
import traceback
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import torch

_log = logging.getLogger("graywire.run")

#: What most scripts import, or PyTorch does for them in their first step.
PRELOADED = ["torch._dynamo", "torch.distributed.checkpoint", "graywire.torch._train"]
#: How the names of the variables begin that a fork is given.
_VARIABLES = "RANK", "WORLD_SIZE", "LOCAL_", "GROUP_", "ROLE_", "MASTER_", "TORCHELASTIC_"
#: What else differs between fresh processes, and serves as a seed.
_ENTROPY = (os, "urandom"), (os, "getpid"), (time, "time"), (time, "time_ns")
#: These draw only names. Transformers imports ``rich``, which numbers its styles from a random start.
_NAMERS = "rich.style", "tempfile"

#: The modules to preload, why packages are left out, and the states of the others' seeded generators.
_Outcome = tuple[list[str], dict[str, str], dict[str, str]]
#: The generators that imports have made, and given no seed.
_unseeded: "weakref.WeakSet[random.Random]" = weakref.WeakSet()


def load(names: Sequence[str]) -> None:
    with _noting_seeds():
        for name in PRELOADED:
            importlib.import_module(name)
        safe, reasons, states = _try_in_child(names, None) if names else ([], {}, {})
        if states:
            safe, reasons, _ = _try_in_child(names, states)
        for name in safe:
            importlib.import_module(name)
    for package, reason in reasons.items():
        _log.warning("each rank imports %s for itself, since that %s", package, reason)


def reseed() -> None:
    """Every fork would draw the same numbers. Python sees to its own global generator."""
    torch.default_generator.seed()
    np.random.seed()
    for generator in _unseeded:
        generator.seed()


@contextlib.contextmanager
def _noting_seeds() -> Iterator[None]:
    seed, setstate = random.Random.seed, random.Random.setstate

    def noted(generator: random.Random, a: Any = None, version: int = 2) -> None:
        (_unseeded.add if a is None else _unseeded.discard)(generator)
        seed(generator, a, version)

    def restored(generator: random.Random, state: Any) -> None:
        _unseeded.discard(generator)
        setstate(generator, state)

    with mock.patch.multiple(random.Random, seed=noted, setstate=restored):
        yield


def _try_in_child(names: Sequence[str], before: dict[str, str] | None) -> _Outcome:
    ours, theirs = os.pipe()
    sys.stdout.flush()
    if not (pid := os.fork()):
        try:
            with open(theirs, "w") as pipe:
                pipe.write(json.dumps(_Trial().run(names, before)) + "\n")
        except BaseException:
            sys.excepthook(*sys.exc_info())
        finally:
            os._exit(0)
    os.close(theirs)
    with open(ours) as pipe:
        answer = pipe.readline()
    os.waitpid(pid, 0)
    if not answer:
        raise SystemExit(f"--preload {','.join(names)} could not be imported")
    safe, reasons, states = json.loads(answer)
    return safe, reasons, states


def _unshareable() -> set[tuple[str, object]]:
    """What forks would share or lack, each with the words for an import that has made it."""
    _, key, place, *_ = np.random.get_state()
    draws = np.asarray(key).tobytes(), place, torch.get_rng_state().numpy().tobytes()
    files = (it for it in Path("/proc/self/fd").iterdir() if it.is_file())
    return {
        *(("keeps a file open", it.readlink()) for it in files),
        *(("starts a thread", it) for it in threading.enumerate()),
        ("uses a global generator", draws),
        ("starts CUDA", torch.cuda.is_initialized()),
    }


class _Trial:
    """Finds the packages whose imports are unsafe, and those that import them."""

    def __init__(self) -> None:
        self.earlier = set(sys.modules)
        self.reasons: dict[str, str] = {}
        #: The packages that were being imported as each thing appeared. It may go again.
        self.makers: dict[tuple[str, object], set[str]] = {it: set() for it in _unshareable()}
        self.temporaries: dict[str, set[str]] = {}
        self.importers: dict[str, set[str]] = collections.defaultdict(set)
        #: The modules whose imports have read the clock, the process id or the system's entropy.
        self.varying: set[str] = set()

    def run(self, names: Sequence[str], before: dict[str, str] | None) -> _Outcome:
        """Takes the states that an earlier trial has found. A seed from any source shows as a change."""
        self.watch()
        for name in names:
            importlib.import_module(name)
            self.look(name)
        for thing in _unshareable():
            self.blame(thing[0], self.makers.get(thing, ()))
        for path in filter(os.path.exists, self.temporaries):
            self.blame("makes a temporary file", self.temporaries[path])
        states = _seeded_states([it for it in sys.modules if it not in self.earlier])
        changed = (it for it in states if before is not None and before.get(it) != states[it])
        seeders = map(_package, {*changed, *self.varying & states.keys()})
        self.blame("may seed a generator by the clock, its process or chance", seeders)
        waiting = list(self.reasons)
        while waiting:
            package = waiting.pop()
            waiting += self.importers[package] - self.reasons.keys()
            self.blame(f"imports {package}", self.importers[package])
        states = {name: it for name, it in states.items() if _package(name) not in self.reasons}
        if not self.reasons:
            return list(names), {}, states
        specs = {name: getattr(it, "__spec__", None) for name, it in list(sys.modules.items())}
        real = (it for it, spec in specs.items() if spec and spec.name == it and spec.has_location)
        new = (it for it in real if it not in self.earlier)
        return [it for it in new if _package(it) not in self.reasons], self.reasons, states

    def watch(self) -> None:
        load, load_by_name = builtins.__import__, importlib.import_module

        def on_import(name: str, globals: Any = None, *rest: Any, **named: Any) -> Any:
            is_relative = named.get("level", rest[2] if len(rest) > 2 else 0)
            count, importer = len(sys.modules), (globals or {}).get("__name__") or ""
            if not (is_relative or name in sys.modules):
                self.look()
            module = load(name, globals, *rest, **named)
            if not (is_relative or name in self.earlier or importer in self.earlier):
                self.importers[_package(name)].add(_package(importer))
            if len(sys.modules) != count:
                self.look(*[name] * (not is_relative))
            return module

        def on_import_by_name(name: str, package: str | None = None) -> Any:
            module = load_by_name(name, package)
            if module.__name__ not in self.earlier:
                self.importers[_package(module.__name__)] |= self.under_way()
            return module

        def on_event(event: str, details: tuple[Any, ...]) -> None:
            if event.startswith("tempfile."):
                self.temporaries[details[0]] = self.under_way()

        def spy(owner: object, name: str, reason_for: Callable[..., str | None]) -> None:
            usual = getattr(owner, name)

            def call(*arguments: Any, **named: Any) -> Any:
                if reason := reason_for(*arguments):
                    self.blame(reason, self.under_way())
                return usual(*arguments, **named)

            setattr(owner, name, call)

        def reads(_: object, name: object) -> str | None:
            return f"reads {name}" if str(name).startswith(_VARIABLES) else None

        def copies(generator: random.Random) -> str | None:
            return "copies a generator that has no seed" if generator in _unseeded else None

        def draws(generator: object = None, *_: object) -> str | None:
            frames = (
                it.f_globals.get("__name__") for it, _ in traceback.walk_stack(sys._getframe())
            )
            caller = next((it for it in frames if it not in (__name__, "random", "secrets")), None)
            is_seeded = isinstance(generator, random.Random) and not _is_unseeded(generator)
            return None if is_seeded or caller in _NAMERS else "draws a random number"

        def varies(*_: object) -> None:
            self.varying.update(self.importing()[:1])

        builtins.__import__, importlib.import_module = on_import, on_import_by_name
        sys.addaudithook(on_event)
        spy(type(os.environ), "__getitem__", reads)
        # Not `dict` or a loop, by which libraries look for names of their own.
        spy(type(os.environ), "copy", lambda _: "copies all variables")
        spy(random.Random, "getstate", copies)
        spy(random, "seed", lambda *_: "seeds a global generator")
        spy(np.random.bit_generator, "randbits", lambda _: "makes a NumPy generator with no seed")
        # Every draw comes down to these. The module's own two were bound before.
        for name in "random", "getrandbits":
            spy(random.Random, name, draws)
            spy(random, name, draws)
        spy(random, "_urandom", draws)
        for owner, name in _ENTROPY:
            spy(owner, name, varies)

    def look(self, *imported: str) -> None:
        for thing in _unshareable() - self.makers.keys():
            self.makers[thing] = self.under_way(*imported)

    def under_way(self, *imported: str) -> set[str]:
        return {_package(it) for it in (*imported, *self.importing()) if it not in self.earlier}

    def importing(self) -> list[str]:
        """The modules that are being imported, the innermost first."""
        frames = (it for it, _ in traceback.walk_stack(sys._getframe()))
        names = (it.f_globals.get("__name__") for it in frames if it.f_code.co_name == "<module>")
        return [it for it in names if it and it not in self.earlier]

    def blame(self, reason: str, packages: Iterable[str]) -> None:
        for package in packages:
            self.reasons.setdefault(package, reason)


def _seeded_states(modules: Sequence[str]) -> dict[str, str]:
    """A digest for each of these modules that holds seeded generators, however deep.

    What several hold counts for the first, whose import has ended first.
    """
    spaces = {name: getattr(it, "__dict__", {}) for name, it in list(sys.modules.items())}
    shared = torch.default_generator, vars(np.random)["get_bit_generator"]()
    seen, digests = set(map(id, [*shared, *sys.modules.values(), *spaces.values()])), {}
    for name in modules:
        held = [spaces[name]]
        for holder in held:
            for it in gc.get_referents(holder):
                if id(it) not in seen:
                    seen.add(id(it))
                    held.append(it)
        if states := sorted(filter(None, map(_seeded_state, held))):
            digests[name] = hashlib.sha256(b"".join(states)).hexdigest()
    return digests


def _seeded_state(it: Any) -> bytes | None:
    if issubclass(kind := type(it), np.random.BitGenerator):
        return pickle.dumps(it.state)
    if issubclass(kind, torch.Generator):
        return bytes(it.get_state().numpy())
    is_pythons = issubclass(kind, random.Random) and not issubclass(kind, random.SystemRandom)
    return (
        pickle.dumps(_random.Random.getstate(it)) if is_pythons and not _is_unseeded(it) else None
    )


def _is_unseeded(generator: Any) -> bool:
    return generator in _unseeded or generator is vars(random)["_inst"]


def _package(name: str) -> str:
    return name.partition(".")[0]
