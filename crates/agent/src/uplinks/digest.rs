//! A set of destinations that fits in a query, as a Bloom filter.
//!
//! A false member only keeps traffic off a healthy uplink for a second. With 32 destinations in it,
//! that befalls one other in 1,400.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::linux::routes::Destination;

const WORDS: usize = 32;
const HASHES: usize = 3;

/// Destinations, with a few others. Tables are left out, since each router numbers its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u32; WORDS]);

impl Digest {
    pub(super) fn insert(&mut self, destination: Destination) {
        bits(destination).for_each(|(word, bit)| self.0[word] |= bit);
    }

    pub(super) fn contains(&self, destination: Destination) -> bool {
        bits(destination).all(|(word, bit)| self.0[word] & bit != 0)
    }
}

fn bits((_, address, length): Destination) -> impl Iterator<Item = (usize, u32)> {
    let octets = match address {
        Some(IpAddr::V4(it)) => it.to_ipv6_mapped().octets(),
        Some(IpAddr::V6(it)) => it.octets(),
        None => [0; 16],
    };
    let hash = *blake3::Hasher::new().update(&octets).update(&[length]).finalize().as_bytes();
    (0..HASHES).map(move |at| (usize::from(hash[2 * at]) % WORDS, 1 << (hash[2 * at + 1] % 32)))
}
