//! What a process's exit tells of its part in shrinks.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// How late the shrinks' claims are that a process has accepted.
///
/// Ranks that outlive most of their job can learn in no other way that it had already gone on without them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    job: Latest,
    /// For the first subgroups that it has voted in, each with its [`tag`].
    subgroups: [(u32, Latest); Self::WORDS - 1],
    /// The most for any other.
    rest: Latest,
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
    /// How many words they take.
    pub const WORDS: usize = 8;

    /// As words, which are 0 until the first vote, and can be published one at a time.
    pub fn to_words(self) -> [u64; Self::WORDS] {
        let word = |(high, low): (u32, Latest)| u64::from(high) << 32 | u64::from(u32::from(low));
        std::array::from_fn(|index| match index {
            0 => word((self.rest.into(), self.job)),
            _ => word(self.subgroups[index - 1]),
        })
    }

    /// The reverse of [`to_words`](Self::to_words).
    pub fn from_words([first, others @ ..]: [u64; Self::WORDS]) -> Self {
        let halves = |word: u64| ((word >> 32) as u32, Latest::from(word as u32));
        let (rest, job) = halves(first);
        Self { job, subgroups: others.map(halves), rest: rest.into() }
    }

    pub(crate) fn add(&mut self, origin: GroupId, generation: u32, epoch: u32) {
        let last = self.place_of(origin);
        last.generation = last.generation.max(saturate(generation));
        last.epoch = last.epoch.max(saturate(epoch));
    }

    /// Whether one may have been in this contest, or a later one.
    pub(crate) fn reach(mut self, Contest { origin, generation, regrown_in }: Contest) -> bool {
        let last = *self.place_of(origin);
        last.generation >= saturate(generation)
            || regrown_in.is_some_and(|it| last.epoch >= saturate(it.saturating_add(1)))
    }

    /// A subgroup that has no place takes the first that is free.
    fn place_of(&mut self, origin: GroupId) -> &mut Latest {
        if origin == GroupId::WORLD {
            return &mut self.job;
        }
        match self.subgroups.iter_mut().find(|it| it.0 == tag(origin) || it.0 == 0) {
            Some((owner, latest)) => {
                *owner = tag(origin);
                latest
            }
            None => &mut self.rest,
        }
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

/// Never 0. Subgroups that have the same only share their votes.
fn tag(origin: GroupId) -> u32 {
    origin.0 as u32 | 1
}

fn saturate(number: u32) -> u16 {
    number.try_into().unwrap_or(u16::MAX)
}
