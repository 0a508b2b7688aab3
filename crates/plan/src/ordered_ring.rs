//! A ring whose order of summation never changes, and that still relieves a degraded server.
//!
//! Each chunk's path is fixed, so the ring cannot be broken elsewhere. But a degraded server can *hang* off a
//! neighbour, which then makes both servers' additions itself, in the same order:
//!
//! ```text
//! on the path               off the one before        off the one after
//! a --> b --> c -->         a ------> c -->           a ------> c -->
//!                           ^                                   ^
//!                           '-- b                           b --'
//! ```
//!
//! It then moves a chunk once in place of twice, and its two neighbours take turns at moving it once more. It does so
//! in a channel that it has lost, whose pieces are relayed, and whose rail has room at the neighbours.

use crate::axis::Axis;
use crate::channels::Channels;
use crate::real::Real;
use crate::shares::Partition;
use crate::tree::{Grid, Node, Pick, Trees};

#[derive(Debug)]
pub(crate) struct OrderedRing {
    order: Vec<u32>,
    /// Each server's index in `order`.
    places: Vec<usize>,
    roots: Partition,
    /// By place, whether a server hangs. No two neighbours do.
    hangs: Vec<bool>,
    grid: Grid,
    /// A family for each open channel, if any is relayed.
    by_channel: Vec<Self>,
}

/// Which neighbour a server hangs off.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Host {
    Parent,
    Child,
}

impl OrderedRing {
    /// `order` has some of so many `servers`.
    pub fn new(order: &[u32], servers: usize, channels: &Channels) -> Self {
        let in_channel =
            |&channel: &usize| Self::hanging(order, servers, |it| channels.is_out(it, channel));
        let open = channels.open().iter().filter(|_| channels.are_relayed());
        Self {
            by_channel: open.map(in_channel).collect(),
            ..Self::hanging(order, servers, |_| false)
        }
    }

    /// The family for a channel, given which servers it `is_out` in.
    fn hanging(order: &[u32], servers: usize, is_out: impl Fn(u32) -> bool) -> Self {
        let count = order.len();
        let mut places = vec![0; servers];
        for (place, &server) in order.iter().enumerate() {
            places[server as usize] = place;
        }
        let has_lost = |place: usize| is_out(order[place % count]);
        let hangs = |place| has_lost(place) && !has_lost(place + 1) && !has_lost(place + count - 1);
        let hangs = Vec::from_iter((0..count).map(hangs));
        let roots = Partition::equal(count);
        let variants = Axis::even(1, hangs.contains(&true).then_some(Real::HALF));
        let grid = Grid { owners: Axis::dividing(&roots), variants };
        Self { order: order.to_vec(), places, roots, hangs, grid, by_channel: Vec::new() }
    }

    fn node_in(&self, server: u32, root: usize, side: Option<Host>) -> Node {
        let count = self.order.len();
        let at = |depth: usize| self.order[(root + depth) % count];
        // A path's ends move a chunk only once as it is.
        let hangs =
            |depth: usize| 0 < depth && depth + 1 < count && self.hangs[(root + depth) % count];
        let host = |depth: usize| side.filter(|_| hangs(depth));
        let depth = (self.places[server as usize] + count - root) % count;
        if let Some(host) = host(depth) {
            let parent = at(if host == Host::Parent { depth - 1 } else { depth + 1 });
            return Node { parent: Some(parent), ..Node::default() };
        }
        // Each addition is a sum of its own, since one of three terms would round only once.
        let mut node = Node::default();
        if depth + 1 < count {
            let below = host(depth + 1);
            let child = at(depth + 1 + usize::from(below.is_some()));
            node.bundles.extend((below == Some(Host::Parent)).then(|| vec![child, at(depth + 1)]));
            node.reduces.push(vec![child, server]);
        }
        if let Some(above) = depth.checked_sub(1) {
            node.reduces
                .extend((host(above) == Some(Host::Child)).then(|| vec![server, at(above)]));
            node.parent = Some(at(above - usize::from(host(above).is_some())));
        }
        node
    }
}

impl Trees for OrderedRing {
    fn grid(&self) -> &Grid {
        &self.grid
    }

    fn in_channel(&self, index: usize) -> Option<&dyn Trees> {
        Some(self.by_channel.get(index)?)
    }

    fn home(&self, server: u32) -> Real {
        self.roots.point(self.places[server as usize], Real::HALF)
    }

    fn root(&self, pick: Pick) -> u32 {
        self.order[self.roots.find(pick.owner)]
    }

    fn node(&self, server: u32, pick: Pick) -> Node {
        let side = if pick.variant < Real::HALF { Host::Parent } else { Host::Child };
        self.node_in(server, self.roots.find(pick.owner), Some(side))
    }

    fn node_toward(&self, server: u32, root: u32, _phase: Real) -> Node {
        self.node_in(server, self.places[root as usize], None)
    }
}
