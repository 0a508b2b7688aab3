//! Faults above the access links are steered around, or named as one switch.

use graywire_link::SwitchId::{Leaf, Spine};
use graywire_link::{Effect, Fault, Site};
use graywire_wire::Direction::{Both, Down, Up};
use graywire_wire::{Symptom, VerdictSource};

use crate::rig::*;

const UPLINK: Site = Site::Uplink { leaf: 1, spine: 0 };

fn busy() -> Rig {
    let mut rig = Rig::new(fabric(3));
    rig.load(4, 0.25);
    rig.run(ms(20));
    rig
}

/// Within 200 ms no payload is lost any more, and no host has heard of it.
fn is_steered_around(rig: &mut Rig) {
    rig.load(4, 0.0);
    rig.run(ms(200));
    (rig.hosts.iter_mut()).for_each(|host| (host.payload_sent, host.payload_received) = (0, 0));
    rig.load(4, 0.25);
    rig.run(ms(300));
    rig.load(4, 0.0);
    rig.run(ms(20));
    let total = |count: fn(&Host) -> u64| rig.hosts.iter().map(count).sum::<u64>();
    assert!(total(|it| it.payload_sent) > 10_000);
    assert_eq!(total(|it| it.payload_sent), total(|it| it.payload_received));
    assert_eq!(rig.blamed(), []);
}

fn payload_up(rig: &mut Rig) -> [u64; 2] {
    [4, 5].map(|port| rig.switch(Leaf(1)).stats(port).outbound.data_frames)
}

#[test]
fn peers_in_the_same_place_share_the_spines_evenly() {
    let [first, second] = payload_up(&mut busy());
    assert!(first > 0 && first == second);
}

#[test]
fn a_faulty_uplink_is_avoided_both_ways_and_used_again_once_healed() {
    for (direction, effect) in [
        (Up, Effect::loss(0.005)),
        (Down, Effect::loss(0.005)),
        (Up, Effect::CUT),
        (Down, Effect::CUT),
        (Both, Effect::Down),
    ] {
        let mut rig = busy();
        rig.inject(UPLINK, direction, effect);
        is_steered_around(&mut rig);
        rig.heal();
        rig.run(ms(2000));
        let before = payload_up(&mut rig);
        rig.load(8, 0.25);
        rig.run(ms(50));
        let after = payload_up(&mut rig);
        assert_eq!(after[0] - before[0], after[1] - before[1], "{direction:?} {effect:?}");
    }
}

#[test]
fn a_spine_that_drops_inside_is_avoided() {
    let mut rig = busy();
    rig.inject(Site::Inside(Spine(1)), Both, Effect::loss(0.005));
    is_steered_around(&mut rig);
}

#[test]
fn a_dead_spine_is_avoided() {
    let mut rig = busy();
    rig.kill_switch(Spine(0));
    is_steered_around(&mut rig);
}

#[test]
fn a_leaf_that_drops_inside_takes_all_its_links_out_at_once_and_each_once() {
    let faults = [
        (Both, Effect::loss(0.005)),
        (Up, Effect::loss(0.01)),
        (Down, loss_by_size(0.01, 1000, u32::MAX)),
        (Both, Effect::CUT),
    ];
    for ((direction, effect), load) in faults.into_iter().flat_map(|it| [(it, 0.0), (it, 0.25)]) {
        let mut rig = busy();
        rig.load(4, load);
        let onset = rig.inject(Site::Inside(Leaf(1)), direction, effect);
        rig.run(ms(2000));
        assert_eq!(
            (rig.blamed(), rig.removals(), rig.heard.len()),
            (vec![4, 5, 6, 7], 4, 16),
            "{direction:?} {effect:?}"
        );
        for heard in &rig.heard {
            assert_eq!(heard.verdict.fault.unwrap().symptom, Symptom::FaultySwitch);
            assert!(heard.at - onset <= ms(200));
        }
        rig.heal();
        rig.run(ms(1500));
        assert!((4..8).all(|link| rig.view(4, link).is_none()));
    }
}

