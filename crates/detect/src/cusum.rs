//! Page's CUSUM (Biometrika 41, 1954) of whether a link's loss has risen from a reference rate to 0.5%.
//!
//! The reference is normally 0.1%. The two rates' log-likelihood ratio, in units of
//! one loss, is `lost - frames / 402`. A *case* is one excursion of that sum above zero: a loss opens it,
//! and it is closed once 402 frames have been sent for each one lost. Its counts are then a measurement of
//! the loss since the change, free of the clean frames before it.
//!
//! Frames that are lost in one run are no more evidence than a single one, so the sum is divided by the
//! mean length of a run.

use crate::Sample;
use crate::counts::Counts;

/// The loss that is never taken for a fault, in millionths.
pub(crate) const TOLERATED_PPM: u32 = 1_000;
/// The loss that always is.
pub(crate) const FAULTY_PPM: u32 = 5 * TOLERATED_PPM;
/// A higher reference would take more losses to tell from 0.5% than a case can count.
const MOST_REFERENCE_PPM: u32 = 3_000;
/// A polled counter shows all the losses of an interval as one run. They count for at least this share.
pub(crate) const LONGEST_RUN: u32 = 32;

/// An upper bound on the chance that a loss opens a case that reaches `threshold`, on a link that loses at
/// most 0.1% of its frames, independently.
///
/// Each further unit is a likelihood ratio of 5 (Wald's inequality). The constant before it allows
/// for the sum's overshoot and for losses that open no case, and a test measures it.
pub fn false_alarms_per_loss(threshold: u8) -> f64 {
    (0..threshold).fold(1.5, |chance, _| chance / 5.0)
}

/// The least threshold that holds false alarms to one an hour among so many frames, were 0.1% of them lost.
/// At half that loss they are some ten thousand times rarer.
pub(crate) fn threshold(frames_per_hour: f64) -> u8 {
    let losses_per_hour = frames_per_hour * f64::from(TOLERATED_PPM) / 1e6;
    (1..32).find(|&it| losses_per_hour * false_alarms_per_loss(it) <= 1.0).unwrap_or(32)
}

/// What a loss and a clean frame count for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Weights {
    /// The frames that cancel one loss.
    pub frames_per_loss: u32,
    /// Those that cancel one unit of the sum.
    frames_per_unit: u32,
}

impl Weights {
    /// For a rise from `reference_ppm` to five times that. The sum drifts up above `4 reference / ln 5`.
    pub fn fivefold(reference_ppm: u32) -> Self {
        let frames_per_loss = 402_360 / reference_ppm.max(TOLERATED_PPM);
        Self { frames_per_loss, frames_per_unit: frames_per_loss }
    }

    /// For a rise from `reference_ppm` to 0.5%. The sum drifts up above the logarithmic mean of the two, which is
    /// nearly linear here. The closer they are, the more losses make a unit.
    pub fn to_faulty(reference_ppm: u32) -> Self {
        let above_ppm = reference_ppm.clamp(TOLERATED_PPM, MOST_REFERENCE_PPM) - TOLERATED_PPM;
        let frames_per_loss = 1_000_000 / (2_485 + above_ppm * 3 / 4);
        Self { frames_per_loss, frames_per_unit: frames_per_loss * (1_400 + above_ppm) / 1_400 }
    }
}

/// The test for one class of frames.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct Cusum {
    /// The open case, or if it has no losses, the clean frames since the last.
    pub case: Counts,
    /// How many clean frames are still to be looked through for another loss.
    pub search: u16,
}

impl Cusum {
    /// Adds a sample that has no surplus. What no longer belongs to an open case is added to `past`.
    pub fn add(&mut self, sample: Sample, frames_per_loss: u32, past: &mut Counts) {
        if sample.lost <= 0 {
            return self.pass(sample.frames, frames_per_loss, past);
        }
        // Where in the sample its losses fell is not known, so they are taken as evenly spaced.
        let counts = Counts::of(sample);
        let leading = counts.frames / u32::from(counts.lost);
        self.pass(leading, frames_per_loss, past);
        if !self.is_open() {
            // The frames before a first loss may be from long before its cause.
            let clean = core::mem::take(&mut self.case);
            if past.lost > 0 {
                past.add(clean);
            }
        }
        self.case.add(Counts { frames: 0, ..counts });
        self.pass(counts.frames - leading, frames_per_loss, past);
    }

    pub fn is_open(&self) -> bool {
        self.case.lost > 0
    }

    /// The clean frames that would close the case, not counting `doubtful` of its losses.
    pub fn allowance(&self, frames_per_loss: u32, doubtful: u32) -> u32 {
        let lost = u32::from(self.case.lost).saturating_sub(doubtful);
        (lost * frames_per_loss).saturating_sub(self.case.frames)
    }

    /// The sum in whole units of runs, not counting `doubtful` losses.
    pub fn height(&self, weights: Weights, doubtful: u32) -> u32 {
        let Weights { frames_per_loss, frames_per_unit } = weights;
        let (lost, gaps) = (u32::from(self.case.lost), u32::from(self.case.gaps).max(1));
        // Independent losses share a gap too, when they fall between the same two reports.
        let run_frames = (frames_per_loss * lost / gaps).saturating_sub(frames_per_loss / 3);
        let run_frames = run_frames.clamp(frames_per_loss, LONGEST_RUN * frames_per_loss);
        let unit_frames = run_frames * frames_per_unit / frames_per_loss;
        (self.allowance(frames_per_loss, doubtful) / unit_frames).min(self.case.gaps.into())
    }

    /// Counts frames that were not lost.
    fn pass(&mut self, mut frames: u32, frames_per_loss: u32, past: &mut Counts) {
        if self.is_open() {
            let allowance = self.allowance(frames_per_loss, 0);
            self.case.frames += frames.min(allowance);
            if frames < allowance {
                return;
            }
            past.add(core::mem::take(&mut self.case));
            frames -= allowance;
        }
        self.case.frames = self.case.frames.saturating_add(frames);
        self.search = self.search.saturating_sub(frames.try_into().unwrap_or(u16::MAX));
    }
}
