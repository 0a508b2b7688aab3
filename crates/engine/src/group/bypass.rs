//! Ends an epoch without the store, when that is slow, lost or out of reach.
//!
//! Evidence is as good from a peer as from the log, so members send theirs to the *deciders*, the root
//! and the witnesses, who answer with what they know. A decider that has left the epoch answers with its close.
//! In a large communicator both go by [relays](super::routes).
//!
//! All should take the *same* close, and so give the same cause. The deciders choose it, since they outlast the store.
//! Each stands by one cause only, and so majorities never carry two. One *nominates* a close, others second it, and the one
//! that makes a majority writes it to the log. Another member writes a close of its own only if they have not, and the first in the log stands.
//!
//! If none comes from the store in time, a decider that is in touch with another server *proposes* the close again, and
//! a majority makes it take effect. Whoever learns of a close by this way tells every member.
//! Should most have proposed and yet no cause have a majority, the first decider's is taken, just before anyone would be fenced.

use std::collections::{BTreeMap, BTreeSet};

use graywire_plan::Member;
use graywire_wire::{Rank, Time};

use super::Group;
use super::diagnosis::NO_ROUND;
use super::timing::Timetable;
use crate::Cause;
use crate::effects::Effects;
use crate::entry::{Close, LogEntry, LogRecord, Report};
use crate::message::{Hurry, Purpose};

/// How often a member asks the deciders again, each time after twice as long.
const MOST_QUESTIONS: u32 = 6;

#[derive(Default)]
pub(super) struct Bypass {
    /// When a member beyond this one's server last told it anything.
    pub heard_at: Option<Time>,
    /// When one last answered it, which shows that the way there works too.
    answered_at: Option<Time>,
    /// When one first did, in the present trouble.
    pub first_answered_at: Option<Time>,
    asked_at: Time,
    questions: u32,
    /// How many of those no other server has answered.
    pub unanswered_questions: u32,
    nominated_at: Time,
    has_proposed: bool,
    /// The cause that this member has nominated, proposed or seconded.
    pub cause: Option<Cause>,
    /// The deciders that have nominated that cause, and those that have proposed it.
    nominators: BTreeSet<Member>,
    proposers: BTreeSet<Member>,
    /// A close that most have proposed, though perhaps long ago, and when it is to take effect all the same.
    carried: Option<(Time, Close)>,
    /// What the deciders that stand by other causes have proposed, and when each may be given way to.
    rivals: BTreeMap<Member, (Time, Close)>,
}

impl Bypass {
    /// Whether it holds any close that may yet take effect.
    pub fn has_close(&self) -> bool {
        self.carried.is_some() || !self.rivals.is_empty()
    }

    /// Notes that nothing is left to settle.
    pub fn rest(&mut self) {
        (self.questions, self.unanswered_questions, self.first_answered_at) = (0, 0, None);
    }
}

impl Group {
    /// Takes one of this member's own entries, which the store has not shown in time.
    pub fn handle_overdue(&mut self, entry: &LogEntry, effects: &mut Effects) {
        if let LogEntry::LogRecord { epoch, log_record, .. } = entry
            && *epoch == self.epoch.number
            && !matches!(log_record, LogRecord::Close(_))
        {
            match log_record {
                LogRecord::Known { .. } => self.ask_upward(log_record.clone(), effects),
                // It would show the deciders only that another server is running, as those at the top
                // do. But an answer shows this member that it is not cut off.
                LogRecord::Report(Report { is_reply: false, local: None, peer: None, .. })
                    if self.parents().is_some() =>
                {
                    self.ask_upward(self.knowledge(), effects)
                }
                _ => self.send_upward(Purpose::Ask, entry, effects),
            }
            self.read(entry, false, effects);
        }
    }

    /// Sends this member's warning of a stall, if it has a new one.
    pub(super) fn give_warning(&mut self, effects: &mut Effects) {
        if let Some(warning) = self.epoch.diagnosis.warnings.unsent.take() {
            let entry = self.membership.entry(self.epoch.number, LogRecord::Report(warning));
            self.send_upward(Purpose::Tell, &entry, effects);
        }
    }

