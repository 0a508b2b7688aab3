//! The emulated switch's [`Score`], fed with samples that each cover a second or more.
//!
//! A verdict also takes two lossy samples in a row, so neither one burst nor one leap of a counter
//! condemns.

use std::time::Duration;

use graywire_detect::{Sample, Score};

use crate::comparison::FRAMES_PER_TOLERATED_LOSS;

/// A score's verdict waits so many ticks for late frames. A sample has none, so it runs them at once.
const TICKS_PER_SAMPLE: u32 = 3;
/// More of one sample would add nothing, since a case holds only 255.
const MAX_LOSSES: u64 = 100;
/// A sample of no more frames than the agent's probes of one second has the probes' threshold. So
/// few frames keep the budget for false alarms with it, and would take long to reach the usual one.
const FEW_FRAMES: u64 = 25_000;
const THRESHOLD_FOR_FEW: u8 = 8;

#[derive(Debug, Default)]
pub struct Gauge {
    score: Score,
    /// Whether the last sample lost more than is tolerated.
    was_lossy: bool,
    /// The share lost in millionths, if a verdict waits to be taken.
    pub verdict_ppm: Option<u32>,
    /// When a sample last left a case against the link.
    pub suspected_at: Option<Duration>,
    /// All the frames that it has been told were lost.
    pub lost: u64,
}

impl Gauge {
    pub fn add(&mut self, frames: u64, lost: u64, threshold: u8, now: Duration) {
        self.lost = self.lost.saturating_add(lost);
        // The losses are taken as evenly spaced, and each is scored with the frames before it.
        let (spacing, gaps) = (frames.max(lost) / lost.max(1), u16::from(lost > 0));
        let piece =
            Sample { frames: spacing.try_into().unwrap_or(u32::MAX), lost: gaps.into(), gaps };
        (0..lost.clamp(1, MAX_LOSSES)).for_each(|_| self.score.add(piece));
        let threshold = if frames <= FEW_FRAMES { THRESHOLD_FOR_FEW } else { threshold };
        let is_lossy = lost > frames / FRAMES_PER_TOLERATED_LOSS as u64;
        let persists = std::mem::replace(&mut self.was_lossy, is_lossy) && is_lossy;
        let threshold = if persists { threshold } else { u8::MAX };
        let verdict_ppm = (0..TICKS_PER_SAMPLE).find_map(|tick| self.score.tick(tick, threshold));
        if verdict_ppm.is_some() || is_lossy && self.score.height() > 1 {
            self.suspected_at = Some(now);
        }
        self.verdict_ppm = verdict_ppm.or(self.verdict_ppm);
    }

    /// Drops the evidence so far.
    pub fn forget(&mut self) {
        (self.score, self.was_lossy) = Default::default();
    }
}
