//! What a run with workers and trains is told, and what it counts.

use std::time::Duration;

use graywire_wire::Rank;

use crate::rng;

/// How ranks use the library's path for large calls.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Threading {
    /// How many workers each rank has.
    pub workers: usize,
    pub start: Start,
    /// The longest that an order or a report takes between two threads.
    pub handover: Duration,
    /// A worker stalls after one wake-up in so many.
    pub stall_odds: u32,
    /// Whether a receiver's kernel joins the datagrams of a train's cargo, as GRO does.
    pub joins_cargo: bool,
}

/// From when calls are dealt to the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Start {
    /// From the first call, as on the loopback interface.
    AtOnce,
    /// After the re-plan that the first large call brings, as in a job that has run for a while.
    Proven,
    /// Once the links have shown that they keep up, as in a new job.
    Measured,
}

/// Some of a rank's threads, with a bit for each. The engine's is the lowest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ThreadSet(u32);

impl ThreadSet {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u32::MAX);

    /// The threads that a pause of `rank` stops: all, the engine's, or some of the workers'.
    pub fn paused(threading: Option<Threading>, seed: u64, rank: Rank) -> Self {
        let Some(Threading { workers: workers @ 1.., .. }) = threading else {
            return Self::ALL;
        };
        let mut rng = rng::stream(seed, "paused threads", &[rank.into()]);
        match rng.u32(0..4) {
            0 => Self::ALL,
            1 => Self(1),
            _ => Self(rng.u32(1..1 << workers) << 1),
        }
    }

    pub fn has(self, thread: usize) -> bool {
        self.0 >> thread & 1 == 1
    }
}

/// How much went by the path of large calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bulk {
    /// Times that a worker told its engine of a finished share, or of a long message's fragments.
    pub worker_reports: u64,
    /// Trains that workers sent.
    pub worker_trains: u64,
    /// Trains that engines sent.
    pub engine_trains: u64,
}

impl std::ops::AddAssign for Bulk {
    fn add_assign(&mut self, other: Self) {
        self.worker_reports += other.worker_reports;
        self.worker_trains += other.worker_trains;
        self.engine_trains += other.engine_trains;
    }
}
