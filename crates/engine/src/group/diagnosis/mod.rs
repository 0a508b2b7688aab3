//! Decides whom a failure's error names. It is a fold of the job's log, and the close carries its writer's to every member.
//!
//! While a call is overdue, the [`ProgressProbe`] and the [`SelfTest`] measure who is stalling it. Shortly
//! *before* its alarm, members write the worst that they have seen in the last deadline to the log, where
//! [`reports`] weighs it. A report ends nothing, and a close names whom its writer has read of.
//! It waits for no report, unless all that it has are from one server that reached nobody.
//! The deciders of a large communicator have also had [`warnings`] by then. If nobody stalled, [`hints`] decide.
//!
//! The member that is found may only have been kept away by another communicator. It has then given
//! one of its [`excuses`], which names the rank at the end of its [`holdup`], or an earlier failure.
//! The [`message_probe`] finds that rank for a member that waits in a send or a receive.

mod excuses;
mod hints;
mod holdup;
mod message_probe;
mod mismatch;
mod progress_probe;
mod quota;
mod reports;
mod self_test;
mod threads;
mod warnings;
mod watch;

use std::time::Duration;

use graywire_wire::{Rank, Time};

use self::excuses::Excuses;
use self::hints::Backlog;
pub(crate) use self::message_probe::{MessageProbe, Wait};
use self::mismatch::Mismatch;
use self::progress_probe::{ProgressProbe, STALLED};
use self::quota::Quota;
use self::reports::{Reports, weight};
pub(crate) use self::self_test::SelfTest;
pub(crate) use self::warnings::NO_ROUND;
use self::warnings::Warnings;
use super::context::SendContext;
use super::executor::Executor;
use super::membership::Membership;
use super::timing::{Slots, settling_margin};
use crate::Cause;
use crate::entry::{FaultReport, LogEntry, LogRecord, Report, Stall, StallKind};
use crate::first_cause::Holdup;
use crate::intervals::OVERDUE_FRACTION;

#[derive(Default)]
pub(super) struct Diagnosis {
    pub probe: ProgressProbe,
    /// The first report that this member has made or read. It goes with all evidence that it passes on.
    pub first_report: Option<(Rank, FaultReport)>,
    /// When it last heard from the store, or from a decider beyond its server.
    pub heard_at: Time,
    /// When the store first showed it a report of this round.
    pub logged_at: Option<Time>,
    /// A cause that needs no more evidence.
    certain: Option<Cause>,
    /// Whether the store has shown it any reason for ending the epoch.
    has_read_reason: bool,
    mismatch: Option<Mismatch>,
    /// When this member read its own description of the mismatched call: `Time::NEVER` while that is on its way.
    described_at: Option<Time>,
    /// A call that is reported may still succeed, so each time that one nears its alarm begins a new round.
    round: u32,
    /// When this member read the round's first report.
    round_at: Option<Time>,
    reports: Reports,
    /// The last round's, if that was for an alarm that is about to come, while this one has hardly begun.
    earlier: Option<Reports>,
    /// How long before an alarm a round begins.
    lead: Duration,
    /// The last rounds in which this member wrote its stalls, and a reply.
    reported: u32,
    replied: u32,
    /// When the members' turns to report begin, until this one has had its own.
    review_at: Option<Time>,
    /// Who has held up its oldest call, as of the last question or answer.
    holdup: Option<Holdup>,
    backlog: Backlog,
    pub excuses: Excuses,
    pub quota: Quota,
    pub warnings: Warnings,
}

