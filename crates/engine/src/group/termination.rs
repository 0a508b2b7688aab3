//! Two-phase commit's termination protocol: this member's part in settling a call that is overdue, and in
//! ending an epoch that cannot go on. It says what the member writes in the log, and when.
//!
//! What it does if the store is slow or lost is in [`bypass`](super::bypass).

use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::context::SendContext;
use super::timing::{CROWD, LATE_VOTES, Slots, Timetable, store_patience};
use super::{Epoch, Group};
use crate::effects::Effects;
use crate::entry::{Close, FaultReport, LogRecord};
use crate::outcome::{Evidence, Start};

#[derive(Default)]
pub(super) struct Termination {
    /// That of this member's most pressing call, or of its last one.
    pub deadline: Option<Duration>,
    /// The evidence that this member has read in the log, or has written there.
    logged: Option<Evidence>,
    /// Since when something has been left to settle or to write, as far as this member knows.
    pub unsettled_at: Option<Time>,
    /// When it first knew that the epoch has to end.
    pub troubled_at: Option<Time>,
    /// When it then first knew the outcome of every call. Turns to close begin no sooner.
    settled_at: Option<Time>,
    /// When the store first showed it evidence of the present trouble, and whose that was. That member was
    /// running and could write a moment ago, so turns to close begin with it.
    first_read: Option<(Time, Member)>,
    /// Whether it has written of the present trouble.
    pub has_written: bool,
    /// That of the most pressing call that another member has told it of, in the present trouble.
    pub others: Option<Timetable>,
    has_closed: bool,
    /// Whether it has given the deciders its reason to end the epoch, and leaves it to them to write that.
    pub awaits_turn: bool,
    /// Until when it leaves the epoch open for [more replacements](Group::await_neighbours).
    pub open_until: Time,
}

/// When each step is due.
struct Deadlines {
    freeze: Time,
    refuse: Time,
    write: Time,
    close: Time,
    fence: Time,
}

impl Termination {
    /// Takes evidence from the store.
    pub fn read(&mut self, now: Time, by: Member, roster: u64, evidence: Evidence) {
        self.logged = Some(self.logged(roster).merge(evidence));
        self.first_read.get_or_insert((now, by));
    }

    fn logged(&self, roster: u64) -> Evidence {
        self.logged.unwrap_or(Evidence::none(roster))
    }
}

impl Group {
    /// Takes whichever steps are due.
    pub(super) fn terminate(&mut self, effects: &mut Effects) {
        let now = effects.now;
        self.epoch.termination.others.take_if(|it| it.fence_at <= now);
        self.observe(now);
        if now < self.calm_until() {
            return;
        }
        let Deadlines { freeze, refuse, write, close, fence } = self.deadlines();
        if freeze.min(refuse).min(write).min(close).min(fence) > now {
            return;
        }
        if freeze.min(fence) <= now {
            let due = if fence <= now { u64::MAX } else { self.due(now) };
            if self.participant.freeze(due).is_some() {
                self.write_evidence(effects);
            }
        }
        if refuse <= now {
            if self.participant.motion().is_none() {
                self.participant.refuse();
            }
            if let Some(motion) = self.participant.make_motion() {
                self.context(effects).append(LogRecord::Motion(motion));
            }
        }
        self.observe(now);
        if self.write_at() <= now {
            self.write_evidence(effects);
        }
        if close <= now {
            self.write_close(self.closing(), effects);
        }
        if fence <= now {
            // No close has given a cause, and the caller is about to leave its other communicators.
            if let Some(suspect) = self.epoch.diagnosis.suspect() {
                effects.first_cause.note_failure(now, suspect.clone());
            }
            self.participant.fence();
        }
    }

    /// Until when no step of settling falls due, here or [past the store](super::bypass), unless
    /// something is heard. In a healthy epoch it spares each turn the working out of their times.
    pub(super) fn calm_until(&self) -> Time {
        let Epoch { termination, bypass, executor, .. } = &self.epoch;
        if termination.unsettled_at.or(termination.troubled_at).is_some()
            || bypass.has_close()
            || !self.participant.evidence().is_settled()
        {
            return Time::ZERO;
        }
        let until = executor.pressing().map_or(Time::NEVER, |call| call.calm_until());
        debug_assert!(until <= self.terminate_at().min(self.bypass_at()));
        until
    }

