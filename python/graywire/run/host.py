"""This host's ranks: it starts and stops them as the plan says, and reports how they fare."""

import bisect
import itertools
import logging
import math
import os
import signal
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from graywire.run.copies import Copies, Kept, last_kept
from graywire.run.forker import STORE, Forker
from graywire.run.plan import Plan, Report
from graywire.run.saves import Saves

_log = logging.getLogger("graywire.run")

#: A report must stay small, so a host with more partners says that any host may be one.
_MOST_PARTNERS = 16


@dataclass
class _Job:
    """What is known of this host's part in one job."""

    places: tuple[str, ...] = ()
    #: The number of the rank after each place's last.
    ends: tuple[int, ...] = ()
    #: The variables of each rank that runs.
    ranks: dict[int, dict[str, str]] = field(default_factory=dict)
    #: How far each rank has said that it is in ``train``, and which process said so.
    said: dict[int, tuple[str, int]] = field(default_factory=dict)
    calls: Counter[int] = field(default_factory=Counter)
    forks: Counter[int] = field(default_factory=Counter)
    joining: set[int] = field(default_factory=set)
    recovering: set[int] = field(default_factory=set)
    paused: set[int] = field(default_factory=set)
    replacing: set[int] = field(default_factory=set)
    #: The rank that each says is holding it up.
    suspects: dict[int, int | None] = field(default_factory=dict)
    #: The ranks whose present call has loaded a snapshot.
    resuming: set[int] = field(default_factory=set)
    #: The ranks that are in groups of another backend.
    irreplaceable: set[int] = field(default_factory=set)
    may_replace: bool = True
    partners: set[str] = field(default_factory=set)
    #: Whether its ranks have looked for the snapshot, and made its lost copies again.
    is_keeping: bool = False

    def place_of(self, rank: int) -> int:
        return bisect.bisect_right(self.ends, rank)


