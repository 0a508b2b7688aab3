//! The carrier in virtual time, on a simulated NIC that really reads and writes its memory.

mod network;
mod nic;
mod pair;
mod rendezvous;
mod seeds;
mod traffic;
mod wire;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Carrier, HealthEvent, HealthSource};
use graywire_nic::contract::{self, Rig};
use graywire_nic::{Monitoring, Reachability, Watch};
use graywire_rdma::{Cause, DEPTH, MOST_QUEUE_PAIRS, NicEvent, SLOT_BYTES};
use graywire_topology::{Layout, NicMap};
use graywire_wire::{Direction, Time};
use network::{Contract, Network};
use traffic::{PIECE_BYTES, Traffic};
use wire::Weather;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn pair(slots: usize) -> Traffic {
    Traffic::connected(Network::new(1, 2, slots, true))
}

/// Four servers of two NICs, which probe each other.
fn probing(watch: Watch) -> Network {
    let mut network = Network::new(1, 8, 64, true);
    network.map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(4, 2, 4))));
    let reach = Reachability { cross_rail: true, steered: false };
    network.monitoring = Monitoring::Probes(reach, watch);
    network.ends = (0..8).map(|own| network.start(own, 0)).collect();
    network
}

/// Sends a window of pieces from end 0 to end 1, and says how long they took.
fn burst(traffic: &mut Traffic) -> Duration {
    (0..DEPTH).for_each(|_| traffic.send([0, 1], PIECE_BYTES));
    traffic.deliver()
}

#[test]
fn it_keeps_the_carriers_contract() {
    for (authenticate_data, loss) in [(true, 0.0), (false, 0.0), (true, 0.05), (false, 0.05)] {
        let new = || Network::new(2, 2, 128, authenticate_data);
        let starts: [&dyn Fn() -> Network; 2] = [&new, &|| Traffic::connected(new()).network];
        for start in starts {
            contract::check(|| {
                let mut rig = Contract(start(), Weather::losing(loss));
                rig.set_cut(false);
                rig
            });
        }
    }
}

#[test]
fn a_queue_pair_opens_only_for_a_large_body_and_delays_none() {
    let mut traffic = Traffic::new(Network::new(1, 2, 128, true));
    traffic.send([0, 1], 100);
    traffic.run_for(SECOND);
    assert_eq!(traffic.network.ends[0].carrier.nic().queue_pairs_made, 0);
    traffic.network.ends[0].carrier.nic().slowness = SECOND;
    assert!(burst(&mut traffic) < 10 * MILLISECOND);
    traffic.run_for(3 * SECOND);
    burst(&mut traffic);
    assert_eq!(traffic.counters(0).rdma_bytes_sent, (DEPTH * PIECE_BYTES) as u64);
}

#[test]
fn forwarded_payload_is_never_copied() {
    let mut traffic = pair(128);
    traffic.send([0, 1], PIECE_BYTES);
    traffic.deliver();
    traffic.forward([1, 0]);
    traffic.deliver();
    for counters in [0, 1].map(|end| traffic.counters(end)) {
        assert_eq!((counters.rdma_bytes_sent, counters.rdma_bytes_copied), (PIECE_BYTES as u64, 0));
    }
}

#[test]
fn a_body_outside_the_arena_is_copied_and_let_go() {
    let mut traffic = pair(128);
    traffic.send_foreign([0, 1], 3 * SLOT_BYTES);
    traffic.deliver();
    let counters = traffic.counters(0);
    assert_eq!([counters.rdma_bytes_sent, counters.rdma_bytes_copied], [3 * SLOT_BYTES as u64; 2]);
    assert_eq!(traffic.network.ends[0].arena.free_slots(), 128 - DEPTH - 1);
}

#[test]
fn a_nic_that_writes_after_its_fences_changes_no_body() {
    let mut traffic = pair(128);
    for _ in 0..20 {
        traffic.network.roce.weather = Weather::losing(1.0);
        burst(&mut traffic);
        traffic.network.roce.weather = Weather::default();
        let before = traffic.counters(0).rdma_bytes_sent;
        for _ in 0..3 {
            traffic.run_for(4 * SECOND);
            burst(&mut traffic);
            traffic.scribble(1);
            traffic.network.ends[1].carrier.nic().break_fences();
            traffic.release_all();
        }
        assert!(traffic.counters(0).rdma_bytes_sent > before, "the slots have run out");
    }
    assert!(traffic.network.ends[1].carrier.nic().fenced.len() > 2 * 128);
}

