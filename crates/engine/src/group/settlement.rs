//! This member's part in ending a troubled epoch: what it reads in the log, what it writes there, and when.

use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::blame::Blame;
use super::executor::{Executor, Pending};
use super::roll_call::RollCall;
use super::roster::{Pen, Roster};
use super::timing::{CROWD, LATE_VOTES, Slots};
use crate::Cause;
use crate::checkup::Checkup;
use crate::entry::{Complaint, Entry, Motion};
use crate::outcome::{Fact, Participant};

#[derive(Default)]
pub(super) struct Settlement {
    pub blame: Blame,
    pub roll_call: RollCall,
    /// That of the most pressing call, or of the last one. An idle member has to keep the others' pace.
    pub deadline: Option<Duration>,
    /// When this member first read that the epoch has to end.
    troubled_at: Option<Time>,
    /// When it first read a frozen vote.
    first_vote_at: Option<Time>,
    /// Whose vote that was. It was running and could write a moment ago, so turns to close begin with it.
    first_voter: Option<Member>,
    /// When it read of each hearing.
    hearings_at: Vec<Time>,
    store_silent_since: Option<Time>,
    /// When to widen the canvass, once it has begun.
    next_wave_at: Option<Time>,
    /// When it read its own testimony: `Time::NEVER` while that is on its way.
    testified_at: Option<Time>,
    pleaded: bool,
    closed: bool,
}

/// When each step is due.
struct Agenda {
    freeze: Time,
    canvass: Time,
    close: Time,
    fence: Time,
}