class Host:
    def __init__(
        self,
        launcher: str,
        report: Report,
        may_restart: bool,
        forker: Forker,
        variables: Callable[[Plan, int], dict[str, str]],
        saves: Saves,
        kept: Callable[[str], Kept] = lambda run: last_kept(run=run),
    ) -> None:
        """``variables`` gives those that all ranks of a place have."""
        self.launcher, self.report = launcher, report
        self.forker, self._variables, self.copies = forker, variables, Copies()
        self.may_restart, self.saves = may_restart, saves
        #: Counts the times that the ranks were killed. Those of an earlier start hold no lease.
        self.start = 0
        #: While the ranks have been asked to end: when their time is up.
        self.kill_at: float | None = None
        self._job, self._jobs = _Job(), set[str]()
        self._kept = kept
        #: The launchers whose hosts shared this one's pieces, in the last job that kept any.
        self.partners: set[str] = set()
        #: Rises whenever all of a job's ranks have met to fetch or commit a snapshot.
        self.meetings = 0
        #: Whether the plan has let go of this host's copies, which it does once a job has its own.
        self._is_left = False
        self._take_stock("")

    @property
    def has_ranks(self) -> bool:
        return bool(self._job.ranks)

    @property
    def is_keeping(self) -> bool:
        return self._job.is_keeping

    @property
    def is_past_train(self) -> bool:
        return all(self._job.said.get(it, ("", 0))[0] == "returned" for it in self._job.ranks)

    def note(self, **news: Any) -> None:
        self.report = self.report._replace(**news)

    def write_out(self) -> None:
        """Has the folders given whatever they lack of this host's checkpoints in memory."""
        self.saves.write_out(self.report.run)
        self.note(is_owing=True)

    def stop(self, number: int, kill_at: float) -> None:
        """Asks the ranks to end. Nothing cuts their time short, and their exits are not reported."""
        if self.kill_at is None and self._job.places:
            self.kill_at = kill_at
            self.copies.note_signal()
            self.forker.stop(self.start, number)
            # A scheduler may kill this launcher just as the ranks' time is up.
            self.write_out()

    def follow(self, plan: Plan, kill_at: float, are_stopped: bool) -> None:
        """Ranks that ``are_stopped`` for want of a lease could not act on a signal."""
        if plan.run != self.report.run:
            self._take_stock(plan.run)
        is_left = bool(plan.keepers) and self.launcher not in (*plan.keepers, *plan.places)
        if is_left and not self._is_left:
            self.copies.note_leaving()
        report, self._is_left = self.report, is_left
        if (plan.restarts, plan.job) == (report.restarts, report.job):
            return
        # A host that has missed a plan may find that the next job has begun.
        if not (plan.job or plan.is_urgent or are_stopped):
            self.stop(signal.SIGTERM, kill_at)
        if self.kill_at is not None:
            return
        self._kill()
        lasting = Report._fields.index("restarts")
        self.report = Report._make([*report[:lasting], *Report("", 0)[lasting:]])
        self.note(restarts=plan.restarts, job=plan.job)
        if not plan.job or self.launcher not in plan.places:
            return
        if report.is_leaving or plan.job in self._jobs:
            self.note(failure=f"{report.name} has left the job")
            return
        self._jobs.add(plan.job)
        self.note(has_served=True)
        self._job = _Job(plan.places, (*itertools.accumulate(plan.ranks),))
        place = plan.places.index(self.launcher)
        _log.info("%s takes place %d, after %d restarts", report.name, place, plan.restarts)
        common = self._variables(plan, place)
        if place == 0:
            self.forker.fork(self.start, common | {"RANK": str(STORE)})
        for local in range(report.size):
            rank = sum(plan.ranks[:place]) + local
            own = {"RANK": str(rank), "ROLE_RANK": str(rank), "LOCAL_RANK": str(local)}
            self._fork(rank, common | own)

    def listen(self, now: float) -> None:
        for what, start, rank, pid, detail in self.forker.reports():
            if what == "keeps":
                self.copies.note(detail)
                self.saves.note_root(detail)
            elif start != self.start:
                continue
            elif what == "stopped":
                self.kill_at = -math.inf
            elif what != "exited":
                self._on_word(rank, pid, what, detail)
            elif self.kill_at is None:
                self._on_exit(rank, pid, detail)
        if self.kill_at is not None and now > self.kill_at:
            # A rank that was still starting has since made its folder.
            self.copies.note_signal()
            self._kill()
            if not self.report.failure and (self.report.has_quit or not self.report.is_done):
                self.note(failure=f"{self.report.name} has left the job", is_done=False)
        # A job reads its own hosts' memory, so their writes could give it nothing more.
        is_settled = self.saves.is_written or (self.has_ranks and self.saves.is_stuck)
        self.note(
            is_joining=bool(self._job.joining),
            is_recovering=bool(self._job.recovering),
            is_paused=not self._job.paused.isdisjoint(self._job.ranks),
            is_replacing=bool(self._job.replacing),
            is_stopping=self.kill_at is not None,
            losses=self.saves.count_losses(),
            is_owing=self.kill_at is not None or not is_settled,
        )

    def _take_stock(self, run: str) -> None:
        """A run that the user has not named gets its name from the plan."""
        kept = self._kept(run)
        self.note(kept_at=kept.at, kept_step=kept.step, kept_ranks=kept.ranks, run=run)
        self.write_out()

    def _fork(self, rank: int, variables: dict[str, str]) -> None:
        """A higher count of forks is this launcher's word that a new process is of the same job."""
        supervisor = f"{os.getpid()} {self.report.run} {self._job.forks[rank]}"
        self._job.ranks[rank] = variables
        self._job.forks[rank] += 1
        self.forker.fork(self.start, variables | {"GRAYWIRE_SUPERVISOR": supervisor})

    def _kill(self) -> None:
        self.forker.kill()
        self.start, self._job, self.kill_at = self.start + 1, _Job(), None
        self.write_out()

    def _on_word(self, rank: int, pid: int, what: str, detail: Any) -> None:
        job = self._job
        if what in ("entered", "loaded", "returned", "refused"):
            job.said[rank] = what, pid
            job.recovering.discard(rank)
        match what:
            case "joining":
                job.joining.add(rank) if detail else job.joining.discard(rank)
            case "paused":
                job.paused.add(rank) if detail else job.paused.discard(rank)
            case "suspects":
                job.suspects[rank] = detail
                places = {job.place_of(it) for it in job.suspects.values() if it is not None}
                self.note(suspects=tuple(sorted(places)))
            case "entered":
                job.calls[rank] += rank not in job.replacing
                job.resuming.discard(rank)
                self.note(is_training=True, is_between_calls=False)
            case "resumed":
                job.resuming.add(rank)
            case "missed":
                self.note(has_missed=True)
            case "recovering":
                job.recovering.add(rank)
            case "shares":
                self._on_shares(detail)
            case "holds":
                self.note(has_checkpoint=True)
                if detail:
                    self.saves.note_folder(*detail)
                if self.kill_at is not None:
                    self.write_out()
            case "advanced":
                self.note(has_advanced=True)
            case "loaded":
                job.replacing.discard(rank)
                job.irreplaceable |= {rank} if detail else set()
                # With no snapshot to fetch, a rank has said that it shares nothing.
                self.note(call=job.calls[rank], has_resumed=self.report.partners != ())
            case "committed":
                # A replacement can join only the first call of `train`.
                job.may_replace = detail[0] == 1
                has_advanced = self.report.has_advanced or rank in job.resuming
                self.note(progress=tuple(detail), has_advanced=has_advanced)
            case "returned":
                self.note(has_returned=True, is_between_calls=True)
            case "drained":
                self.note(is_parked=True)

    def _on_shares(self, ranks: list[int] | None) -> None:
        job = self._job
        # The set only grows, so that the plan does not change with each snapshot.
        job.partners.update(job.places[job.place_of(it) % len(job.places)] for it in ranks or ())
        job.partners.discard(self.launcher)
        job.is_keeping, self.partners, self.meetings = True, job.partners, self.meetings + 1
        partners = tuple(sorted(job.partners)) if len(job.partners) <= _MOST_PARTNERS else None
        self.note(partners=(self.launcher,) if ranks is None else partners)

    def _on_exit(self, rank: int, pid: int, status: int) -> None:
        job, report = self._job, self.report
        variables, (said, speaker) = job.ranks.pop(rank, None), job.said.pop(rank, ("", 0))
        job.recovering.discard(rank)
        job.paused.discard(rank)
        if not status:
            job.joining.discard(rank)
            if not (job.ranks or report.failure):
                self.copies.note_exits()
            self.note(
                is_done=not job.ranks and not report.failure,
                has_quit=report.has_quit or said in ("entered", "loaded"),
            )
            return
        how = f"was killed by signal {-status}" if status < 0 else f"exited with {status}"
        words = f"rank {rank} {how}" if variables else f"PyTorch's store {how}"
        # A wrapper's child may outlive it, and a wrapper would do again all that came before.
        is_simple = status < 0 and (said, speaker) == ("loaded", pid) and job.may_replace
        is_allowed = self.may_restart and rank not in job.irreplaceable and not report.has_returned
        if variables and is_simple and is_allowed:
            _log.warning("%s: forking it again", words)
            job.may_replace = False
            job.replacing.add(rank)
            self._fork(rank, variables)
        elif said == "refused" or not report.failure:
            self.note(failure=words, is_refusal=said == "refused")
            self.write_out()
