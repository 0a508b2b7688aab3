//! Reads the entries of the job's log that concern one communicator.

use super::Group;
use crate::effects::Effects;
use crate::entry::{Close, FaultReport, LogEntry, LogRecord};
use crate::outcome::{Evidence, Fact, Start};

impl Group {
    /// Takes an entry from the store.
    pub fn handle_entry(&mut self, entry: &LogEntry, effects: &mut Effects) {
        self.read(entry, true, effects);
    }

    /// Ends the first epoch of a communicator that is opened after the job has taken in replacements.
    /// It began with processes that are long gone, so too few deciders may be left to end it.
    /// Every member does so by itself, and the log must be given the close that this returns.
    pub fn skip_past_replacements(&mut self, effects: &mut Effects) -> Option<LogEntry> {
        let ledger = self.participant.ledger();
        let has_newcomer = (0..self.size()).any(|it| ledger.is_newcomer(it));
        (self.epoch.number == 0 && has_newcomer && self.start().is_none()).then(|| {
            let entry = self.membership.entry(0, LogRecord::Close(self.closing()));
            self.read(&entry, false, effects);
            entry
        })
    }

    /// Takes an entry, in whatever order they come, and however often.
    pub(super) fn read(&mut self, entry: &LogEntry, is_logged: bool, effects: &mut Effects) {
        if self.is_by_former_job(entry) {
            return;
        }
        if self.must_postpone(entry) {
            return self.postponed_entries.push((entry.clone(), is_logged));
        }
        self.heed_bar(effects);
        if let LogEntry::LogRecord { group, log_record, .. } = entry
            && let Some(start) = log_record.start().filter(|_| *group == self.membership.id)
        {
            self.participant.handle_start(start);
            self.follow_outcome(effects);
        }
        let (number, roster) = (self.epoch.number, self.participant.ledger().roster());
        let member_of = |rank| self.membership.member_of(rank);
        let mut close = None;
        let fact = match *entry {
            LogEntry::Exited { rank, .. } | LogEntry::Replaced { rank, .. }
                if member_of(rank).is_none() =>
            {
                return;
            }
            LogEntry::View(_) => return,
            LogEntry::Exited { rank, .. } => member_of(rank).map(Fact::Exited),
            LogEntry::Replaced { rank, incarnation, started, .. } => {
                member_of(rank).map(|member| Fact::Replaced { member, incarnation, started })
            }
            LogEntry::LogRecord { group, epoch, .. }
                if group != self.membership.id || epoch < number =>
            {
                return;
            }
            // This epoch's close is late or lost, so it may have to be closed again.
            LogEntry::LogRecord { epoch, .. } if epoch > number => {
                self.premature_entries.push((entry.clone(), is_logged));
                self.participant.handle_fact(Fact::Known(number, Evidence::trouble(roster)));
                return self.observe(effects.now);
            }
            LogEntry::LogRecord { by, ref log_record, .. } => match *log_record {
                LogRecord::Known { evidence, start, .. } => {
                    self.epoch.start = self.epoch.start.or(start);
                    if let Some(by) = member_of(by).filter(|_| is_logged) {
                        self.epoch.termination.read(effects.now, by, roster, evidence);
                    }
                    // A join that will never commit leaves nothing for a close to add.
                    // If it has committed, the writer has another roster, and its own idea of the cause.
                    let is_joined = self.start().is_some();
                    Some(match evidence.limit == 0 && is_logged && !is_joined {
                        true => Fact::Closed(number, evidence),
                        false => Fact::Known(number, evidence),
                    })
                }
                LogRecord::Close(ref it) => {
                    close = Some(it.clone());
                    Some(Fact::Closed(number, it.evidence))
                }
                LogRecord::Motion(motion) => is_logged.then_some(Fact::Moved(number, motion)),
                LogRecord::ReportCall { .. } | LogRecord::Report(_) => None,
            },
        };
        self.read_for_streams(entry, effects);
        if is_logged {
            self.epoch.diagnosis.heard_at = effects.now;
        }
        self.epoch.diagnosis.read(effects.now, entry, is_logged, &self.membership);
        let Some(fact) = fact else { return };
        if matches!(fact, Fact::Closed(..))
            && self.participant.has_cast_ballot()
            && self.is_by_predecessor(entry)
        {
            // The join may have committed, and those who have heard of that would stay behind.
            self.participant.freeze(u64::MAX);
            self.write_evidence(effects);
        }
        let (own, start) = (self.closing(), self.start());
        let has_withdrawn = matches!(fact, Fact::Closed(_, it) if it.limit == 0)
            && self.spare_next_epoch(effects.now);
        self.participant.handle_fact(fact);
        if self.participant.ledger().epoch() != number {
            let evidence = if let Fact::Closed(_, it) = fact { it } else { own.evidence };
            let close = close.unwrap_or(Close { evidence, ..own });
            if let Fact::Replaced { .. } = fact {
                // Every member has been replaced, but one that has read another order may not think so.
                self.context(effects).append(LogRecord::Close(close.clone()));
            }
            self.causes.add(close);
            start.into_iter().for_each(|it| self.note_start(it));
        } else if has_withdrawn {
            self.freeze(FaultReport::Withdrew, effects);
        } else if let Fact::Replaced { member, .. } = fact {
            self.await_neighbours(member, effects.now);
        }
        self.follow_outcome(effects);
        self.observe(effects.now);
    }

    /// Learns that a join has committed, which its epoch's close may not have said.
    pub(super) fn note_start(&mut self, start: Start) {
        self.causes.note_start(start, self.membership.culprit(self.membership.rank_of(0)));
    }

    /// Reads again entries that had to wait for another epoch.
    pub(super) fn read_again(&mut self, entries: Vec<(LogEntry, bool)>, effects: &mut Effects) {
        for (entry, is_logged) in entries {
            self.read(&entry, is_logged, effects);
        }
    }
}
