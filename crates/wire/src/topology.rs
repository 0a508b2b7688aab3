//! The emulated fabric's shape, a two-tier Clos network, and the routes through it.

use serde::{Deserialize, Serialize};

use crate::Rank;

/// Which NICs share a leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Wiring {
    /// NIC `n` of every server in a group.
    Rail,
    /// Every NIC of every server in a group.
    Packed,
}

/// The most leaves that one spine can join.
const MOST_SPINE_PORTS: u32 = 128;

/// A leaf-spine fabric. Every route is arithmetic on these five numbers.
///
/// A leaf's ports are its hosts first, then one uplink for each spine. A spine's port `l` leads to
/// leaf `l`, unless there are several [planes](Self::planes).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// Servers in the fabric.
    pub servers: u32,
    /// NICs, and so ranks, in each server.
    pub nics: u32,
    /// Which NICs share a leaf.
    pub wiring: Wiring,
    /// Servers in a group; the last group may be short.
    pub servers_per_leaf: u32,
    /// Spines, each with one link to every leaf.
    pub spines: u32,
}

impl Topology {
    /// Whether frames could address it, and switches have the ports. Check one that comes from outside.
    pub fn is_possible(&self) -> bool {
        let ranks = self.servers.checked_mul(self.nics);
        ranks.is_some_and(|it| (1..=crate::MAX_RANKS).contains(&it))
            && (1..=crate::MAX_RANKS).contains(&self.servers_per_leaf)
            && self.spines <= MOST_SPINE_PORTS
    }

    /// Ranks in the fabric.
    pub fn ranks(&self) -> u32 {
        self.servers * self.nics
    }

    /// Leaves in the fabric.
    pub fn leaves(&self) -> u32 {
        self.servers.div_ceil(self.servers_per_leaf) * self.leaves_per_group()
    }

    /// How many switches each spine stands for. Where a spine would have too few ports, each rail has
    /// spines of its own: a *plane*. No frame can then pass from one rail to another.
    pub fn planes(&self) -> u32 {
        if self.leaves() > MOST_SPINE_PORTS { self.leaves_per_group() } else { 1 }
    }

    /// How many leaves one spine joins.
    pub fn spine_ports(&self) -> u32 {
        self.leaves() / self.planes()
    }

    /// The spine, counted plane after plane, and the port on it, where one of `leaf`'s uplinks ends.
    pub fn uplink_end(&self, leaf: u32, uplink: u32) -> (u32, u32) {
        let planes = self.planes();
        (leaf % planes * self.spines + uplink, leaf / planes)
    }

    /// The leaf, and the port on it, that `spine`'s `port` leads to.
    pub fn downlink_end(&self, spine: u32, port: u32) -> (u32, u32) {
        let spines = self.spines.max(1);
        let leaf = port * self.planes() + spine / spines;
        (leaf, self.host_ports(leaf) + spine % spines)
    }

    /// The leaf, and the port on it, where `rank`'s link ends.
    pub fn attachment(&self, rank: Rank) -> (u32, u32) {
        let (server, nic) = (rank / self.nics, rank % self.nics);
        let (group, place) = (server / self.servers_per_leaf, server % self.servers_per_leaf);
        match self.wiring {
            Wiring::Rail => (group * self.nics + nic, place),
            Wiring::Packed => (group, place * self.nics + nic),
        }
    }

    /// How many of `leaf`'s ports lead to hosts.
    pub fn host_ports(&self, leaf: u32) -> u32 {
        let servers = self.servers.saturating_sub(self.first_server(leaf));
        servers.min(self.servers_per_leaf) * self.nics / self.leaves_per_group()
    }

    /// The rank on one of `leaf`'s host ports.
    pub fn rank_at(&self, leaf: u32, port: u32) -> Rank {
        let first = self.first_server(leaf);
        match self.wiring {
            Wiring::Rail => (first + port) * self.nics + leaf % self.nics,
            Wiring::Packed => first * self.nics + port,
        }
    }

    /// The group of servers that `leaf` serves.
    pub fn group_of_leaf(&self, leaf: u32) -> u32 {
        leaf / self.leaves_per_group()
    }

    fn leaves_per_group(&self) -> u32 {
        match self.wiring {
            Wiring::Rail => self.nics,
            Wiring::Packed => 1,
        }
    }

    fn first_server(&self, leaf: u32) -> u32 {
        self.group_of_leaf(leaf) * self.servers_per_leaf
    }
}
