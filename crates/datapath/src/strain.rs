//! Tells a fast link that is full from one that only seems so for a moment.
//!
//! A sender that loses its core between dating a frame and sending it reads that time as a queue.
//! So one sighting of a queue is no reason to pack sums, to nap or to re-plan. See
//! `journal/passes-and-waits.md`.

use std::time::Duration;

use graywire_wire::Time;

/// How many of the latest bytes count. A thread sends about so many for one bucket of 25 MiB.
const MEMORY_BYTES: usize = 2 << 20;
/// Links that take so long for them, at 2 Gbit/s, leave a thread ample time to compress.
const SLOW_TIME: Duration = Duration::from_millis(8);

/// Exponentially weighted averages, by bytes, of how much is sent into a standing queue, and of how long it takes.
#[derive(Default)]
pub(crate) struct Strain {
    queued_bytes: usize,
    /// For how long something has been on its way, and when that was last so.
    loaded_time: Duration,
    loaded_at: Option<Time>,
}

impl Strain {
    pub fn note(&mut self, bytes: usize, has_queue: bool) {
        let bytes = bytes.min(MEMORY_BYTES);
        self.queued_bytes -= self.queued_bytes * bytes / MEMORY_BYTES;
        self.queued_bytes += if has_queue { bytes } else { 0 };
        self.loaded_time -= self.loaded_time * bytes as u32 / MEMORY_BYTES as u32;
    }

    /// Learns whether a turn has ended with something on its way. One long wait is soon forgotten.
    pub fn handle_turn(&mut self, now: Time, is_loaded: bool) {
        if let Some(then) = std::mem::replace(&mut self.loaded_at, is_loaded.then_some(now)) {
            self.loaded_time = (self.loaded_time + (now - then)).min(2 * SLOW_TIME);
        }
    }

    pub fn is_slow(&self) -> bool {
        self.loaded_time > SLOW_TIME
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
