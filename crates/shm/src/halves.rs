//! Where in its heap a rank keeps its halves of ring pairs.
//!
//! They are set aside before any block is made, since a heap may be as small as `ulimit -f`, and a neighbour may map
//! only the start of it. An exited neighbour's are used again.

use std::io;
use std::sync::Weak;

use super::heap::SharedHeap;
use super::mapping::Mapping;
use super::ring_pair::{self, HALF_BYTES};

/// How many processes of one rank are provided for. One that was replaced may be paused, and keep its ring pairs.
const PROCESSES: usize = 4;

/// Sets of halves, each with one for every thread.
pub struct Halves {
    heap: SharedHeap,
    threads: usize,
    /// Each set's offset, and the heap of the neighbour that last had it. A thread drops that with its ring pair.
    spare: Vec<(usize, Weak<Mapping>)>,
}

impl Halves {
    pub fn reserve(heap: SharedHeap, neighbours: usize, threads: usize) -> io::Result<Self> {
        let bytes = HALF_BYTES * threads;
        let further = (heap.mapping().bytes() / 8 / bytes).max(1).min((PROCESSES - 1) * neighbours);
        let offsets = (0..neighbours + further).map_while(|_| heap.reserve(bytes));
        let spare = Vec::from_iter(offsets.map(|it| (it, Weak::new())));
        if spare.len() < neighbours {
            let problem = format!(
                "{} KiB of it cannot hold {} KiB for each of {neighbours} neighbours: raise `ulimit -f` and \
                 `ulimit -v`, or lower GRAYWIRE_WORKERS",
                heap.mapping().bytes() >> 10,
                bytes >> 10
            );
            return Err(io::Error::new(io::ErrorKind::OutOfMemory, problem));
        }
        Ok(Self { heap, threads, spare })
    }

    /// The offset of a set of empty halves, if there is room.
    pub fn take(&mut self) -> Option<usize> {
        let Some(index) = self.spare.iter().position(|(_, user)| user.strong_count() == 0) else {
            return self.heap.reserve(HALF_BYTES * self.threads);
        };
        // The last user's writes must come before these.
        std::sync::atomic::fence(std::sync::atomic::Ordering::Acquire);
        let (offset, _) = self.spare.remove(index);
        (0..self.threads)
            .for_each(|it| ring_pair::clear(self.heap.mapping(), offset + it * HALF_BYTES));
        Some(offset)
    }

    /// Takes back the set of a neighbour that has exited, and whose heap was this.
    pub fn give_back(&mut self, offset: usize, neighbours_heap: Weak<Mapping>) {
        self.spare.insert(0, (offset, neighbours_heap));
    }
}

#[test]
fn a_set_is_empty_and_used_again_once_no_thread_has_its_ring_pair() {
    let (heap, other) =
        (SharedHeap::create(2).unwrap().0, std::sync::Arc::new(Mapping::private(1 << 20).unwrap()));
    let mut halves = Halves::reserve(heap.clone(), 1, 2).unwrap();
    let first = halves.take().unwrap();
    let mut ring = ring_pair::RingPair::new(first + HALF_BYTES, 0);
    ring.push([1; _]);
    ring.flush(heap.mapping(), &other);
    halves.give_back(first, std::sync::Arc::downgrade(&other));
    assert_ne!(halves.take(), Some(first));
    drop(other);
    assert_eq!(halves.take(), Some(first));
    assert!(!ring_pair::RingPair::new(0, first + HALF_BYTES).has_work(heap.mapping()));
}
