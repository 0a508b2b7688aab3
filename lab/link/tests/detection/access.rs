//! Each fault that an access link can have is found, named, and forgotten once it has healed.

use std::time::Duration;

use graywire_link::{Config, Effect, Site, SwitchId};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::{Direction, Rate, Symptom, VerdictSource};

use crate::rig::*;

/// Holds over several seeds, idle and busy, in each direction. Returns the median time.
fn is_found(config: Config, effect: Effect, symptom: Symptom, limit: Duration) -> Duration {
    let mut times = Vec::new();
    for seed in 0..10 {
        for (load, direction) in [(0.0, Up), (0.0, Down), (1.0, Up), (1.0, Down)] {
            let case = format!("seed {seed}, load {load}, {direction:?}");
            let found = time_to_verdict(Config { seed, ..config }, load, direction, effect, limit);
            let (took, fault) = found.unwrap_or_else(|| panic!("missed: {case}"));
            assert_eq!((fault.symptom, fault.direction), (symptom, direction), "{case}");
            times.push(took);
        }
    }
    times.sort();
    times[times.len() / 2]
}

#[test]
fn half_a_percent_is_found_in_time() {
    assert!(is_found(pair(0), Effect::loss(0.005), Symptom::Lossy, ms(200)) <= ms(50));
}

#[test]
fn half_a_percent_is_found_in_time_on_slow_links() {
    for mbit in [25, 100] {
        let config = Config { nic_rate: Rate(mbit * MBIT), ..pair(0) };
        assert!(is_found(config, Effect::loss(0.005), Symptom::Lossy, ms(200)) <= ms(100));
    }
}

#[test]
fn half_a_percent_is_found_from_mini_probes_on_links_too_slow_for_probes() {
    let config = |mbit| Config { nic_rate: Rate(mbit * MBIT), ..pair(0) };
    assert!(is_found(config(10), Effect::loss(0.005), Symptom::Lossy, ms(200)) <= ms(100));
    is_found(config(10), loss_by_size(0.1, 1000, u32::MAX), Symptom::Lossy, ms(1000));
    is_found(config(10), Effect::Corrupt { rate: 0.005 }, Symptom::Lossy, ms(200));
    // Only the way up is timed by pairs of frames, and so depends on the minimal probes.
    for load in [0.0, 1.0] {
        let slow = Effect::Slow { fraction: 0.5 };
        assert!(time_to_verdict(config(10), load, Up, slow, ms(200)).is_some());
    }
}

#[test]
fn half_a_percent_is_found_at_400_gbit_from_trains_of_probes() {
    for (seed, direction) in (0..10).zip([Up, Down].into_iter().cycle()) {
        let (nic_rate, link_delay) = (Rate(400_000 * MBIT), Duration::from_micros(2));
        let mut rig = Rig::new(Config { nic_rate, link_delay, frame_bytes: 4096, ..pair(seed) });
        rig.switch(SwitchId::Leaf(0)).send_trains();
        rig.run(ms(24));
        let before = rig.access_stats(0).inbound.frames;
        rig.run(ms(800));
        assert!(rig.access_stats(0).inbound.frames - before <= 303);
        rig.inject(Site::Access(0), direction, Effect::loss(0.005));
        assert!(rig.run_until(ms(200), |rig| rig.view(1, 0).is_some()).is_some());
        assert_eq!(rig.blamed(), [0]);
    }
}

#[test]
fn corruption_is_loss() {
    is_found(pair(0), Effect::Corrupt { rate: 0.005 }, Symptom::Lossy, ms(200));
}

#[test]
fn loss_in_runs_is_found() {
    assert!(is_found(pair(0), loss_in_runs(0.02, 10.0), Symptom::Lossy, ms(400)) <= ms(100));
}

#[test]
fn loss_of_large_frames_alone_is_found() {
    is_found(pair(0), loss_by_size(0.02, 1000, u32::MAX), Symptom::Lossy, ms(200));
}

#[test]
fn loss_of_every_small_frame_is_found_though_it_takes_the_reports() {
    is_found(pair(0), loss_by_size(1.0, 0, 200), Symptom::Silent, ms(200));
}

#[test]
fn a_silent_death_is_found() {
    is_found(pair(0), Effect::CUT, Symptom::Silent, ms(80));
}

#[test]
fn heavy_loss_is_found() {
    for (seed, rate) in (0..).zip([0.05, 0.2, 0.5, 0.9, 0.99]) {
        for direction in [Up, Down, Both] {
            assert!(
                time_to_verdict(pair(seed), 0.5, direction, Effect::loss(rate), ms(200)).is_some()
            );
        }
    }
}

/// A frame arrives too often for silence, and a report too seldom for any count.
#[test]
fn a_nearly_dead_link_is_found_in_time() {
    for (seed, rate) in (0..60).zip([0.98, 0.99, 0.995, 0.997, 0.999].into_iter().cycle()) {
        let nic_rate = Rate([25, 100, 400][seed as usize % 3] * MBIT);
        let (config, load) = (Config { nic_rate, ..pair(seed) }, (seed % 2) as f64);
        for direction in [Up, Down, Both] {
            let found = time_to_verdict(config, load, direction, Effect::loss(rate), ms(200));
            assert!(found.is_some(), "seed {seed}: {rate} {direction:?} at {nic_rate:?}");
        }
    }
}

#[test]
fn rare_outages_do_not_add_up_while_a_host_is_stopped() {
    let mut rig = Rig::new(pair(0));
    rig.hosts[0].port = None;
    for _ in 0..20 {
        rig.run(ms(2000));
        rig.inject(Site::Access(0), Up, Effect::CUT);
        rig.run(ms(20));
        rig.heal();
    }
    assert_eq!(rig.changes, []);
}

