//! Equal-cost multipath routing (ECMP), by arithmetic on the addresses in place of a table and a hash.
//!
//! All frames between two hosts take the same spine while the fabric's health stays the same, since a
//! go-back-N receiver takes reordering for loss.

use graywire_detect::Piggyback;
use graywire_wire::datagram::SOURCE_PORTS;
use graywire_wire::{Frame, Rank};

use crate::port::{NeighbourState, Port};
use crate::port_set::PortSet;
use crate::{Role, Switch};

/// A spine does not say how faulty its link to another leaf is, so that ranks below any link of this
/// leaf's own that is known to carry most frames.
const UNREACHABLE_COST: u32 = 500_000;

impl Switch {
    /// The port that a frame must leave by.
    #[inline]
    pub(crate) fn route(&self, frame: &Frame<'_>) -> Option<u32> {
        let topology = &self.config.topology;
        if frame.destination >= topology.ranks() {
            return None;
        }
        if let Some(plain) = self.config.plain {
            let crosses_rails = frame.source % topology.nics != frame.destination % topology.nics;
            if frame.source == frame.destination || (crosses_rails && !plain.joins_rails) {
                return None;
            }
        }
        let (leaf, place) = topology.attachment(frame.destination);
        let Role::Leaf(own) = self.config.role else {
            return Some(leaf / topology.planes());
        };
        if leaf == own {
            return Some(place);
        }
        // No spine joins two planes, and the leaf that the frame came to would only send it up again.
        let planes = topology.planes();
        if leaf % planes != own % planes {
            return None;
        }
        let spine_ports = [own / planes, leaf / planes];
        // A leaf's hosts take its spines in turn, so traffic between two leaves balances exactly. Where
        // the hosts do not divide evenly, each pair of groups starts its turn at a different spine.
        let groups = topology.group_of_leaf(own) + topology.group_of_leaf(leaf);
        let turn = place + groups * self.host_ports;
        if self.config.plain.is_some() {
            let turn =
                if frame.path.is_multiple_of(SOURCE_PORTS) { turn } else { port_hash(frame) };
            return Some(self.host_ports + turn.checked_rem(topology.spines)?);
        }
        let spine = (turn + u32::from(frame.path)).checked_rem(topology.spines)?;
        let spine = match cost(&self.uplinks()[spine as usize], spine_ports) {
            0 => spine,
            _ => self.detour(spine, spine_ports, frame.source, frame.destination),
        };
        Some(self.host_ports + spine)
    }

    /// How many ports lead to hosts, and how many to switches.
    pub(crate) fn ports_each_way(&self) -> [u32; 2] {
        [self.host_ports, self.port_count - self.host_ports]
    }

    pub(crate) fn uplinks(&self) -> &[Port] {
        &self.ports[self.host_ports as usize..self.port_count as usize]
    }

    /// Spreads the flows of a faulty spine over the least faulty ones.
    #[cold]
    fn detour(&self, usual: u32, leaves: [u32; 2], source: Rank, destination: Rank) -> u32 {
        let costs = (0..).zip(self.uplinks().iter().map(|port| cost(port, leaves)));
        let least = costs.clone().map(|(_, cost)| cost).min();
        let mut best = costs.filter(|&(_, cost)| Some(cost) == least).map(|(spine, _)| spine);
        if best.clone().any(|spine| spine == usual) {
            return usual;
        }
        let hash = (source << 16 | destination).wrapping_mul(0x9E37_79B9) >> 16;
        let choice = hash as usize % best.clone().count().max(1);
        best.nth(choice).unwrap_or(usual)
    }

    /// What the reports on `port` carry. A leaf tells a spine whether it holds their link out of
    /// service, which the spine may not have seen for itself, or may have forgotten in a restart. One that has
    /// left for want of a way to an earlier leaf holds them all out, so that the earlier need not leave too.
    pub(crate) fn piggyback(&self, port: u32) -> Piggyback {
        let is_healthy = self.ports[port as usize].watch.damping().is_healthy();
        let is_held_out = port >= self.host_ports && (!is_healthy || self.is_left_as_parted());
        match self.config.role {
            Role::Leaf(_) => PortSet::first(is_held_out.into()).to_bytes(),
            Role::Spine(_) => self.unreachable.to_bytes(),
        }
    }

    /// What a spine tells every leaf: the leaves that it cannot be trusted to reach.
    pub(crate) fn find_unreachable(&self) -> PortSet {
        if self.crossbar.fault().is_some() {
            return PortSet::first(self.port_count);
        }
        let mut leaves = PortSet::default();
        for (leaf, port) in (0..).zip(self.uplinks()) {
            leaves.set(leaf, !port.is_usable() || !port.unreachable().is_empty());
        }
        leaves
    }
}

impl Port {
    /// What the switch on this port last said it cannot reach.
    pub(crate) fn unreachable(&self) -> PortSet {
        match self.neighbour {
            NeighbourState::Switch { unreachable, .. } => PortSet::from_bytes(unreachable),
            NeighbourState::Host(_) => PortSet::default(),
        }
    }
}

/// A plain switch cannot read a frame's path. It hashes the addresses and the source port that stands for it, so
/// another path is by any spine, the last one included.
#[cold]
fn port_hash(frame: &Frame<'_>) -> u32 {
    let mix = |word: u32| (word ^ word >> 15).wrapping_mul(0x9E37_79B9);
    let port = u32::from(frame.path % SOURCE_PORTS);
    mix(mix(mix(frame.source << 16 | frame.destination) ^ port)) >> 16
}

/// How bad the way from one leaf to another through an uplink is; zero if nothing is known against it.
#[inline]
fn cost(uplink: &Port, [own, leaf]: [u32; 2]) -> u32 {
    let near = match uplink.watch.damping().fault() {
        Some(fault) => 1 + fault.loss_ppm.next_power_of_two() / 2,
        // The spine may have found the link faulty first.
        None if uplink.end.has_heard() => u32::from(uplink.unreachable().contains(own)),
        None => UNREACHABLE_COST,
    };
    near + UNREACHABLE_COST * u32::from(uplink.unreachable().contains(leaf))
}
