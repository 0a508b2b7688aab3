//! Whose link is blamed in direct mode, when the probes are lost somewhere else.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use std::collections::BTreeSet;

use graywire_wire::Rate;
use support::{DIRECT, Fault, Job, Links, MS, down, up};

fn watched(servers: u32, seed: u64) -> Job {
    let mut job = Job::new(DIRECT, servers, seed);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
    job
}

#[test]
fn all_of_a_faulty_leafs_links_are_left_in_time_and_no_other() {
    let leaves = [(12, 0..6, 1), (8, 4..8, 1), (14, 1..13, 1), (10, 0..10, 2), (20, 15..20, 1)];
    for (seed, (servers, leaf, stride)) in (0..).zip(leaves) {
        for fault in [Fault { loss_up: 0.005, ..down(0.005) }, Fault { loss_up: 1.0, ..down(1.0) }]
        {
            let mut job = watched(servers, seed);
            job.run(100 * MS);
            let links = BTreeSet::from_iter(leaf.clone().step_by(stride).map(|server| 2 * server));
            links.iter().for_each(|&link| job.star.faults[link as usize] = fault);
            job.run(200 * MS);
            assert_eq!(job.blamed(), links, "{leaf:?} of {servers}, {fault:?}");
            job.run(300 * MS);
            assert_eq!(job.blamed(), links, "{leaf:?} of {servers}, {fault:?}");
        }
    }
}

/// Three servers, whose kernels take a datagram for one NIC's address on another.
fn unrouted(seed: u64) -> Job {
    let mut job = watched(3, seed);
    job.star.hosts.iter_mut().for_each(|nic| nic.astray = Some(Vec::new()));
    job.run((100 + seed as u32) * MS);
    job
}

#[test]
fn among_three_servers_an_echo_by_another_nic_does_not_clear_a_deaf_link() {
    for seed in 0..8 {
        let mut job = Job { busy: seed % 2 == 0, ..unrouted(seed) };
        let took = job.detect(down(1.0));
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
fn it_still_clears_a_link_whose_reflectors_are_dead_or_paused() {
    for seed in 0..8 {
        let mut job = unrouted(seed);
        job.star.faults[2].paused_until = job.star.now + 900 * MS;
        assert!(job.detect(up(1.0)) < 200);
        job.run(1000 * MS);
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
#[should_panic(expected = "was missed")]
fn known_issue_among_three_servers_a_deaf_link_stays_while_a_reflector_is_paused() {
    let mut job = unrouted(0);
    job.star.faults[2].paused_until = job.star.now + 9000 * MS;
    job.detect(down(1.0));
}

/// The queues hold three or four packets. The job overflows them by itself, and in three runs a tenant helps.
#[test]
fn shallow_queues_that_count_bytes_take_no_link_out() {
    for (seed, (bytes, volley)) in (5..).zip([(6500, 1), (6500, 3), (4000, 2), (5000, 3)]) {
        let links = Links { rate: Rate(100_000_000), queue_frames: 16, ..DIRECT };
        let mut job = Job { busy: true, ..Job::new(links, 4, seed) };
        job.star.faults.fill(Fault { queue_bytes: Some(bytes), ..Fault::default() });
        let mut random = fastrand::Rng::with_seed(seed);
        for _ in 0..400 {
            job.run(MS);
            for _ in 0..40 {
                job.star.flood(0, random.usize(..volley));
                job.star.run(MS / 4);
            }
        }
        assert!(job.star.queue_drops > 1000, "{}", job.star.queue_drops);
        assert_eq!(job.verdicts, [], "{bytes} bytes, volleys under {volley}");
    }
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_link_that_loses_nearly_everything_is_late() {
    for seed in 0..4 {
        let mut job = watched(4, seed);
        job.run(100 * MS);
        job.star.faults[0] = down(0.97);
        job.run(200 * MS);
        assert_eq!(job.blamed(), [0].into(), "late on seed {seed}");
    }
}

#[test]
#[should_panic(expected = "the healthy link")]
fn known_issue_among_three_servers_two_dead_links_take_the_third_with_them() {
    for seed in 0..8 {
        let mut job = unrouted(seed);
        (job.star.faults[0], job.star.faults[2]) = (down(1.0), down(1.0));
        job.run(300 * MS);
        assert!(!job.blamed().contains(&4), "the healthy link was left on seed {seed}");
    }
}
