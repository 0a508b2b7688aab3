//! The layer by itself, over a carrier that is only a queue: every message arrives once, whatever the links do.

mod support;

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use graywire_multipath::*;
use graywire_topology::{Interfaces, Layout, NicMap};
use graywire_wire::{Direction, LinkFault, Symptom, Verdict, VerdictSource};
use support::Network;

const SERVERS: u32 = 3;
const RANKS: u32 = 2;

#[test]
fn every_message_arrives_once_while_links_stick_and_come_back() {
    for seed in 0..40 {
        let (mut rng, layout) =
            (Rng::with_seed(seed), Arc::new(Layout::uniform(SERVERS, RANKS, 8)));
        let both = |rank| Interfaces { names: vec![0, 1], preferred: (rank % RANKS) as usize };
        let mut network = Network::new(match seed % 2 {
            0 => NicMap::one_each(layout),
            _ => NicMap::new(layout, &Vec::from_iter((0..SERVERS * RANKS).map(both))),
        });
        let (mut expected, mut stuck) = (BTreeMap::new(), Vec::new());
        for number in 0..600_u64 {
            if number % 40 == 0 {
                stuck = (0..SERVERS).map(|server| server * RANKS + rng.u32(..RANKS)).collect();
                stuck.retain(|_| rng.bool());
            }
            let [from, peer] = [(); 2].map(|()| rng.u32(..SERVERS * RANKS));
            let class = if rng.bool() { Class::Bulk(1) } else { Class::Urgent(1) };
            let body = number.to_le_bytes().to_vec().into();
            let message = PeerMessage { peer, header: [0; HEADER_BYTES], body };
            network.ranks[from as usize].send(network.now, class, message);
            expected.insert((peer, number), 1);
            network.tick(&stuck, &mut rng);
        }
        // The last links stay stuck, with no verdict, and then give up the copies that they have held.
        (0..2000).for_each(|_| network.tick(&stuck, &mut rng));
        assert!(network.received == expected, "seed {seed}, with {stuck:?} stuck");
        (0..100).for_each(|_| network.tick(&[], &mut rng));
        assert!(network.received == expected, "seed {seed}");
        assert!(network.ranks.iter().all(|it| it.is_drained() && it.undelivered_bytes(1) == 0));
        assert!(network.ranks.iter().any(|it| it.counters().messages_duplicate > 0));
    }
}

/// Servers that have no rail in common meet through a third, whose own way onward may be stuck for a while.
#[test]
fn every_message_arrives_once_on_separate_rails_when_the_links_are_back() {
    let mut lossy = Vec::new();
    for seed in 0..24 {
        let (mut rng, servers) = (Rng::with_seed(seed), 3 + seed as u32 / 2 % 3);
        let (ranks, layout) = (servers * RANKS, Arc::new(Layout::uniform(servers, RANKS, 8)));
        let both = |rank| Interfaces { names: vec![0, 1], preferred: (rank % RANKS) as usize };
        let map = match seed % 2 {
            0 => NicMap::one_each(layout),
            _ => NicMap::new(layout, &Vec::from_iter((0..ranks).map(both))),
        };
        let mut network = Network::with_rails(map, false);
        let (mut expected, mut stuck) = (BTreeMap::new(), Vec::new());
        for number in 0..1200_u64 {
            if number % 300 == 0 {
                stuck = (0..ranks).filter(|_| rng.u8(..3) == 0).collect();
            }
            let [from, peer] = [(); 2].map(|()| rng.u32(..ranks));
            let class = if rng.bool() { Class::Bulk(1) } else { Class::Urgent(1) };
            let body = number.to_le_bytes().to_vec().into();
            let message = PeerMessage { peer, header: [0; HEADER_BYTES], body };
            network.ranks[from as usize].send(network.now, class, message);
            expected.insert((peer, number), 1);
            network.tick(&stuck, &mut rng);
        }
        (0..3000).for_each(|_| network.tick(&[], &mut rng));
        assert!(network.received.values().all(|&times| times == 1), "seed {seed}");
        let lost = expected.len() - network.received.len();
        let undrained = network.ranks.iter().filter(|it| !it.is_drained()).count();
        lossy.extend(
            (network.received != expected || undrained > 0).then_some((seed, lost, undrained)),
        );
    }
    assert_eq!(lossy, [], "seeds, with their lost messages and their ranks that never drain");
}

