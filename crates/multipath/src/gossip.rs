//! Floods verdicts to every rank.
//!
//! This is link-state flooding as in OSPF (RFC 2328, section 13): a rank passes on only what is newer
//! than what it has. Its neighbours are not physical ones, but those of a dissemination barrier
//! (Hensgen, Finkel and Manber, 1988).
//!
//! A rank that hears news from outside its server tells its local peers, and one rank in each of the
//! servers 1, 2, 4, ... places further on. News reaches all of `S` servers in at most `log2 S` hops and
//! by `log2 S` routes, and nobody needs to be in charge. The next rank stands in for one that has gone, so that
//! the servers which remain still form a ring.
//!
//! That depends on no rank but the one that has the news, but 512 servers are nine hops. So the ranks
//! of a server also share out *shortcuts*: with eight, each takes one digit of the distance in base
//! nine, and three hops are enough. Among few servers every rank tells those further on, by its own rail.
//! Either way news enters a server on several rails, so a paused rank does not keep it from the others.
//!
//! Every hop waits for some rank to get a core. But only the few dozen ranks that send to a NIC can
//! put anything on its link, so a rank first tells those directly, and the one that plans.
//!
//! A withdrawal, which is a verdict that a link is healthy again, is passed on by every rank that hears
//! it, each on its own rail, since it often has to get past links that are still dead.
//!
//! A leaf's verdict usually comes sooner still, in a broadcast that the switches copy to every host. But
//! that may be lost, so it is passed on like any other news. A dead leaf cannot speak, so a host's verdict is
//! broadcast by the next two NICs of its server.

use std::collections::{BTreeSet, VecDeque};

use graywire_topology::{Layout, NicId, NicMap};
use graywire_wire::{Rank, VerdictSource};

use crate::health::{Health, HealthUpdate};

/// With no more servers than this, shortcuts would save too few hops to be worth their messages.
const FEW_SERVERS: u32 = 16;

/// How many NICs broadcast a host's verdict. A spine does not copy one back to the leaf that it came from.
const BROADCASTERS: usize = 2;

/// In the plan for 512 servers, at most 46 ranks send to one NIC.
const MOST_SENDERS: usize = 64;

/// The latest ranks of other servers to begin sending payload to this one.
#[derive(Default)]
pub(crate) struct Senders(VecDeque<Rank>);

impl Senders {
    #[inline]
    pub fn note(&mut self, rank: Rank) {
        if !self.0.contains(&rank) {
            self.0.truncate(MOST_SENDERS - 1);
            self.0.push_front(rank);
        }
    }

    /// Those whom `rank` tells before its audience: its senders, if one of its links has failed,
    /// and the first rank, which plans, if that link is the one that it speaks for.
    pub fn first_told(
        &self,
        (map, rank): (&NicMap, Rank),
        health: &Health,
        news: &[HealthUpdate],
    ) -> Vec<Rank> {
        let is_used = |&link: &NicId| map.endpoint_on(rank, link).is_some();
        let failures = news.iter().filter(|it| it.is_fresh && it.verdict.is_failure());
        let links = Vec::from_iter(failures.map(|it| it.verdict.link).filter(is_used));
        if links.is_empty() || map.ranks().servers() <= FEW_SERVERS {
            return Vec::new();
        }
        let planner = (0..map.ranks().size()).find(|&it| health.takes_part(it));
        let planner = planner.filter(|it| *it != rank && !self.0.contains(it));
        let planner = planner.filter(|_| links.iter().any(|&it| map.rank_of(it) == rank));
        self.0.iter().copied().chain(planner).filter(|it| !health.exited().contains(it)).collect()
    }
}

/// Whether it falls to `rank` to have the switches broadcast this news.
pub(crate) fn broadcasts(map: &NicMap, health: &Health, rank: Rank, news: &HealthUpdate) -> bool {
    let HealthUpdate { verdict, is_fresh } = *news;
    let nics = map.nics().members_of(map.nics().server_of(verdict.link));
    let next = nics.iter().cycle().skip(map.nics().place_of(verdict.link) + 1).take(nics.len() - 1);
    let ranks = next.filter(|&&nic| health.is_in_service(nic)).map(|&nic| map.rank_of(nic));
    is_fresh
        && verdict.judge == VerdictSource::Host
        && verdict.is_failure()
        && ranks.take(BROADCASTERS).any(|it| it == rank)
}

/// The ranks that `rank` passes news to, if it is the first in its server to hear it.
pub(crate) fn audience(layout: &Layout, health: &Health, rank: Rank) -> Vec<Rank> {
    let peers = layout.members_of(layout.server_of(rank)).iter().copied();
    let peers = peers.filter(|peer| *peer != rank && !health.exited().contains(peer));
    let mut all: Vec<_> = peers.chain(further_on(layout, health, rank)).collect();
    if layout.servers() > FEW_SERVERS {
        all.extend(shortcuts(layout, health, rank));
    }
    all
}