    /// Offers the store for an arbiter, unless it has stopped answering.
    pub(super) fn offer_arbiter(&mut self, effects: &Effects) {
        let patience = store_patience(None);
        let is_out = effects.store_silent_since.is_some_and(|since| since + patience < effects.now);
        self.participant.offer_arbiter(effects.store_instance.filter(|_| !is_out));
    }

    /// When [`terminate`](Self::terminate) next has something to do.
    pub(super) fn terminate_at(&self) -> Time {
        let Deadlines { freeze, refuse, write, close, fence } = self.deadlines();
        freeze.min(refuse).min(write).min(close).min(fence)
    }

    /// Ends the epoch for this reason, unless it is ending already.
    pub(super) fn freeze(&mut self, report: FaultReport, effects: &mut Effects) {
        if self.participant.freeze(u64::MAX).is_some() {
            let me = self.membership.rank_of(self.membership.me);
            self.epoch.diagnosis.note(me, report, &self.membership);
            // All may resync, time out or leave at once, and one entry is enough.
            self.epoch.termination.awaits_turn = self.membership.has_relays() && !self.is_decider();
            match self.epoch.termination.awaits_turn {
                true => self.ask_upward(self.knowledge(), effects),
                false => self.write_evidence(effects),
            }
        }
        self.observe(effects.now);
    }

    /// Follows a replacement. A server's ranks mostly restart together, and each that comes after
    /// a close takes thousands through another. So an epoch that has had no join waits for the rest.
    pub(super) fn await_neighbours(&mut self, newcomer: Member, now: Time) {
        let (layout, ledger) = (&self.membership.layout, self.participant.ledger());
        let mut neighbours = layout.members_of(layout.server_of(newcomer)).iter();
        if self.membership.has_relays() && self.start().is_none() {
            let is_whole = neighbours.all(|&it| ledger.is_newcomer(it));
            self.epoch.termination.open_until =
                if is_whole { now } else { now + store_patience(None) };
        }
    }

    /// Starts the clocks for whatever the evidence now shows, or stops them if the epoch goes on.
    pub(super) fn observe(&mut self, now: Time) {
        let (known, termination) = (self.participant.evidence(), &mut self.epoch.termination);
        if known.is_troubled() {
            termination.troubled_at.get_or_insert(now);
            termination.settled_at = termination.settled_at.or(known.is_settled().then_some(now));
        } else if known.is_settled() && termination.logged(known.roster).is_settled() {
            (termination.unsettled_at, termination.first_read) = (None, None);
            (termination.has_written, termination.others) = (false, None);
            return self.epoch.bypass.rest();
        }
        termination.unsettled_at.get_or_insert(now);
    }

    /// That of the most pressing call that this member has, or has been told of.
    pub(super) fn timetable(&self) -> Option<Timetable> {
        let own = self.epoch.executor.pressing().map(|it| it.timetable());
        own.into_iter().chain(self.epoch.termination.others).reduce(Timetable::and)
    }

    /// The deadline from which the timers follow.
    pub(super) fn pace(&self) -> Option<Duration> {
        let Termination { deadline, others, .. } = self.epoch.termination;
        deadline.into_iter().chain(others.map(|it| it.pace)).min()
    }

    pub(super) fn patience(&self) -> Duration {
        store_patience(self.pace())
    }

    pub(super) fn slots(&self) -> Slots {
        let slots = Slots::new(self.pace(), self.membership.size());
        if self.epoch.diagnosis.is_certain(&self.membership) { slots.fast() } else { slots }
    }

    /// What this member knows, as it tells others.
    pub(super) fn knowledge(&self) -> LogRecord {
        let (evidence, report) =
            (self.participant.evidence(), self.epoch.diagnosis.first_report.clone());
        LogRecord::Known { evidence, start: self.start(), report }
    }

    /// The close that this member would make now.
    pub(super) fn closing(&self) -> Close {
        let diagnosis = &self.epoch.diagnosis;
        let nearest = diagnosis.cause(&self.membership);
        let first = || diagnosis.excuses.trace(nearest.clone());
        let cause = self.epoch.bypass.cause.clone().unwrap_or_else(first);
        Close {
            evidence: self.participant.evidence(),
            start: self.start(),
            // An exit that has been passed on is not one of those that were in good order.
            is_orderly: self.point_to_point.goes_on() && cause == nearest,
            cause,
        }
    }

