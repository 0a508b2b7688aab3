//! Where a server's threads run, so that two which share a core can find one that is idle.
//!
//! These are only hints. One that is stale or false costs a thread a needless move.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use graywire_engine::MOST_WORKERS;

use super::{Mapping, Peers, SEATS_AT};

/// For each thread of a rank, one more than the core on which it was last seen, or zero. The engine's driver is first.
pub(super) type Seats = [AtomicU64; 1 + MOST_WORKERS];

fn seats(mapping: &Mapping) -> &Seats {
    mapping.words(SEATS_AT)
}

fn core(seat: &AtomicU64) -> Option<usize> {
    (seat.load(Relaxed) as usize).checked_sub(1)
}

impl Peers {
    /// Shows the neighbours this thread's core, or that it is leaving the last, so that another thread there stays.
    pub fn publish_seat(&self, core: Option<usize>) {
        let (place, seat) =
            (&seats(self.heap.mapping())[self.thread], core.map_or(0, |it| it as u64 + 1));
        // A store would take the line from every reader's cache even if nothing changed.
        if place.load(Relaxed) != seat {
            place.store(seat, Relaxed);
        }
    }

    /// The cores on which the neighbours' threads were last seen. A sleeper will probably wake there.
    pub fn neighbours_seats(&self) -> impl Iterator<Item = usize> {
        let all = self.neighbours.iter().flat_map(|it| seats(&it.lender.mapping));
        all.filter_map(core)
    }

    /// The same of their engines' drivers alone.
    pub fn drivers_seats(&self) -> impl Iterator<Item = usize> {
        self.neighbours.iter().filter_map(|it| core(&seats(&it.lender.mapping)[0]))
    }
}
