//! Faults of pairs of NICs, for which no link is to blame and so no verdict comes.

mod support;

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use graywire_multipath::*;
use graywire_topology::{Interfaces, Layout, NicMap};
use graywire_wire::{Direction, LinkFault, Symptom, Verdict, VerdictSource};
use support::Network;

const AT_ONCE: Option<Duration> = Some(Duration::ZERO);

/// One rank on each server.
fn network(servers: u32, nics: u32, cross_rail: bool) -> Network {
    let all = Interfaces { names: (0..nics as _).collect(), preferred: 0 };
    let layout = Arc::new(Layout::uniform(servers, 1, 8));
    Network::sharing(NicMap::new(layout, &vec![all; servers as usize]), cross_rail)
}

/// Has rank 0 send rank 1 a message, and says whether it is acknowledged within `limit_ms`. `is_cut` takes two NICs,
/// each as its server and its rail.
fn delivers(network: &mut Network, limit_ms: u32, is_cut: fn([(u32, usize); 2]) -> bool) -> bool {
    let (map, mut rng) = (Arc::clone(&network.map), Rng::with_seed(1));
    let place = |nic| (map.nics().server_of(nic), map.nics().place_of(nic));
    let passes = |a, b| !is_cut([a, b].map(place)) && !is_cut([b, a].map(place));
    let message = PeerMessage { peer: 1, header: [0; HEADER_BYTES], body: vec![0; 1200].into() };
    network.ranks[0].send(network.now, Class::Bulk(1), message);
    (0..limit_ms).any(|_| {
        network.tick_with(passes, &mut rng);
        network.ranks[0].undelivered_bytes(1) == 0
    })
}

#[test]
fn servers_of_one_nic_reach_each_other_through_a_third() {
    assert!(delivers(&mut network(3, 1, true), 2000, |pair| pair == [(0, 0), (1, 0)]));
}

#[test]
fn a_peer_of_one_nic_that_is_a_little_late_troubles_no_third_server() {
    let mut network = network(3, 1, true);
    assert!(!delivers(&mut network, 900, |[(server, _), _]| server > 0));
    assert_eq!(network.ranks[0].carriers_mut()[0].held(), 1);
}

#[test]
fn a_third_server_is_tried_across_rails_that_a_router_joins() {
    let mut network = network(3, 2, false);
    network.cross_rail = true;
    let is_cut = |pair: [_; 2]| matches!(pair, [(0, 0) | (2, 1), _] | [(0, _), (1, _)]);
    assert!(delivers(&mut network, 2000, is_cut));
}

#[test]
fn a_long_path_is_not_left_before_its_acknowledgement_can_return() {
    for round_trip in
        [|_, _| Some(Duration::from_millis(100)), |_, _| Some(Duration::from_millis(400))]
    {
        let mut network = network(2, 2, false);
        network.round_trip = round_trip;
        assert!(delivers(&mut network, 3000, |[(_, rail), _]| rail == 0));
    }
}

#[test]
fn a_pair_that_loses_large_packets_goes_through_a_third_server() {
    let mut network = network(3, 2, false);
    let far = network.map.nics().members_of(2).to_vec();
    assert_eq!(far, [4, 5]);
    network.round_trip =
        |nics, bytes| AT_ONCE.filter(|_| bytes < 1000 || nics.iter().any(|&it| it >= 4));
    assert!(delivers(&mut network, 2000, |_| false));
    // The rails would answer an empty check, and be tried first for every message.
    assert!((0..20).all(|_| delivers(&mut network, 40, |_| false)));
}

#[test]
fn copies_of_delivered_messages_do_not_pile_up_on_a_dead_path() {
    let (mut network, mut rng) = (network(3, 1, true), Rng::with_seed(1));
    for _ in 0..10 {
        assert!(delivers(&mut network, 2000, |pair| pair == [(0, 0), (1, 0)]));
        // Long enough for the search to end, and its answers to be forgotten.
        (0..15_000).for_each(|_| network.tick_with(|a, b| a + b != 1, &mut rng));
    }
    assert_eq!(network.ranks[0].carriers_mut()[0].held(), 1);
}

#[test]
fn ways_out_and_in_may_be_on_different_rails() {
    let (mut network, mut rng) = (network(2, 2, false), Rng::with_seed(1));
    let message = PeerMessage { peer: 1, header: [0; HEADER_BYTES], body: vec![0; 8].into() };
    network.ranks[0].send(network.now, Class::Bulk(1), message);
    // Server 0's first NIC cannot send, and its second cannot receive.
    (0..5000).for_each(|_| network.tick_with(|from, to| from != 0 && to != 1, &mut rng));
    assert_eq!(network.ranks[0].undelivered_bytes(1), 0, "no way there and back");
}

/// Has a message wait in the queues of seven rails, whose checks take `CHECK_MS`, while the eighth is out and idle.
fn wait_in_queues<const CHECK_MS: u64>() {
    let mut network = network(2, 8, false);
    let fault = Some(LinkFault {
        symptom: Symptom::Lossy,
        direction: Direction::Down,
        loss_ppm: 5000,
        delay_us: 0,
        hold_ms: 1000,
    });
    let verdict = Verdict { link: 3, judge: VerdictSource::Host, version: 1, fault };
    network.ranks.iter_mut().for_each(|rank| rank.handle_verdict(network.now, verdict));
    network.round_trip = |nics, bytes| {
        assert!(!nics.contains(&3) || bytes < 1200, "payload entered the link that is out");
        let queued_ms = if bytes < 1200 { CHECK_MS } else { CHECK_MS + 400 };
        Some(Duration::from_millis(if nics.contains(&3) { 0 } else { queued_ms }))
    };
    assert!(delivers(&mut network, 2000, |_| false));
}

#[test]
fn a_link_that_is_out_gets_no_payload_while_the_others_are_only_queued() {
    wait_in_queues::<140>();
    wait_in_queues::<180>();
}

#[test]
#[should_panic(expected = "payload entered")]
fn known_issue_queues_of_over_200_ms_on_every_rail_pass_for_dead() {
    wait_in_queues::<300>();
}

#[test]
fn an_earlier_outage_does_not_delay_the_last_resort() {
    let (mut network, mut rng) = (network(2, 2, false), Rng::with_seed(1));
    let drain = |network: &mut Network, link| {
        let (symptom, direction) = (Symptom::Drained, Direction::Both);
        let fault = Some(LinkFault { symptom, direction, loss_ppm: 0, delay_us: 0, hold_ms: 0 });
        let verdict = Verdict { link, judge: VerdictSource::Operator, version: 1, fault };
        network.ranks.iter_mut().for_each(|rank| rank.handle_verdict(network.now, verdict));
    };
    drain(&mut network, 1);
    assert!(!delivers(&mut network, 300, |_| true));
    (0..10).for_each(|_| network.tick(&[], &mut rng));
    // The two servers now have no rail in service.
    drain(&mut network, 2);
    assert!(delivers(&mut network, 60, |_| false));
}
