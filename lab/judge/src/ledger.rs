//! A history, sorted by collective and rank.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::{Act, CallId, Entry, Inspection, Outcome, Problem};

/// One rank's part in one collective.
#[derive(Debug)]
pub(crate) struct Part<'a> {
    pub rank: Rank,
    pub problem: &'a Problem,
    pub called: Time,
    pub deadline: Duration,
    pub returned: Option<(Time, &'a Outcome)>,
    pub inspection: Option<Inspection>,
    pub intact: Option<bool>,
    pub wait_for_core: Option<Duration>,
}

impl<'a> Part<'a> {
    pub fn outcome(&self) -> Option<&'a Outcome> {
        self.returned.map(|(_, outcome)| outcome)
    }

    pub fn returned_at(&self) -> Option<Time> {
        self.returned.map(|(at, _)| at)
    }

    pub fn is_ok(&self) -> bool {
        self.outcome() == Some(&Outcome::Ok)
    }

    pub fn is_failed(&self) -> bool {
        matches!(self.outcome(), Some(Outcome::Failed { .. }))
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self.outcome(), Some(Outcome::Fenced { .. }))
    }
}

#[derive(Debug, Default)]
pub(crate) struct Ledger<'a> {
    /// Never an empty list.
    pub collectives: BTreeMap<CallId, Vec<Part<'a>>>,
    /// Each attempt's last possible collective, by when it began. That is not the order of their
    /// steps, since a job that has lost all its ranks starts again.
    pub attempts: BTreeSet<(Time, CallId)>,
    /// Entries that repeat another, or follow no call.
    pub strays: Vec<&'a Entry>,
}

impl<'a> Ledger<'a> {
    pub fn new(entries: &'a [Entry]) -> Self {
        let mut ledger = Self::default();
        // Taken a process at a time, a long history's lookups stay in the cache.
        let process = |entry: &Entry| (entry.rank, entry.incarnation);
        let mut sorted = Vec::from_iter(entries);
        sorted.sort_by_key(|entry| process(entry));
        sorted.chunk_by(|a, b| process(a) == process(b)).for_each(|own| ledger.add_process(own));
        let firsts = ledger.collectives.keys().filter(|id| id.index == 0);
        let attempts =
            firsts.map(|&id| (ledger.attempt_began(id), CallId { index: u32::MAX, ..id }));
        ledger.attempts = attempts.collect();
        ledger
    }

    fn add_process(&mut self, entries: &[&'a Entry]) {
        let mut parts = BTreeMap::new();
        for &entry in entries {
            let Act::Called { problem, deadline } = &entry.act else {
                continue;
            };
            let part = Part {
                rank: entry.rank,
                problem,
                called: entry.at,
                deadline: *deadline,
                returned: None,
                inspection: None,
                intact: None,
                wait_for_core: None,
            };
            if entry.rank >= problem.ranks || parts.insert(problem.id, part).is_some() {
                self.strays.push(entry);
            }
        }
        for &entry in entries.iter().filter(|it| !matches!(it.act, Act::Called { .. })) {
            let part = parts.get_mut(&entry.act.id());
            let is_first = part.is_some_and(|part| match &entry.act {
                Act::Returned { outcome, .. } => {
                    part.returned.replace((entry.at, outcome)).is_none()
                }
                Act::Inspected { inspection, .. } => part.inspection.replace(*inspection).is_none(),
                Act::Compared { intact, .. } => part.intact.replace(*intact).is_none(),
                Act::Starved { wait, .. } => part.wait_for_core.replace(*wait).is_none(),
                Act::Called { .. } => false,
            });
            if !is_first {
                self.strays.push(entry);
            }
        }
        for (id, part) in parts {
            self.collectives.entry(id).or_default().push(part);
        }
    }

    /// The collectives of `last`'s attempt, up to that one.
    pub fn through(&self, last: CallId) -> impl Iterator<Item = &Vec<Part<'a>>> + Clone {
        self.collectives.range(CallId { index: 0, ..last }..=last).map(|(_, parts)| parts)
    }

    /// When any rank made the first call of `id`'s attempt.
    pub fn attempt_began(&self, id: CallId) -> Time {
        let calls = self.through(id).take(1).flatten();
        calls.map(|part| part.called).min().unwrap_or_default()
    }

    pub fn was_begun_by_all(&self, id: CallId) -> bool {
        self.through(id).next().is_some_and(|parts| last_call(parts).is_some())
    }

    /// The attempts before `id`'s, latest first, back to one that every rank took part in.
    pub fn attempts_since_all_called(&self, id: CallId) -> Vec<CallId> {
        let own = (self.attempt_began(id), CallId { index: 0, ..id });
        let mut attempts = Vec::new();
        for &(_, last) in self.attempts.range(..own).rev() {
            attempts.push(last);
            if self.was_begun_by_all(last) {
                break;
            }
        }
        attempts
    }
}

/// When the last rank made its call, if all did.
pub(crate) fn last_call(parts: &[Part<'_>]) -> Option<Time> {
    let all_called = parts.len() >= parts.first()?.problem.ranks as usize;
    parts.iter().map(|part| part.called).max().filter(|_| all_called)
}
