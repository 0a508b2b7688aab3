//! The recent times during which something was wrong, and how finely they are measured.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use graywire_wire::Time;

/// Twice as many as there are ticks in a deadline, as a rule.
const MOST_INTERVALS: usize = 64;

const LONGEST_INTERVAL: Duration = Duration::from_millis(250);

/// A call is overdue once it has used this part of its deadline, and a shorter stall is not blamed for missing it.
pub(crate) const OVERDUE_FRACTION: u32 = 8;

/// A rank is not named for being late by less than this part of the deadline, which any caller may
/// be between calls.
pub(crate) const LATE_FRACTION: u32 = 4;

/// How often a call with this deadline asks those that it waits for.
pub(crate) fn question_interval(deadline: Duration) -> Duration {
    (deadline / OVERDUE_FRACTION).clamp(Duration::from_millis(1), LONGEST_INTERVAL)
}

/// A wait no longer than this is an accident of scheduling, beside a call with this deadline.
pub(crate) fn tick(deadline: Duration) -> Duration {
    (deadline / 32).clamp(Duration::from_millis(1), Duration::from_secs(2))
}

#[derive(Default)]
pub(crate) struct Intervals {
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

    /// Opens an interval, unless one is open. If the last was too short for the latest ones to
    /// span a `deadline`, that one is moved up to `now` and goes on, so no time is forgotten.
    pub fn resume(&mut self, now: Time, deadline: Duration) {
        if self.open_since.is_none() {
            let least = deadline / MOST_INTERVALS as u32;
            let short = self.past.pop_back_if(|it| length(it) < least);
            self.open_since = Some(now - short.as_ref().map_or(Duration::ZERO, length));
        }
    }

    pub fn is_open(&self) -> bool {
        self.open_since.is_some()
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

pub(crate) fn overlap(one: &Range<Time>, other: &Range<Time>) -> Range<Time> {
    one.start.max(other.start)..one.end.min(other.end)
}

pub(crate) fn length(interval: &Range<Time>) -> Duration {
    interval.end - interval.start
}
