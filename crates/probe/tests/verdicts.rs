//! Probers on a modelled network: the right link is blamed, soon, and no other ever is.

mod support;

use std::sync::Arc;

use graywire_transport::{Endpoint, PrivateHeap, Recovery, TransportConfig};
use graywire_wire::{Direction, Symptom, Time};
use support::{DIRECT, Fault, Job, Links, MS, down, up};

/// The table is a snapshot, so a regression is a diff.
#[test]
fn time_to_a_verdict() {
    let large = |fault| Fault { min_bytes: 1000, ..fault };
    let faults = [
        ("dead down", down(1.0), Symptom::Silent, Direction::Both),
        ("dead up", up(1.0), Symptom::Silent, Direction::Both),
        ("5% up", up(0.05), Symptom::Lossy, Direction::Up),
        ("0.5% down", down(0.005), Symptom::Lossy, Direction::Down),
        ("0.5% up", up(0.005), Symptom::Lossy, Direction::Up),
        ("0.5% of large", large(down(0.005)), Symptom::Lossy, Direction::Down),
        ("all large", large(up(1.0)), Symptom::Lossy, Direction::Up),
    ];
    let mut table = String::from("ms, of 7 seeds              median  worst\n");
    for (name, links, busy, loopbacks) in [
        ("idle", Links::LONG, false, false),
        ("busy", Links::LONG, true, false),
        ("direct", DIRECT, true, false),
        ("resting", DIRECT, false, false),
        ("mirror", Links::LONG, false, true),
        ("+ busy", Links::LONG, true, true),
    ] {
        // A resting NIC in direct mode sends no full-size probes.
        let tried = if busy || links.managed { &faults[..] } else { &faults[..5] };
        for &(what, fault, symptom, direction) in tried {
            // A loopback's probe goes both ways.
            let direction = if loopbacks { Direction::Both } else { direction };
            let mut times: Vec<_> = (0..7)
                .map(|seed| {
                    let mut job = Job { busy, ..Job::with_loopbacks(loopbacks, links, 4, seed) };
                    let took = job.detect(fault);
                    assert_eq!(job.blamed(), [0].into(), "{name} {what}");
                    let link_fault = job.verdicts[0].1.fault.unwrap();
                    assert_eq!(
                        (link_fault.symptom, link_fault.direction),
                        (symptom, direction),
                        "{name} {what}"
                    );
                    took
                })
                .collect();
            times.sort_unstable();
            table += &format!("{name:8}{what:18}{:8}{:7}\n", times[3], times[6]);
        }
    }
    insta::assert_snapshot!(table);
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_on_a_managed_fabric_a_light_loss_of_large_frames_is_late() {
    for seed in 0..7 {
        let took = Job::new(Links::LONG, 4, seed).detect(Fault { min_bytes: 1000, ..down(0.005) });
        assert!(took < 200, "late on seed {seed}: {took} ms");
    }
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_resting_link_that_is_not_watched_is_late() {
    for seed in 0..7 {
        let took = Job::new(DIRECT, 4, seed).detect(up(0.005));
        assert!(took < 200, "late on seed {seed}: {took} ms");
    }
}

#[test]
fn with_two_servers_only_the_ends_of_the_faulty_path_are_blamed() {
    for fault in [down(0.005), up(1.0)] {
        let mut job = Job { busy: true, ..Job::new(DIRECT, 2, 1) };
        assert!(job.detect(fault) < 500);
        assert!(job.blamed().is_subset(&[0, 2].into()));
        job.star.faults[0] = Fault::default();
        job.busy = false;
        job.run(3000 * MS);
        let returns = job.verdicts.iter().filter(|(_, it)| it.fault.is_none());
        assert_eq!(returns.count(), job.blamed().len());
    }
}

#[test]
fn peers_that_are_absent_or_stall_take_no_link_out() {
    for (links, servers) in [(Links::LONG, 4), (DIRECT, 4), (DIRECT, 2)] {
        let mut job = Job { busy: true, ..Job::new(links, servers, 1) };
        for fault in &mut job.star.faults[2..] {
            fault.paused_until = Time::ZERO + 1000 * MS;
        }
        job.run(1200 * MS);
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let rank = random.usize(..job.star.faults.len());
            let until = &mut job.star.faults[rank].paused_until;
            *until = (*until).max(job.star.now + random.u32(1..300) * MS);
            job.run(30 * MS);
        }
        assert_eq!(job.verdicts, []);
    }
}

#[test]
fn congestion_noise_and_disorder_take_no_link_out() {
    let mut job = Job { busy: true, ..Job::new(Links { queue_frames: 128, ..Links::LONG }, 4, 1) };
    job.star.faults.fill(Fault {
        loss_up: 1e-5,
        loss_down: 1e-5,
        disorder: 0.001,
        ..Fault::default()
    });
    for _ in 0..150 {
        job.star.flood(0, 1024);
        job.run(20 * MS);
    }
    assert!(job.star.queue_drops > 1000);
    assert_eq!(job.verdicts, []);
}

#[test]
fn short_queues_that_drop_without_marking_take_no_link_out() {
    overflow_short_queues(4, 20_000);
}

#[test]
fn nor_do_5000_such_drops_a_second() {
    overflow_short_queues(12, 2000);
}

/// The job has `within_ms` to cause 10,000 drops.
fn overflow_short_queues(hosts: u32, within_ms: u32) {
    let mut job = Job { busy: true, ..Job::new(Links { queue_frames: 32, ..DIRECT }, hosts, 1) };
    for nic in job.star.hosts.iter_mut().zip(0..) {
        // As in direct mode, the windows are made to fit the socket, and know nothing of the switch.
        let config = DIRECT.config(nic.1, Recovery::Selective);
        let config = TransportConfig { queue_bytes: 4 << 20, ..config };
        nic.0.transport = Endpoint::new(config, Arc::new(PrivateHeap));
    }
    job.run(2000 * MS);
    while job.star.queue_drops <= 10_000 && job.star.now < Time::ZERO + within_ms * MS {
        job.run(200 * MS);
    }
    assert!(job.star.queue_drops > 10_000, "{}", job.star.queue_drops);
    assert_eq!(job.verdicts, []);
    assert!(job.detect(down(0.005)) < 200);
    assert_eq!(job.blamed(), [0].into());
}

#[test]
fn a_flapping_link_stays_out_and_returns_once_healed() {
    for links in [Links::LONG, DIRECT] {
        let mut job = Job::new(links, 4, 1);
        for _ in 0..10 {
            (job.star.faults[0], job.busy) = (down(0.2), true);
            job.run(150 * MS);
            (job.star.faults[0], job.busy) = (Fault::default(), false);
            job.run(850 * MS);
        }
        job.run(19_000 * MS);
        let returns = job.verdicts.iter().filter(|(_, it)| it.fault.is_none());
        assert!((1..=4).contains(&returns.count()));
        assert_eq!(job.verdicts.last().unwrap().1.fault, None);
        assert!(job.verdicts.is_sorted_by(|a, b| a.1.version < b.1.version));
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
fn an_idle_nic_in_direct_mode_sends_little() {
    let mut job = Job::new(DIRECT, 8, 1);
    job.run(1000 * MS);
    // A wake-up costs as much as some twenty datagrams.
    for nic in &job.star.hosts {
        let wakes = nic.probed_at.chunk_by(|&earlier, &later| later - earlier < MS).count();
        assert!(wakes <= 40 && nic.probed_at.len() <= 1200, "{wakes}, {}", nic.probed_at.len());
    }
}

#[test]
fn ranks_that_wait_for_a_core_fail_in_time() {
    for (seed, fault) in (0..8).zip([down(0.005), up(0.005)].into_iter().cycle()) {
        let mut job = Job { busy: true, ..Job::new(DIRECT, 3, seed) };
        for (nic, rank) in job.star.hosts.iter_mut().zip(0..) {
            nic.slice = (5, rank % 5);
        }
        let took = job.detect(fault);
        assert!(took < 200, "seed {seed}: {took} ms");
        assert_eq!(job.blamed(), [0].into());
    }
}

#[test]
fn a_job_that_steps_is_watched_between_its_steps_and_rests_after_the_last() {
    let stepping = |seed| {
        let mut job = Job::new(DIRECT, 3, seed);
        job.run(100 * MS);
        for _ in 0..3 {
            job.busy = true;
            job.run(5 * MS);
            job.busy = false;
            job.run(595 * MS);
        }
        job
    };
    for seed in 0..8 {
        let took = stepping(seed).detect(down(0.005));
        assert!(took < 200, "seed {seed}: {took} ms");
    }
    let mut job = stepping(0);
    job.run(1000 * MS);
    job.star.hosts[0].probed_at.clear();
    job.run(1000 * MS);
    assert!(job.star.hosts[0].probed_at.len() <= 1200);
}

#[test]
fn another_tenants_drops_take_no_link_out() {
    // These queues drain in 0.7 and 1.4 ms.
    for (queue_frames, seed) in [(64, 1), (128, 2)] {
        let mut job = Job { busy: true, ..Job::new(Links { queue_frames, ..DIRECT }, 4, seed) };
        let mut random = fastrand::Rng::with_seed(seed);
        for _ in 0..2000 {
            job.star.flood(0, random.usize(..160));
            job.run(MS);
        }
        assert!(job.star.queue_drops > 1000, "{}", job.star.queue_drops);
        assert_eq!(job.verdicts, []);
    }
}
