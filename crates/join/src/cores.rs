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

    /// How many threads a rank may run, if so many `sharers` have these cores and it has not been `told`.
    pub fn threads(self, told: Option<usize>, sharers: usize) -> usize {
        told.unwrap_or(self.count / sharers.max(1)).max(1)
    }
}

/// What one rank can do.
#[derive(Clone, Copy)]
pub struct Capacity {
    /// See [`Cores::threads`].
    pub threads: usize,
    /// How many shares it has opened sockets for, which is no more than it was told.
    pub shares: usize,
    /// How many ranks its server has.
    pub ranks: usize,
}

/// Into how many shares all ranks deal their calls. The engine has one, and each worker has one.
///
/// Every server has as many bytes to move. So one with fewer ranks gets more threads for each, if it has the cores,
/// until it has about as many as the largest. That is a multiple of the poorest rank's threads, which share them evenly.
pub fn shares(job: &[Capacity]) -> usize {
    let least = |of: fn(&Capacity) -> usize| job.iter().map(of).min().unwrap_or(1).max(1);
    let (opened, smallest) = (least(|it| it.shares), least(|it| it.ranks));
    let threads = least(|it| it.threads).min(opened);
    let largest = job.iter().map(|it| it.ranks).max().unwrap_or(1);
    let wanted = threads.saturating_mul((largest + smallest / 2) / smallest);
    let usable = job.iter().filter(|it| it.ranks <= smallest).map(|it| it.threads);
    (usable.fold(wanted.min(opened), usize::min) / threads).max(1) * threads
}

/// The fewest threads that run so many `shares` as quickly as `most` would.
pub fn threads_for(shares: usize, most: usize) -> usize {
    shares.div_ceil(shares.div_ceil(most))
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// One rank of each of these servers, which have so many ranks and cores.
    fn job(servers: &[(usize, usize)]) -> Vec<Capacity> {
        let rank = |&(ranks, count): &(usize, usize)| Capacity {
            threads: Cores { count, set: 0 }.threads(None, ranks),
            shares: USUAL_THREADS,
            ranks,
        };
        servers.iter().map(rank).collect()
    }

    #[test]
    fn a_small_server_gets_the_threads_that_it_has_cores_and_a_use_for() {
        assert_eq!(shares(&job(&[(8, 8), (5, 8), (3, 8)])), 2);
        assert_eq!(shares(&job(&[(8, 16), (5, 16), (3, 16)])), 4);
        assert_eq!(shares(&job(&[(8, 8), (3, 3)])), 1);
        assert_eq!(shares(&job(&[(8, 8), (7, 64)])), 1);
        assert_eq!(shares(&job(&[(8, 8), (8, 64)])), 1);
    }

    proptest! {
        #[test]
        fn no_thread_has_more_of_a_call_than_if_all_ranks_had_the_poorests_threads(
            servers in vec((1..17_usize, 1..129_usize), 1..5),
        ) {
            let job = job(&servers);
            let poorest = job.iter().map(|it| it.threads).fold(USUAL_THREADS, usize::min);
            let shares = shares(&job);
            prop_assert!((poorest..=USUAL_THREADS).contains(&shares));
            for Capacity { threads: most, .. } in job {
                let threads = threads_for(shares, most);
                prop_assert!(threads <= most && shares.div_ceil(threads) * poorest <= shares);
            }
        }
    }
}