#[test]
#[should_panic(expected = "a wrong packet arrived")]
fn known_issue_with_no_tags_damage_that_passes_the_nics_check_is_delivered() {
    let mut traffic = Traffic::connected(Network::new(1, 2, 128, false));
    traffic.network.tampering = 0.1;
    burst(&mut traffic);
}

#[test]
fn a_receiver_that_keeps_all_it_gets_stops_nobody() {
    let mut traffic = pair(32);
    (0..10).for_each(|_| _ = burst(&mut traffic));
    assert_eq!(traffic.counters(0).rdma_bytes_sent, (10 * DEPTH * PIECE_BYTES) as u64);
    assert!(traffic.counters(1).rdma_bytes_copied > 0);
}

#[test]
fn a_stalled_queue_pair_is_left_long_before_the_nic_would_try_again() {
    let mut traffic = pair(128);
    (0..20).for_each(|_| _ = burst(&mut traffic));
    traffic.network.roce.weather = Weather::losing(1.0);
    assert!(burst(&mut traffic) < 15 * MILLISECOND);
    assert_eq!(traffic.counters(0).queue_pairs_abandoned, 1);
}

#[test]
fn a_gray_link_never_waits_for_the_nics_timer() {
    let mut traffic = pair(128);
    traffic.network.roce.weather = Weather::losing(0.005);
    traffic.network.frames.weather = Weather::losing(0.005);
    for _ in 0..300 {
        assert!(burst(&mut traffic) < nic::TIMEOUT / 4);
        traffic.run_for(10 * MILLISECOND);
    }
    assert!(traffic.counters(0).queue_pairs_abandoned > 1);
}

#[test]
fn a_paused_receiver_is_silent_and_keeps_its_queue_pair() {
    let mut traffic = pair(128);
    let now = traffic.network.now;
    traffic.network.ends[1].paused_until = now + SECOND / 2;
    traffic.send([0, 1], PIECE_BYTES);
    traffic.run_for(SECOND / 4);
    assert_eq!(traffic.network.ends[0].carrier.silent_since(1), Some(now));
    traffic.deliver();
    assert_eq!(traffic.counters(0).queue_pairs_abandoned, 0);
}

#[test]
fn late_writes_land_in_nothing_that_has_been_reused() {
    let mut traffic = pair(128);
    traffic.network.roce.weather.delay = SECOND;
    burst(&mut traffic);
    traffic.run_for(100 * MILLISECOND);
    (0..DEPTH).for_each(|_| traffic.scribble(1));
    traffic.run_for(2 * SECOND);
    traffic.release_all();
    assert_eq!(traffic.counters(0).queue_pairs_abandoned, 1);
}

#[test]
fn a_stranger_cannot_change_a_byte() {
    let mut traffic = pair(128);
    traffic.network.tampering = 0.01;
    for _ in 0..20 {
        burst(&mut traffic);
        traffic.run_for(SECOND / 4);
    }
    assert!(traffic.counters(1).frames_rejected > 1);
}

#[test]
fn a_network_that_passes_no_rdma_is_reported_and_then_seldom_tried() {
    let mut traffic = Traffic::new(Network::new(1, 2, 128, true));
    traffic.network.roce.weather = Weather::losing(1.0);
    for _ in 0..600 {
        traffic.send([0, 1], 8 << 10);
        assert!(traffic.deliver() < MILLISECOND);
        traffic.run_for(SECOND / 10);
    }
    let carrier = &mut traffic.network.ends[0].carrier;
    assert_eq!([carrier.poll_trouble(), carrier.poll_trouble()], [Some((1, Cause::Stalled)), None]);
    assert!(carrier.nic().queue_pairs_made < 15);
}

#[test]
fn a_peer_that_has_exited_is_soon_left_alone() {
    let mut traffic = pair(128);
    traffic.network.ends[1].paused_until = Time::NEVER;
    traffic.send([0, 1], PIECE_BYTES);
    traffic.cancel(|_, _| true);
    traffic.run_for(5 * SECOND);
    assert_eq!(traffic.network.ends[0].carrier.next_wake(), Time::NEVER);
}

