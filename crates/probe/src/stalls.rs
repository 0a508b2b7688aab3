//! Remembers how long things have lately been held up without being lost.
//!
//! On an overloaded machine, whatever forwards frames may stall for longer than any fixed wait, and it
//! then looks just like a dead link. Such a machine gives warning: this process wakes late, liveness checks
//! are slow, and silences end with echoes that were only delayed.

use std::time::Duration;

use graywire_wire::Time;

/// One long pause says little about the next, and must not blind the prober for long.
pub(crate) const LONGEST: Duration = Duration::from_millis(400);
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The longest recent stall, fading.
#[derive(Default)]
pub(crate) struct Stalls {
    worst: Duration,
    at: Time,
}

impl Stalls {
    pub fn note(&mut self, now: Time, stall: Duration) {
        if stall > self.worst(now) {
            (self.worst, self.at) = (stall.min(LONGEST), now);
        }
    }

    pub fn worst(&self, now: Time) -> Duration {
        let halvings = (now - self.at).as_nanos() / HALF_LIFE.as_nanos();
        self.worst / (1 << halvings.min(31))
    }
}