/// Server 2 alone has both its links, so all else meets through it, and those links stick for a moment at times.
#[test]
fn the_only_forwarder_passes_everything_on_though_its_links_stick() {
    for seed in 0..20 {
        let (mut rng, layout) = (Rng::with_seed(seed), Arc::new(Layout::uniform(4, RANKS, 8)));
        let both = |rank| Interfaces { names: vec![0, 1], preferred: (rank % RANKS) as usize };
        let map = NicMap::new(layout, &Vec::from_iter((0..4 * RANKS).map(both)));
        let (mut network, dead) = (Network::with_rails(map, false), [1, 2, 6]);
        let (symptom, direction) = (Symptom::Silent, Direction::Both);
        let fault = LinkFault { symptom, direction, loss_ppm: 1_000_000, delay_us: 0, hold_ms: 0 };
        for link in dead {
            let verdict =
                Verdict { link, judge: VerdictSource::Switch, version: 1, fault: Some(fault) };
            network.ranks.iter_mut().for_each(|it| it.handle_verdict(network.now, verdict));
        }
        let (mut expected, mut stuck) = (BTreeMap::new(), Vec::new());
        for number in 0..1000_u64 {
            if number % 50 == 0 {
                stuck = dead.into_iter().chain([4, 5].into_iter().filter(|_| rng.bool())).collect();
            }
            let [from, peer] = [(); 2].map(|()| rng.u32(..4 * RANKS));
            let body = number.to_le_bytes().to_vec().into();
            let message = PeerMessage { peer, header: [0; HEADER_BYTES], body };
            network.ranks[from as usize].send(network.now, Class::Bulk(1), message);
            expected.insert((peer, number), 1);
            network.tick(&stuck, &mut rng);
        }
        (0..5000).for_each(|_| network.tick(&dead, &mut rng));
        let lost = expected.len() - network.received.len();
        assert!(network.received == expected, "seed {seed}: {lost} never arrived");
    }
}

#[test]
fn balanced_payload_keeps_the_end_that_works_unless_that_sticks_too() {
    let (mut rng, layout) = (Rng::with_seed(1), Arc::new(Layout::uniform(SERVERS, RANKS, 8)));
    let mut network = Network::new(NicMap::one_each(layout));
    let (healthy, unlinked) = (0, RANKS);
    let fault = LinkFault {
        symptom: Symptom::Drained,
        direction: Direction::Both,
        loss_ppm: 0,
        delay_us: 0,
        hold_ms: 0,
    };
    let verdict =
        Verdict { link: unlinked, judge: VerdictSource::Operator, version: 1, fault: Some(fault) };
    network.ranks.iter_mut().for_each(|rank| rank.handle_verdict(network.now, verdict));
    (0..100).for_each(|_| network.tick(&[unlinked], &mut rng));

    // Sends a number each way, and returns what the healthy rank's neighbour has relayed outward so far.
    let mut exchange = |number: u64, class, stuck: &[u32]| {
        for (from, peer) in [(healthy, unlinked), (unlinked, healthy)] {
            let body = number.to_le_bytes().to_vec().into();
            let message = PeerMessage { peer, header: [0; HEADER_BYTES], body };
            network.ranks[from as usize].send(network.now, class, message);
        }
        (0..200).for_each(|_| network.tick(stuck, &mut rng));
        assert_eq!([healthy, unlinked].map(|to| network.received[&(to, number)]), [1, 1]);
        network.ranks[healthy as usize + 1].counters().bytes_relayed
    };
    let by_a_rail = exchange(0, Class::Bulk(1), &[unlinked]);
    assert!(by_a_rail > 0);
    assert_eq!(exchange(1, Class::Balanced(1), &[unlinked]), by_a_rail);
    assert!(exchange(2, Class::Balanced(1), &[unlinked, healthy]) > by_a_rail);
}

/// The copy that waited out the first fault took 3 s, and the path was once allowed to be silent for as long.
#[test]
fn a_link_that_sticks_again_is_noticed_as_soon_as_the_first_time() {
    let (mut rng, layout) = (Rng::with_seed(0), Arc::new(Layout::uniform(SERVERS, RANKS, 8)));
    let mut network = Network::new(NicMap::one_each(layout));
    for number in 0..2_u64 {
        let body = number.to_le_bytes().to_vec().into();
        let message = PeerMessage { peer: RANKS, header: [0; HEADER_BYTES], body };
        network.ranks[0].send(network.now, Class::Bulk(1), message);
        (0..200).for_each(|_| network.tick(&[0], &mut rng));
        assert!(network.received.contains_key(&(RANKS, number)), "message {number}");
        (0..2800).for_each(|_| network.tick(&[0], &mut rng));
        (0..50).for_each(|_| network.tick(&[], &mut rng));
    }
}