#[test]
fn queue_pairs_are_capped_and_idle_ones_give_way() {
    let peers = MOST_QUEUE_PAIRS as u32 + 4;
    let mut traffic = Traffic::new(Network::new(1, peers + 1, 2048, true));
    let exchange = |traffic: &mut Traffic, peers: std::ops::RangeInclusive<u32>| {
        for ends in peers.flat_map(|peer| [[0, peer], [peer, 0]]) {
            traffic.send(ends, 8 << 10);
        }
        traffic.deliver();
        traffic.run_for(SECOND);
    };
    (0..4).for_each(|_| exchange(&mut traffic, 1..=peers));
    assert_eq!(traffic.network.ends[0].carrier.nic().queue_pairs(), 2 * MOST_QUEUE_PAIRS);

    let idle = (1..=peers).find(|&peer| traffic.counters(peer as usize).rdma_bytes_sent == 0);
    let late = idle.expect("some peer has had no queue pair");
    (0..30).for_each(|_| exchange(&mut traffic, late..=late));
    let before = [0, late as usize].map(|end| traffic.counters(end).rdma_bytes_sent);
    exchange(&mut traffic, late..=late);
    let after = [0, late as usize].map(|end| traffic.counters(end).rdma_bytes_sent);
    assert_eq!(after, before.map(|bytes| bytes + (8 << 10)));
}

#[test]
fn a_loss_that_the_port_counts_is_grounds_to_probe_and_no_verdict() {
    let frames_sent = |has_loss: bool| {
        let mut network = probing(Watch::OnLoss);
        while network.now < Time::ZERO + SECOND {
            let is_due = has_loss && network.now < Time::ZERO + SECOND / 2;
            let events = &mut network.ends[0].carrier.nic().events;
            events.extend(is_due.then_some(NicEvent::Loss(Direction::Up, 1)));
            network.advance(network.now + MILLISECOND);
            for end in &mut network.ends {
                while let Some(event) = end.carrier.poll_health(network.now) {
                    assert!(!matches!(event, HealthEvent::Verdict(it) if it.is_failure()));
                }
            }
        }
        network.frames.sent
    };
    let [quiet, suspicious] = [false, true].map(frames_sent);
    assert!(suspicious > quiet + 1000, "{quiet} frames with no loss, and {suspicious} with");
}

/// The links that are called faulty within a time, once a busy one loses these parts of RDMA's
/// packets and of its other frames.
fn named(roce_loss: f32, frame_loss: f32, within: Duration) -> BTreeSet<u32> {
    let (mut traffic, mut links) = (Traffic::new(probing(Watch::Always)), BTreeSet::new());
    let onset = Time::ZERO + SECOND / 2;
    while traffic.network.now < onset + within {
        traffic.network.gray = (traffic.network.now >= onset).then_some((0, roce_loss, frame_loss));
        (0..8).for_each(|from| traffic.send([from, from ^ 2], PIECE_BYTES));
        traffic.run_for(MILLISECOND);
        for end in &mut traffic.network.ends {
            while let Some(event) = end.carrier.poll_health(traffic.network.now) {
                if let HealthEvent::Verdict(verdict) = event {
                    links.extend(verdict.is_failure().then_some(verdict.link));
                }
            }
        }
    }
    links
}

#[test]
fn a_busy_link_that_loses_packets_of_both_kinds_is_named_in_time() {
    assert_eq!(named(0.05, 0.05, 200 * MILLISECOND), [0].into());
}

/// BU31. The probes that decide are UDP.
#[test]
#[should_panic(expected = "it is not named")]
fn known_issue_a_loss_of_rdmas_packets_alone_is_never_named() {
    assert_eq!(named(0.05, 0.0, SECOND), [0].into(), "it is not named");
}

#[test]
fn payload_stands_in_for_probes_only_if_the_port_counts_its_losses() {
    let frames_sent = |has_counters: bool| {
        let mut traffic = Traffic::new(probing(Watch::Always));
        let ends = traffic.network.ends.iter_mut();
        ends.for_each(|end| end.carrier.nic().has_counters = has_counters);
        for _ in 0..500 {
            (0..8).for_each(|from| traffic.send([from, from ^ 2], PIECE_BYTES));
            traffic.run_for(MILLISECOND);
        }
        traffic.network.frames.sent
    };
    let [counted, uncounted] = [true, false].map(frames_sent);
    assert!(uncounted > counted + 8 * 2000, "{counted} frames with counters, {uncounted} without");
}
