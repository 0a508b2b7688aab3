//! One level of trees that adds in the order of two.
//!
//! A fixed order of summation must outlast a re-plan, and with two levels it goes group by group. So
//! when the levels are merged, the root makes every group's sum itself before it adds them up.

use std::sync::Arc;

use crate::balance::Bound;
use crate::channels::Channels;
use crate::forest::Forest;
use crate::grouping::Groups;
use crate::real::Real;
use crate::shares::Partition;
use crate::tree::{Grid, Node, Pick, Trees};

#[derive(Debug)]
pub(crate) struct OrderedFlat {
    flat: Arc<Forest>,
    groups: Arc<[Vec<u32>]>,
    /// As `flat`'s.
    by_channel: Vec<Self>,
}

impl OrderedFlat {
    /// As [`Forest::new`].
    pub fn new(groups: Vec<Vec<u32>>, permille: &[u16], width: Real, channels: &Channels) -> Self {
        let all = Groups::new(vec![groups.concat()], &[]);
        let flat = Forest::new(all, permille, width, Bound::Bytes, channels);
        Self::over(&Arc::new(flat), &groups.into())
    }

    fn over(flat: &Arc<Forest>, groups: &Arc<[Vec<u32>]>) -> Self {
        let by_channel = flat.by_channel().iter().map(|flat| Self::over(flat, groups)).collect();
        Self { flat: Arc::clone(flat), groups: Arc::clone(groups), by_channel }
    }

    fn regroup(&self, server: u32, mut node: Node) -> Node {
        if node.parent.is_some() {
            return node;
        }
        node.reduces.clear();
        let mut heads = Vec::new();
        for group in self.groups.iter() {
            let is_own = group.contains(&server);
            heads.push(if is_own { server } else { group[0] });
            match group.len() {
                1 => {}
                _ if is_own => node.reduces.push(group.clone()),
                _ => node.bundles.push(group.clone()),
            }
        }
        node.reduces.push(heads);
        node
    }
}

impl Trees for OrderedFlat {
    fn grid(&self) -> &Grid {
        self.flat.grid()
    }

    fn in_channel(&self, index: usize) -> Option<&dyn Trees> {
        self.by_channel.get(index).map(|ordered_flat| ordered_flat as _)
    }

    fn channel_widths(&self) -> Option<&Partition> {
        self.flat.channel_widths()
    }

    fn home(&self, server: u32) -> Real {
        self.flat.home(server)
    }

    fn root(&self, pick: Pick) -> u32 {
        self.flat.root(pick)
    }

    fn node(&self, server: u32, pick: Pick) -> Node {
        self.regroup(server, self.flat.node(server, pick))
    }

    fn node_toward(&self, server: u32, root: u32, phase: Real) -> Node {
        self.regroup(server, self.flat.node_toward(server, root, phase))
    }
}
