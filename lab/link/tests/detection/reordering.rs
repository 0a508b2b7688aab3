//! Frames that come out of order are no loss, and hide none.

use std::time::Duration;

use graywire_link::SwitchId::{Leaf, Spine};
use graywire_link::{Config, Effect, Fault, Site};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::{Rate, Symptom};

use crate::rig::*;

fn is_out(rig: &Rig) -> bool {
    rig.view(1, 0).is_some_and(|it| it.symptom != Symptom::Degraded)
}

fn reorder(rate: f64, by_ms: u64) -> Effect {
    Effect::Reorder { rate, by: ms(by_ms) }
}

fn copies(rate: f64, by_ms: u64) -> Effect {
    Effect::Duplicate { rate, by: ms(by_ms) }
}

/// The probes that the first gaps order keep a hundred frames in the air, before any has been seen to be late.
#[test]
fn sudden_heavy_reordering_on_a_slow_link_does_not_pass_for_loss() {
    for seed in 0..200 {
        let mut rig = Rig::new(Config { nic_rate: Rate(50 * MBIT), ..pair(seed) });
        rig.inject(Site::Access(0), Both, copies(0.0, 1));
        rig.run(ms(150));
        rig.inject(Site::Access(0), Both, reorder(0.1, 5));
        assert_eq!(rig.run_until(ms(150), is_out), None, "seed {seed}");
    }
}

/// Its last report counted the frames that were in the air as missing.
#[test]
fn nor_does_reordering_whose_host_is_paused() {
    for seed in 0..240 {
        let nic_rate = Rate([400, 50][seed as usize % 2] * MBIT);
        let mut rig = Rig::new(Config { nic_rate, ..pair(seed) });
        rig.load(1, (seed / 2 % 2) as f64);
        rig.inject(Site::Access(0), Both, copies([0.0, 0.05][seed as usize / 4 % 2], 30));
        rig.run(ms(40));
        rig.inject(Site::Access(0), Both, reorder(0.05, 5));
        rig.run(ms(seed / 8));
        rig.hosts[0].paused = true;
        rig.run(ms(60));
        rig.hosts[0].paused = false;
        rig.run(ms(80));
        assert_eq!(rig.removals(), 0, "seed {seed}");
    }
}

#[test]
fn a_host_that_runs_only_now_and_then_still_has_its_loss_found() {
    for seed in 0..8 {
        let mut rig = Rig::new(pair(seed));
        rig.inject(Site::Access(0), [Up, Down][seed as usize % 2], Effect::loss(0.01));
        for _ in 0..10 {
            rig.hosts[0].paused = true;
            rig.run(ms(14));
            rig.hosts[0].paused = false;
            rig.run(ms(5));
        }
        assert!(is_out(&rig), "seed {seed}");
    }
}

/// Each such loss brings the switch's tick forward.
#[test]
fn nor_does_reordering_while_other_links_lose_their_carriers() {
    for seed in 0..20 {
        let mut rig = Rig::new(fabric(seed));
        rig.inject(Site::Access(0), Both, reorder(0.01, 5));
        rig.run(ms(2 + seed / 2));
        for link in 1..4 {
            rig.inject(Site::Access(link), Both, Effect::Down);
            rig.run(ms(1) / 2);
        }
        rig.run(ms(60));
        assert_eq!(rig.blamed(), [1, 2, 3], "seed {seed}");
    }
}

/// It keeps hundreds in the air for as long as it is busy.
#[test]
fn nor_does_heavy_reordering_on_a_fast_link() {
    for seed in 0..12 {
        let (nic_rate, link_delay) = (Rate(1000 * MBIT), Duration::from_micros(20));
        let mut rig = Rig::new(Config { nic_rate, link_delay, frame_bytes: 200, ..pair(seed) });
        rig.load(1, [0.3, 1.0][seed as usize % 2]);
        rig.run(ms(24));
        rig.inject(Site::Access(0), Both, reorder([0.3, 0.6][seed as usize / 2 % 2], 5));
        assert_eq!(rig.run_until(ms(300), is_out), None, "seed {seed}");
    }
}

