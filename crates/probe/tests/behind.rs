//! Hosts that fall behind, as many do in a large job, must not stay blind for it.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use graywire_wire::Rate;
use support::{DIRECT, Job, Links, MS, down, up};

/// Links of 100 Mbit/s, on which a frame takes 0.11 ms, behind queues that never overflow.
fn watched(seed: u64) -> Job {
    let mut job =
        Job::new(Links { rate: Rate(100_000_000), queue_frames: 4000, ..DIRECT }, 4, seed);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
    job.run(300 * MS);
    job
}

/// Has a tenant send so many frames to every link in 10 ms.
fn load_all(job: &mut Job, frames: usize) {
    (0..8).for_each(|nic| job.star.flood(nic, frames));
    job.run(10 * MS);
}

#[test]
fn soon_after_a_long_delay_on_all_links_a_gray_one_is_left_in_time() {
    for (seed, fault) in (0..4).zip([down(0.005), up(0.005)].into_iter().cycle()) {
        let mut job = watched(seed);
        // The delay grows to 180 ms, stays so for half a second, and goes.
        (0..16).for_each(|_| load_all(&mut job, 190));
        (0..50).for_each(|_| load_all(&mut job, 85));
        job.run(2000 * MS);
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into());
    }
}
