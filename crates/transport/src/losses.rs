//! The frames that were lost with no sign of congestion, kept until a detector takes them.

use std::collections::BTreeMap;

use graywire_wire::{Direction, Rank};

/// Frames that were lost with one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loss {
    /// The endpoint at the other end.
    pub peer: Rank,
    /// Which way the frames were crossing this NIC's link.
    pub direction: Direction,
    /// How many they were.
    pub frames: u32,
    /// Their payload. A receiver can only estimate that.
    pub bytes: usize,
}

/// Losses, added up for each peer and direction, so that those which nobody takes stay few.
#[derive(Default)]
pub struct Losses(BTreeMap<(Rank, bool), Loss>);

impl Losses {
    /// Adds one more.
    pub fn add(&mut self, loss: Loss) {
        let key = (loss.peer, loss.direction == Direction::Down);
        let total = self.0.entry(key).or_insert(Loss { frames: 0, bytes: 0, ..loss });
        total.frames = total.frames.saturating_add(loss.frames);
        total.bytes = total.bytes.saturating_add(loss.bytes);
    }

    /// Takes the total of one peer and direction.
    pub fn poll(&mut self) -> Option<Loss> {
        self.0.pop_first().map(|(_, loss)| loss)
    }
}
