//! Which faulty uplinks to take out of routing. It opens no socket and reads no clock.
//!
//! An *uplink* is a port that has shared a route with another, and a *shared* destination is one
//! that has had such a route. Others, such as a spine's own address, are no reason to keep a link.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::Digest;
use crate::linux::routes::{Destination, Route};

pub const ALL_PPM: u32 = 1_000_000;
/// One that is out gives way only to one that loses so many times as much, or to a dead one.
const INCUMBENCY: u32 = 16;
/// How long a routing daemon has to bring a lost destination back by the links that were out.
const RECALL: Duration = Duration::from_secs(15);
/// After each recall the next must wait longer, so that routes which vanish whenever a link is
/// taken out cannot make it flap.
const RECALL_GAPS_S: [u64; 4] = [1, 4, 16, 64];

/// What the agent knows of one port.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Link {
    pub index: u32,
    pub has_carrier: bool,
    pub is_testing: bool,
    /// What it loses, if there is a verdict against it.
    pub loss_ppm: Option<u32>,
    /// Whether the agent at its other end has taken it out.
    pub is_out_there: bool,
    /// Where the router at its other end can no longer lead.
    pub warning: Option<Digest>,
}

#[derive(Default)]
pub struct Choice {
    uplinks: BTreeSet<u32>,
    shared: BTreeSet<Destination>,
    /// The shared destinations that should have a route.
    expected: BTreeSet<Destination>,
    /// The ports that are out by this agent's choice, and those that follow their neighbour's.
    pub chosen: BTreeSet<u32>,
    pub following: BTreeSet<u32>,
    /// While a recall lasts, when it ends at the latest.
    recall_ends: Option<Duration>,
    recalls: usize,
    next_recall: Duration,
}

impl Choice {
    pub fn review(&mut self, now: Duration, links: &[Link], routes: &[Route]) {
        for route in routes.iter().filter(|it| it.ports.len() > 1) {
            self.uplinks.extend(&route.ports);
            self.shared.insert(route.destination);
        }
        self.uplinks.retain(|&index| links.iter().any(|it| it.index == index));
        let routed = BTreeSet::from_iter(routes.iter().flat_map(|it| it.ports.iter().copied()));
        // Its routing session would otherwise outlast a link that carries no word of its end.
        let follows = |it: &&Link| {
            it.is_out_there && (routed.contains(&it.index) || self.following.contains(&it.index))
        };
        self.following = links.iter().filter(follows).map(|it| it.index).collect();
        if links.iter().all(|it| it.loss_ppm.is_none()) {
            self.recalls = 0;
        }
        match self.is_recalling(now, routes) {
            true => self.chosen.clear(),
            false => self.choose(links, routes, &routed),
        }
    }

    /// Two leaves may be left with no spine in common. A gray link is then better than none, so all
    /// go back while a destination is missing, until it returns or seems to have gone for good.
    fn is_recalling(&mut self, now: Duration, routes: &[Route]) -> bool {
        let destinations = routes.iter().map(|it| it.destination);
        let reached = BTreeSet::from_iter(destinations.filter(|it| self.shared.contains(it)));
        let is_missing = !self.expected.is_subset(&reached);
        match self.recall_ends {
            Some(end) if is_missing && now < end => {}
            Some(_) => {
                let gap_s = RECALL_GAPS_S[self.recalls.min(RECALL_GAPS_S.len() - 1)];
                (self.recalls, self.next_recall) =
                    (self.recalls + 1, now + Duration::from_secs(gap_s));
                self.recall_ends = None;
                self.expected.clear();
            }
            None if self.chosen.is_empty() => self.expected.clear(),
            None if is_missing && now >= self.next_recall => self.recall_ends = Some(now + RECALL),
            None => {}
        }
        self.expected.extend(reached);
        self.recall_ends.is_some()
    }

    /// The worst go first, while half of the uplinks stay, and a way to every shared destination.
    fn choose(&mut self, links: &[Link], routes: &[Route], routed: &BTreeSet<u32>) {
        let half = self.uplinks.len().div_ceil(2);
        let could_serve = |it: &&Link| {
            let is_known = routed.contains(&it.index) || it.loss_ppm.is_some();
            self.uplinks.contains(&it.index) && it.has_carrier && is_known
        };
        let mut pool = Vec::from_iter(links.iter().filter(could_serve));
        pool.sort_by_key(|it| {
            let weight = if self.chosen.contains(&it.index) { INCUMBENCY } else { 1 };
            Reverse(it.loss_ppm.map(|ppm| (ppm >= ALL_PPM, ppm.saturating_mul(weight))))
        });
        let worst = pool[..pool.len().saturating_sub(half)].iter();
        let worst = Vec::from_iter(worst.filter(|it| it.loss_ppm.is_some()).map(|it| it.index));
        self.chosen.retain(|it| worst.contains(it));
        for index in worst.into_iter().filter(|it| routed.contains(it)) {
            let stays = |port: &u32| {
                let is_dead = |it: &Link| it.index == *port && it.loss_ppm >= Some(ALL_PPM);
                *port != index && !self.chosen.contains(port) && !links.iter().any(is_dead)
            };
            let mut served = routes
                .iter()
                .filter(|it| it.ports.contains(&index) && self.shared.contains(&it.destination));
            if served.all(|it| it.ports.iter().any(stays))
                && self.uplinks.intersection(routed).filter(|it| stays(it)).count() >= half
            {
                self.chosen.insert(index);
            }
        }
    }
}

#[cfg(test)]
mod tests;
