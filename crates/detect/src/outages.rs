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
    /// Takes a sample of either direction, which came after so many `clean_frames` in both, on a link that `is_probed`
    /// for an earlier loss or not. Returns whether it made the bucket overflow.
    pub fn add(
        &mut self,
        sample: Sample,
        clean_frames: u16,
        is_probed: bool,
        tuning: &DetectorTuning,
    ) -> bool {
        let lost = sample.lost.max(0).unsigned_abs();
        let units = sample.frames.saturating_sub(lost) / UNIT_FRAMES;
        if self.follows_load(is_probed) {
            self.recent = self.recent.saturating_add(units.try_into().unwrap_or(u16::MAX));
        }
        let run = lost / u32::from(sample.gaps.max(1));
        let is_outage = run >= LEAST_RUN && clean_frames >= LEAST_CLEAN;
        if is_outage {
            let recent = u32::from(self.recent / RECENT_TICKS) * UNIT_FRAMES;
            let tick_frames = recent.max(2 * u32::from(tuning.evidence_frames)).max(1);
            let weight = u32::from(FULL_WEIGHT) * run.min(tick_frames) / tick_frames;
            self.level = self.level.saturating_add(weight as u8);
        }
        is_outage && self.level > CAPACITY
    }

    /// Ends tick number `tick`, and returns whether the bucket has overflowed.
    pub fn tick(&mut self, tick: u32, is_probed: bool) -> bool {
        let has_overflowed = self.level > CAPACITY;
        self.level =
            self.level.min(CAPACITY).saturating_sub(tick.is_multiple_of(LEAK_TICKS).into());
        if self.follows_load(is_probed) {
            self.recent -= self.recent.div_ceil(RECENT_TICKS);
        }
        has_overflowed
    }

    /// The probes that one outage orders would make the next seem short, so the load from before it stands meanwhile.
    fn follows_load(&self, is_probed: bool) -> bool {
        self.level == 0 || !is_probed
    }
}

#[cfg(test)]
mod tests {
    use core::time::Duration;

    use graywire_wire::{Rate, Topology, Wiring};

    use super::*;

    /// How often the bucket overflows in so many `hours`, on a link that loses a share `loss` of its frames in outages
    /// of so many `ticks`, at random times.
    fn overflows(loss: f64, ticks: f64, hours: f64) -> usize {
        let topology = Topology {
            servers: 512,
            nics: 8,
            wiring: Wiring::Rail,
            servers_per_leaf: 32,
            spines: 32,
        };
        let rate = Rate(400_000_000);
        let tick = DetectorTuning::tick_for(rate);
        let tuning = DetectorTuning::new(&topology, tick, rate, Duration::ZERO, 1024, 256);
        // The link is idle, so that each direction carries only its probes.
        let lost = (ticks * f64::from(tuning.evidence_frames)) as u32;
        let outage = Sample { frames: lost, lost: lost as i32, gaps: 1 };
        let (mut random, mut bucket) = (fastrand::Rng::with_seed(0), OutageBucket::default());
        let (mut left, mut now, mut count) = (hours * 3600.0 / tick.as_secs_f64(), 0_u32, 0);
        while left > 0.0 {
            bucket.add(outage, u16::MAX, false, &tuning);
            let gap = (-(1.0 - random.f64()).ln() * ticks / loss).ceil();
            left -= gap;
            // Nothing happens to an empty bucket.
            for _ in 0..gap as u64 {
                if bucket.level == 0 {
                    break;
                }
                now = now.wrapping_add(1);
                count += usize::from(bucket.tick(now, false));
            }
        }
        count
    }

    /// Both directions of a link feed one bucket, so it sees twice the 1e-5 that each may lose.
    #[test]
    fn healthy_links_overflow_less_than_once_an_hour_among_8192() {
        let hours = 4;
        for ticks in [0.5, 1.0, 2.0, 4.0] {
            let count = overflows(2e-5, ticks, 8192.0 * hours as f64);

            assert!(count < hours, "{count} for outages of {ticks} ticks");
        }
        assert!(overflows(5e-3, 2.0, 1.0) > 100);
    }
}
