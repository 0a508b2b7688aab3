//! Acknowledgements that wait a moment for a frame to travel with.
//!
//! A NIC of unknown rate belongs to a kernel, which charges microseconds for each datagram however
//! small. In a small collective every message is soon followed by one the other way, so holding its
//! acknowledgement until then halves the datagrams on the critical path. Nothing is held that the
//! sender may be waiting for: a repair, room in its window, or the end of a large message.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;

use crate::{Config, FlowId};

/// The longest wait. A sender allows for it before it probes.
pub(crate) const HOLD: Duration = Duration::from_micros(500);
/// Beyond this much unacknowledged, one more datagram is a small part of the cost.
const MAX_UNANSWERED_BYTES: usize = 16 << 10;

/// Whether the acknowledgement of this much may be held.
pub(crate) fn may_hold(config: &Config, bytes: usize) -> bool {
    config.rate.is_none() && bytes <= MAX_UNANSWERED_BYTES
}

#[derive(Default)]
pub(crate) struct Held {
    until: FxHashMap<FlowId, Time>,
    queue: BTreeSet<(Time, FlowId)>,
}

impl Held {
    pub fn hold(&mut self, now: Time, id: FlowId) {
        let until = *self.until.entry(id).or_insert(now + HOLD);
        self.queue.insert((until, id));
    }

    /// Says whether the flow had one held.
    pub fn release(&mut self, id: FlowId) -> bool {
        self.until.remove(&id).is_some_and(|until| self.queue.remove(&(until, id)))
    }

    /// Those that can go with a frame to `peer`.
    pub fn release_for(&mut self, peer: Rank) -> impl Iterator<Item = FlowId> {
        let flows = [true, false].map(|urgent| FlowId { peer, urgent });
        flows.into_iter().filter(|&id| !self.queue.is_empty() && self.release(id))
    }

    /// One that has waited long enough.
    pub fn overdue(&self, now: Time) -> Option<FlowId> {
        self.queue.first().filter(|&&(until, _)| until <= now).map(|&(_, id)| id)
    }

    pub fn next_wake(&self) -> Time {
        self.queue.first().map_or(Time::NEVER, |&(until, _)| until)
    }
}
