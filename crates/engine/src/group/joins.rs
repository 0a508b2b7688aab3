//! Requests to join or to resync, which take effect for all members or for none.
//!
//! A member cannot simply stop waiting, since its vote would still count. So it withdraws a margin before its
//! deadline, by ending the epoch, and the join succeeds after all if it hears meanwhile that it had committed.
//!
//! No join can commit while it waits out that margin. Callers that retry in turn could thus keep each other apart for
//! good, so a retry ends as soon as it is known to have failed. If epochs are slow to end, the withdrawals
//! alone could do that, so retries that keep meeting them end together, and pass closes on to whoever lacks them.

use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::Group;
use super::fence::Fence;
use super::timing::settling_margin;
use crate::answer::Answer;
use crate::effects::Effects;
use crate::entry::FaultReport;
use crate::message::{Message, MessageKind, Purpose};
use crate::outcome::{Agreement, CommitMessage, Count, Intent, MemberState, Start};
use crate::views::Standing;
use crate::{Done, Error, Event, FencedCall, GroupId, Ticket};

/// How often the others may answer a resync with a recovery before it begins to back off, and the most that it waits.
const FREE_ROUNDS: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How many joins a retry sees fail before it takes the callers to be retrying in turn.
const MOST_FAILED_JOINS: u32 = 4;

/// A join that has not been answered.
pub(super) struct Joiner {
    /// `None` if it is part of a shrink, which looks for itself how it ends.
    ticket: Option<Ticket>,
    intent: Intent,
    standing: Standing,
    /// The first epoch whose join can answer it.
    epoch: u32,
    called_at: Time,
    deadline: Duration,
    is_withdrawn: bool,
    /// Whether the request before it timed out.
    is_retry: bool,
    /// How many joins have failed while it waited.
    failed_joins: u32,
    /// How many joins have committed without answering it.
    rounds: u32,
    /// When it votes again, if it is backing off.
    resumes_at: Option<Time>,
}

/// Where a caller is among its calls.
pub(crate) struct Position {
    pub count: Count,
    fence: Fence,
    /// Whether other callers may be counting from another place.
    pub is_in_doubt: bool,
}

/// What this member cannot rule out of the joins that it has voted for.
#[derive(Clone, Copy, Default)]
pub(super) struct Doubts {
    /// The last epoch that ended with no proof that its join had failed.
    pub joined_in: Option<u32>,
    /// The first epoch whose join may have been a resync that the caller has not been told of.
    resynced_in: Option<u32>,
}

impl Joiner {
    pub fn next_wake(&self) -> Time {
        self.expires_at().min(self.resumes_at.unwrap_or(Time::NEVER))
    }

    /// Each round ends an epoch, whose entries every rank keeps for good.
    fn back_off(&mut self, now: Time) {
        self.rounds += 1;
        let pause = |rounds: u32| Duration::from_millis(1 << rounds.min(16));
        let longest = LONGEST_PAUSE.min(self.deadline / 16);
        self.resumes_at =
            self.rounds.checked_sub(FREE_ROUNDS).map(|it| now + pause(it).min(longest));
    }

    fn expires_at(&self) -> Time {
        let margin =
            if self.is_withdrawn { Duration::ZERO } else { settling_margin(self.deadline) };
        self.called_at + (self.deadline - margin)
    }
}

impl Group {
    pub fn join(
        &mut self,
        ticket: Option<Ticket>,
        (intent, standing): (Intent, Standing),
        (called_at, deadline): (Time, Duration),
        effects: &mut Effects,
    ) {
        // A lone member is at one place, whether or not it says which.
        let is_alone = intent == Intent::Resync(None) && self.size() == 1;
        let intent = if is_alone { Intent::Resync(Some(0)) } else { intent };
        let is_resync = intent != Intent::Recover;
        let is_rival = |it: &Joiner| ![intent, Intent::Recover].contains(&it.intent);
        if let Some(ticket) = ticket.filter(|_| is_resync && self.joiners.iter().any(is_rival)) {
            let error = Error::Invalid("a resync at another step is under way".into());
            return effects.complete(ticket, Err(error), None);
        }
        let is_spent =
            self.participant.has_quit() || is_resync && self.participant.has_voted_to_join();
        let epoch = self.epoch.number + u32::from(is_spent);
        if is_resync {
            self.doubts.resynced_in.get_or_insert(epoch);
        }
        self.joiners.push(Joiner {
            ticket,
            intent,
            standing,
            epoch,
            called_at,
            deadline,
            is_withdrawn: false,
            is_retry: self.has_timed_out,
            failed_joins: 0,
            rounds: 0,
            resumes_at: None,
        });
        self.pursue_joins(effects);
    }

