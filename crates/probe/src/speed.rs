//! Packet-train dispersion (Dovrolis, Ramanathan and Moore, 2004), to notice a link that loses nothing but runs
//! below its rate. It needs a loopback.
//!
//! Congestion makes frames late too, so delay says nothing. But probes that leave back to back, as a
//! *train*, keep a sound link busy on their way back: whatever comes between them comes to this NIC too.
//! So while a train arrives, bytes must arrive at the line rate, whoever's they are.
//!
//! A process sees frames in batches, and not as they arrive. So only the time from the end of one batch to
//! the end of a later one is measured. A train that comes in one or two batches can only pass.

use std::time::Duration;

use graywire_wire::{Rate, Symptom, Time};

/// So many slow trains fail, if no quick one comes between,
const TRAINS_TO_FAIL: u32 = 12;
/// and no idle gap as long as this.
const FORGOTTEN_AFTER: Duration = Duration::from_millis(200);
/// A very slow train takes this many times as long as a slow one.
const VERY_SLOW_FACTOR: u32 = 4;
/// A measure may miss one frame that is half way in, and one that the leaf stores before it forwards.
const SLACK_FRAMES: u64 = 2;

/// How many bytes had arrived by some moment.
#[derive(Clone, Copy, Default)]
struct Reading {
    at: Time,
    bytes: u64,
}

/// The train that is arriving.
struct ProbeTrain {
    /// At its first probe, and at its latest.
    whole: [Reading; 2],
    /// At the end of its first batch, and of the last that ended before its latest probe.
    batches: Option<[Reading; 2]>,
}

pub(crate) struct RateEstimator {
    /// Four fifths of the link's rate, as for the switches.
    least_rate: Rate,
    slack_bytes: u64,
    /// The number of the last probe to arrive.
    number: u32,
    latest: Reading,
    train: Option<ProbeTrain>,
    /// The end of the train's first batch and of the last batch, once a later one has begun.
    ended: Option<[Reading; 2]>,
    slow_trains: u32,
    slow_at: Time,
    /// Whether all of those were very slow.
    are_very_slow: bool,
}

impl RateEstimator {
    pub fn new(rate: Rate, full_bytes: usize) -> Self {
        Self {
            least_rate: Rate(rate.0 / 5 * 4),
            slack_bytes: SLACK_FRAMES * full_bytes as u64,
            number: 0,
            latest: Reading::default(),
            train: None,
            ended: None,
            slow_trains: 0,
            slow_at: Time::ZERO,
            are_very_slow: false,
        }
    }

    /// Takes each frame that arrives.
    #[inline]
    pub fn note_received(&mut self, now: Time, bytes: usize) {
        if now > self.latest.at {
            self.ended = Some([self.ended.map_or(self.latest, |[first, _]| first), self.latest]);
        }
        self.latest = Reading { at: now, bytes: self.latest.bytes + bytes as u64 };
    }

    /// Takes note of frames that crossed the link and were not counted.
    pub fn excuse(&mut self) {
        (self.train, self.slow_trains) = (None, 0);
    }

    /// Learns that the last frame to arrive was the loopback's, and whether it `follows` the one before
    /// in a train. Says how slow the link is, if it is.
    pub fn note_probe(&mut self, number: u32, follows: bool) -> Option<Symptom> {
        let follows =
            std::mem::replace(&mut self.number, number).wrapping_add(1) == number && follows;
        if let Some(train) = self.train.as_mut().filter(|_| follows) {
            (train.whole[1], train.batches) = (self.latest, self.ended);
            return None;
        }
        self.ended = None;
        if let Some(train) =
            self.train.replace(ProbeTrain { whole: [self.latest; 2], batches: None })
        {
            self.weigh(&train);
        }
        let is_slow = self.slow_trains >= TRAINS_TO_FAIL;
        if is_slow {
            self.slow_trains = 0;
        }
        is_slow.then_some(if self.are_very_slow { Symptom::VerySlow } else { Symptom::Slow })
    }

    fn weigh(&mut self, train: &ProbeTrain) {
        let is_slow = |[from, to]: [Reading; 2], slack_bytes: u64| {
            let bytes = to.bytes - from.bytes + slack_bytes;
            to.at - from.at > self.least_rate.time_for(bytes as usize)
        };
        let [first, last] = train.whole;
        if train.batches.is_some_and(|batches| is_slow(batches, self.slack_bytes)) {
            let is_recent = last.at - self.slow_at < FORGOTTEN_AFTER;
            self.slow_trains = if is_recent { self.slow_trains + 1 } else { 1 };
            self.slow_at = last.at;
            let is_very_slow = train.batches.is_some_and(|[from, to]| {
                to.at - from.at
                    > VERY_SLOW_FACTOR * self.least_rate.time_for((to.bytes - from.bytes) as usize)
            });
            self.are_very_slow = is_very_slow && (self.are_very_slow || self.slow_trains == 1);
        } else if last.bytes - first.bytes > self.slack_bytes && !is_slow(train.whole, 0) {
            self.slow_trains = 0;
        }
    }
}
