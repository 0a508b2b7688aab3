//! Hands frames from one end of each link to the other, between rounds.
//!
//! An *exchange* is a group of servers, their leaves, and the spines' ports that face those. Every link lies
//! within one exchange, so all exchanges can be served at once.

use graywire_link::{Neighbour, SwitchId};
use graywire_wire::{Time, Topology};
use rayon::prelude::*;

use crate::batch::Batch;
use crate::server::Server;
use crate::switch::{Port, Switch};

/// Moves what the switches have sent, and returns how many frames that was.
pub(crate) fn move_from_switches(
    topology: &Topology,
    switches: &mut [Switch],
    servers: &mut [Server],
    parallel: bool,
) -> usize {
    switches.iter_mut().for_each(|switch| switch.has_sent = false);
    let (leaves, spines) = switches.split_at_mut(topology.leaves() as usize);
    let mut exchanges: Vec<_> = exchanges(topology, leaves, servers).collect();
    for spine in spines.iter_mut() {
        let share = spine.ports.len() / exchanges.len();
        for (exchange, ports) in exchanges.iter_mut().zip(spine.ports.chunks_mut(share)) {
            exchange.spines.push((ports, Time::NEVER));
        }
    }
    let frames = match parallel {
        true => exchanges.par_iter_mut().map(Exchange::move_from_switches).sum(),
        false => exchanges.iter_mut().map(Exchange::move_from_switches).sum(),
    };
    let wake = |spine: usize| {
        exchanges.iter().map(|exchange| exchange.spines[spine].1).fold(Time::NEVER, Time::min)
    };
    let wakes: Vec<_> = (0..exchanges[0].spines.len()).map(wake).collect();
    spines.iter_mut().zip(wakes).for_each(|(spine, at)| spine.wake = spine.wake.min(at));
    frames
}

/// Moves what the hosts have sent.
pub(crate) fn move_from_hosts(
    topology: &Topology,
    switches: &mut [Switch],
    servers: &mut [Server],
    parallel: bool,
) {
    let exchanges = exchanges(topology, switches, servers);
    match parallel {
        true => exchanges.collect::<Vec<_>>().into_par_iter().for_each(Exchange::move_from_hosts),
        false => exchanges.for_each(Exchange::move_from_hosts),
    }
}

fn exchanges<'a>(
    topology: &'a Topology,
    switches: &'a mut [Switch],
    servers: &'a mut [Server],
) -> impl Iterator<Item = Exchange<'a>> {
    let groups = servers.chunks_mut(topology.servers_per_leaf as usize);
    let leaves = switches.chunks_mut(topology.leaves() as usize / groups.len());
    leaves.zip(groups).map(|(leaves, servers)| Exchange {
        topology,
        leaves,
        servers,
        spines: Vec::new(),
    })
}

struct Exchange<'a> {
    topology: &'a Topology,
    leaves: &'a mut [Switch],
    servers: &'a mut [Server],
    /// Its ports of each spine, and the time of the first frame that they have been given.
    spines: Vec<(&'a mut [Port], Time)>,
}

impl Exchange<'_> {
    fn move_from_switches(&mut self) -> usize {
        let Topology { nics, servers_per_leaf, .. } = *self.topology;
        let mut frames = 0;
        for leaf in self.leaves.iter_mut() {
            for port in &mut leaf.ports {
                match port.neighbour {
                    Neighbour::Host(rank) => {
                        let server = &mut self.servers[(rank / nics % servers_per_leaf) as usize];
                        let mut wake = server.wake;
                        let inbound = &mut server.cable((rank % nics) as usize).inbound;
                        frames += hand_over(&mut port.outbound, inbound, &mut wake);
                        server.wake = wake;
                    }
                    Neighbour::Switch {
                        id: SwitchId::Spine(spine) | SwitchId::Leaf(spine),
                        port: far,
                    } => {
                        let (ports, wake) = &mut self.spines[spine as usize];
                        let far = &mut ports[far as usize % ports.len()];
                        frames += hand_over(&mut port.outbound, &mut far.inbound, wake);
                        frames += hand_over(&mut far.outbound, &mut port.inbound, &mut leaf.wake);
                    }
                }
            }
        }
        frames
    }

    fn move_from_hosts(self) {
        for server in self.servers {
            for rail in 0..server.hosts.len() {
                let (leaf, port) = self.topology.attachment(server.hosts[rail].rank);
                let leaf = &mut self.leaves[leaf as usize % self.leaves.len()];
                let inbound = &mut leaf.ports[port as usize].inbound;
                hand_over(&mut server.cable(rail).outbound, inbound, &mut leaf.wake);
            }
        }
    }
}

/// Wakes the far end for the frames, and returns how many there were.
fn hand_over(from: &mut Batch, to: &mut Batch, wake: &mut Time) -> usize {
    let frames = from.len();
    if frames > 0 {
        *wake = from.first_at().min(*wake);
        to.append(from);
    }
    frames
}
