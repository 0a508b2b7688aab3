//! Verdicts reach the hosts of other leaves by way of the switches, and forgeries do not.

use graywire_detect::notice::{self, NoticeEntry, NoticePosition};
use graywire_link::SwitchId::{Leaf, Spine};
use graywire_link::{Config, Effect, Site};
use graywire_wire::Direction::{Both, Down};
use graywire_wire::{Key, Rate, Verdict, VerdictSource};

use crate::rig::*;

fn copies(rig: &Rig) -> Vec<usize> {
    rig.hosts.iter().map(|host| host.broadcasts.len()).collect()
}

#[test]
fn every_other_leafs_hosts_hear_within_three_links_of_the_verdict() {
    let mut rig = Rig::new(fabric(0));
    rig.load(4, 0.25);
    rig.inject(Site::Access(5), Down, Effect::loss(0.05));
    rig.run(ms(500));
    assert_eq!(copies(&rig), [2, 2, 2, 2, 0, 0, 0, 0, 2, 2, 2, 2]);
    for &(at, verdict) in rig.hosts.iter().flat_map(|host| &host.broadcasts) {
        assert_eq!(verdict, rig.heard[0].verdict);
        assert!(at - rig.changes[0].0 < ms(4));
    }
    assert_eq!(rig.removals(), 1);
}

#[test]
fn a_faulty_leaf_is_announced_whole_though_a_spine_is_dead() {
    let mut rig = Rig::new(fabric(0));
    rig.kill_switch(Spine(0));
    rig.run(ms(200));
    rig.inject(Site::Inside(Leaf(1)), Both, Effect::loss(0.01));
    rig.run(ms(200));
    let told = rig.hosts[9].broadcasts.iter().map(|(_, verdict)| verdict.link);
    assert_eq!(told.collect::<std::collections::BTreeSet<_>>(), [4, 5, 6, 7].into());
}

#[test]
fn a_forged_one_is_not_believed_and_a_hosts_is_not_copied() {
    let mut rig = Rig::new(fabric(0));
    let (key, now, uplink) = (rig.config.key, rig.now, 4);
    for (key, port, believed) in [(Key([0; 16]), uplink, 0), (key, 0, 0), (key, uplink, 1)] {
        let (mut out, entry) = ([0; 256], NoticeEntry { port: 1, change: 1, fault: None });
        let (length, _) = notice::write_broadcast(
            NoticePosition::default(),
            [entry].into_iter(),
            &key,
            1,
            &mut out,
        );
        rig.switch(Leaf(0)).handle_frame(now, port, &out[..length]);
        rig.run(ms(10));
        assert_eq!(copies(&rig).into_iter().sum::<usize>(), 4 * believed);
    }
}

#[test]
fn a_hosts_verdict_is_copied_to_the_other_leaves_unless_it_is_forged() {
    let mut rig = Rig::new(fabric(0));
    rig.run(ms(50));
    let verdict =
        Verdict { link: 5, judge: VerdictSource::Host, version: 7 << 32 | 3, fault: None };
    for (key, believed) in [(Key([0; 16]), 0), (rig.config.key, 1)] {
        let (mut out, now) = ([0; 256], rig.now);
        let length = notice::write_host_broadcast(verdict, &key, &rig.config.topology, &mut out);
        rig.switch(Leaf(0)).handle_frame(now, 0, &out[..length]);
        rig.run(ms(10));
        assert_eq!(copies(&rig), [[0; 4], [believed; 4], [believed; 4]].concat());
    }
    assert_eq!(rig.hosts[9].broadcasts[0].1, verdict);
}

#[test]
fn news_passes_a_full_queue_and_upsets_no_count() {
    let mut rig = Rig::new(Config { nic_rate: Rate(25 * MBIT), queue_frames: 128, ..fabric(0) });
    // These queues take 43 ms to drain. The first host is told by a broadcast, and the second by a notice.
    for rank in [0, 4] {
        rig.inject(
            Site::Access(rank),
            Down,
            Effect::Incast { senders: 4, frames: 64, every: ms(1) },
        );
    }
    rig.run(ms(100));
    rig.inject(Site::Access(5), Down, Effect::loss(0.05));
    rig.run(ms(500));
    let noticed = rig.heard.iter().find(|it| it.by == 4).unwrap();
    for at in [rig.hosts[0].broadcasts[0].0, noticed.at] {
        assert!(at - rig.changes[0].0 < ms(5));
    }
    for leaf in [0, 1] {
        assert!(rig.access_stats(4 * leaf).outbound.queue_drops > 0);
        assert_eq!(rig.switch(Leaf(leaf)).telemetry(0).unwrap().lost_out, 0);
    }
    assert_eq!(rig.removals(), 1);
}