    /// Takes an entry that has come straight from a peer. Says whether it ended an epoch.
    pub fn handle_told(
        &mut self,
        from: Rank,
        purpose: Purpose,
        hurry: Option<Hurry>,
        entry: &LogEntry,
        effects: &mut Effects,
    ) -> bool {
        let (Some(from), &LogEntry::LogRecord { epoch, by, ref log_record, .. }) =
            (self.membership.member_of(from), entry)
        else {
            return false;
        };
        if self.is_by_former_job(entry) || self.must_postpone(entry) {
            return false;
        }
        let is_current = epoch == self.epoch.number;
        let pace = self.pace();
        if let Some(hurry) = hurry.filter(|_| is_current && purpose != Purpose::Tell) {
            let (heard, others) =
                (Timetable::heard(hurry, effects.now), &mut self.epoch.termination.others);
            *others = Some(
                others.filter(|it| it.fence_at > effects.now).map_or(heard, |it| it.and(heard)),
            );
        }
        if self.is_apart_from(from) {
            self.epoch.bypass.heard_at = Some(effects.now);
            self.epoch.diagnosis.heard_at = effects.now;
            if let (Purpose::Tell, LogRecord::Known { .. }) = (purpose, log_record) {
                self.epoch.bypass.answered_at = Some(effects.now);
                self.epoch.bypass.first_answered_at.get_or_insert(effects.now);
            }
        }
        if let LogRecord::Known { report: Some((rank, report)), .. } = log_record
            && is_current
            && !self.is_decider()
            && self.is_above(from)
        {
            self.epoch.diagnosis.adopt(*rank, report.clone(), &self.membership);
        }
        // A process that had no part in the join knows no outcome, and its close would fence those that had.
        let roster = self.start().map(|it| it.roster);
        let is_fit =
            |close: &Close| is_current && roster.is_none_or(|it| it == close.evidence.roster);
        match (purpose, log_record) {
            (Purpose::Propose, LogRecord::Close(close)) if is_fit(close) => {
                if self.second(from, purpose, close, effects) {
                    self.carry(close, effects);
                }
                return epoch != self.epoch.number;
            }
            (Purpose::Nominate, LogRecord::Close(close)) if is_fit(close) => {
                if self.second(from, purpose, close, effects) {
                    self.write_close(close.clone(), effects);
                }
                return false;
            }
            (Purpose::Nominate | Purpose::Propose, _) => {}
            (_, &LogRecord::Report(warning @ Report { round: NO_ROUND, .. })) => {
                let warnings = &mut self.epoch.diagnosis.warnings;
                if is_current
                    && warnings.admit(effects.now, by, warning, &self.membership)
                    && !self.is_decider()
                {
                    self.send_upward(Purpose::Tell, entry, effects);
                }
            }
            (_, LogRecord::Close(close)) if is_current && self.is_decider() => {
                self.spread(close.clone(), effects)
            }
            _ => {
                let known = self.participant.evidence();
                self.read(entry, false, effects);
                let is_news = epoch == self.epoch.number
                    && (self.participant.evidence() != known || self.pace() != pace);
                if is_news && purpose == Purpose::Ask && !self.is_decider() && !self.is_above(from)
                {
                    self.ask_upward(self.knowledge(), effects);
                }
                let is_relay = self.membership.has_relays() && !self.is_decider();
                if is_current
                    && is_relay
                    && self.epoch.diagnosis.quota.admits(entry, &self.membership)
                {
                    self.send_upward(Purpose::Tell, entry, effects);
                }
            }
        }
        if purpose != Purpose::Tell {
            self.answer(from, epoch, effects);
        }
        is_current && epoch != self.epoch.number
    }

    /// Asks again, or nominates or proposes a close, if it is time to.
    pub(super) fn bypass(&mut self, effects: &mut Effects) {
        let now = effects.now;
        if now < self.calm_until() {
            return;
        }
        if let Some((_, close)) = self.epoch.bypass.carried.take_if(|it| it.0 <= now) {
            return self.spread(close, effects);
        }
        if let Some((_, close)) = self.tiebreak().filter(|it| it.0 <= now) {
            return self.spread(close.clone(), effects);
        }
        if self.ask_at() <= now {
            let bypass = &mut self.epoch.bypass;
            let is_unanswered = bypass.questions > 0 && bypass.answered_at < Some(bypass.asked_at);
            bypass.unanswered_questions += u32::from(is_unanswered);
            (bypass.asked_at, bypass.questions) = (now, bypass.questions + 1);
            self.ask_upward(self.knowledge(), effects);
        }
        if self.nominate_at() <= now {
            self.epoch.bypass.nominated_at = now;
            let close = self.closing();
            self.epoch.bypass.cause = Some(close.cause.clone());
            match self.is_last_decider() {
                true => self.write_close(close, effects),
                false => self.tell_deciders(Purpose::Nominate, LogRecord::Close(close), effects),
            }
        }
        if self.propose_at() <= now {
            self.epoch.bypass.has_proposed = true;
            let close = self.closing();
            self.epoch.bypass.cause = Some(close.cause.clone());
            if self.is_last_decider() {
                return self.spread(close, effects);
            }
            self.tell_deciders(Purpose::Propose, LogRecord::Close(close), effects);
        }
    }

