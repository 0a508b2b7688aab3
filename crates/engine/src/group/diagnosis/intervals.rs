//! The recent times during which something was wrong, and how finely they are measured.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use graywire_wire::Time;

/// Twice as many as there are ticks in a deadline, as a rule.
const MOST_INTERVALS: usize = 64;

/// A call is overdue once it has used this part of its deadline, and a shorter stall is not blamed for missing it.
pub(crate) const OVERDUE_FRACTION: u32 = 8;

/// A wait no longer than this is an accident of scheduling, beside a call with this deadline.
pub(crate) fn tick(deadline: Duration) -> Duration {
    (deadline / 32).clamp(Duration::from_millis(1), Duration::from_secs(2))
}

#[derive(Default)]
pub(super) struct Intervals {
    past: VecDeque<Range<Time>>,
    open_since: Option<Time>,
}

impl Intervals {
    /// Opens an interval at `from`, which may be yet to come, and says so, unless one is open.
    pub fn begin(&mut self, from: Time) -> bool {
        let is_new = self.open_since.is_none();
        self.open_since.get_or_insert(from);
        is_new
    }

    pub fn end(&mut self, now: Time) {
        self.past.extend(self.open_since.take().filter(|&from| from < now).map(|from| from..now));
        if self.past.len() > MOST_INTERVALS {
            self.past.pop_front();
        }
    }

    /// How much of `window` they cover.
    pub fn within(&self, window: &Range<Time>) -> Duration {
        let open = self.open_since.map(|from| from..Time::NEVER);
        self.past.iter().chain(&open).map(|it| length(&overlap(it, window))).sum()
    }

    /// How much of `window` they cover together with those of `others` that are over.
    pub fn shared(&self, others: &Self, window: &Range<Time>) -> Duration {
        others.past.iter().map(|it| self.within(&overlap(it, window))).sum()
    }
}

pub(super) fn overlap(one: &Range<Time>, other: &Range<Time>) -> Range<Time> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub(super) fn length(interval: &Range<Time>) -> Duration {
    interval.end - interval.start
}
