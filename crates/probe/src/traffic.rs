//! What the job's own frames say of the link: Page's CUSUM of the transport's losses, for each direction.
//!
//! It costs nothing, but a queue's drops look the same. So it never decides a test, and only spares some probes.

use graywire_wire::Direction;

use crate::sequential_test::{EXCESS, TOLERATED};
use crate::signal::WAYS;

/// The most that it may count for, as a log-likelihood ratio.
const MOST: f32 = 3.0;

#[derive(Default)]
pub(crate) struct TrafficEvidence {
    /// For each of [`WAYS`], the log-likelihood ratio that the link is lossy.
    ratios: [f32; 2],
    /// The server with which a frame was last lost.
    last: [u32; 2],
}

impl TrafficEvidence {
    pub fn note_frames(&mut self, direction: Direction, frames: u64) {
        let ratio = &mut self.ratios[usize::from(direction == WAYS[1])];
        *ratio = (*ratio - frames as f32 * EXCESS).max(0.0);
    }

    /// Only a lone loss counts, since a full queue drops runs. Nor do two in a row with one server, whose own link
    /// would explain them.
    pub fn note_loss(&mut self, server: u32, direction: Direction, frames: u32) {
        let way = usize::from(direction == WAYS[1]);
        let is_elsewhere = std::mem::replace(&mut self.last[way], server) != server;
        let ratio = &mut self.ratios[way];
        if frames == 1 && (is_elsewhere || *ratio == 0.0) {
            *ratio = (*ratio + (1.0 + EXCESS / TOLERATED).ln()).min(2.0 * MOST);
        }
    }

    /// Whether it has shown all that it may.
    pub fn is_alarming(&self, direction: Direction) -> bool {
        (0..2).any(|way| direction == WAYS[way] && self.ratios[way] >= MOST)
    }

    /// Starts again, since probes have cleared this one of [`WAYS`].
    pub fn clear(&mut self, way: usize) {
        self.ratios[way] = 0.0;
    }

    /// What a test of this one of [`WAYS`] may take as shown already.
    pub fn credit(&self, way: usize) -> f32 {
        self.ratios[way].min(MOST)
    }
}
