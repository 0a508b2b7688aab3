//! The time by which deadlines run. A peer cannot answer a process that is not listening, so a pause of
//! this process, as when its whole job is suspended, is not the peer's silence.

use std::time::Duration;

use graywire_wire::Time;

/// Counts the time for which this process has run since the first reading.
#[derive(Default)]
pub(super) struct Stopwatch {
    read_at: Option<Time>,
    counted: Duration,
}

impl Stopwatch {
    /// A running process reads it at least once in each `longest_gap`, so the rest of a longer gap was a pause.
    pub fn read(&mut self, now: Time, longest_gap: Duration) -> Duration {
        let last = self.read_at.unwrap_or(now);
        self.read_at = Some(last.max(now));
        self.counted += (now - last).min(longest_gap);
        self.counted
    }
}
