"""What one call of ``build`` has made, and its streams in a snapshot.

After the first stream, which is the loop's, come: the survey; the tensors that replicas may share;
the rank's own; the global generators; and one for each object that saves itself. Since the second
form, four more follow. They say how to load the others, and a replay need not give them alike.
"""

import contextlib
import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from graywire.torch._train import (
    callbacks,
    chance,
    checkpoints,
    compiling,
    libraries,
    loaders,
    wrappers,
)
from graywire.torch._train.agreement import gather
from graywire.torch._train.callbacks import is_own_function
from graywire.torch._train.contents import MEMORIES, Contents, lost
from graywire.torch._train.feeding import feed_loaders
from graywire.torch._train.guard import Guard
from graywire.torch._train.packing import local, pack, unpack
from graywire.torch._train.paths import REMEDY, Views, by_path, digest, reach, text_of
from graywire.torch._train.pieces import Stream, name_of
from graywire.torch._train.seal import Seal
from graywire.torch._train.slots import Slots
from graywire.torch._train.sources import Body, iterates
from graywire.torch._train.state import State, Unsaved, naming

_FORM, _ADDED = 3, 4
#: Where the objects that save themselves begin among a snapshot's streams.
_FIRST_SELF = 5


@dataclass
class Run:
    """What ``build`` returns."""

    #: One whole step: data, both passes, the update, validation, checkpoints. It may run again.
    step: Callable[[int], object]
    #: All that steps change, by name: modules, optimizers, tensors, random generators, lists,
    #: dictionaries, and objects with ``state_dict`` and ``load_state_dict``.
    state: dict[str, Any]
    #: Runs if no snapshot will do. It may read a checkpoint, and returns the first step.
    start: Callable[[], int] = lambda: 0
    #: What steps may change, or a restart find changed, although no weight depends on it: objects,
    #: or the names of variables, of environment variables and of packages.
    ignore: Sequence[Any] = ()
    #: The step that ``start`` would return now, which a run with a ``start`` must give. It is asked
    #: after every step, so it should be quick, and it changes nothing.
    latest: Callable[[], int] | None = None


class Survey(NamedTuple):
    """To find this out takes most of a second, so snapshots tell a replacement."""

    #: Whether the libraries' globals hold others' code.
    is_patched: bool
    #: The operators that cannot be looked into.
    unseen: list[str]
    form: int = 1


class Built(NamedTuple):
    """What the run's first ``build`` made, which each later one must make too."""

    constants: dict[str, str]
    orders: list[tuple[str, list[str]]]
    names: dict[str, list[str]]
    #: Of what was there before `build`.
    shuffles: dict[tuple[str, str], str]


class Saved:
    """A rank's streams of a snapshot."""

    def __init__(self, streams: list[Stream]) -> None:
        self.survey = Survey(*unpack(streams[1]))
        self.state, self.internals = streams[2:], list[Stream]()
        self.compiled: dict[Any, Any] = {}
        self.built: Built | None = None
        if self.survey.form > 1:
            self.state, (*self.internals, compiled, built) = streams[2:-_ADDED], streams[-_ADDED:]
            self.compiled, self.built = unpack(compiled), Built(*unpack(built))


