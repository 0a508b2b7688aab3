//! The tree schedule: a chunk has an owner in every group of servers, and one of them is its root.
//!
//! It takes four hops, or two with one group, and only the owners' traffic crosses the spines. Sums
//! are made in the order of the servers and then of the groups, whoever makes them, so a change of
//! owner changes no bit of the result. With dozens of groups, [`Regions`] add two hops more.

use std::sync::Arc;

use crate::axis::Axis;
use crate::balance::{Bound, Weights, pattern, weigh};
use crate::channels::Channels;
use crate::grouping::Groups;
use crate::ownership::Ownership;
use crate::real::Real;
use crate::regions::Regions;
use crate::shares::Partition;
use crate::tree::{Grid, Node, Pick, Trees};
use crate::{exemption, widths};

/// In a short call a degraded server's partial sums must end early, as hops follow them and nothing overlaps those.
/// So a large group, where that costs the others next to nothing, leaves one part in this many of its bandwidth unused.
const SHORT_CALL_MARGIN: u16 = 20;

#[derive(Debug)]
pub(crate) struct Forest {
    /// Each in the order of its sum.
    groups: Arc<[Vec<u32>]>,
    /// Each server's group, and its place there.
    seats: Arc<[(usize, usize)]>,
    /// Each group's owner, by [`Pick::owner`].
    owners: Vec<Ownership>,
    /// The group that is the root, by [`Pick::variant`].
    roots: Ownership,
    regions: Regions,
    grid: Grid,
    /// One for each open channel, or none if this one serves for all.
    by_channel: Vec<Arc<Self>>,
    channel_widths: Option<Partition>,
}

impl Forest {
    /// `permille` is indexed by server, and `width` is a partial sum's size over a result's.
    pub fn new(
        Groups { members: groups, owners: mut seatings }: Groups,
        permille: &[u16],
        width: Real,
        bound: Bound,
        channels: &Channels,
    ) -> Self {
        // The most degraded are seated first, so that all groups want their cuts in the same few cells.
        let mut seats = vec![(0, 0); permille.len()];
        for (group, seating) in seatings.iter_mut().enumerate() {
            seating.sort_by_key(|&server| permille[server as usize]);
            let others = groups[group].iter().filter(|it| !seating.contains(it));
            for (place, &server) in seating.iter().chain(others).enumerate() {
                seats[server as usize] = (group, place);
            }
        }
        let are_small = seatings.iter().all(|group| channels.is_small_group(group.len()));
        let best = permille.iter().copied().max().unwrap_or(0);
        let usable = |it: u16| match it < best && bound == Bound::Latency && !are_small {
            true => it - it / SHORT_CALL_MARGIN,
            false => it,
        };
        let bandwidths =
            |servers: &Vec<u32>| servers.iter().map(|&s| usable(permille[s as usize])).collect();
        let bandwidths: Vec<Vec<u16>> = seatings.iter().map(bandwidths).collect();
        let weights = weigh(&bandwidths, width, if are_small { bound } else { Bound::Bytes });
        if !are_small {
            return Self::lay_out(groups.into(), seats.into(), &seatings, &weights);
        }
        let pattern = pattern(&bandwidths, &weights.roots);
        let followed = weights.clone().following(pattern);
        let mut forest = Self::lay_out(groups.into(), seats.into(), &seatings, &followed);
        if channels.are_relayed() {
            let by_group = seatings.iter().zip(&weights.owners).map(|(seating, weights)| {
                exemption::by_channel(weights, channels.open(), |place, channel| {
                    channels.is_out(seating[place], channel)
                })
            });
            let by_group: Vec<_> = by_group.collect();
            forest.by_channel = forest.exempt(&seatings, &by_group, &weights, pattern, channels);
            if let ([seating], [owned]) = (&seatings[..], &by_group[..])
                && seating.iter().all(|&it| channels.account_for(it, permille[it as usize]))
            {
                let is_out =
                    |place: usize, index| channels.is_out(seating[place], channels.nth(index));
                forest.channel_widths = widths::of_channels(owned, width, is_out);
            }
        }
        forest
    }

