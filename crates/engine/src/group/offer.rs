//! Lets local peers read a caller's input where it lies, in place of staging it.
//!
//! Staging writes every byte to shared memory and reads it back, and makes each lane wait for all of
//! the server's ranks to be running. An *offer* tells a peer once where its slices are, and it fetches
//! each into its own cache just before folding it.
//!
//! The owner may fail the call and hand the buffer back at any moment, without waiting for a reader
//! that may be paused. So it keeps a *lease*: a word that holds a secret for just as long as the input
//! is intact. A reader looks at the word after each fetch, and uses nothing unless the secret is there.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use graywire_plan::{Input, Member, Pace, Task};
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::Neighbours;

/// Below this, the system calls cost more than the copy that they save.
pub(super) const LEAST_OFFERED_BYTES: usize = 8 << 10;

/// The owner's promise that its input is intact. It must be dropped before the buffer is given up.
pub(super) struct Lease(Box<AtomicU64>);

impl Lease {
    /// `secret` must differ from that of any other lease of the job.
    pub fn new(secret: u64) -> Self {
        Self(Box::new(AtomicU64::new(secret | 1)))
    }

    /// Takes out of `tasks` those that would stage so many bytes of `input` for a peer that `takes`
    /// them as an offer, and returns each peer's.
    pub fn offer(
        &self,
        tasks: &mut Vec<Task>,
        input: &[u8],
        element_bytes: usize,
        takes: impl Fn(Member, usize) -> bool,
    ) -> BTreeMap<Member, Offer> {
        let (guard, mut offers) = (self.guard(), BTreeMap::new());
        tasks.retain(|task| {
            let (&[Input::Own(first)], &[peer]) = (&task.inputs[..], &task.to[..]) else {
                return true;
            };
            let bytes = task.elements * element_bytes;
            if task.pace != Pace::Stage || task.keep.is_some() || !takes(peer, bytes) {
                return true;
            }
            let address = input[first * element_bytes..][..bytes].as_ptr() as u64;
            let offer = offers.entry(peer).or_insert(Offer { guard, slices: Vec::new() });
            offer.slices.push((task.tag, address, bytes));
            false
        });
        offers
    }

    fn guard(&self) -> Guard {
        Guard { address: self.0.as_ptr() as u64, secret: self.0.load(Ordering::Relaxed) }
    }
}

impl Drop for Lease {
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
pub(super) struct Guard {
    address: u64,
    secret: u64,
}

/// One collective's slices for one peer.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Offer {
    pub guard: Guard,
    /// The tag of the piece that each stands for, its address, and its length in bytes.
    pub slices: Vec<(u32, u64, usize)>,
}

/// A slice of a peer's input.
#[derive(Clone, Copy)]
pub(super) struct Offered {
    pub owner: Rank,
    pub address: u64,
    pub guard: Guard,
}

impl Offered {
    /// Fills `out`, and says whether the owner still stood by it afterwards.
    pub fn fetch(&self, neighbours: &dyn Neighbours, out: &mut [u8]) -> bool {
        neighbours.fetch(self.owner, self.address, out, self.guard.address, self.guard.secret)
    }
}
