//! Delayed acknowledgements (RFC 9000, section 13.2), which wait a moment for a frame to travel with.
//!
//! A kernel charges microseconds for each datagram however
//! small. In a collective most messages are soon followed by one the other way, so holding their
//! acknowledgements until then saves up to half the datagrams.
//!
//! Nobody waits for the acknowledgement of a small message, so that is simply held. A large one's may be
//! what opens its sender's window, and is held only while this NIC is busy: the rank that the others
//! wait for saves the most, and one that has run out of work keeps nobody waiting. Neither the news of a
//! loss nor the end of a message of several frames is ever held, unless that came as a train. A train
//! says whether its sender may be waiting.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;

use crate::FlowId;

/// A NIC is busy for this long after it has sent or received payload. A driver gives one time to all
/// that it does in a turn, so this only tells the next turn from the present one.
const LULL: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(crate) struct DelayedAcks {
    until: FxHashMap<FlowId, Time>,
    queue: BTreeSet<(Time, FlowId)>,
    /// Whether some sender may be waiting for one of them.
    is_awaited: bool,
    busy_until: Time,
}

impl DelayedAcks {
    pub fn hold(&mut self, until: Time, id: FlowId, is_awaited: bool) {
        self.is_awaited = is_awaited || self.is_awaited && !self.queue.is_empty();
        let until = *self.until.entry(id).or_insert(until);
        self.queue.insert((until, id));
    }

    /// Learns that the NIC has sent or received a segment.
    pub fn handle_segment(&mut self, now: Time) {
        self.busy_until = now + LULL;
    }

    /// Says whether the flow had one held.
    pub fn release(&mut self, id: FlowId) -> bool {
        self.until.remove(&id).is_some_and(|until| self.queue.remove(&(until, id)))
    }

    /// One that must go now. `next` is the peer that a segment is about to be sent to, if any.
    pub fn due(&self, now: Time, next: Option<Rank>) -> Option<FlowId> {
        let &(until, oldest) = self.queue.first()?;
        match next {
            _ if until <= now => Some(oldest),
            Some(peer) => {
                let flows = [true, false].map(|urgent| FlowId { peer, urgent });
                flows.into_iter().find(|id| self.until.contains_key(id))
            }
            None => (self.next_wake() <= now).then_some(oldest),
        }
    }

    /// When one must go if no segment is sent or received before.
    pub fn next_wake(&self) -> Time {
        let idle_at = if self.is_awaited { self.busy_until } else { Time::NEVER };
        self.queue.first().map_or(Time::NEVER, |&(until, _)| until.min(idle_at))
    }
}
