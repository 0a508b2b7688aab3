//! Who tells whom of a verdict.
//!
//! A rank that hears news from outside its server tells its local peers, and one rank in each of the
//! servers 1, 2, 4, ... places further on. News reaches all of `S` servers in at most `log2 S` hops and
//! by `log2 S` routes, and nobody needs to be in charge.

use graywire_plan::Layout;
use graywire_wire::Rank;

use crate::health::Health;

/// The ranks that `rank` passes news to.
pub(crate) fn audience(layout: &Layout, health: &Health, rank: Rank) -> Vec<Rank> {
    let (server, place) = (layout.server_of(rank), layout.place_of(rank));
    let is_running = |peer: &Rank| *peer != rank && !health.exited().contains(peer);
    let distances = (0..u32::BITS)
        .map(|bit| 1 << bit)
        .take_while(|&far| far < layout.servers());
    let remote = distances.filter_map(|far| {
        let ranks = layout.members_of((server + far) % layout.servers());
        ranks
            .iter()
            .copied()
            .cycle()
            .skip(place)
            .take(ranks.len())
            .find(is_running)
    });
    layout
        .members_of(server)
        .iter()
        .copied()
        .filter(is_running)
        .chain(remote)
        .collect()
}
