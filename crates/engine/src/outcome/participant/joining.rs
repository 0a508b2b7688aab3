//! A participant's part in joins, and its count of calls.

use super::{MemberState, Output, Participant};
use crate::outcome::{
    Agreement, Ballot, CallDigest, CommitMessage, Count, Evidence, Intent, Start,
};
use crate::views::Standing;

/// What becomes of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Admission {
    /// It takes the epoch's next number.
    Admitted,
    /// It is refused, for the reason that the [`MemberState`] now gives.
    Refused,
    /// Other members may be running it, but this one must not, and must freeze. If it is then `Joined`, the call
    /// takes the next number and ends as the record says. Otherwise it ends as fenced.
    OutOfStep,
    /// It is refused, as it is on every member, until all have given one step.
    Unagreed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Joining {
    /// What its caller is waiting for. It is boxed, since most communicators are at rest.
    pub intent: Option<Box<(Intent, Standing)>>,
    /// See [`Count`].
    calls: Option<u64>,
    is_adrift: bool,
    /// The latest join of its own that it knows to have committed.
    latest: Option<Start>,
    /// The epochs and rosters of the joins that it has voted for since, any of which may have committed.
    unheard: Box<[(u32, u64)]>,
    /// Whether a collective is known to have committed since the latest join, so that no member has missed that.
    is_heard_by_all: bool,
    /// What it has asked of the present epoch's join, unless that vote has been answered or withdrawn.
    asked: Option<Box<(Intent, Standing)>>,
    /// Its children's votes for the present epoch's join, until it has passed them on.
    ballot: Option<Box<Ballot>>,
    /// Whether its own among them is known to count for nothing.
    is_void: bool,
    is_barred: bool,
}

impl Participant {
    /// Votes to join this epoch and, if that ends first, each later one.
    pub fn join(&mut self, standing: Standing) {
        self.resume();
        if self.member_state != MemberState::Joined {
            self.ask((Intent::Recover, standing));
        }
    }

    /// Takes calls again, if it has joined the present epoch and that goes on.
    pub fn resume(&mut self) {
        if self.voter.committed > 0 && self.may_go_on() {
            // It has at most refused calls that came before this epoch, so the others need not know.
            self.member_state = MemberState::Joined;
        }
    }

    /// Whether it has failed, and its caller has made no call but those that came before its latest join.
    pub fn is_catching_up(&self) -> bool {
        self.member_state == MemberState::Failed
            && self.joining.latest.is_some_and(|start| self.calls() <= start.calls)
    }

    /// As [`join`](Self::join), for a resync. That always begins an epoch, so it says whether the present one has to end first.
    #[must_use]
    pub fn resync(&mut self, step: Option<u64>, standing: Standing) -> bool {
        let must_end = self.has_voted_to_join()
            && self.joining.asked.as_ref().is_none_or(|it| it.0 != Intent::Resync(step));
        self.ask((Intent::Resync(step), standing));
        must_end
    }

    /// Asks to join no more. It says whether the present epoch has to end, since its vote could still count.
    #[must_use]
    pub fn withdraw(&mut self) -> bool {
        self.joining.intent = None;
        self.joining.asked.take().is_some()
    }

    /// Holds back its votes to join, or lets them go when it next asks.
    pub fn set_barred(&mut self, is_barred: bool) {
        self.joining.is_barred = is_barred;
    }

    /// Whether its latest join has left the callers' places in doubt.
    pub fn must_resync(&self) -> bool {
        self.joining.latest.is_some_and(|start| start.agreement != Agreement::Agreed)
    }

    /// Whether it takes part in the present epoch, or has asked to.
    pub fn has_voted_to_join(&self) -> bool {
        self.voter.is_willing
    }

    /// Whether it has also had its subtree's votes for that, and passed them on.
    pub fn has_cast_ballot(&self) -> bool {
        self.voter.voted > 0
    }

    /// Whether it has voted for a collective of the present epoch too.
    pub fn has_voted_for_a_call(&self) -> bool {
        self.voter.voted > 1
    }