impl Diagnosis {
    /// Takes an entry that is about this epoch.
    pub fn read(&mut self, now: Time, entry: &LogEntry, is_logged: bool, membership: &Membership) {
        let (by, record) = match *entry {
            LogEntry::Exited { rank, .. } => {
                return self.note(rank, FaultReport::Exited, membership);
            }
            LogEntry::Replaced { rank, .. } => {
                return self.note(rank, FaultReport::Restarted, membership);
            }
            LogEntry::LogRecord { by, ref log_record, .. } => (by, log_record),
            LogEntry::View(_) => return,
        };
        match *record {
            LogRecord::Known { report: None, .. } => {
                self.earlier.iter_mut().chain([&mut self.reports]).for_each(Reports::note_freeze)
            }
            LogRecord::Known { report: Some((rank, ref report)), .. } => {
                // Of several ranks that give the same reason, all who can read the log name its first.
                let is_first = is_logged && !std::mem::replace(&mut self.has_read_reason, true);
                match is_first && self.first_report.as_ref().is_some_and(|it| it.1 == *report) {
                    true => self.adopt(rank, report.clone(), membership),
                    false => self.note(rank, report.clone(), membership),
                }
            }
            LogRecord::ReportCall { signature, ref call } => {
                self.mismatch
                    .iter_mut()
                    .for_each(|it| _ = it.calls.insert(by, (signature, call.clone())));
                if by == membership.rank_of(membership.me) {
                    self.described_at = Some(self.described_at.map_or(now, |at| at.min(now)));
                }
            }
            LogRecord::Report(report) if report.round >= self.round => {
                if report.round > self.round {
                    let is_recent = self.round_at.is_some_and(|at| now <= at + 2 * self.lead);
                    self.earlier = Some(std::mem::take(&mut self.reports)).filter(|_| is_recent);
                    self.round = report.round;
                    (self.round_at, self.review_at) = (Some(now), Some(now));
                    self.logged_at.take_if(|_| !is_recent);
                }
                self.logged_at = self.logged_at.or(is_logged.then_some(now));
                self.reports.add(by, report, is_logged);
            }
            _ => {}
        }
    }

    /// Takes a reason for ending the epoch, which `rank` gave or was.
    pub fn note(&mut self, rank: Rank, report: FaultReport, membership: &Membership) {
        self.first_report.get_or_insert_with(|| (rank, report.clone()));
        let who = membership.culprit(rank);
        let cause = match report {
            FaultReport::Exited => Cause::Exited(who),
            FaultReport::Restarted => Cause::Restarted(who),
            FaultReport::Abandoned => Cause::Abandoned(who),
            FaultReport::Adrift => Cause::Adrift,
            FaultReport::OutOfStep => Cause::OutOfStep(who),
            FaultReport::Unacknowledged => Cause::Unacknowledged(who),
            FaultReport::Resync => Cause::Resync(who),
            FaultReport::Withdrew => Cause::Withdrew(who),
            FaultReport::Invalid(problem) => Cause::Invalid(who, problem),
            FaultReport::Disagrees { number, with } => {
                let (parties, calls) = ([rank, with], Default::default());
                self.mismatch.get_or_insert(Mismatch { number, parties, calls });
                return;
            }
        };
        self.certain.get_or_insert(cause);
    }

    /// Takes a decider's reason in place of this member's own, so that those who close without the deciders agree.
    pub fn adopt(&mut self, rank: Rank, report: FaultReport, membership: &Membership) {
        let own = self.certain.take();
        self.note(rank, report, membership);
        self.certain = self.certain.take().or(own);
    }

    pub fn is_unused(&self) -> bool {
        self.round == 0 && self.reported == 0
    }

    pub fn has_mismatch(&self) -> bool {
        self.mismatch.is_some()
    }

    /// If calls differ, when this member's own description was read, or the beginning of time if it gives none.
    pub fn awaits_calls_from(&self) -> Option<Time> {
        self.mismatch.as_ref().map(|_| self.described_at.unwrap_or(Time::ZERO))
    }

    /// Whether any word from a second server would change the cause.
    pub fn is_one_sided(&self, membership: &Membership) -> bool {
        let reports = self.earlier.as_ref().unwrap_or(&self.reports);
        self.certain.is_none() && self.mismatch.is_none() && reports.is_one_sided(membership)
    }

