//! A participant in the commit protocol: how one member joins an epoch, votes, freezes its vote and
//! learns the record.

use std::collections::VecDeque;

use graywire_plan::{Layout, Member};

use super::vote_poll::VotePoll;
use super::voter::{VoteCount, Voter};
use super::{CallDigest, CommitMessage, Fact, LastVote, Ledger, Record, Tree};

/// Whether a member may make calls, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MemberState {
    /// It has never joined.
    New,
    /// It may.
    Joined,
    /// Its last epoch ended or its last call was refused, and it has every result that committed.
    Failed,
    /// It may lack a result that committed.
    Fenced,
    /// Another process holds its rank.
    Superseded,
}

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
}

/// What a [`Participant`] needs done, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Deliver a commit message of this epoch to this member.
    Send(Member, u32, CommitMessage),
    /// Every member has joined the present epoch.
    Joined,
    /// The calls numbered below this are OK.
    Committed(u64),
    /// This member's call of this number differs from that member's, and cannot commit.
    Disagrees(u64, Member),
    /// The member's state is no longer `Joined`, and every call that is not OK yet ends accordingly.
    Dropped(MemberState),
    /// A close has committed every call that was due, and the epoch goes on.
    Resumed,
    /// The epoch is over, and the next has begun.
    Ended(Record),
}

/// One process's part in one communicator's outcomes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Participant {
    member: Member,
    incarnation: u32,
    tree: Tree,
    ledger: Ledger,
    voter: Voter,
    vote_poll: VotePoll,
    member_state: MemberState,
    /// Whether the log has announced this process; a rank's first needs no announcement.
    announced: bool,
    joining: bool,
    /// How many calls its caller has made. A process that takes over from one which may have made some
    /// has no count until it joins.
    calls: Option<u64>,
    /// Whether a call that its caller has yet to make may have committed.
    left_behind: bool,
    outputs: VecDeque<Output>,
}

impl Participant {
    /// A participant that has read none of the log.
    pub fn new(member: Member, incarnation: u32, size: u32, tree: Tree) -> Self {
        Self {
            member,
            incarnation,
            tree,
            ledger: Ledger::new(size),
            voter: Voter::default(),
            vote_poll: VotePoll::default(),
            member_state: MemberState::New,
            announced: incarnation == 0,
            joining: false,
            calls: Some(0),
            left_behind: false,
            outputs: VecDeque::new(),
        }
    }

    /// The log, as far as it has been read.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// This member's place in the tree.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// Whether it may make calls.
    pub fn member_state(&self) -> MemberState {
        self.member_state
    }

    /// Whether this process belongs to the present epoch.
    pub fn is_in_epoch(&self) -> bool {
        self.announced
            && !self.ledger.is_newcomer(self.member)
            && self.member_state != MemberState::Superseded
    }

    /// Whether it has voted for a number that it does not know to have committed.
    pub fn awaits_commit(&self) -> bool {
        self.voter.committed < self.voter.voted
    }

    /// Whether it needs the epoch to end, and so has to freeze its vote for every close until one ends it.
    pub fn has_quit(&self) -> bool {
        self.voter.has_quit
    }

    /// Whether it has frozen its vote for the next close.
    pub fn is_frozen(&self) -> bool {
        self.voter.frozen
    }

    /// Whether closing the epoch now would be impossible, or might fence this member or one below it
    /// in the tree. By freezing it then speaks for any of those that is slow to do so.
    pub fn has_lower_vote(&self) -> bool {
        self.ledger.lowest_vote().is_none_or(|lowest| self.voter.voted < lowest)
    }

    /// Whether a close by this member now could leave a live one without a result that committed.
    pub fn may_leave_behind(&self, layout: &Layout) -> bool {
        self.ledger.may_fence() && !self.vote_poll.unheard(layout, &self.ledger).is_empty()
    }

    /// The lowest last vote that a vote poll has found, which this member's close must carry.
    pub fn polled(&self) -> Option<u64> {
        self.vote_poll.lowest_vote
    }

    /// Asks for last votes, one level further down the tree each time. Says whether anyone was left to ask.
    pub fn vote_poll(&mut self, layout: &Layout) -> bool {
        debug_assert!(self.is_in_epoch());
        self.voter.halted = true;
        self.vote_poll.handle_answer(self.member, self.voter.voted);
        let (epoch, members) = (self.ledger.epoch(), self.vote_poll.widen(layout, &self.ledger));
        let commit_message = CommitMessage::VotePoll { floor: self.ledger.floor() };
        self.outputs.extend(members.iter().map(|&to| Output::Send(to, epoch, commit_message)));
        !members.is_empty()
    }

