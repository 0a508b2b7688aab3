//! Two-phase commit's termination protocol: this member's part in ending an epoch that cannot go on. It
//! says what the member reads in the log, what it writes there, and when.

use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::diagnosis::Diagnosis;
use super::executor::{Executor, PendingCall};
use super::membership::{Membership, SendContext};
use super::timing::{CROWD, LATE_VOTES, Slots};
use crate::entry::{FaultReport, LogEntry, LogRecord};
use crate::outcome::{Fact, Participant};

#[derive(Default)]
pub(super) struct Termination {
    /// That of the most pressing call, or of the last one. An idle member has to keep the others' pace.
    pub deadline: Option<Duration>,
    resumed_at: Time,
    /// When this member first read that the epoch has to end.
    troubled_at: Option<Time>,
    /// When it first read a frozen vote.
    first_vote_at: Option<Time>,
    /// Whose vote that was. It was running and could write a moment ago, so turns to close begin with it.
    first_voter: Option<Member>,
    store_silent_since: Option<Time>,
    /// When to widen the vote poll, once it has begun.
    next_wave_at: Option<Time>,
    /// Whether the epoch ends for an exit or the like, and so need not wait for any deadline.
    is_fast: bool,
    /// From when to wait for members to describe calls that differ, while some have not.
    awaits_calls_from: Option<Time>,
    closed: bool,
}

/// When each step is due.
struct Deadlines {
    freeze: Time,
    vote_poll: Time,
    close: Time,
    fence: Time,
}

impl Termination {
    /// Starts afresh after a close that let the epoch go on.
    pub fn resume(&mut self, now: Time) {
        *self = Self { deadline: self.deadline, resumed_at: now, ..Self::default() };
    }

    /// What an entry about this epoch means for its outcomes.
    pub fn read(
        &mut self,
        entry: &LogEntry,
        current_floor: u64,
        membership: &Membership,
    ) -> Option<Fact> {
        match *entry {
            LogEntry::Exited { rank, .. } => membership.member_of(rank).map(Fact::Exited),
            LogEntry::Replaced { rank, incarnation } => {
                Some(Fact::Replaced { member: membership.member_of(rank)?, incarnation })
            }
            LogEntry::LogRecord { floor, .. } if floor != current_floor => None,
            LogEntry::LogRecord { epoch, floor, by, ref log_record, .. } => match *log_record {
                LogRecord::Freeze { vote, .. } => {
                    self.first_voter = self.first_voter.or(membership.member_of(by));
                    Some(Fact::Frozen { epoch, floor, vote })
                }
                LogRecord::Close { polled } => Some(Fact::Closed { epoch, floor, polled }),
                LogRecord::ReportCall { .. } | LogRecord::Report(_) => None,
            },
        }
    }

    /// Follows every fact, once the ledger has it.
    pub fn observe(&mut self, now: Time, participant: &Participant) {
        if participant.ledger().is_troubled() {
            self.troubled_at.get_or_insert(now);
        }
        if participant.ledger().lowest_vote().is_some() {
            self.first_vote_at.get_or_insert(now);
        }
    }

    pub fn next_wake(
        &self,
        participant: &Participant,
        calls: &Executor,
        membership: &Membership,
    ) -> Time {
        let Deadlines { freeze, vote_poll, close, fence } =
            self.deadlines(participant, calls, membership);
        freeze.min(vote_poll).min(close).min(fence)
    }

    pub fn advance(
        &mut self,
        participant: &mut Participant,
        calls: &Executor,
        diagnosis: &Diagnosis,
        context: &mut SendContext<'_>,
    ) {
        let now = context.effects.now;
        self.store_silent_since = context.effects.store_silent_since;
        self.is_fast = diagnosis.is_certain(context.membership);
        self.awaits_calls_from = diagnosis.awaits_calls_from().filter(|_| !self.is_fast);
        let deadlines = self.deadlines(participant, calls, context.membership);
        if deadlines.freeze.min(deadlines.fence) <= now {
            let due = if deadlines.fence <= now {
                u64::MAX
            } else {
                self.due(participant, calls, context)
            };
            freeze(participant, due, None, context);
        }
        if deadlines.vote_poll <= now {
            let has_asked = participant.vote_poll(&context.membership.layout);
            let wave = self.slots(context.membership).wave();
            self.next_wave_at = Some(if has_asked { now + wave } else { Time::NEVER });
        } else if deadlines.close <= now {
            self.closed = true;
            let polled = participant.polled();
            context.append(participant.ledger().floor(), LogRecord::Close { polled });
        }
        if deadlines.fence <= now {
            participant.fence();
        }
    }

    pub fn slots(&self, membership: &Membership) -> Slots {
        let slots = Slots::new(self.deadline, membership.size());
        if self.is_fast { slots.fast() } else { slots }
    }

    /// The number after the last call whose alarm has come. While a commit is in doubt the close takes a
    /// grace, which would leave a call too little time for a second one, so the alarms until then count too.
    fn due(&self, participant: &Participant, calls: &Executor, context: &SendContext<'_>) -> u64 {
        let grace = self.slots(context.membership).grace(context.membership.size(), false);
        let until = context.effects.now + grace * u32::from(participant.awaits_commit());
        let last = calls.pending().filter(|(_, call)| call.alarm_at() <= until).last();
        last.map_or(0, |(number, _)| number + 1)
    }