#[test]
fn a_leaf_with_no_clean_uplink_is_left() {
    let mut rig = busy();
    for spine in 0..2 {
        rig.inject(Site::Uplink { leaf: 1, spine }, Both, Effect::loss(0.01));
    }
    rig.run(ms(200));
    assert_eq!(rig.blamed(), [4, 5, 6, 7]);
    assert_eq!(rig.view(4, 5).unwrap().symptom, Symptom::FaultySwitch);
}

#[test]
fn no_leaf_is_left_when_every_uplink_is_as_faulty() {
    let mut rig = busy();
    rig.inject(Site::AllUplinks, Both, Effect::loss(0.01));
    rig.run(ms(1000));
    assert_eq!(rig.blamed(), []);
}

#[test]
fn the_hosts_of_a_dead_leaf_leave_it_and_return_with_it() {
    let mut rig = busy();
    rig.kill_switch(Leaf(1));
    rig.run(ms(160));
    assert_eq!(rig.blamed(), [4, 5, 6, 7]);
    rig.start_switch(Leaf(1));
    rig.run(ms(1500));
    for rank in 4..8 {
        let own = |it: &&Heard| it.by == rank && it.verdict.judge == VerdictSource::Host;
        assert_eq!(rig.heard.iter().rfind(own).unwrap().verdict.fault, None);
    }
    rig.heard.clear();
    is_steered_around(&mut rig);
}

#[test]
fn a_restarted_spine_learns_which_uplinks_the_leaves_hold_out() {
    let mut rig = busy();
    rig.inject(UPLINK, Down, Effect::loss(0.05));
    rig.run(ms(100));
    rig.heal();
    rig.start_switch(Spine(0));
    rig.run(ms(500));
    assert_eq!(rig.switch(Spine(0)).stats(1).outbound.data_frames, 0);
    assert!(rig.switch(Spine(0)).stats(0).outbound.data_frames > 0);
}

/// Judged together with the clean way, such a loss passed for 0.25%, and often for a mild one.
#[test]
fn half_a_percent_on_one_way_through_a_leaf_is_found_in_time() {
    let is_late = |&seed: &u64| {
        let mut rig = Rig::new(fabric(seed));
        rig.run(ms(24));
        rig.inject(Site::Inside(Leaf(1)), [Up, Down][seed as usize % 2], Effect::loss(0.005));
        rig.run_until(ms(200), |rig| rig.view(5, 4).is_some()).is_none()
    };
    assert_eq!(Vec::from_iter((0..40).filter(is_late)), [0; 0]);
}

/// Hosts choose among faulty links by their loss, so its links must not look better than its uplinks, or worse.
#[test]
fn a_leaf_that_was_cut_off_revives_with_its_uplinks_and_no_sooner() {
    let mut rig = busy();
    let loss_ppm = |rig: &Rig| rig.view(4, 5).map_or(0, |it| it.loss_ppm);
    for spine in 0..2 {
        rig.inject(Site::Uplink { leaf: 1, spine }, Both, Effect::Down);
    }
    let (now, cut) =
        (rig.now, Fault { site: Site::Access(5), direction: Both, effect: Effect::CUT });
    rig.switch(Leaf(1)).set_fault(now, 1, &cut).unwrap();
    rig.run(ms(100));
    let now = rig.now;
    rig.switch(Leaf(1)).clear_fault(now, 1);
    rig.run(ms(300));
    assert_eq!(loss_ppm(&rig), 1_000_000);
    rig.heal();
    rig.run(ms(150));
    assert_eq!(loss_ppm(&rig), 100);
    assert_eq!(rig.run_until(ms(1500), |rig| loss_ppm(rig) > 100), None);
    assert_eq!(rig.view(4, 5), None);
}
