//! A pair of lock-free single-producer, single-consumer rings between two ranks (Lamport's queue).
//! Unlike the usual ring, each keeps the consumer's index in the consumer's own memory.
//!
//! Each end's half lies in its own file: the descriptors that it has posted, how many those are, and
//! how many of the other's it has taken. A descriptor becomes visible only when the count does, so a
//! writer that dies halfway leaves nothing half-written.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, fence};

use super::mapping::Mapping;

/// The size of a descriptor, in words.
pub const WORDS: usize = 10;
/// What a ring pair carries.
pub type Descriptor = [u64; WORDS];

const SLOTS: u64 = 256;
const POSTED: usize = 0;
/// Whether the writer has descriptors that found no room.
const STALLED: usize = 8;
const TAKEN: usize = 128;
const RING: usize = 256;

/// The size of one end's half.
pub const HALF_BYTES: usize = RING + SLOTS as usize * WORDS * 8;

/// One end of a ring pair. Its methods take this rank's mapping and the neighbour's, in that order.
pub struct RingPair {
    ours: usize,
    theirs: usize,
    posted: u64,
    taken: u64,
    /// The last reading of the neighbour's `taken`, so that its cache line is seldom fetched.
    known_taken: u64,
    stalled: bool,
    /// Not yet posted. A full ring must neither block the writer nor lose anything.
    waiting: VecDeque<Descriptor>,
}

fn word(mapping: &Mapping, offset: usize) -> &AtomicU64 {
    &mapping.words::<1>(offset)[0]
}

/// An acquiring load, in the only form that is allowed on read-only memory.
fn acquire(word: &AtomicU64) -> u64 {
    let value = word.load(Relaxed);
    fence(Acquire);
    value
}

fn slot(mapping: &Mapping, half: usize, count: u64) -> &[AtomicU64; WORDS] {
    mapping.words(half + RING + (count % SLOTS) as usize * WORDS * 8)
}

/// Empties a half that neither end uses any more.
pub fn clear(own: &Mapping, half: usize) {
    [POSTED, STALLED, TAKEN].iter().for_each(|at| word(own, half + at).store(0, Relaxed));
}

impl RingPair {
    /// Takes the offsets of the two halves.
    pub fn new(ours: usize, theirs: usize) -> Self {
        Self {
            ours,
            theirs,
            posted: 0,
            taken: 0,
            known_taken: 0,
            stalled: false,
            waiting: VecDeque::new(),
        }
    }

    /// Queues a descriptor for the next [`flush`](Self::flush).
    pub fn push(&mut self, descriptor: Descriptor) {
        self.waiting.push_back(descriptor);
    }

    /// Posts all that fits, and says whether the neighbour has anything new to see.
    pub fn flush(&mut self, own: &Mapping, other: &Mapping) -> bool {
        if self.waiting.is_empty() {
            return false;
        }
        if self.room() < self.waiting.len() {
            self.known_taken = acquire(word(other, self.theirs + TAKEN));
        }
        let count = self.room().min(self.waiting.len());
        for descriptor in self.waiting.drain(..count) {
            for (word, value) in slot(own, self.ours, self.posted).iter().zip(descriptor) {
                word.store(value, Relaxed);
            }
            self.posted += 1;
        }
        let was_stalled = std::mem::replace(&mut self.stalled, !self.waiting.is_empty());
        word(own, self.ours + STALLED).store(self.stalled.into(), Relaxed);
        word(own, self.ours + POSTED).store(self.posted, Release);
        count > 0 || self.stalled != was_stalled
    }

    /// The neighbour's next descriptor.
    pub fn take(&mut self, own: &Mapping, other: &Mapping) -> Option<Descriptor> {
        if acquire(word(other, self.theirs + POSTED)) == self.taken {
            return None;
        }
        let descriptor =
            slot(other, self.theirs, self.taken).each_ref().map(|word| word.load(Relaxed));
        self.taken += 1;
        word(own, self.ours + TAKEN).store(self.taken, Release);
        Some(descriptor)
    }

    /// Whether this end's ring is full, with more to come.
    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    /// Whether more is queued than the next flush could post.
    pub fn is_overfull(&self) -> bool {
        self.waiting.len() > SLOTS as usize
    }

    /// Whether the neighbour's ring is full, with more to come.
    pub fn is_other_stalled(&self, other: &Mapping) -> bool {
        word(other, self.theirs + STALLED).load(Relaxed) != 0
    }

    /// Whether `take` or `flush` would make progress.
    pub fn has_work(&self, other: &Mapping) -> bool {
        word(other, self.theirs + POSTED).load(Relaxed) != self.taken
            || self.stalled && word(other, self.theirs + TAKEN).load(Relaxed) != self.known_taken
    }

    fn room(&self) -> usize {
        SLOTS.saturating_sub(self.posted.wrapping_sub(self.known_taken)) as usize
    }
}