    /// Counts a call, unless this member has never joined, and says what becomes of it.
    pub fn call(&mut self) -> Admission {
        if self.member_state == MemberState::New {
            return Admission::Refused;
        }
        let (is_behind, is_first) = (self.is_behind(), self.earlier_calls() == Some(self.calls()));
        let has_voted = self.voter.voted > 0 && !self.joining.is_void;
        self.joining.calls = self.joining.calls.map(|calls| calls.saturating_add(1));
        match self.member_state {
            MemberState::Superseded => Admission::Refused,
            _ if self.must_resync() => Admission::Unagreed,
            MemberState::Joined if !is_behind => Admission::Admitted,
            // Its caller went on after the last of the calls that it was behind by.
            MemberState::Failed if is_first && self.is_in_epoch() => {
                self.member_state = MemberState::Joined;
                Admission::OutOfStep
            }
            // Its vote for the join has let the others go on from a count that this call outruns.
            _ if has_voted && !is_behind && self.is_in_epoch() => Admission::OutOfStep,
            MemberState::Joined | MemberState::Failed => {
                self.member_state = MemberState::Failed;
                Admission::Refused
            }
            _ => Admission::Refused,
        }
    }

    /// How many calls its caller has made. All members give the same call the same place in this count.
    pub fn calls(&self) -> u64 {
        self.joining.calls.unwrap_or(0)
    }

    /// What it would bring to a join.
    pub fn count(&self) -> Count {
        Count { calls: self.joining.calls, is_adrift: self.joining.is_adrift }
    }

    /// Sets that, in a communicator that it has never joined.
    pub fn begin_with(&mut self, count: Count) {
        debug_assert!(self.joining.latest.is_none());
        (self.joining.calls, self.joining.is_adrift) = (count.calls, count.is_adrift);
    }

    /// Notes that its caller's place is in doubt, until all have given one step.
    pub fn require_step(&mut self) {
        self.joining.is_adrift = true;
    }

    /// Takes back the count that a resync has lowered. Its caller must be fenced until the next.
    pub fn count_at_least(&mut self, calls: u64) {
        self.joining.calls = self.joining.calls.max(Some(calls));
    }

    /// How many calls come before the present epoch, if it knows that the join has committed.
    fn earlier_calls(&self) -> Option<u64> {
        self.present_start().map(|start| start.calls)
    }

    /// The present epoch's join, if it knows that it has committed.
    pub fn present_start(&self) -> Option<Start> {
        self.joining.latest.filter(|start| start.epoch == self.ledger.epoch())
    }

    /// The latest join of its own that it knows to have committed.
    pub fn latest_start(&self) -> Option<Start> {
        self.joining.latest
    }

    /// Whether its latest join was in this `epoch` or a later one, and a collective is known to have committed since.
    pub fn was_used_since(&self, epoch: u32) -> bool {
        self.joining.latest.is_some_and(|start| start.epoch >= epoch)
            && (self.joining.is_heard_by_all || self.voter.committed > 1)
    }

    /// The epoch of the latest resync, or 0. Members that have joined together have the same.
    pub fn generation(&self) -> u32 {
        self.joining.latest.and_then(|start| start.resynced_in).unwrap_or(0)
    }

    /// Learns that a join has committed, from whomever and however late.
    pub fn handle_start(&mut self, start: Start) {
        let (joining, is_present) = (&mut self.joining, start.epoch == self.ledger.epoch());
        // Under another roster it was a join of other processes.
        let is_own = joining.unheard.contains(&(start.epoch, start.roster));
        let is_news = match start.epoch < self.ledger.epoch() {
            true => joining.unheard.first().is_some_and(|&(first, _)| first <= start.epoch),
            false => is_own && self.voter.voted > 0,
        };
        if !is_news || self.member_state == MemberState::Superseded {
            return;
        }
        joining.unheard = joining.unheard.iter().copied().filter(|it| it.0 > start.epoch).collect();
        joining.asked = None;
        joining.is_void = !is_present && self.voter.is_willing;
        self.outputs.extend(joining.is_void.then_some(Output::Void));
        if is_own {
            self.finish_joining(start, is_present);
        }
    }