impl Settlement {
    /// What an entry means for the outcomes of `current`, which is this epoch. The rest of it goes toward the blame.
    pub fn read(&mut self, entry: &Entry, current: u32, roster: &Roster) -> Option<Fact> {
        let blame = &mut self.blame;
        match *entry {
            Entry::Exited { rank, .. } => {
                let member = roster.member_of(rank)?;
                blame.note_cause(Cause::Exited(roster.culprit(rank)));
                Some(Fact::Exited(member))
            }
            Entry::Replaced { rank, incarnation } => {
                let member = roster.member_of(rank)?;
                blame.note_cause(Cause::Restarted(roster.culprit(rank)));
                Some(Fact::Replaced { member, incarnation })
            }
            Entry::Motion { group, epoch, .. } if (group, epoch) != (roster.id, current) => None,
            Entry::Motion { epoch, by, ref motion, .. } => match *motion {
                Motion::Freeze { vote, complaint } => {
                    blame.note_freeze(by, complaint, roster);
                    self.first_voter = self.first_voter.or(roster.member_of(by));
                    Some(Fact::Frozen { epoch, vote })
                }
                Motion::Testify { signature, ref call } => {
                    blame.note_testimony(by, signature, call);
                    None
                }
                Motion::Plead(ailment) => {
                    blame.inquest.note_plea(by, ailment);
                    None
                }
                Motion::Close { hearings, canvassed } => {
                    blame.inquest.note_close(hearings.into());
                    Some(Fact::Closed { epoch, canvassed })
                }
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
        self.hearings_at.resize(self.blame.inquest.hearings(), now);
    }

    pub fn next_wake(&self, participant: &Participant, calls: &Executor, roster: &Roster) -> Time {
        let Agenda { freeze, canvass, close, fence } = self.agenda(participant, calls, roster);
        let oldest = calls.pending().next();
        let ask = oldest.map_or(Time::NEVER, |(_, oldest)| self.roll_call.next_wake(oldest));
        freeze.min(canvass).min(close).min(fence).min(ask)
    }

    pub fn advance(
        &mut self,
        participant: &mut Participant,
        calls: &Executor,
        checkup: &Checkup,
        pen: &mut Pen<'_>,
    ) {
        let now = pen.effects.now;
        self.deadline = calls.pressing().map(|call| call.deadline).or(self.deadline);
        self.store_silent_since = pen.effects.store_silent_since;
        let deadline = self.deadline.unwrap_or(checkup.deadline());
        self.roll_call.answer(deadline, calls, checkup, pen);
        if self.troubled_at.is_some() || alarm_at(calls) <= now {
            self.roll_call.review(now, deadline, calls, checkup, pen.roster);
        }
        self.testify(calls, pen);
        let agenda = self.agenda(participant, calls, pen.roster);
        if agenda.freeze.min(agenda.fence) <= now {
            freeze(participant, self.complaint(pen.roster), pen);
        }
        let slots = self.slots(pen.roster);
        if agenda.canvass <= now {
            let has_asked = participant.canvass(&pen.roster.layout);
            self.next_wave_at = Some(if has_asked { now + slots.wave() } else { Time::NEVER });
        } else if agenda.close <= now {
            self.closed = true;
            let ripe = now - slots.hearing().max(self.store_delay(calls));
            let hearings = self.hearings_at.partition_point(|&at| at <= ripe) as u8;
            append(Motion::Close { hearings, canvassed: participant.canvassed() }, pen);
        }
        self.plead(pen);
        if agenda.fence <= now {
            participant.fence();
        } else if let Some((number, oldest)) = calls.pending().next() {
            self.roll_call.ask(number, oldest, participant.tree(), pen);
        }
    }

    fn testify(&mut self, calls: &Executor, pen: &mut Pen<'_>) {
        if self.blame.has_testified(pen.roster.rank_of(pen.roster.me)) {
            self.testified_at = self.testified_at.map(|at| at.min(pen.effects.now));
        } else if let Some(pending) = self.blame.summons(pen.roster).and_then(|it| calls.get(it))
            && self.testified_at.replace(Time::NEVER).is_none()
        {
            let (signature, call) = (pending.stamp.signature, pending.call.describe());
            append(Motion::Testify { signature, call }, pen);
        }
    }

    fn plead(&mut self, pen: &mut Pen<'_>) {
        if self.blame.inquest.summons(pen.roster.rank_of(pen.roster.me))
            && !std::mem::replace(&mut self.pleaded, true)
        {
            append(Motion::Plead(self.roll_call.ailment()), pen);
        }
    }

    /// How long a write takes to be read, if this member's alarm came before the first vote.
    fn store_delay(&self, calls: &Executor) -> Duration {
        let times = self.first_vote_at.zip(calls.pressing());
        times.map(|(read, call)| read - call.alarm_at()).unwrap_or_default()
    }

    fn slots(&self, roster: &Roster) -> Slots {
        let slots = Slots::new(self.deadline, roster.size());
        if self.blame.is_certain(roster) { slots.brisk() } else { slots }
    }

    /// Those before the first voter have let one turn go by already, and so come last.
    fn turn_to_close(&self, participant: &Participant, roster: &Roster) -> u32 {
        let before = |member| participant.ledger().survivors_before(member);
        let first = self.first_voter.unwrap_or(0);
        let lap = if roster.me < first { before(roster.size()) } else { 0 };
        before(roster.me) + lap - before(first)
    }

    fn complaint(&self, roster: &Roster) -> Option<Complaint> {
        let is_wanted = !self.blame.is_certain(roster) && !self.blame.inquest.has_heard_enough();
        self.roll_call.complaint().filter(|_| is_wanted)
    }

    fn agenda(&self, participant: &Participant, calls: &Executor, roster: &Roster) -> Agenda {
        let close = self.close_at(participant, calls, roster);
        let canvass = self.canvass_at(close, participant, roster);
        Agenda {
            freeze: self.freeze_at(participant, calls, roster),
            canvass,
            // However late this member has woken, those whom it asks get time to answer.
            close: if canvass == Time::NEVER { close } else { close.max(canvass) },
            fence: calls.pressing().map_or(Time::NEVER, |call| match self.store_silent_since {
                Some(since) => call.cut_off_fence_at(since),
                None => call.fence_at(),
            }),
        }
    }

    fn freeze_at(&self, participant: &Participant, calls: &Executor, roster: &Roster) -> Time {
        if participant.is_frozen() || !participant.is_seated() {
            return Time::NEVER;
        }
        let (slots, ledger) = (self.slots(roster), participant.ledger());
        let turn = ledger.survivors_before(roster.me);
        let Some(at) = self.troubled_at else {
            return alarm_at(calls) + slots.reserve(turn);
        };
        let is_lower = participant.has_lower_vote() && !ledger.is_decided();
        // Whoever closes may have a shorter deadline than this member, and so shorter slots.
        let is_urgent = is_lower && ledger.may_fence() || self.complaint(roster).is_some();
        // The root's vote is the lowest, so it decides the matter.
        if roster.me == 0 || is_urgent && roster.size() <= CROWD {
            at
        } else if is_urgent || is_lower {
            at + slots.stagger(turn)
        } else {
            Time::NEVER
        }
    }

    /// The root is given a moment to decide the matter first. Most of a crowd need never ask, since
    /// others close before their turn.
    fn canvass_at(&self, close: Time, participant: &Participant, roster: &Roster) -> Time {
        let is_wanted = close != Time::NEVER && participant.may_leave_behind(&roster.layout);
        let Some(at) = self.first_vote_at.filter(|_| is_wanted) else {
            return Time::NEVER;
        };
        let (slots, turn) = (self.slots(roster), self.turn_to_close(participant, roster));
        self.next_wave_at.unwrap_or(match turn < CROWD {
            true => at + slots.wave() + slots.stagger(turn),
            false => close - slots.hearing(),
        })
    }

    fn close_at(&self, participant: &Participant, calls: &Executor, roster: &Roster) -> Time {
        let Some(at) = self.first_vote_at.filter(|_| !self.closed && participant.is_seated())
        else {
            return Time::NEVER;
        };
        let (slots, turn) = (self.slots(roster), self.turn_to_close(participant, roster));
        let (grace, reserve) = (slots.grace(roster.size(), false), slots.reserve(turn));
        let may_fence = participant.may_leave_behind(&roster.layout);
        let at_most = |wait: Duration| (at + wait).min(alarm_at(calls)).max(at + grace);
        let end = match self.blame.is_certain(roster) {
            true if may_fence => at_most(LATE_VOTES).min(at + LATE_VOTES),
            true => at,
            // What holds up this member's testimony holds up the others' too.
            false if self.blame.is_disputed() => at_most(slots.grace(roster.size(), true))
                .max(self.testified_at.unwrap_or(at) + slots.least_grace()),
            false if may_fence || self.blame.inquest.is_empty() => at_most(LATE_VOTES),
            false => at + grace,
        };
        // The store may be slow, and naming a culprit is not worth fencing anyone.
        let hurried = calls.pressing().filter(|_| !may_fence);
        let last = hurried.map_or(Time::NEVER, |call| call.last_write_at(at));
        if roster.size() > CROWD {
            end.min(last) + reserve
        } else {
            let end = end.min(last.max(at + slots.least_grace()));
            if participant.is_frozen() { end } else { end + reserve }
        }
    }
}

fn alarm_at(calls: &Executor) -> Time {
    calls.pressing().map_or(Time::NEVER, Pending::alarm_at)
}

/// Freezes this member's vote, if it is not frozen, and puts it in the log.
pub(super) fn freeze(
    participant: &mut Participant,
    complaint: Option<Complaint>,
    pen: &mut Pen<'_>,
) {
    if let Some(vote) = participant.freeze() {
        append(Motion::Freeze { vote, complaint }, pen);
    }
}

fn append(motion: Motion, pen: &mut Pen<'_>) {
    let (group, by) = (pen.roster.id, pen.roster.rank_of(pen.roster.me));
    pen.effects.entries.push_back(Entry::Motion { group, epoch: pen.epoch, by, motion });
}
