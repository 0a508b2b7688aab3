//! One router's choice, and its warnings on the wire.

use fastrand::Rng;
use graywire_wire::{Direction, Key, LinkFault, Symptom};

use super::fabric::{Fabric, prefix};
use super::{DEAD, GRAY, settle};
use crate::linux::routes::{Destination, Route};
use crate::message::MAX_BYTES;
use crate::uplinks::choice::{Link, choose};
use crate::uplinks::warnings::Harm;
use crate::uplinks::warnings::{Warnings, key};
use crate::{Address, Message, Query};

/// The ports that a route keeps, if it has them all, and they lose so much.
fn kept(losses: &[Option<u32>]) -> Vec<u32> {
    let link = |(index, &loss_ppm)| Link { index, loss_ppm, ..Link::default() };
    let links = Vec::from_iter((0..).zip(losses).map(link));
    let (destination, ports) = (prefix(10, 0, 24), Vec::from_iter(0..losses.len() as u32));
    let choice = choose(&links, [Route { destination, ports: &ports }].into_iter());
    choice.detours.get(&destination).map_or(ports, |it| it.to_vec())
}

#[test]
fn the_worst_gray_ports_go_while_half_stay_and_a_better_one_does() {
    let (bad, worse) = (Some(30_000), Some(300_000));
    assert_eq!(kept(&[GRAY]), [0]);
    assert_eq!(kept(&[GRAY, None]), [1]);
    assert_eq!(kept(&[GRAY, Some(5100)]), [0, 1]);
    assert_eq!(kept(&[bad, GRAY]), [1]);
    assert_eq!(kept(&[None, bad, GRAY]), [0, 2]);
    assert_eq!(kept(&[worse, None, bad, GRAY]), [1, 3]);
    assert_eq!(kept(&[worse, None, bad, GRAY, GRAY]), [1, 3, 4]);
}

#[test]
fn dead_ports_go_unless_all_are_dead_and_they_count_against_the_half() {
    assert_eq!(kept(&[DEAD, GRAY]), [1]);
    assert_eq!(kept(&[DEAD, DEAD, DEAD, None]), [3]);
    assert_eq!(kept(&[DEAD, DEAD, GRAY, None]), [2, 3]);
    assert_eq!(kept(&[DEAD, DEAD]), [0, 1]);
}

#[test]
fn a_hosts_flaps_put_no_traffic_on_a_gray_uplink() {
    for has_spine_an_agent in [true, false] {
        let mut fabric = Fabric::new(1, 3, 3, 1, false);
        fabric.routers[3].agent.take_if(|_| !has_spine_an_agent);
        fabric.cables[0].loss_ppm = GRAY;
        settle(&mut fabric);
        for _ in 0..5 {
            fabric.routers[2].prefixes.pop();
            fabric.converge();
            for _ in 0..80 {
                fabric.step();
                assert!(!fabric.next_hops(0, prefix(10, 1, 24)).contains(&0));
                let incoming = fabric.cables_used(1, prefix(10, 0, 24)).unwrap();
                assert!(!has_spine_an_agent || !incoming.contains(&0));
            }
        }
    }
}

#[test]
fn a_neighbour_comes_to_know_exactly_the_warnings_whichever_pages_were_lost() {
    let mut random = Rng::with_seed(3);
    let (mut heard, mut next) = (Warnings::default(), 0);
    for _ in 0..200 {
        let count = random.choice([0, 1, 31, 32, 33, 64, 500]).unwrap();
        let each = (0..count).map(|_| (prefix(10, random.usize(..600), 24), Harm(random.u8(1..))));
        let harms = std::collections::BTreeMap::from_iter(each);
        let told = Warnings::new(harms.clone());
        for _ in 0..random.u8(..20) {
            let page = told.page(&mut next);
            if random.bool() {
                heard.hear(page);
            }
        }
        if random.bool() {
            (0..=harms.len().div_ceil(32).max(1)).for_each(|_| heard.hear(told.page(&mut next)));
            for to in (0..600).map(|it| prefix(10, it, 24)) {
                assert_eq!(heard.harm(key(to)), harms.get(&to).copied().unwrap_or(Harm::NONE));
            }
        }
    }
}

fn longest_query() -> Query {
    let warnings = Warnings::new((0..4000).map(|it| (prefix(10, it, 24), Harm::DEAD)));
    let (symptom, direction) = (Symptom::Lossy, Direction::Both);
    Query {
        from: Address { agent: u32::MAX, port: u32::MAX },
        sequence: u32::MAX,
        fault: Some(LinkFault {
            symptom,
            direction,
            loss_ppm: u32::MAX,
            hold_ms: u32::MAX,
            delay_us: u32::MAX,
        }),
        overruns: 255,
        colours: true,
        wants_card: true,
        reserved: (false, None),
        warnings: warnings.page(&mut (1 << 63)),
        has_mended: true,
    }
}

#[test]
fn the_longest_query_fits_in_a_packet() {
    let packet = Message::Query(longest_query()).seal(Key([7; 16]));
    assert!(packet.len() <= MAX_BYTES, "{}", packet.len());
    assert_eq!(Message::open(&packet, Key([7; 16])), Some(Message::Query(longest_query())));
}

