//! The records that this rank has written of late, for a store that may have lost them.

use std::time::Duration;

use graywire_wire::Time;

use crate::entry::{LogEntry, LogRecord};

#[derive(Default)]
pub(crate) struct Recent(Vec<Written>);

struct Written {
    entry: LogEntry,
    /// Until when it could still matter to a call.
    until: Time,
    /// How often the store has restarted since.
    restarts: u32,
}

impl Recent {
    pub fn add(&mut self, now: Time, deadline: Duration, entry: LogEntry) {
        if self.0.iter().all(|it| it.entry != entry) {
            self.0.retain(|it| it.until >= now && !supersedes(&entry, it));
            self.0.push(Written { entry, until: now + deadline, restarts: 0 });
        }
    }

    /// Those to write again, now that the store has restarted. Each backs off, or a store that keeps restarting would
    /// have the next entry wait behind ever more copies.
    pub fn repeat(&mut self, now: Time) -> impl Iterator<Item = LogEntry> {
        self.0.retain(|it| it.until >= now);
        self.0.iter_mut().filter_map(|it| {
            it.restarts += 1;
            it.restarts.is_power_of_two().then(|| it.entry.clone())
        })
    }
}

/// Of each communicator, only the latest close matters, and what has been written since. Evidence only grows, and
/// goes before a report that has had a second chance.
fn supersedes(later: &LogEntry, earlier: &Written) -> bool {
    let (
        LogEntry::LogRecord { group, epoch, log_record, .. },
        LogEntry::LogRecord { group: its_group, epoch: its_epoch, log_record: its_record, .. },
    ) = (later, &earlier.entry)
    else {
        return false;
    };
    group == its_group
        && match (log_record, its_record) {
            (LogRecord::Close(_), _) | (LogRecord::Known { .. }, LogRecord::Known { .. }) => {
                epoch >= its_epoch
            }
            (LogRecord::Known { .. }, LogRecord::Report(_)) if earlier.restarts > 1 => true,
            (_, LogRecord::Close(_)) => false,
            _ => epoch > its_epoch,
        }
}
