//! Which next hops each route keeps. It opens no socket, reads no clock and remembers nothing.
//!
//! A route only ever keeps some of the next hops that the routing daemon has given it, and at least
//! one. The daemons' paths lead to their destinations whichever next hop each router takes. So no
//! verdict, warning or restart, in whatever order, can part two routers that the daemons have joined.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::warnings::{self, Harm, Warnings};
use crate::linux::routes::{Detours, Route};

/// What the agent knows of one port.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Link {
    pub index: u32,
    pub is_testing: bool,
    /// What it loses, if there is a verdict against it.
    pub loss_ppm: Option<u32>,
    /// The agent at its other end, and what that has said.
    pub neighbour: Option<u32>,
    pub warnings: Warnings,
}

#[derive(Default)]
pub struct Choice {
    pub detours: Detours,
    /// For the neighbours: the destinations whose routes keep a faulty way.
    pub warnings: Warnings,
    /// The faulty ports that share a route with another.
    pub avoided: BTreeSet<u32>,
}

/// One next hop of a route. The worst come last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Way {
    harm: Harm,
    /// Whether the link itself is healthy, so that any harm lies beyond it.
    is_fit: bool,
    /// The agent at its other end, or else the port, as if no other led there.
    neighbour: Result<u32, u32>,
    port: u32,
}

pub fn choose<'a>(links: &[Link], routes: impl Iterator<Item = Route<'a>>) -> Choice {
    let (links, unwatched) =
        (BTreeMap::from_iter(links.iter().map(|it| (it.index, it))), Link::default());
    let (mut choice, mut harms) = (Choice::default(), Vec::new());
    let mut distinct = BTreeSet::<Rc<[u32]>>::new();
    for Route { destination, ports } in routes {
        let key = LazyCell::new(|| warnings::key(destination));
        let mut ways = Vec::from_iter(ports.iter().map(|&port| {
            let Link { loss_ppm, neighbour, warnings, .. } =
                links.get(&port).unwrap_or(&&unwatched);
            let beyond = if warnings.is_empty() { Harm::NONE } else { warnings.harm(*key) };
            let (harm, is_fit) = (Harm::of(*loss_ppm).max(beyond), loss_ppm.is_none());
            Way { harm, is_fit, neighbour: neighbour.ok_or(port), port }
        }));
        choice
            .avoided
            .extend(ways.iter().filter(|it| !it.is_fit && ports.len() > 1).map(|it| it.port));
        keep_the_best(&mut ways);
        let worst = ways.iter().map(|it| it.harm).max().filter(|it| *it > Harm::NONE);
        harms.extend(worst.map(|it| (destination, it)));
        if ways.len() < ports.len() {
            ways.sort_unstable_by_key(|it| it.port);
            let kept = Rc::from_iter(ways.iter().map(|it| it.port));
            let kept = distinct.get(&kept).cloned().unwrap_or(kept);
            distinct.insert(kept.clone());
            choice.detours.insert(destination, kept);
        }
    }
    Choice { warnings: Warnings::new(harms), ..choice }
}

/// The worst go while a better one stays: every dead one, and gray ones while half of all stay. A
/// neighbour that has warned may have most of the cables, so it also goes while half of the neighbours stay.
fn keep_the_best(ways: &mut Vec<Way>) {
    if ways.iter().all(|it| it.harm == Harm::NONE) {
        return;
    }
    ways.sort_unstable();
    let neighbours = |some: &[Way], but: Option<Way>| {
        let others = some.iter().filter(|it| but.is_none_or(|but| but.neighbour != it.neighbour));
        BTreeSet::from_iter(others.map(|it| it.neighbour)).len()
    };
    let all = ways.clone();
    while let [best, .., worst] = ways[..]
        && worst.harm > best.harm
        && (worst.harm == Harm::DEAD
            || ways.len() > all.len().div_ceil(2)
            || worst.is_fit && 2 * neighbours(ways, Some(worst)) >= neighbours(&all, None))
    {
        ways.pop();
    }
}
