//! Follows the job's log: which epoch a communicator is in, and which processes take part in it.
//!
//! Members that read the same entries in the same order have the same ledger. If the store has forgotten
//! some, or a close has come by another way, theirs may differ. No outcome rests on that: members whose
//! rosters differ cannot join one epoch, and they agree again once they have read the same entries.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use graywire_plan::Member;
use graywire_wire::Time;
use rustc_hash::FxBuildHasher;

use super::{Evidence, Motion};

/// More than any job commits, and too few for a count to overflow.
const MOST_COLLECTIVES: u64 = 1 << 62;

/// What an entry of the job's log means for one communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fact {
    /// A member's process ended.
    Exited(Member),
    /// A new process took over a member.
    Replaced {
        /// Which member.
        member: Member,
        /// How many processes came before it.
        incarnation: u32,
        /// When it started, by its own clock. A store that has forgotten may give two the same incarnation.
        started: Time,
    },
    /// A member knew this much of this epoch.
    Known(u32, Evidence),
    /// A witness asked for a ruling in this epoch.
    Moved(u32, Motion),
    /// This epoch is over, and whoever closed it knew this much.
    Closed(u32, Evidence),
}

/// How an epoch ended. Between its two bounds, no outcome can be proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    /// The epoch.
    pub epoch: u32,
    /// The numbers below this committed.
    pub committed: u64,
    /// The numbers from this on did not.
    pub limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Replacement {
    incarnation: u32,
    started: Time,
    /// See [`Ledger::restarted_with`].
    restarted_with: u32,
}

/// The state that the log's entries lead to.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    size: u32,
    epoch: u32,
    earlier_collectives: u64,
    /// The latest process of each member that has been replaced.
    incarnations: BTreeMap<Member, Replacement>,
    roster: u64,
    troubled: bool,
    /// The most that any entry of this epoch has shown to have committed.
    committed: u64,
    /// Those whose process has ended, each with that one's incarnation if another has taken over.
    gone: BTreeMap<Member, Option<u32>>,
}

impl Ledger {
    pub(super) fn new(size: u32) -> Self {
        Self {
            size,
            epoch: 0,
            earlier_collectives: 0,
            incarnations: BTreeMap::new(),
            roster: 0,
            troubled: false,
            committed: 0,
            gone: BTreeMap::new(),
        }
    }

    /// The first epoch that has no record.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// How many collectives are known to have committed in all earlier epochs.
    pub fn earlier_collectives(&self) -> u64 {
        self.earlier_collectives
    }

    /// Learns that at least this many have, since a close says only what its writer knew.
    pub(super) fn count_at_least(&mut self, collectives: u64) {
        self.earlier_collectives = self.earlier_collectives.max(collectives.min(MOST_COLLECTIVES));
    }

    /// A digest of which process held each member when the epoch began.
    pub fn roster(&self) -> u64 {
        self.roster
    }

    /// The incarnation of the process that held this member when the epoch began.
    pub fn began_with(&self, member: Member) -> u32 {
        let latest = || self.incarnations.get(&member).map_or(0, |it| it.incarnation);
        self.gone.get(&member).copied().flatten().unwrap_or_else(latest)
    }

    /// The incarnation of the process that took over this member when all were last replaced in one epoch, or 0.
    pub fn restarted_with(&self, member: Member) -> u32 {
        self.incarnations.get(&member).map_or(0, |it| it.restarted_with)
    }

    /// Whether a close is needed.
    pub fn is_troubled(&self) -> bool {
        self.troubled
    }

    /// How many members before this one still have the process with which they began the epoch.
    pub fn survivors_before(&self, member: Member) -> u32 {
        member - self.gone.range(..member).count() as u32
    }

    /// Whether the process with which this member began the epoch has ended or been replaced.
    pub fn is_gone(&self, member: Member) -> bool {
        self.gone.contains_key(&member)
    }

    /// Whether a process has taken over this member in this epoch.
    pub fn is_newcomer(&self, member: Member) -> bool {
        self.gone.get(&member).is_some_and(Option::is_some)
    }

    /// Returns the evidence on which the epoch ends, if it does.
    pub(super) fn apply(&mut self, fact: Fact) -> Option<Evidence> {
        match fact {
            Fact::Exited(member) => {
                self.troubled = true;
                self.gone.entry(member).or_default();
            }
            Fact::Replaced { member, incarnation, started }
                if self.incarnations.get(&member).is_none_or(|it| it.incarnation < incarnation) =>
            {
                self.troubled = true;
                self.gone.insert(member, Some(self.began_with(member)));
                let restarted_with = self.restarted_with(member);
                self.incarnations
                    .insert(member, Replacement { incarnation, started, restarted_with });
                if self.gone.len() == self.size as usize && self.gone.values().all(Option::is_some)
                {
                    // Nobody is left who could close the epoch.
                    self.incarnations
                        .values_mut()
                        .for_each(|it| it.restarted_with = it.incarnation);
                    let (committed, roster) = (self.committed, self.roster);
                    return Some(self.end(Evidence { committed, ..Evidence::trouble(roster) }));
                }
            }
            Fact::Known(epoch, evidence) if epoch == self.epoch => {
                self.troubled |= evidence.is_troubled() || evidence.roster != self.roster;
                self.committed = self.committed.max(evidence.committed);
            }
            Fact::Closed(epoch, evidence) if epoch == self.epoch => {
                return Some(self.end(evidence));
            }
            Fact::Replaced { .. } | Fact::Known(..) | Fact::Moved(..) | Fact::Closed(..) => {}
        }
        None
    }

    fn end(&mut self, evidence: Evidence) -> Evidence {
        let incarnations = std::mem::take(&mut self.incarnations);
        let process = |(&member, it): (&Member, &Replacement)| (member, it.incarnation, it.started);
        let processes = Vec::from_iter(incarnations.iter().map(process));
        *self = Self {
            epoch: self.epoch + 1,
            earlier_collectives: self.earlier_collectives + evidence.committed.saturating_sub(1),
            roster: if processes.is_empty() { 0 } else { FxBuildHasher.hash_one(processes) },
            incarnations,
            ..Self::new(self.size)
        };
        evidence
    }
}
