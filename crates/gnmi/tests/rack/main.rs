//! What a rack's verdicts are, and when they come, on a controlled clock.

mod model;

use std::time::Duration;

use graywire_gnmi::{Batch, Counter, Ground, HostCounts, Leaf};
use graywire_wire::Direction;
use model::{FAR, LEAF, Totals, World};

/// To a host and to a spine, under steady traffic and under a training job's bursts.
fn worlds(seeds: u64, lag_ms: Option<u64>) -> impl Iterator<Item = World> {
    (0..4 * seeds).map(move |seed| {
        let mut world = World::new(seed, seed % 2 == 1, lag_ms);
        world.busy_ms = [1237, 100][seed as usize / 2 % 2];
        world
    })
}

/// Between a job's bursts, a fault may also have to wait for traffic.
#[test]
fn frame_errors_of_half_a_percent_on_a_busy_link_are_named_within_three_seconds() {
    for (rate, busy_ms, most_ms) in
        [(10.0, 1237, 2900), (33_000.0, 1237, 2900), (1000.0, 100, 3000)]
    {
        for seed in 0..100 {
            let mut world = World::new(seed, seed % 2 == 1, None);
            (world.rate, world.busy_ms) = (rate, busy_ms);
            world.stays_healthy(3000 + 59 * seed);
            world.ends[FAR].corruption = 0.005;
            assert!(world.until(true, most_ms).is_some(), "{rate} {seed}");
            let (switch, fault, ground) = world.verdict().unwrap();
            assert_eq!((switch, fault.direction, ground), (LEAF, Direction::Down, Ground::Errors));
            assert!((3000..7000).contains(&fault.loss_ppm), "{fault:?}");
        }
    }
}

#[test]
fn a_silent_loss_is_found_either_way_once_it_exceeds_what_the_lag_explains() {
    for (has_spine, from, loss, lag_ms, most_s, blamed) in [
        (false, FAR, 0.005, Some(1), 4, (LEAF, Direction::Down)),
        (false, LEAF, 0.005, Some(1), 4, (LEAF, Direction::Up)),
        (false, FAR, 0.05, None, 140, (LEAF, Direction::Down)),
        (true, FAR, 0.05, None, 330, (LEAF, Direction::Down)),
        (true, LEAF, 0.05, None, 330, (FAR, Direction::Down)),
    ] {
        let mut world = World::new(1, has_spine, lag_ms);
        world.stays_healthy(20_000);
        world.ends[from].loss = loss;
        assert!(world.until(true, 1000 * most_s).is_some(), "{has_spine} {from} {loss}");
        let (switch, fault, ground) = world.verdict().unwrap();
        assert_eq!(((switch, fault.direction), ground), (blamed, Ground::Counters));
        assert!((0.7..1.2).contains(&(f64::from(fault.loss_ppm) / 1e6 / loss)), "{fault:?}");
    }
}

#[test]
fn a_link_stays_out_while_it_loses_and_is_held_longer_after_each_relapse() {
    let mut world = World::new(1, false, None);
    world.stays_healthy(3000);
    for hold_ms in [1000, 4000, 12_000, 60_000] {
        world.ends[FAR].corruption = 0.005;
        world.until(true, 3000).unwrap();
        assert_eq!(world.until(false, 20_000), None);
        assert_eq!(u64::from(world.verdict().unwrap().1.hold_ms), hold_ms);
        world.ends[FAR].corruption = 0.0;
        let held_ms = world.until(false, hold_ms + 4000).unwrap();
        assert!(held_ms + 2000 > hold_ms, "{held_ms}");
    }
}

#[test]
fn an_hour_of_congestion_and_of_a_healthy_links_losses_condemns_nothing() {
    for mut world in worlds(1, None).chain(worlds(1, Some(1))) {
        for _ in 0..3600 {
            world.rate = [0.0, 10.0, 33_000.0, 33_000.0][world.draws.usize(..4)];
            for end in &mut world.ends {
                (end.drops, end.loss, end.corruption) = (world.draws.f64().powi(4), 5e-4, 1e-5);
            }
            world.stays_healthy(1003);
        }
    }
}

