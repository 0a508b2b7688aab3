//! What every schedule has in common: a family of trees over the servers.

use smallvec::SmallVec;

use crate::axis::Axis;
use crate::real::Real;
use crate::shares::Partition;

/// Picks one tree of a family, by two points of the unit interval.
///
/// When both are spread evenly over a buffer, the servers' loads are as the family intends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pick {
    /// Says who owns the chunk.
    pub owner: Real,
    /// Says which of the trees with those owners it takes.
    pub variant: Real,
}

/// One server's place in one tree.
#[derive(Debug, Default)]
pub(crate) struct Node {
    pub parent: Option<u32>,
    /// The sums that it makes, one after another: whose partial sums go into each, in order. It
    /// appears in each itself, standing for all that it has summed so far.
    pub reduces: SmallVec<[Vec<u32>; 2]>,
    /// Sums that it makes first, of other servers alone. In `reduces` the first of each stands for it.
    pub bundles: Vec<Vec<u32>>,
}

impl Node {
    /// The children of `server`, whose node this is, in the order in which to send to them: those
    /// with the longest way still to go first, and from a different start for every sender.
    pub fn children(&self, server: u32) -> impl Iterator<Item = u32> {
        let ordered_flat = self.bundles.iter().flat_map(|bundle| &bundle[1..]);
        ordered_flat.copied().chain(self.reduces.iter().rev().flat_map(move |reduce| {
            let own = reduce.iter().position(|&s| s == server).unwrap_or(0);
            reduce[own + 1..].iter().chain(&reduce[..own]).copied()
        }))
    }
}

/// Where a family wants a buffer cut, so that every tree gets exactly its share.
#[derive(Debug)]
pub(crate) struct Grid {
    /// Along [`Pick::owner`].
    pub owners: Axis,
    /// Along [`Pick::variant`].
    pub variants: Axis,
}

/// A family of trees, weighted to suit the servers' bandwidths.
pub(crate) trait Trees: std::fmt::Debug + Send + Sync {
    fn grid(&self) -> &Grid;

    /// The family for the open channel that comes `index`th, if that has one of its own. Its grid has as
    /// many places as this one's.
    fn in_channel(&self, _index: usize) -> Option<&dyn Trees> {
        None
    }

    /// The open channels' shares of a buffer, if they are not equal.
    fn channel_widths(&self) -> Option<&Partition> {
        None
    }

    /// The value of [`Pick::owner`] near which `server` itself is the owner.
    fn home(&self, server: u32) -> Real;

    /// The place along [`Pick::variant`] at which `server`'s own group is the root, if there are groups.
    fn home_variant(&self, _server: u32) -> Option<usize> {
        None
    }

    fn root(&self, pick: Pick) -> u32;

    fn node(&self, server: u32, pick: Pick) -> Node;

    /// `server`'s place in a tree whose root is given. Loads are even when every server is the root
    /// of as much data and `phase` is spread over the unit interval.
    fn node_toward(&self, server: u32, root: u32, phase: Real) -> Node;
}