    /// Those before the first voter have let one turn go by already, and so come last.
    fn turn_to_close(&self, participant: &Participant, membership: &Membership) -> u32 {
        let before = |member| participant.ledger().survivors_before(member);
        let first = self.first_voter.unwrap_or(0);
        let lap = if membership.me < first { before(membership.size()) } else { 0 };
        before(membership.me) + lap - before(first)
    }

    fn deadlines(
        &self,
        participant: &Participant,
        calls: &Executor,
        membership: &Membership,
    ) -> Deadlines {
        let close = self.close_at(participant, calls, membership);
        let vote_poll = self.vote_poll_at(close, participant, membership);
        Deadlines {
            freeze: self.freeze_at(participant, calls, membership),
            vote_poll,
            // However late this member has woken, those whom it asks get time to answer.
            close: if vote_poll == Time::NEVER { close } else { close.max(vote_poll) },
            fence: calls.pressing().map_or(Time::NEVER, |call| match self.store_silent_since {
                Some(since) => call.cut_off_fence_at(since),
                None => call.fence_at(),
            }),
        }
    }

    fn freeze_at(
        &self,
        participant: &Participant,
        calls: &Executor,
        membership: &Membership,
    ) -> Time {
        if participant.is_frozen() || !participant.is_in_epoch() {
            return Time::NEVER;
        }
        let (slots, ledger) = (self.slots(membership), participant.ledger());
        let turn = ledger.survivors_before(membership.me);
        let own = if participant.has_quit() { self.resumed_at } else { alarm_at(calls) };
        let own = own + slots.reserve(turn);
        let Some(at) = self.troubled_at else { return own };
        let is_lower = participant.has_lower_vote() && !ledger.is_decided();
        // Whoever closes may have a shorter deadline than this member, and so shorter slots.
        let is_urgent = is_lower && ledger.may_fence();
        // The root's vote is the lowest, so it decides the matter.
        if membership.me == 0 || is_urgent && membership.size() <= CROWD {
            at
        } else if is_urgent || is_lower {
            at + slots.stagger(turn)
        } else if ledger.lowest_vote().is_some_and(|it| ledger.would_resume(it)) {
            own
        } else {
            Time::NEVER
        }
    }

    /// The root is given a moment to decide the matter first. Most of a crowd need never ask, since
    /// others close before their turn.
    fn vote_poll_at(
        &self,
        close: Time,
        participant: &Participant,
        membership: &Membership,
    ) -> Time {
        let is_wanted = close != Time::NEVER && participant.may_leave_behind(&membership.layout);
        let Some(at) = self.first_vote_at.filter(|_| is_wanted) else {
            return Time::NEVER;
        };
        let (slots, turn) = (self.slots(membership), self.turn_to_close(participant, membership));
        self.next_wave_at.unwrap_or(match turn < CROWD {
            true => at + slots.wave() + slots.stagger(turn),
            false => close - slots.vote_poll(),
        })
    }

    fn close_at(
        &self,
        participant: &Participant,
        calls: &Executor,
        membership: &Membership,
    ) -> Time {
        let Some(at) = self.first_vote_at.filter(|_| !self.closed && participant.is_in_epoch())
        else {
            return Time::NEVER;
        };
        let (slots, turn) = (self.slots(membership), self.turn_to_close(participant, membership));
        let (grace, reserve) = (slots.grace(membership.size(), false), slots.reserve(turn));
        let may_fence = participant.may_leave_behind(&membership.layout);
        let at_most = |wait: Duration| (at + wait).min(alarm_at(calls)).max(at + grace);
        let end = match self.awaits_calls_from {
            // What holds up this member's description holds up the others' too.
            Some(from) => {
                at_most(slots.grace(membership.size(), true)).max(from + slots.least_grace())
            }
            None if !may_fence => at,
            None if self.is_fast => at_most(LATE_VOTES).min(at + LATE_VOTES),
            None => at_most(LATE_VOTES),
        };
        // The store may be slow, and describing a mismatch is not worth fencing anyone.
        let hurried = calls.pressing().filter(|_| !may_fence);
        let last = hurried.map_or(Time::NEVER, |call| call.last_write_at(at));
        if membership.size() > CROWD {
            end.min(last) + reserve
        } else {
            let end = end.min(last.max(at + slots.least_grace()));
            if participant.is_frozen() { end } else { end + reserve }
        }
    }
}

fn alarm_at(calls: &Executor) -> Time {
    calls.pressing().map_or(Time::NEVER, PendingCall::alarm_at)
}

/// Freezes this member's vote, if it is not frozen, and puts it in the log.
pub(super) fn freeze(
    participant: &mut Participant,
    due: u64,
    report: Option<FaultReport>,
    context: &mut SendContext<'_>,
) {
    if let Some(vote) = participant.freeze(due) {
        let (floor, earlier_calls) = (participant.ledger().floor(), participant.earlier_calls());
        context.append(floor, LogRecord::Freeze { vote, earlier_calls, report });
    }
}
