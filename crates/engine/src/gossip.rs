//! Who tells whom of a verdict.
//!
//! A rank that hears news from outside its server tells its local peers, and one rank in each of the
//! servers 1, 2, 4, ... places further on. News reaches all of `S` servers in at most `log2 S` hops and
//! by `log2 S` routes, and nobody needs to be in charge.
//!
//! That depends on no rank but the one that has the news, but 512 servers are nine hops. So the ranks
//! of a server also share out *shortcuts*: with eight, each takes one digit of the distance in base
//! nine, and three hops are enough.
//!
//! A withdrawal is told by every rank that hears it, each on its own rail, since it often has to get past
//! links that are still dead.
//!
//! A leaf's verdict usually comes sooner still, in a bulletin that the switches copy to every host. But
//! that may be lost, so it is passed on like any other news.

use graywire_plan::Layout;
use graywire_wire::{Rank, Verdict};
use serde::{Deserialize, Serialize};

use crate::health::Health;

/// With no more servers than this, shortcuts would save too few hops to be worth their messages.
const FEW_SERVERS: u32 = 16;

/// A verdict, as one rank tells it to another.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Word {
    pub verdict: Verdict,
    /// Whether it has come straight from its judge, as far as any teller knows, or is vouched for.
    pub is_fresh: bool,
}

/// The ranks that `rank` passes news to, if it is the first in its server to hear it.
pub(crate) fn audience(layout: &Layout, health: &Health, rank: Rank) -> Vec<Rank> {
    let peers = layout.members_of(layout.server_of(rank)).iter().copied();
    let remote = powers(1, 2, layout).filter_map(|far| contact(layout, health, rank, far));
    peers
        .filter(|peer| *peer != rank && !health.exited().contains(peer))
        .chain(remote)
        .chain(shortcuts(layout, health, rank))
        .collect()
}

/// The ranks that `rank` passes news to, wherever it heard it.
pub(crate) fn shortcuts(layout: &Layout, health: &Health, rank: Rank) -> Vec<Rank> {
    let base = layout.members_of(layout.server_of(rank)).len() as u32 + 1;
    powers(layout.place_of(rank) as u32 + 1, base, layout)
        .filter(|far| layout.servers() > FEW_SERVERS && !far.is_power_of_two())
        .filter_map(|far| contact(layout, health, rank, far))
        .collect()
}

/// `digit` in each position of a distance between servers that is written in `base`.
fn powers(digit: u32, base: u32, layout: &Layout) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(digit), move |far| far.checked_mul(base))
        .take_while(|&far| far < layout.servers())
}

/// A running rank `far` servers further on, at best on `rank`'s own rail.
fn contact(layout: &Layout, health: &Health, rank: Rank, far: u32) -> Option<Rank> {
    let ranks = layout.members_of((layout.server_of(rank) + far) % layout.servers());
    let from_own_place = ranks.iter().copied().cycle().skip(layout.place_of(rank));
    from_own_place.take(ranks.len()).find(|peer| !health.exited().contains(peer))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::sync::Arc;

    use super::*;

    #[test]
    fn news_reaches_512_servers_in_three_hops() {
        let layout = Arc::new(Layout::uniform(512, 8, 32));
        let health = Health::new(Arc::clone(&layout), false, Default::default());
        let mut told = BTreeSet::from([317]);
        for _ in 0..3 {
            for server in told.clone() {
                let ranks = layout.members_of(server);
                let others = ranks.iter().flat_map(|&it| shortcuts(&layout, &health, it));
                let all = audience(&layout, &health, ranks[5]).into_iter().chain(others);
                told.extend(all.map(|rank| layout.server_of(rank)));
            }
        }
        assert_eq!(told.len(), 512);
    }
}
