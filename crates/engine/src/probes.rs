//! The probes by which ranks find that they all wait for each other's windows. A cycle may pass through several
//! communicators, so they are kept for the whole rank.

use std::collections::{BTreeMap, VecDeque};

use graywire_wire::Rank;

use crate::message::StreamMessage;

#[derive(Clone, Copy)]
pub(crate) struct Probe {
    pub origin: Rank,
    pub number: u64,
}

#[derive(Default)]
pub(crate) struct Probes {
    sent: u64,
    /// The number of each other rank's latest probe.
    latest: BTreeMap<Rank, u64>,
    arrived: VecDeque<Probe>,
}

impl Probes {
    /// A new probe of this rank's.
    pub fn begin(&mut self, me: Rank) -> Probe {
        self.sent += 1;
        Probe { origin: me, number: self.sent }
    }

    pub fn add(&mut self, probe: Probe) {
        self.arrived.push_back(probe);
    }

    /// The next that has come back to `me`, or that has yet to be passed on, in a job of so many `ranks`.
    pub fn poll(&mut self, me: Rank, ranks: u32) -> Option<Probe> {
        while let Some(probe @ Probe { origin, number }) = self.arrived.pop_front() {
            if origin == me {
                return Some(probe);
            }
            if origin < ranks && self.latest.get(&origin) < Some(&number) {
                self.latest.insert(origin, number);
                return Some(probe);
            }
        }
        None
    }

    /// The new process numbers its probes afresh.
    pub fn handle_replacement(&mut self, rank: Rank) {
        self.latest.remove(&rank);
    }
}

impl From<Probe> for StreamMessage {
    fn from(Probe { origin, number }: Probe) -> Self {
        Self::Probe { origin, number }
    }
}
