//! The fast path, which is two-phase commit along a tree: votes go up, and the commit comes down. A
//! commit is cumulative, like TCP's acknowledgement.

use std::collections::BTreeMap;

use graywire_plan::Member;

use super::{Ballot, Instance, Start};

/// What a vote says of the call that it is for, so that unlike calls never commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallDigest {
    /// A digest of the call, the same on every member.
    pub signature: u64,
    /// A digest of what the subtree sends less what it expects; zero over all members.
    pub balance: u32,
}

/// A message from one member to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum CommitMessage {
    /// The votes of the sender's subtree for the join, and its roster.
    Join(Ballot, u64),
    /// The commit of the join, or of an earlier one that some member may have missed.
    Start(Start),
    /// From the root to those who decide with it: it has made the calls numbered below this.
    Made(u64),
    /// The sender's subtree holds this number's result. The far witness of two sides may name an arbiter.
    Vote(u64, CallDigest, Option<Instance>),
    /// From the root to a witness: every member has voted for the numbers below this, with this arbiter.
    Propose(u64, Option<Instance>),
    /// From a witness, unless there are only two sides: it has accepted the numbers below this.
    Accept(u64),
    /// The numbers below this have committed.
    Commit(u64),
}

/// What [`Voter::tally`] found.
pub(super) enum VoteCount {
    Waiting,
    Cast(u64, CallDigest),
    Disagrees(u64, Member),
}

/// One member's votes in one epoch. All counts are of numbers from 0, without gaps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Voter {
    /// Whether it has asked to join.
    pub is_willing: bool,
    pub voted: u64,
    pub committed: u64,
    /// Whether it has promised to vote no more.
    pub frozen: bool,
    /// The root is known to have made the calls below this.
    pub made: u64,
    uncast: BTreeMap<u64, Uncast>,
    disputed: bool,
}

/// What it has so far of one vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Uncast {
    /// Its result, with whether that gets no vote until the root has made the call.
    own: Option<(CallDigest, bool)>,
    children: BTreeMap<Member, CallDigest>,
}

impl Voter {
    pub fn hold(&mut self, number: u64, digest: CallDigest, awaits_root: bool) {
        self.is_willing |= number == 0;
        if number >= self.voted && !self.frozen {
            self.uncast.entry(number).or_default().own = Some((digest, awaits_root));
        }
    }

    /// Promises to vote no more.
    pub fn freeze(&mut self) {
        self.frozen = true;
        self.uncast.clear();
    }

    pub fn handle_vote(&mut self, child: Member, number: u64, digest: CallDigest) {
        if number >= self.voted && !self.frozen {
            self.uncast.entry(number).or_default().children.insert(child, digest);
        }
    }

    /// Casts the next vote if this member and all its `children` are ready for it.
    pub fn tally(&mut self, children: usize, is_root: bool) -> VoteCount {
        let number = self.voted;
        let Some(&Uncast { own: Some((mut digest, awaits_root)), children: ref votes }) =
            self.uncast.get(&number)
        else {
            return VoteCount::Waiting;
        };
        if self.disputed || awaits_root && number >= self.made || votes.len() < children {
            return VoteCount::Waiting;
        }
        let mut dissenter = None;
        for (&child, theirs) in votes {
            digest.balance = digest.balance.wrapping_add(theirs.balance);
            dissenter = dissenter.or((theirs.signature != digest.signature).then_some(child));
        }
        if let Some(member) = dissenter {
            self.disputed = true;
            return VoteCount::Disagrees(number, member);
        }
        if is_root && digest.balance != 0 {
            // Only the two whose splits differ can say who they are.
            return VoteCount::Waiting;
        }
        self.uncast.remove(&number);
        self.voted += 1;
        VoteCount::Cast(number, digest)
    }
}
