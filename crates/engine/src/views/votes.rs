//! What a process's exit tells of its part in choosing views.

use serde::{Deserialize, Serialize};

use super::ViewId;

/// The last view in which a process has accepted a successor.
///
/// Ranks that outlive most deciders can learn in no other way that the job had already gone on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes(pub(crate) ViewId);

impl Votes {
    /// How many words they take.
    pub const WORDS: usize = 1;

    /// As words, which are 0 until the first vote.
    pub fn to_words(self) -> [u64; Self::WORDS] {
        [u64::from(self.0.start) << 32 | u64::from(self.0.number)]
    }

    /// The reverse of [`to_words`](Self::to_words).
    pub fn from_words([word]: [u64; Self::WORDS]) -> Self {
        Self(ViewId { start: (word >> 32) as u32, number: word as u32 })
    }
}
