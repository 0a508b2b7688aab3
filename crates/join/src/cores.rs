//! How many cores a rank may really use, and so how many threads a job's ranks have.

use graywire_os::host::{digest, machine};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

/// The most threads that a rank has unless it is told otherwise.
pub const USUAL_THREADS: usize = 8;

/// What a process may run on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cores {
    /// How many, by its affinity and its control group's quota.
    pub count: usize,
    /// Stands for its machine and its affinity. Ranks that have the same compete for those cores.
    pub set: u64,
}

impl Cores {
    pub fn own() -> Self {
        let allowed = sched_getaffinity(Pid::from_raw(0)).unwrap_or_default();
        let mask =
            Vec::from_iter((0..CpuSet::count()).map(|it| u8::from(allowed.is_set(it) == Ok(true))));
        let count = std::thread::available_parallelism().map_or(1, usize::from);
        Self { count, set: machine() ^ digest(&mask) }
    }
}
