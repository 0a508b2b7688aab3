//! A message arrives while some path carries packets of its size, whatever pairs of NICs do to other packets.

mod support;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use graywire_multipath::*;
use graywire_topology::{Interfaces, Layout, NicMap};
use support::Network;

const SIZES: [usize; 2] = [8, 1200];

#[derive(Clone, Copy, Debug)]
enum Pair {
    Sound,
    Long,
    /// It loses packets of more bytes than this.
    LosesOver(usize),
    Cut,
}

thread_local!(static PAIRS: RefCell<BTreeMap<[u32; 2], Pair>> = RefCell::default());

fn round_trip([a, b]: [u32; 2], bytes: usize) -> Option<Duration> {
    match PAIRS.with_borrow(|pairs| pairs[&[a.min(b), a.max(b)]]) {
        Pair::Long => Some(Duration::from_millis(80)),
        Pair::Cut => None,
        Pair::LosesOver(most) if bytes > most => None,
        Pair::Sound | Pair::LosesOver(_) => Some(Duration::ZERO),
    }
}

/// Whether servers 0 and 1 are joined for so many bytes, directly or through a third.
fn has_path(map: &NicMap, bytes: usize) -> bool {
    let are_joined = |a, b| {
        let [near, far] = [a, b].map(|server| map.nics().members_of(server));
        near.iter().any(|&a| far.iter().any(|&b| round_trip([a, b], bytes).is_some()))
    };
    are_joined(0, 1) || (2..map.nics().servers()).any(|it| are_joined(0, it) && are_joined(it, 1))
}

/// Server 0 sends server 1 urgent messages that are small, and others that are large. Returns one that is missed.
/// If sizes vary, so do the pairs' limits, and two messages may be on either side of one.
fn trial(servers: u32, nics: u32, seed: u64, sizes_vary: bool) -> Option<String> {
    let all = Interfaces { names: (0..nics as _).collect(), preferred: 0 };
    let layout = Arc::new(Layout::uniform(servers, 1, 8));
    let map = NicMap::new(layout, &vec![all; servers as usize]);
    let (mut network, mut rng) = (Network::sharing(map, true), Rng::with_seed(seed));
    network.round_trip = round_trip;
    let kinds = [
        Pair::Sound,
        Pair::Long,
        Pair::LosesOver(1000),
        Pair::LosesOver(1000),
        Pair::Cut,
        Pair::Cut,
        Pair::Cut,
    ];
    let pairs = (0..servers * nics).flat_map(|b| (0..=b).map(move |a| [a, b]));
    let mut draw = || match rng.choice(kinds).unwrap() {
        Pair::LosesOver(_) if sizes_vary => Pair::LosesOver(rng.usize(150..1000)),
        kind => kind,
    };
    PAIRS.set(pairs.map(|pair| (pair, draw())).collect());
    (0..8_u64).find_map(|number| {
        let is_large = rng.bool();
        let (bytes, class) = (
            SIZES[usize::from(is_large)],
            if is_large { Class::Bulk(1) } else { Class::Urgent(1) },
        );
        let bytes = if sizes_vary && is_large { 8 * rng.usize(10..150) } else { bytes };
        let body = number.to_le_bytes().repeat(bytes / 8).into();
        let message = PeerMessage { peer: 1, header: [0; HEADER_BYTES], body };
        network.ranks[0].send(network.now, class, message);
        let has_arrived = (0..5000).any(|_| {
            network.tick(&[], &mut rng);
            network.received.contains_key(&(1, number))
        });
        assert!(network.received.values().all(|&count| count == 1));
        (!has_arrived && has_path(&network.map, bytes)).then(|| {
            let pairs = PAIRS.take();
            format!(
                "{servers} x {nics}, seed {seed}: message {number}, of {bytes} bytes: {pairs:?}"
            )
        })
    })
}

fn assert_none_is_missed(sizes_vary: bool) {
    let seeds = std::env::var("SEEDS").map_or(40, |it| it.parse().unwrap());
    let shapes = [(2, 2), (2, 3), (3, 1), (3, 2), (4, 1), (4, 2)].into_iter();
    let cases =
        shapes.flat_map(|(servers, nics)| (0..seeds).map(move |seed| (servers, nics, seed)));
    let missed = Vec::from_iter(
        cases.filter_map(|(servers, nics, seed)| trial(servers, nics, seed, sizes_vary)),
    );
    assert!(missed.is_empty(), "{missed:#?}");
}

#[test]
fn pairs_that_are_cut_long_or_lose_large_packets() {
    assert_none_is_missed(false);
}

#[test]
fn pairs_whose_limits_lie_between_the_messages_sizes() {
    assert_none_is_missed(true);
}
