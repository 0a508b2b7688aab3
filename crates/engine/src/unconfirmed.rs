//! The entries that this rank has written or been told, and the store has yet to show it.

use std::time::Duration;

use graywire_wire::Time;

use crate::entry::{LogEntry, LogRecord};

#[derive(Default)]
pub(crate) struct Unconfirmed(Vec<(Time, String, LogEntry)>);

impl Unconfirmed {
    /// Notes an entry that is overdue after `patience`.
    pub fn add(&mut self, now: Time, patience: Duration, entry: LogEntry) {
        self.0.push((now + patience, entry.name(), entry));
    }

    /// Notes a close or a claim that has come from a peer, who may be lost before the store has it.
    pub fn hold(&mut self, entry: &LogEntry) {
        let name = entry.name();
        if self.0.iter().all(|it| it.1 != name) {
            self.0.push((Time::NEVER, name, entry.clone()));
        }
    }

    /// Gives each of those once.
    pub fn take_held(&mut self) -> impl Iterator<Item = LogEntry> {
        self.0.extract_if(.., |it| it.0 == Time::NEVER).map(|it| it.2)
    }

    /// Makes the reports of stalls overdue now.
    pub fn hurry_reports(&mut self, now: Time) {
        for (at, _, entry) in &mut self.0 {
            if let LogEntry::LogRecord { log_record: LogRecord::Report(_), .. } = entry {
                *at = now;
            }
        }
    }

    /// Takes an entry from the store, which stands for all of its name.
    pub fn confirm(&mut self, entry: &LogEntry) {
        if !self.0.is_empty() {
            let name = entry.name();
            self.0.retain(|it| it.1 != name);
        }
    }

    /// Gives each overdue entry once.
    pub fn take_overdue(&mut self, now: Time) -> Vec<LogEntry> {
        self.0.extract_if(.., |it| it.0 <= now).map(|it| it.2).collect()
    }

    pub fn next_wake(&self) -> Time {
        self.0.iter().map(|it| it.0).min().unwrap_or(Time::NEVER)
    }
}