#[test]
fn a_trickle_that_shows_all_at_once_when_traffic_pauses_condemns_nothing() {
    for mut world in worlds(1, None) {
        world.ends[FAR].loss = 5e-4;
        for (rate, ms) in [(33_000.0, 200_000), (0.01, 20_000)].repeat(3) {
            world.rate = rate;
            world.stays_healthy(ms);
        }
    }
}

/// A cache that is renewed every 995 ms is 5 ms older in each sample, which looks like 0.5% loss.
#[test]
fn counters_from_a_cache_of_any_period_condemn_nothing() {
    for cache_ms in [[995, 1], [1005, 990], [2000, 1900], [10_000, 1], [1, 60_000]] {
        for mut world in worlds(1, None) {
            for (end, cache_ms) in world.ends.iter_mut().zip(cache_ms) {
                (end.cache_ms, end.corruption) = (cache_ms, 1e-4);
            }
            world.stays_healthy(300_000);
        }
    }
}

#[test]
fn counters_that_reset_wrap_lag_or_stop_condemn_nothing_and_a_fault_is_still_found() {
    for mut world in worlds(6, None) {
        for _ in 0..100 {
            let (at, ms) = (world.draws.usize(..2), world.draws.u64(1..8000));
            let end = &mut world.ends[at];
            (end.corruption, end.drops) = (1e-5, world.draws.f64().powi(4));
            match world.draws.u8(..7) {
                0 => end.totals = Totals::default(),
                1 => (end.totals.sent, end.totals.received) = (end.totals.sent % 4096, 9),
                2 => end.delay_ms = ms,
                3 => end.cache_ms = 0,
                // It serves zeros, and then goes on from where it was.
                4 => (end.cache_ms, end.cache) = (0, Totals::default()),
                5 => (end.is_down, end.totals) = (true, Totals::default()),
                _ => end.clock_ms += world.draws.i64(-100_000..100_000),
            }
            world.stays_healthy(ms);
            let end = &mut world.ends[at];
            (end.delay_ms, end.cache_ms, end.is_down) = (0, 1, false);
            let rest_ms = world.draws.u64(..20_000);
            world.stays_healthy(rest_ms);
        }
        (world.ends[FAR].drops, world.ends[FAR].loss) = (0.0, 0.5);
        assert!(world.until(true, 120_000).is_some());
    }
}

#[test]
fn a_burst_of_errors_within_one_sample_condemns_nothing() {
    for mut world in worlds(1, None) {
        world.ends[FAR].corruption = 1e-4;
        for _ in 0..10 {
            world.stays_healthy(30_000);
            world.ends[LEAF].totals.corrupt += 100_000;
        }
    }
}

#[test]
fn nor_does_a_burst_that_a_sample_cuts_in_two() {
    for mut world in worlds(1, None).chain(worlds(1, Some(1))) {
        for (corruption, loss, half_ms) in [(0.5, 0.0, 75), (0.02, 0.0, 450), (0.0, 0.5, 75)] {
            world.stays_healthy(world.next_sample_ms() + 200_000 - half_ms);
            (world.ends[FAR].corruption, world.ends[FAR].loss) = (corruption, loss);
            world.stays_healthy(2 * half_ms);
            (world.ends[FAR].corruption, world.ends[FAR].loss) = (0.0, 0.0);
            world.stays_healthy(5000);
        }
    }
}

#[test]
fn bursts_that_recur_are_named_at_the_second() {
    for phase_ms in (0..1000).step_by(50) {
        let mut world = World::new(1, false, None);
        world.rate = 5.0;
        world.stays_healthy(5000 + phase_ms);
        let is_named = [(); 2].map(|()| {
            world.ends[FAR].corruption = 0.3;
            let during = world.until(true, 900);
            world.ends[FAR].corruption = 0.0;
            during.or(world.until(true, 3100)).is_some()
        });
        assert_eq!(is_named, [false, true], "{phase_ms}");
    }
}

