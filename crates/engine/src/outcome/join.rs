//! What members tell each other in a join.
//!
//! A join is the epoch's number 0, and commits like any other, but a member that misses its commit has no call
//! open whose deadline would make it ask. It votes again in the next epoch, and must not be given that one's count
//! in place of the first's: the others may have made calls in between. So each [`Ballot`] says which joins its
//! voters have not heard the end of, and **no join commits while some voter has missed an earlier one.** The root
//! repeats that one instead.

use serde::{Deserialize, Serialize};

/// What a member wants of a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Intent {
    /// To go on from its own place in the count of calls.
    Recover,
    /// To go on from one place with all the others.
    Resync,
}

/// A join that has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Start {
    /// The epoch that it began.
    pub epoch: u32,
    /// The [roster](super::Ledger::roster) of those who joined.
    pub roster: u64,
    /// The most calls that any caller had made.
    pub calls: u64,
    /// How many of those only a caller that has died since had made.
    pub orphaned: u32,
    /// The most collectives that any member knew to have committed.
    pub collectives: u64,
    /// The epoch of the latest join that was a resync, which may be this one.
    pub resynced_in: Option<u32>,
}

impl Start {
    /// The most calls among the callers that joined, which is where one that has no count begins.
    pub fn resumed_at(&self) -> u64 {
        self.calls.saturating_sub(self.orphaned.into())
    }

    /// Whether every member counts as having made [`calls`](Self::calls).
    pub fn is_resync(&self) -> bool {
        self.resynced_in == Some(self.epoch)
    }
}

/// The votes of some members for a join.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// The most calls that any of their callers has made.
    calls: u64,
    /// The most that any knows to have been made by a caller that may have died since.
    failed_calls: u64,
    /// The most collectives that any of them knows to have committed.
    collectives: u64,
    /// Whether any wants to keep its place. One that has none yet takes whichever it is given.
    recovers: bool,
    resyncs: bool,
    /// The latest join that any knows to have committed.
    latest: Option<Start>,
    /// The first epoch whose join any may have voted for, and not heard the end of.
    unheard_from: Option<u32>,
}

impl Ballot {
    pub(super) fn new(
        intent: Intent,
        (calls, failed_calls): (Option<u64>, u64),
        collectives: u64,
        latest: Option<Start>,
        unheard_from: u32,
    ) -> Self {
        Self {
            calls: calls.unwrap_or(0),
            failed_calls,
            collectives,
            recovers: intent == Intent::Recover && calls.is_some(),
            resyncs: intent == Intent::Resync,
            latest,
            unheard_from: Some(unheard_from),
        }
    }

    pub(super) fn merge(self, other: Self) -> Self {
        Self {
            calls: self.calls.max(other.calls),
            failed_calls: self.failed_calls.max(other.failed_calls),
            collectives: self.collectives.max(other.collectives),
            recovers: self.recovers || other.recovers,
            resyncs: self.resyncs || other.resyncs,
            latest: self.latest.max(other.latest),
            unheard_from: self.unheard_from.into_iter().chain(other.unheard_from).min(),
        }
    }

    /// What all members' votes in `epoch` come to: its join, or else an earlier one that some have missed.
    ///
    /// A resync takes effect for all or for none, so it is only a recovery if any member wants that.
    pub(super) fn outcome(self, epoch: u32, roster: u64) -> Start {
        let missed = self.latest.filter(|it| Some(it.epoch) >= self.unheard_from);
        let resynced_in = match self.resyncs && !self.recovers {
            true => Some(epoch),
            false => self.latest.and_then(|it| it.resynced_in),
        };
        let (calls, collectives) = (self.calls.max(self.failed_calls), self.collectives);
        let orphaned = if self.recovers { calls - self.calls } else { 0 };
        let orphaned = orphaned.try_into().unwrap_or(u32::MAX);
        missed.unwrap_or(Start { epoch, roster, calls, orphaned, collectives, resynced_in })
    }
}