    /// Writes this close, unless it has written one. It stands by that cause from then on.
    pub(super) fn write_close(&mut self, close: Close, effects: &mut Effects) {
        if !std::mem::replace(&mut self.epoch.termination.has_closed, true) {
            self.epoch.bypass.cause = Some(close.cause.clone());
            self.context(effects).append(LogRecord::Close(close));
        }
    }

    /// When the epoch is ripe for a close, if this member first had word `at` that it must end. It waits
    /// for members to describe calls that differ, for a second server's word on a silence,
    /// and for whoever might still settle a call that is in doubt.
    pub(super) fn ripe_at(&self, at: Time) -> Time {
        let known = self.participant.evidence();
        if !known.is_troubled() || !self.participant.is_in_epoch() {
            return Time::NEVER;
        }
        if self.start().is_some_and(|it| it.roster != known.roster) {
            // Other processes joined it. Only their close can give the outcomes.
            return at + LATE_VOTES;
        }
        if !known.is_settled() {
            return if self.participant.is_stalemate() { at + LATE_VOTES } else { Time::NEVER };
        }
        let at = self.epoch.termination.settled_at.map_or(at, |it| it.max(at));
        let diagnosis = &self.epoch.diagnosis;
        let at = at.max(diagnosis.excuses.awaited_until());
        if diagnosis.is_one_sided(&self.membership) {
            // It may be only just back, and the others have had no time to say that they ran.
            let patience = self.patience();
            let answered_at = self.epoch.bypass.first_answered_at;
            let from = at.max(answered_at.unwrap_or(at));
            let fence_at = self.timetable().map_or(Time::NEVER, |it| it.fence_at);
            // If its reports have only just got out, it is fenced rather than name one that could not reply.
            let told_at = diagnosis.logged_at.into_iter().chain(answered_at).fold(from, Time::min);
            return (from + patience.min((fence_at - from) / 2)).max(told_at + patience);
        }
        let awaits_calls_from = diagnosis.awaits_calls_from();
        let Some(from) = awaits_calls_from.filter(|_| !diagnosis.is_certain(&self.membership))
        else {
            return at;
        };
        let (slots, size) = (self.slots(), self.membership.size());
        let end = (at + slots.grace(size, true)).min(self.first_alarm_at());
        // What holds up this member's description holds up the others' too.
        let end = end.max(at + slots.grace(size, false)).max(from + slots.least_grace());
        // The store may be slow, and describing a mismatch is not worth fencing anyone.
        let last = self.timetable().map_or(Time::NEVER, |it| it.last_write_at(at));
        end.min(if size > CROWD { last } else { last.max(at + slots.least_grace()) })
    }

    /// When the store first showed this member that the epoch has to end.
    pub(super) fn first_read_at(&self) -> Option<Time> {
        let Termination { first_read, troubled_at, .. } = self.epoch.termination;
        Some(first_read?.0.max(troubled_at?))
    }

    pub(super) fn alarm_at(&self) -> Time {
        self.epoch.executor.pressing().map_or(Time::NEVER, |call| call.alarm_at())
    }

    /// The same, of its own calls and those that it has been told of.
    pub(super) fn first_alarm_at(&self) -> Time {
        self.timetable().map_or(Time::NEVER, |it| it.alarm_at).min(self.alarm_at())
    }

    pub(super) fn is_decider(&self) -> bool {
        self.participant.tree().deciders().any(|member| member == self.membership.me)
    }

    pub(super) fn context<'a>(&'a self, effects: &'a mut Effects) -> SendContext<'a> {
        SendContext { membership: &self.membership, epoch: self.epoch.number, effects }
    }

    /// The epoch's join, if any member is known to have seen it commit.
    pub(super) fn start(&self) -> Option<Start> {
        self.epoch.start.or(self.participant.present_start())
    }

    pub(super) fn write_evidence(&mut self, effects: &mut Effects) {
        let (known, record) = (self.participant.evidence(), self.knowledge());
        let termination = &mut self.epoch.termination;
        termination.logged = Some(termination.logged(known.roster).merge(known));
        termination.has_written = true;
        // The deciders can answer sooner than the store, which is all that a join needs.
        if known.limit > 0 && self.participant.is_in_epoch() {
            self.ask_upward(record.clone(), effects);
        }
        self.context(effects).append(record);
    }

