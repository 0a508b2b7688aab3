//! What members tell each other in a join.
//!
//! A join is the epoch's number 0, and commits like any other, but a member that misses its commit has no call
//! open whose deadline would make it ask. It votes again in the next epoch, and must not be given that one's count
//! in place of the first's: the others may have made calls in between. So each [`Ballot`] says which joins its
//! voters have not heard the end of, and **no join commits while some voter has missed an earlier one.** The root
//! repeats that one instead.
//!
//! A count of calls ends with its process, and nothing shows which call a replacement's caller
//! will make next. So a join also says whether the callers are known to be at one place.

use std::cmp::Reverse;

use graywire_plan::Member;
use serde::{Deserialize, Serialize};

use crate::views::Standing;

/// What a member wants of a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Intent {
    /// To go on from its own place in the count of calls.
    Recover,
    /// To go on from one place with all the others, which its caller may have named as a step.
    Resync(Option<u64>),
}

/// Whether a join has shown that the callers are at one place. No collective runs unless it has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Agreement {
    /// All have kept their counts, or all are at their first call, or all have given one step.
    Agreed,
    /// Some caller's place is unknown, and not all have given a step.
    Unknown,
    /// They have given different steps, or steps of different histories.
    Differs {
        /// The lowest of the steps.
        lowest: u64,
        /// The highest of the steps.
        highest: u64,
        /// The first member that gave the highest.
        leader: Member,
    },
}

/// What a member brings to a join.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Count {
    /// How many calls its caller has made. A process has no count until it first joins.
    pub calls: Option<u64>,
    /// Whether its caller may be at another place than that, or than the first call.
    pub is_adrift: bool,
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
    /// The most collectives that any member knew to have committed.
    pub collectives: u64,
    /// The epoch of the latest join that was a resync, which may be this one.
    pub resynced_in: Option<u32>,
    /// Whether collectives may run.
    pub agreement: Agreement,
    /// What the members knew of views.
    pub standing: Standing,
}

impl Start {
    /// Whether it is a recovery in which some member wants a resync, and so ends the epoch at once.
    pub fn is_spent(&self) -> bool {
        self.standing.has_resync && !self.is_resync()
    }

    /// Whether every member counts as having made [`calls`](Self::calls).
    pub fn is_resync(&self) -> bool {
        self.resynced_in == Some(self.epoch)
    }
}

/// The votes of some members for a join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// The most calls that any of their callers has made.
    calls: Option<u64>,
    /// Whether any has no count.
    has_newcomer: bool,
    is_adrift: bool,
    /// The most collectives that any of them knows to have committed.
    collectives: u64,
    /// Whether all want a resync.
    resyncs: bool,
    /// The lowest step, if all have given one.
    lowest: Option<u64>,
    /// The highest step, and the first member to give it. One that [leads](Standing::leads) goes first.
    highest: Option<(u64, Reverse<Member>)>,
    /// The latest join that any knows to have committed.
    latest: Option<Start>,
    /// The first epoch whose join any may have voted for, and not heard the end of.
    unheard_from: u32,
    standing: Standing,
}

impl Ballot {
    pub(super) fn new(
        (member, intent): (Member, Intent),
        Count { calls, is_adrift }: Count,
        collectives: u64,
        latest: Option<Start>,
        unheard_from: u32,
        standing: Standing,
    ) -> Self {
        let step = if let Intent::Resync(step) = intent { step } else { None };
        Self {
            calls,
            has_newcomer: calls.is_none(),
            is_adrift,
            collectives,
            resyncs: intent != Intent::Recover,
            lowest: step,
            highest: step.map(|it| (it, Reverse(member))),
            latest,
            unheard_from,
            standing: Standing { has_resync: intent != Intent::Recover, ..standing },
        }
    }

    pub(super) fn merge(self, other: Self) -> Self {
        let foremost = std::cmp::max_by_key(self, other, Self::precedence);
        Self {
            calls: self.calls.max(other.calls),
            has_newcomer: self.has_newcomer || other.has_newcomer,
            is_adrift: self.is_adrift || other.is_adrift,
            collectives: self.collectives.max(other.collectives),
            resyncs: self.resyncs && other.resyncs,
            lowest: self.lowest.min(other.lowest),
            highest: foremost.highest,
            latest: self.latest.max(other.latest),
            unheard_from: self.unheard_from.min(other.unheard_from),
            standing: Standing {
                leads: foremost.standing.leads,
                ..self.standing.merge(other.standing)
            },
        }
    }

    fn precedence(&self) -> Option<(u64, bool, Reverse<Member>)> {
        self.highest.map(|(step, member)| (step, self.standing.leads, member))
    }

    /// What all members' votes in `epoch` come to: its join, or else an earlier one that some have missed.
    ///
    /// A resync takes effect for all or for none, so it is only a recovery if any member wants that.
    pub(super) fn outcome(self, epoch: u32, roster: u64) -> Start {
        let missed = self.latest.filter(|it| it.epoch >= self.unheard_from);
        let resynced_in = if self.resyncs || self.begins_anew() {
            Some(epoch)
        } else {
            self.latest.and_then(|it| it.resynced_in)
        };
        let (calls, collectives) = (self.calls.unwrap_or(0), self.collectives);
        let (agreement, standing) = (self.agreement(), self.standing);
        missed.unwrap_or(Start {
            epoch,
            roster,
            calls,
            collectives,
            resynced_in,
            agreement,
            standing,
        })
    }

    /// Members that have all just opened a subgroup are at one place, as they would be in a new one.
    fn begins_anew(self) -> bool {
        self.is_adrift && self.standing.is_reopened
    }

    fn agreement(self) -> Agreement {
        let is_adrift = self.is_adrift || self.has_newcomer && self.calls.is_some();
        match (self.lowest, self.highest.filter(|_| self.resyncs)) {
            (Some(lowest), Some((highest, _)))
                if lowest == highest && !self.standing.doubts_states =>
            {
                Agreement::Agreed
            }
            (Some(lowest), Some((highest, Reverse(leader)))) => {
                Agreement::Differs { lowest, highest, leader }
            }
            (_, None) if !is_adrift || self.begins_anew() => Agreement::Agreed,
            _ => Agreement::Unknown,
        }
    }
}
