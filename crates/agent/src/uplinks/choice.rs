//! Which next hops each route keeps. It opens no socket, reads no clock and remembers nothing.
//!
//! A route only ever keeps some of the next hops that the routing daemon has given it, and at least
//! one. So no verdict, warning or restart can part two routers while all of the daemons' next hops
//! work. Where there is reason to doubt that, a gray way stays.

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
    /// Whether an agent was there, and has fallen silent.
    pub is_mute: bool,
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
            let Link { loss_ppm, neighbour, warnings, is_mute, .. } =
                links.get(&port).unwrap_or(&&unwatched);
            let beyond = if warnings.is_empty() { Harm::NONE } else { warnings.harm(*key) };
            let beyond = if *is_mute { Harm::UNKNOWN } else { beyond };
            let (harm, is_fit) = (Harm::of(*loss_ppm).max(beyond), loss_ppm.is_none());
            Way { harm, is_fit, neighbour: neighbour.ok_or(port), port }
        }));
        choice
            .avoided
            .extend(ways.iter().filter(|it| !it.is_fit && ports.len() > 1).map(|it| it.port));
        // A neighbour offers a default route whether or not it can reach what lies behind that.
        keep_the_best(&mut ways, destination.length > 0);
        let known = ways.iter().map(|it| it.harm).filter(|it| *it != Harm::UNKNOWN).max();
        let worst = known.or(ways.first().map(|it| it.harm)).filter(|it| *it > Harm::NONE);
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
/// A way of which nothing is known neither goes nor takes a gray one's place.
fn keep_the_best(ways: &mut Vec<Way>, may_gray_go: bool) {
    if ways.iter().all(|it| it.harm == Harm::NONE) {
        return;
    }
    ways.sort_unstable();
    let neighbours = |some: &[Way], but: Option<Way>| {
        let others = some.iter().filter(|it| but.is_none_or(|but| but.neighbour != it.neighbour));
        BTreeSet::from_iter(others.map(|it| it.neighbour)).len()
    };
    let all = ways.clone();
    if all[0].harm < Harm::DEAD {
        ways.retain(|it| it.harm < Harm::DEAD);
    }
    while may_gray_go
        && let Some(at) = ways.iter().rposition(|it| it.harm < Harm::UNKNOWN)
        && let worst = ways[at]
        && worst.harm > ways[0].harm
        && (ways.len() > all.len().div_ceil(2)
            || worst.is_fit && 2 * neighbours(ways, Some(worst)) >= neighbours(&all, None))
    {
        ways.remove(at);
    }
}
