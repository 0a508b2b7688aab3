//! The tree schedule: a chunk has an owner in every group of servers, and one of them is its root.
//!
//! It takes four hops, or two with one group, and only the owners' traffic crosses the spines. Sums
//! are made in the order of the servers and then of the groups, whoever makes them, so a change of
//! owner changes no bit of the result.

use crate::axis::Axis;
use crate::balance::weigh;
use crate::holdings::Holdings;
use crate::tree::{Grid, Node, Pick, Trees};

#[derive(Debug)]
pub(crate) struct Forest {
    groups: Vec<Group>,
    /// Each server's group, and its place there.
    seats: Vec<(usize, usize)>,
    /// The group that is the root, by [`Pick::variant`].
    roots: Holdings,
    grid: Grid,
}

#[derive(Debug)]
struct Group {
    /// In the order of their sum.
    servers: Vec<u32>,
    owners: Holdings,
}

impl Forest {
    /// `permille` is indexed by server, and `width` is a partial sum's size over a result's.
    pub fn new(groups: Vec<Vec<u32>>, permille: &[u16], width: f64) -> Self {
        // The weakest are seated first, so that all groups want their cuts in the same few cells.
        let mut seatings = groups.clone();
        let mut seats = vec![(0, 0); permille.len()];
        for (group, seating) in seatings.iter_mut().enumerate() {
            seating.sort_by_key(|&server| permille[server as usize]);
            for (place, &server) in seating.iter().enumerate() {
                seats[server as usize] = (group, place);
            }
        }
        let bandwidths =
            |servers: &Vec<u32>| servers.iter().map(|&s| permille[s as usize]).collect();
        let bandwidths: Vec<Vec<u16>> = seatings.iter().map(bandwidths).collect();
        let weights = weigh(&bandwidths, width);
        let are_alike = bandwidths.iter().all(|group| *group == bandwidths[0]);
        let lay_out = if are_alike { Holdings::end_to_end } else { Holdings::handing_over };
        let owners = seatings.iter().zip(&weights.owners).map(|(seating, it)| lay_out(seating, it));
        let groups: Vec<_> = groups
            .into_iter()
            .zip(owners)
            .map(|(servers, owners)| Group { servers, owners })
            .collect();

        let roots = Holdings::handing_over(&Vec::from_iter(0..groups.len() as u32), &weights.roots);
        let largest = groups.iter().map(|group| group.servers.len()).max().unwrap_or(1);
        let grid = Grid {
            owners: Axis::of(largest, groups.iter().map(|group| &group.owners)),
            variants: Axis::of(groups.len(), [&roots].into_iter()),
        };
        Self { groups, seats, roots, grid }
    }

    fn node_in(&self, server: u32, root: u32, point: f64) -> Node {
        let root_group = self.seats[root as usize].0;
        let owner_in = |group: usize| {
            if group == root_group { root } else { self.groups[group].owners.at(point) }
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
        self.groups[self.roots.at(pick.variant) as usize].owners.at(pick.owner)
    }

    fn node(&self, server: u32, pick: Pick) -> Node {
        self.node_in(server, self.root(pick), pick.owner)
    }

    fn node_toward(&self, server: u32, root: u32, phase: f64) -> Node {
        self.node_in(server, root, self.even_point(root, phase))
    }
}
