//! Which next hops each route keeps. It opens no socket, reads no clock and remembers nothing.
//!
//! A route only ever keeps some of the next hops that the routing daemon has given it, and at least
//! one. The daemons' paths lead to their destinations whichever next hop each router takes. So no
//! verdict, warning or restart, in whatever order, can part two routers that the daemons have joined.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use super::warnings::{self, Warnings};
use crate::linux::routes::{Detours, Route};

const ALL_PPM: u32 = 1_000_000;

/// What the agent knows of one port.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Link {
    pub index: u32,
    pub has_carrier: bool,
    pub is_testing: bool,
    /// What it loses, if there is a verdict against it.
    pub loss_ppm: Option<u32>,
    /// Whether it has looked for an agent at its other end, and has never found one.
    pub is_alone: bool,
    /// What the agent at its other end has said.
    pub warnings: Warnings,
}

/// How much a way loses, in steps of a factor of four, so that like faults are not told apart by chance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Harm(pub u8);

impl Harm {
    pub const NONE: Self = Self(0);
    pub const DEAD: Self = Self(u8::MAX);

    pub fn of(loss_ppm: Option<u32>) -> Self {
        match loss_ppm {
            None => Self::NONE,
            Some(ALL_PPM..) => Self::DEAD,
            Some(ppm) => Self(1 + ppm.max(1).ilog(4) as u8),
        }
    }
}

#[derive(Default)]
pub struct Choice {
    pub detours: Detours,
    /// For the neighbours: the destinations whose routes keep a faulty way.
    pub warnings: Warnings,
    /// The faulty ports that share a route with another.
    pub avoided: BTreeSet<u32>,
}

pub fn choose<'a>(links: &[Link], routes: impl Iterator<Item = Route<'a>>) -> Choice {
    let links = BTreeMap::from_iter(links.iter().map(|it| (it.index, it)));
    let (mut choice, mut harms) = (Choice::default(), Vec::new());
    let mut distinct = BTreeSet::<Rc<[u32]>>::new();
    for Route { destination, ports } in routes {
        let key = LazyCell::new(|| warnings::key(destination));
        let mut ways = Vec::from_iter(ports.iter().map(|&port| {
            let Some(link) = links.get(&port) else { return (Harm::NONE, port) };
            if link.loss_ppm.is_some() && ports.len() > 1 {
                choice.avoided.insert(port);
            }
            let beyond =
                if link.warnings.is_empty() { Harm::NONE } else { link.warnings.harm(*key) };
            (Harm::of(link.loss_ppm).max(beyond), port)
        }));
        ways.sort_unstable();
        keep_the_best(&mut ways);
        harms.extend(ways.last().filter(|it| it.0 > Harm::NONE).map(|it| (destination, it.0)));
        if ways.len() < ports.len() {
            ways.sort_unstable_by_key(|it| it.1);
            let kept = Rc::from_iter(ways.iter().map(|it| it.1));
            let kept = distinct.get(&kept).cloned().unwrap_or(kept);
            distinct.insert(kept.clone());
            choice.detours.insert(destination, kept);
        }
    }
    Choice { warnings: Warnings::new(harms), ..choice }
}

/// The worst go while a better one stays: every dead one, and gray ones while half of all stay.
fn keep_the_best(ways: &mut Vec<(Harm, u32)>) {
    let half = ways.len().div_ceil(2);
    while let [(best, _), .., (worst, _)] = ways[..]
        && worst > best
        && (worst == Harm::DEAD || ways.len() > half)
    {
        ways.pop();
    }
}
