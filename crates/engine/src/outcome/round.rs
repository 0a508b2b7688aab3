//! One round of Paxos (Lamport, 1998) on whether a collective commits, as far as some member knows of it.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

/// A set of deciders, each by its place in [`Tree::deciders`](super::Tree::deciders).
pub type Seats = u16;

/// There are only two values, so a round's index fixes its own, and it needs no leader: **an even round is to commit,
/// and an odd one to fail.** Round 0 is the root's proposal.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Round {
    /// The collective, or 0 if no round is under way.
    pub number: u64,
    /// Which of its rounds this is.
    pub index: u8,
    /// Those who have promised to accept no earlier round.
    pub promised: Seats,
    /// The latest round that any of them had accepted by then.
    pub latest: Option<u8>,
    /// Those who have accepted this one.
    pub accepted: Seats,
}

impl Round {
    pub(super) fn new(number: u64, index: u8) -> Self {
        Self { number, index, ..Self::default() }
    }

    pub(super) fn is_to_commit(&self) -> bool {
        self.index.is_multiple_of(2)
    }

    /// Whether the opposite may have been chosen, for all that the promises show.
    pub(super) fn is_opposed(&self) -> bool {
        self.latest.is_some_and(|it| it % 2 != self.index % 2)
    }

    /// The later of the two, with all that is known of it.
    pub(super) fn merge(self, other: Self) -> Self {
        match (self.number, self.index).cmp(&(other.number, other.index)) {
            Ordering::Less => other,
            Ordering::Greater => self,
            Ordering::Equal => Self {
                promised: self.promised | other.promised,
                latest: self.latest.max(other.latest),
                accepted: self.accepted | other.accepted,
                ..self
            },
        }
    }
}