    /// Whether more entries could not change the cause.
    pub fn is_certain(&self, membership: &Membership) -> bool {
        self.certain.is_some()
            || self.mismatch.as_ref().is_some_and(|it| it.missing(membership).next().is_none())
    }

    pub fn cause(&self, membership: &Membership) -> Cause {
        // A rank that gives up over a mismatch is not its cause, but a death outranks any guess.
        let mismatch = self.mismatch.as_ref();
        let reports = self.earlier.as_ref().unwrap_or(&self.reports);
        (mismatch.and_then(|it| it.cause(membership)))
            .or_else(|| self.certain.clone())
            .or_else(|| mismatch.map(|it| it.cause_without_majority(membership)))
            .or_else(|| {
                reports
                    .with(self.warnings.heaviest(), membership.rank_of(membership.me))
                    .cause(membership)
            })
            .unwrap_or(Cause::Deadline)
    }

    /// Whether it knows of a reason for the epoch's end that needs no more evidence.
    pub fn has_reason(&self) -> bool {
        self.certain.is_some()
    }

    /// What this member alone would put its oldest call's wait down to.
    pub fn suspect(&self) -> Option<&Cause> {
        self.holdup.as_ref().map(|it| &it.cause)
    }

    pub fn next_wake(&self, calls: &Executor, slots: Slots, membership: &Membership) -> Time {
        let review_at = self.review_at.map_or(Time::NEVER, |at| at + slots.stagger(membership.me));
        let wake = self.probe.next_wake(calls, membership).min(review_at);
        match calls.pressing().is_some_and(|it| it.calm_until() < wake) {
            true => wake.min(self.opens_at(calls, slots, membership)),
            false => wake,
        }
    }

    /// When this member is to begin a round, unless one has begun lately.
    fn opens_at(&self, calls: &Executor, slots: Slots, membership: &Membership) -> Time {
        let Some(call) = calls.pressing().filter(|_| self.reported <= self.round) else {
            return Time::NEVER;
        };
        let lead = settling_margin(call.pace()) / 2;
        match self.round_at {
            Some(at) if at + 2 * lead >= call.alarm_at() => Time::NEVER,
            _ => call.alarm_at() - lead + slots.reserve(membership.me),
        }
    }

