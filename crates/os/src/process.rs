//! The name of a process in its job, and how the process ended.

use graywire_engine::Votes;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

/// One of the processes that have held a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Process {
    pub rank: Rank,
    pub incarnation: u32,
}

/// What the end of a process has shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Exit {
    /// Whether it said goodbye.
    pub is_clean: bool,
    /// Its last, if they are certain.
    pub votes: Option<Votes>,
}

impl Process {
    pub fn to_bytes(self) -> [u8; 8] {
        (u64::from(self.incarnation) << 32 | u64::from(self.rank)).to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        let word = u64::from_le_bytes(bytes);
        Self { rank: word as Rank, incarnation: (word >> 32) as u32 }
    }
}