#[test]
fn a_port_that_receives_nothing_loses_its_claim_to_a_neighbour() {
    let mut world = World::new(1, true, None);
    world.stays_healthy(5000);
    assert!(world.rack.yields_to(0, 1, Duration::from_secs(5)));
    world.rate = 0.0;
    world.stays_healthy(22_000);
    assert!(!world.rack.yields_to(0, 1, Duration::from_secs(27)));
}

/// Until the traffic resumes, a link that stays faulty gives the very same counts.
#[test]
#[should_panic(expected = "it was condemned")]
fn known_issue_a_burst_that_is_cut_evenly_just_before_traffic_pauses_condemns() {
    let mut world = World::new(1, false, None);
    world.rate = 1.0;
    world.stays_healthy(world.next_sample_ms() + 4950);
    (world.rate, world.ends[FAR].corruption) = (1000.0, 0.05);
    world.stays_healthy(100);
    (world.rate, world.ends[FAR].corruption) = (1.0, 0.0);
    assert!(world.until(true, 5000).is_none(), "it was condemned");
}

/// Only the steps' frames are large, and are corrupted.
#[test]
fn errors_in_steps_that_are_seconds_apart_are_named_at_the_second_step() {
    for (chatter, step_ms) in [(0.005, 3000), (0.1, 3000), (0.005, 30_000)] {
        let mut world = World::new(1, false, None);
        world.rate = chatter;
        world.stays_healthy(world.next_sample_ms() + 5200);
        let is_named = [(); 2].map(|()| {
            (world.rate, world.ends[FAR].corruption) = (10.0, 0.05);
            world.stays_healthy(100);
            (world.rate, world.ends[FAR].corruption) = (chatter, 0.0);
            world.until(true, step_ms - 100).is_some()
        });
        assert_eq!(is_named, [false, true], "{chatter} {step_ms}");
    }
}

#[test]
fn a_switch_that_refuses_recounts_has_its_errors_named_by_the_third_sample() {
    for (mut world, seed) in worlds(5, None).zip(0..) {
        (world.ends[LEAF].refuses_recounts, world.busy_ms) = (true, 1237);
        world.stays_healthy(3000 + 59 * seed);
        world.ends[FAR].corruption = 0.005;
        assert!(world.until(true, 3300).is_some(), "{seed}");
    }
}

/// At 1,700 frames a second, 3 s hold too few errors to tell 0.5% from a loss that is tolerated.
#[test]
#[should_panic(expected = "it is late")]
fn known_issue_frame_errors_on_a_quiet_link_take_over_three_seconds() {
    for seed in 0..100 {
        let mut world = World::new(seed, seed % 2 == 1, None);
        (world.rate, world.busy_ms) = (10.0, 100);
        world.stays_healthy(3000 + 59 * seed);
        world.ends[FAR].corruption = 0.005;
        assert!(world.until(true, 3000).is_some(), "it is late");
    }
}

#[test]
fn samples_that_arrive_ever_later_condemn_nothing() {
    for mut world in worlds(1, None) {
        for delay_ms in (0..40_000).step_by(200) {
            world.ends[LEAF].delay_ms = delay_ms;
            world.stays_healthy(1000);
        }
    }
}

#[test]
fn short_outages_that_are_far_apart_condemn_nothing() {
    for mut world in worlds(1, Some(1)) {
        for _ in 0..4 {
            world.stays_healthy(200_000);
            world.ends[FAR].totals.sent += 10_000;
        }
    }
}

#[test]
fn a_count_that_is_now_and_then_older_than_the_lag_allows_condemns_nothing() {
    for mut world in worlds(1, Some(1)) {
        for (cache_ms, ms) in [(1, 4100), (0, 300)].repeat(30) {
            world.ends[LEAF].cache_ms = cache_ms;
            world.stays_healthy(ms);
        }
    }
}

