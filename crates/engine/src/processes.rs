//! Which process holds each rank, by the log, and the exits that the log has yet to be told of.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::effects::Effects;
use crate::entry::LogEntry;

/// How long a goodbye goes unreported. When a job ends, its ranks are gone by then, and the store is
/// spared an entry for each.
const GOODBYE_GRACE: Duration = Duration::from_millis(200);

/// How far a rank's history has got. Later stages are greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ProcessStage {
    pub incarnation: u32,
    pub has_exited: bool,
}

#[derive(Default)]
pub(crate) struct Processes {
    /// Only the ranks that the log has spoken of.
    stages: BTreeMap<Rank, ProcessStage>,
    /// Exits seen here, each with when to put it in the log and whether it was orderly.
    unreported: BTreeMap<(Rank, ProcessStage), (Time, bool)>,
}

impl Processes {
    pub fn stage_of(&self, rank: Rank) -> ProcessStage {
        self.stages.get(&rank).copied().unwrap_or_default()
    }

    /// Notes an exit that this rank has seen, and says whether the log has yet to tell of it.
    pub fn note_exit(&mut self, now: Time, rank: Rank, incarnation: u32, is_clean: bool) -> bool {
        let stage = ProcessStage { incarnation, has_exited: true };
        let is_news = stage > self.stage_of(rank);
        if is_news {
            let at = if is_clean { now + GOODBYE_GRACE } else { now };
            self.unreported.insert((rank, stage), (at, is_clean));
        }
        is_news
    }

    /// Follows the log. `false` if the entry is out of date, and must be ignored.
    pub fn read(&mut self, rank: Rank, stage: ProcessStage) -> bool {
        let is_news = stage > self.stage_of(rank);
        if is_news {
            self.stages.insert(rank, stage);
            self.unreported.retain(|&(other, seen), _| other != rank || seen > stage);
        }
        is_news
    }

    /// Puts the exits that are due in the log.
    pub fn report(&mut self, effects: &mut Effects) {
        let due = self.unreported.extract_if(.., |_, (at, _)| *at <= effects.now);
        let entry = |((rank, ProcessStage { incarnation, .. }), (_, orderly))| LogEntry::Exited {
            rank,
            incarnation,
            orderly,
        };
        effects.entries.extend(due.map(entry));
    }

    pub fn next_wake(&self) -> Time {
        self.unreported.values().map(|&(at, _)| at).min().unwrap_or(Time::NEVER)
    }
}
