//! One member's path through an epoch: joining, voting, freezing and learning the record.

use std::collections::VecDeque;

use graywire_plan::{Layout, Member};

use super::canvass::Canvass;
use super::voter::{Tally, Voter};
use super::{Ballot, Fact, LastVote, Ledger, Record, Stamp, Tree};

/// Whether a member may make calls, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing {
    /// It has never joined.
    New,
    /// It may.
    Joined,
    /// Its last epoch ended, and it has every result that committed.
    Failed,
    /// It may lack a result that committed.
    Fenced,
    /// Another process holds its rank.
    Superseded,
}

/// What a [`Participant`] needs done, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Deliver a ballot of this epoch to this member.
    Send(Member, u32, Ballot),
    /// Every member has joined the present epoch.
    Joined,
    /// The calls numbered below this are OK.
    Committed(u64),
    /// This member's call of this number differs from that member's, and cannot commit.
    Disagrees(u64, Member),
    /// The standing is no longer `Joined`, and every call that is not OK yet ends accordingly.
    Dropped(Standing),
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
    canvass: Canvass,
    standing: Standing,
    /// Whether the log has announced this process; a rank's first needs no announcement.
    announced: bool,
    joining: bool,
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
            canvass: Canvass::default(),
            standing: Standing::New,
            announced: incarnation == 0,
            joining: false,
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
    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// Whether this process belongs to the present epoch.
    pub fn is_seated(&self) -> bool {
        self.announced
            && !self.ledger.is_newcomer(self.member)
            && self.standing != Standing::Superseded
    }

    /// Whether it has frozen its vote in the present epoch.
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
        self.ledger.may_fence() && !self.canvass.unheard(layout, &self.ledger).is_empty()
    }

    /// The lowest last vote that a canvass has found, which this member's close must carry.
    pub fn canvassed(&self) -> Option<u64> {
        self.canvass.lowest_vote
    }

    /// Asks for last votes, one level further down the tree each time. Says whether anyone was left to ask.
    pub fn canvass(&mut self, layout: &Layout) -> bool {
        debug_assert!(self.is_seated());
        self.voter.halted = true;
        self.canvass.handle_answer(self.member, self.voter.voted);
        let (epoch, members) = (self.ledger.epoch(), self.canvass.widen(layout, &self.ledger));
        self.outputs.extend(members.iter().map(|&to| Output::Send(to, epoch, Ballot::Canvass)));
        !members.is_empty()
    }

    /// Votes to join this epoch and, if that ends first, each later one.
    pub fn join(&mut self) {
        self.joining = self.standing != Standing::Joined;
        if self.joining && self.is_seated() {
            self.hold(0, Stamp::default());
        }
    }

    /// Notes that this member has the whole result of its call `number`.
    pub fn hold(&mut self, number: u64, stamp: Stamp) {
        self.voter.hold(number, stamp);
        self.vote();
    }

    /// Takes a ballot. One of a later epoch must be kept back until the log has got there.
    pub fn handle_ballot(&mut self, from: Member, epoch: u32, ballot: Ballot) {
        if epoch != self.ledger.epoch() || !self.is_seated() {
            return;
        }
        match ballot {
            Ballot::Vote(number, stamp) if self.tree.children.contains(&from) => {
                self.voter.handle_vote(from, number, stamp);
                self.vote();
            }
            Ballot::Commit(count) if count <= self.voter.voted => self.commit(count),
            Ballot::Canvass => {
                self.voter.halted = true;
                self.outputs.push_back(Output::Send(from, epoch, Ballot::Last(self.voter.voted)));
            }
            Ballot::Last(vote) => self.canvass.handle_answer(from, vote),
            Ballot::Vote(..) | Ballot::Commit(_) => {}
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
                self.drop_to(Standing::Superseded);
            }
        }
        let was_seated = was_announced && self.is_seated();
        if let Some(record) = self.ledger.apply(fact) {
            if was_seated {
                self.obey(record);
            }
            (self.voter, self.canvass) = Default::default();
            self.outputs.push_back(Output::Ended(record));
            if self.joining {
                self.join();
            }
        }
    }

    /// Stops voting, and returns the vote that must now go in the log, unless that was done already.
    pub fn freeze(&mut self) -> Option<LastVote> {
        let first = self.is_seated() && !std::mem::replace(&mut self.voter.frozen, true);
        self.voter.halted |= first;
        let Voter { voted, committed, .. } = self.voter;
        first.then_some(LastVote { count: voted, committed: voted == committed })
    }

    /// Gives up on every call that is not OK yet. The vote must have been frozen.
    pub fn fence(&mut self) {
        debug_assert!(self.voter.frozen || !self.is_seated());
        self.joining = false;
        if self.standing == Standing::Joined {
            self.drop_to(Standing::Fenced);
        }
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    fn vote(&mut self) {
        loop {
            match self.voter.tally(self.tree.children.len(), self.tree.parent.is_none()) {
                Tally::Waiting => break,
                Tally::Disagrees(number, with) => {
                    self.outputs.push_back(Output::Disagrees(number, with));
                }
                Tally::Cast(number, stamp) => {
                    let (epoch, ballot) = (self.ledger.epoch(), Ballot::Vote(number, stamp));
                    self.outputs.extend(self.tree.parent.map(|to| Output::Send(to, epoch, ballot)));
                }
            }
        }
        if self.tree.parent.is_none() {
            self.commit(self.voter.voted);
        }
    }

    fn commit(&mut self, count: u64) {
        if count <= self.voter.committed {
            return;
        }
        let is_join = std::mem::replace(&mut self.voter.committed, count) == 0;
        let (epoch, ballot) = (self.ledger.epoch(), Ballot::Commit(count));
        self.outputs.extend(self.tree.children.iter().map(|&to| Output::Send(to, epoch, ballot)));
        if is_join && std::mem::take(&mut self.joining) {
            self.standing = Standing::Joined;
            self.outputs.push_back(Output::Joined);
        }
        if self.standing == Standing::Joined {
            self.outputs.push_back(Output::Committed(count));
        }
    }

    fn obey(&mut self, record: Record) {
        if self.standing == Standing::Joined {
            self.outputs.push_back(Output::Committed(record.committed.min(self.voter.held)));
        }
        // Missing a join loses nothing, since a join has no result.
        if record.committed > self.voter.held.max(1) {
            self.drop_to(Standing::Fenced);
        } else if self.standing == Standing::Joined {
            self.drop_to(Standing::Failed);
        }
    }

    fn drop_to(&mut self, standing: Standing) {
        if self.standing != standing {
            self.standing = standing;
            self.joining = false;
            self.outputs.push_back(Output::Dropped(standing));
        }
    }
}
