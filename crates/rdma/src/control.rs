//! What the two ends of a queue pair say to each other in frames, which authenticate it.
//!
//! Each message may come late, twice or never. So it bears the queue pair's name, and counts are
//! totals. A message is a packet's head, whose first byte no head of the multipath layer's has.

use graywire_multipath::{CARRIERS_OWN_HEAD, HEAD_BYTES, Packet};
use graywire_topology::EndpointId;
use serde::{Deserialize, Serialize};

use crate::Address;

/// A random number, which both ends know a queue pair by.
pub(crate) type Name = u64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Control {
    pub from: EndpointId,
    pub name: Name,
    pub says: Says,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Says {
    /// The sender has made this queue pair, in place of any that it had.
    Offer(Address),
    /// The sender has waited long for its segment of this number.
    Query(u64),
    /// The sender has given the queue pair up.
    Abandoned,
    /// The receiver has connected a queue pair, which expects this PSN, and has posted its slots.
    Accept(Address, u32),
    /// The receiver has `taken` so many segments, and has posted a slot in place of each. It may
    /// also answer a query, after looking at its completions.
    Receipt { taken: u64, answers: Option<u64> },
    /// The receiver has no such queue pair.
    Closed,
}

impl Says {
    /// Whether it would make completions that have not been read yet look like a stall.
    pub fn tells_of_a_stall(self) -> bool {
        matches!(self, Self::Query(_) | Self::Receipt { answers: Some(_), .. })
    }
}

impl Control {
    pub fn encode(&self) -> Packet {
        let mut head = [0; HEAD_BYTES];
        head[0] = CARRIERS_OWN_HEAD;
        let is_whole = postcard::to_slice(self, &mut head[1..]).is_ok();
        debug_assert!(is_whole);
        Packet { head, body: Default::default() }
    }

    pub fn is_one(packet: &Packet) -> bool {
        packet.head[0] == CARRIERS_OWN_HEAD
    }

    pub fn decode(packet: &Packet) -> Option<Self> {
        postcard::from_bytes(&packet.head[1..]).ok()
    }
}

#[test]
fn the_longest_message_fits_in_a_head() {
    let address = Address { gid: [0xff; 16], lid: u16::MAX, number: u32::MAX, mtu: u8::MAX };
    let control = Control { from: u32::MAX, name: u64::MAX, says: Says::Accept(address, u32::MAX) };
    assert_eq!(Control::decode(&control.encode()), Some(control));
}
