//! Tells a policer or a very short queue from a lossy wire, when loss comes with no delay.
//!
//! Loss under a threshold is ignored, as in BBRv2. Above it the window is cut, and the cut is also an experiment:
//! loss that goes on as before is the wire's, so the cut is undone and the threshold raised.

use crate::tuning::BETA;

/// The threshold on a path that is not known to be lossy.
const THRESHOLD: f32 = 0.015;
/// A sample ends with this many losses, or once it could no longer exceed the threshold.
const SAMPLE_LOSSES: u32 = 8;

#[derive(Clone, Default)]
pub(crate) struct HeavyLoss {
    frames: u32,
    lost: u32,
    /// The most loss that is put down to the wire.
    tolerated: f32,
    /// The last sample's loss rate and the throttle before it was cut, if it was.
    cut: Option<(f32, f32)>,
    /// Whether the next round trip's frames were sent before the cut.
    is_stale: bool,
}

impl HeavyLoss {
    /// Takes a round trip's counts, and returns the factor by which to change `throttle`.
    pub fn handle_round(&mut self, frames: u32, lost: u32, throttle: f32) -> f32 {
        if !std::mem::take(&mut self.is_stale) {
            (self.frames, self.lost) = (self.frames + frames, self.lost + lost);
        }
        if self.lost < SAMPLE_LOSSES && (self.frames as f32) < SAMPLE_LOSSES as f32 / THRESHOLD {
            return 1.0;
        }
        let rate = std::mem::take(&mut self.lost) as f32 / std::mem::take(&mut self.frames) as f32;
        match self.cut.take() {
            _ if rate <= THRESHOLD.max(self.tolerated) => {
                self.tolerated = self.tolerated.min(4.0 * rate);
                1.0
            }
            // So much loss that a cut could not have ended it says nothing of its cause.
            Some((before, was))
                if before < 1.0 - BETA && rate > before / 2.0 && throttle < was * BETA.sqrt() =>
            {
                self.tolerated = (before + rate).min(1.0 - BETA);
                1.0 / BETA
            }
            _ => {
                (self.cut, self.is_stale) = (Some((rate, throttle)), true);
                BETA
            }
        }
    }
}
