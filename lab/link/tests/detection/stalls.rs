//! Silence does not count while the driver knows that the carrier is stalled, and does as soon as it is not.

use graywire_link::SwitchId::{Leaf, Spine};
use graywire_link::{Config, Effect, Site};
use graywire_wire::{Direction, Rate, Topology};

use crate::rig::*;

#[test]
fn a_hosts_lease_waits_out_a_stall() {
    let mut rig = Rig::new(pair(0));
    rig.kill_switch(Leaf(0));
    for _ in 0..1000 {
        rig.hosts.iter_mut().flat_map(|host| &mut host.port).for_each(|port| port.handle_stall());
        rig.run(ms(2));
    }
    assert_eq!(rig.blamed(), []);
    rig.run(ms(170));
    assert_eq!(rig.blamed(), [0, 1]);
}

#[test]
fn a_leaf_waits_out_a_stall_on_an_uplink() {
    let mut rig = Rig::new(fabric(0));
    rig.kill_switch(Spine(0));
    for _ in 0..500 {
        let now = rig.now;
        (0..3).for_each(|leaf| rig.switch(Leaf(leaf)).handle_stall_from(now, 4));
        rig.run(ms(2));
    }
    assert_eq!(rig.removals(), 0);
    rig.run(ms(170));
    assert_eq!(rig.removals(), 3);
}

#[test]
fn keepalives_are_as_late_as_any_frame_so_a_stalled_link_is_no_paused_host() {
    let (by, every) = (ms(1000), ms(10_000));
    for effect in [Effect::Delay { by }, Effect::Stall { by, every }] {
        let mut rig = Rig::new(pair(0));
        rig.hosts[0].port = None;
        rig.run(ms(300));
        assert_eq!(rig.removals(), 0, "a stopped host's NIC keeps its link in service");
        rig.inject(Site::Access(0), Direction::Up, effect);
        rig.run(ms(200));
        assert_eq!(rig.removals(), 1, "{effect:?}");
    }
}

/// It may be less behind when its reports leave than it had feared, or more.
#[test]
fn a_switch_that_is_far_behind_its_clock_makes_no_link_late() {
    // The spine has as many leaves as at 4,096 ranks.
    for (id, leaves) in [(Leaf(1), 3), (Spine(0), 128)] {
        let (nic_rate, uplink_rate) = (Rate(12 * MBIT), Rate(48 * MBIT));
        let mut config = Config { nic_rate, uplink_rate, frame_bytes: 512, ..fabric(0) };
        config.topology =
            Topology { servers: leaves, servers_per_leaf: 1, spines: 1, ..config.topology };
        let mut rig = Rig::new(config);
        rig.switch(Spine(0)).send_trains();
        for _ in 0..300 {
            let now = rig.now;
            rig.switch(id).handle_wake(now + ms(400));
            rig.run(ms(1));
        }
        assert_eq!(rig.changes, []);
    }
}