    /// Votes to join this epoch and, if that ends first, each later one.
    pub fn join(&mut self) {
        let may_go_on = !self.voter.frozen && !self.voter.has_quit && self.is_in_epoch();
        if self.voter.committed > 0 && may_go_on {
            // It has at most refused calls that came before this epoch, so the others need not know.
            self.member_state = MemberState::Joined;
        }
        self.joining = self.member_state != MemberState::Joined;
        if self.joining && self.is_in_epoch() && !self.ledger.is_troubled() {
            self.hold(0, CallDigest::default());
        }
    }

    /// Counts a call, unless this member has never joined, and says what becomes of it.
    pub fn call(&mut self) -> Admission {
        if self.member_state == MemberState::New {
            return Admission::Refused;
        }
        let (is_behind, is_first) = (self.is_behind(), self.earlier_calls() == Some(self.calls()));
        self.left_behind &= !self.has_caught_up();
        self.calls = self.calls.map(|calls| calls.saturating_add(1));
        match self.member_state {
            MemberState::Joined if !is_behind => Admission::Admitted,
            // Its caller went on after the last of the calls that it was behind by.
            MemberState::Failed if is_first && self.is_in_epoch() => {
                (self.member_state, self.joining) = (MemberState::Joined, false);
                Admission::OutOfStep
            }
            // Its vote for the join has let the others go on from a count that this call outruns.
            _ if self.voter.voted > 0 && !is_behind && self.is_in_epoch() => Admission::OutOfStep,
            MemberState::Joined | MemberState::Failed => {
                self.member_state =
                    if self.left_behind { MemberState::Fenced } else { MemberState::Failed };
                Admission::Refused
            }
            _ => Admission::Refused,
        }
    }

    /// How many calls its caller has made. All members give the same call the same place in this count.
    pub fn calls(&self) -> u64 {
        self.calls.unwrap_or(0)
    }

    /// How many calls come before the present epoch, if it knows that the join has committed.
    pub fn earlier_calls(&self) -> Option<u64> {
        (self.voter.committed > 0).then_some(self.voter.most_calls)
    }

    /// Counts as made the calls that this member is behind by. It must have joined.
    pub fn resync(&mut self) {
        debug_assert!(self.member_state == MemberState::Joined);
        self.calls = self.calls.max(Some(self.voter.most_calls));
    }

    /// Notes that this member has the whole result of its call `number`.
    pub fn hold(&mut self, number: u64, digest: CallDigest) {
        self.voter.hold(number, digest);
        self.vote();
    }

    /// Takes a commit message. One of a later epoch must be kept back until the log has got there.
    pub fn handle_commit_message(
        &mut self,
        from: Member,
        epoch: u32,
        commit_message: CommitMessage,
    ) {
        if epoch != self.ledger.epoch() || !self.is_in_epoch() {
            return;
        }
        match commit_message {
            CommitMessage::Join(calls)
                if self.tree.children.contains(&from) && self.voter.voted == 0 =>
            {
                self.voter.most_calls = self.voter.most_calls.max(calls);
                self.voter.handle_vote(from, 0, CallDigest::default());
                self.vote();
            }
            CommitMessage::Start(calls) if self.voter.voted > 0 => self.start(calls),
            CommitMessage::Vote(number @ 1.., digest) if self.tree.children.contains(&from) => {
                self.voter.handle_vote(from, number, digest);
                self.vote();
            }
            CommitMessage::Commit(count @ 2..) if count <= self.voter.voted => self.commit(count),
            CommitMessage::VotePoll { floor } if floor == self.ledger.floor() => {
                self.voter.halted = true;
                let answer = CommitMessage::Last { floor, count: self.voter.voted };
                self.outputs.push_back(Output::Send(from, epoch, answer));
            }
            CommitMessage::Last { floor, count } if floor == self.ledger.floor() => {
                self.vote_poll.handle_answer(from, count)
            }
            _ => {}
        }
    }

    /// Takes the log's next fact.
    pub fn handle_fact(&mut self, fact: Fact) {
        // The very fact that announces this process may end an epoch, in which it had no part.
        let was_announced = self.announced;
        if let Fact::Replaced { member, incarnation } = fact
            && member == self.member
        {
            self.announced |= incarnation == self.incarnation;
            if incarnation > self.incarnation {
                self.drop_to(MemberState::Superseded);
            }
        }
        let was_in_epoch = was_announced && self.is_in_epoch();
        if let Some(record) = self.ledger.apply(fact) {
            if was_in_epoch {
                self.obey(record);
            } else if record.committed > 0 {
                self.calls = None;
            }
            if record.resumes {
                return self.resume();
            }
            (self.voter, self.vote_poll) = Default::default();
            self.outputs.push_back(Output::Ended(record));
            if self.joining {
                self.join();
            }
        }
    }

