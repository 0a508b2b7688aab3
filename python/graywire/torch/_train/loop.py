"""The loop of ``train``: it builds, restores, steps and takes snapshots, until the last step."""

import gc
import logging
import math
import time
from collections.abc import Callable

import torch.distributed as dist

from graywire import Fenced, TimedOut, _lease
from graywire.torch import _half_steps, _job
from graywire.torch._train import callbacks, chance, compiling, loaders, precedence
from graywire.torch._train.agreement import Refused, agree, catch_up, end_calls, gather
from graywire.torch._train.judge import Judge
from graywire.torch._train.packing import pack, unpack
from graywire.torch._train.pieces import Stream, name_of
from graywire.torch._train.seal import Seal
from graywire.torch._train.session import Run, Saved, Session, Survey, given
from graywire.torch._train.snapshots import Snapshots
from graywire.torch._train.state import Unsaved
from graywire.torch._train.trust import is_trusted
from graywire.torch._train.twin import Twin, can_be_built_twice, warn_of_kernels

_log = logging.getLogger("graywire")

#: About the shares of the steps' time that snapshots take by default, the steps' digests, and both.
_SHARE, _DIGESTS_SHARE, _WHOLE_SHARE = 0.025, 0.01, 0.03
#: The second snapshot comes after this many steps. By then optimizers have made their state.
_EARLY = 2
#: How long, in seconds, a rank that has been fenced may take to read how its call ended.
_READING_S = 5
_REGISTERS = (
    "`build` patches a library, and makes other values each time that it runs. Patch it before "
    "`train`, or derive all values from a seed"
)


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
        self.origin = pack(chance.generators())
        #: What ``build`` can reach. This seal outlives rebuilds, so it sees what they leave behind.
        self.outer: Seal | None = None
        #: Digests of what the outer seal has found, by which a snapshot is known for this call's.
        self.given: dict[str, str] = {}
        self.furthest, self.failures, self.is_under_way = -1, 0, False

    def run(self, most_retries: int) -> Run:
        while True:
            try:
                return self.attempt()
            except Exception as error:
                # From inside DDP's backward pass, a failure comes as a plain RuntimeError.
                is_fault = _job.has_failed() or isinstance(error, TimedOut)
                self.failures += 1
                if isinstance(error, Refused) or not is_fault or self.failures > most_retries:
                    raise
                _log.warning("recovering: %s", str(error).partition("\n")[0])
            _lease.tell("recovering")
            _job.abandon()
            if 2 * self.failures >= most_retries:
                # One long wait for a core shortens the next deadlines, and could fail every retry.
                world = _job.communicator()._native
                time.sleep(min(world.shortened_for(), world.join_timeout / 2).total_seconds())
            _job.label(0)
            _job.recover(0)
            _half_steps.forget_updates()

    def attempt(self) -> Run:
        _job.label(0)
        snapshots = self.snapshots
        run, session, twin, at = self.restore()
        _lease.has_loaded()
        known = snapshots.record
        due, saved_at, has_just_saved = known.due if known else at, at, False
        check, first = at + 1 if known else None, known.first if known else at
        # Since the last snapshot: the seconds of snapshots, steps and their digests, and the steps.
        paused = stepped = digested = count = 0.0
        while True:
            _lease.hold()
            _job.label(at)
            if at in (due, check) or at >= self.steps:
                began, streams, complaint = time.monotonic(), [], ""
                end_calls()
                try:
                    if at == due or at >= self.steps:
                        complaint = session.seal.broken()
                    streams = [self.origin, *session.save()]
                except Unsaved as error:
                    complaint = complaint or str(error)
                if twin.session and first < at == due < self.steps:
                    complaint = twin.rehearse(session, streams, complaint)
                _lease.hold()
                cost = paused, stepped, digested, count
                table, costs = snapshots.meet(at, streams, complaint, cost)
                if at == check:
                    is_replay = known and known.after and at == known.step + 1
                    table = session.comparable(table, known.after) if known and is_replay else table
                    snapshots.commit(table, self.compare)
                if at == due < self.steps:
                    due, check = self.next_due(at, first, costs), at + 1
                    snapshots.begin(at, first, due)
                    if has_just_saved:
                        snapshots.secure()
                    paused = stepped = digested = count = 0.0
                paused += time.monotonic() - began
            if at >= self.steps:
                _await_the_others()
                return run
            _lease.hold()
            began, self.is_under_way = time.monotonic(), True
            run.step(at)
            end_calls()
            if self.compare:
                session.state.synchronize()
            allowed = _DIGESTS_SHARE * (step_s := time.monotonic() - began)
            has_saved = precedence.has_saved(snapshots, run, saved_at, at + 1)
            compared = session if self.compare else None
            if has_just_saved := snapshots.history.check(at, compared, allowed, has_saved):
                due = saved_at = at + 1
            digested += min(time.monotonic() - began - step_s, 2 * allowed)
            at, count, stepped = at + 1, count + 1, stepped + step_s
            if at > self.furthest:
                self.furthest, self.failures = at, 0

    def next_due(self, at: int, first: int, costs: list[tuple[float, ...]]) -> int:
        if at == first:
            return at + _EARLY
        if self.every:
            return at - at % self.every + self.every
        # The other ranks' pauses include their wait for the slowest.
        paused, stepped, digested, count = min(costs)
        allowed = min(_SHARE * stepped, _WHOLE_SHARE * stepped - digested)
        return at + max(math.ceil(paused * count / max(allowed, 1e-9)), 1)

    def restore(self) -> tuple[Run, Session, Twin, int]:
        while not (claimed := self.claim()):
            pass
        run, session, twin, saved = claimed
        # Later, a thread may be one that a step has started to write a checkpoint.
        complaint = "" if self.furthest >= 0 else session.seal.shared_with_a_thread()
        may_differ = Judge(self.snapshots.origins, session).may_differ
        complaint = complaint or session.adopt(saved.built if saved else twin.built, may_differ)
        if saved and (known := self.snapshots.record):
            # A load makes collective calls, so all ranks must come to it.
            agree(complaint, at := known.step)
            _log.info("replaying from step %d", at)
            complaint = session.load(saved, may_differ) or session.seal.broken()
        else:
            at = precedence.first_step("start", run.start)
            session.part_from_checkpoint()
        agree(complaint, at)
        return run, session, twin, at

    def claim(self) -> tuple[Run, Session, Twin, Saved | None] | None:
        """Builds for the furthest snapshot. Returns nothing if it must fetch and build again."""
        streams = self.snapshots.fetch()
        saved = Saved(streams) if streams else None
        origin = [it.copy() for it in streams[0]] if saved else self.origin
        # A rank whose kernels are those of a plain loop at its start keeps them.
        self.is_under_way |= bool(saved)
        if self.is_under_way:
            compiling.load(saved.compiled if saved else {})
        run, session = self.rebuild(origin, saved.survey if saved else None)
        made, twin = self.fingerprint(session), Twin(None)
        own, latest = precedence.latest(run)
        if saved and not precedence.lets_load(self.snapshots, latest):
            return None
        if self.compare and not saved:
            warn_of_kernels(session)
        if not saved and can_be_built_twice(session):
            drawn = pack(chance.generators())
            second, other = self.rebuild(origin, session.survey)
            again = self.fingerprint(other)
            is_alike = made == again and name_of(drawn) == name_of(pack(chance.generators()))
            if all(gather(is_alike)):
                # Whatever a build registers with a library is the later one's.
                run, session, other = second, other, session
            else:
                # The first may have filled a cache, and only it is what a plain loop would train.
                agree(_REGISTERS * (session.patches != other.patches))
                chance.set_generators(unpack(drawn))
                assert self.outer
                session = Session(run, self.outer, session.survey)
                made = {path: it for path, it in made.items() if again.get(path) == it}
            twin = Twin(other)
            del second, other
            if not twin.session:
                gc.collect()
        judge = Judge(self.snapshots.origins, session)
        if not self.snapshots.claim(made, self.given, judge, latest):
            return None
        self.snapshots.note_checkpoint(own)
        self.origin = origin
        return run, session, twin, saved

    def fingerprint(self, session: Session) -> dict[str, str]:
        made, complaint = {}, ""
        try:
            made = session.fingerprint()
        except Unsaved as error:
            complaint = str(error)
        # PyTorch names groups by a count, in which survivors would be ahead of a replacement.
        if len(_job._live()) != self.groups:
            complaint = "`build` made a process group. Make groups and meshes before `train`"
        agree(precedence.complaint(session.run) or complaint)
        return made

    def rebuild(self, origin: Stream, survey: Survey | None) -> tuple[Run, Session]:
        if self.outer:
            # Modules are full of cycles, and two models may not fit.
            gc.collect()
        loaders.watch()
        chance.set_generators(unpack(origin))
        catch_up()
        earlier, run = callbacks.kernels(), self.build()
        if not isinstance(run, Run):
            raise TypeError(f"`build` must return a graywire.torch.Run, and not {run!r}")
        try:
            if not self.outer:
                self.outer = Seal({"build": self.build}, run.ignore, held=earlier, step=run.step)
                self.given = given(self.outer)
            session = Session(run, self.outer, survey)
        except Unsaved as error:
            # The other ranks hear this at the end of `fingerprint`, which they come to next.
            agree(str(error))
            raise
        session.has_kernels = not all(is_trusted(x) for x, _ in callbacks.kernels()[len(earlier) :])
        return run, session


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
