//! How closely direct mode watches a link that is under no suspicion, and what that costs.

#[allow(dead_code, reason = "the other tests use the rest")]
mod support;

use std::sync::Arc;

use graywire_probe::{Prober, Reachability};
use graywire_topology::{Layout, NicMap};
use graywire_transport::Recovery;
use graywire_wire::Time;
use support::{DIRECT, Fault, Job, Links, MS, down, up};

fn gray_links() -> impl Iterator<Item = (u64, Fault)> {
    (0..40).zip([down(0.005), up(0.005)].into_iter().cycle())
}

#[test]
fn a_nic_that_never_rests_fails_an_idle_link_in_time() {
    for (seed, fault) in gray_links() {
        let mut job = Job::new(DIRECT, 3, seed);
        job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
        job.run(200 * MS);
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
fn an_idle_nic_spares_a_dear_processor_what_the_deadline_allows() {
    for (seed, fault) in gray_links().take(12) {
        let mut job = watched(DIRECT, 4, seed);
        for nic in &mut job.star.hosts {
            (0..40).for_each(|_| nic.prober.handle_sending_time(MS / 200));
        }
        job.run(500 * MS);
        // With its echoes. A round in every 10 ms would make 6,400.
        let sent = job.star.hosts[0].probed_at.len();
        assert!((3500..4300).contains(&sent), "{sent}");
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

/// The hardest case: no other rank has called yet, and this one's call sends nothing by its own NIC.
#[test]
fn a_call_finds_what_went_wrong_in_a_rest() {
    for (seed, fault) in gray_links() {
        let mut job = Job::new(DIRECT, 3, seed);
        job.run(500 * MS);
        job.star.faults[0] = fault;
        job.star.hosts[0].prober.handle_call(job.star.now);
        job.run(100 * MS);
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
    }
}

#[test]
fn one_call_does_not_end_the_rest_for_long() {
    let mut job = Job::new(DIRECT, 3, 1);
    job.run(500 * MS);
    job.star.hosts[0].prober.handle_call(job.star.now);
    job.run(200 * MS);
    job.star.hosts[0].probed_at.clear();
    job.run(1000 * MS);
    assert!(job.star.hosts[0].probed_at.len() <= 1200);
}

/// The echoes come close together all the same, as from a NIC that delivers in batches.
#[test]
fn a_processor_that_is_slow_to_send_probes_less_and_tests_as_quickly() {
    let each = MS / 4;
    for (seed, fault) in gray_links().take(4) {
        let slowed = |mut job: Job| {
            for nic in &mut job.star.hosts {
                (0..40).for_each(|_| nic.prober.handle_sending_time(each));
            }
            job.run(1000 * MS);
            job
        };
        let sent = slowed(watched(DIRECT, 3, seed)).star.hosts[0].probed_at.len();
        // An eighth of the time goes to its own probes, and as much to its echoes.
        assert!(each * sent as u32 <= 250 * MS, "seed {seed}: {sent}");

        let mut job = slowed(Job::new(DIRECT, 3, seed));
        job.star.faults[0] = fault;
        job.star.hosts[0].prober.handle_call(job.star.now);
        job.run(100 * MS);
        assert_eq!(job.blamed(), [0].into(), "seed {seed}");
    }
}

#[test]
fn frames_that_are_only_out_of_order_cost_little_and_hide_no_loss() {
    let frames_sent = |job: &Job| job.star.hosts[0].probed_at.len();
    for (seed, fault) in gray_links().take(4) {
        let mut job = Job { busy: true, ..Job::new(DIRECT, 3, seed) };
        let late = Fault { disorder: 0.002, ..Fault::default() };
        job.star.faults.fill(late);
        job.run(500 * MS);
        let before = frames_sent(&job);
        job.run(1000 * MS);
        // Background probing alone sends 11,200, counting echoes. With a test for every loss report it is
        // 160,000.
        assert!(frames_sent(&job) - before < 30_000, "{}", frames_sent(&job) - before);
        assert_eq!(job.verdicts, []);
        let took = job.detect(Fault { disorder: late.disorder, ..fault });
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

fn watched(links: Links, servers: u32, seed: u64) -> Job {
    let mut job = Job::new(links, servers, seed);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.never_rest());
    job
}

/// No traffic helps, and each process runs in only one millisecond of three.
#[test]
fn distant_and_crowded_machines_find_a_gray_link_in_time_and_say_its_rate() {
    let onset = |(seed, fault)| {
        let mut job = watched(Links { delay: 3 * MS / 4, ..DIRECT }, 4, seed);
        job.star.hosts.iter_mut().zip(seed..).for_each(|(nic, turn)| nic.slice = (3, turn % 3));
        let took = job.detect(fault);
        assert_eq!(job.blamed(), [0].into());
        let loss_ppm = job.verdicts[0].1.fault.unwrap().loss_ppm;
        assert!((2500..12_000).contains(&loss_ppm), "seed {seed}: {loss_ppm}");
        took
    };
    let mut times: Vec<_> =
        (0..100).zip([down(0.005), up(0.005)].into_iter().cycle()).map(onset).collect();
    times.sort_unstable();
    assert!(times[94] < 200 && times[99] < 1000, "{times:?}");
}

#[test]
fn loss_under_a_thousandth_takes_no_link_out() {
    let mut job = watched(DIRECT, 4, 1);
    job.star.faults[0] = Fault { loss_up: 0.0009, loss_down: 0.0009, ..Fault::default() };
    job.run(20_000 * MS);
    assert_eq!(job.verdicts, []);
}

#[test]
fn a_link_is_left_only_if_it_is_worse_than_its_siblings() {
    let mut job = watched(DIRECT, 4, 1);
    job.star.faults.fill(down(0.005));
    job.run(2000 * MS);
    assert_eq!(job.verdicts, []);
    assert!(job.detect(down(0.05)) < 200);
    // Its sibling then has no control, and reports its own rate so that the job can choose between the two.
    assert!(
        job.verdicts[0].1.link == 0 && job.blamed().is_subset(&[0, 1].into()),
        "{:?}",
        job.verdicts
    );
}

/// How long a link takes to be left once it loses 0.5% more than the 0.1% that all others lose each way.
fn onset_in_a_lossy_network((seed, fault): (u64, Fault)) -> u128 {
    let mut job = watched(DIRECT, 4, seed);
    job.star.faults.fill(Fault { loss_up: 0.001, ..down(0.001) });
    job.run(1500 * MS);
    let took =
        job.detect(Fault { loss_up: fault.loss_up + 0.001, ..down(fault.loss_down + 0.001) });
    assert_eq!(job.blamed(), [0].into(), "seed {seed}");
    took
}

#[test]
fn among_links_that_all_lose_a_little_a_gray_one_is_mostly_left_in_time() {
    let mut times: Vec<_> = gray_links().take(12).map(onset_in_a_lossy_network).collect();
    times.sort_unstable();
    assert!(times[8] < 200 && times[11] < 1000, "{times:?}");
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_among_links_that_all_lose_a_little_a_gray_one_is_sometimes_late() {
    assert!(gray_links().map(onset_in_a_lossy_network).all(|took| took < 200), "late");
}

#[test]
fn a_server_with_one_nic_sends_no_probes() {
    let (config, layout) = (DIRECT.config(0, Recovery::Selective), Layout::uniform(4, 1, 4));
    let map = Arc::new(NicMap::one_each(Arc::new(layout)));
    let mut prober = Prober::new(config, map, Reachability::default(), Time::ZERO);
    prober.handle_call(Time::ZERO);
    assert_eq!(prober.next_wake(true), Time::NEVER);
}

#[test]
fn a_reflectors_pause_does_not_delay_the_next_dead_links_verdict() {
    let mut job = watched(DIRECT, 4, 1);
    job.run(100 * MS);
    job.star.faults[2].paused_until = job.star.now + 900 * MS;
    job.run(900 * MS);
    let took = job.detect(down(1.0));
    assert!(took < 200, "{took} ms");
}

#[test]
fn nor_does_a_nics_own_pause() {
    let mut job = watched(DIRECT, 4, 1);
    job.run(100 * MS);
    job.star.faults[0].paused_until = job.star.now + 900 * MS;
    job.run(1000 * MS);
    let took = job.detect(down(1.0));
    assert!(took < 200, "{took} ms");
}

#[test]
fn among_three_servers_a_paused_rank_does_not_shift_the_blame_for_a_dead_link() {
    for seed in 0..8 {
        let mut job = watched(DIRECT, 3, seed);
        job.run((100 + seed as u32) * MS);
        job.star.faults[2 + 2 * (seed as usize % 2)].paused_until = job.star.now + 900 * MS;
        let took = job.detect(Fault { loss_up: 1.0, ..down(1.0) });
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
fn with_no_wire_calls_bring_no_trains_and_a_loss_is_still_found() {
    let mut job = Job::new(DIRECT, 3, 1);
    job.star.hosts.iter_mut().for_each(|nic| nic.prober.forgo_trains());
    for _ in 0..100 {
        job.star.hosts[0].prober.handle_call(job.star.now);
        job.run(10 * MS);
    }
    assert!(job.star.hosts[0].probed_at.len() < 100, "{}", job.star.hosts[0].probed_at.len());
    job.busy = true;
    assert!(job.detect(down(0.005)) < 200);
}

#[test]
fn what_a_sibling_lost_before_it_mended_is_no_excuse() {
    for (seed, fault) in gray_links().take(12) {
        let mut job = watched(DIRECT, 3, seed);
        job.star.faults[1] = fault;
        job.run(800 * MS);
        job.star.faults[1] = Fault::default();
        while job.verdicts.last().unwrap().1.fault.is_some() {
            job.run(10 * MS);
        }
        job.verdicts.clear();
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
    }
}

/// Neither link's loss is the probes' doing, so no price lowers it.
#[test]
fn a_backoff_ends_though_the_better_link_still_loses() {
    let both_ways = |share| Fault { loss_up: share, ..down(share) };
    let mut job = watched(DIRECT, 3, 2);
    job.star.hosts.iter_mut().for_each(|nic| nic.astray = Some(Vec::new()));
    job.run(100 * MS);
    job.star.faults[0..2].fill(both_ways(0.5));
    job.run(1000 * MS);
    job.star.faults[1] = both_ways(0.08);
    job.run(7000 * MS);
    assert_eq!(job.verdicts.first().map(|it| it.1.link), Some(0));
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_just_after_a_backoff_a_gray_link_is_left_late() {
    let mut job = watched(DIRECT, 3, 2);
    job.run(100 * MS);
    job.star.faults.fill(Fault { loss_up: 0.3, ..down(0.3) });
    job.run(500 * MS);
    job.star.faults.fill(Fault::default());
    job.star.faults[0] = up(0.01);
    job.run(200 * MS);
    assert_eq!(job.blamed(), [0].into(), "late");
}
