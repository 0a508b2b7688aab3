//! What must never look like a faulty link.

use graywire_link::{Config, DetectionMode, Effect, Site, SwitchId};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::Rate;

use crate::rig::*;

/// Three hosts converge on a fourth, beside other tenants' traffic and background loss.
fn congested(detection: DetectionMode) -> Rig {
    let mut rig = Rig::new(Config { detection, queue_frames: 128, ..fabric(1) });
    rig.load(4, 1.0);
    (1..4).for_each(|rank| rig.hosts[rank].flow = Some((0, 1.0)));
    rig.inject(Site::AllAccess, Both, Effect::loss(1e-5));
    rig.inject(Site::AllUplinks, Both, Effect::Cross { load: 0.3, burst_time: ms(4) });
    rig.inject(Site::Access(5), Down, Effect::Incast { senders: 16, frames: 64, every: ms(40) });
    rig.run(ms(2000));
    assert!(rig.access_stats(0).outbound.queue_drops > 100_000);
    rig
}

#[test]
fn congestion_removes_nothing() {
    let rig = congested(DetectionMode::Counters);
    assert_eq!((rig.removals(), rig.blamed()), (0, vec![]));
}

#[test]
fn congestion_fools_the_naive_detector() {
    assert!(congested(DetectionMode::Naive).blamed().contains(&5));
}

#[test]
fn the_counted_loss_is_the_wires_loss_exactly() {
    let mut rig = congested(DetectionMode::Counters);
    rig.inject(Site::Access(0), Both, Effect::loss(0.01));
    rig.run(ms(100));
    rig.heal();
    rig.run(ms(50));
    for rank in 0..12 {
        let wire = rig.access_stats(rank);
        let counted = rig.switch(SwitchId::Leaf(rank / 4)).telemetry(rank % 4).unwrap();
        assert_eq!(
            (wire.inbound.lost, wire.outbound.lost),
            (counted.lost_in.into(), counted.lost_out.into())
        );
    }
}

#[test]
fn detection_takes_under_two_percent_of_a_busy_link() {
    for mbit in [5, 25, 100, 400, 4000] {
        let mut rig = Rig::new(Config { nic_rate: Rate(mbit * MBIT), ..pair(0) });
        rig.load(1, 1.0);
        rig.run(ms(100));
        let before = rig.access_stats(0);
        rig.run(ms(500));
        let after = rig.access_stats(0);
        for (from, to) in [(before.inbound, after.inbound), (before.outbound, after.outbound)] {
            let payload = (to.data_bytes - from.data_bytes) as f64 / (to.bytes - from.bytes) as f64;
            assert!(payload >= 0.98, "{payload} at {mbit} Mbit/s");
        }
        assert_eq!(rig.removals(), 0);
    }
}

#[test]
fn a_full_link_of_8_mbit_carries_enough_frames_to_judge_it_by() {
    let mut rig = Rig::new(Config { nic_rate: Rate(8 * MBIT), frame_bytes: 512, ..pair(0) });
    rig.load(1, 1.0);
    rig.run(ms(100));
    let before = rig.access_stats(0);
    rig.run(ms(1000));
    let after = rig.access_stats(0);
    for (from, to) in [(before.inbound, after.inbound), (before.outbound, after.outbound)] {
        let payload = (to.data_bytes - from.data_bytes) as f64 / (to.bytes - from.bytes) as f64;
        assert!(to.frames - from.frames >= 12_000 && payload >= 0.98, "{from:?} to {to:?}");
    }
}

#[test]
fn frames_that_are_late_or_doubled_are_not_lost() {
    let late = |rate, by| Effect::Reorder { rate, by: ms(by) };
    let doubled = Effect::Duplicate { rate: 0.01, by: ms(1) };
    for effect in [late(0.001, 1), late(0.01, 5), late(0.1, 2), doubled] {
        for (seed, load) in (0..).zip([0.0, 1.0, 0.0, 0.5]) {
            let mut rig = Rig::new(pair(seed));
            rig.load(1, load);
            rig.inject(Site::Access(0), Both, effect);
            rig.run(ms(1500));
            rig.heal();
            rig.run(ms(200));
            assert_eq!(rig.changes, [], "{effect:?} at load {load}");
        }
    }
}

/// Probes that such a link is ordered to carry keep dozens of frames in the air.
#[test]
fn heavy_reordering_is_no_loss_as_the_load_comes_and_goes() {
    for (seed, by) in (0..24).zip([2, 5].into_iter().cycle()) {
        let mut rig = Rig::new(pair(seed));
        rig.inject(Site::Access(0), Both, Effect::Reorder { rate: 0.1, by: ms(by) });
        for load in [1.0, 0.0, 0.0, 0.0].repeat(5) {
            rig.load(1, load);
            rig.run(ms(75));
        }
        assert_eq!(rig.changes, [], "seed {seed}");
    }
}