/// With many peers, a path's last time is often from before its NIC's queue grew, and must not set the standard.
#[test]
fn nothing_is_duplicated_when_both_of_a_ranks_nics_slow_down_alike() {
    let both = |_| Interfaces { names: vec![0, 1], preferred: 0 };
    let map = NicMap::new(Arc::new(Layout::uniform(3, 1, 8)), &[0, 1, 2].map(both));
    let Network { mut ranks, mut now, .. } = Network::sharing(map, false);
    for (peers, delivery_ms) in [([2, 1], 1)].into_iter().chain([([1, 2], 50); 20]) {
        for peer in peers {
            let message = PeerMessage { peer, header: [0; HEADER_BYTES], body: vec![0; 8].into() };
            ranks[0].send(now, Class::Bulk(1), message);
        }
        now = now + std::time::Duration::from_millis(delivery_ms);
        ranks[0].carriers_mut().iter_mut().for_each(|carrier| carrier.acknowledge());
        ranks[0].service(now);
    }
    assert_eq!(ranks[0].counters().bytes_duplicated, 0);
}

/// The stalled NIC has least in flight. It was once chosen for every message, and passed them all to the first NIC.
#[test]
fn a_lone_rank_spreads_a_stalled_nics_load_over_the_rest() {
    let own = Interfaces { names: vec![0, 1, 2, 3], preferred: 0 };
    let map = NicMap::new(Arc::new(Layout::uniform(2, 1, 2)), &[own.clone(), own]);
    let (mut network, mut rng) = (Network::sharing(map, false), Rng::with_seed(0));
    let send = |network: &mut Network, count| {
        for _ in 0..count {
            let message =
                PeerMessage { peer: 1, header: [0; HEADER_BYTES], body: vec![0; 8].into() };
            network.ranks[0].send(network.now, Class::Bulk(1), message);
        }
    };
    send(&mut network, 4);
    (0..200).for_each(|_| network.tick(&[2], &mut rng));
    send(&mut network, 300);
    let loads =
        Vec::from_iter(network.ranks[0].loads(network.now).iter().map(|it| it.recent_bytes / 8));
    assert!([0, 1, 3].iter().all(|&rail| (100..105).contains(&loads[rail])), "{loads:?}");
}

/// The addressee is paused, so its own link answers nothing, and its neighbour's ring to it is full.
#[test]
fn what_a_relay_has_acknowledged_outlives_it() {
    for servers in [2, 3] {
        let layout = Arc::new(Layout::uniform(servers, RANKS, 8));
        let (mut network, mut rng) =
            (Network::sharing(NicMap::one_each(layout), true), Rng::with_seed(1));
        let body = Arc::<[u8]>::from(0_u64.to_le_bytes());
        let send = |network: &mut Network, body| {
            let message = PeerMessage { peer: 2, header: [0; HEADER_BYTES], body };
            network.ranks[0].send(network.now, Class::Bulk(1), message);
        };
        // With a third server, the first reaches the second only through that.
        let passes =
            |from: u32, to: u32| from != 2 && to != 2 && (servers == 2 || from.max(to) >= 4);
        send(&mut network, bytes::Bytes::from_owner(Arc::clone(&body)));
        (0..3000).for_each(|_| network.tick_with(passes, &mut rng));
        assert_eq!(network.received.len(), 1);

        network.unread = Some(2);
        send(&mut network, 1_u64.to_le_bytes().to_vec().into());
        (0..3000).for_each(|_| network.tick_with(passes, &mut rng));
        assert!(network.received.len() == 1 && network.ranks[0].undelivered_bytes(1) == 0);

        network.unread = None;
        let now = network.now;
        network.ranks.iter_mut().for_each(|it| it.handle_exit(now, 3));
        (0..3000).for_each(|_| network.tick(&[3], &mut rng));
        assert_eq!(network.received, BTreeMap::from([((2, 0), 1), ((2, 1), 1)]));
        assert_eq!(Arc::strong_count(&body), 1, "a message is kept after its receipt");
    }
}
