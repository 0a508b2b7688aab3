//! What a short call does without, where the processor is the limit.
//!
//! A kernel charges as much for a packet as for tens of kilobytes, and more for waking a thread. See
//! `journal/short-calls.md`.

use crate::cut::Sizes;
use crate::{Collective, Shape};

/// A thread is worth waking for so many pieces of a member's traffic.
const LEAST_SHARE_PIECES: usize = 8;
/// Beyond so many pieces, to sum and send everything twice costs more than the hop saves.
const MOST_EXCHANGED_PIECES: usize = 3;
/// A broadcast's root sends up to so many pieces itself, sooner than have others pass them on.
const MOST_FANNED_PIECES: usize = 2;

#[derive(Clone, Copy)]
pub(crate) struct Thrift {
    pub sizes: Sizes,
    pub servers: usize,
    pub members: usize,
    pub channels: usize,
    pub spares_threads: bool,
    /// It does not if the schedule was chosen by hand, or if cuts must follow the servers' bandwidths.
    pub spares_messages: bool,
}

impl Thrift {
    /// The most shares that a call is dealt into.
    pub fn shares(self, shape: &Shape) -> usize {
        match shape.collective {
            Collective::AllReduce => self.shares_for(shape.elements.saturating_mul(2)),
            Collective::Reduce(_) | Collective::Broadcast(_) => self.shares_for(shape.elements),
            // Members know only their own lengths, so each pair of them decides for itself.
            Collective::AllToAll { .. } => usize::MAX,
            _ => self.shares_of_block(shape.elements),
        }
    }

    /// The same for a call that has so many `elements` for each member.
    pub fn shares_of_block(self, elements: usize) -> usize {
        self.shares_for(elements.saturating_mul(self.members))
    }

    fn shares_for(self, elements: usize) -> usize {
        match self.spares_threads {
            true => elements / self.channels / self.sizes.usual / LEAST_SHARE_PIECES,
            false => usize::MAX,
        }
    }

    /// The sizes to cut by. The form of the trees must not follow these, since it orders the sums.
    pub fn sizes(self) -> Sizes {
        let factor = if self.spares_messages { 2 } else { 1 };
        Sizes { small: factor * self.sizes.small, ..self.sizes }
    }

    /// The same for a broadcast. One that is `small` is one piece, which its root sends to all.
    pub fn broadcast_sizes(self, shape: &Shape) -> Sizes {
        let sent = shape.elements.saturating_mul(self.servers - 1);
        let is_fanned = self.servers > 2 && sent <= MOST_FANNED_PIECES * self.sizes.usual;
        match self.spares_messages && is_fanned {
            true => Sizes { small: self.sizes.usual, ..self.sizes },
            false => self.sizes(),
        }
    }

    /// Whether an all-reduce is an [exchange](crate::exchange).
    pub fn exchanges(self, shape: &Shape) -> bool {
        self.spares_messages
            && self.servers == 2
            && shape.elements <= MOST_EXCHANGED_PIECES * self.sizes.usual
    }
}
