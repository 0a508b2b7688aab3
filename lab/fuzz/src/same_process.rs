//! How engines in one process see each other.

use graywire_engine::{Board, Neighbours};
use graywire_wire::Rank;

/// For a driver that runs all ranks in its own process, and shares no board.
pub struct SameProcess;

impl Board for SameProcess {
    fn publish(&self, _: usize, _: u64) {}

    fn word_of(&self, _: Rank, _: usize) -> u64 {
        0
    }
}

impl Neighbours for SameProcess {}