    pub fn id(&self) -> GroupId {
        self.membership.id
    }

    pub fn size(&self) -> u32 {
        self.membership.size()
    }

    pub fn has_rank(&self, rank: Rank) -> bool {
        self.membership.member_of(rank).is_some()
    }

    /// Whether its caller needs no recovery.
    pub fn takes_calls(&self) -> bool {
        self.participant.member_state() == MemberState::Joined
    }

    pub fn has_open_call(&self) -> bool {
        self.epoch.executor.pressing().is_some()
    }

    pub fn is_joining(&self) -> bool {
        !self.joiners.is_empty()
    }

    pub fn is_resyncing(&self) -> bool {
        intent_of(&self.joiners) > Some(Intent::Recover)
    }

    /// Whether the caller waits to be told of a join.
    pub fn is_awaited(&self) -> bool {
        self.joiners.iter().any(|it| it.ticket.is_some())
    }

    /// The shortest timeout of the joins that the caller waits for, if any has one.
    pub fn timeout(&self) -> Option<Duration> {
        let is_timed =
            |it: &&Joiner| it.ticket.is_some() && it.called_at + it.deadline < Time::NEVER;
        self.joiners.iter().filter(is_timed).map(|it| it.deadline).min()
    }

    /// Whether its collectives are refused until all members have given one step.
    pub fn must_resync(&self) -> bool {
        self.participant.must_resync()
    }

    pub fn is_whole(&self) -> bool {
        self.participant.member_state() == MemberState::Joined
    }

    /// Whether its caller may have left its place since the latest join, unknown to the others.
    pub fn is_adrift(&self) -> bool {
        self.participant.count().is_adrift && self.has_joined()
    }

    /// Says whether its caller may be past its first call, unless there is a count already.
    pub fn set_adrift(&mut self, is_adrift: bool) {
        if self.participant.count().calls.is_none() {
            self.participant.begin_with(Count { calls: None, is_adrift });
        }
    }

    /// Fails its calls, and has its next join find the callers' places in doubt, unless all give
    /// one step. A lone member can differ only from its own messages.
    pub fn require_step(&mut self) {
        if self.membership.size() > 1 || self.has_had_messages() {
            self.participant.require_step();
        }
    }

    /// Whether this process has ever been through a join.
    pub fn has_joined(&self) -> bool {
        self.latest_start().is_some()
    }

    /// The latest of those that it knows to have committed.
    pub fn latest_start(&self) -> Option<Start> {
        self.participant.latest_start()
    }

    /// Whether a join of its own may have committed in this `epoch` or a later one.
    fn may_have_been_whole_since(&self, epoch: u32) -> bool {
        let is_ending = self.participant.has_voted_to_join()
            && (self.participant.ledger().is_troubled() || self.participant.has_quit());
        self.latest_start().is_some_and(|it| it.epoch >= epoch)
            || self.doubts.joined_in >= Some(epoch)
            || is_ending && self.epoch.number >= epoch
    }

    /// Whether a collective may have committed since a join in this `epoch` or a later one.
    pub fn may_be_used_since(&self, epoch: u32) -> bool {
        self.participant.was_used_since(epoch)
            || self.used_in >= Some(epoch)
            || self.epoch.number >= epoch && self.participant.has_voted_for_a_call()
    }

    /// Takes this member out of the present epoch, for a shrink. It says whether that is done, and so whether its
    /// count and its fenced calls are final.
    pub fn leave(&mut self, effects: &mut Effects) -> bool {
        self.cancel_joins(effects);
        if self.participant.has_voted_to_join() {
            self.freeze(FaultReport::Abandoned, effects);
        }
        !self.participant.has_voted_to_join()
    }

