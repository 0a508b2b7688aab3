//! The tree schedule: a chunk has an owner in every group of servers, and one of them is its root.
//!
//! It takes four hops, or two with one group, and only the owners' traffic crosses the spines. Sums
//! are made in the order of the servers and then of the groups, whoever makes them, so a change of
//! owner changes no bit of the result.

use std::cmp::Reverse;

use crate::balance::{census, weigh};
use crate::shares::Shares;
use crate::tree::{Grid, Node, Pick, Trees};

#[derive(Debug)]
pub(crate) struct Forest {
    groups: Vec<Group>,
    /// Each server's group, and its place there.
    seats: Vec<(usize, usize)>,
    /// Its variants are the groups' shares of the roots.
    grid: Grid,
}

#[derive(Debug)]
struct Group {
    servers: Vec<u32>,
    owned: Shares,
}

impl Group {
    fn owner(&self, point: f64) -> u32 {
        self.servers[self.owned.find(point)]
    }
}

impl Forest {
    /// `permille` is indexed by server, and `width` is a partial sum's size over a result's.
    pub fn new(groups: Vec<Vec<u32>>, permille: &[u16], width: f64) -> Self {
        let mut seats = vec![(0, 0); permille.len()];
        for (group, servers) in groups.iter().enumerate() {
            for (place, &server) in servers.iter().enumerate() {
                seats[server as usize] = (group, place);
            }
        }
        let bandwidths =
            |servers: &Vec<u32>| servers.iter().map(|&s| permille[s as usize]).collect();
        let weights = weigh(&groups.iter().map(bandwidths).collect::<Vec<_>>(), width);
        let owned = weights.owners.iter().map(|weights| Shares::weighted(weights));
        let groups: Vec<_> = groups
            .into_iter()
            .zip(owned)
            .map(|(servers, owned)| Group { servers, owned })
            .collect();

        let mut bounds = census(
            groups.iter().flat_map(|group| group.owned.bounds()).map(|bound| bound.to_bits()),
        );
        bounds.sort_by_key(|&(_, groups)| Reverse(groups));
        let grid = Grid {
            owners: groups.iter().map(|group| group.servers.len()).max().unwrap_or(1),
            owner_bounds: bounds.into_iter().map(|(bits, _)| f64::from_bits(bits)).collect(),
            variants: Shares::weighted(&weights.roots),
        };
        Self { groups, seats, grid }
    }

    fn node_in(&self, server: u32, root: u32, point: f64) -> Node {
        let root_group = self.seats[root as usize].0;
        let owner_in = |group: usize| {
            if group == root_group { root } else { self.groups[group].owner(point) }
        };
        let group = self.seats[server as usize].0;
        let mut node = Node::default();
        if owner_in(group) != server {
            node.parent = Some(owner_in(group));
            return node;
        }
        if self.groups[group].servers.len() > 1 {
            node.folds.push(self.groups[group].servers.clone());
        }
        if server != root {
            node.parent = Some(root);
        } else if self.groups.len() > 1 {
            node.folds.push((0..self.groups.len()).map(owner_in).collect());
        }
        node
    }

    /// The point `fraction` of the way through what `server` would own if all were alike.
    fn even_point(&self, server: u32, fraction: f64) -> f64 {
        let (group, place) = self.seats[server as usize];
        (place as f64 + fraction) / self.groups[group].servers.len() as f64
    }
}

impl Trees for Forest {
    fn grid(&self) -> &Grid {
        &self.grid
    }

    fn home(&self, server: u32) -> f64 {
        self.even_point(server, 0.5)
    }

    fn root(&self, pick: Pick) -> u32 {
        self.groups[self.grid.variants.find(pick.variant)].owner(pick.owner)
    }

    fn node(&self, server: u32, pick: Pick) -> Node {
        self.node_in(server, self.root(pick), pick.owner)
    }

    fn node_toward(&self, server: u32, root: u32, phase: f64) -> Node {
        self.node_in(server, root, self.even_point(root, phase))
    }
}
