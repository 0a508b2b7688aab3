//! A path's round trip for small messages, as a windowed minimum like BBR's.
//!
//! Payload's delivery time is mostly queueing, so it cannot say which path a vote or a small call should take. Nor is
//! there any for the rails that a job of small calls leaves idle.

use std::time::Duration;

/// How many slow messages in a row make a path late. One alone may have met a peer that was not running.
const SAMPLES: usize = 4;
/// While no other rail is known to be quicker, one message in this many is also sent by one, to find out.
const COMPARE_EVERY: u8 = 32;

#[derive(Default)]
pub(crate) struct Latency {
    samples: [Option<Duration>; SAMPLES],
    until_comparison: u8,
}

impl Latency {
    /// `None` until a small message has been delivered.
    pub fn get(&self) -> Option<Duration> {
        self.samples.iter().flatten().min().copied()
    }

    pub fn add(&mut self, took: Duration) {
        let before = self.get();
        self.samples.rotate_left(1);
        self.samples[SAMPLES - 1] = Some(took);
        if before.map(|it| 2 * it) < self.get() {
            self.until_comparison = 0;
        }
    }

    /// Counts a message, and says whether a copy of it should try another rail.
    pub fn take_turn(&mut self) -> bool {
        let is_due = self.until_comparison == 0;
        self.until_comparison = if is_due { COMPARE_EVERY } else { self.until_comparison } - 1;
        is_due
    }
}