    pub(super) fn handle_ballot(&mut self, child: u32, ballot: Ballot) {
        let all = self.joining.ballot.get_or_insert_with(|| Box::new(ballot));
        **all = all.merge(ballot);
        self.voter.handle_vote(child, 0, CallDigest::default());
        self.vote();
    }

    /// Takes a join's commit from its parent, who repeats an earlier epoch's for those that have missed it.
    pub(super) fn handle_sent_start(&mut self, start: Start) {
        if start.epoch < self.ledger.epoch() {
            self.send_start(start);
        }
        self.handle_start(start);
    }

    /// Adds its own vote to those of its subtree, which have all come.
    pub(super) fn cast_ballot(&mut self) {
        let Joining { ref asked, latest, ref unheard, .. } = self.joining;
        let (epoch, roster) = (self.ledger.epoch(), self.ledger.roster());
        let unheard_from = unheard.first().map_or(epoch, |&(first, _)| first);
        let (intent, standing) =
            *asked.as_deref().unwrap_or(&(Intent::Recover, Standing::default()));
        let collectives = self.ledger.earlier_collectives();
        let own = Ballot::new(
            (self.member, intent),
            self.count(),
            collectives,
            latest,
            unheard_from,
            standing,
        );
        let all = self.joining.ballot.take().map_or(own, |it| it.merge(own));
        match self.tree.parent {
            Some(_) => self.send_up(CommitMessage::Join(all, roster)),
            None => self.handle_sent_start(all.outcome(epoch, roster)),
        }
    }

    /// Carries a request to join into the epoch that has just begun, after one in which this much committed.
    pub(super) fn join_next_epoch(&mut self, committed: u64) {
        let joining = &mut self.joining;
        (joining.asked, joining.ballot, joining.is_void) = Default::default();
        joining.is_heard_by_all |= committed > 1;
        let is_repeated = !joining.is_heard_by_all && self.tree.parent.is_none();
        if let Some(start) = joining.latest.filter(|_| is_repeated) {
            // Its commit may have been lost with the last epoch's messages.
            self.send_start(start);
        }
        if let Some(&intent) = self.joining.intent.as_deref() {
            self.ask(intent);
        }
    }

    fn finish_joining(&mut self, start: Start, is_present: bool) {
        self.ledger.count_at_least(start.collectives);
        let joining = &mut self.joining;
        let is_first = joining.latest.replace(start).is_none();
        let is_wanted = joining.intent.take().is_some();
        joining.is_heard_by_all = false;
        if start.is_resync() || joining.calls.is_none() {
            joining.calls = Some(start.calls);
            joining.is_adrift = start.agreement != Agreement::Agreed;
        }
        // A member that has outrun the count, or withdrawn, is frozen.
        let may_call = is_present && is_wanted && joining.calls <= Some(start.calls);
        self.member_state = if may_call { MemberState::Joined } else { MemberState::Failed };
        if is_present {
            self.voter.committed = 1;
            self.evidence = self.evidence.merge(Evidence { committed: 1, ..self.evidence });
            self.send_start(start);
        }
        self.outputs.push_back(Output::Joined { start, is_first });
    }

    /// Whether its caller's next call is one that came before this epoch.
    fn is_behind(&self) -> bool {
        self.joining.calls < self.earlier_calls()
    }

    fn may_go_on(&self) -> bool {
        !self.has_quit() && self.is_in_epoch()
    }

    fn ask(&mut self, intent: (Intent, Standing)) {
        self.joining.intent = Some(Box::new(intent));
        let is_free = !self.ledger.is_troubled() && !self.joining.is_barred;
        if self.may_go_on() && !self.has_voted_to_join() && is_free {
            self.joining.asked = Some(Box::new(intent));
            let vote = (self.ledger.epoch(), self.ledger.roster());
            self.joining.unheard = self.joining.unheard.iter().copied().chain([vote]).collect();
            self.hold(0, CallDigest::default());
        }
    }

    fn send_start(&mut self, start: Start) {
        self.send_down(CommitMessage::Start(start), &[]);
    }
}
