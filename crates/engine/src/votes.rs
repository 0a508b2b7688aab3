//! What a process's exit tells of its part in shrinks.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// How late the shrinks' claims are that a process has accepted.
///
/// Ranks that outlive most of their job can learn in no other way that it had already gone on without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    job: Latest,
    /// The most for any subgroup.
    subgroups: Latest,
}

/// Each stops at its greatest value, which then stands for any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u32", into = "u32")]
struct Latest {
    generation: u16,
    /// The epoch in which a claim left its origin.
    epoch: u16,
}

/// The next shrink of a lineage, as one process sees it.
#[derive(Clone, Copy)]
pub(crate) struct Contest {
    pub origin: GroupId,
    pub generation: u32,
    /// The epoch in which the origin has been whole since the last, if it has. Replacements may have joined it without
    /// reading of that shrink, and have voted for its generation again.
    pub regrown_in: Option<u32>,
}

impl Votes {
    /// As one word, which is 0 until the first vote.
    pub fn to_bits(self) -> u64 {
        u64::from(u32::from(self.subgroups)) << 32 | u64::from(u32::from(self.job))
    }

    /// The reverse of [`to_bits`](Self::to_bits).
    pub fn from_bits(bits: u64) -> Self {
        Self { job: (bits as u32).into(), subgroups: ((bits >> 32) as u32).into() }
    }

    pub(crate) fn add(&mut self, origin: GroupId, generation: u32, epoch: u32) {
        let last = if origin == GroupId::WORLD { &mut self.job } else { &mut self.subgroups };
        last.generation = last.generation.max(saturate(generation));
        last.epoch = last.epoch.max(saturate(epoch));
    }

    /// Whether one may have been in this contest, or a later one.
    pub(crate) fn reach(self, Contest { origin, generation, regrown_in }: Contest) -> bool {
        let last = if origin == GroupId::WORLD { self.job } else { self.subgroups };
        last.generation >= saturate(generation)
            || regrown_in.is_some_and(|it| last.epoch >= saturate(it.saturating_add(1)))
    }
}

impl From<u32> for Latest {
    fn from(bits: u32) -> Self {
        Self { generation: bits as u16, epoch: (bits >> 16) as u16 }
    }
}

impl From<Latest> for u32 {
    fn from(Latest { generation, epoch }: Latest) -> Self {
        u32::from(epoch) << 16 | u32::from(generation)
    }
}

fn saturate(number: u32) -> u16 {
    number.try_into().unwrap_or(u16::MAX)
}
