//! The control protocol's format. A datagram is an authentication tag and then a [`Packet`]. An answer repeats
//! its question's nonce, so an old one is never taken for news, and the two directions are tagged apart.
//!
//! An order must also bear the endpoint's *ticket*, which is random and changes with each order, so a recorded
//! one is never obeyed again. To an order without it, the endpoint answers with the ticket and no parts.

use graywire_wire::Key;
use serde::{Deserialize, Serialize};

/// With its headers, a part fits the least MTU that IPv6 allows.
pub const PART_BYTES: usize = 1150;
pub const MAX_BYTES: usize = PART_BYTES + 64;

pub const QUESTION: &str = "control question";
pub const ANSWER: &str = "control answer";

#[derive(Serialize, Deserialize)]
pub struct Packet<'a> {
    pub nonce: u64,
    pub ticket: u64,
    pub part: u16,
    pub parts: u16,
    pub body: &'a [u8],
}

impl<'a> Packet<'a> {
    pub fn seal(&self, key: Key, purpose: &str) -> Vec<u8> {
        let bytes = postcard::to_allocvec(self).unwrap_or_default();
        [&key.tag(purpose, &[&bytes]).to_le_bytes()[..], &bytes].concat()
    }

    pub fn open(datagram: &'a [u8], key: Key, purpose: &str) -> Option<Self> {
        let (tag, bytes) = datagram.split_first_chunk()?;
        let is_authentic = u64::from_le_bytes(*tag) == key.tag(purpose, &[bytes]);
        is_authentic.then(|| postcard::from_bytes(bytes).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_only_intact_under_its_own_key_and_direction() {
        let (key, body) = (Key([1; 16]), &[7; PART_BYTES]);
        let packet =
            Packet { nonce: u64::MAX, ticket: u64::MAX, part: u16::MAX, parts: u16::MAX, body };
        let datagram = packet.seal(key, QUESTION);
        assert!(datagram.len() <= MAX_BYTES && Packet::open(&datagram, key, QUESTION).is_some());
        assert!(Packet::open(&datagram, key, ANSWER).is_none());
        assert!(Packet::open(&datagram, Key([2; 16]), QUESTION).is_none());
        for at in 0..datagram.len() {
            let mut bent = datagram.clone();
            bent[at] ^= 1;
            assert!(Packet::open(&bent, key, QUESTION).is_none());
            assert!(Packet::open(&datagram[..at], key, QUESTION).is_none());
        }
    }
}
