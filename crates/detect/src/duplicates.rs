//! Keeps duplicates from cancelling losses, since the counters show only the difference of the two.
//!
//! Frames that are late are first missing and then surplus, and add up to nothing. Only copies keep bringing more
//! frames than were ever missing. On such a link a surplus takes back no loss, and the losses that show are only
//! those that copies did not hide.

use crate::Sample;

/// A link duplicates while so many samples have lately shown a surplus that nothing explains.
const LEAST_SAMPLES: u8 = 16;
/// One of them is forgotten in this many ticks, and so all of them in a few seconds.
const FORGET_TICKS: u32 = 8;
const MOST_SAMPLES: u8 = 64;
/// The losses that show are taken for this many times as frequent.
const HIDDEN_FACTOR: u32 = 4;

/// The count of those samples, for one direction.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Surplus(u8);

impl Surplus {
    /// Counts a sample that came with so many frames still `missing`, and returns what is to be made of it.
    pub fn correct(&mut self, sample: Sample, missing: u32) -> Sample {
        let is_unexplained = missing.checked_add_signed(sample.lost).is_none() && sample.lost < 0;
        self.0 = MOST_SAMPLES.min(self.0 + u8::from(is_unexplained));
        if self.0 < LEAST_SAMPLES {
            return sample;
        }
        let lost = sample.lost.max(sample.gaps.into());
        Sample { frames: sample.frames.div_ceil(HIDDEN_FACTOR), lost, ..sample }
    }

    /// Ends tick number `tick`.
    pub fn tick(&mut self, tick: u32) {
        self.0 = self.0.saturating_sub(tick.is_multiple_of(FORGET_TICKS).into());
    }
}
