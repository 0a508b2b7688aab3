//! Inputs that the processor cannot lend, and that the server's other ranks read where they lie.
//!
//! An *offer* tells a peer once where its slices are. A reader that cannot find one asks for it as a piece.
//!
//! An input on a device is a copy that the caller never takes back. It lives as long as the offer's own
//! body, which its reader has borrowed and holds. The only other offers are a scale model's, whose
//! inputs take no memory.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use graywire_plan::{FlowClass, Input, Member, Task};
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::buffers::Buffers;
use crate::neighbours::Neighbours;

/// A scale model stages an input that has less than this for a peer.
pub(crate) const LEAST_OFFERED_BYTES: usize = 8 << 10;

/// Takes out of `tasks` those that would stage the input at `base` for a peer that `takes` so many
/// bytes as an offer, and returns each peer's.
///
/// A peer is offered all its slices or none. It feeds them in order, so a single one that was
/// staged would make the rest wait for this process to run.
pub(crate) fn offer(
    tasks: &mut Vec<Task>,
    (base, is_on_device): (usize, bool),
    element_bytes: usize,
    takes: impl Fn(Member, usize) -> bool,
) -> BTreeMap<Member, Offer> {
    let mut totals = BTreeMap::<Member, usize>::new();
    for (peer, elements) in tasks.iter().filter_map(staging) {
        *totals.entry(peer).or_default() += elements.len() * element_bytes;
    }
    let takers = totals.into_iter().filter(|&(peer, bytes)| takes(peer, bytes));
    let empty = |(peer, _)| (peer, Offer { is_on_device, slices: Vec::new() });
    let mut offers: BTreeMap<_, _> = takers.map(empty).collect();
    tasks.retain(|task| {
        let Some((peer, elements)) = staging(task) else { return true };
        let Some(offer) = offers.get_mut(&peer) else { return true };
        let address = base + elements.start * element_bytes;
        offer.slices.push((task.tag, address as u64, elements.len() * element_bytes));
        false
    });
    offers
}

/// What offers give as the address of an input's first byte.
pub(crate) fn base_of(buffers: &dyn Buffers) -> usize {
    if buffers.device().is_some() { 0 } else { buffers.input().as_ptr().addr() }
}

/// The peer and the elements, if all that `task` does is stage some input for one peer.
fn staging(task: &Task) -> Option<(Member, Range<usize>)> {
    match (&task.inputs[..], &task.to[..], task.pace, task.keep) {
        (&[Input::Own(first)], &[peer], FlowClass::Stage, None) => {
            Some((peer, first..first + task.elements))
        }
        _ => None,
    }
}

/// One collective's slices for one peer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// Its slices' addresses are then offsets in the input.
    pub is_on_device: bool,
    /// The tag of the piece that each stands for, its address, and its length in bytes.
    pub slices: Vec<(u32, u64, usize)>,
}

/// A slice that could not be read: its tag, address and length, as its offer gave them.
pub(crate) type Unread = (u32, u64, usize);

/// A slice of a peer's input.
#[derive(Clone)]
pub struct Offered {
    pub(crate) address: u64,
    pub(crate) hold: Hold,
}

/// The way to an offered input.
#[derive(Clone)]
pub(crate) enum Hold {
    Model(Rank),
    Offer(Arc<Bytes>),
}

impl Offered {
    /// Fills `out` from a scale model, and says whether it could.
    pub fn fetch(&self, neighbours: &dyn Neighbours, out: &mut [u8]) -> bool {
        let Hold::Model(owner) = self.hold else { return false };
        neighbours.read(owner, self.address, out)
    }

    /// If the input is on a device: the block that it is attached to, and the slice's offset in it.
    pub fn on_device(&self) -> Option<(&[u8], usize)> {
        let Hold::Offer(body) = &self.hold else { return None };
        Some((body, self.address as usize))
    }
}
