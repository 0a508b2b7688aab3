//! A worker's part in sends and receives: it copies, sends and receives some of a long message's
//! fragments. Their order, their windows and their deadlines stay with the engine.

use std::collections::VecDeque;

use graywire_wire::Time;

use crate::compute::{Compute, Job};
use crate::orders::Fragments;

/// A shorter message would spend longer in passing between threads than it saves.
pub const LEAST_SHARED_BYTES: usize = 1 << 20;
/// How many fragments in a row fall to one thread: about a turn's work.
const RUN_FRAGMENTS: usize = 4;

/// Which of so many `workers` has this fragment of a message of so many `bytes`. `None` is the engine.
pub fn worker_for(fragment: usize, bytes: usize, workers: usize) -> Option<usize> {
    (fragment / RUN_FRAGMENTS % (1 + workers))
        .checked_sub(1)
        .filter(|_| bytes >= LEAST_SHARED_BYTES)
}

#[derive(Default)]
pub(super) struct Errands {
    pub copies: VecDeque<Job>,
    pub done: Fragments,
}

impl Errands {
    /// Copies about `bytes`, and says whether there is more to copy.
    pub fn copy(&mut self, now: Time, mut bytes: usize, compute: &mut dyn Compute) -> bool {
        while let Some(job) = self.copies.pop_front_if(|_| bytes > 0) {
            bytes = bytes.saturating_sub(job.elements);
            self.done.copied.extend(compute.start(now, job));
        }
        !self.copies.is_empty()
    }

    pub fn poll(&mut self) -> Option<Fragments> {
        let has_any = !self.done.copied.is_empty() || !self.done.arrived.is_empty();
        has_any.then(|| std::mem::take(&mut self.done))
    }
}