/// The ranks that `rank` passes news to, wherever it heard it.
pub(crate) fn shortcuts(layout: &Layout, health: &Health, rank: Rank) -> Vec<Rank> {
    if layout.servers() <= FEW_SERVERS {
        return further_on(layout, health, rank);
    }
    let base = layout.members_of(layout.server_of(rank)).len() as u32 + 1;
    powers(layout.place_of(rank) as u32 + 1, base, layout)
        .filter(|far| !far.is_power_of_two())
        .flat_map(|far| contacts(layout, health, rank, far))
        .collect()
}

/// One rank in each of the servers 1, 2, 4, ... places further on.
fn further_on(layout: &Layout, health: &Health, rank: Rank) -> Vec<Rank> {
    let mut seen = BTreeSet::new();
    let ranks = powers(1, 2, layout).flat_map(|far| contacts(layout, health, rank, far));
    ranks.filter(|&it| seen.insert(it)).collect()
}

/// `digit` in each position of a distance between servers that is written in `base`.
fn powers(digit: u32, base: u32, layout: &Layout) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(digit), move |far| far.checked_mul(base))
        .take_while(|&far| far < layout.servers())
}

/// A running rank `far` servers further on, at best on `rank`'s own rail, and one that stands in for it if need be.
/// A rank that was left out is still told, since it may be taken back.
fn contacts(layout: &Layout, health: &Health, rank: Rank, far: u32) -> impl Iterator<Item = Rank> {
    let ranks_at = |far| {
        let ranks = layout.members_of((layout.server_of(rank) + far) % layout.servers());
        ranks.iter().copied().cycle().skip(layout.place_of(rank)).take(ranks.len())
    };
    let usual = ranks_at(far).find(|peer| !health.exited().contains(peer));
    let stand_in = (far..layout.servers()).flat_map(ranks_at).find(|&it| health.takes_part(it));
    usual.into_iter().chain(stand_in.filter(|_| stand_in != usual))
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::sync::Arc;

    use super::*;

    /// Rank 0 has news, and its messages to those for whom it `is_held_up` never come.
    #[track_caller]
    fn assert_all_hear(servers: u32, nics: u32, paused: Rank, is_held_up: impl Fn(Rank) -> bool) {
        let layout = Arc::new(Layout::uniform(servers, nics, 8));
        let health = Health::new(Arc::new(NicMap::one_each(Arc::clone(&layout))), false);
        let mut told = BTreeSet::from([0, paused]);
        let first = audience(&layout, &health, 0).into_iter().filter(|&to| !is_held_up(to));
        let mut send = VecDeque::from_iter(first.map(|to| (0, to)));
        while let Some((from, to)) = send.pop_front() {
            let onward = if from / nics == to / nics { shortcuts } else { audience };
            if told.insert(to) {
                send.extend(onward(&layout, &health, to).into_iter().map(|next| (to, next)));
            }
        }
        assert_eq!(told.len() as u32, layout.size(), "{servers} x {nics}, {paused} paused");
    }

    #[test]
    fn a_paused_rank_keeps_news_from_nobody() {
        for (servers, nics) in [(2, 2), (3, 2), (4, 2), (8, 8), (17, 2), (40, 8)] {
            (1..servers * nics)
                .for_each(|paused| assert_all_hear(servers, nics, paused, |_| false));
        }
    }

    /// A dead link's messages go by way of the next rail, and may wait behind the paused rank there.
    #[test]
    fn nor_does_it_when_the_news_is_of_a_dead_link() {
        for (servers, nics) in [(3, 2), (4, 2), (8, 8), (17, 2), (40, 8)] {
            for paused in nics..servers * nics {
                assert_all_hear(servers, nics, paused, |to| to >= nics && to + 1 == paused);
                if servers <= FEW_SERVERS {
                    assert_all_hear(servers, nics, paused, |to| to >= nics);
                }
            }
        }
    }

    #[test]
    fn news_reaches_whichever_servers_remain() {
        let layout = Arc::new(Layout::uniform(8, 1, 8));
        for (gone, have_exited) in (0..128).flat_map(|it| [(it << 1, false), (it << 1, true)]) {
            let mut told = BTreeSet::from_iter((0..8).filter(|rank| gone >> rank & 1 == 1));
            let mut health = Health::new(Arc::new(NicMap::one_each(Arc::clone(&layout))), false);
            match have_exited {
                true => told.iter().for_each(|&rank| health.set_exited(rank, true)),
                false => _ = health.set_left_out(told.clone()),
            }
            let mut send = vec![0];
            while let Some(to) = send.pop() {
                send.extend(
                    told.insert(to).then(|| audience(&layout, &health, to)).iter().flatten(),
                );
            }
            assert_eq!(told.len(), 8, "without {gone:#b}");
        }
    }

    #[test]
    fn news_reaches_512_servers_in_three_hops() {
        let layout = Arc::new(Layout::uniform(512, 8, 32));
        let health = Health::new(Arc::new(NicMap::one_each(Arc::clone(&layout))), false);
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
