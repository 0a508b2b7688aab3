//! The engine's side of the job's log: entries come from the store, or from a peer if that is too slow.

use bytes::Bytes;
use graywire_wire::{Audience, Rank, Time};

use super::Engine;
use crate::entry::{LogEntry, LogRecord};
use crate::group::{Group, store_patience};
use crate::message::{Hurry, Purpose};
use crate::outcome::Instance;
use crate::relays::Relays;
use crate::{Append, GroupId};

impl Engine {
    /// Takes the next entry of the job's log. A forged one is ignored.
    ///
    /// No outcome depends on the store's memory: entries may be missing or repeated, and other ranks may have
    /// them in another order. But the job recovers only once every rank has had every entry that any has read.
    pub fn handle_entry(&mut self, now: Time, value: &[u8]) {
        self.effects.now = now;
        if let Some(mut entry) = self.open_entry(value) {
            self.unconfirmed.confirm(&entry);
            if self.large_recovery_of(&entry).is_some() {
                self.relayed.insert(entry.name());
            }
            if let LogEntry::LogRecord { log_record: LogRecord::Motion(motion), .. } = &mut entry {
                motion.arbiter.take_if(|it| Some(*it) != self.effects.store_instance);
            }
            self.apply(entry);
        }
    }

    /// Learns that the entries from now on come from this instance of the store. Outcomes do depend on that: it must
    /// be one process, which shows all ranks one log, and this rank must have had all that comes earlier in that log.
    ///
    /// A driver need not say. Two ranks or servers are then left in doubt if the first is lost in mid-commit.
    pub fn handle_store_instance(&mut self, instance: Instance) {
        if self.effects.store_instance.replace(instance).is_some_and(|it| it != instance) {
            // A call that is being settled cannot wait until the whole log has been given back.
            self.effects.entries.extend(self.recent.repeat(self.effects.now));
        }
    }

    /// The next entry for the log. The driver must retry it until the store has it.
    pub fn poll_append(&mut self) -> Option<Append> {
        let entry = self.effects.entries.pop_front()?;
        let mut append = entry.seal(&self.config.key);
        // Only its members can open a communicator, so the store need tell nobody else.
        if audience(&entry) != GroupId::WORLD
            && let Some(group) = self.groups.fetch(audience(&entry), &mut self.effects)
            && let Some(members) = Audience::of(&Vec::from_iter(group.ranks()))
        {
            append.key.insert_str(0, &members.to_string());
        }
        let patience = store_patience(Some(self.self_test.deadline()).filter(|it| !it.is_zero()));
        // The deciders have had this at once, and may close before they have read what led to it.
        if let LogEntry::LogRecord { log_record: LogRecord::Known { .. }, .. } = entry {
            self.unconfirmed.hurry_reports(self.effects.now);
        }
        match entry {
            LogEntry::Exited { .. } => self.unconfirmed.add(self.effects.now, patience, entry),
            // Only the store can rule on it.
            LogEntry::LogRecord { log_record: LogRecord::Motion(_), .. } => {}
            LogEntry::LogRecord { .. } => {
                self.recent.add(self.effects.now, self.self_test.deadline(), entry.clone());
                self.unconfirmed.add(self.effects.now, patience / 2, entry)
            }
            // Nobody would listen to a process that the log has not announced.
            LogEntry::Replaced { .. } => {}
            // Its election tells those who must know.
            LogEntry::View(_) => {}
        }
        Some(append)
    }

    /// Takes the entries that peers have `told`, and passes on those of this rank's that are overdue.
    pub(super) fn bypass_store(&mut self, told: Vec<(Rank, Purpose, Option<Hurry>, Bytes)>) {
        let (now, mut news) = (self.effects.now, Vec::new());
        let is_open = |(_, close): &(_, LogEntry)| match *close {
            LogEntry::LogRecord { group, epoch, .. } => {
                self.groups.get(group).is_none_or(|it| it.epoch() <= epoch)
            }
            _ => false,
        };
        let due = self.early_closes.take_due(now).filter(is_open);
        let mut entries =
            Vec::from_iter(due.map(|(from, it)| (from, Purpose::Tell, None, Some(it))));
        for (from, purpose, hurry, value) in told {
            match self.open_entry(&value) {
                Some(it) if purpose == Purpose::Tell && self.may_await_log(&it) => {
                    self.early_closes.add(now, from, it)
                }
                entry => entries.push((from, purpose, hurry, entry)),
            }
        }
        for (from, purpose, hurry, entry) in entries {
            if let Some(close @ LogEntry::LogRecord { log_record: LogRecord::Close(_), .. }) =
                &entry
                && purpose == Purpose::Tell
            {
                self.unconfirmed.hold(close);
                news.push(close.clone());
            }
            match entry {
                Some(entry @ LogEntry::Exited { .. }) => {
                    news.push(entry.clone());
                    self.apply(entry)
                }
                Some(entry @ LogEntry::LogRecord { group: id, .. }) => {
                    let Some(group) = self.groups.fetch(id, &mut self.effects) else {
                        // It may be opened before the store is back.
                        if purpose == Purpose::Tell {
                            self.groups.record(entry);
                        }
                        continue;
                    };
                    if group.handle_told(from, purpose, hurry, &entry, &mut self.effects) {
                        self.effects.cancel(&mut self.links, id, group.epoch());
                    }
                }
                Some(LogEntry::Replaced { .. } | LogEntry::View(_)) | None => {}
            }
        }
        for entry in self.unconfirmed.take_overdue(self.effects.now) {
            let is_exit = matches!(entry, LogEntry::Exited { .. });
            if is_exit {
                self.apply(entry.clone());
            }
            let Some(group) = self.groups.fetch(audience(&entry), &mut self.effects) else {
                continue;
            };
            match is_exit {
                true => group.tell_all(&entry, &mut self.effects),
                false => group.handle_overdue(&entry, &mut self.effects),
            }
        }
        // This comes last, since what is sent in an epoch's name is cancelled at its end.
        for entry in news {
            if let Some(group) = self.groups.fetch(audience(&entry), &mut self.effects)
                && self.relayed.insert(entry.name())
            {
                group.relay(&entry, &mut self.effects);
            }
        }
    }