    /// When [`bypass`](Self::bypass) next has something to do.
    pub(super) fn bypass_at(&self) -> Time {
        let carry_at = self.epoch.bypass.carried.as_ref().map_or(Time::NEVER, |it| it.0);
        let carry_at = self.tiebreak().map_or(carry_at, |it| it.0.min(carry_at));
        self.ask_at().min(self.nominate_at()).min(self.propose_at()).min(carry_at)
    }

    /// Until when this member leaves the close to the deciders, given when it `knew` of the trouble and when it `read` of it.
    pub(super) fn defers_until(&self, knew: Time, read: Time) -> Time {
        let (termination, bypass) = (&self.epoch.termination, &self.epoch.bypass);
        let patience = self.patience();
        let is_unanswered = termination.has_written && bypass.heard_at < Some(knew);
        // A call that stays in doubt has waited for the deciders already.
        if self.deciders().next().is_none() || !self.participant.evidence().is_settled() {
            return Time::ZERO;
        }
        let Some(call) = self.epoch.executor.pressing() else {
            // It may only just be back, and the others may have a close that the store has lost.
            return self.ripe_at(read) + 2 * patience;
        };
        // They are several relays away, and only they have had the warnings. Whoever raised an
        // earlier alarm will close sooner, if it must.
        if self.membership.has_relays()
            && !self.epoch.diagnosis.has_reason()
            && !self.epoch.diagnosis.has_mismatch()
        {
            return call.alarm_at() + 2 * patience + call.extra_margin() / 2;
        }
        if is_unanswered {
            // If its server only fails to hear, the others have heard it, and know better whom to name.
            let (at, last) = (self.ripe_at(knew), call.timetable().last_write_at(read) - patience);
            let is_deaf = self.epoch.diagnosis.is_one_sided(&self.membership);
            let theirs = if is_deaf { last.min(at + 2 * patience) } else { Time::ZERO };
            // If the store is only just back, their close may be on its way there.
            let refilled = read + (patience / 2).min((call.fence_at() - read) / 4);
            return theirs.max(at + patience / 2).max(refilled);
        }
        // They may need the longer time to go round the store.
        let has_chosen = self.is_decider() && bypass.cause.is_some();
        let wait = if has_chosen { patience / 2 } else { 2 * patience };
        // They can nominate nothing until the store is back, so they are given some of that time again.
        let from = self.ripe_at(read).max(bypass.nominated_at);
        (self.ripe_at(knew) + wait).max(from + wait.min((call.fence_at() - from) / 4))
    }

    fn is_last_decider(&self) -> bool {
        self.deciders().all(|member| member == self.membership.me)
    }

    pub(super) fn answer(&self, to: Member, epoch: u32, effects: &mut Effects) {
        let record = match self.causes.close_of(epoch) {
            Some(close) => LogRecord::Close(close.clone()),
            None if epoch == self.epoch.number => self.knowledge(),
            None => return,
        };
        // A decider that no other has answered may yet be in touch with the rest. Among many, and
        // with no call to lose, it first gives the other deciders time.
        let can_wait = self.membership.has_relays() && !self.has_open_call();
        let asks_back = epoch == self.epoch.number
            && (!can_wait || self.epoch.bypass.questions > 0)
            && self.is_decider()
            && !self.is_in_touch()
            && self.is_apart_from(to)
            && self.participant.tree().deciders().all(|it| it != to);
        let purpose = if asks_back { Purpose::Ask } else { Purpose::Tell };
        self.tell([to], purpose, &self.membership.entry(epoch, record), effects);
    }

    /// Takes a close that most of the deciders have proposed. If that was while this member was stopped, they may
    /// have taken another from the log since. So it proposes this one back, and gives them time to answer.
    fn carry(&mut self, close: &Close, effects: &mut Effects) {
        let patience = self.patience() / 2;
        match effects.woke_at.map(|at| at + patience).filter(|&at| at > effects.now) {
            None => self.spread(close.clone(), effects),
            Some(at) if self.epoch.bypass.carried.is_none() => {
                self.epoch.bypass.carried = Some((at, close.clone()));
                self.tell_deciders(Purpose::Propose, LogRecord::Close(close.clone()), effects);
            }
            Some(_) => {}
        }
    }

    /// Applies a close that the log may lack, writes it there, and tells every member.
    fn spread(&mut self, close: Close, effects: &mut Effects) {
        let entry = self.membership.entry(self.epoch.number, LogRecord::Close(close));
        effects.entries.push_back(entry.clone());
        self.read(&entry, false, effects);
        // What is sent in an epoch's name is cancelled at its end, so this goes in the next one's.
        self.tell_all(&entry, effects);
    }

