//! Single-copy transfer within a server, as MPI libraries do with Linux's cross-memory attach (CMA). It
//! differs in that the owner may take its buffer back without waiting for the reader.
//!
//! The alternative, *staging*, writes every byte to shared memory and reads it back, and makes each
//! channel wait for all of the server's ranks to be running. An *offer* tells a peer once where its
//! slices are, and it fetches each into its own cache just before reducing it.
//!
//! The owner may fail the call and hand the buffer back at any moment, without waiting for a reader that may be
//! paused. So it keeps a *lease*: a 64-bit word that holds a secret for just as long as the input is intact. A
//! reader looks at the word after each fetch, and uses nothing unless the secret is there.
//!
//! A reader that finds no secret, or that the kernel has stopped letting read, asks for the slice as a
//! piece. If the owner still stands by the call it sends one, and stages its later calls for that reader.
//!
//! An input on a device is a copy that the caller never takes back, so it needs no lease. It lives
//! as long as the offer's own body, which its reader has borrowed and holds.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use bytes::Bytes;
use graywire_plan::{FlowClass, Input, Member, Task};
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::buffers::Buffers;
use crate::neighbours::Neighbours;

/// With less than this for a peer, the system calls cost more than the copy that they save.
pub(crate) const LEAST_OFFERED_BYTES: usize = 8 << 10;

/// The owner's promise that its input is intact. It must be dropped before the buffer is given up.
pub(crate) struct InputLease(Box<AtomicU64>);

impl InputLease {
    /// `secret` must differ from that of any other lease of the job.
    pub fn new(secret: u64) -> Self {
        Self(Box::new(AtomicU64::new(secret | 1)))
    }

    pub fn guard(&self) -> Guard {
        Guard { address: self.0.as_ptr() as u64, secret: self.0.load(Ordering::Relaxed) }
    }
}

/// Takes out of `tasks` those that would stage the input at `base` for a peer that `takes` so many
/// bytes as an offer, and returns each peer's.
///
/// A peer is offered all its slices or none. It feeds them in order, so a single one that was
/// staged would make the rest wait for this process to run.
pub(crate) fn offer(
    tasks: &mut Vec<Task>,
    (base, guard): (usize, Option<Guard>),
    element_bytes: usize,
    takes: impl Fn(Member, usize) -> bool,
) -> BTreeMap<Member, Offer> {
    let mut totals = BTreeMap::<Member, usize>::new();
    for (peer, elements) in tasks.iter().filter_map(staging) {
        *totals.entry(peer).or_default() += elements.len() * element_bytes;
    }
    let takers = totals.into_iter().filter(|&(peer, bytes)| takes(peer, bytes));
    let empty = |(peer, _)| (peer, Offer { guard, slices: Vec::new() });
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

impl Drop for InputLease {
    fn drop(&mut self) {
        self.0.store(0, Ordering::Relaxed);
        // On a weakly ordered processor, a later write to the buffer could otherwise be seen first.
        fence(Ordering::SeqCst);
        // The compiler sees no reader of that store.
        black_box(&self.0);
    }
}

/// How a reader checks a lease.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Guard {
    address: u64,
    secret: u64,
}

/// One collective's slices for one peer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// `None` for an input on a device, whose slices' addresses are offsets in that input.
    pub guard: Option<Guard>,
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

/// What shows that an offered input is intact.
#[derive(Clone)]
pub(crate) enum Hold {
    Lease(Rank, Guard),
    Offer(Arc<Bytes>),
}

impl Offered {
    /// Fills `out`, and says whether the owner still stood by it afterwards.
    pub fn fetch(&self, neighbours: &dyn Neighbours, out: &mut [u8]) -> bool {
        let Hold::Lease(owner, guard) = self.hold else { return false };
        neighbours.read(owner, self.address, out, guard.address, guard.secret)
    }

    /// If the input is on a device: the block that it is attached to, and the slice's offset in it.
    pub fn on_device(&self) -> Option<(&[u8], usize)> {
        let Hold::Offer(body) = &self.hold else { return None };
        Some((body, self.address as usize))
    }
}
