//! When a queue pair is given up, and when another is tried.
//!
//! A NIC that recovers by go-back-N can stall for as long as its timer runs. So when progress stops,
//! the waiting end asks its peer in a frame, as TCP's tail loss probe does (RFC 8985). A peer that
//! is only slow or paused does not answer. One that keeps answering while nothing moves is behind a
//! stalled queue pair.

use std::time::Duration;

use graywire_wire::Time;

use crate::context::{Cause, PATIENCE};

/// Timers are no finer than this, as `kGranularity` in RFC 9002 says.
const GRANULARITY: Duration = Duration::from_millis(1);
/// The most that one wait can teach, so that a pause leaves the watch alert.
const LONGEST_USUAL_WAIT: Duration = Duration::from_millis(50);
/// So many fruitless queries, each after twice the last one's wait, show a stall.
const MOST_QUERIES: u32 = 3;
/// After so many queue pairs in a row have failed, the operator is told.
const FAILURES_TOLD: u32 = 3;
/// The longest wait for the next queue pair.
pub(crate) const LONGEST_BACKOFF: Duration = PATIENCE.saturating_mul(8);
/// The shortest.
pub(crate) const SHORTEST_BACKOFF: Duration = LONGEST_BACKOFF.checked_div(64).unwrap();

/// One queue pair's progress.
pub(crate) struct StallWatch {
    /// When a segment was last settled, or was posted with none before it unsettled.
    pub moved_at: Time,
    /// How many queries have been made since then.
    pub queries: u32,
    /// The longest of the recent waits for a segment to be settled.
    usual_wait: Option<Duration>,
}

impl StallWatch {
    pub fn new(now: Time) -> Self {
        Self { moved_at: now, queries: 0, usual_wait: None }
    }

    pub fn note_progress(&mut self, now: Time) {
        let wait = now - std::mem::replace(&mut self.moved_at, now);
        let remembered = self.usual_wait.unwrap_or_default() * 31 / 32;
        (self.usual_wait, self.queries) = (Some(remembered.max(wait).min(LONGEST_USUAL_WAIT)), 0);
    }

    /// When the next query is due, if nothing moves.
    pub fn query_at(&self) -> Time {
        let usual_wait = self.usual_wait.unwrap_or(LONGEST_USUAL_WAIT);
        self.moved_at + (2 * usual_wait + GRANULARITY) * (1 << self.queries)
    }

    /// Takes an answer to the last query that has brought no progress.
    pub fn handle_answer(&self) -> Result<(), Cause> {
        if self.queries < MOST_QUERIES { Ok(()) } else { Err(Cause::Stalled) }
    }
}

/// When a peer may next be offered a queue pair.
#[derive(Default)]
pub(crate) struct Backoff {
    failures: u32,
    pub until: Time,
}

impl Backoff {
    /// Doubles the wait, and says whether the operator is now to be told. A silent peer is for the
    /// links' monitors to explain, and giving way is no fault.
    pub fn fail(&mut self, now: Time, cause: &Cause) -> bool {
        self.until = now + SHORTEST_BACKOFF * (1 << self.failures.min(6));
        self.failures = self.failures.saturating_add(1);
        self.failures == FAILURES_TOLD && !matches!(cause, Cause::Unanswered | Cause::Displaced)
    }
}
