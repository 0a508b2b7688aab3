"""The loop of ``train``: it builds, restores, steps and takes snapshots, until the last step."""

import gc
import logging
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import torch.distributed as dist

from graywire import Fenced, GraywireError, TimedOut, _lease
from graywire.torch import _job
from graywire.torch._train import callbacks, state
from graywire.torch._train.agreement import Refused, catch_up, gather, refuse_if_any
from graywire.torch._train.pieces import Stream, pack, unpack
from graywire.torch._train.seal import Seal
from graywire.torch._train.snapshots import Snapshots

_log = logging.getLogger("graywire")

#: By default, snapshots take about this share of the steps' time.
_SHARE = 0.025
#: The snapshot after this many steps is rehearsed. By then optimizers have made their state.
_REHEARSED = 2
#: How long, in seconds, a rank that has been fenced may take to read how its call ended.
_READING_S = 5


@dataclass
class Run:
    """What ``build`` returns."""

    #: One whole step: data, both passes, the update, validation, checkpoints. It may run again.
    step: Callable[[int], object]
    #: All that steps change, by name: modules, optimizers, tensors, random generators, lists,
    #: dictionaries, and objects with ``state_dict`` and ``load_state_dict``.
    state: dict[str, Any]
    #: Runs only if there is no snapshot. It may read a checkpoint, and returns the first step.
    start: Callable[[], int] = lambda: 0
    #: What steps may change although no weight depends on it: objects, or the names of variables,
    #: of environment variables and of packages.
    ignore: Sequence[Any] = ()


