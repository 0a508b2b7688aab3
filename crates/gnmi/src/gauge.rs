//! The emulated switch's [`Score`], fed with samples that each cover a second or more.
//!
//! A verdict also takes losses that are surely a whole interval apart, so neither one burst nor one
//! leap of a counter condemns. Two lossy samples in a row do not show that, since a burst may lie
//! across their boundary. Their verdict waits for any later loss.

use std::ops::Range;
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
/// A second burst within so many samples condemns, however clean the link was in between.
const BURST_SAMPLES: u64 = 20;
/// Traffic has paused if a recount has under one part in so many of the frames that would end a run.
const PAUSED_PART: u64 = 64;
/// The ratio of two shares that count as the same.
const ALIKE: Range<f64> = 0.8..1.25;

/// Lossy samples with too few clean frames between them to show that the loss had stopped.
#[derive(Debug, Default)]
struct Run {
    first_sample: u64,
    /// So many more clean frames end it.
    clean_frames_left: u64,
    /// The shares that its last two samples lost.
    shares: [f64; 2],
    /// A verdict that waits for a later loss.
    unconfirmed_ppm: Option<u32>,
}

impl Run {
    /// If the traffic has paused, no later loss can show. The two samples must then have lost the
    /// same share, which a burst's halves seldom do.
    fn is_confirmed_by(&self, frames: u64, lost: u64) -> bool {
        let has_paused = frames < self.clean_frames_left / PAUSED_PART;
        is_lossy(frames, lost) || has_paused && ALIKE.contains(&(self.shares[0] / self.shares[1]))
    }
}

#[derive(Debug, Default)]
pub struct Gauge {
    score: Score,
    run: Option<Run>,
    /// The last sample that would have condemned, but for the rule against single bursts.
    burst_sample: Option<u64>,
    /// The share lost in millionths, if a verdict waits to be taken.
    pub verdict_ppm: Option<u32>,
    /// When a sample last left a case against the link.
    pub suspected_at: Option<Duration>,
    /// All the frames that it has been told were lost.
    pub lost: u64,
}

impl Gauge {
    /// Takes the frames up to the port's `sample` of this number.
    pub fn add(&mut self, sample: u64, frames: u64, lost: u64, threshold: u8, now: Duration) {
        self.lost = self.lost.saturating_add(lost);
        // The losses are taken as evenly spaced, and each is scored with the frames before it.
        let (spacing, gaps) = (frames.max(lost) / lost.max(1), u16::from(lost > 0));
        let piece =
            Sample { frames: spacing.try_into().unwrap_or(u32::MAX), lost: gaps.into(), gaps };
        (0..lost.clamp(1, MAX_LOSSES)).for_each(|_| self.score.add(piece));
        let threshold = if frames <= FEW_FRAMES { THRESHOLD_FOR_FEW } else { threshold };
        let is_lossy = is_lossy(frames, lost);
        let recurs = (self.burst_sample)
            .is_some_and(|it| (2..=BURST_SAMPLES).contains(&sample.wrapping_sub(it)));
        if is_lossy && self.score.height() >= threshold.into() {
            self.burst_sample = Some(sample);
        }
        let threshold =
            if is_lossy && (recurs || self.run.is_some()) { threshold } else { u8::MAX };
        let verdict_ppm = (0..TICKS_PER_SAMPLE).find_map(|tick| self.score.tick(tick, threshold));
        if verdict_ppm.is_some() || is_lossy && self.score.height() > 1 {
            self.suspected_at = Some(now);
        }
        if is_lossy {
            let run = self.run.get_or_insert(Run { first_sample: sample, ..Run::default() });
            run.shares = [run.shares[1], lost as f64 / frames as f64];
            run.clean_frames_left = run.clean_frames_left.max(frames / 2);
            run.unconfirmed_ppm = verdict_ppm.or(run.unconfirmed_ppm);
            if recurs || sample > run.first_sample + 1 {
                self.confirm(frames, lost);
            }
        } else if let Some(run) = &mut self.run
            && run.clean_frames_left > frames
        {
            run.clean_frames_left -= frames;
        } else {
            self.run = None;
        }
    }

    /// Whether a verdict lacks only a loss after the last sample.
    pub fn awaits_confirmation(&self) -> bool {
        self.run.as_ref().is_some_and(|it| it.unconfirmed_ppm.is_some())
    }

    /// Gives that verdict if these frames, which are not scored, show such a loss.
    pub fn confirm(&mut self, frames: u64, lost: u64) {
        if let Some(run) = self.run.as_mut().filter(|it| it.is_confirmed_by(frames, lost)) {
            self.verdict_ppm = run.unconfirmed_ppm.take().or(self.verdict_ppm);
        }
    }

    /// Drops the evidence so far.
    pub fn forget(&mut self) {
        (self.score, self.run, self.burst_sample) = Default::default();
    }
}

fn is_lossy(frames: u64, lost: u64) -> bool {
    lost > frames / FRAMES_PER_TOLERATED_LOSS as u64
}
