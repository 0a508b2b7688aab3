//! Messages that every rank sends to one, or passes on to all.

mod support;

use std::sync::Arc;

use fastrand::Rng;
use graywire_multipath::*;
use graywire_topology::{Layout, NicMap};
use graywire_wire::{Direction, LinkFault, Rank, Symptom, Verdict, VerdictSource};
use support::Network;

const RANKS: u32 = 128;

/// Servers of two ranks.
fn network() -> Network {
    Network::sharing(NicMap::one_each(Arc::new(Layout::uniform(RANKS / 2, 2, 8))), true)
}

fn send(network: &mut Network, from: Rank, class: Class) {
    let body = u64::from(from).to_le_bytes().to_vec().into();
    let message = PeerMessage { peer: 0, header: [0; HEADER_BYTES], body };
    network.ranks[from as usize].send(network.now, class, message);
}

/// Runs for so many milliseconds, with no way between the first server and those `cut_off`.
fn run(network: &mut Network, ms: u32, cut_off: impl Fn(u32) -> bool) {
    let passes = |a: u32, b: u32| a.min(b) >= 2 || !cut_off(a.max(b) / 2);
    let mut rng = Rng::with_seed(1);
    (0..ms).for_each(|_| network.tick_with(passes, &mut rng));
}

#[test]
fn ranks_take_turns_to_search_for_one_that_is_silent() {
    let mut network = network();
    (2..RANKS).for_each(|rank| send(&mut network, rank, Class::Crowded(1)));
    run(&mut network, 300, |_| true);
    let held: usize = network.ranks.iter().map(|it| it.carriers()[0].held()).sum();
    assert!(held < 4 * RANKS as usize, "{held} packets are being repeated");
}

#[test]
fn the_last_to_have_its_turn_gets_through_a_third_server() {
    let mut network = network();
    send(&mut network, RANKS - 1, Class::Crowded(1));
    run(&mut network, 16 * RANKS + 300, |server| server == RANKS / 2 - 1);
    assert_eq!(network.received.get(&(0, u64::from(RANKS - 1))), Some(&1));
}

#[test]
fn another_message_does_not_wait_for_a_crowded_search() {
    let mut network = network();
    send(&mut network, 2, Class::Crowded(1));
    run(&mut network, 100, |_| true);
    send(&mut network, 2, Class::Urgent(2));
    // The first round's third servers are of no use.
    run(&mut network, 1000, |server| server < 4);
    assert_eq!(network.ranks[2].undelivered_bytes(2), 0);
}

/// Each of 50 links has ten verdicts, before any peer has taken the first.
#[test]
fn verdicts_do_not_pile_up_for_peers_that_are_slow_to_take_them() {
    let mut network = network();
    let links = (2..52).map(|server| 2 * server);
    for (version, link) in (1..=10).flat_map(|version| links.clone().map(move |it| (version, it))) {
        let verdict = Verdict { link, judge: VerdictSource::Operator, version, fault: None };
        network.ranks[0].handle_verdict(network.now, verdict);
    }
    let held = network.ranks[0].carriers()[0].held();
    assert!(held <= 64, "{held} messages");
    run(&mut network, 200, |_| false);
    for rank in &network.ranks {
        assert_eq!(rank.health().verdicts().filter(|it| it.0.version == 10).count(), 50);
    }
}

/// No other server gets a core, so the flood goes nowhere.
#[test]
fn a_links_senders_and_the_planner_hear_of_its_fault_directly() {
    let (mut network, mut rng) = (network(), Rng::with_seed(1));
    let (victim, sender, bystander) = (20, 66, 70);
    let message = PeerMessage { peer: victim, header: [0; HEADER_BYTES], body: vec![0; 8].into() };
    network.ranks[sender].send(network.now, Class::Bulk(1), message);
    (0..20).for_each(|_| network.tick(&[], &mut rng));
    let (symptom, direction) = (Symptom::Lossy, Direction::Down);
    let fault = Some(LinkFault { symptom, direction, loss_ppm: 5000, delay_us: 0, hold_ms: 1000 });
    let verdict = Verdict { link: victim, judge: VerdictSource::Host, version: 1, fault };
    network.ranks[victim as usize].handle_verdict(network.now, verdict);
    let runs = |nic: u32| [0, victim / 2, sender as u32 / 2].contains(&(nic / 2));
    for _ in 0..20 {
        network.tick_with(|from, to| runs(from) && runs(to), &mut rng);
    }
    let knows = |rank: usize| !network.ranks[rank].health().is_in_service(victim);
    assert_eq!([sender, 0, bystander].map(knows), [true, true, false]);
}