    /// The communicator of this entry, if that has relays and the entry is a recovery's close.
    fn large_recovery_of(&self, entry: &LogEntry) -> Option<&Group> {
        let LogEntry::LogRecord { group, log_record: LogRecord::Close(close), .. } = entry else {
            return None;
        };
        self.groups.get(*group).filter(|it| close.is_of_recovery() && Relays::are_needed(it.size()))
    }

    fn may_await_log(&self, entry: &LogEntry) -> bool {
        self.effects.store_silent_since.is_none()
            && self.large_recovery_of(entry).is_some_and(|it| !it.has_open_call())
    }

    fn open_entry(&self, value: &[u8]) -> Option<LogEntry> {
        LogEntry::open(value, &self.config.key, self.config.layout().size())
    }

    fn apply(&mut self, mut entry: LogEntry) {
        // A join that has been answered does not cover a replacement that is read after it.
        self.follow_joins();
        if let LogEntry::Replaced { rank, incarnation, started, .. } = &mut entry
            && (*rank, *incarnation) == (self.config.rank, self.config.incarnation)
            && *started != self.started
        {
            // The store had lost one of the two when the other came. Each makes way, as for a successor.
            *incarnation = incarnation.saturating_add(1);
        } else if let LogEntry::Replaced { rank, incarnation, .. } = entry
            && rank == self.config.rank
            && incarnation > self.config.incarnation
            && !self.is_superseded()
        {
            // It does nothing more, so its successor need not wait for it to exit.
            let (incarnation, votes) = (self.config.incarnation, Some(self.votes()));
            self.effects.entries.push_back(LogEntry::Exited {
                rank,
                incarnation,
                orderly: false,
                votes,
            });
        }
        let is_news = self.track_process(&entry);
        // Frames that were meant for this process's predecessor may still come.
        if let LogEntry::Replaced { rank, incarnation, started, .. } = entry
            && if rank == self.config.rank {
                incarnation < self.config.incarnation
            } else {
                is_news
            }
        {
            self.effects.tell_start(&mut self.links, self.config.map.endpoints_of(rank), started);
        }
        if !is_news {
            return;
        }
        if let LogEntry::Replaced { .. } = entry {
            // Only the log can bring a new process to the present epoch.
            self.effects.entries.extend(self.unconfirmed.take_held());
        }
        match entry {
            LogEntry::View(view) => {
                self.install(&view);
                return;
            }
            LogEntry::LogRecord { group, .. } => _ = self.groups.fetch(group, &mut self.effects),
            _ => self.groups.activate_held(),
        }
        for (&id, group) in &mut self.groups.active {
            let epoch = group.epoch();
            group.handle_entry(&entry, &mut self.effects);
            if group.epoch() != epoch {
                self.effects.cancel(&mut self.links, id, group.epoch());
            }
        }
        self.groups.record(entry);
    }

    /// Follows an exit or a replacement. `false` if the communicators must not read the entry, as if it is out of date.
    fn track_process(&mut self, entry: &LogEntry) -> bool {
        let (rank, incarnation, has_exited, is_news) = match *entry {
            LogEntry::Exited { rank, incarnation, votes, .. } => {
                (rank, incarnation, true, self.processes.read_exit(rank, incarnation, votes))
            }
            LogEntry::Replaced { rank, incarnation, started, ref predecessors } => {
                let is_news =
                    self.processes.read_replacement((rank, incarnation), started, predecessors);
                (rank, incarnation, false, is_news)
            }
            LogEntry::LogRecord { .. } | LogEntry::View(_) => return true,
        };
        self.review_processes();
        if !is_news {
            return false;
        }
        self.self_test.forget(self.effects.now, rank);
        self.effects.probes.handle_replacement(rank);
        match (rank == self.config.rank, has_exited) {
            (true, true) => {}
            (true, false) => {
                self.links.multipath.handle_replacement(self.effects.now, rank, incarnation)
            }
            (false, true) => self.effects.tell_exit(&mut self.links, rank, None),
            (false, false) => self.effects.tell_exit(&mut self.links, rank, Some(incarnation)),
        }
        true
    }
}

/// The communicator whose members are to hear of `entry`.
fn audience(entry: &LogEntry) -> GroupId {
    if let LogEntry::LogRecord { group, .. } = *entry { group } else { GroupId::WORLD }
}
