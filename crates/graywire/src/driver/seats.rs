//! Keeps a server's threads on different cores, and off that of a caller that computes, without pinning any.
//!
//! The kernel often wakes a thread on the core of the one that woke it, and may leave the two
//! there for longer than a call lasts. Pinning is worse: the caller's thread is not ours to pin, and
//! a pinned worker cannot leave the caller's core. See `journal/data-path.md`, `journal/whole-steps.md` and
//! `journal/shared-cores.md`.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread::ThreadId;
use std::time::Duration;

use graywire_engine::MOST_WORKERS;
use graywire_shm::peers::Peers;
use graywire_wire::Time;
use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;
use parking_lot::Mutex;

const NOWHERE: usize = usize::MAX;
/// How often the caller is looked for. To look takes about a hundredth of this.
const LOOK_INTERVAL: Duration = Duration::from_micros(500);

/// The core on which each thread was last seen.
#[derive(Clone)]
pub struct Seats(Arc<Shared>);

struct Shared {
    /// The engine's driver is first.
    threads: [AtomicUsize; 1 + MOST_WORKERS],
    /// That of the `caller`, while it computes.
    callers_core: AtomicUsize,
    caller: Mutex<Option<Caller>>,
    has_large_collectives: AtomicBool,
}

/// The thread that last left a large collective to run beside it.
struct Caller {
    id: ThreadId,
    stat: File,
    seen_at: Time,
}

impl Default for Seats {
    fn default() -> Self {
        let threads = std::array::from_fn(|_| NOWHERE.into());
        let (callers_core, (caller, has_large_collectives)) = (NOWHERE.into(), Default::default());
        Self(Arc::new(Shared { threads, callers_core, caller, has_large_collectives }))
    }
}

impl Seats {
    /// Notes that the calling thread has started a collective, and goes on with its own work.
    pub fn handle_caller(&self, now: Time) {
        let (id, mut caller) = (std::thread::current().id(), self.0.caller.lock());
        let known = caller.take().filter(|it| it.id == id).map(|it| it.stat);
        let stat = known.or_else(|| File::open("/proc/thread-self/stat").ok());
        *caller = stat.map(|stat| Caller { id, stat, seen_at: now });
        let core = sched_getcpu().ok().filter(|_| caller.is_some());
        self.0.callers_core.store(core.unwrap_or(NOWHERE), Relaxed);
    }

    /// Whether that caller wants a core for its own work, as of about `now`.
    pub fn caller_computes(&self, now: Time) -> bool {
        let mut caller = self.0.caller.lock();
        if let Some(caller) = caller.as_mut().filter(|it| now - it.seen_at >= LOOK_INTERVAL) {
            caller.seen_at = now;
            self.0.callers_core.store(caller.core().unwrap_or(NOWHERE), Relaxed);
        }
        self.0.callers_core.load(Relaxed) != NOWHERE
    }

    /// The same, or whether it did when it was last looked for, and has only since begun to wait.
    pub fn caller_has_computed(&self, now: Time) -> bool {
        let did = self.0.callers_core.load(Relaxed) != NOWHERE;
        self.caller_computes(now) || did
    }

    /// Frees the caller's core until it is next seen there, since it drives or has nothing under way.
    pub fn forget_caller(&self) {
        self.0.callers_core.store(NOWHERE, Relaxed);
    }

    /// Follows a turn of the engine's driver, whichever thread that is.
    pub fn handle_engines_turn(&self, peers: &Peers, has_large_collectives: bool) {
        peers.publish_seat(sched_getcpu().ok());
        if self.0.has_large_collectives.load(Relaxed) != has_large_collectives {
            self.0.has_large_collectives.store(has_large_collectives, Relaxed);
        }
    }

    /// Whether a large collective is open, and its caller does not compute. The other ranks' then probably do not
    /// either, so a core on which none of the server's threads was seen is idle.
    pub fn is_caller_waiting(&self) -> bool {
        self.0.has_large_collectives.load(Relaxed) && self.0.callers_core.load(Relaxed) == NOWHERE
    }

    /// Has the worker that is this `thread` leave a core that it shares. Only one whose caller waits minds other ranks.
    pub fn seat_worker(&self, thread: usize, peers: &Peers, is_busy: impl FnOnce() -> bool) {
        let (is_beside_own, core) = (self.sit(thread), sched_getcpu());
        let is_beside_neighbour = || peers.neighbours_seats().any(|it| core == Ok(it));
        let has_moved = self.is_caller_waiting()
            && (is_beside_own || is_beside_neighbour())
            && self.move_to_idle_core(peers) == Ok(true);
        // A worker that cannot move is only slower.
        if has_moved || is_beside_own && is_busy() && self.move_away().is_ok() {
            self.sit(thread);
        }
        peers.publish_seat(sched_getcpu().ok());
    }