    /// Stops voting, and returns the vote that must now go in the log, unless that was done already.
    /// The calls numbered below `due` need their outcome now.
    pub fn freeze(&mut self, due: u64) -> Option<LastVote> {
        self.voter.has_quit |= due == u64::MAX;
        let due = if self.voter.has_quit { u64::MAX } else { due };
        let first = self.is_in_epoch() && !std::mem::replace(&mut self.voter.frozen, true);
        self.voter.halted |= first;
        let Voter { voted, committed, .. } = self.voter;
        first.then_some(LastVote { count: voted, committed: voted == committed, due })
    }

    /// Gives up on every call that is not OK yet. The vote must have been frozen.
    pub fn fence(&mut self) {
        debug_assert!(self.voter.frozen || !self.is_in_epoch());
        self.joining = false;
        self.voter.has_quit = true;
        if self.member_state == MemberState::Joined {
            self.drop_to(MemberState::Fenced);
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Whether its caller's next call is one that came before this epoch.
    fn is_behind(&self) -> bool {
        self.voter.committed > 0 && self.calls < Some(self.voter.most_calls)
    }

    fn has_caught_up(&self) -> bool {
        self.voter.committed > 0 && !self.is_behind()
    }

    fn vote(&mut self) {
        loop {
            match self.voter.tally(self.tree.children.len(), self.tree.parent.is_none()) {
                VoteCount::Waiting => break,
                VoteCount::Disagrees(number, with) => {
                    self.outputs.push_back(Output::Disagrees(number, with));
                }
                VoteCount::Cast(0, _) => {
                    self.voter.most_calls = self.voter.most_calls.max(self.calls.unwrap_or(0));
                    match self.tree.parent {
                        Some(_) => self.send_up(CommitMessage::Join(self.voter.most_calls)),
                        None => self.start(self.voter.most_calls),
                    }
                }
                VoteCount::Cast(number, digest) => {
                    self.send_up(CommitMessage::Vote(number, digest))
                }
            }
        }
        if self.tree.parent.is_none() {
            self.commit(self.voter.voted);
        }
    }

    fn start(&mut self, most_calls: u64) {
        if self.voter.committed > 0 {
            return;
        }
        (self.voter.committed, self.voter.most_calls) = (1, most_calls);
        self.send_down(CommitMessage::Start(most_calls));
        // A member that has outrun the count is frozen, and joins the next epoch instead.
        if self.joining && *self.calls.get_or_insert(most_calls) <= most_calls {
            (self.member_state, self.joining) = (MemberState::Joined, false);
            self.outputs.push_back(Output::Joined);
        }
    }

    fn commit(&mut self, count: u64) {
        if count <= self.voter.committed {
            return;
        }
        self.voter.committed = count;
        self.send_down(CommitMessage::Commit(count));
        if self.member_state == MemberState::Joined {
            self.outputs.push_back(Output::Committed(count));
        }
    }

    fn send_up(&mut self, commit_message: CommitMessage) {
        let epoch = self.ledger.epoch();
        self.outputs.extend(self.tree.parent.map(|to| Output::Send(to, epoch, commit_message)));
    }

    fn send_down(&mut self, commit_message: CommitMessage) {
        let epoch = self.ledger.epoch();
        self.outputs
            .extend(self.tree.children.iter().map(|&to| Output::Send(to, epoch, commit_message)));
    }

    fn obey(&mut self, record: Record) {
        self.left_behind &= !self.has_caught_up();
        if self.member_state == MemberState::Joined {
            self.outputs.push_back(Output::Committed(record.committed.min(self.voter.held)));
        }
        // A member that missed only the join learns at the next one how many calls failed without it.
        if record.committed > self.voter.held.max(1) {
            self.left_behind = true;
            self.drop_to(MemberState::Fenced);
        } else if self.member_state == MemberState::Joined && !record.resumes {
            self.drop_to(MemberState::Failed);
        }
    }

    fn resume(&mut self) {
        self.voter.has_quit |= self.member_state != MemberState::Joined;
        (self.voter.halted, self.voter.frozen) = (self.voter.has_quit, false);
        self.vote_poll = VotePoll::default();
        self.outputs.push_back(Output::Resumed);
        self.vote();
    }

    fn drop_to(&mut self, member_state: MemberState) {
        if self.member_state != member_state {
            self.member_state = member_state;
            self.joining = false;
            self.outputs.push_back(Output::Dropped(member_state));
        }
    }
}