class Session:
    def __init__(self, run: Run, outer: Seal, survey: Survey | None) -> None:
        survey = survey or Survey(True, callbacks.unseen_operators(), _FORM)
        patches = callbacks.held_by_libraries() if survey.is_patched else []
        #: The form of the snapshot that is loaded.
        self.form, self.survey = survey.form, Survey(bool(patches), survey.unseen, _FORM)
        #: The ids of the code that libraries hold.
        self.patches = {id(it) for _, it in patches if not isinstance(it, type)}
        self.state, self.run = State(run.state), run
        roots = {"step": run.step, "": callbacks.Operators(survey.unseen)}
        # The seal comes first, since neither `start` nor a load may change what is not declared.
        self.seal = Seal(roots, run.ignore, self.state, outer, patches)
        self.contents = Contents(self.seal, functools.cache(lambda it: iterates(self._bodies, it)))
        #: What is in the objects that save themselves. If that cannot be listed, `fingerprint` says so.
        self.inside: Views = []
        with contextlib.suppress(Unsaved), naming("the state cannot be saved"), chance.undone():
            self.inside = self.contents.views([], [], {})
        self.state.complete(
            [it[:2] for it in outer.made + self.seal.made], [it[:2] for it in self.inside]
        )
        views = outer.views + self.seal.views + self.inside
        #: What a step can reach. Some of it `build` can reach too, so the outer seal has that.
        self.reached = reach([run.step, *(it[1] for it in self.seal.views + self.inside)], views)
        #: The ids of what `build` has given to the state.
        self._given = {id(it) for _, _, x in self.inside for it in x.values()}
        self._given.update(map(id, self.state.settings()))
        self._bodies = [Body.of(it) for _, it, _ in self.reached if is_own_function(it)]
        declared = {k: it for k, it in self.state.selves.items() if loaders.is_loader(it)}
        self.slots, self.guard = Slots(self.seal.made, declared), Guard(self.state)
        feed_loaders(self.seal, self.inside, views)
        self.built = Built(
            self.seal.constants(), self.seal.orders(), self.state.names(), outer.shuffles()
        )
        self._built: Stream = []
        #: The contents as `build` left them, and when they were last saved.
        self.fresh: dict[str, str] = {}
        self.had: dict[str, str] = {}
        #: What a log's name was in the snapshot, by its path and what it is in this process.
        self.former: dict[tuple[str, str], str] = {}
        #: The snapshot's values that `ignore` has named since, by their places among its contents.
        self.dropped: dict[int, tuple[str, str]] = {}
        #: Whether `build` has registered an operator's kernel.
        self.has_kernels = False

    def fingerprint(self) -> dict[str, str]:
        """Digests of the state and the constants as `build` has made them, alike in any process."""
        named, layout = self.state.named, [*self.state.objects]
        with naming("the state cannot be saved"), chance.undone():
            self.fresh = self.contents.living()
            made = {
                k: v
                for k, v in self.fresh.items()
                if not k.endswith(("memory>", "<which>", "<identity>"))
            }
            made = {
                path: digest(it)
                for path, it in (made | self.seal.options() | self.built.constants).items()
            }
            for name, it in (named["shared"] | named["own"]).items():
                layout.append(f"{name} {it.dtype} {list(it.shape)}")
                stream = pack(local(it).detach())
                # Memory that `build` has left for `start` to fill is often all zeros, by chance.
                if any(part.any() for part in stream[1:]):
                    made[f"{name} (tensor)"] = name_of(stream)
            for name, it in named["notebooks"].items():
                made[f"{name} (notes)"] = digest(libraries.steady_notes(it))
        return made | {"the declared names": digest(repr(sorted(layout)))}

    def adopt(self, built: Built | None, may_differ: Callable[[str], bool]) -> str:
        """Says what `build` has made otherwise than the first time, but for orders and logs' names."""
        if built:
            self.seal.reorder(built.orders)
            for path, value in self.built.constants.items():
                if built.constants.get(path, value) != value and not may_differ(path):
                    return (
                        f"`{path}` came out otherwise when `build` ran again, and is not declared. "
                        f"Derive it from a seed, or put it in `state`, {REMEDY}"
                    )
            for key, value in self.built.shuffles.items():
                if built.shuffles.get(key, value) != value:
                    return (
                        f"`{key[0]}` has another order than when the run began. Sort it, {REMEDY}"
                    )
            try:
                self.state.arrange(built.names)
            except Unsaved as error:
                return str(error)
        self._built, self.inside, self.reached = pack(tuple(built or self.built)), [], []
        # A failed step may have left a global changed, which its replay would change back.
        return self.seal.broken()

    def part_from_checkpoint(self) -> None:
        """Comes after `start`."""
        with contextlib.suppress(Unsaved), naming("the state cannot be saved"), chance.undone():
            held = [it for it in self.contents.held() if id(it) not in self._given]
            if checkpoints.part(self.run, self.seal, held):
                self.contents.relist()

    def save(self) -> list[Stream]:
        """Changes nothing that a step can see."""
        self.state.synchronize()
        drawn = pack(chance.generators())
        with naming("the state cannot be saved"):
            before = self.contents.living() if self.state.has_own_loads() else None
        with self.guard.around_saves():
            selves = self.state.save_selves()
        with naming("the state cannot be saved"):
            self.had = had = self.contents.living()
            complaint = lost(had, self.contents.copied(selves))
            kept = [(path, self.former.get((path, it), it)) for path, it in had.items()]
            for place, entry in self.dropped.items():
                kept.insert(place, entry)
            tensors = self.state.save(dict(kept))
            internals = self.state.save_internals(self.slots.save(), self.contents.flats())
        if before is not None and (
            path := next((k for k in before | had if had.get(k) != before.get(k)), "")
        ):
            raise Unsaved(f"a `state_dict` changes `{path}`, so a snapshot would change the run")
        if complaint:
            raise Unsaved(complaint)
        if name_of(drawn) != name_of(pack(chance.generators())):
            raise Unsaved("a `state_dict` draws random numbers, so a snapshot would change the run")
        added = *internals, pack(compiling.save()), self._built
        return [pack(tuple(self.survey)), *tensors, drawn, *selves, *added]

    def load(self, saved: Saved, may_differ: Callable[[str], bool] = lambda _: False) -> str:
        """All ranks do this together. Returns a complaint if some value has not come back."""
        internals = {}
        try:
            with naming("the state cannot be loaded into what `build` has made"):
                if saved.internals:
                    internals, wholes = (unpack(it, self.state.known) for it in saved.internals)
                    outer = internals.get("outer wrappers", {})
                    layers = [
                        *self.state.layers,
                        *map(self.state.named["wrappers"].__getitem__, outer),
                    ]
                    its = [*internals["wrappers"], *outer.values()]
                    wrappers.load(layers, its, wholes + [[]] * len(outer))
            had = self.state.load(saved.state, internals)
            with naming("the state cannot be loaded"):
                self.slots.load(internals.get("slots", {}))
                has = self.contents.living()
        except Unsaved as error:
            return str(error)
        if self.form < _FORM:
            # It listed other parts of some objects.
            alike = has.keys() - MEMORIES
            had = {path: it for path, it in had.items() if path in alike and "hooks" not in path}
            has = {path: has[path] for path in had}
        for path, it in self.fresh.items() & has.items():
            if had.get(path, it) != it and may_differ(path):
                self.former[path, it] = has[path] = had[path]
        gone = ((at, it) for at, it in enumerate(had.items()) if it[0] not in has)
        self.dropped = {at: it for at, it in gone if it[0] in self.seal.names}
        return lost(had, has | dict(self.dropped.values()))

    def comparable(self, table: list[list[Any]], recorded: list[list[Any]]) -> list[list[Any]]:
        """The names of all ranks' pieces after a replay, with the recorded ones where they may differ.

        All ranks ask this together.
        """
        rows = zip(table, recorded, strict=True)
        if self.form == 1:
            return [[*then[:2], now[2], then[3], *now[4:-_ADDED]] for now, then in rows]
        # An object's pickle has what `ignore` names in it. The list of the contents has the rest.
        names = self.seal.names
        own = [
            at
            for at, name in enumerate(self.state.selves, _FIRST_SELF)
            if any(it.startswith(f"{name}.") for it in names)
        ]
        return [
            [then[at] if at in loose else it for at, it in enumerate(now[:-_ADDED])]
            + then[-_ADDED:]
            for (now, then), loose in zip(rows, gather(own), strict=True)
        ]


def given(outer: Seal) -> dict[str, str]:
    """Digests of the values and the script's code that were there before `build`."""
    codes = [(f"{k} (code)", text_of(x.__code__)) for k, x, _ in outer.made if is_own_function(x)]
    found = outer.options() | outer.constants() | by_path(codes, ())
    return {path: digest(it) for path, it in found.items()}
