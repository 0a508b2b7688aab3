//! A link that is late or that stalls is found, whatever else it carries, and stays out until it is on time.

use graywire_link::{Effect, Site, SwitchId};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::Symptom;

use crate::rig::*;

fn stays_out_then_returns(rig: &mut Rig) {
    rig.run(ms(5000));
    assert_eq!(rig.changes.len(), 1, "{:?}", rig.changes);
    rig.heal();
    rig.run(ms(2500));
    assert_eq!((rig.changes.len(), rig.view(1, 0)), (2, None));
}

#[test]
fn a_verdict_on_a_late_link_carries_its_delay() {
    for by in [3, 20, 100, 700] {
        for (direction, load) in [(Up, 0.0), (Down, 0.3), (Both, 0.0)] {
            let mut rig = Rig::new(pair(by));
            rig.load(1, load);
            rig.inject(Site::Access(0), direction, Effect::Delay { by: ms(by) });
            rig.run(ms(250 + 2 * by));
            let (fault, case) = (rig.view(1, 0), format!("{by} ms {direction:?}"));
            let excess_us = if direction == Both { 2000 } else { 1000 } * by as u32;
            let is_right = |it: graywire_wire::LinkFault| {
                it.symptom == Symptom::Late && it.delay_us.abs_diff(excess_us) < 400
            };
            assert!(fault.is_some_and(is_right), "{case}: {fault:?}");
            stays_out_then_returns(&mut rig);
        }
    }
}

#[test]
fn late_frames_are_not_lost() {
    for (seed, load) in (0..).zip([0.0, 1.0, 0.0, 0.5]) {
        let mut rig = Rig::new(pair(seed));
        rig.load(1, load);
        rig.inject(Site::Access(0), Both, Effect::Delay { by: ms(20) });
        rig.run(ms(1500));
        rig.heal();
        rig.run(ms(200));
        let symptoms = rig.heard.iter().filter_map(|it| Some(it.verdict.fault?.symptom));
        assert!(symptoms.clone().all(|it| it == Symptom::Late), "{:?}", rig.heard);
        assert!(!rig.blamed().contains(&1) && rig.removals() <= 1, "{:?}", rig.changes);
        let counted = rig.switch(SwitchId::Leaf(0)).telemetry(0).unwrap();
        assert_eq!((counted.lost_in, counted.lost_out), (0, 0));
    }
}

#[test]
fn a_link_that_stalls_again_and_again_is_found() {
    for (by, every) in [(20, 100), (30, 200), (12, 20)] {
        let mut rig = Rig::new(pair(by));
        rig.load(1, 0.3);
        rig.inject(Site::Access(0), Both, Effect::Stall { by: ms(by), every: ms(every) });
        rig.run(ms(1500));
        let fault = rig.view(1, 0).unwrap_or_else(|| panic!("{by} ms in {every}"));
        assert_eq!(fault.symptom, Symptom::Stalling);
        assert!(fault.delay_us.abs_diff(1000 * by as u32) <= 10_000, "{fault:?}");
        stays_out_then_returns(&mut rig);
    }
}

#[test]
fn one_stall_or_a_moment_of_delay_is_no_verdict() {
    let mut rig = Rig::new(pair(0));
    for effect in [Effect::Stall { by: ms(35), every: ms(1000) }, Effect::Delay { by: ms(10) }] {
        for _ in 0..5 {
            rig.inject(Site::Access(0), Both, effect);
            rig.run(ms(150));
            rig.heal();
            rig.run(ms(1000));
        }
    }
    assert_eq!(rig.changes, []);
}

#[test]
fn a_queue_that_stands_in_either_direction_is_no_delay() {
    for (direction, load) in [(Up, 1.0), (Down, 1.0), (Both, 0.2)] {
        let mut rig = Rig::new(pair(0));
        rig.load(1, load);
        rig.inject(Site::Access(0), direction, Effect::Cross { load: 1.0, burst_time: ms(4) });
        rig.run(ms(3000));
        let stats = rig.access_stats(0);
        assert!(stats.inbound.queue_drops + stats.outbound.queue_drops > 1000);
        assert_eq!(rig.changes, [], "{direction:?}");
    }
}

#[test]
fn a_late_uplink_is_steered_around() {
    let mut rig = Rig::new(fabric(0));
    rig.inject(Site::Uplink { leaf: 1, spine: 0 }, Down, Effect::Delay { by: ms(20) });
    rig.run(ms(300));
    rig.load(4, 0.25);
    rig.run(ms(100));
    assert_eq!(
        rig.switch(SwitchId::Spine(0)).stats(1).outbound.data_frames,
        0,
        "{:?}",
        rig.changes
    );
    assert_eq!(rig.blamed(), []);
}
