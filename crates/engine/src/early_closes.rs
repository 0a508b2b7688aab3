//! The closes of a large recovery that peers have told this rank before the log has.
//!
//! Only the log tells of replacements. Thousands that took a close before they had read those would
//! begin the next epoch with different rosters, and so have to end that too. No call waits for such
//! a close, so it is taken, and flooded, only if the log does not end its epoch soon.

use graywire_wire::{Rank, Time};

use crate::entry::LogEntry;
use crate::group::store_patience;

/// Each with when it is due, and who told it.
#[derive(Default)]
pub(crate) struct EarlyCloses(Vec<(Time, Rank, LogEntry)>);

impl EarlyCloses {
    pub fn add(&mut self, now: Time, from: Rank, close: LogEntry) {
        self.0.push((now + store_patience(None), from, close));
    }

    pub fn take_due(&mut self, now: Time) -> impl Iterator<Item = (Rank, LogEntry)> {
        self.0.extract_if(.., move |it| it.0 <= now).map(|it| (it.1, it.2))
    }

    pub fn next_wake(&self) -> Time {
        self.0.iter().map(|it| it.0).min().unwrap_or(Time::NEVER)
    }
}
