//! Hands frames from one end of each link to the other, between rounds.
//!
//! A *bay* is a group of servers, their leaves, and the spines' ports that face those. Every link lies
//! within one bay, so all bays can be served at once.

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
    let mut bays: Vec<_> = bays(topology, leaves, servers).collect();
    for spine in spines.iter_mut() {
        let share = spine.ports.len() / bays.len();
        for (bay, ports) in bays.iter_mut().zip(spine.ports.chunks_mut(share)) {
            bay.spines.push((ports, Time::NEVER));
        }
    }
    let frames = match parallel {
        true => bays.par_iter_mut().map(Bay::move_from_switches).sum(),
        false => bays.iter_mut().map(Bay::move_from_switches).sum(),
    };
    let wake =
        |spine: usize| bays.iter().map(|bay| bay.spines[spine].1).fold(Time::NEVER, Time::min);
    let wakes: Vec<_> = (0..bays[0].spines.len()).map(wake).collect();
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
    let bays = bays(topology, switches, servers);
    match parallel {
        true => bays.collect::<Vec<_>>().into_par_iter().for_each(Bay::move_from_hosts),
        false => bays.for_each(Bay::move_from_hosts),
    }
}

fn bays<'a>(
    topology: &'a Topology,
    switches: &'a mut [Switch],
    servers: &'a mut [Server],
) -> impl Iterator<Item = Bay<'a>> {
    let groups = servers.chunks_mut(topology.servers_per_leaf as usize);
    let leaves = switches.chunks_mut(topology.leaves() as usize / groups.len());
    leaves.zip(groups).map(|(leaves, servers)| Bay {
        topology,
        leaves,
        servers,
        spines: Vec::new(),
    })
}

struct Bay<'a> {
    topology: &'a Topology,
    leaves: &'a mut [Switch],
    servers: &'a mut [Server],
    /// Its ports of each spine, and the time of the first frame that they have been given.
    spines: Vec<(&'a mut [Port], Time)>,
}

impl Bay<'_> {
    fn move_from_switches(&mut self) -> usize {
        let Topology { nics, servers_per_leaf, .. } = *self.topology;
        let mut frames = 0;
        for leaf in self.leaves.iter_mut() {
            for port in &mut leaf.ports {
                match port.neighbour {
                    Neighbour::Host(rank) => {
                        let server = &mut self.servers[(rank / nics % servers_per_leaf) as usize];
                        let inbound = &mut server.hosts[(rank % nics) as usize].from_leaf;
                        frames += hand_over(&mut port.outbound, inbound, &mut server.wake);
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
        for host in self.servers.iter_mut().flat_map(|server| &mut server.hosts) {
            let (leaf, port) = self.topology.attachment(host.rank);
            let leaf = &mut self.leaves[leaf as usize % self.leaves.len()];
            hand_over(&mut host.to_leaf, &mut leaf.ports[port as usize].inbound, &mut leaf.wake);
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
