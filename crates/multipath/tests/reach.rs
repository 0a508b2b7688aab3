//! While a path works, a message arrives and its sender knows it, whatever the verdicts say and whichever links are dead.
//!
//! A path works if frames pass both ways between two NICs, directly or on each side of one third server.
//! So do two pairs of NICs that are expected to reach each other, and pass frames one way each.

mod support;

use std::sync::Arc;

use fastrand::Rng;
use graywire_multipath::*;
use graywire_topology::{Interfaces, Layout, NicMap};
use graywire_wire::{Direction, LinkFault, Symptom, Verdict, VerdictSource};
use support::Network;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Rails {
    OneSubnet,
    /// A subnet each, so the ranks cannot tell that a router joins them.
    Routed,
    Separate,
}

#[derive(Clone, Copy, Debug)]
struct Shape {
    servers: u32,
    nics: u32,
    rails: Rails,
    /// Whether each NIC has a rank that relays for the others. If not, one rank drives them all.
    relays: bool,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    sends: bool,
    receives: bool,
    is_convicted: bool,
}

impl Link {
    fn from_bits(bits: u32) -> Self {
        Self { sends: bits & 1 == 0, receives: bits & 2 == 0, is_convicted: bits & 4 != 0 }
    }
}

struct Trial {
    shape: Shape,
    network: Network,
    rng: Rng,
    version: u32,
    sent: u64,
    /// Whether paths that work one way count.
    takes_one_way: bool,
}

impl Trial {
    fn new(shape: Shape, seed: u64) -> Self {
        let Shape { servers, nics, rails, relays } = shape;
        let layout = Arc::new(Layout::uniform(servers, if relays { nics } else { 1 }, 8));
        let all = Interfaces { names: (0..nics as _).collect(), preferred: 0 };
        let map = match relays {
            true => NicMap::one_each(layout),
            false => NicMap::new(layout, &vec![all; servers as usize]),
        };
        let mut network = Network::sharing(map, rails == Rails::OneSubnet);
        network.cross_rail = rails != Rails::Separate;
        Self {
            shape,
            network,
            rng: Rng::with_seed(seed),
            version: 0,
            sent: 0,
            takes_one_way: false,
        }
    }

    /// Gives the links these states, and has a rank of each server send to one of each other that it can reach.
    /// Says whether all of that has arrived and been acknowledged within `limit_ms`.
    fn delivers(&mut self, links: &[Link], limit_ms: u32) -> bool {
        let (Shape { servers, nics, rails, relays }, network) = (self.shape, &mut self.network);
        let nic_of = |server: u32, rail: u32| network.map.nics().members_of(server)[rail as usize];
        let passes = |from: u32, to: u32| links[from as usize].sends && links[to as usize].receives;
        let are_joined = |a, b| {
            let pairs = (0..nics).flat_map(|near| (0..nics).map(move |far| (near, far)));
            let pairs = pairs.filter(|(near, far)| near == far || rails != Rails::Separate);
            pairs
                .map(|(near, far)| (nic_of(a, near), nic_of(b, far)))
                .any(|(a, b)| passes(a, b) && passes(b, a))
        };
        let leads = |a, b| {
            let pairs = (0..nics).flat_map(|near| (0..nics).map(move |far| (near, far)));
            let mut pairs = pairs.filter(|(near, far)| near == far || rails == Rails::OneSubnet);
            self.takes_one_way && pairs.any(|(near, far)| passes(nic_of(a, near), nic_of(b, far)))
        };
        let are_joined = |a, b| are_joined(a, b) || leads(a, b) && leads(b, a);
        let pairs = (0..servers).flat_map(|a| (0..servers).map(move |b| (a, b)));
        let reachable = Vec::from_iter(pairs.filter(|&(a, b)| {
            a != b
                && (are_joined(a, b) || (0..servers).any(|c| are_joined(a, c) && are_joined(c, b)))
        }));

        self.version += 1;
        for (link, state) in (0..).zip(links) {
            let (symptom, direction) = (Symptom::Silent, Direction::Both);
            let fault =
                LinkFault { symptom, direction, loss_ppm: 1_000_000, delay_us: 0, hold_ms: 0 };
            let (version, fault) = (self.version as _, state.is_convicted.then_some(fault));
            let verdict = Verdict { link, judge: VerdictSource::Switch, version, fault };
            network.ranks.iter_mut().for_each(|it| it.handle_verdict(network.now, verdict));
        }
        let mut expected = Vec::new();
        for (a, b) in reachable {
            let each = if relays { nics } else { 1 };
            let [from, peer] = [a, b].map(|server| server * each + self.rng.u32(..each));
            self.sent += 1;
            let body = self.sent.to_le_bytes().to_vec().into();
            let class = [Class::Bulk(1), Class::Balanced(1), Class::Urgent(1)][self.rng.usize(..3)];
            let message = PeerMessage { peer, header: [0; HEADER_BYTES], body };
            network.ranks[from as usize].send(network.now, class, message);
            expected.push((peer, self.sent));
        }
        (0..limit_ms).any(|_| {
            network.tick_with(passes, &mut self.rng);
            expected.iter().all(|it| network.received.get(it) == Some(&1))
                && network.ranks.iter().all(|it| it.undelivered_bytes(1) == 0)
        })
    }
}