#[test]
fn loss_is_found_on_a_link_that_also_reorders() {
    let mut rig = Rig::new(pair(0));
    rig.load(1, 1.0);
    rig.inject(Site::Access(0), Up, Effect::Reorder { rate: 0.01, by: ms(2) });
    rig.run(ms(200));
    rig.inject(Site::Access(0), Up, Effect::loss(0.005));
    assert!(rig.run_until(ms(200), |rig| rig.view(1, 0).is_some()).is_some());
}

#[test]
fn a_host_that_is_late_paused_or_gone_has_a_healthy_link() {
    let mut rig = Rig::cold(pair(0));
    rig.start_switch(SwitchId::Leaf(0));
    rig.start_host(1);
    rig.load(1, 0.3);
    rig.run(ms(1500));
    rig.start_host(0);
    for pause in [10, 30, 45, 60, 150, 2000] {
        rig.run(ms(50));
        rig.hosts[0].paused = true;
        rig.run(ms(pause));
        rig.hosts[0].paused = false;
    }
    rig.hosts[0].port = None;
    rig.run(ms(1000));
    rig.start_host(0);
    rig.run(ms(500));
    assert_eq!((rig.removals(), rig.blamed()), (0, vec![]));
}

#[test]
fn switches_may_start_seconds_apart() {
    let mut rig = Rig::cold(fabric(0));
    for id in SwitchId::all(&rig.config.topology) {
        rig.start_switch(id);
        rig.run(ms(700));
    }
    assert_eq!(rig.changes, []);
}

#[test]
fn a_descheduled_switch_has_healthy_links() {
    for id in [SwitchId::Leaf(1), SwitchId::Spine(0)] {
        let mut rig = Rig::new(fabric(0));
        rig.load(4, 0.1);
        for stall in [20, 45, 70, 120] {
            rig.stall_switch(id, ms(stall));
            rig.run(ms(100));
        }
        assert_eq!((rig.removals(), rig.blamed()), (0, vec![]));
    }
}

#[test]
fn a_leaf_that_stalls_on_an_overloaded_machine_gets_a_longer_lease_for_a_while() {
    let mut rig = Rig::new(pair(0));
    for is_paused in [true, false] {
        rig.hosts.iter_mut().for_each(|host| host.paused = is_paused);
        rig.run(ms(30));
    }
    for stall in [90, 200] {
        rig.stall_switch(SwitchId::Leaf(0), ms(stall));
        rig.run(ms(100));
    }
    rig.run(ms(20_000));
    assert_eq!(rig.blamed(), []);
    rig.kill_switch(SwitchId::Leaf(0));
    rig.run(ms(160));
    assert_eq!(rig.blamed(), [0, 1]);
}

#[test]
fn other_tenants_may_swamp_a_link() {
    let incast = |senders, frames, every| Effect::Incast { senders, frames, every: ms(every) };
    let cross = |load, burst| Effect::Cross { load, burst_time: ms(burst) };
    for effect in [
        incast(64, 256, 100),
        incast(4, 8000, 500),
        incast(64, 8000, 500),
        cross(0.9, 100),
        cross(1.0, 4),
    ] {
        for (site, load) in
            [(Site::Access(0), 0.0), (Site::Access(0), 1.0), (Site::AllUplinks, 0.3)]
        {
            let mut rig = Rig::new(fabric(0));
            rig.hosts[0].flow = (load > 0.0).then_some((4, load));
            rig.hosts[4].flow = (load > 0.0).then_some((0, load));
            rig.inject(site, Both, effect);
            rig.run(ms(700));
            assert_eq!(
                (&rig.changes, rig.blamed()),
                (&vec![], vec![]),
                "{effect:?} on {site:?} at load {load}"
            );
        }
    }
}

#[test]
fn mini_probes_fail_no_slow_link_that_is_only_congested_or_disorderly() {
    let conditions = [
        Effect::Incast { senders: 16, frames: 64, every: ms(1500) },
        Effect::Cross { load: 0.9, burst_time: ms(100) },
        Effect::Reorder { rate: 0.01, by: ms(5) },
    ];
    for (effect, mbit) in conditions.into_iter().flat_map(|it| [(it, 4), (it, 25)]) {
        let (nic_rate, uplink_rate) = (Rate(mbit * MBIT), Rate(2 * mbit * MBIT));
        let mut rig = Rig::new(Config { nic_rate, uplink_rate, queue_frames: 64, ..fabric(2) });
        (1..4).for_each(|rank| rig.hosts[rank].flow = Some((0, 1.0)));
        rig.inject(Site::AllAccess, Both, Effect::loss(1e-5));
        rig.inject(Site::Access(5), Both, effect);
        rig.inject(Site::Uplink { leaf: 1, spine: 0 }, Both, effect);
        rig.run(ms(4000));
        assert!(rig.access_stats(0).outbound.queue_drops > 1000);
        assert_eq!((&rig.changes, rig.blamed()), (&vec![], vec![]), "{effect:?} at {mbit} Mbit/s");
    }
}

