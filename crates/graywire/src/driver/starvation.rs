//! How long the driving thread has lately had to wait for a core, by the scheduler's own count.
//!
//! The clock could not tell that from a pause, which says nothing of how promptly the rank will run next.

use std::cell::Cell;
use std::time::Duration;

use graywire_wire::Time;

/// How often the count is read. Waits that are shorter than this are added together.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// For how long a wait is expected to come again.
const MEMORY: Duration = Duration::from_secs(15);

thread_local! {
    /// When this thread last read its count, and the reading. Callers and the engine's thread drive in turn.
    static BASELINE: Cell<(Time, Option<Duration>)> = const { Cell::new((Time::ZERO, None)) };
}

#[derive(Default)]
pub struct Starvation {
    /// Since when requests have been open, and when the last turn began.
    busy: Option<(Time, Time)>,
    /// The longest time between two turns since then. No single wait was longer.
    longest_gap: Duration,
    worst: Duration,
    worst_at: Time,
}

impl Starvation {
    /// The longest recent wait.
    pub fn worst(&self, now: Time) -> Duration {
        if now - self.worst_at < MEMORY { self.worst } else { Duration::ZERO }
    }

    /// Follows a turn in which requests are open, and says whether it has found a wait that is clearly the worst.
    pub fn handle_turn(&mut self, now: Time) -> bool {
        let (since, last) = self.busy.unwrap_or((now, now));
        (self.busy, self.longest_gap) = (Some((since, now)), self.longest_gap.max(now - last));
        let (read_at, before) = BASELINE.get();
        if now - read_at < SAMPLE_INTERVAL {
            return false;
        }
        let after = time_waited();
        BASELINE.set((now, after));
        let Some((before, after)) = before.zip(after).filter(|_| since - read_at < SAMPLE_INTERVAL)
        else {
            return false;
        };
        let wait = after.saturating_sub(before).min(self.longest_gap);
        let is_worst = wait > self.worst(now) * 5 / 4;
        if is_worst {
            (self.worst, self.worst_at) = (wait, now);
        }
        is_worst
    }

    /// With no request open, what a caller's thread waits for is its own business.
    pub fn handle_idleness(&mut self) {
        (self.busy, self.longest_gap) = (None, Duration::ZERO);
    }
}

/// For how long this thread has been ready and not running, in all.
fn time_waited() -> Option<Duration> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    text.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
