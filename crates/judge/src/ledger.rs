//! A history, sorted by collective and rank.

use std::collections::BTreeMap;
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
}

impl<'a> Part<'a> {
    pub fn outcome(&self) -> Option<&'a Outcome> {
        self.returned.map(|(_, outcome)| outcome)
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
    /// Entries that repeat another, or follow no call.
    pub strays: Vec<&'a Entry>,
}

impl<'a> Ledger<'a> {
    pub fn new(entries: &'a [Entry]) -> Self {
        let mut ledger = Self::default();
        let mut parts = BTreeMap::new();
        for entry in entries {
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
            };
            let key = (problem.id, entry.rank, entry.incarnation);
            if entry.rank >= problem.ranks || parts.insert(key, part).is_some() {
                ledger.strays.push(entry);
            }
        }
        for entry in entries {
            let (Act::Returned { id, .. } | Act::Inspected { id, .. } | Act::Compared { id, .. }) =
                entry.act
            else {
                continue;
            };
            let part = parts.get_mut(&(id, entry.rank, entry.incarnation));
            let is_first = part.is_some_and(|part| match &entry.act {
                Act::Returned { outcome, .. } => {
                    part.returned.replace((entry.at, outcome)).is_none()
                }
                Act::Inspected { inspection, .. } => part.inspection.replace(*inspection).is_none(),
                Act::Compared { intact, .. } => part.intact.replace(*intact).is_none(),
                Act::Called { .. } => false,
            });
            if !is_first {
                ledger.strays.push(entry);
            }
        }
        for ((id, ..), part) in parts {
            ledger.collectives.entry(id).or_default().push(part);
        }
        ledger
    }
}
