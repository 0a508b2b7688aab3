"""The snapshots of one call of ``train``: which one it goes on from, and what is left when it ends."""

import atexit
import contextlib
import logging
import math
import os
import secrets
import sys
import time
from collections.abc import Sequence
from types import FrameType
from typing import Any

import torch.distributed as dist

from graywire import GraywireError, _lease, _native
from graywire.torch import _job
from graywire.torch._train import identity, replicas, runs
from graywire.torch._train.agreement import (
    Refused,
    gather,
    gather_late,
    has_ordered_sums,
    refuse_if_any,
)
from graywire.torch._train.directory import Directory, how_to_resume
from graywire.torch._train.folder import mark
from graywire.torch._train.history import CAUSES, History
from graywire.torch._train.identity import Label
from graywire.torch._train.judge import Judge
from graywire.torch._train.keeper import Keeper
from graywire.torch._train.lineages import ENDED, QUIT, RAISED, RETURNED, Lineages, Standing
from graywire.torch._train.pieces import Stream, cut, name_of
from graywire.torch._train.records import Record, Table
from graywire.torch._train.sources import Origins
from graywire.torch._train.watcher import EXITED

_log = logging.getLogger("graywire")

#: How often a recovery looks again, if copies are damaged even while it reads them.
_MOST_SEARCHES = 5
#: After this many steps optimizers have made their state, so snapshots have their full size.
_GROWN = 2
_MOST_NAMES = 32


def _line(odds: Sequence[list[str]]) -> str:
    """What would let the snapshot be used. A name with words in it stands for no variable."""
    names = sorted({x for it in odds for x in it if " " not in x.partition(" (")[0]})
    advice = f". If no weight depends on these, add `ignore={names[:_MOST_NAMES]}` to the `Run`"
    return advice if names else ""


