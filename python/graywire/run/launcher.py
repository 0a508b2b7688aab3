"""One launcher's life: it joins its host to the agreement, and says when to exit. It does no I/O."""

import math
import os
import signal
from typing import NamedTuple

from graywire.run.agreement import Agreement
from graywire.run.host import Host
from graywire.run.peers import LEASE, SILENCE

#: The exit status of a launcher that cannot go on, while the run may. A run that has failed gives 1.
HOST_FAILED = os.EX_TEMPFAIL
#: How long a launcher that has nothing left to do waits for word of the others.
_LAST_WAIT = 5 * SILENCE


class Exit(NamedTuple):
    status: int
    why: str
    #: Whether no later job of the run can need this host's copies.
    is_over: bool = True
    #: Whether the whole run has ended well.
    is_well: bool = False
    #: Whether no job of the run can follow, on any host.
    is_final: bool = False
    #: Whether ``train`` has come to its end without this host.
    is_outrun: bool = False


class Launcher:
    def __init__(self, agreement: Agreement, host: Host) -> None:
        self.agreement, self.host, self.rules = agreement, host, agreement.rules
        #: The signal that has told this launcher to end, and whether one has told it to drain.
        self.ending: int | None = None
        self.wants_drain = False
        #: Until when the ranks may go on, and whether a signal stops them then.
        self._until, self._is_enforced = -math.inf, False
        #: By the clock that stands in a pause: when the run was last well, and this host last busy.
        self._well = self._busy = 0.0
        self._has_quorum = self._has_given_up = False
        self._losses = 0

    @property
    def is_snapshot_kept(self) -> bool:
        """Whether a job is seeing to its copies. Without a quorum, one of its hosts may be lost."""
        return self.host.is_keeping and self._has_quorum

    def relays(self) -> tuple[list[str], list[str]] | None:
        """Who has shared this host's pieces, and who else could take them, the next place first."""
        plan, own, partners = self.agreement.plan, self.agreement.id, self.host.partners
        if not partners or plan.end or self.host.report.is_leaving:
            return None
        at = plan.places.index(own) if own in plan.places else 0
        ring = dict.fromkeys((*plan.places[at:], *plan.places[:at], *sorted(partners)))
        ring.pop(own, None)
        return [it for it in ring if it in partners], [it for it in ring if it not in partners]

    def turn(self, now: float) -> Exit | None:
        agreement, host = self.agreement, self.host
        agreement.peers.advance(now)
        ran = agreement.peers.ran
        kill_at = ran + self.rules.grace
        if self.ending and not host.report.is_leaving:
            host.note(is_leaving=True)
            host.stop(self.ending, kill_at)
        if self.wants_drain and not host.report.wants_drain:
            host.note(wants_drain=True)
        host.listen(ran)
        agreement.turn(host.report, now)
        plan, (_, until) = agreement.plan, agreement.lease
        if not plan.end:
            host.follow(plan, kill_at, self._is_enforced and now >= self._until)
        elif plan.end[0]:
            host.stop(signal.SIGTERM, kill_at)
        self._renew(now)
        # A job that a spare may replace at once needs the lease too, though it never asks for it.
        is_training = plan.is_training or host.report.is_training
        is_enforced = self._is_enforced = self.rules.may_swap and not (is_training or plan.done)
        needs_lease = is_enforced or (is_training and not host.is_past_train)
        is_draining = plan.draining == agreement.id
        is_written = plan.is_written and plan.job == host.report.job
        terms = self._until, is_draining, is_enforced, needs_lease, is_written
        host.forker.lease.grant(host.start, *terms)
        host.forker.lease.show(plan.spares, self.rules.spares, plan.restarts)
        if (self._has_quorum and until <= now) or plan.losses != self._losses:
            # These copies may now be the last, though no job has ended.
            host.write_out()
        self._has_quorum, self._losses = until > now, plan.losses
        if until > now or (host.has_ranks and not needs_lease):
            self._well = ran
        elif ran > self._well + self.rules.join_timeout:
            self._has_given_up = True
            host.note(is_leaving=True)
            # With a spare, what these ranks saved could overwrite a later job's checkpoint.
            if self.rules.size == self.rules.hosts:
                host.stop(signal.SIGTERM, kill_at)
        if host.kill_at is not None or not (host.report.is_leaving or plan.end):
            self._busy = ran
        # It stays in the others' sight while it writes, so that the next job waits for the pieces.
        return self._exit(ran) if host.kill_at is None and not host.saves.is_writing else None

    def _renew(self, now: float) -> None:
        """Ranks that are ending may need one more step to save, but never beside another job."""
        plan, (job, until), report = self.agreement.plan, self.agreement.lease, self.host.report
        is_stopping = self.host.kill_at is not None
        if is_stopping and now < self._until and (plan.end or not self.rules.may_swap):
            self._until = now + LEASE
        elif job == report.job:
            self._until = until
        elif is_stopping and (job, plan.job, plan.restarts) == ("", "", report.restarts + 1):
            # The next job waits for this host for as long as the leader hears it.
            self._until = until
        elif not is_stopping:
            self._until = -math.inf

    def _exit(self, ran: float) -> Exit | None:
        agreement, report, rules = self.agreement, self.host.report, self.rules
        plan, has_lingered = agreement.plan, ran > self._busy + SILENCE
        if plan.end and not (has_lingered or agreement.has_told_all()):
            return None
        if self.ending and report.is_leaving:
            # The others may need this launcher's vote to stop the job, or to save as they end.
            is_placed = plan.job and agreement.id in plan.places and agreement.id not in plan.done
            is_voter = rules.size > 1 and self._has_quorum
            may_be_needed = (is_placed or is_voter) and not has_lingered
            may_be_needed = may_be_needed or (is_voter and rules.may_swap and plan.is_stopping)
            if may_be_needed and not plan.end:
                return None
            is_over = bool(plan.end) or plan.is_deserted or rules.size == 1
            return Exit(128 + self.ending, f"ended by signal {self.ending}", is_over)
        is_alone = ran > self._well + _LAST_WAIT
        if end := plan.end or (agreement.accepted.end if is_alone else None):
            is_outrun = plan.has_finished and not report.is_done
            return Exit(*end, is_well=not end[0], is_final=True, is_outrun=is_outrun)
        if agreement.id in plan.released and not report.is_owing:
            return Exit(0, "this host has been drained")
        is_done = report.is_done and not report.has_quit
        if is_alone and is_done and {*plan.done, agreement.id} == set(plan.places):
            return Exit(0, "every rank has ended well", is_well=True, is_final=True)
        if not self._has_given_up:
            return None
        if is_done:
            return Exit(0, "this host's ranks have ended well, and the other hosts are silent")
        why = f"fewer than {rules.quorum} hosts were there for {rules.join_timeout:g} s"
        # With a spare, the others may well be going on without this host.
        return Exit(HOST_FAILED, why) if rules.size > rules.hosts else Exit(1, why, is_final=True)
