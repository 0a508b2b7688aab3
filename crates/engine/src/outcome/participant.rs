//! A participant in the commit protocol: how one member joins an epoch, votes, freezes its vote and
//! learns the record.

mod arbitration;
mod joining;
mod majority;

use std::collections::VecDeque;
use std::sync::Arc;

use graywire_plan::Member;

use self::arbitration::{Arbitration, FAR, NEAR};
pub use self::joining::Admission;
use self::joining::Joining;
use self::majority::Acceptor;
use super::voter::{VoteCount, Voter};
use super::{CallDigest, CommitMessage, Evidence, Fact, Ledger, Record, Round, Start, Tree};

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
    /// Another process holds its rank, or the log says that this one has exited.
    Superseded,
}

/// What a [`Participant`] needs done, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Deliver a commit message of this epoch to this member.
    Send(Member, u32, CommitMessage),
    /// Every member has joined an epoch: the present one, or one whose commit this member had missed.
    Joined {
        /// How.
        start: Start,
        /// Whether this process had been through no join before.
        is_first: bool,
    },
    /// Its vote for the present epoch's join did not allow for an earlier one, so it must freeze.
    Void,
    /// The calls numbered below this are OK.
    Committed(u64),
    /// This member's call of this number differs from that member's, and cannot commit.
    Disagrees(u64, Member),
    /// The member's state is no longer `Joined`, and every call that is not OK yet ends accordingly.
    Dropped(MemberState),
    /// The epoch is over, with all that this member knows of how, and the next has begun.
    Ended(Record),
}

/// One process's part in one communicator's outcomes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Participant {
    member: Member,
    incarnation: u32,
    tree: Arc<Tree>,
    ledger: Ledger,
    voter: Voter,
    evidence: Evidence,
    /// Unless there are more than two sides.
    arbitration: Option<Box<Arbitration>>,
    /// Once it has had a part in a [majority](Tree::needs_majority).
    acceptor: Option<Box<Acceptor>>,
    member_state: MemberState,
    /// Whether the log has announced this process; a rank's first needs no announcement.
    announced: bool,
    joining: Joining,
    outputs: VecDeque<Output>,
}

