//! What the driver gives each peer, and what all peers share.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_wire::Key;

use super::notes::{Note, PeerId};
use super::port::Port;
use crate::{Cause, LendingNic};

/// What is agreed with a peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerConfig {
    /// How many NICs the peer has. Each is paired with the NIC of the same index here.
    pub rails: usize,
    /// The key of segments' tags, or `None` on a trusted fabric.
    pub key: Option<Key>,
    /// Whether buffers are granted before their messages are announced, and are filled by RDMA
    /// writes. It needs a trusted fabric.
    pub grants_early: bool,
    /// The traffic class of its queue pairs.
    pub class: u8,
    /// Sets of rails, as bits, in the order of their distance from the receiver's buffers. All other
    /// rails make a last set. Payload is shared among the nearest set that has a sound rail, and the
    /// next set is kept connected.
    pub nearest: [u64; 3],
}

/// Something for the driver to do about a peer.
#[derive(Debug)]
pub enum Output {
    /// Bring this note and its body to the peer's [`Rendezvous::handle_note`].
    Note(Note, Bytes),
    /// Tell the operator that queue pairs keep failing on this rail.
    Trouble(usize, Cause),
    /// A queue pair has stalled on this rail, which is a reason to probe it.
    Stall(usize),
}

/// What all peers share.
pub(super) struct Shared<N> {
    pub ports: Vec<Port<N>>,
    pub outputs: VecDeque<(PeerId, Output)>,
    seed: Key,
    draws: u64,
}

impl<N: LendingNic> Shared<N> {
    pub fn new(nics: Vec<N>, seed: Key) -> Self {
        let ports = nics.into_iter().take(u64::BITS as usize).enumerate().map(Port::new).collect();
        Self { ports, outputs: VecDeque::new(), seed, draws: 0 }
    }

    pub fn random(&mut self) -> u64 {
        self.draws += 1;
        self.seed.tag("rendezvous", &[&self.draws.to_le_bytes()])
    }
}
