//! Notices a link that keeps going dead for a moment, too briefly to be found silent.
//!
//! To the CUSUM each outage is one run of losses, whose case the ordered probes close long before the next. So
//! long runs are also counted against *time*, in a leaky bucket. A run weighs what it lasted, up to one tick, and the
//! bucket leaks at 0.1%. It takes three full ones within 1.6 s to overflow it, or more over a longer time. If 16,384
//! link directions each lost their 1e-5 in just such runs, that would happen once in five hours.

use crate::{DetectorTuning, Sample};

/// The shortest run that counts, and the clean frames before it that set it apart from a steady heavy loss.
const LEAST_RUN: u32 = 32;
const LEAST_CLEAN: u16 = 256;
/// The bucket loses one unit in this many ticks. A run of a whole tick stays in it for a thousand.
const LEAK_TICKS: u32 = 16;
const FULL_WEIGHT: u8 = 62;
const CAPACITY: u8 = 3 * FULL_WEIGHT - 13;
/// `recent` counts frames in units of this many, and loses one part in so many in each tick.
const UNIT_FRAMES: u32 = 16;
const RECENT_TICKS: u16 = 4;

/// One serves both directions, since an outage of both is still only one.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct OutageBucket {
    level: u8,
    /// The frames that crossed lately, which turn a run's length into a time.
    recent: u16,
}

impl OutageBucket {
    /// Takes a sample of either direction, which came after so many `clean_frames` in both.
    pub fn add(&mut self, sample: Sample, clean_frames: u16, tuning: &DetectorTuning) {
        let lost = sample.lost.max(0).unsigned_abs();
        let units = sample.frames.saturating_sub(lost) / UNIT_FRAMES;
        self.recent = self.recent.saturating_add(units.try_into().unwrap_or(u16::MAX));
        let run = lost / u32::from(sample.gaps.max(1));
        if run >= LEAST_RUN && clean_frames >= LEAST_CLEAN {
            let recent = u32::from(self.recent / RECENT_TICKS) * UNIT_FRAMES;
            let tick_frames = recent.max(2 * u32::from(tuning.evidence_frames)).max(1);
            let weight = u32::from(FULL_WEIGHT) * run.min(tick_frames) / tick_frames;
            self.level = self.level.saturating_add(weight as u8);
        }
    }

    /// Ends tick number `tick`, and returns whether the bucket has overflowed.
    pub fn tick(&mut self, tick: u32) -> bool {
        let has_overflowed = self.level > CAPACITY;
        self.level =
            self.level.min(CAPACITY).saturating_sub(tick.is_multiple_of(LEAK_TICKS).into());
        self.recent -= self.recent.div_ceil(RECENT_TICKS);
        has_overflowed
    }

    /// Whether it has room for one more outage.
    pub fn is_clear(&self) -> bool {
        self.level <= CAPACITY - FULL_WEIGHT
    }
}
