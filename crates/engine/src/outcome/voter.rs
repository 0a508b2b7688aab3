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
    pub held: u64,
    pub voted: u64,
    pub committed: u64,
    /// Whether it has promised to vote no more.
    pub frozen: bool,
    /// The root is known to have made the calls below this.
    pub made: u64,
    /// Its results, each with whether it gets no vote until the root has.
    own: BTreeMap<u64, (CallDigest, bool)>,
    children: BTreeMap<u64, BTreeMap<Member, CallDigest>>,
    disputed: bool,
}

impl Voter {
    pub fn hold(&mut self, number: u64, digest: CallDigest, awaits_root: bool) {
        if number >= self.held {
            self.own.insert(number, (digest, awaits_root));
        }
        while self.own.contains_key(&self.held) {
            self.held += 1;
        }
    }

    pub fn handle_vote(&mut self, child: Member, number: u64, digest: CallDigest) {
        if number >= self.voted {
            self.children.entry(number).or_default().insert(child, digest);
        }
    }

    /// Casts the next vote if this member and all its `children` are ready for it.
    pub fn tally(&mut self, children: usize, is_root: bool) -> VoteCount {
        let number = self.voted;
        let own =
            self.own.get(&number).filter(|&&(_, awaits_root)| !awaits_root || number < self.made);
        let Some(&(mut digest, _)) = own else {
            return VoteCount::Waiting;
        };
        let votes = self.children.get(&number);
        if self.frozen || self.disputed || votes.map_or(0, BTreeMap::len) < children {
            return VoteCount::Waiting;
        }
        let mut dissenter = None;
        for (&child, theirs) in votes.into_iter().flatten() {
            digest.balance = digest.balance.wrapping_add(theirs.balance);
            dissenter = dissenter.or((theirs.signature != digest.signature).then_some(child));
        }
        if let Some(member) = dissenter.or((is_root && digest.balance != 0).then_some(0)) {
            self.disputed = true;
            return VoteCount::Disagrees(number, member);
        }
        self.own.remove(&number);
        self.children.remove(&number);
        self.voted += 1;
        VoteCount::Cast(number, digest)
    }
}