#[test]
fn a_lost_carrier_is_found_at_once() {
    let (_, fault) = time_to_verdict(pair(0), 0.0, Both, Effect::Down, ms(2)).unwrap();
    assert_eq!(fault.symptom, Symptom::NoCarrier);
}

#[test]
fn a_slow_link_is_found_and_stays_out_until_it_is_fast_again() {
    for direction in [Up, Down] {
        let mut rig = Rig::new(pair(0));
        rig.load(1, 1.0);
        rig.inject(Site::Access(0), direction, Effect::Slow { fraction: 0.5 });
        assert!(rig.run_until(ms(200), |rig| rig.view(1, 0).is_some()).is_some());
        let fault = rig.view(1, 0).unwrap();
        assert_eq!((fault.symptom, fault.direction), (Symptom::Slow, direction));
        stays_out_then_returns(&mut rig);
    }
}

#[test]
fn a_very_slow_link_is_told_from_a_slow_one() {
    let cases = [
        (0.75, Symptom::Slow),
        (0.3, Symptom::Slow),
        (0.1, Symptom::VerySlow),
        (0.02, Symptom::VerySlow),
    ];
    for (fraction, symptom) in cases {
        // An idle link's queue may be too short to time.
        for seed in [0, 2, 3, 4, 6, 7] {
            let nic_rate = Rate([400, 50][seed as usize / 4] * MBIT);
            let mut rig = Rig::new(Config { nic_rate, ..pair(seed) });
            rig.load(1, (seed / 2 % 2) as f64 * fraction);
            rig.inject(Site::Access(0), [Up, Down][seed as usize % 2], Effect::Slow { fraction });
            rig.run(ms(2000));
            let found = (rig.view(1, 0).map(|it| it.symptom), rig.changes.len());
            assert_eq!(found, (Some(symptom), 1), "{fraction}, seed {seed}");
        }
    }
}

#[test]
fn a_lossy_link_stays_out_until_it_heals() {
    for effect in
        [Effect::loss(0.005), loss_by_size(0.005, 1000, u32::MAX), Effect::CUT, Effect::Down]
    {
        let mut rig = Rig::new(pair(0));
        rig.load(1, 1.0);
        rig.inject(Site::Access(0), Down, effect);
        rig.run(ms(300));
        stays_out_then_returns(&mut rig);
    }
}

fn stays_out_then_returns(rig: &mut Rig) {
    rig.load(1, 0.0);
    rig.run(ms(6000));
    assert_eq!(rig.changes.len(), 1, "{:?}", rig.changes);
    rig.heal();
    rig.run(ms(2000));
    assert_eq!((rig.changes.len(), rig.view(1, 0), rig.view(0, 0)), (2, None, None));
    let own = rig.heard.iter().rfind(|it| it.verdict.judge == VerdictSource::Host);
    assert!(own.is_none_or(|it| it.verdict.fault.is_none()));
}

#[test]
fn a_flapping_link_is_removed_a_few_times_and_returns() {
    for off in [850, 2000, 5000] {
        let mut rig = Rig::new(pair(0));
        for _ in 0..20_000 / off {
            rig.inject(Site::Access(0), Both, Effect::loss(0.2));
            rig.run(ms(150));
            rig.heal();
            rig.run(ms(off));
        }
        assert!((1..=3).contains(&rig.removals()), "{:?}", rig.changes);
        rig.run(ms(20_000 - off));
        assert_eq!(rig.view(1, 0), None);
    }
}

/// The worst case for the load test: only real traffic brings the fault on.
#[test]
fn a_link_that_fails_whenever_it_serves_is_tried_ever_less_often() {
    let mut rig = Rig::new(Config { nic_rate: Rate(25 * MBIT), ..pair(0) });
    while rig.now.0 < 60_000_000_000 {
        rig.inject(Site::Access(0), Down, Effect::loss(0.05));
        rig.run_until(ms(200), |rig| rig.view(1, 0).is_some()).unwrap();
        rig.heal();
        rig.run_until(ms(40_000), |rig| rig.view(1, 0).is_none());
    }
    assert_eq!(rig.removals(), 4);
}

#[test]
fn a_link_that_loses_only_under_load_fails_its_load_test() {
    let mut rig = Rig::new(pair(0));
    rig.load(1, 1.0);
    for _ in 0..1000 {
        let before = rig.access_stats(0).outbound.bytes;
        rig.run(ms(8));
        let share = (rig.access_stats(0).outbound.bytes - before) as f64 / 400_000.0;
        rig.heal();
        if share > 0.5 {
            rig.inject(Site::Access(0), Down, Effect::loss(0.005));
        }
        rig.load(1, if rig.view(1, 0).is_some() { 0.0 } else { 1.0 });
    }
    assert_eq!(rig.changes.len(), 1, "{:?}", rig.changes);
}

#[test]
fn a_host_whose_link_is_dead_works_that_out_itself() {
    let mut rig = Rig::new(pair(0));
    let onset = rig.inject(Site::Access(0), Direction::Down, Effect::CUT);
    rig.run(ms(200));
    let own = rig.heard.iter().find(|it| it.by == 0).unwrap();
    assert_eq!((own.verdict.link, own.verdict.judge), (0, VerdictSource::Host));
    assert!(own.at - onset <= ms(160));
}

#[test]
fn notices_reach_a_host_through_heavy_loss() {
    let mut rig = Rig::new(fabric(0));
    for rank in 0..4 {
        rig.inject(Site::Access(rank), Down, Effect::loss(0.7));
    }
    rig.run(ms(400));
    assert!((0..16).all(|pair| rig.view(pair / 4, pair % 4).is_some()));
    assert_eq!(rig.blamed(), [0, 1, 2, 3]);
}
