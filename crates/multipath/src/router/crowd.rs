//! Paces what is done for messages that one rank sends to all the others, or they to it.
//!
//! That rank is slow to answer because they are many, and cannot be told from one that is cut off. A search makes twenty
//! flows of one, so thousands together would keep it silent for good. As in RTCP (RFC 3550, section 6.2), every wait
//! therefore grows with the job, and what all of them send that rank in a second does not.
//!
//! The checks and receipts for such a message are as many, and so are *crowded* too.

use std::time::Duration;

use super::Router;
use crate::Carrier;
use crate::message::Routed;

/// What a rank is given for each of the others' messages, before they take a second path.
const TIME_A_MESSAGE: Duration = Duration::from_micros(25);
/// The time from one rank's turn to search until the next one's.
const SEARCH_TURN: Duration = Duration::from_millis(16);

impl<C: Carrier> Router<C> {
    /// How many messages like this one may meet at one rank, or 0 if few do.
    pub(super) fn crowd_of(&self, message: &Routed) -> u32 {
        if message.is_crowded { self.map.ranks().size() } else { 0 }
    }

    /// How long its latest copy is left alone, if it has so many.
    pub(super) fn copy_interval(&self, message: &Routed, copies: usize) -> Duration {
        TIME_A_MESSAGE * self.crowd_of(message) * (1 << (copies.clamp(1, 8) - 1))
    }

    /// How long its paths must be silent before it begins a search. Ranks take turns, by their distance from the other end.
    pub(super) fn search_delay(&self, message: &Routed) -> Duration {
        let (size, id) = (self.map.ranks().size(), message.id);
        SEARCH_TURN * ((size + id.from - id.to) % size).min(self.crowd_of(message))
    }

    /// The length of a round, in a search that is only for crowded messages: a turn for every rank.
    pub(super) fn crowded_round(&self) -> Duration {
        SEARCH_TURN * self.map.ranks().size()
    }
}