/// What a link may take at four fifths of its rate soon runs far ahead of one that is never idle, and
/// a deep queue on a slow link takes seconds to empty. Neither fits in 31 bits of nanoseconds.
#[test]
fn a_queue_that_stands_for_seconds_is_no_slow_link() {
    for (mbit, queue_frames, frames, every, lasts) in
        [(100, 1024, 64, 80, 30_000), (5, 2048, 200, 8000, 10_000)]
    {
        let mut rig = Rig::new(Config { nic_rate: Rate(mbit * MBIT), queue_frames, ..pair(0) });
        rig.inject(Site::Access(0), Down, Effect::Incast { senders: 16, frames, every: ms(every) });
        rig.run(ms(lasts));
        assert!(rig.access_stats(0).outbound.queue_drops > 1000);
        assert_eq!(rig.changes, [], "at {mbit} Mbit/s");
    }
}

#[test]
fn a_link_that_has_long_been_full_is_as_soon_found_slow() {
    let mut rig = Rig::new(Config { nic_rate: Rate(100 * MBIT), ..pair(0) });
    rig.inject(Site::Access(0), Down, Effect::Incast { senders: 16, frames: 64, every: ms(10) });
    rig.run(ms(6000));
    rig.inject(Site::Access(0), Down, Effect::Slow { fraction: 0.5 });
    assert!(rig.run_until(ms(200), |rig| rig.view(1, 0).is_some()).is_some());
}

/// Silence is counted in ticks, and a lost carrier brings the next tick forward.
#[test]
fn a_carrier_that_flickers_does_not_hurry_the_verdicts_on_other_links() {
    let mut rig = Rig::new(fabric(0));
    for _ in 0..500 {
        rig.inject(Site::Access(0), Both, Effect::Down);
        rig.run(ms(1) / 10);
        rig.heal();
        rig.run(ms(1) / 10);
    }
    assert_eq!((rig.removals(), rig.blamed()), (1, vec![0]));
}

#[test]
fn probes_leave_room_on_a_link_where_one_frame_outlasts_a_tick() {
    let nic_rate = Rate(10 * MBIT);
    let mut rig = Rig::new(Config { nic_rate, frame_bytes: 32_768, ..pair(0) });
    rig.run(ms(2000));
    let stats = rig.access_stats(0);
    let most = nic_rate.bytes_in(ms(1000)) as u64;
    assert!(stats.inbound.bytes.max(stats.outbound.bytes) < most, "{stats:?}");
    assert_eq!(rig.changes, []);
}

#[test]
fn probes_leave_a_link_to_the_tenants_that_fill_it() {
    let mut rig = Rig::new(Config { nic_rate: Rate(100 * MBIT), ..pair(0) });
    rig.inject(Site::Access(0), Up, Effect::Cross { load: 0.95, burst_time: ms(500) });
    rig.run(ms(100));
    let before = rig.hosts[0].bytes_sent;
    rig.run(ms(2000));
    let share = (rig.hosts[0].bytes_sent - before) as f64 / 25e6;
    assert!(share < 0.01, "{share}");
    rig.inject(Site::Access(0), Up, Effect::loss(0.005));
    assert!(rig.run_until(ms(200), |rig| rig.view(1, 0).is_some()).is_some());
}

#[test]
fn a_link_that_the_job_still_uses_gets_no_load_test() {
    let mut rig = Rig::new(pair(0));
    rig.inject(Site::AllAccess, Both, Effect::CUT);
    rig.run(ms(300));
    rig.heal();
    let before = rig.access_stats(0);
    for load in [1.0, 0.0, 0.0, 0.0, 0.0].repeat(6) {
        rig.load(1, load);
        rig.run(ms(50));
    }
    let after = rig.access_stats(0);
    for (from, to) in [(before.inbound, after.inbound), (before.outbound, after.outbound)] {
        let probes = (to.bytes - to.data_bytes) - (from.bytes - from.data_bytes);
        assert!(probes as f64 / 75e6 < 0.07, "{probes}");
        // Nor is the outage itself worked off with small ones.
        let probes = (to.frames - to.data_frames) - (from.frames - from.data_frames);
        assert!(probes < 20_000, "{probes}");
    }
    assert_eq!(rig.view(1, 0), None);
}
