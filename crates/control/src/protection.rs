//! What a process knows of how its job would outlive a lost host. Its bindings say so.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::Duration;

use graywire_os::now;
use graywire_wire::Time;
use serde::{Deserialize, Serialize};

static LEASE: AtomicI32 = AtomicI32::new(-1);
static SAVED_AT: AtomicU64 = AtomicU64::new(Time::NEVER.0);
static APART_BY: AtomicU64 = AtomicU64::new(u64::MAX);

/// Where the launcher's three counts begin in the lease of `python/graywire/_lease.py`.
const COUNTS_AT: usize = 32;

/// One process's word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Protection {
    /// `None` unless it is under `graywire.run`.
    pub launcher: Option<Launcher>,
    /// The time since it last completed a snapshot or a save, or loaded one.
    pub snapshot_age: Option<Duration>,
    /// The step by which its weights had parted from those of its replicas.
    pub apart_by: Option<u64>,
}

/// What `graywire.run` says of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Launcher {
    /// The hosts that could take a lost one's place now.
    pub spares: u32,
    /// How many it was told to keep.
    pub spares_wanted: u32,
    /// The run's jobs that have ended.
    pub restarts: u32,
}

impl Protection {
    /// This process's.
    pub fn own() -> Self {
        let known = |it: &AtomicU64| Some(it.load(Relaxed)).filter(|&it| it != u64::MAX);
        Self {
            launcher: Launcher::read(),
            snapshot_age: known(&SAVED_AT).map(|at| now() - Time(at)),
            apart_by: known(&APART_BY),
        }
    }

    /// Gives the descriptor of the launcher's lease, which stays open.
    pub fn note_lease(descriptor: i32) {
        LEASE.store(descriptor, Relaxed);
    }

    /// Says that a restart would go on from the present step.
    pub fn note_snapshot() {
        SAVED_AT.store(now().0, Relaxed);
    }

    /// Sets [`apart_by`](Self::apart_by).
    pub fn note_apart(step: Option<u64>) {
        APART_BY.store(step.unwrap_or(u64::MAX), Relaxed);
    }
}

impl Launcher {
    fn read() -> Option<Self> {
        let descriptor = Some(LEASE.load(Relaxed)).filter(|&it| it >= 0)?;
        let path = format!("/proc/self/fd/{descriptor}");
        // A script may have closed it, and opened a pipe or a large file in its place.
        std::fs::metadata(&path).ok().filter(|it| it.len() == COUNTS_AT as u64 + 24)?;
        let lease = std::fs::read(path).ok()?;
        let counts: &[[u8; 8]; 3] = lease.get(COUNTS_AT..)?.as_chunks().0.first_chunk()?;
        let [spares, spares_wanted, restarts] = counts.map(|it| f64::from_ne_bytes(it) as u32);
        Some(Self { spares, spares_wanted, restarts })
    }
}