    fn lay_out(
        groups: Arc<[Vec<u32>]>,
        seats: Arc<[(usize, usize)]>,
        seatings: &[Vec<u32>],
        weights: &Weights,
    ) -> Self {
        let are_alike = weights.owners.iter().all(|group| *group == weights.owners[0]);
        let lay_out = if are_alike { Ownership::end_to_end } else { Ownership::handing_over };
        let owners = seatings.iter().zip(&weights.owners).map(|(seating, it)| lay_out(seating, it));
        let owners: Vec<_> = owners.collect();
        let roots =
            Ownership::handing_over(&Vec::from_iter(0..groups.len() as u32), &weights.roots);
        let largest = seatings.iter().map(Vec::len).max().unwrap_or(1);
        let grid = Grid {
            owners: Axis::of(largest, owners.iter()),
            variants: Axis::of(groups.len(), [&roots].into_iter()),
        };
        let regions = Regions::new(&weights.roots);
        Self {
            groups,
            seats,
            owners,
            roots,
            regions,
            grid,
            by_channel: Vec::new(),
            channel_widths: None,
        }
    }

    /// A forest for each of `channels`, in which the servers that have lost it own nothing. Only in the other
    /// channels can all groups follow a `pattern`: no detour would relieve a healthy group in a lost one.
    fn exempt(
        &self,
        seatings: &[Vec<u32>],
        by_group: &[Vec<Vec<Real>>],
        weights: &Weights,
        pattern: Option<usize>,
        channels: &Channels,
    ) -> Vec<Arc<Self>> {
        let forest = |index: usize, pattern| {
            let owners = by_group.iter().map(|group| group[index].clone()).collect();
            let weights = Weights { owners, roots: weights.roots.clone() }.following(pattern);
            let (groups, seats) = (Arc::clone(&self.groups), Arc::clone(&self.seats));
            Arc::new(Self::lay_out(groups, seats, seatings, &weights))
        };
        // The channels that nobody has lost are all alike.
        let mut clean = None;
        let channels = channels.open().iter().enumerate().map(|(index, &channel)| {
            match channels.is_relayed(channel) {
                true => forest(index, None),
                false => Arc::clone(clean.get_or_insert_with(|| forest(index, pattern))),
            }
        });
        channels.collect()
    }

    /// The forests that channels have of their own.
    pub fn by_channel(&self) -> &[Arc<Self>] {
        &self.by_channel
    }

    fn node_in(&self, server: u32, root: u32, point: Real) -> Node {
        let root_group = self.seats[root as usize].0;
        let owner_in = |group: usize| {
            if group == root_group { root } else { self.owners[group].at(point) }
        };
        let group = self.seats[server as usize].0;
        let mut node = Node::default();
        if owner_in(group) != server {
            node.parent = Some(owner_in(group));
            return node;
        }
        if self.groups[group].len() > 1 {
            node.reduces.push(self.groups[group].clone());
        }
        let head_of = |region| owner_in(self.regions.head(region, root_group));
        let region = self.regions.of(group);
        if head_of(region) != server {
            node.parent = Some(head_of(region));
            return node;
        }
        if self.groups.len() > 1 {
            node.reduces.push(self.regions.groups(region).map(owner_in).collect());
        }
        if server != root {
            node.parent = Some(root);
        } else if self.regions.count() > 1 {
            node.reduces.push((0..self.regions.count()).map(head_of).collect());
        }
        node
    }

    /// The point `fraction` of the way through what `server` would own if all were alike.
    fn even_point(&self, server: u32, fraction: Real) -> Real {
        let (group, place) = self.seats[server as usize];
        (Real::of(place) + fraction) / Real::of(self.groups[group].len())
    }
}

impl Trees for Forest {
    fn in_channel(&self, index: usize) -> Option<&dyn Trees> {
        self.by_channel.get(index).map(|forest| &**forest as _)
    }

    fn channel_widths(&self) -> Option<&Partition> {
        self.channel_widths.as_ref()
    }

    fn grid(&self) -> &Grid {
        &self.grid
    }

    fn home(&self, server: u32) -> Real {
        self.even_point(server, Real::HALF)
    }

    fn home_variant(&self, server: u32) -> Option<usize> {
        Some(self.seats[server as usize].0)
    }

    fn root(&self, pick: Pick) -> u32 {
        self.owners[self.roots.at(pick.variant) as usize].at(pick.owner)
    }

    fn node(&self, server: u32, pick: Pick) -> Node {
        self.node_in(server, self.root(pick), pick.owner)
    }

    fn node_toward(&self, server: u32, root: u32, phase: Real) -> Node {
        self.node_in(server, root, self.even_point(root, phase))
    }
}
