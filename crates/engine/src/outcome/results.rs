//! The results of *carried* calls, whose inputs ride on the votes.
//!
//! A member votes for such a call without its result, so the result is part of what the root proposes, as a value is in
//! Paxos. **Whatever says that a call has been proposed or has committed brings its result with it,** be that a commit
//! message, evidence or a close. So nobody can know that a call is OK and be left without the result.
//!
//! Only the results that some member may still lack have to travel. Each vote says how far behind its subtree is, and a
//! member that is a whole window behind does not vote. That bounds what is kept, and what an entry of the log holds.

use bytes::Bytes;
use graywire_plan::Member;
use serde::{Deserialize, Serialize};

use super::CommitMessage;

/// How many bytes of results a member may have voted for and not received. It lets a few asynchronous calls overlap.
const WINDOW_BYTES: usize = 16 << 10;
/// What the smallest result counts for in that window.
const LEAST_BYTES: usize = 256;

/// The result of a carried call.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Carried {
    /// The call.
    pub number: u64,
    /// Every member has the results of all calls before this one, but for so many of the last.
    pub lag: u8,
    /// The same for every member, and never empty.
    pub bytes: Bytes,
}

/// A carried call that this member has voted for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Awaited {
    number: u64,
    bytes: usize,
    has_come: bool,
}

/// What one member has of one epoch's carried results, and what it is waiting for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Results {
    /// Every member has the results of the numbers below this.
    spread: u64,
    /// Those from there on that this member has, in order.
    kept: Vec<Carried>,
    /// From the first result that it lacks to its last vote.
    awaited: Vec<Awaited>,
    /// Commit messages that have overtaken a result, with their senders.
    pub early: Vec<(Member, CommitMessage)>,
}

impl Results {
    /// The first call that this member has voted for and has no result of, or `u64::MAX`.
    pub fn first_lacking(&self) -> u64 {
        self.awaited.first().map_or(u64::MAX, |it| it.number)
    }

    /// The lag of a vote for the next call, which carries a result of `bytes` or none. `None` while it may not be cast.
    pub fn lag_for(&self, bytes: usize) -> Option<u8> {
        let sizes = self.awaited.iter().map(|it| it.bytes).chain([bytes]);
        let fits =
            || bytes > 0 && sizes.map(|it| it.max(LEAST_BYTES)).sum::<usize>() <= WINDOW_BYTES;
        (self.awaited.is_empty() || fits()).then_some(self.awaited.len() as u8)
    }

    /// Notes a vote for a call whose result has so many `bytes`.
    pub fn expect(&mut self, number: u64, bytes: usize) {
        self.awaited.push(Awaited { number, bytes, has_come: false });
    }

    /// Takes a result, and says whether this member was waiting for it.
    pub fn add(&mut self, result: &Carried) -> bool {
        let is_its = |it: &&mut Awaited| it.number == result.number && !it.has_come;
        let awaited = self.awaited.iter_mut().find(is_its);
        if awaited.as_ref().is_some_and(|it| it.bytes != result.bytes.len()) {
            return false;
        }
        let was_awaited = awaited.map(|it| it.has_come = true).is_some();
        self.awaited.drain(..self.awaited.iter().take_while(|it| it.has_come).count());
        if let Err(place) = self.kept.binary_search_by_key(&result.number, |it| it.number) {
            self.kept.insert(place, result.clone());
        }
        self.forget_below(result.number.saturating_sub(result.lag.into()));
        was_awaited
    }

    /// Learns that the numbers below `proposed` have been proposed. If the last of them carries no result, every member
    /// had all the earlier ones when it voted for it.
    pub fn follow(&mut self, proposed: u64) {
        if self.kept.iter().all(|it| it.number + 1 != proposed) {
            self.forget_below(proposed.saturating_sub(1));
        }
    }

    /// Those that some member may lack.
    pub fn kept(&self) -> impl Iterator<Item = &Carried> {
        self.kept.iter()
    }

    /// Lets go of the memory that the results arrived in, which may be another rank's.
    pub fn copy(&mut self) {
        self.kept.iter_mut().for_each(|it| it.bytes = Bytes::copy_from_slice(&it.bytes));
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty() && self.awaited.is_empty() && self.early.is_empty()
    }

    fn forget_below(&mut self, number: u64) {
        self.spread = self.spread.max(number);
        self.kept.drain(..self.kept.partition_point(|it| it.number < self.spread));
    }
}