    /// Writes how many calls have committed, unless the log shows that.
    pub fn log_commits(&mut self, effects: &mut Effects) {
        let known = self.participant.evidence();
        let logged = self.epoch.termination.logged(known.roster);
        if known.committed > logged.committed && self.participant.is_in_epoch() {
            self.epoch.termination.logged = Some(logged.merge(known));
            let record = self.knowledge();
            self.context(effects).append(record);
        }
    }

    /// The number after the last call whose alarm has come.
    fn due(&self, now: Time) -> u64 {
        let calls = self.epoch.executor.pending();
        calls.filter(|(_, call)| call.alarm_at() <= now).last().map_or(0, |(number, _)| number + 1)
    }

    fn turn(&self) -> u32 {
        self.participant.ledger().survivors_before(self.membership.me)
    }

    fn deadlines(&self) -> Deadlines {
        let may_settle =
            |_: &Time| self.participant.may_refuse() || self.participant.motion().is_some();
        let refuse = self.epoch.termination.unsettled_at.filter(may_settle);
        Deadlines {
            freeze: self.freeze_at(),
            // The root is given a moment to settle the matter first.
            refuse: refuse.map_or(Time::NEVER, |at| match self.participant.ledger().is_gone(0) {
                true => at,
                false => at + self.slots().least_grace(),
            }),
            write: self.write_at(),
            close: self.close_at(),
            fence: self.fence_at(),
        }
    }

    /// When to ask for the outcome of a call that nobody has asked about.
    fn freeze_at(&self) -> Time {
        let (known, calls) = (self.participant.evidence(), &self.epoch.executor);
        if known.is_troubled() || !self.participant.is_in_epoch() || calls.pressing().is_none() {
            return Time::NEVER;
        }
        let alarm = if known.is_settled() {
            self.alarm_at()
        } else {
            let later = calls.pending().filter(|&(number, _)| number >= known.due);
            later.map(|(_, call)| call.alarm_at()).min().unwrap_or(Time::NEVER)
        };
        alarm + self.slots().reserve(self.turn())
    }

    /// When to write what the log lacks.
    fn write_at(&self) -> Time {
        let Some(at) = self.epoch.termination.unsettled_at else { return Time::NEVER };
        let at = at.max(self.epoch.termination.open_until);
        let known = self.participant.evidence();
        let logged = self.epoch.termination.logged(known.roster);
        let is_news = match logged.is_settled() {
            true => known.due > logged.due && (known.is_troubled() || !known.is_settled()),
            false => logged.merge(self.participant.own_evidence()) != logged,
        };
        if !self.participant.is_in_epoch() {
            // The others may have read of this process before the last close, and be waiting for it.
            let sits_out = self.participant.ledger().is_newcomer(self.membership.me);
            return if sits_out && !logged.is_troubled() { at + LATE_VOTES } else { Time::NEVER };
        }
        match is_news {
            false => Time::NEVER,
            true if self.is_decider() => at,
            // With no call to fail, a turn can be long enough for a store that the whole crowd keeps waiting.
            true if self.membership.has_relays()
                && self.epoch.executor.pressing().is_none()
                && logged.is_settled() =>
            {
                at + store_patience(None) * (u32::BITS - self.turn().leading_zeros())
            }
            true => at + self.slots().stagger(self.turn()),
        }
    }

    /// When to close the epoch itself, since the deciders have not.
    pub(super) fn close_at(&self) -> Time {
        let termination = &self.epoch.termination;
        let (Some(at), Some(troubled_at), Some((_, first)), false) = (
            self.first_read_at(),
            termination.troubled_at,
            termination.first_read,
            termination.has_closed,
        ) else {
            return Time::NEVER;
        };
        let ripe_at = self.ripe_at(at).max(self.defers_until(troubled_at, at));
        let size = self.membership.size();
        if size <= CROWD && termination.has_written {
            return ripe_at;
        }
        // Those before the first writer have let one turn go by already, and so come last.
        let before = |member| self.participant.ledger().survivors_before(member);
        let lap = if self.membership.me < first { before(size) } else { 0 };
        ripe_at + self.slots().reserve(self.turn() + lap - before(first))
    }

    fn fence_at(&self) -> Time {
        self.epoch.executor.pressing().map_or(Time::NEVER, |call| call.fence_at())
    }
}
