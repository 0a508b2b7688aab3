//! What a process's exit tells of its part in shrinks.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// The last generations for which a process has accepted a shrink's claim.
///
/// Ranks that outlive most of their job can learn in no other way that it had already gone on without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    job: u32,
    /// The most for any subgroup.
    subgroups: u32,
}

impl Votes {
    /// As one word, which is 0 until the first vote.
    pub fn to_bits(self) -> u64 {
        u64::from(self.subgroups) << 32 | u64::from(self.job)
    }

    /// The reverse of [`to_bits`](Self::to_bits).
    pub fn from_bits(bits: u64) -> Self {
        Self { job: bits as u32, subgroups: (bits >> 32) as u32 }
    }

    pub(crate) fn add(&mut self, origin: GroupId, generation: u32) {
        let last = if origin == GroupId::WORLD { &mut self.job } else { &mut self.subgroups };
        *last = generation.max(*last);
    }

    /// Whether one may have been for this generation, or a later one.
    pub(crate) fn reach(self, origin: GroupId, generation: u32) -> bool {
        generation <= if origin == GroupId::WORLD { self.job } else { self.subgroups }
    }
}
