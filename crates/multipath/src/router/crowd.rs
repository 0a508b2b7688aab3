//! Paces what is done for messages that one rank sends to all the others, or they to it.
//!
//! That rank is slow to answer because they are many, and cannot be told from one that is cut off. A search makes twenty
//! flows of one, so thousands together would keep it silent for good. As in RTCP (RFC 3550, section 6.2), every wait
//! therefore grows with the job, and what all of them send that rank in a second does not.
//!
//! The checks and receipts for such a message are as many, and so are *crowded* too.
//!
//! Only a few ranks send to all. Once nearly all have had a message, its sender is not what holds up the rest, and its
//! searches for them wait for no turn.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::Rank;

use super::{Outstanding, Router};
use crate::message::Routed;
use crate::{Carrier, Class};

/// What a rank is given for each of the others' messages, before they take a second path.
const TIME_A_MESSAGE: Duration = Duration::from_micros(25);
/// The time from one rank's turn to search until the next one's.
const SEARCH_TURN: Duration = Duration::from_millis(16);
/// The most servers that a sender to all searches for out of turn.
const MOST_STRAGGLERS: usize = 4;

/// This rank's crowded messages, since it last had none on their way.
#[derive(Default)]
pub(super) struct Broadcast {
    receivers: BTreeSet<Rank>,
    /// The servers that have yet to get theirs, if most of the job were sent one and these are few.
    stragglers: BTreeSet<u32>,
}

impl Broadcast {
    pub fn add(&mut self, to: Rank) {
        self.receivers.insert(to);
    }
}

impl<C: Carrier> Router<C> {
    /// Finds the stragglers.
    pub(super) fn review_broadcast(&mut self) {
        let (Broadcast { receivers, stragglers }, ranks) = (&mut self.broadcast, self.map.ranks());
        if receivers.is_empty() {
            return;
        }
        stragglers.clear();
        let is_waiting =
            |it: &&Outstanding| matches!(it.class, Class::Crowded(_)) && !it.is_delivered;
        for it in self.outstanding.values().filter(is_waiting) {
            stragglers.insert(ranks.server_of(it.message.id.to));
            if 2 * receivers.len() <= ranks.size() as usize || stragglers.len() > MOST_STRAGGLERS {
                return stragglers.clear();
            }
        }
        if stragglers.is_empty() {
            receivers.clear();
        }
    }

    /// Whether its server is one of the last to get what this rank has sent to all.
    pub(super) fn is_straggler(&self, rank: Rank) -> bool {
        self.broadcast.stragglers.contains(&self.map.ranks().server_of(rank))
    }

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
        let crowd = if self.is_straggler(id.to) { 0 } else { self.crowd_of(message) };
        SEARCH_TURN * ((size + id.from - id.to) % size).min(crowd)
    }

    /// The length of a round, in a search that is only for crowded messages: a turn for every rank.
    pub(super) fn crowded_round(&self) -> Duration {
        SEARCH_TURN * self.map.ranks().size()
    }
}
