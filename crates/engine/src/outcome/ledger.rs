//! A replicated state machine over the job's log. Every rank applies the same entries in the same
//! order, and so learns alike how each epoch ended.

use std::collections::BTreeSet;

use graywire_plan::Member;
use serde::{Deserialize, Serialize};

/// A member's last vote in an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LastVote {
    /// How many numbers it had voted for.
    pub count: u64,
    /// Whether it knew that they had all committed, in which case every member holds them.
    pub committed: bool,
    /// The numbers below this need their outcome now. `u64::MAX` if the epoch has to end in any case.
    pub due: u64,
}

/// What an entry of the job's log means for one communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fact {
    /// A member's process ended.
    Exited(Member),
    /// A new process took over a member.
    Replaced {
        /// Which member.
        member: Member,
        /// How many processes came before it.
        incarnation: u32,
    },
    /// A member will not vote again before the next close.
    Frozen {
        /// The epoch.
        epoch: u32,
        /// [`Ledger::floor`] when it froze. An entry with an earlier one is out of date.
        floor: u64,
        /// Its vote.
        vote: LastVote,
    },
    /// Votes frozen from here on come too late to count.
    Closed {
        /// The epoch.
        epoch: u32,
        /// [`Ledger::floor`] when it was written.
        floor: u64,
        /// The lowest last vote that the writer was told directly.
        polled: Option<u64>,
    },
}

/// What a close decided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    /// The epoch.
    pub epoch: u32,
    /// The numbers below this committed. If the epoch has ended, the rest did not.
    pub committed: u64,
    /// Whether the epoch goes on, since every call that was due has committed.
    pub resumes: bool,
}

/// The state that the log's entries lead to. Every member that has read as far has the same.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Ledger {
    size: u32,
    epoch: u32,
    earlier_collectives: u64,
    floor: u64,
    troubled: bool,
    /// The highest that any frozen vote has.
    due: u64,
    lowest_vote: Option<u64>,
    decided: bool,
    /// Those whose process has ended or been replaced.
    gone: BTreeSet<Member>,
    newcomers: BTreeSet<Member>,
}

impl Ledger {
    pub(super) fn new(size: u32) -> Self {
        Self {
            size,
            epoch: 0,
            earlier_collectives: 0,
            floor: 0,
            troubled: false,
            due: 0,
            lowest_vote: None,
            decided: false,
            gone: BTreeSet::new(),
            newcomers: BTreeSet::new(),
        }
    }

    /// The first epoch that has no record.
    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// How many collectives committed in all earlier epochs.
    pub fn earlier_collectives(&self) -> u64 {
        self.earlier_collectives
    }

    /// The numbers below this were committed by a close after which the epoch went on. Each such close
    /// raises it, so it also tells one close's votes from the next one's.
    pub fn floor(&self) -> u64 {
        self.floor
    }

    /// Whether the epoch would go on if it were closed with the numbers below `committed` committed.
    pub fn would_resume(&self, committed: u64) -> bool {
        self.gone.is_empty() && self.due <= committed && committed > self.floor.max(1)
    }

    /// Whether a close is needed.
    pub fn is_troubled(&self) -> bool {
        self.troubled
    }

    /// Where the epoch would end if it were closed now.
    pub fn lowest_vote(&self) -> Option<u64> {
        self.lowest_vote
    }

    /// Whether no member can hold less than the lowest vote, so that closing now fences nobody.
    pub fn is_decided(&self) -> bool {
        self.decided
    }

    /// Whether closing now could leave a member without a result. A join has none.
    pub fn may_fence(&self) -> bool {
        !self.decided && self.lowest_vote.is_some_and(|lowest| lowest > 1)
    }

    /// How many members before this one still have the process with which they began the epoch.
    pub fn survivors_before(&self, member: Member) -> u32 {
        member - self.gone.range(..member).count() as u32
    }

    pub(super) fn is_gone(&self, member: Member) -> bool {
        self.gone.contains(&member)
    }

    pub(super) fn is_newcomer(&self, member: Member) -> bool {
        self.newcomers.contains(&member)
    }

    pub(super) fn apply(&mut self, fact: Fact) -> Option<Record> {
        match fact {
            Fact::Exited(member) => {
                self.troubled = true;
                self.gone.insert(member);
            }
            Fact::Replaced { member, .. } => {
                self.troubled = true;
                self.gone.insert(member);
                self.newcomers.insert(member);
                if self.newcomers.len() == self.size as usize {
                    // Nobody is left who could freeze a vote, or who will ever read the record.
                    return Some(self.end(self.lowest_vote.unwrap_or(0)));
                }
            }
            Fact::Frozen { epoch, floor, vote } if (epoch, floor) == (self.epoch, self.floor) => {
                if vote.count == 0 {
                    // No vote can be lower, so a close would add nothing.
                    return Some(self.end(0));
                }
                self.troubled = true;
                self.due = self.due.max(vote.due);
                self.decided |= vote.committed;
                self.lowest_vote = Some(self.lowest_vote.unwrap_or(u64::MAX).min(vote.count));
            }
            Fact::Closed { epoch, floor, polled } if (epoch, floor) == (self.epoch, self.floor) => {
                let committed = self.lowest_vote?.min(polled.unwrap_or(u64::MAX));
                return Some(match self.would_resume(committed) {
                    true => self.resume(committed),
                    false => self.end(committed),
                });
            }
            Fact::Frozen { .. } | Fact::Closed { .. } => {}
        }
        None
    }

    fn resume(&mut self, committed: u64) -> Record {
        let Self { size, epoch, earlier_collectives, .. } = *self;
        *self = Self { epoch, earlier_collectives, floor: committed, ..Self::new(size) };
        Record { epoch, committed, resumes: true }
    }

    fn end(&mut self, committed: u64) -> Record {
        let committed = committed.max(self.floor);
        let record = Record { epoch: self.epoch, committed, resumes: false };
        *self = Self {
            epoch: self.epoch + 1,
            earlier_collectives: self.earlier_collectives + committed.saturating_sub(1),
            ..Self::new(self.size)
        };
        record
    }
}
