//! Keeps a rank's threads on different cores, without pinning any.
//!
//! The kernel often wakes a worker on the core of the thread that woke it, and may leave the two
//! there for longer than a call lasts. Pinning is worse: the caller's thread is not ours to pin, and
//! a pinned worker cannot leave the caller's core. See `journal/data-path.md`.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use graywire_engine::MOST_WORKERS;
use nix::sched::{sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

/// The core on which each thread was last seen. The engine's driver is first.
#[derive(Clone)]
pub struct Seats(Arc<[AtomicUsize; 1 + MOST_WORKERS]>);

impl Default for Seats {
    fn default() -> Self {
        Self(Arc::new(std::array::from_fn(|_| usize::MAX.into())))
    }
}

impl Seats {
    /// Notes where the calling `thread` is, and says whether an earlier one is there too.
    pub fn sit(&self, thread: usize) -> bool {
        let Ok(core) = sched_getcpu() else { return false };
        if self.0[thread].load(Relaxed) != core {
            self.0[thread].store(core, Relaxed);
        }
        self.0[..thread].iter().any(|it| it.load(Relaxed) == core)
    }

    /// Moves the calling thread to a core where none was seen, and leaves its affinity as it was.
    /// That fails if it may use no such core.
    pub fn move_away(&self) -> nix::Result<()> {
        let this_thread = Pid::from_raw(0);
        let allowed = sched_getaffinity(this_thread)?;
        let mut free = allowed;
        self.0.iter().for_each(|it| _ = free.unset(it.load(Relaxed)));
        sched_setaffinity(this_thread, &free)?;
        sched_setaffinity(this_thread, &allowed)
    }
}

#[test]
fn a_thread_finds_its_core_taken_and_keeps_its_affinity_whether_or_not_it_can_move() {
    let (seats, this_thread) = (Seats::default(), Pid::from_raw(0));
    let (allowed, mut one) = (sched_getaffinity(this_thread).unwrap(), nix::sched::CpuSet::new());
    one.set(sched_getcpu().unwrap()).unwrap();
    sched_setaffinity(this_thread, &one).unwrap();
    assert!(!seats.sit(1) && !seats.sit(0) && seats.sit(1) && seats.move_away().is_err());
    sched_setaffinity(this_thread, &allowed).unwrap();
    assert_eq!(seats.move_away().is_ok(), allowed != one);
    assert_eq!(sched_getaffinity(this_thread), Ok(allowed));
}
