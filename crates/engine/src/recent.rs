//! The records that this rank has written of late, for a store that may have lost them.

use std::time::Duration;

use graywire_wire::Time;

use crate::entry::{LogEntry, LogRecord};

/// Each with until when it could still matter to a call.
#[derive(Default)]
pub(crate) struct Recent(Vec<(Time, LogEntry)>);

impl Recent {
    pub fn add(&mut self, now: Time, deadline: Duration, entry: LogEntry) {
        self.0.retain(|it| it.0 >= now && !supersedes(&entry, &it.1));
        self.0.push((now + deadline, entry));
    }

    pub fn take(&mut self, now: Time) -> impl Iterator<Item = LogEntry> {
        self.0.drain(..).filter(move |it| it.0 >= now).map(|it| it.1)
    }
}

/// Of each communicator, only the latest close matters, and what has been written since.
fn supersedes(later: &LogEntry, earlier: &LogEntry) -> bool {
    let place = |entry: &LogEntry| match *entry {
        LogEntry::LogRecord { group, epoch, ref log_record, .. } => {
            Some((group, epoch, matches!(log_record, LogRecord::Close(_))))
        }
        _ => None,
    };
    place(later).zip(place(earlier)).is_some_and(|((group, epoch, is_close), earlier)| {
        let was_close = earlier.2;
        group == earlier.0
            && if is_close { epoch >= earlier.1 } else { epoch > earlier.1 && !was_close }
    })
}