    /// Stands in for the end of an epoch that it has [left](Self::leave), and says so, once no call is
    /// open. Its vote is frozen, so the count is final, though its fenced calls' ends stay unknown.
    pub fn forsake(&mut self, effects: &mut Effects) -> bool {
        if self.has_open_call() {
            return false;
        }
        self.participant.fence();
        self.follow_outcome(effects);
        true
    }

    /// Leaves it, and ends the requests to join with this `error`, since the job may have gone on without it.
    pub fn dismiss(&mut self, error: Error, effects: &mut Effects) {
        self.answer_joiners(|_| true, Err(error), effects);
        self.leave(effects);
    }

    pub fn position(&self) -> Position {
        let is_in_doubt =
            self.doubts.resynced_in.is_some_and(|it| self.may_have_been_whole_since(it));
        Position {
            count: self.participant.count(),
            fence: self.fence.hand_down(self.id()),
            is_in_doubt,
        }
    }

    /// Goes on from where the communicator that it is shrunk from had got to, unless it has been used already.
    pub fn inherit(&mut self, position: Position) {
        if !self.has_joined() {
            self.participant.begin_with(position.count);
            self.fence = position.fence;
        }
        if position.is_in_doubt && position.count.calls.is_some() && self.is_unused() {
            self.fence.require_resync();
        }
    }

    /// The communicator that it was shrunk from, if that had yet to learn how some calls ended.
    pub fn unsettled_parent(&self) -> Option<GroupId> {
        self.fence.parent()
    }

    /// Takes that one's fenced calls.
    pub fn settle_by(&mut self, calls: &[FencedCall]) {
        self.fence.settle_by(calls);
    }

    /// Whether its caller has neither made a call on it nor resynced it.
    fn is_unused(&self) -> bool {
        let has_resynced =
            self.participant.latest_start().is_some_and(|it| it.resynced_in.is_some());
        self.last_step.is_none() && !has_resynced
    }

    /// Ends the requests to join at once.
    pub(super) fn cancel_joins(&mut self, effects: &mut Effects) {
        let error = Error::Fenced { step: self.participant.calls() };
        self.answer_joiners(|_| true, Err(error), effects);
        self.withdraw(effects);
    }

    /// Takes the next step for the requests that wait.
    pub fn pursue_joins(&mut self, effects: &mut Effects) {
        self.heed_bar(effects);
        self.follow_outcome(effects);
        if self.must_resync() {
            let has_no_step = |it: &Joiner| it.intent == Intent::Resync(None);
            self.answer_joiners(has_no_step, Err(Error::ResyncNeeded), effects);
        }
        let participant = &mut self.participant;
        if participant.member_state() == MemberState::Superseded {
            return self.answer_joiners(|_| true, Err(Error::Superseded), effects);
        }
        // A communicator that was dropped learns of an exit only when it is opened again.
        let is_ending = participant.member_state() == MemberState::Joined
            && (participant.ledger().is_troubled() || participant.has_quit())
            && self.epoch.executor.pressing().is_none();
        let standings = self.joiners.iter().map(|it| it.standing);
        let standing = standings.reduce(Standing::merge).unwrap_or_default();
        match intent_of(&self.joiners) {
            Some(Intent::Resync(_)) if self.joiners.iter().any(|it| it.resumes_at.is_some()) => {
                if participant.present_start().is_some() {
                    self.freeze(FaultReport::Resync, effects)
                }
            }
            Some(Intent::Resync(step)) if participant.resync(step, standing) => {
                self.freeze(FaultReport::Resync, effects)
            }
            Some(Intent::Recover) if !is_ending => participant.join(standing),
            _ => return self.follow_outcome(effects),
        }
        self.follow_outcome(effects);
        if self.participant.member_state() == MemberState::Joined {
            self.welcome_joiners(
                |it| it.intent == Intent::Recover,
                self.epoch.number,
                false,
                effects,
            );
        }
    }