    /// Says whether the calling thread may use a core on which none of the server's threads was seen, and is there now.
    fn move_to_idle_core(&self, peers: &Peers) -> nix::Result<bool> {
        let (this_thread, own) =
            (Pid::from_raw(0), self.0.threads.iter().map(|it| it.load(Relaxed)));
        let allowed = sched_getaffinity(this_thread)?;
        let mut idle = allowed;
        own.chain(peers.neighbours_seats()).for_each(|it| _ = idle.unset(it));
        if idle == CpuSet::new() {
            return Ok(false);
        }
        peers.publish_seat(None);
        move_to(&idle, &allowed).map(|()| true)
    }

    /// Notes where the calling `thread` is, and says whether an earlier one or the caller is there too.
    pub fn sit(&self, thread: usize) -> bool {
        let (Ok(core), Shared { threads, callers_core, .. }) = (sched_getcpu(), &*self.0) else {
            return false;
        };
        if threads[thread].load(Relaxed) != core {
            threads[thread].store(core, Relaxed);
        }
        threads[..thread].iter().chain([callers_core]).any(|it| it.load(Relaxed) == core)
    }

    /// Moves the calling thread to a core where none was seen, and leaves its affinity as it was. Failing that, it
    /// leaves the caller's core for another thread's: those two take turns as each runs out of work, and a caller
    /// would hold it up for whole time slices. That fails if it may use no such core.
    pub fn move_away(&self) -> nix::Result<()> {
        let (this_thread, callers_core) = (Pid::from_raw(0), self.0.callers_core.load(Relaxed));
        let allowed = sched_getaffinity(this_thread)?;
        let mut others = allowed;
        let _ = others.unset(callers_core);
        let mut free = others;
        self.0.threads.iter().for_each(|it| _ = free.unset(it.load(Relaxed)));
        let must_share = free == CpuSet::new() && sched_getcpu() == Ok(callers_core);
        move_to(if must_share { &others } else { &free }, &allowed)
    }
}

/// Moves the calling thread to one of these `cores`, and then lets it use all that it was `allowed` again.
pub fn move_to(cores: &CpuSet, allowed: &CpuSet) -> nix::Result<()> {
    let (this_thread, mut all) = (Pid::from_raw(0), CpuSet::new());
    (0..CpuSet::count()).try_for_each(|it| all.set(it))?;
    sched_setaffinity(this_thread, cores)?;
    // Linux remembers a mask that it is given. A thread that had none must still follow its cpuset, if that grows.
    match sched_setaffinity(this_thread, &all).and_then(|()| sched_getaffinity(this_thread)) {
        Ok(usual) if usual == *allowed => Ok(()),
        _ => sched_setaffinity(this_thread, allowed),
    }
}

impl Caller {
    /// The one that it runs on or waits for, unless it sleeps or has ended. See proc_pid_stat(5).
    fn core(&self) -> Option<usize> {
        let mut room = [0; 1024];
        let length = self.stat.read_at(&mut room, 0).ok()?;
        let after_name = room[..length].rsplit(|&it| it == b')').next()?;
        let mut fields = str::from_utf8(after_name).ok()?.split_ascii_whitespace();
        (fields.next()? == "R").then(|| fields.nth(35)?.parse().ok())?
    }
}

#[test]
fn a_caller_is_seen_on_its_core_until_it_sleeps_or_ends() {
    use std::sync::mpsc::channel;

    let (seats, (placed, place), (done, work)) = (Seats::default(), channel(), channel::<()>());
    let (own, (stop, sleep)) = (seats.clone(), channel::<()>());
    let caller = std::thread::spawn(move || {
        let (core, mut one) = (sched_getcpu().unwrap(), CpuSet::new());
        one.set(core).unwrap();
        sched_setaffinity(Pid::from_raw(0), &one).unwrap();
        own.handle_caller(Time::ZERO);
        placed.send(core).unwrap();
        while work.try_recv().is_err() {}
        sleep.recv().unwrap();
    });
    let (core, mut now) = (place.recv().unwrap(), Time::ZERO);
    let mut look = || {
        now = now + LOOK_INTERVAL;
        seats.caller_computes(now).then(|| seats.0.callers_core.load(Relaxed))
    };
    // It may be waiting for a page.
    assert_eq!(std::iter::repeat_with(&mut look).flatten().next(), Some(core));
    done.send(()).unwrap();
    while look().is_some() {}
    stop.send(()).unwrap();
    caller.join().unwrap();
    while look().is_some() {}
}

#[test]
fn a_thread_finds_its_core_taken_and_keeps_its_affinity_whether_or_not_it_can_move() {
    let (seats, this_thread) = (Seats::default(), Pid::from_raw(0));
    let (allowed, mut one) = (sched_getaffinity(this_thread).unwrap(), CpuSet::new());
    one.set(sched_getcpu().unwrap()).unwrap();
    sched_setaffinity(this_thread, &one).unwrap();
    assert!(!seats.sit(1) && !seats.sit(0) && seats.sit(1) && seats.move_away().is_err());
    sched_setaffinity(this_thread, &allowed).unwrap();
    assert_eq!(seats.move_away().is_ok(), allowed != one);
    assert_eq!(sched_getaffinity(this_thread), Ok(allowed));
}