fn shapes(servers: u32, nics: u32) -> impl Iterator<Item = Shape> {
    let rails = [Rails::OneSubnet, Rails::Routed, Rails::Separate].into_iter();
    rails.flat_map(move |rails| [false, true].map(|relays| Shape { servers, nics, rails, relays }))
}

#[track_caller]
fn assert_none(failures: &[String], of: usize) {
    assert!(failures.is_empty(), "{} of {of} failed, first {}", failures.len(), failures[0]);
}

#[test]
fn two_servers_of_two_nics_in_every_state() {
    let cases =
        Vec::from_iter(shapes(2, 2).flat_map(|it| (0..1 << 12).map(move |bits| (it, bits))));
    let failures = cases.iter().filter_map(|&(shape, bits)| {
        let links = [0, 3, 6, 9].map(|shift| Link::from_bits(bits >> shift));
        (!Trial::new(shape, bits.into()).delivers(&links, 500))
            .then(|| format!("{shape:?}: {links:?}"))
    });
    assert_none(&Vec::from_iter(failures), cases.len());
}

#[test]
fn two_servers_in_random_states_with_paths_that_work_one_way() {
    let shapes = [2, 3, 4].into_iter().flat_map(|nics| shapes(2, nics));
    let cases = Vec::from_iter(shapes.flat_map(|it| (0..40).map(move |seed| (it, seed))));
    let failures = cases.iter().filter_map(|&(shape, seed)| {
        let mut rng = Rng::with_seed(!seed);
        let mut draw = |_| Link::from_bits(rng.u32(1..3) | (4 * rng.u32(..2)));
        let links = Vec::from_iter((0..2 * shape.nics).map(&mut draw));
        let mut trial = Trial { takes_one_way: true, ..Trial::new(shape, seed) };
        (!trial.delivers(&links, 2000)).then(|| format!("{shape:?}: {links:?}"))
    });
    assert_none(&Vec::from_iter(failures), cases.len());
}

/// The states follow each other in one job, so that what was learnt in each is wrong in the next.
#[test]
fn larger_jobs_in_one_random_state_after_another() {
    let seeds = std::env::var("SEEDS").map_or(1, |it| it.parse().unwrap());
    let sizes = [(2, 4), (3, 2), (3, 3), (4, 2), (6, 2), (4, 4)].into_iter();
    let shapes = sizes.flat_map(|(servers, nics)| shapes(servers, nics));
    let mut cases = Vec::from_iter(shapes.flat_map(|it| (0..seeds).map(move |seed| (it, seed))));
    // A chain of links that are out, through which a check once took longer than its round.
    cases.push((Shape { servers: 4, nics: 4, rails: Rails::Separate, relays: false }, 6));
    let failures = cases.iter().filter_map(|&(shape, seed)| {
        let (mut trial, mut rng) = (Trial::new(shape, seed), Rng::with_seed(!seed));
        (0..6).find_map(|turn| {
            let dead_percent = rng.u8(10..70);
            let mut draw = |_| {
                let dead = if rng.u8(..100) < dead_percent { rng.u32(1..4) } else { 0 };
                Link::from_bits(dead | (4 * u32::from(rng.u8(..3) == 0)))
            };
            let links = Vec::from_iter((0..shape.servers * shape.nics).map(&mut draw));
            (!trial.delivers(&links, 2000))
                .then(|| format!("{shape:?}, seed {seed}, turn {turn}: {links:?}"))
        })
    });
    assert_none(&Vec::from_iter(failures), cases.len());
}