    /// Comes before anything that may lead to a vote for a join.
    pub(super) fn heed_bar(&mut self, effects: &Effects) {
        let is_member = |&rank: &Rank| self.membership.member_of(rank).is_some();
        // A vote to resync with no step says whether a fenced call committed, so it waits to know.
        let has_no_step = intent_of(&self.joiners) == Some(Intent::Resync(None));
        let must_wait =
            has_no_step && self.fence.awaits_record() || effects.delivering.contains(&self.id());
        let is_rivalled = effects.rivalled.contains_key(&self.id());
        self.participant
            .set_barred(must_wait || is_rivalled || effects.barred.iter().any(is_member));
        if has_no_step && (self.fence.may_hide_a_commit() || self.point_to_point.has_missed_resync)
        {
            self.require_step();
        }
    }

    /// Follows a join of this member's, which may have committed some epochs ago.
    pub(super) fn finish_joining(&mut self, start: Start, is_first: bool, effects: &mut Effects) {
        self.has_timed_out = false;
        self.note_start(start);
        self.epoch.first_seq = self.participant.ledger().earlier_collectives();
        if start.epoch == self.epoch.number {
            self.epoch.diagnosis.probe.free_since = Some(effects.now);
        }
        self.follow_state(effects);
        self.resync_streams(self.participant.generation(), effects);
        if is_first {
            self.begin_streams(start.epoch, effects);
        }
        effects.report(Event::Joined { group: self.membership.id, epoch: start.epoch });

        let is_answered = |it: &Joiner| {
            it.epoch <= start.epoch && (it.intent == Intent::Recover || start.is_resync())
        };
        if start.is_resync() {
            self.fence = Fence::default();
        }
        let may_resync = |it: &&Joiner| it.intent != Intent::Recover || it.standing.is_reopened;
        let is_awaited = self.joiners.iter().filter(may_resync).any(is_answered);
        // Its caller has been told that the resync did not happen.
        let has_missed_resync = start.is_resync() && !is_awaited;
        if start.is_resync() {
            self.point_to_point.has_missed_resync = has_missed_resync;
        }
        if has_missed_resync {
            // The calls that it has made since still count.
            self.participant.count_at_least(self.next_place);
        }
        // The members of a shrink had stopped at different calls, and may mean to go on or to start again.
        if has_missed_resync || is_first && self.participant.calls() < start.calls {
            self.fence.require_resync();
        }
        // A loop that catches up gives its own step, echoes the highest, and begins again if that
        // fails. Two that are behind and out of phase would fail each other's echoes for good. So
        // only those on their second try are told, and the rest wait for them to begin again.
        let is_mixed =
            start.standing.has_echo && matches!(start.agreement, Agreement::Differs { .. });
        let repeats = Vec::from_iter(effects.repeats.keys().copied().map(Some));
        let is_told = |it: &Joiner| {
            is_answered(it)
                && (!is_mixed || repeats.contains(&it.ticket) || it.intent == Intent::Recover)
        };
        self.welcome_joiners(is_told, start.epoch, start.is_resync(), effects);
        self.joiners.iter_mut().for_each(|it| it.back_off(effects.now));
        // No join commits while a voter has missed an earlier one, but a later one may have already.
        let is_unanswered = !self.joiners.is_empty() || start.epoch < self.epoch.number;
        self.doubts.resynced_in =
            self.doubts.resynced_in.filter(|_| is_unanswered).map(|it| it.max(start.epoch + 1));
        self.pursue_joins(effects);
    }

    /// Leaves it as if the resync that it has just answered had timed out, and taken effect all the same.
    pub fn miss_resync(&mut self) {
        self.fence.require_resync();
        self.point_to_point.has_missed_resync = true;
    }

    /// Ends the epoch of a join whose caller is told that it has failed after all.
    pub fn take_back(&mut self, answer: &Answer, effects: &mut Effects) {
        if answer.is_resync {
            self.miss_resync();
        }
        if answer.start.epoch == self.epoch.number {
            self.freeze(FaultReport::Withdrew, effects);
        }
    }

    /// Takes any message. If a vote to join is of another epoch than this member's, the one that is behind is given the
    /// close that it lacks. If it lacks only one, that waits until joins have timed out, since the log is nearly always
    /// about to bring it.
    pub(super) fn level_epochs(&self, message: &Message, effects: &mut Effects) {
        let is_vote = matches!(message.kind, MessageKind::CommitMessage(CommitMessage::Join(..)));
        let is_far = message.epoch.abs_diff(self.epoch.number) > 1;
        if !is_vote || !(is_far || self.has_timed_out) {
            return;
        }
        let Some(from) = self.membership.member_of(message.from) else { return };
        if message.epoch < self.epoch.number {
            self.answer(from, message.epoch, effects);
        } else if message.epoch > self.epoch.number {
            let entry = self.membership.entry(self.epoch.number, self.knowledge());
            self.tell([from], Purpose::Ask, &entry, effects);
        }
    }