class _Training:
    def __init__(
        self,
        build: Callable[[], Run],
        steps: int,
        every: int | None,
        compare: bool,
        snapshots: Snapshots,
    ) -> None:
        self.build, self.steps, self.every, self.compare = build, steps, every, compare
        self.snapshots, self.groups = snapshots, len(_job._live())
        #: The random generators as the first ``build`` found them. Each later one starts from here.
        self.origin = pack(state.generators())
        #: What ``build`` can reach. This seal outlives rebuilds, so it sees what they leave behind.
        self.outer: Seal | None = None
        #: The undeclared values that the last ``build`` made.
        self.constants: dict[str, str] = {}
        #: Whether the libraries' globals hold others' code, and the operators that cannot be looked
        #: into. To find out takes most of a second, so snapshots tell a replacement.
        self.survey: Stream = []
        self.furthest, self.failures = -1, 0

    def run(self, most_retries: int) -> Run:
        while True:
            try:
                if run := self.attempt():
                    return run
                continue
            except Exception as error:
                # From inside DDP's backward pass, a failure comes as a plain RuntimeError.
                is_fault = _job.has_failed() or isinstance(error, TimedOut)
                self.failures += 1
                if isinstance(error, Refused) or not is_fault or self.failures > most_retries:
                    raise
                _log.warning("recovering: %s", str(error).partition("\n")[0])
            _job.abandon()
            if 2 * self.failures >= most_retries:
                # One long wait for a core shortens the next deadlines, and could fail every retry.
                world = _job.communicator()._native
                time.sleep(min(world.shortened_for(), world.join_timeout / 2).total_seconds())
            _job.label(0)
            _job.recover(0)

    def attempt(self) -> Run | None:
        """Returns nothing to ask for the rehearsal, which is a recovery with no fault."""
        _job.label(0)
        snapshots = self.snapshots
        run, declared, seal, at = self.restore()
        _lease.tell("loaded")
        known = snapshots.record
        due = known.due if known else at
        check, first = at + 1 if known else None, known.first if known else at
        # The seconds that snapshots and steps have taken, and the steps, since the last snapshot.
        paused = stepped = count = 0.0
        while True:
            _lease.hold()
            _job.label(at)
            if at in (due, check) or at >= self.steps:
                began, streams, complaint = time.monotonic(), [], ""
                for group in _job._live():
                    group.stream.drain()
                _raise_if_failed()
                try:
                    complaint = "" if at == check != due and at < self.steps else seal.broken()
                    streams = [self.origin, self.survey, *declared.save(seal)]
                except state.Unsaved as error:
                    complaint = complaint or str(error)
                table, costs = snapshots.meet(at, streams, complaint, (paused, stepped, count))
                if at == check and snapshots.commit(table, self.compare):
                    _log.info("nothing has failed, but one recovery is rehearsed now")
                    return None
                if at == due < self.steps:
                    due, check = self.next_due(at, first, costs), at + 1
                    snapshots.begin(at, first, due, is_rehearsal=at == first + _REHEARSED)
                    paused = stepped = count = 0.0
                paused += time.monotonic() - began
            if at >= self.steps:
                _await_the_others()
                return run
            _lease.hold()
            began = time.monotonic()
            run.step(at)
            _raise_if_failed()
            at, count, stepped = at + 1, count + 1, stepped + time.monotonic() - began
            if at > self.furthest:
                self.furthest, self.failures = at, 0

    def next_due(self, at: int, first: int, costs: list[tuple[float, float, float]]) -> int:
        if at == first:
            return at + _REHEARSED
        if self.every:
            return at - at % self.every + self.every
        # The other ranks' pauses include their wait for the slowest.
        paused, stepped, count = min(costs)
        return at + max(math.ceil(paused * count / max(_SHARE * stepped, 1e-9)), 1)

    def restore(self) -> tuple[Run, state.State, Seal, int]:
        saved = self.snapshots.fetch()
        self.origin = [it.copy() for it in saved[0]] if saved else self.origin
        run, complaint = self.rebuild()
        declared = state.State(run.state)
        is_patched, unseen = unpack(saved[1]) if saved else (True, callbacks.unseen_operators())
        patches = callbacks.held_by_libraries() if is_patched else []
        self.survey = pack((bool(patches), unseen))
        roots = {"step": run.step, "": callbacks.Operators(unseen)}
        # The seal comes first, since neither `start` nor a load may change what is not declared.
        seal = Seal(roots, run.ignore, declared, self.outer, patches)
        complaint = complaint or seal.remade(self.constants)
        # Later, a thread may be one that a step has started to write a checkpoint.
        complaint = complaint or ("" if self.furthest >= 0 else seal.shared_with_a_thread())
        if known := self.snapshots.record:
            at, complaint = known.step, complaint or _load(declared, seal, saved[2:])
            _log.info("replaying from step %d", at)
        elif not isinstance(at := run.start(), int) or at < 0:
            raise TypeError(f"`start` must return the first step's number, and not {at!r}")
        _raise_if_failed()
        catch_up()
        rows = gather((complaint, at))
        refuse_if_any([it[0] for it in rows], at)
        if len(firsts := {it[1] for it in rows}) > 1:
            raise Refused(f"`start` gave the ranks different first steps: {sorted(firsts)}")
        return run, declared, seal, at

    def rebuild(self) -> tuple[Run, str]:
        if self.outer:
            # Modules are full of cycles, and two models may not fit.
            gc.collect()
        state.set_generators(unpack(self.origin))
        catch_up()
        earlier, run = callbacks.kernels(), self.build()
        if not isinstance(run, Run):
            raise TypeError(f"`build` must return a graywire.torch.Run, and not {run!r}")
        self.outer = self.outer or Seal({"build": self.build}, run.ignore, held=earlier)
        # PyTorch names groups by a count, in which survivors would be ahead of a replacement.
        has_more = len(_job._live()) != self.groups
        return run, has_more * "`build` made a process group. Make groups and meshes before `train`"


def _raise_if_failed() -> None:
    """A step may have caught the error, and the groups that it did not strike would go on."""
    if _job.has_failed():
        raise GraywireError("a collective call has failed, and the step went on without it")


def _load(declared: state.State, seal: Seal, streams: list[Stream]) -> str:
    try:
        # A failed step may have left a global changed, which its replay would change back.
        return seal.broken() or declared.load(seal, *streams) or seal.broken()
    except state.Unsaved as error:
        return str(error)


def _await_the_others() -> None:
    """Nobody may erase a snapshot or leave while another rank could still need it."""
    world = _job.communicator()
    try:
        dist.barrier()
    except Fenced:
        # If the barrier committed, the others have left, and will come to no recovery.
        give_up, place = time.monotonic() + _READING_S, world.calls - 1
        while (ends := [it.committed for it in world.fenced_calls if it.place == place]) != [True]:
            if ends != [None] or time.monotonic() > give_up:
                raise
            time.sleep(0.01)