#[test]
fn agents_of_7b8df9d9_and_c39960d5_understand_its_queries_and_it_theirs() {
    let (query, key) = (longest_query(), Key([7; 16]));
    let Query { from, sequence, fault, overruns, colours, wants_card, .. } = query;
    let first = (0_u8, from, sequence, fault, overruns, colours, wants_card);
    let body = postcard::to_allocvec(&Message::Query(query)).unwrap();
    // They are asked to take nothing out.
    assert_eq!(postcard::from_bytes(&body), Ok((first, false, None::<[u32; 32]>)));

    let reserved = (true, Some([u32::MAX; 32]));
    let bodies = [postcard::to_allocvec(&first), postcard::to_allocvec(&(first, reserved))];
    for (body, reserved) in bodies.into_iter().flatten().zip([(false, None), reserved]) {
        let (length, tag) = (body.len() as u16, key.tag("agent message", &[&body]));
        let packet = [&[2][..], &length.to_le_bytes(), &tag.to_le_bytes(), &body].concat();
        let expected = Query { reserved, warnings: None, has_mended: false, ..query };
        assert_eq!(Message::open(&packet, key), Some(Message::Query(expected)));
    }
}

#[test]
fn a_spine_that_has_warned_is_left_though_it_has_most_of_a_leafs_cables() {
    let mut fabric = Fabric::new(1, 2, 2, 2, false);
    // Leaf 1's two cables to spine 0, and one of leaf 0's two to spine 1.
    (fabric.cables[2].loss_ppm, fabric.cables[3].loss_ppm) = (GRAY, GRAY);
    fabric.cables[4].is_in = false;
    settle(&mut fabric);
    assert_eq!(fabric.next_hops(0, prefix(10, 1, 24)), [5]);
}

#[test]
fn a_leaf_that_is_gray_on_most_uplinks_is_still_reached_by_half_of_them() {
    let mut fabric = Fabric::new(1, 2, 4, 1, false);
    [1, 3, 5].into_iter().for_each(|it| fabric.cables[it].loss_ppm = GRAY);
    settle(&mut fabric);
    assert_eq!(fabric.next_hops(0, prefix(10, 1, 24)).len(), 2);
}

#[test]
fn changed_warnings_go_first_and_take_no_more_pages_than_they_must() {
    let mut random = Rng::with_seed(4);
    let mut harms = std::collections::BTreeMap::new();
    let (mut sent, mut heard) = (Warnings::default(), Warnings::default());
    for _ in 0..100 {
        let changes = random.choice([1, 2, 40, 2000]).unwrap();
        for _ in 0..changes {
            let to = prefix(10, random.usize(..3000), 24);
            match random.u8(..3) {
                0 => harms.remove(&to),
                harm => harms.insert(to, Harm(harm)),
            };
        }
        harms.retain(|_, _| changes < 2000 || sent.is_empty());
        let (now, mut pages) = (Warnings::new(harms.clone()), 0);
        while let Some(mut first) = now.news_for(&mut sent) {
            heard.hear(now.page(&mut first));
            pages += 1;
            assert!(pages <= changes.min(harms.len() / 32 + 1));
        }
        assert_eq!(heard, now);
    }
}

/// The ports that a route keeps of all the `links`, and what it warns of.
fn outcome(links: &[Link], destination: Destination) -> (Vec<u32>, Harm) {
    let ports = Vec::from_iter(links.iter().map(|it| it.index));
    let choice = choose(links, [Route { destination, ports: &ports }].into_iter());
    let kept = choice.detours.get(&destination).map_or(ports, |it| it.to_vec());
    (kept, choice.warnings.harm(key(destination)))
}

fn link(index: u32, loss_ppm: Option<u32>) -> Link {
    Link { index, loss_ppm, ..Link::default() }
}

#[test]
fn a_gray_way_is_not_given_up_for_one_on_which_an_agent_has_fallen_silent() {
    let (to, mute) = (prefix(10, 0, 24), Link { is_mute: true, ..link(1, None) });
    assert_eq!(outcome(std::slice::from_ref(&mute), to), (vec![1], Harm::UNKNOWN));
    let warned = Link { warnings: Warnings::new([(to, Harm::UNKNOWN)]), ..link(1, None) };
    for unknown in [mute, warned] {
        assert_eq!(outcome(&[link(0, GRAY), unknown.clone()], to), (vec![0, 1], Harm::of(GRAY)));
        assert_eq!(outcome(&[link(0, None), unknown.clone()], to), (vec![0, 1], Harm::NONE));
        assert_eq!(outcome(&[link(0, DEAD), unknown.clone()], to), (vec![1], Harm::UNKNOWN));
        assert_eq!(outcome(&[link(0, GRAY), unknown, link(2, None)], to).0, [1, 2]);
    }
}

#[test]
fn a_default_route_gives_up_only_its_dead_ways() {
    assert_eq!(outcome(&[link(0, GRAY), link(1, None), link(2, DEAD)], prefix(0, 0, 0)).0, [0, 1]);
    assert_eq!(outcome(&[link(0, GRAY), link(1, None)], prefix(0, 0, 0)).0, [0, 1]);
}
