//! Loss that is not steady and independent: it grows, comes in outages or long runs, or hides behind something else.

use graywire_link::{Config, Effect, Site, SwitchId};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::{Rate, Symptom};

use crate::rig::*;

fn is_out(rig: &Rig) -> bool {
    rig.view(1, 0).is_some_and(|it| it.symptom != Symptom::Degraded)
}

#[test]
fn a_link_that_was_known_to_lose_a_little_is_found_as_it_reaches_half_a_percent() {
    for (seed, mild) in (0..12).zip([0.0015, 0.002, 0.0025].into_iter().cycle()) {
        let mut rig = Rig::new(Config { nic_rate: Rate(200 * MBIT), ..pair(seed) });
        let direction = [Up, Down][seed as usize % 2];
        rig.inject(Site::Access(0), direction, Effect::loss(mild));
        rig.run(ms(5000));
        assert!(!is_out(&rig), "seed {seed}");
        rig.load(1, (seed / 2 % 2) as f64);
        rig.heal();
        rig.inject(Site::Access(0), direction, Effect::loss(0.005));
        assert!(rig.run_until(ms(200), is_out).is_some(), "seed {seed}");
        rig.load(1, 0.0);
        assert_eq!(rig.run_until(ms(2000), |rig| !is_out(rig)), None, "seed {seed}");
    }
}

#[test]
fn a_link_with_short_outages_is_left_and_stays_out_until_they_end() {
    // How long each lasts, the time between, the load, and how many it may take.
    for (dead, alive, load, most) in
        [(20, 390, 0.0, 3), (30, 270, 1.0, 3), (24, 3000, 0.0, 4), (5, 400, 1.0, 30)]
    {
        for direction in [Up, Down, Both] {
            let mut rig = Rig::new(Config { nic_rate: Rate(200 * MBIT), ..pair(dead) });
            rig.load(1, load);
            rig.run(ms(100));
            for outages in 1..=most + 3 {
                rig.inject(Site::Access(0), direction, Effect::CUT);
                rig.run(ms(dead));
                rig.heal();
                rig.run(ms(alive));
                let case = format!("{outages} of {dead} ms, {direction:?}");
                assert!(outages > 1 || !is_out(&rig), "{case}");
                assert!(outages < most || is_out(&rig), "{case}");
            }
            rig.load(1, 0.0);
            assert!(rig.run_until(ms(10_000), |rig| !is_out(rig)).is_some());
        }
    }
}

#[test]
fn a_link_whose_outages_have_ended_returns_after_its_hold_down() {
    for (dead, alive, hold_ms) in [(20, 65, 1000), (20, 390, 1000), (24, 1500, 4000)] {
        let mut rig = Rig::new(pair(dead));
        rig.run(ms(100));
        for _ in 0..6 {
            rig.run(ms(alive));
            rig.inject(Site::Access(0), Both, Effect::CUT);
            rig.run(ms(dead));
            rig.heal();
        }
        assert_eq!((rig.removals(), rig.view(1, 0).map(|it| it.hold_ms)), (1, Some(hold_ms)));
        // Probes must then make up for the frames that it lost, which here takes up to a second.
        let limit = ms(u64::from(hold_ms) + 1500);
        assert!(rig.run_until(limit, |rig| !is_out(rig)).is_some(), "{dead} ms in {alive}");
    }
}

/// They are 160 times too frequent for a loss of 1e-5.
#[test]
fn rare_outages_take_no_link_out() {
    let mut rig = Rig::new(Config { nic_rate: Rate(50 * MBIT), ..pair(0) });
    for _ in 0..6 {
        rig.inject(Site::Access(0), Both, Effect::CUT);
        rig.run(ms(16));
        rig.heal();
        rig.run(ms(10_000));
    }
    assert_eq!(rig.changes, []);
}

#[test]
fn a_link_that_loses_in_long_runs_stays_out_until_it_heals() {
    for (seed, run) in (0..6).zip([60.0, 100.0, 150.0].into_iter().cycle()) {
        let mut rig = Rig::new(pair(seed));
        rig.inject(Site::Access(0), [Up, Down][seed as usize % 2], loss_in_runs(0.005, run));
        rig.run_until(ms(20_000), is_out).unwrap();
        assert_eq!(rig.run_until(ms(10_000), |rig| !is_out(rig)), None, "seed {seed}");
        rig.heal();
        assert!(rig.run_until(ms(10_000), |rig| !is_out(rig)).is_some(), "seed {seed}");
    }
}

#[test]
fn loss_of_large_frames_is_found_beside_a_tenant() {
    for seed in 0..8 {
        let mut rig = Rig::new(pair(seed));
        rig.inject(Site::Access(0), Up, Effect::Cross { load: 0.6, burst_time: ms(1) });
        rig.load(1, 0.02);
        rig.run(ms(100));
        rig.inject(Site::Access(0), Up, loss_by_size(0.005, 1000, u32::MAX));
        assert!(rig.run_until(ms(1500), is_out).is_some(), "seed {seed}");
    }
}

#[test]
fn a_leaf_that_stalled_before_it_died_is_left_in_time() {
    let mut rig = Rig::new(pair(0));
    rig.stall_switch(SwitchId::Leaf(0), ms(110));
    rig.run(ms(500));
    rig.kill_switch(SwitchId::Leaf(0));
    rig.run(ms(160));
    assert_eq!(rig.blamed(), [0, 1]);
}

