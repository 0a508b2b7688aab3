//! What became of the frames on each path, kept until a detector takes it.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_wire::{Direction, Rank};
use serde::{Deserialize, Serialize};

/// Frames whose fate is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameCounts {
    /// All of them, lost or not.
    pub frames: u32,
    /// Those that were lost with no mark of congestion. A train is lost whole for the want of one
    /// frame, and so counts as one.
    pub lost: u32,
    /// Their payload. A receiver can only estimate that.
    pub lost_bytes: u32,
    /// In how many separate places they were lost.
    pub runs: u32,
    /// How many of those places had several frames in a row.
    pub long_runs: u32,
    /// Frames that were taken for lost, and then arrived.
    pub late: u32,
    /// Frames that were lost beside a mark of congestion.
    pub marked: u32,
    /// How long the frame after each run stood in queues, added up. Only a sender knows that.
    pub queueing: Duration,
}

impl std::ops::AddAssign for FrameCounts {
    fn add_assign(&mut self, other: Self) {
        *self = Self {
            frames: self.frames.saturating_add(other.frames),
            lost: self.lost.saturating_add(other.lost),
            lost_bytes: self.lost_bytes.saturating_add(other.lost_bytes),
            runs: self.runs.saturating_add(other.runs),
            long_runs: self.long_runs.saturating_add(other.long_runs),
            late: self.late.saturating_add(other.late),
            marked: self.marked.saturating_add(other.marked),
            queueing: self.queueing.saturating_add(other.queueing),
        };
    }
}

/// The frames that went one way between this NIC and one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathCounts {
    /// The endpoint at the other end.
    pub peer: Rank,
    /// Which way the frames were crossing this NIC's link.
    pub direction: Direction,
    /// What became of them.
    pub counts: FrameCounts,
}

/// Counts, added up for each peer and direction, so that those which nobody takes stay few.
#[derive(Default)]
pub struct Tally {
    paths: BTreeMap<(Rank, bool), FrameCounts>,
    has_losses: bool,
}

impl Tally {
    /// Adds to one path's.
    pub fn add(&mut self, PathCounts { peer, direction, counts }: PathCounts) {
        self.has_losses |= counts.lost > 0;
        *self.paths.entry((peer, direction == Direction::Down)).or_default() += counts;
    }

    /// Whether a frame has been lost since it was last emptied. Clean counts are in no hurry.
    #[inline]
    pub fn has_losses(&self) -> bool {
        self.has_losses
    }

    /// Takes the total of one path.
    pub fn poll(&mut self) -> Option<PathCounts> {
        let first = self.paths.pop_first();
        self.has_losses &= !self.paths.is_empty();
        let ((peer, is_down), counts) = first?;
        let direction = if is_down { Direction::Down } else { Direction::Up };
        Some(PathCounts { peer, direction, counts })
    }
}