impl Participant {
    /// A participant that has read none of the log.
    pub fn new(member: Member, incarnation: u32, size: u32, tree: Arc<Tree>) -> Self {
        Self {
            member,
            incarnation,
            arbitration: tree.has_two_sides.then(Box::default),
            acceptor: None,
            tree,
            ledger: Ledger::new(size),
            voter: Voter::default(),
            evidence: Evidence::none(0),
            member_state: MemberState::New,
            announced: incarnation == 0,
            joining: Joining::default(),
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

    /// All that it knows of the present epoch's outcomes.
    pub fn evidence(&self) -> Evidence {
        self.evidence
    }

    /// Whether it has frozen its vote, so that the epoch has to end.
    pub fn has_quit(&self) -> bool {
        self.voter.frozen
    }

    /// Whether neither the root nor a witness is left that could add to the evidence.
    pub fn is_stalemate(&self) -> bool {
        if self.tree.needs_majority() {
            return self.lacks_majority();
        }
        let (evidence, open) = (self.evidence, self.evidence.first_open());
        let mut witnesses = self.tree.witnesses.iter().copied().zip(evidence.refused);
        let has_moved = |witness| witness == self.member && self.has_moved();
        (self.ledger.is_gone(0) || evidence.proposed > open)
            && witnesses
                .all(|(it, refused)| self.ledger.is_gone(it) || refused == open || has_moved(it))
    }

    /// Whether it is a witness, and its refusal would help to settle what is due. Once the other witness is
    /// gone it waits for a root that lives, whose proposal it could not accept after refusing, unless there is an arbiter.
    pub fn may_refuse(&self) -> bool {
        if self.tree.needs_majority() {
            return self.may_begin_round();
        }
        let (known, open) = (self.evidence, self.evidence.first_open());
        let has_arbiter = known.arbiter.or(self.named_arbiter()).is_some();
        self.witness().zip(self.tree.pair()).is_some_and(|(me, both)| {
            !known.is_settled()
                && known.refused[me] != open
                && !self.has_moved()
                && (has_arbiter || self.ledger.is_gone(0) || !self.ledger.is_gone(both[1 - me]))
        })
    }

    /// Promises, if it [may](Self::may_refuse), not to be the first to commit the next collective.
    pub fn refuse(&mut self) {
        if self.may_refuse() {
            let mut news = self.evidence;
            match self.witness() {
                Some(me) => news.refused[me] = news.first_open(),
                None => news.round = Round::new(news.first_open(), 1),
            }
            self.learn(news);
        }
    }

    /// Notes that this member has the whole result of its call `number`.
    pub fn hold(&mut self, number: u64, digest: CallDigest) {
        self.voter.hold(number, digest, false);
        self.vote();
    }

    /// As [`hold`](Self::hold), for a result that does not show that the root has made the call. Two witnesses
    /// save their votes until the root says so, and either can thus prove that the call failed if the root never does.
    pub fn hold_once_made(&mut self, number: u64, digest: CallDigest) {
        self.voter.hold(number, digest, self.tree.awaiting_root().any(|it| it == self.member));
        self.vote();
    }

    /// Notes that this member has made such a call.
    pub fn announce(&mut self, number: u64) {
        let (epoch, made) = (self.ledger.epoch(), CommitMessage::Made(number + 1));
        let seconds = self.tree.awaiting_root().filter(|_| self.member == 0);
        self.outputs.extend(seconds.map(|to| Output::Send(to, epoch, made)));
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
        let Evidence { roster: ours, .. } = self.evidence;
        match commit_message {
            CommitMessage::Join(ballot, roster)
                if roster == ours
                    && self.tree.children.contains(&from)
                    && self.voter.voted == 0 =>
            {
                self.handle_ballot(from, ballot)
            }
            CommitMessage::Start(start) if self.tree.parent == Some(from) => {
                self.handle_sent_start(start)
            }
            CommitMessage::Made(count) if from == 0 => {
                self.voter.made = self.voter.made.max(count);
                self.vote();
            }
            CommitMessage::Vote(number @ 1.., digest, arbiter)
                if self.tree.children.contains(&from) =>
            {
                self.note_arbiter(from, number, arbiter);
                self.voter.handle_vote(from, number, digest);
                self.vote();
            }
            CommitMessage::Propose(proposed @ 2.., arbiter)
                if from == 0 && proposed <= self.voter.voted =>
            {
                self.learn(Evidence { proposed, arbiter, ..Evidence::none(ours) })
            }
            CommitMessage::Accept(count @ 2..)
                if count <= self.voter.voted && self.tree.needs_majority() =>
            {
                self.handle_acceptance(from, count)
            }
            CommitMessage::Commit(committed @ 2..) if committed <= self.voter.voted => {
                self.learn(Evidence { committed, ..self.evidence })
            }
            _ => {}
        }
    }

    /// Takes the log's next fact.
    pub fn handle_fact(&mut self, fact: Fact) {
        // The very fact that announces this process may end an epoch, in which it had no part.
        let was_announced = self.announced;
        if let Fact::Replaced { member, incarnation, .. } = fact
            && member == self.member
        {
            self.announced |= incarnation == self.incarnation;
            if incarnation > self.incarnation {
                self.drop_to(MemberState::Superseded);
            }
        }
        if was_announced && fact == Fact::Exited(self.member) {
            // Nobody listens to it any more, so it must make way for a replacement.
            self.drop_to(MemberState::Superseded);
        }
        let was_in_epoch = was_announced && self.is_in_epoch();
        let (epoch, roster) = (self.ledger.epoch(), self.ledger.roster());
        let earlier = self.ledger.earlier_collectives();
        let Some(last) = self.ledger.apply(fact) else {
            match fact {
                Fact::Known(about, evidence) if about == epoch => self.learn(evidence),
                Fact::Moved(about, motion) if about == epoch => self.handle_motion(motion),
                _ if self.ledger.is_troubled() => self.learn(Evidence::trouble(roster)),
                _ => {}
            }
            return;
        };
        let Evidence { committed, limit, .. } = self.evidence.merge(last);
        self.ledger.count_at_least(earlier + committed.saturating_sub(1));
        let mut record = Record { epoch, committed, limit };
        if was_in_epoch {
            record.limit = limit.min(self.voter.voted);
            self.obey(record);
        }
        (self.voter, self.evidence) = (Voter::default(), Evidence::none(self.ledger.roster()));
        self.arbitration.iter_mut().for_each(|it| it.begin_epoch());
        self.acceptor = None;
        self.outputs.push_back(Output::Ended(record));
        self.join_next_epoch(record.committed);
    }

    /// Asks for the outcome of the numbers below `due`, and freezes its vote unless it has voted for them all.
    /// Returns what the others must now be told, unless the epoch was ending already.
    pub fn freeze(&mut self, due: u64) -> Option<Evidence> {
        let is_news = self.is_in_epoch() && !self.voter.frozen;
        self.learn(Evidence { due, ..self.evidence });
        is_news.then_some(self.evidence)
    }

    /// Gives up on every call that is not OK yet. The vote must have been frozen.
    pub fn fence(&mut self) {
        debug_assert!(self.voter.frozen || !self.is_in_epoch());
        self.joining.intent = None;
        if self.member_state == MemberState::Joined {
            self.drop_to(MemberState::Fenced);
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Which it is, of the witnesses of two sides.
    fn witness(&self) -> Option<usize> {
        let place = self.tree.pair()?.iter().position(|&it| it == self.member);
        place.filter(|_| self.tree.has_two_sides && self.is_in_epoch())
    }

    /// Adds to the evidence, and does whatever that calls for.
    fn learn(&mut self, news: Evidence) {
        let mut known = self.evidence.merge(news);
        if self.tree.needs_majority() {
            known = self.deliberate(known);
        }
        if self.is_in_epoch() && known.due > self.voter.voted {
            self.voter.freeze();
            known = known.merge(Evidence { limit: self.voter.voted, ..known });
        }
        let open = known.first_open();
        let may_accept = |me| known.refused[me] != open && (me == FAR || known.arbiter.is_none());
        if known.proposed > open && self.witness().is_some_and(may_accept) {
            known = known.merge(Evidence { committed: known.proposed, ..known });
            let accepted =
                Output::Send(0, self.ledger.epoch(), CommitMessage::Commit(known.committed));
            self.outputs.extend((self.member != 0).then_some(accepted));
        }
        self.evidence = known;
        if self.voter.committed > 0 {
            self.commit(known.committed.min(self.voter.voted));
        }
    }

    fn vote(&mut self) {
        loop {
            match self.voter.tally(self.tree.children.len(), self.tree.parent.is_none()) {
                VoteCount::Waiting => break,
                VoteCount::Disagrees(number, with) => {
                    self.outputs.push_back(Output::Disagrees(number, with));
                }
                VoteCount::Cast(0, _) => self.cast_ballot(),
                VoteCount::Cast(number, digest) => {
                    let arbiter = self.name_arbiter(number);
                    self.send_up(CommitMessage::Vote(number, digest, arbiter))
                }
            }
        }
        let is_root = self.tree.parent.is_none();
        if is_root && self.voter.committed > 0 && self.voter.voted > self.evidence.proposed {
            self.propose(self.voter.voted);
        }
    }

    fn propose(&mut self, proposed: u64) {
        if self.tree.witnesses.is_empty() {
            return self.learn(Evidence { committed: proposed, ..self.evidence });
        }
        let (epoch, arbiter) = (self.ledger.epoch(), self.named_arbiter());
        let proposal = CommitMessage::Propose(proposed, arbiter);
        self.outputs.extend(self.tree.seconds().map(|to| Output::Send(to, epoch, proposal)));
        self.learn(Evidence { proposed, arbiter, ..Evidence::none(self.evidence.roster) });
    }

    fn commit(&mut self, count: u64) {
        if count <= self.voter.committed {
            return;
        }
        self.voter.committed = count;
        // Two witnesses have had the proposal, but the near one of two sides may not have been free to accept it.
        let witnesses = self.tree.pair().filter(|_| self.tree.parent.is_none());
        let informed = match witnesses.as_slice().as_flattened() {
            both @ [_, _] if self.tree.has_two_sides => &both[..NEAR],
            any => any,
        };
        self.send_down(CommitMessage::Commit(count), informed);
        if self.member_state == MemberState::Joined {
            self.outputs.push_back(Output::Committed(count));
        }
    }

    fn send_up(&mut self, commit_message: CommitMessage) {
        let epoch = self.ledger.epoch();
        self.outputs.extend(self.tree.parent.map(|to| Output::Send(to, epoch, commit_message)));
    }

    fn send_down(&mut self, commit_message: CommitMessage, except: &[Member]) {
        let epoch = self.ledger.epoch();
        let children = self.tree.children.iter().filter(|child| !except.contains(child));
        self.outputs.extend(children.map(|&to| Output::Send(to, epoch, commit_message)));
    }

    fn obey(&mut self, record: Record) {
        if self.member_state == MemberState::Joined {
            self.outputs.push_back(Output::Committed(record.committed.min(self.voter.voted)));
            let is_in_doubt = record.committed.max(1) < record.limit;
            self.drop_to(if is_in_doubt { MemberState::Fenced } else { MemberState::Failed });
        }
    }

    fn drop_to(&mut self, member_state: MemberState) {
        if self.member_state != member_state {
            self.member_state = member_state;
            self.joining.intent = None;
            self.outputs.push_back(Output::Dropped(member_state));
        }
    }
}