#[test]
fn neither_late_frames_nor_their_copies_hide_a_loss() {
    let faults =
        [(0.01, 0.05, 1), (0.0, 0.05, 5), (0.05, 0.3, 2), (0.0, 0.005, 2), (0.01, 0.01, 5)];
    for (seed, (copied, late, by)) in (0..40).zip(faults.into_iter().cycle()) {
        let (mut rig, direction) = (Rig::new(pair(seed)), [Up, Down][seed as usize % 2]);
        rig.load(1, (seed / 2 % 2) as f64);
        rig.inject(Site::Access(0), direction, copies(copied, 1));
        rig.inject(Site::Access(0), direction, reorder(late, by));
        assert_eq!(rig.run_until(ms(200), is_out), None, "seed {seed}");
        rig.inject(Site::Access(0), direction, Effect::loss(0.005));
        assert!(rig.run_until(ms(200), is_out).is_some(), "seed {seed}");
        assert_eq!(rig.view(1, 0).unwrap().direction, direction);
    }
}

#[test]
fn such_a_link_stays_out_until_its_loss_ends() {
    for direction in [Up, Down] {
        let mut rig = Rig::new(pair(0));
        rig.inject(Site::Access(0), direction, copies(0.01, 1));
        rig.inject(Site::Access(0), direction, reorder(0.05, 1));
        let (now, effect) = (rig.now, Effect::loss(0.005));
        let loss = Fault { site: Site::Access(0), direction, effect };
        rig.switch(Leaf(0)).set_fault(now, 1, &loss).unwrap();
        rig.run(ms(4000));
        assert_eq!(rig.changes.len(), 1, "{direction:?}");
        let now = rig.now;
        rig.switch(Leaf(0)).clear_fault(now, 1);
        assert!(rig.run_until(ms(2000), |rig| !is_out(rig)).is_some(), "{direction:?}");
    }
}

#[test]
fn a_tolerated_loss_is_tolerated_among_late_frames_too() {
    for seed in 0..4 {
        let mut rig = Rig::new(pair(seed));
        rig.load(1, (seed % 2) as f64);
        rig.inject(Site::Access(0), Both, reorder([0.01, 0.1][seed as usize / 2], 5));
        rig.inject(Site::Access(0), Both, Effect::loss(0.0005));
        assert_eq!(rig.run_until(ms(4000), is_out), None, "seed {seed}");
    }
}

/// All of the fabric's links reorder, and `site` begins to lose as well.
fn time_among_reordering_links(site: Site, seed: u64) -> Duration {
    let mut rig = Rig::new(fabric(seed));
    for all in [Site::AllAccess, Site::AllUplinks] {
        rig.inject(all, Both, reorder(0.05, 1));
    }
    rig.run(ms(100));
    assert_eq!(rig.removals(), 0);
    rig.inject(site, Up, Effect::loss(0.005));
    rig.run_until(ms(800), |rig| rig.removals() > 0).unwrap()
}

#[test]
fn links_take_turns_at_their_switchs_scoreboards() {
    for (seed, site) in
        (0..).zip([Site::Access(0), Site::Access(3), Site::Uplink { leaf: 2, spine: 1 }])
    {
        time_among_reordering_links(site, seed);
    }
}

#[test]
#[should_panic(expected = "late")]
fn known_issue_a_link_that_waits_for_a_scoreboard_is_late() {
    let is_in_time = |link| time_among_reordering_links(Site::Access(link), 0) <= ms(200);
    assert!((0..4).all(is_in_time), "late");
}

#[test]
#[should_panic(expected = "hidden")]
fn known_issue_late_frames_hide_a_loss_of_large_frames_alone() {
    let mut rig = Rig::new(pair(0));
    rig.inject(Site::Access(0), Up, reorder(0.05, 1));
    rig.run(ms(200));
    rig.inject(Site::Access(0), Up, loss_by_size(0.005, 500, u32::MAX));
    assert!(rig.run_until(ms(200), is_out).is_some(), "hidden");
}