    /// Seconds a close, unless it stands by another cause. Says whether most of the deciders that are left now have.
    fn second(
        &mut self,
        from: Member,
        purpose: Purpose,
        close: &Close,
        effects: &mut Effects,
    ) -> bool {
        let (left, bypass) = (self.deciders().count(), &mut self.epoch.bypass);
        if *bypass.cause.get_or_insert_with(|| close.cause.clone()) != close.cause {
            if purpose == Purpose::Propose {
                self.note_rival(from, close, effects);
            }
            return false;
        }
        let backers = match purpose {
            Purpose::Propose => &mut bypass.proposers,
            _ => &mut bypass.nominators,
        };
        backers.insert(from);
        let is_first = backers.insert(self.membership.me);
        let is_carried = 2 * backers.len() > left;
        if is_first && !is_carried {
            self.tell_deciders(purpose, LogRecord::Close(close.clone()), effects);
        }
        is_carried
    }

    /// Keeps a proposal of another cause for the last moment. One that has just woken first hears what became of it.
    fn note_rival(&mut self, from: Member, close: &Close, effects: &Effects) {
        let patience = self.patience();
        let last = self.first_alarm_at().min(effects.now) + 4 * patience;
        let at = effects.woke_at.map_or(last, |it| last.max(it + patience / 2));
        self.epoch.bypass.rivals.entry(from).or_insert((at, close.clone()));
    }

    /// The close that this decider gives way to if no other has come, and when.
    fn tiebreak(&self) -> Option<&(Time, Close)> {
        let (Bypass { rivals, proposers, .. }, me) = (&self.epoch.bypass, self.membership.me);
        let (&first, rival) = rivals.first_key_value()?;
        let is_ready = |it: &Member| *it == me || rivals.contains_key(it) || proposers.contains(it);
        let is_most = 2 * self.deciders().filter(is_ready).count() > self.deciders().count();
        (is_most && first < me && proposers.iter().all(|&it| first < it)).then_some(rival)
    }

    /// Whether a member beyond its server has answered it since it knew that the epoch has to end, or none need.
    fn is_in_touch(&self) -> bool {
        self.epoch.bypass.answered_at >= self.epoch.termination.troubled_at
            || self.is_last_decider()
    }

    /// Whether to hear from this member shows that the two are not cut off from the rest together.
    fn is_apart_from(&self, member: Member) -> bool {
        !self.membership.is_local(member) || self.membership.layout.servers() == 1
    }

    /// A member that has written nothing has no need to ask before its own alarm, unless it is about to write a close.
    /// The deciders may have one that the store has lost.
    fn ask_at(&self) -> Time {
        let (termination, bypass) = (&self.epoch.termination, &self.epoch.bypass);
        let Some(at) = termination.unsettled_at.filter(|_| bypass.questions < MOST_QUESTIONS)
        else {
            return Time::NEVER;
        };
        let is_involved = termination.has_written || termination.awaits_turn || self.is_decider();
        let patience = self.patience();
        let from = match is_involved {
            true => at,
            false if self.is_crowd() => self.alarm_at(),
            false => self.alarm_at().min(self.close_at() - patience),
        };
        from.max(at).max(bypass.asked_at).max(termination.open_until)
            + patience / 2 * (1 << bypass.questions)
    }

    /// A decider first reads the log up to the trouble, and so has the reports that led to it.
    fn nominate_at(&self) -> Time {
        let turn = self.deciders().position(|member| member == self.membership.me);
        let (Some(at), Some(turn), None) = (self.first_read_at(), turn, &self.epoch.bypass.cause)
        else {
            return Time::NEVER;
        };
        // It would bind those who hear it to the guess of a server that hears nobody.
        if self.epoch.diagnosis.is_one_sided(&self.membership) && !self.is_in_touch() {
            return Time::NEVER;
        }
        // The proof that a join has failed ends its epoch by itself, as soon as the log has it.
        if self.membership.has_relays() && self.participant.evidence().limit == 0 {
            return Time::NEVER;
        }
        self.ripe_at(at) + self.slots().least_grace() * turn as u32
    }

    /// The deciders take turns, each leaving time for the last one's proposal to come. One that has been
    /// cut off first hears what the others know.
    fn propose_at(&self) -> Time {
        let bypass = &self.epoch.bypass;
        let Some(troubled_at) = self.epoch.termination.troubled_at else { return Time::NEVER };
        let turn = self.deciders().position(|member| member == self.membership.me);
        let Some(turn) = turn.filter(|_| self.is_in_touch() && !bypass.has_proposed) else {
            return Time::NEVER;
        };
        let patience = self.patience();
        let at = self.ripe_at(self.first_read_at().unwrap_or(troubled_at)) + patience;
        // A store that is slow must not use up the margin.
        at.min(self.first_alarm_at().max(troubled_at) + 2 * patience).max(self.ripe_at(troubled_at))
            + patience / 2 * turn as u32
    }
}
