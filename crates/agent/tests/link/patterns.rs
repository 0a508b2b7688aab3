//! Losses that are not steady and independent, on a link of 10 Gbit/s.

use graywire_agent::Speed;

use crate::model::Link;
use crate::{GIGABIT, both_know};

fn claiming_to_be_fast(seed: u64, frames_per_ms: u32) -> Link {
    let mut link = Link::new(seed, true, frames_per_ms);
    let speed = Speed { bits_per_s: Some(10_000_000_000), is_own: true };
    link.ends.iter_mut().for_each(|it| it.nic.speed = speed);
    link
}

pub fn fast(seed: u64, frames_per_ms: u32) -> Link {
    let mut link = claiming_to_be_fast(seed, frames_per_ms);
    link.stays_fit(900 + seed % 16);
    link
}

/// Idle or busy, 99 onsets in 100 must be found within 200 ms of the end of `strike`, and all within 1 s.
#[track_caller]
fn is_found_in_time(onsets: u64, strike: impl Fn(&mut Link, u64)) {
    for load in [0, 4, GIGABIT] {
        let time = |seed| {
            let mut link = fast(seed, load);
            strike(&mut link, seed);
            link.until(1000, both_know).unwrap()
        };
        let mut times = Vec::from_iter((0..onsets).map(time));
        times.sort();
        let [median, high, worst] = [50, 99, 100].map(|it| times[times.len() * it / 100 - 1]);
        println!("load {load}: median {median}, 99% {high}, worst {worst}");
        assert!(high <= 200, "load {load}: {times:?}");
    }
}

/// As when its interface claims 10 Gbit/s, and a policer allows 100 Mbit/s.
#[test]
fn a_wire_that_is_narrower_than_it_claims_is_not_condemned_for_the_probes_sake() {
    for (seed, load) in (0..20).zip([0, 4].into_iter().cycle()) {
        let mut link = claiming_to_be_fast(seed, load);
        link.ends
            .iter_mut()
            .for_each(|it| (it.nic.burst_bytes, it.nic.loss) = (Some(200_000), 1e-4));
        link.stays_fit(10_000);
        link.ends[0].nic.loss = 0.005;
        link.until(200, both_know).unwrap();
    }
}

#[test]
fn a_steady_loss() {
    is_found_in_time(300, |link, _| link.ends[0].nic.loss = 0.005);
}

#[test]
fn a_loss_of_large_frames_alone() {
    is_found_in_time(300, |link, _| link.ends[0].nic.large_loss = 0.005);
}

#[test]
fn a_loss_in_runs() {
    is_found_in_time(300, |link, seed| {
        link.ends[0].nic.since_run = Some(fastrand::Rng::with_seed(seed).u32(8..1600));
    });
}

#[test]
fn thin_traffic_spares_half_as_many_probes_and_runs_are_still_found_in_time() {
    for load in [8, 12, 16] {
        let mut times = Vec::from_iter((0..200).map(|seed| {
            let mut link = fast(seed, load);
            let before = link.ends[0].nic.probes_sent;
            link.stays_fit(160);
            let per_s = (link.ends[0].nic.probes_sent - before) * 1000 / 160;
            assert!(per_s <= 10_100 - 500 * u64::from(load), "load {load}: {per_s}");
            link.ends[0].nic.since_run = Some(fastrand::Rng::with_seed(seed).u32(8..1600));
            link.until(1000, both_know).unwrap()
        }));
        times.sort();
        assert!(times[198] <= 190, "load {load}: {times:?}");
    }
}

/// The next run may be a seventh of a second away, so the probes must not wait for the colours' proof.
#[test]
fn a_run_that_strikes_only_thin_traffic_brings_probes_in_the_next_round() {
    let probes_after = |seed, run_ms| {
        let mut link = fast(seed, 4);
        let before = link.ends[0].nic.probes_sent;
        link.ends[0].nic.traffic_loss = 1.0;
        link.until(run_ms, |_| false);
        link.ends[0].nic.traffic_loss = 0.0;
        link.until(26, |_| false);
        link.ends[0].nic.probes_sent - before
    };
    for seed in 0..32 {
        assert!(probes_after(seed, 0) <= 320 && probes_after(seed, 2) > 1000, "seed {seed}");
    }
}

/// Every query then seems to show a run.
#[test]
fn thin_traffic_that_queries_overtake_costs_bounded_probes_and_hides_no_fault() {
    let mut times = Vec::from_iter((0..100).map(|seed| {
        let mut link = fast(seed, 4);
        link.ends[0].nic.backlog_ms = 2;
        link.stays_fit(2000);
        let before = link.ends[0].nic.probes_sent;
        link.stays_fit(2000 + 7 * seed);
        let per_s = (link.ends[0].nic.probes_sent - before) * 1000 / (2000 + 7 * seed);
        assert!(per_s <= 22_000, "{per_s}");
        match seed % 2 {
            0 => link.ends[0].nic.loss = 0.005,
            _ => link.ends[0].nic.since_run = Some(8 + 15 * seed as u32),
        }
        link.until(1000, both_know).unwrap()
    }));
    times.sort();
    assert!(times[98] <= 200, "{times:?}");
}

/// The milder stages must neither use up the probes nor become the measure of a healthy link.
#[test]
fn a_loss_that_grows() {
    for (stages, stage_ms) in [(4, 300), (16, 600)] {
        is_found_in_time(100, |link, _| {
            for stage in 0..=stages {
                link.ends[0].nic.loss = 0.005 / 16_f64.powf(1.0 - f64::from(stage) / stages as f64);
                link.until(if stage < stages { stage_ms } else { 0 }, |_| false);
            }
        });
    }
}

#[test]
fn a_link_that_flaps_is_held_down_ever_longer() {
    for (loss, outage_ms) in [(1.0, 20), (1.0, 150), (0.005, 200)] {
        let mut link = fast(1, 0);
        link.ends.iter_mut().for_each(|it| it.nic.can_route = true);
        let mut holds_s = Vec::new();
        for _ in 0..4 {
            // A short outage is no fault until it comes again.
            let is_out = (0..3).any(|_| {
                link.ends[0].nic.loss = loss;
                link.until(outage_ms, |_| false);
                link.ends[0].nic.loss = 0.0;
                link.until(50, both_know).is_some()
            });
            assert!(is_out, "{loss} for {outage_ms} ms, after {holds_s:?}");
            let held_ms = link.until(70_000, |it| it.verdict(0).or(it.verdict(1)).is_none());
            holds_s.push((held_ms.unwrap() + 500) / 1000);
        }
        assert_eq!(holds_s, [1, 4, 12, 60], "{loss} for {outage_ms} ms");
    }
}