/// Well over a thousand frames are in the air, and their number follows the load.
#[test]
fn extreme_reordering_under_a_changing_load_does_not_pass_for_loss() {
    let (nic_rate, link_delay) = (Rate(1000 * MBIT), Duration::from_micros(250));
    let mut rig = Rig::new(Config { nic_rate, link_delay, frame_bytes: 200, ..pair(15_271) });
    rig.load(1, 1.0);
    rig.inject(Site::Access(0), Both, copies(0.0, 1));
    rig.run(ms(51));
    rig.inject(Site::Access(0), Both, reorder(0.6, 5));
    for (load, span_ms) in [(1.0, 45), (0.0, 29), (1.0, 76)] {
        rig.load(1, load);
        assert!(rig.run_until(ms(span_ms), is_out).is_none(), "it was left");
    }
}

/// The first copy comes during the pause, and the surplus of the late frames is then left uncounted too.
#[test]
fn nor_do_late_frames_whose_copies_come_while_their_host_is_paused() {
    let (nic_rate, link_delay) = (Rate(50 * MBIT), Duration::from_micros(20));
    let mut rig = Rig::new(Config { nic_rate, link_delay, frame_bytes: 200, ..pair(18_720) });
    rig.inject(Site::Access(0), Both, copies(0.005, 30));
    rig.run(ms(4));
    rig.inject(Site::Access(0), Both, reorder(0.05, 2));
    rig.run(Duration::from_micros(12_200));
    rig.hosts[0].paused = true;
    rig.run(ms(50));
    rig.hosts[0].paused = false;
    assert!(rig.run_until(ms(40), is_out).is_none(), "it was left");
}

/// The frames on its wires are held up with it, while its neighbours' clocks run.
#[test]
fn a_switch_that_stalls_makes_no_late_frame_a_lost_one() {
    let uplink = Site::Uplink { leaf: 0, spine: 0 };
    for (site, stalled) in [(Site::Access(0), Leaf(0)), (uplink, Leaf(0)), (uplink, Spine(0))] {
        let mut rig = Rig::new(Config { nic_rate: Rate(50 * MBIT), ..fabric(0) });
        let mut random = fastrand::Rng::with_seed(0);
        rig.inject(site, Both, reorder(0.3, 5));
        for _ in 0..40 {
            rig.run(Duration::from_micros(random.u64(100..20_000)));
            rig.stall_switch(stalled, Duration::from_micros(random.u64(100..25_000)));
        }
        assert_eq!(rig.changes, [], "{site:?}, {stalled:?}");
    }
}

/// The leaf's probes that meet the new host bear numbers from long before.
#[test]
fn a_host_that_restarts_among_late_frames_keeps_its_link_until_that_loses() {
    for seed in 0..12 {
        let mut rig = Rig::new(pair(seed));
        rig.inject(Site::Access(0), Both, copies([0.0, 0.05][seed as usize / 2 % 2], 30));
        rig.inject(Site::Access(0), Both, reorder(0.05, 5));
        rig.run(ms(200 + 150 * seed));
        rig.start_host(0);
        assert_eq!(rig.run_until(ms(300), is_out), None, "seed {seed}");
        rig.inject(Site::Access(0), [Up, Down][seed as usize % 2], Effect::loss(0.005));
        assert!(rig.run_until(ms(200), is_out).is_some(), "seed {seed}");
    }
}

/// The load trebles after the case was first doubted.
#[test]
fn extreme_reordering_does_not_pass_for_loss_as_the_load_rises() {
    let mut rig = Rig::new(Config { nic_rate: Rate(1000 * MBIT), frame_bytes: 200, ..pair(104) });
    rig.load(1, 0.3);
    rig.inject(Site::Access(0), Both, copies(0.0, 30));
    rig.run(ms(4));
    rig.inject(Site::Access(0), Down, reorder(0.6, 5));
    rig.run(Duration::from_micros(800));
    rig.hosts[0].paused = true;
    rig.run(ms(50));
    rig.hosts[0].paused = false;
    for (load, span_ms) in [(0.3, 129), (1.0, 38), (0.3, 12)] {
        rig.load(1, load);
        assert!(rig.run_until(ms(span_ms), is_out).is_none(), "it was left");
    }
}