class Snapshots:
    #: These exist from the first :meth:`fetch` on.
    directory: Directory
    lineages: Lineages
    history: History
    keeper: Keeper

    def __init__(
        self, memory: str | os.PathLike[str], call: int, steps: int, options: str, caller: FrameType
    ) -> None:
        self.memory, self.call, words = memory, call, f"train(), for {steps} steps"
        #: What the ranks must have alike, and what a later start must have.
        self.terms = f"call {call} of {words}, {options}, GRAYWIRE_RUN={runs.name()}"
        self.script = f"{words}, in {sys.argv}"
        self.world, self.pid = _job.communicator(), os.getpid()
        #: No other job ever has this name. A replacement learns it from the survivors.
        self.job = secrets.token_hex(16)
        self.is_open = self.has_claimed = False
        #: The snapshots of this process's last call, until this one has made its own.
        self.previous: Snapshots | None = None
        self.origins = Origins(caller)
        #: This rank's label without the part that ``build`` gives, and with it.
        self.around = self.label = identity.surroundings(caller, self.origins)
        #: The labels of this process's earlier calls.
        self.earlier: list[Label] = []
        #: The fetched snapshot's label, and the lineage that the last ``build`` was compared with.
        self.offered: Stream = []
        self.compared = ""
        #: What holds only during a second ``build`` for that lineage.
        self.second_build = contextlib.ExitStack()
        #: What all ranks call the last search: a new lineage's name, and that of the call's end.
        self.turn = ""
        #: When that search began, by the first rank's clock.
        self._opened_ns = 0
        #: The furthest step that a living rank knows to have committed.
        self.reached = -1
        #: Until a fault, a host that cannot keep snapshots is refused. After one it may be a spare.
        self.is_untroubled = not runs.restarts()
        self.is_draining = self.is_short = self._has_digests = False
        #: This rank's pieces, and all ranks' names of theirs, when they last met.
        self.live: dict[str, Stream] = {}
        self.names: Table = []

    @property
    def record(self) -> Record | None:
        return self.keeper.record

    def follow(self, previous: "Snapshots | None") -> None:
        """Notes that the script has gone on from its ``previous`` call to this one."""
        if previous:
            self.earlier = [*previous.earlier, previous.label._replace(made=previous.around.made)]
        self.previous = previous if not previous or previous.is_open else previous.previous
        if self.previous:
            self.previous.lineages.leave(ENDED, self.previous.turn)
            self.previous.directory.close()

    def fetch(self) -> list[Stream]:
        """This rank's streams of the furthest whole snapshot that may be this call's, if there is one.

        Their memory is used again by the next snapshot. :meth:`claim` must come before any load.
        """
        self.second_build.close()
        self.turn, self.live = self._open(), {}
        for _ in range(_MOST_SEARCHES):
            found = self.lineages.search()
            self.keeper = Keeper(self.world, self.directory, found.lineage if found else self.turn)
            self.history.recall(self.keeper.lineage)
            if not found:
                self._begin_afresh()
                return []
            self._has_digests = bool(self.history.rows)
            if streams := self.keeper.bring(found.record, found.holders):
                self.offered, *streams = streams
                if self.compared == found.lineage not in self.lineages.own():
                    self.second_build.enter_context(identity.filling_new_tensors())
                return streams
        raise GraywireError(f"something keeps damaging the snapshots in {self.memory}")

    def claim(self, made: dict[str, str], given: dict[str, str], judge: Judge, latest: int) -> bool:
        """Whether what was fetched is this call's, by what ``build`` made from its first stream.

        If not, the caller must fetch and build again. ``latest`` is the latest checkpoint's step.
        """
        self.second_build.close()
        outer = judge.numbered(self.around._replace(given=given | self.around.given), self.earlier)
        fixed = judge.outline() | outer.made
        earlier, self.label = self.label, outer._replace(made=made | fixed)
        lineage, record = self.keeper.lineage, self.record
        standing = self.lineages.standings[lineage]
        if record and standing != Standing.OWN:
            is_second, self.compared = self.compared == lineage, lineage
            # A record of version 1 has no labels, and is known by its run's name and its command.
            theirs = identity.decode(self.offered) if self.offered else self.label
            # What two builds of one process make otherwise says nothing of whose a snapshot is.
            steady = self.label & earlier if is_second else self.label
            # A spare has values of its own, so the ranks that have kept their hosts speak for it.
            moved = gather_late(self.label.has_moved(theirs))
            is_strict = standing == Standing.DOUBTED and (all(moved) or not moved[self.world.rank])
            odd, others = steady.differences(theirs)
            is_elsewhere = self.label.has_another_place(theirs)
            odd = {it for it in odd if not judge.may_differ(it, others, is_elsewhere)}
            odd |= judge.choices(others) if is_strict else judge.settings(others, is_elsewhere)
            odds, seconds = zip(*gather_late((sorted(odd)[:_MOST_NAMES], is_second)), strict=True)
            if words := [f"`{it[0]}` differs on rank {at}" for at, it in enumerate(odds) if it]:
                if all(seconds):
                    why = f"it may be another call's, as {words[0]}{_line(odds)}"
                    self.lineages.reasons[lineage] = why
                    self.lineages.standings[lineage] = Standing.FOREIGN
                return False
        elif record:
            self._check_replacements(judge, fixed)
        if lineage in self._close_abandoned(latest):
            return False
        self.has_claimed = True
        if not record and self.lineages.is_first:
            self.lineages.descent.note_start(latest, self.lineages.script, self._opened_ns)
        self.lineages.adopt(lineage)
        if record:
            self.reached, self.is_untroubled = max(self.reached, record.step), False
            self.lineages.erase_spent(up_to=record.step)
            _lease.tell("resumed")
            _native.note_snapshot()
        return True

    def meet(
        self, step: int, streams: list[Stream], complaint: str, news: Any
    ) -> tuple[Table, Any]:
        """Tells all ranks the names of this one's pieces. Returns all names, and all ranks' ``news``."""
        self.keeper.transfers.finish()
        streams = [self.label.encode(), *streams]
        named = [[(name_of(piece), piece) for piece in cut(stream)] for stream in streams]
        self.live = dict(it for stream in named for it in stream)
        names = [[name for name, _ in stream] for stream in named]
        rows = gather((complaint or self.keeper.complaint, names, news, _lease.is_draining()))
        refuse_if_any([it[0] for it in rows], step)
        self.names, self.is_draining = [it[1] for it in rows], any(it[3] for it in rows)
        return [it[1:] for it in self.names], [it[2] for it in rows]

    def begin(self, step: int, first: int, due: int) -> None:
        """Copies the pieces that were last named."""
        call = self.lineages.script, self.lineages.members, self.lineages.is_first
        table, labels = [it[1:] for it in self.names], [it[0] for it in self.names]
        record = Record(*call, step, first, due, table, labels, [])
        replicas.compare(self.record, record, self.world.rank)
        # Later a host's lack of room may pass, and a refusal would cost the steps so far.
        must_fit = step <= first + _GROWN and self.is_untroubled
        live, self.live = self.live, {}
        self.keeper.begin(record, live, self._reclaim, must_fit)

    def secure(self) -> None:
        """Lets a recovery take the snapshot that has begun, so that it replays no earlier step."""
        self.keeper.transfers.finish()
        _lease.hold()
        self.keeper.publish()

    def commit(self, after: Table, compare: bool) -> None:
        """One step after a snapshot or a load."""
        if not self.keeper.pending:
            assert self.record
            # The releases that kept no digests of steps had another order for small `ordered` sums.
            compare &= self._has_digests or not has_ordered_sums()
            if compare and (odd := [r for r, it in enumerate(self.record.after) if it != after[r]]):
                raise Refused(
                    f"step {self.record.step} gave other bits when it was run again, on ranks "
                    f"{odd[:8]}. {CAUSES}"
                )
            return
        record = self.keeper.pending._replace(after=after)
        # The wait for pieces may have taken longer than a lease lasts.
        _lease.hold()
        has_committed = self.keeper.commit(record, is_thorough=self.is_draining)
        self._report(record.step, has_committed)
        if not has_committed:
            return
        self.reached = record.step
        self.history.forget(before=record.step)
        self._reclaim(up_to=record.step)
        _lease.tell("committed", [self.call, record.step])
        _native.note_snapshot()
        if self.is_draining and self.keeper.is_safe:
            # No rank begins another step, and the next job goes on from this snapshot.
            dist.barrier()
            _lease.park()

    def note_checkpoint(self, step: int) -> None:
        """This rank's `latest` has given that."""
        self.lineages.descent.note_checkpoint(step, self.keeper.folder.path)

    def end(self, error: BaseException | None) -> None:
        """Erases what nothing can need any more, and leaves the rest for other processes to take."""
        self.second_build.close()
        self.live, self.offered = {}, []
        # The keeper's transfers hold memory.
        vars(self).pop("keeper", None)
        if not self.is_open:
            return
        is_launched = bool(self.directory.launch.run)
        if not error:
            self._reclaim()
            self.lineages.leave(RETURNED, self.turn)
            # A launcher would start the script again if a rank were lost now.
            if not is_launched:
                self._erase()
            elif runs.name() and not self.directory.launch.is_graywires:
                for lineage in self.lineages.own():
                    self.directory.erase_after_launcher(lineage)
        elif isinstance(error, Refused) and not (is_launched or runs.name()):
            # Every rank has left, and nothing but their job knew of the snapshots.
            self._erase()
        elif self.reached >= 0:
            for path in self.lineages.held():
                mark(path, [RAISED] * isinstance(error, Exception))
                mark(path, [QUIT] * isinstance(error, SystemExit))
            if runs.name():
                _log.warning("%s", how_to_resume(self.directory.root))
        self.directory.close()
        atexit.register(self._exit, has_returned=not error)

    def _close_abandoned(self, latest: int) -> set[str]:
        """A run has gone back if a checkpoint that it had seen is gone at this start, or was at one."""
        lineages, fetched = self.lineages, self.keeper.lineage
        ours = {it for it, standing in lineages.standings.items() if standing == Standing.PRESUMED}
        seen = {
            it: lineages.descent.checkpoint_of(it) for it in (ours | {fetched}) - lineages.own()
        }
        gone: dict[str, int] = {}
        for it in seen:
            starts = lineages.descent.starts_after(it, lineages.script) if it in ours else []
            # With no checkpoint at all, a fault may have struck as the script replaced its only one.
            lows = [x for x in (latest, *starts) if x or it not in lineages.launched]
            gone |= {it: min(lows)} if lows and min(lows) < seen[it] else {}
        if fetched in gone and not latest:
            raise Refused(
                f"this run's snapshot came after a checkpoint of step {seen[fetched]}, and `latest` "
                "now finds none. Bring that back, or begin anew: give the run another GRAYWIRE_RUN, "
                f"or remove {self.directory.stem} from each host's `memory`"
            )
        if gone:
            why = f"the run has gone back from the checkpoint of step {max(map(seen.__getitem__, gone))}"
            lineages.close(set(gone), f"{why} to that of step {min(gone.values())}")
        return set(gone)

    def _check_replacements(self, judge: Judge, fixed: dict[str, str]) -> None:
        """One runs the script from its top, and may have come to another trial than the job is in."""
        odd = set()
        if self.offered and not self.has_claimed:
            made, given = self.label.differences(theirs := identity.decode(self.offered))
            odd = judge.settings(given, self.label.has_another_place(theirs))
            odd |= {it for it in made & fixed.keys() if not judge.may_differ(it, given)}
        for rank, paths in enumerate(odds := gather_late(sorted(odd)[:_MOST_NAMES])):
            if paths:
                # This is no refusal, since a restart of all ranks would not meet it again.
                raise GraywireError(
                    f"the replacement of rank {rank} has another `{paths[0]}` than the lost rank "
                    f"had{_line(odds)}"
                )

    def _exit(self, has_returned: bool) -> None:
        if os.getpid() != self.pid:
            return
        if not has_returned:
            # The script has gone on to nothing else, so a restart will make the same call.
            self.lineages.unmark_own(RAISED)
        else:
            for path in self.lineages.held():
                _native.create_at_success(f"{path.resolve()}/mark.{EXITED}")
        self.directory.close()

    def _erase(self) -> None:
        self.directory.erase(self.lineages.own(), even_if_held=True)

    def _reclaim(self, up_to: float = math.inf) -> None:
        self.lineages.erase_spent(up_to)
        if previous := self.previous:
            self.previous = None
            previous._reclaim(up_to=-1)
            self.lineages.descent.give_up(previous.lineages.own())
            previous._erase()
            previous.directory.close()
            atexit.unregister(previous._exit)

    def _open(self) -> str:
        """Returns a name for a new lineage."""
        own = self.job, self.terms, secrets.token_hex(8), self.script, identity.member(self.world)
        rows = gather((not self.is_open, *own, self.reached, self.is_untroubled, time.time_ns()))
        are_new, _, terms, names, scripts, members, reached, calm, times = zip(*rows, strict=True)
        self._opened_ns = times[0]
        for rank, theirs in enumerate(terms):
            if theirs != terms[0]:
                raise Refused(
                    f"rank 0 is in {terms[0]}, but rank {rank} is in {theirs}. A replacement can "
                    "join only a script's first call, so make all the steps in one"
                )
        self.job, self.reached, self.is_untroubled = min(rows)[1], max(reached), all(are_new + calm)
        if not self.is_open:
            self.directory = Directory(self.memory, self.job, self.world.rank, self.world.size)
            self.lineages = Lineages(self.directory, scripts[0], members, self.call)
            self.history = History(self.directory)
            for lineage in self.previous.lineages.own() if self.previous else ():
                self.lineages.standings[lineage] = Standing.FOREIGN
                self.lineages.past.add(lineage)
            self.is_open = True
        return str(names[0])

    def _begin_afresh(self) -> None:
        """The last resort, which is refused or logged if the run may have been further."""
        found = self.lineages.furthest.keys() - self.lineages.past
        if any(self.lineages.standings[it] == Standing.FOREIGN for it in found):
            _lease.tell("missed")
        passed = self.lineages.passed_over()
        for lineage, head in passed.items():
            if self.lineages.standings[lineage] != Standing.FOREIGN:
                self.is_untroubled, why = False, "every copy of some piece of it is lost"
            else:
                theirs = f"it is of {len(head.members)} ranks in {head.script}"
                why = self.lineages.reasons.get(lineage, f"it is another call's, as {theirs}")
                if runs.name() and lineage in self.lineages.unfinished and self.reached < 0:
                    raise Refused(
                        f"this run has the name of another. Its snapshot of step {head.step} is not "
                        f"loaded: {why}. Give each run a GRAYWIRE_RUN of its own, or remove "
                        f"{self.directory.stem} from each host's `memory`"
                    )
            if lineage not in self.lineages.past:
                self._warn_once(
                    f"back to `start`, and not to the snapshot of step {head.step}: {why}"
                )
        seen = (self.lineages.own() | self.lineages.reasons.keys()) & self.lineages.furthest.keys()
        if self.reached >= 0 and not seen:
            self._warn_once(
                f"back to `start`: every copy of step {self.reached}'s snapshot is lost"
            )
        elif not passed and self.call == 1 and (runs.name() or runs.restarts()):
            self._warn_once(f"no host has a snapshot of this run in {self.memory}: on from `start`")
        troubles = gather(self.directory.trouble)
        if self.is_untroubled:
            refuse_if_any([it and f"snapshots cannot be kept in `memory`: {it}" for it in troubles])
        self.lineages.standings[self.keeper.lineage] = Standing.OWN
        _lease.tell("shares", [])

    def _report(self, step: int, has_committed: bool) -> None:
        was_short, self.is_short = self.is_short, not (has_committed and self.keeper.is_safe)
        if self.is_short:
            last = f"step {self.record.step}'s stays" if self.record else "there is none yet"
            lack = "has only one copy of some pieces"
            fate = lack if has_committed else f"is skipped, and {last}"
            self._warn_once(
                f"the snapshot of step {step} {fate}: {self.memory} is full or damaged for ranks "
                f"{self.keeper.short[:8]}"
            )
        elif was_short:
            self._warn_once(f"the snapshot of step {step} has all its copies again")

    def _warn_once(self, words: str) -> None:
        """Once on each host."""
        if self.world.servers.index(self.world.servers[self.world.rank]) == self.world.rank:
            _log.warning("%s", words)
