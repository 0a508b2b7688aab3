//! A path's round trip with empty queues: the least of the recent ones, as in LEDBAT (RFC 6817).
//!
//! A queue that never empties would become part of that, and its drops would then seem to be a
//! wire's. So the base rises only after a period in which the path has lost next to nothing. Nor is
//! a path that has lost probes from the first believed to be far longer than its server's others.

use std::time::Duration;

use graywire_wire::Time;

use crate::tolerance::{FRAMES_TO_RETURN, TOLERATED};

/// The least round trip is that of the last one or two such periods.
const PERIOD: Duration = Duration::from_secs(30);
/// A path may be twice as long as those of its server's other NICs, and this much more.
const LONGEST_DETOUR: Duration = Duration::from_millis(4);
/// So many probes in a row that are not lost show that no queue is full, as they clear a link.
const CLEAN_RUN: usize = FRAMES_TO_RETURN as usize;

#[derive(Default)]
pub(crate) struct BaseRoundTrip {
    /// The least in this period and in the last.
    least: [Option<Duration>; 2],
    /// When this period began, how many probes it has had, and how many of those were lost.
    began_at: Time,
    probes: usize,
    lost: usize,
    /// The probes since the last loss, until they make a `CLEAN_RUN`.
    clean: usize,
    /// The longest base of the server's other NICs, if they have said.
    pub usual: Option<Duration>,
}

impl BaseRoundTrip {
    /// Zero before the first sample.
    pub fn get(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default()
    }

    /// Whether a full queue may have been part of every sample so far.
    pub fn is_doubtful(&self) -> bool {
        self.clean < CLEAN_RUN && self.usual.is_some_and(|it| self.get() > 2 * it + LONGEST_DETOUR)
    }

    pub fn sample(&mut self, now: Time, round_trip: Duration) {
        if now - self.began_at > PERIOD {
            if self.lost as f32 <= TOLERATED * self.probes as f32 {
                self.least = [None, self.least[0]];
            }
            (self.began_at, self.probes, self.lost) = (now, 0, 0);
        }
        self.least[0] = Some(self.least[0].map_or(round_trip, |it| it.min(round_trip)));
    }

    /// Takes a train of so many `probes`.
    pub fn note_train(&mut self, probes: usize, lost: usize) {
        (self.probes, self.lost) = (self.probes + probes, self.lost + lost);
        if self.clean < CLEAN_RUN {
            self.clean = if lost == 0 { self.clean + probes } else { 0 };
        }
    }
}