#[test]
fn a_host_that_keeps_restarting_among_late_frames_keeps_its_link() {
    let mut rig = Rig::new(Config { nic_rate: Rate(12 * MBIT), ..pair(775) });
    rig.load(1, 1.0);
    rig.inject(Site::Access(0), Both, copies(0.0, 5));
    rig.inject(Site::Access(0), Both, reorder(0.05, 5));
    for span_us in [119_611, 91_067, 104_589, 171_349] {
        rig.run(Duration::from_micros(span_us));
        rig.start_host(0);
    }
    assert_eq!(rig.removals(), 0, "it was left");
}

/// Until it runs, the only probes that the leaf hears are late ones of the process before.
#[test]
fn so_does_one_that_is_paused_as_it_restarts() {
    for seed in 0..40 {
        let mut rig = Rig::new(pair(seed));
        rig.load(1, (seed % 2) as f64);
        rig.inject(Site::Access(0), Both, reorder(0.05, 5));
        rig.run(ms(8 + seed));
        rig.start_host(0);
        rig.run(Duration::from_micros(400));
        rig.hosts[0].paused = true;
        rig.run(ms(55));
        rig.hosts[0].paused = false;
        assert_eq!(rig.run_until(ms(100), is_out), None, "seed {seed}");
    }
}

/// Those that are in the air are never counted.
#[test]
fn and_one_that_restarts_before_any_frame_is_seen_to_be_late() {
    let (nic_rate, link_delay) = (Rate(50 * MBIT), Duration::from_micros(20));
    let mut rig = Rig::new(Config { nic_rate, link_delay, ..pair(388) });
    rig.load(1, 0.3);
    rig.inject(Site::Access(0), Both, copies(0.0, 1));
    rig.run(ms(22));
    rig.inject(Site::Access(0), Both, reorder(0.01, 2));
    rig.run(Duration::from_micros(71_287));
    rig.start_host(0);
    assert_eq!(rig.run_until(ms(80), is_out), None);
}

/// The last probe that the host only followed was a late one.
#[test]
fn reordering_that_spans_the_first_meeting_is_not_taken_for_copies() {
    for seed in [178, 532] {
        let mut random = fastrand::Rng::with_seed(seed);
        let (nic_rate, link_delay) = (Rate(100 * MBIT), Duration::from_micros(500));
        let mut rig = Rig::cold(Config {
            nic_rate,
            link_delay,
            frame_bytes: 512,
            queue_frames: 32,
            ..pair(seed)
        });
        rig.start_switch(Leaf(0));
        (0..2).for_each(|rank| rig.start_host(rank));
        rig.run(Duration::from_micros(random.u64(10_000..50_000)));
        rig.load(1, 0.3);
        rig.inject(Site::Access(0), Both, reorder(0.3, 2));
        rig.run(Duration::from_micros(random.u64(10_000..60_000)));
        rig.heal();
        rig.run(ms(80));
        assert_eq!(rig.changes, [], "seed {seed}");
    }
}

/// The first copy comes when the late frames have already opened a case.
#[test]
fn late_frames_do_not_pass_for_loss_as_their_first_copies_come() {
    let (nic_rate, link_delay) = (Rate(50 * MBIT), Duration::from_micros(20));
    let mut rig = Rig::new(Config { nic_rate, link_delay, frame_bytes: 200, ..pair(480) });
    rig.load(1, 0.0);
    rig.inject(Site::Access(0), Both, copies(0.05, 30));
    rig.run(ms(14));
    rig.inject(Site::Access(0), Both, reorder(0.01, 5));
    rig.load(1, 1.0);
    assert_eq!(rig.run_until(ms(100), is_out), None);
}

/// The wait for late frames counts only the ticks in which the host has run.
#[test]
#[should_panic(expected = "late")]
fn known_issue_a_heavy_loss_is_late_if_its_host_seldom_runs() {
    for seed in 0..60 {
        let mut rig = Rig::new(Config { nic_rate: Rate(10 * MBIT), ..pair(seed) });
        rig.inject(Site::Access(0), Both, Effect::loss(0.72));
        for now_ms in 0..200 {
            rig.hosts[0].paused = now_ms % 19 >= 5;
            rig.run(ms(1));
        }
        assert!(is_out(&rig), "late");
    }
}