#[test]
fn a_switch_that_serves_zeros_for_a_while_has_lost_nothing() {
    let mut world = World::new(1, false, None);
    world.ends[LEAF].totals.corrupt = 1 << 30;
    for cache_ms in [1, 0, 1] {
        (world.ends[LEAF].cache_ms, world.ends[LEAF].cache) = (cache_ms, Totals::default());
        world.stays_healthy(5000);
    }
    assert_eq!(world.rack.ports()[0].lost(Ground::Errors), 0);
}

#[test]
fn no_count_or_timestamp_causes_a_panic() {
    use Counter::{InDiscards, InFcs, InUnicast, OutDiscards, OutUnicast};
    let mut verdicts = 0;
    for mut world in worlds(100, Some(1)) {
        world.stays_healthy(2000);
        let World { rack, draws, .. } = &mut world;
        let (mut totals, bits) = ([0_u64; 7], [(); 7].map(|()| draws.u32(..64)));
        for now in (2000..40_000).step_by(130).map(Duration::from_millis) {
            for (total, bits) in totals.iter_mut().zip(bits) {
                *total = total.wrapping_add(draws.u64(..) >> bits);
            }
            let counts =
                [InUnicast, InFcs, InDiscards, OutUnicast, OutDiscards].into_iter().zip(totals);
            let leaves =
                counts.map(|(counter, value)| Leaf::Count { port: "e1".into(), counter, value });
            let batch = Batch { stamp_ns: draws.i64(..) >> bits[0], leaves: leaves.collect() };
            rack.handle_batch(draws.usize(..2), batch, now);
            let (sent, received) = ([totals[5], 0], Some([totals[6], totals[2]]));
            rack.handle_host(0, HostCounts { sent, received, is_current: true }, now, now);
            rack.tick(now);
        }
        verdicts += world.verdict().iter().count();
    }
    assert!(verdicts > 0, "the input never reached the scores");
}

#[test]
#[ignore = "it prints a table for the manual"]
fn seconds_until_a_silent_loss_is_named() {
    for (has_spine, lag_ms) in [
        (false, None),
        (false, Some(100)),
        (false, Some(5)),
        (false, Some(1)),
        (true, None),
        (true, Some(5)),
    ] {
        for (loss, busy_ms) in [(0.005, 1237), (0.005, 100), (0.05, 1237), (0.05, 100)] {
            let times = onsets(21, |seed| {
                let mut world = World::new(seed, has_spine, lag_ms);
                world.busy_ms = busy_ms;
                world.stays_healthy(20_000 + 59 * seed);
                world.ends[FAR].loss = loss;
                world
            });
            println!("spine {has_spine}, lag {lag_ms:?}, {loss}, busy {busy_ms}: {times:?}");
        }
    }
}

#[test]
#[ignore = "it prints a table for the manual"]
fn seconds_until_frame_errors_are_named() {
    for rate in [1.0, 2.0, 4.0, 10.0, 30.0, 1000.0, 33_000.0] {
        for busy_ms in [1237, 100] {
            let times = onsets(201, |seed| {
                let mut world = World::new(seed, false, None);
                (world.rate, world.busy_ms) = (rate, busy_ms);
                world.stays_healthy(3000 + 59 * seed);
                world.ends[FAR].corruption = 0.005;
                world
            });
            println!("{rate} frames a ms, busy {busy_ms}: {times:?}");
        }
    }
}

/// The median and the worst of the seconds until a verdict.
fn onsets(count: u64, spoilt: impl Fn(u64) -> World) -> [f64; 2] {
    let time_ms = |seed| spoilt(seed).until(true, 7_200_000).unwrap();
    let mut times = Vec::from_iter((0..count).map(time_ms));
    times.sort_unstable();
    [times[times.len() / 2], times[times.len() - 1]].map(|ms| ms as f64 / 1e3)
}
