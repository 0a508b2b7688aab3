//! Moves a caller that polls off the core of another rank that does, once the kernel has long failed to.
//!
//! Two such callers take turns at their core, so each hop of a call waits for one of them to offer it. A short call
//! then takes three times as long. The kernel may leave them so for seconds, beside an idle core. Nothing is pinned.
//! See `journal/late-peers-and-shared-cores.md`.

use std::time::Duration;

use graywire_shm::peers::Peers;
use graywire_wire::Time;
use nix::sched::{CpuSet, sched_getaffinity, sched_getcpu};
use nix::unistd::Pid;

use super::seats::move_to;

/// The kernel knows the machine better, and has several ticks in which to part them.
const PATIENCE: Duration = Duration::from_millis(20);

/// For how long a caller has been giving its core to a neighbour.
#[derive(Default)]
pub struct Crowding {
    since: Time,
    latest: Time,
}

impl Crowding {
    /// Learns that the calling thread has `now` got back a core that it had offered.
    pub fn handle_return(&mut self, now: Time, peers: &Peers) {
        let Ok(core) = sched_getcpu() else { return };
        if peers.drivers_seats().any(|it| it == core) && self.has_lasted(now) {
            // Or the neighbour would leave too.
            peers.publish_seat(None);
            // A thread that cannot move is only slower.
            let _ = leave(core, peers.drivers_seats());
        }
        peers.publish_seat(sched_getcpu().ok());
    }

    fn has_lasted(&mut self, now: Time) -> bool {
        let has_lapsed = now - std::mem::replace(&mut self.latest, now) > PATIENCE / 2;
        let has_lasted = !has_lapsed && now - self.since >= PATIENCE;
        self.since = if has_lapsed || has_lasted { now } else { self.since };
        has_lasted
    }
}

/// Moves the calling thread from its `core` to the nearest that it may use and that is not `taken`, which is the
/// likeliest to have the same memory. Its affinity is then as it was.
fn leave(core: usize, taken: impl Iterator<Item = usize>) -> nix::Result<()> {
    let this_thread = Pid::from_raw(0);
    let allowed = sched_getaffinity(this_thread)?;
    let (mut free, mut nearest) = (allowed, CpuSet::new());
    taken.chain([core]).for_each(|it| _ = free.unset(it));
    let choices = (0..CpuSet::count()).filter(|&it| free.is_set(it) == Ok(true));
    let Some(choice) = choices.min_by_key(|it| it.abs_diff(core)) else { return Ok(()) };
    nearest.set(choice)?;
    move_to(&nearest, &allowed)
}

#[test]
fn only_sharing_that_goes_on_moves_a_caller() {
    let moves = |every_ms: u64| {
        let (mut crowding, times) = (Crowding::default(), (1000..1050).step_by(every_ms as usize));
        Vec::from_iter(times.filter(|ms| crowding.has_lasted(Time(ms * 1_000_000))))
    };
    assert_eq!([moves(1), moves(10), moves(11)], [vec![1020, 1040], vec![1020, 1040], vec![]]);
}

#[test]
fn a_caller_keeps_its_affinity_whether_or_not_it_can_move() {
    let this_thread = Pid::from_raw(0);
    let mut allowed = sched_getaffinity(this_thread).unwrap();
    let cores = Vec::from_iter((0..CpuSet::count()).filter(|&it| allowed.is_set(it).unwrap()));
    for &core in &cores {
        nix::sched::sched_setaffinity(this_thread, &allowed).unwrap();
        for taken in [&[][..], &cores] {
            leave(core, taken.iter().copied()).unwrap();
            assert_eq!(sched_getaffinity(this_thread), Ok(allowed));
        }
        allowed.unset(core).unwrap();
    }
}
