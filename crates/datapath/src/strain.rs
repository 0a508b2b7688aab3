//! Tells a fast link that is full from one that only seems so for a moment.
//!
//! A sender that loses its core between dating a frame and sending it reads that time as a queue.
//! So one sighting of a queue is no reason to pack sums, to nap or to re-plan. See
//! `journal/passes-and-waits.md`.

/// How many of the latest bytes count. A thread sends about so many for one bucket of 25 MiB.
const MEMORY_BYTES: usize = 2 << 20;

/// An exponentially weighted average, by bytes, of how much is sent into a standing queue.
#[derive(Default)]
pub(crate) struct Strain {
    queued_bytes: usize,
}

impl Strain {
    pub fn note(&mut self, bytes: usize, has_queue: bool) {
        let bytes = bytes.min(MEMORY_BYTES);
        self.queued_bytes -= self.queued_bytes * bytes / MEMORY_BYTES;
        self.queued_bytes += if has_queue { bytes } else { 0 };
    }

    pub fn is_lasting(&self) -> bool {
        4 * self.queued_bytes > MEMORY_BYTES
    }
}

#[test]
fn a_queue_counts_if_it_is_often_there_and_not_once_it_has_gone() {
    let mut strain = Strain::default();
    let mut after = |period: usize| {
        (0..1000).for_each(|piece| strain.note(60_000, piece % period < 10));
        strain.is_lasting()
    };
    assert_eq!([100, 20, 1000].map(&mut after), [false, true, false]);
}