    /// Comes before a close that shows this epoch's join to have failed. A retry that has met several, and spent half its
    /// time, does not vote in the next epoch, and so need not end that. Every caller then has half a timeout at least.
    ///
    /// It says whether the present epoch has to end, should the close not do that.
    #[must_use]
    pub(super) fn spare_next_epoch(&mut self, now: Time) -> bool {
        let intent = intent_of(&self.joiners);
        for it in self.joiners.iter_mut().filter(|it| it.is_retry && it.ticket.is_some()) {
            it.failed_joins += 1;
            it.is_withdrawn |= it.failed_joins >= MOST_FAILED_JOINS
                && now >= it.called_at + it.deadline / 2
                && self.doubts.joined_in < Some(it.epoch);
        }
        intent_of(&self.joiners) != intent && self.participant.withdraw()
    }

    pub(super) fn expire_joiners(&mut self, effects: &mut Effects) {
        let (now, intent) = (effects.now, intent_of(&self.joiners));
        let mut resumes = false;
        for joiner in &mut self.joiners {
            joiner.is_withdrawn |= joiner.expires_at() <= now;
            resumes |= joiner.resumes_at.take_if(|it| *it <= now).is_some();
        }
        if intent_of(&self.joiners) != intent {
            self.withdraw(effects);
            resumes = true;
        }
        if resumes {
            self.pursue_joins(effects);
        }
        let (has_voted, doubt) = (self.participant.has_voted_to_join(), self.doubts.joined_in);
        let has_failed = |it: &Joiner| it.is_withdrawn && !has_voted && doubt < Some(it.epoch);
        let is_over = |it: &mut Joiner| {
            it.expires_at() <= now || it.is_retry && it.ticket.is_some() && has_failed(it)
        };
        for joiner in self.joiners.extract_if(.., is_over) {
            if let Some(ticket) = joiner.ticket {
                self.has_timed_out = true;
                effects.complete(ticket, Err(Error::TimedOut(joiner.deadline)), None);
            }
        }
    }

    fn withdraw(&mut self, effects: &mut Effects) {
        if self.participant.withdraw() {
            self.freeze(FaultReport::Withdrew, effects);
        }
    }

    fn welcome_joiners(
        &mut self,
        which: impl Fn(&Joiner) -> bool,
        epoch: u32,
        is_resync: bool,
        effects: &mut Effects,
    ) {
        let Some(start) = self.latest_start() else { return };
        let (group, committed) = (self.membership.id, self.snapshot().committed);
        for joiner in self.joiners.extract_if(.., |it| which(it)) {
            let Joiner { ticket: Some(ticket), intent, called_at, deadline, .. } = joiner else {
                continue;
            };
            let result = match (intent, start.agreement) {
                (Intent::Recover, _) | (_, Agreement::Agreed) => {
                    Ok(Done::Joined { epoch, committed })
                }
                (_, Agreement::Differs { lowest, highest, leader }) => {
                    Err(Error::StepMismatch { lowest, highest, leader })
                }
                (_, Agreement::Unknown) => Err(Error::ResyncNeeded),
            };
            let request = (called_at, deadline);
            effects.answers.push(Answer {
                group,
                ticket,
                intent,
                request,
                start,
                is_resync,
                result,
            });
        }
    }

    fn answer_joiners(
        &mut self,
        which: impl Fn(&Joiner) -> bool,
        result: Result<Done, Error>,
        effects: &mut Effects,
    ) {
        for ticket in self.joiners.extract_if(.., |it| which(it)).filter_map(|it| it.ticket) {
            effects.complete(ticket, result.clone(), None);
        }
    }
}

/// What the requests that still stand ask for.
fn intent_of(joiners: &[Joiner]) -> Option<Intent> {
    joiners.iter().filter(|it| !it.is_withdrawn).map(|it| it.intent).max()
}
