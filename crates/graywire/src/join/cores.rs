//! How many cores a rank may really use, and which ranks compete for them.

use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;

use super::host::{digest, machine};

/// What a process may run on.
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