#[test]
fn a_stray_frame_does_not_keep_a_host_on_a_nearly_dead_link() {
    for (seed, rate) in (0..20).zip([0.98, 0.995].into_iter().cycle()) {
        let mut rig = Rig::new(pair(seed));
        rig.inject(Site::Access(0), Down, Effect::loss(rate));
        let knows = |rig: &Rig| rig.heard.iter().any(|it| it.by == 0 && it.verdict.link == 0);
        assert!(rig.run_until(ms(180), knows).is_some(), "seed {seed}");
    }
}

#[test]
fn reports_that_wait_in_one_queue_are_no_sign_of_silence() {
    for (mbit, senders) in [(100, 32), (60, 24)] {
        let rate = Rate(mbit * MBIT);
        let link_delay = ms(1) / 10;
        let mut rig = Rig::new(Config {
            nic_rate: rate,
            uplink_rate: rate,
            link_delay,
            queue_frames: 1024,
            ..fabric(0)
        });
        let incast = Effect::Incast { senders, frames: 32, every: ms(500) };
        rig.inject(Site::AllUplinks, Down, incast);
        rig.run(ms(5000));
        assert_eq!(rig.changes, []);
    }
}

#[test]
fn a_leaf_whose_only_way_to_another_is_lossy_is_left() {
    let mut rig = Rig::new(fabric(0));
    for (leaf, spine) in [(0, 0), (2, 1)] {
        rig.inject(Site::Uplink { leaf, spine }, Both, Effect::loss(0.01));
    }
    rig.run(ms(150));
    assert_eq!(rig.blamed(), [8, 9, 10, 11]);
    rig.heal();
    rig.run(ms(2000));
    assert_eq!(rig.view(8, 8), None);
}

#[test]
fn one_of_two_parted_leaves_is_left_whichever_has_the_dead_uplink() {
    for seed in 0..24 {
        let (lossy, dead) =
            (Effect::loss(0.005), [Effect::CUT, Effect::Down][seed as usize / 3 % 2]);
        let (earlier, later, left) =
            [(lossy, dead, 0), (dead, lossy, 8), (lossy, lossy, 8)][seed as usize % 3];
        let (mut rig, direction) =
            (Rig::new(fabric(seed)), [Both, Up, Down][seed as usize / 6 % 3]);
        rig.inject(Site::Uplink { leaf: 0, spine: 0 }, direction, earlier);
        rig.inject(Site::Uplink { leaf: 2, spine: 1 }, direction, later);
        let out = |rig: &Rig| Vec::from_iter((0..12).filter(|&it| rig.view(it, it).is_some()));
        assert!(rig.run_until(ms(200), |rig| !out(rig).is_empty()).is_some(), "seed {seed}");
        rig.run(ms(300));
        assert_eq!(rig.blamed(), Vec::from_iter(left..left + 4), "seed {seed}");
        rig.heal();
        rig.run(ms(2000));
        assert_eq!(out(&rig), [], "seed {seed}");
    }
}

/// The first run comes once in 1,600 frames, and an idle link carries 2,500 in 200 ms.
#[test]
#[should_panic(expected = "late")]
fn known_issue_loss_in_runs_is_late_from_its_onset() {
    let is_late = |&seed: &u64| {
        let config = Config { nic_rate: Rate(50 * MBIT), ..pair(seed) };
        time_to_verdict(config, 0.0, Up, loss_in_runs(0.005, 8.0), ms(200)).is_none()
    };
    assert_eq!((0..30).filter(is_late).count(), 0, "late");
}

/// A verdict takes some 25 runs, which are 20,000 frames apart, and the probes stop in any longer lull.
#[test]
#[should_panic(expected = "late")]
fn known_issue_loss_in_long_runs_is_late_even_from_the_first() {
    let is_in_time = |seed| {
        let took = time_from_first_loss(pair(seed), 0.0, Up, loss_in_runs(0.005, 100.0));
        took.is_some_and(|it| it <= ms(200))
    };
    assert!((0..20).all(is_in_time), "late");
}

/// One that has yet to start is a stall of the carrier, which the driver excuses.
#[test]
fn a_leaf_that_is_dead_from_the_launch_is_left_in_time() {
    let mut rig = Rig::cold(pair(0));
    rig.start_host(0);
    rig.run(ms(200));
    assert_eq!(rig.blamed(), [0]);
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_short_outages_are_late_from_the_first() {
    let mut rig = Rig::new(pair(0));
    rig.inject(Site::Access(0), Both, Effect::CUT);
    rig.run(ms(20));
    rig.heal();
    assert!(rig.run_until(ms(180), is_out).is_some(), "late");
}

/// The probes that each one orders must not make the next seem short.
#[test]
fn close_outages_take_no_more_than_those_that_are_far_apart() {
    for (dead, alive, most) in [(20, 80, 3), (20, 50, 3), (12, 60, 6)] {
        for direction in [Down, Up, Both] {
            let mut rig = Rig::new(pair(0));
            for _ in 0..most {
                rig.inject(Site::Access(0), direction, Effect::CUT);
                rig.run(ms(dead));
                rig.heal();
                rig.run(ms(alive));
            }
            assert!(is_out(&rig), "late at {dead} ms in {}, {direction:?}", dead + alive);
        }
    }
}
