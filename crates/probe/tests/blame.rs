//! Whose link is blamed in direct mode, when the probes are lost somewhere else.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use std::collections::BTreeSet;

use graywire_wire::{Rate, Time, Verdict};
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
fn among_three_servers_a_paused_reflector_hides_no_link_that_is_deaf_or_loses_what_it_sends() {
    for (seed, fault) in (0..12)
        .zip([down(1.0), up(0.05), Fault { loss_up: 0.05, ..down(0.05) }].into_iter().cycle())
    {
        let mut job = unrouted(seed);
        job.star.faults[2 + 2 * (seed as usize % 2)].paused_until = job.star.now + 9000 * MS;
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
        job.run(300 * MS);
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
    }
}

#[test]
fn among_three_servers_a_paused_reflector_hides_no_loss_on_the_way_in() {
    for (seed, fault) in one_way_losses() {
        let mut job = unrouted(seed);
        job.star.faults[2 + 2 * (seed as usize / 4 % 2)].paused_until = job.star.now + 9000 * MS;
        let took = job.detect(fault);
        job.run(300 * MS);
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

/// The test of the way in has one reflector, and waits for it to clear itself.
#[test]
fn nor_does_a_test_that_waits_hold_up_the_other() {
    for seed in 0..24 {
        let mut job = Job { busy: seed % 2 == 0, ..unrouted(seed) };
        for (nic, turn) in job.star.hosts.iter_mut().zip(seed..) {
            nic.slice = (1 + seed % 4, turn % (1 + seed % 4));
        }
        job.star.faults[2].paused_until = job.star.now + 9000 * MS;
        job.run(200 * MS);
        let took = job.detect(Fault { loss_up: 0.05, ..down(0.05) });
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
    }
}

/// The job overflows queues of so many `bytes` by itself, and a tenant helps if its volleys may have frames.
fn verdicts_beside_shallow_queues(seed: u64, bytes: usize, volley: usize) -> Vec<(Time, Verdict)> {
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
    job.verdicts
}

/// The queues hold three or four packets.
#[test]
fn shallow_queues_that_count_bytes_take_no_link_out() {
    for (seed, (bytes, volley)) in (5..).zip([(6500, 1), (6500, 3), (4000, 2), (5000, 3)]) {
        let verdicts = verdicts_beside_shallow_queues(seed, bytes, volley);
        assert_eq!(verdicts, [], "{bytes} bytes, volleys under {volley}");
    }
}

/// About one run in a hundred does, and which one moves with any change of timing.
#[test]
fn queues_of_under_three_packets_seldom_take_a_link_out() {
    let wrong = (10..60).filter(|&seed| !verdicts_beside_shallow_queues(seed, 4000, 2).is_empty());
    let wrong = Vec::from_iter(wrong);
    assert!(wrong.len() <= 2, "seeds {wrong:?}");
}

/// X4401. It stops at the first seed that shows it.
#[test]
#[should_panic(expected = "a healthy link was left")]
fn known_issue_queues_of_under_three_packets_now_and_then_take_a_link_out() {
    for seed in 115..715 {
        let verdicts = verdicts_beside_shallow_queues(seed, 4000, 2);
        assert_eq!(verdicts, [], "a healthy link was left on seed {seed}");
    }
}

/// No probe ever meets the queue empty.
#[test]
fn a_queue_that_was_full_before_the_job_began_takes_no_link_out() {
    for seed in 0..4 {
        let mut job = Job::new(Links { rate: Rate(100_000_000), ..DIRECT }, 4, seed);
        job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
        job.star.flood(0, 256);
        for _ in 0..3000 {
            job.run(MS);
            job.star.flood(0, job.random.usize(6..14));
        }
        assert!(job.star.queue_drops > 1000, "{}", job.star.queue_drops);
        assert_eq!(job.verdicts, [], "seed {seed}");
    }
}

/// The one reflector that comes back has a long run of probes unanswered, as if this link had lost them.
#[test]
fn the_first_echoes_after_the_reflectors_outage_take_no_link_out() {
    for (seed, outage) in (0..12).zip([20, 35, 300, 900].into_iter().cycle()) {
        let mut job = watched(4, seed);
        job.run(100 * MS);
        for reflector in [2, 4, 6] {
            job.star.faults[reflector] =
                Fault { paused_until: job.star.now + outage * MS, ..down(1.0) };
        }
        job.run(outage * MS);
        job.star.faults[2 + 2 * (seed as usize % 3)] = Fault::default();
        job.run(400 * MS);
        assert!(!job.blamed().contains(&0), "seed {seed}: {:?}", job.verdicts);
    }
}

#[test]
fn a_link_that_loses_nearly_everything_is_left_in_time() {
    for loss in [0.97, 0.7, 0.8, 0.9, 0.995] {
        for (seed, fault) in
            (0..8).zip([down(loss), down(loss), up(loss), up(loss)].into_iter().cycle())
        {
            let mut job = if seed < 4 { watched(4, seed) } else { unrouted(seed) };
            let took = job.detect(fault);
            assert!(took < 200, "seed {seed}, {fault:?}: {took} ms");
            assert_eq!(job.blamed(), [0].into());
        }
    }
}

/// Each frame waits for a core before the kernel can date it, so few echoes seem to have met empty queues.
#[test]
#[should_panic(expected = "late")]
fn known_issue_on_busy_cores_a_link_that_loses_nearly_everything_is_late() {
    for (seed, fault) in (0..12).zip([down(0.9), up(0.9)].into_iter().cycle()) {
        let mut job = unrouted(seed);
        for (nic, turn) in job.star.hosts.iter_mut().zip(seed..) {
            (nic.slice, nic.is_tunnelled) = ((7 + turn % 3, turn % 7), true);
        }
        let took = job.detect(fault);
        assert!(took < 200, "late on seed {seed}: {took} ms");
    }
}

/// A job on busy cores, where a path that passes for congested gives no more evidence.
fn on_busy_cores(seed: u64) -> Job {
    let mut job =
        Job { busy: true, ..Job::new(Links { rate: Rate(100_000_000), ..DIRECT }, 4, seed) };
    for (nic, turn) in job.star.hosts.iter_mut().zip(seed..) {
        nic.prober.never_rest();
        (nic.slice, nic.is_tunnelled) = ((3 + turn % 3, turn % 3), true);
    }
    job.run(5 * seed as u32 * MS);
    job
}

#[test]
fn a_datagram_that_is_lost_on_the_way_that_is_not_tried_is_no_sign_of_a_queue() {
    for seed in 0..12 {
        let mut job = on_busy_cores(seed);
        job.star.hosts[0].loses_every = 10;
        let took = job.detect(down(0.005));
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_on_busy_cores_a_heavy_loss_both_ways_is_late() {
    for seed in 0..8 {
        let took = on_busy_cores(seed).detect(Fault { loss_up: 0.2, ..down(0.2) });
        assert!(took < 200, "late on seed {seed}: {took} ms");
    }
}

/// Z3303.
#[test]
#[should_panic(expected = "late")]
fn known_issue_so_at_times_is_a_loss_of_a_twentieth_each_way() {
    for seed in 0..200 {
        let took = on_busy_cores(seed).detect(Fault { loss_up: 0.05, ..down(0.05) });
        assert!(took < 200, "late on seed {seed}: {took} ms");
    }
}

#[test]
fn among_three_servers_two_deaf_links_do_not_take_the_third_with_them() {
    for seed in 0..8 {
        let mut job = unrouted(seed);
        (job.star.faults[0], job.star.faults[2]) = (down(1.0), down(1.0));
        job.run(200 * MS);
        assert_eq!(job.blamed(), [0, 2].into(), "seed {seed}");
        job.run(1000 * MS);
        assert_eq!(job.blamed(), [0, 2].into(), "seed {seed}");
    }
}

/// Nothing tells them from a third that alone cannot send.
#[test]
#[should_panic(expected = "the healthy link")]
fn known_issue_among_three_servers_two_dead_links_take_the_third_with_them() {
    for seed in 0..8 {
        let mut job = unrouted(seed);
        let dead = Fault { loss_up: 1.0, ..down(1.0) };
        (job.star.faults[0], job.star.faults[2]) = (dead, dead);
        job.run(300 * MS);
        assert!(!job.blamed().contains(&4), "the healthy link was left on seed {seed}");
    }
}

fn one_way_losses() -> impl Iterator<Item = (u64, Fault)> {
    (0..12).zip([down(0.05), up(0.05), down(0.005), up(0.005)].into_iter().cycle())
}

/// The others have mended, and are serving their hold-downs.
#[test]
fn of_a_rails_last_two_links_only_the_gray_one_is_left() {
    for (seed, fault) in one_way_losses() {
        let mut job = watched(4, seed);
        for (nic, out) in (0..8).flat_map(|nic| [(nic, 2), (nic, 4)]) {
            job.star.hosts[nic].prober.set_excluded(out, true);
        }
        let took = job.detect(fault);
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

#[test]
fn a_route_between_the_rails_tells_which_end_of_two_servers_is_faulty() {
    for (seed, fault) in one_way_losses().chain([(0, down(1.0)), (1, up(1.0))]) {
        let mut job = watched(2, seed);
        let took = job.detect(fault);
        job.run(300 * MS);
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

#[test]
fn and_it_clears_the_third_link_of_a_rail_whose_other_two_are_faulty() {
    for (seed, fault) in one_way_losses().chain([(0, down(1.0)), (1, up(1.0))]) {
        let mut job = watched(3, seed);
        job.run(100 * MS);
        (job.star.faults[0], job.star.faults[2]) = (fault, fault);
        job.run(400 * MS);
        assert_eq!(job.blamed(), [0, 2].into(), "seed {seed}");
    }
}

/// No route joins the rails, so both links are on every path that crosses either.
#[test]
#[should_panic(expected = "the healthy end")]
fn known_issue_a_lone_reflectors_loss_takes_the_healthy_end_out() {
    for (seed, fault) in one_way_losses() {
        let mut job = watched(2, seed);
        job.star.hosts.iter_mut().for_each(|nic| nic.astray = Some(Vec::new()));
        job.detect(fault);
        assert_eq!(job.blamed(), [0].into(), "the healthy end was left on seed {seed}");
    }
}

#[test]
fn a_small_mtu_is_a_links_fault_only_beside_one_that_carries_full_frames() {
    let narrow = Fault { mtu_bytes: Some(1200), ..Fault::default() };
    for (links, blamed) in [(0..8, None), (0..2, None), (0..1, Some(0))] {
        let mut job = Job { busy: true, ..Job::new(DIRECT, 4, 1) };
        job.star.faults[links.clone()].fill(narrow);
        job.run(400 * MS);
        assert_eq!(job.blamed(), blamed.into_iter().collect(), "{links:?} are narrow");
        job.star.faults[2] = Fault { loss_up: 0.05, min_bytes: 900, ..job.star.faults[2] };
        job.run(400 * MS);
        assert_eq!(job.blamed(), blamed.into_iter().chain([2]).collect(), "{links:?} are narrow");
    }
}

#[test]
fn one_servers_small_mtu_hides_no_loss_of_full_frames_among_the_others() {
    let mut job = Job { busy: true, ..Job::new(DIRECT, 4, 1) };
    job.star.faults[2..4].fill(Fault { mtu_bytes: Some(1200), ..Fault::default() });
    job.run(300 * MS);
    assert!(job.detect(Fault { min_bytes: 1300, ..up(0.05) }) < 500);
    assert_eq!(job.blamed(), [0].into());
}

/// Three servers with no route between their rails. The second has a small MTU.
fn beside_a_narrow_server(seed: u64) -> Job {
    let mut job = Job { busy: true, ..unrouted(seed) };
    job.star.faults[2..4].fill(Fault { mtu_bytes: Some(1200), ..Fault::default() });
    job.run(300 * MS);
    job
}

/// The gray link's own judge may be late, or have spoken already.
#[test]
fn a_narrow_server_is_no_second_witness_against_a_gray_links_neighbour() {
    for seed in 0..6 {
        let mut job = beside_a_narrow_server(seed);
        let now = job.star.now;
        job.star.hosts[4].prober.set_duty(now, false);
        job.star.faults[4] = down(0.05);
        job.run(800 * MS);
        assert_eq!(job.blamed(), [].into(), "seed {seed}");
        let now = job.star.now;
        job.star.hosts[4].prober.set_duty(now, true);
        job.run(800 * MS);
        assert_eq!(job.blamed(), [4].into(), "seed {seed}");
    }
}

/// Only the two wide servers see it, so either end may be left.
#[test]
fn but_a_loss_of_full_frames_alone_is_still_found_beside_it() {
    for seed in 0..6 {
        let mut job = beside_a_narrow_server(seed);
        let took = job.detect(Fault { min_bytes: 1300, ..[up, down][seed as usize % 2](0.05) });
        assert!(took < 3000, "seed {seed}: {took} ms");
        assert!(job.blamed().is_subset(&[0, 4].into()), "seed {seed}: {:?}", job.blamed());
    }
}

#[test]
fn on_busy_cores_a_small_mtu_does_not_pass_for_a_full_queue() {
    for seed in 0..12 {
        let mut job = on_busy_cores(seed);
        job.star.faults[2..4].fill(Fault { mtu_bytes: Some(1200), ..Fault::default() });
        job.run(300 * MS);
        let took = job.detect(up(0.05));
        assert!(took < 300, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
    }
}