    /// Writes what the log needs of this member.
    pub fn advance(
        &mut self,
        deadline: Duration,
        slots: Slots,
        calls: &Executor,
        own: &SelfTest,
        context: &mut SendContext<'_>,
    ) {
        let (now, membership) = (context.effects.now, context.membership);
        let window = self.probe.stalls_matter_from(calls).max(now - deadline)..now;
        let me = membership.rank_of(membership.me);
        self.lead = settling_margin(deadline) / 2;
        self.earlier.take_if(|_| self.round_at.is_some_and(|at| at + self.lead / 2 <= now));
        // A communicator within one server uses no NIC.
        let is_alone = membership.layout.servers() == 1;
        let worst = |stalls: &mut dyn Iterator<Item = Stall>, least| {
            let is_nic = |it: &Stall| matches!(it.kind, StallKind::Unreachable | StallKind::Lossy);
            let stalls = stalls.filter(|it| it.lasted > least && !(is_alone && is_nic(it)));
            stalls.max_by_key(|it| weight(it, membership))
        };
        let least = deadline / OVERDUE_FRACTION;
        self.excuses.deaf = own.is_cut_off(now).then(|| membership.culprit(me));
        self.follow_holdup(deadline, calls, own, context);
        self.backlog.follow(calls, membership, context.effects);
        let slightest = || worst(&mut own.stalls(&window, deadline), Duration::ZERO);
        if !self.probe.askers.is_empty() {
            // A member that still waits for an earlier call, or for its join, is not idle.
            let free_since = self.probe.free_since.filter(|_| calls.pending().next().is_none());
            let idle = free_since.map_or(Duration::ZERO, |since| {
                // If its own stall made the last call end late, then that is no excuse.
                let last_call = since - deadline..since;
                let stall =
                    worst(&mut own.stalls(&last_call, deadline).filter(|it| it.rank == me), least);
                if stall.is_some() { STALLED } else { now - since }
            });
            // The asker takes a stall to have ended as it is told, so one from before its call must be left out.
            let since = self.probe.asked_since().max(window.start)..now;
            let stall = worst(&mut own.stalls(&since, deadline), Duration::ZERO);
            let holdup = self.explain(since, least, calls, context);
            self.probe.answer(idle, stall, holdup, calls, context);
        }
        let opens = calls.pressing().is_some_and(|it| it.calm_until() <= now)
            && self.opens_at(calls, slots, membership) <= now;
        let turn = self.review_at.take_if(|at| *at + slots.stagger(membership.me) <= now);
        if turn.is_some() && turn == self.round_at && self.reports.is_empty() {
            // Whoever saw the stall may have been lost since, and not have been silent for long enough yet.
            self.review_at = turn.map(|at| at + self.lead / 2);
        }
        let is_wanted = match turn == self.round_at {
            true => self.reported < self.round && !self.reports.is_full(),
            false => self.reports.is_empty(),
        };
        let look = || {
            // One with no link is silent whenever its relay is, so that one has the better claim.
            let discount = |it: Stall| match it.kind {
                StallKind::Silent if context.effects.unlinked.contains(&it.rank) => {
                    Stall { lasted: it.lasted - it.lasted / OVERDUE_FRACTION, ..it }
                }
                _ => it,
            };
            let peers = self.probe.stalls(&window, deadline, own, membership);
            let peer = worst(&mut peers.map(discount).rev(), least);
            let local = worst(&mut own.stalls(&window, deadline), least);
            Report { round: NO_ROUND, is_reply: false, local, peer }
        };
        self.warnings.advance((window.start, now), deadline, look, membership);
        if opens || turn.is_some() && is_wanted {
            let round = self.round + u32::from(opens);
            let Report { local, peer, .. } = look();
            // Its own stall matters only to explain its silence, and its reply will tell of that.
            let shortage = hints::shortage(me, calls, opens, context.effects);
            let is_own = |it: Stall| {
                (it.rank, it.kind) == (me, StallKind::Stopped) && it.lasted < shortage.lasted
            };
            let wants_hint = opens || !self.reports.hints.is_full();
            let local = match wants_hint && shortage.lasted > least && local.is_none_or(is_own) {
                true => Some(shortage),
                false => {
                    local.or_else(|| hints::overload(me, calls, own, now).filter(|_| wants_hint))
                }
            };
            let peer = peer.or(self.backlog.hint(now, deadline).filter(|_| wants_hint));
            if opens || local.or(peer).is_some() {
                self.reported = round;
                context.append(LogRecord::Report(Report { round, is_reply: false, local, peer }));
            }
        }
        // A reply shows that its writer can hear, so its own report is not enough to prompt one.
        let can_hear = self.round_at.is_some_and(|at| at <= self.heard_at);
        if can_hear && self.replied < self.round && self.reports.wants_reply(me) {
            self.replied = self.round;
            let (round, local) = (self.round, slightest());
            self.reports.note_reply(me, local);
            context.append(LogRecord::Report(Report { round, is_reply: true, local, peer: None }));
        }
        if let Some(mismatch) = self.mismatch.as_ref().filter(|_| self.described_at.is_none())
            && let Some(call) = calls.get(mismatch.number)
            && mismatch.missing(membership).any(|rank| rank == me)
        {
            self.described_at = Some(Time::NEVER);
            let (signature, call) =
                (call.digest.signature, call.call.describe(call.buffers.meaning()));
            context.append(LogRecord::ReportCall { signature, call });
        }
    }
}
