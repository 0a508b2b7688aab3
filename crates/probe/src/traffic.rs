//! What the job's own frames say of the link: Page's CUSUM of the transport's losses, for each
//! direction.
//!
//! That costs nothing, but a queue's drops look the same. So payload never decides a test. It spares
//! some probes, and says which size of probe is worth the link's time.

use graywire_wire::Direction;

use crate::signal::{Size, WAYS, covers};
use crate::tolerance::{EXCESS, TOLERATED};

/// The most that payload may count for, as a log-likelihood ratio.
const MOST: f32 = 3.0;
/// A loss of large frames is outweighed by this many frames, so such losses add up only above 0.25%.
const FRAMES_PER_LOSS: u64 = 400;

/// One direction of the link.
#[derive(Default)]
struct Way {
    /// The log-likelihood ratio that the link is lossy.
    ratio: f32,
    /// The server with which a frame was last lost.
    last: u32,
    /// By how many frames the losses of large ones have yet to be outweighed.
    large: u64,
    /// Whether those losses were with several servers, so that no other link would explain them.
    is_spread: bool,
}

#[derive(Default)]
pub(crate) struct TrafficEvidence([Way; 2]);

impl TrafficEvidence {
    fn way(&mut self, direction: Direction) -> &mut Way {
        &mut self.0[usize::from(direction == WAYS[1])]
    }

    fn ways(&self, direction: Direction) -> impl Iterator<Item = &Way> {
        self.0.iter().zip(WAYS).filter(move |it| covers(direction, it.1)).map(|it| it.0)
    }

    pub fn note_frames(&mut self, direction: Direction, frames: u64) {
        let way = self.way(direction);
        way.ratio = (way.ratio - frames as f32 * EXCESS).max(0.0);
        way.large = way.large.saturating_sub(frames);
    }

    /// Only a lone loss adds to the ratio, since a full queue drops runs. Nor do two in a row with
    /// one server, whose own link would explain them.
    pub fn note_loss(&mut self, server: u32, direction: Direction, frames: u32, size: Size) {
        let way = self.way(direction);
        let is_elsewhere = std::mem::replace(&mut way.last, server) != server;
        if frames == 1 && (is_elsewhere || way.ratio == 0.0) {
            way.ratio = (way.ratio + (1.0 + EXCESS / TOLERATED).ln()).min(2.0 * MOST);
        }
        if size == Size::Full {
            way.is_spread = way.large > 0 && (way.is_spread || is_elsewhere);
            way.large += u64::from(frames.min(4)) * FRAMES_PER_LOSS;
            way.large = way.large.min(8 * FRAMES_PER_LOSS);
        }
    }

    /// Whether large frames keep being lost, with one server or more.
    pub fn loses_large(&self, direction: Direction) -> bool {
        self.ways(direction).any(|it| it.large > 4 * FRAMES_PER_LOSS)
    }

    /// Whether far more of them are lost than a sound link may lose, and with several servers.
    pub fn blames_link(&self) -> bool {
        self.0.iter().any(|it| it.large > 6 * FRAMES_PER_LOSS && it.is_spread)
    }

    /// Whether the ratio has shown all that it may.
    pub fn is_alarming(&self, direction: Direction) -> bool {
        direction != Direction::Both && self.ways(direction).any(|it| it.ratio >= MOST)
    }

    /// Starts again, since probes have cleared this one of [`WAYS`].
    pub fn clear(&mut self, way: usize) {
        self.0[way].ratio = 0.0;
    }

    /// What a test of this one of [`WAYS`] may take as shown already.
    pub fn credit(&self, way: usize) -> f32 {
        self.0[way].ratio.min(MOST)
    }
}
