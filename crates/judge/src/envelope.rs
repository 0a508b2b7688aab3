//! Which faults P3 speaks of, and what the links that remain can do at best.

use std::collections::BTreeSet;

use graywire_scenario::{Event, Kind, Link, Process, Scenario};
use graywire_sum::SumMode;

/// P3 speaks of links that lose at least this share of their frames.
const GRAY_LOSS: f64 = 0.005;

/// Whether `event` costs its links at least 0.5% of their full frames, and does nothing else.
pub(crate) fn is_gray(event: &Event, scenario: &Scenario) -> bool {
    let full = scenario.fabric.frame_bytes as u32;
    match event.kind {
        Kind::Loss {
            rate,
            min_bytes,
            max_bytes,
            ..
        } => {
            let overhead = graywire_wire::frame::MAX_OVERHEAD_BYTES as u32;
            rate >= GRAY_LOSS && min_bytes <= full && max_bytes >= full + overhead
        }
        Kind::Corrupt { rate } => rate >= GRAY_LOSS,
        Kind::Down => true,
        Kind::Kill | Kind::Pause => {
            let processes = event.processes(&scenario.fabric.topology);
            processes
                .iter()
                .all(|process| matches!(process, Process::Switch(_)))
        }
        _ => false,
    }
}

/// The best communication time without the `sick` links, over the best with them; `None` if a
/// server or a leaf has no clean link left.
///
/// A server must send its whole partial sum however little it owns, and all servers together must
/// move as many bytes as before. Exact partial sums are taken to be twice as wide as the result.
pub(crate) fn bound(scenario: &Scenario, sick: &BTreeSet<Link>) -> Option<f64> {
    let topology = scenario.fabric.topology;
    let mut clean_nics = vec![topology.nics; topology.servers as usize];
    let mut clean_uplinks = vec![topology.spines; topology.leaves() as usize];
    let mut clean_hosts: Vec<_> = (0..topology.leaves())
        .map(|leaf| topology.host_ports(leaf))
        .collect();
    for &link in sick {
        let (leaf, _) = link.leaf_port(&topology);
        match link {
            Link::Access(rank) => {
                clean_nics[(rank / topology.nics) as usize] -= 1;
                clean_hosts[leaf as usize] -= 1;
            }
            Link::Uplink { .. } => clean_uplinks[leaf as usize] -= 1,
        }
    }
    let (servers, nics) = (f64::from(topology.servers), f64::from(topology.nics));
    let width = if scenario.job.sum == SumMode::Exact {
        2.0
    } else {
        1.0
    };
    let weakest = f64::from(*clean_nics.iter().min()?) / nics;
    let owner = (width + 1.0) * (servers - 1.0) / servers;
    let alone = width / weakest / owner.max(width);
    let together = servers * nics / f64::from(clean_nics.iter().sum::<u32>());

    // Only what crosses between groups needs the spines: about one server's worth for each group.
    let groups = topology.servers.div_ceil(topology.servers_per_leaf);
    let crossing = |(&uplinks, &hosts): (&u32, &u32)| {
        let needed = f64::from(hosts) / f64::from(topology.servers_per_leaf)
            * scenario.fabric.nic_rate.0 as f64;
        let time = |uplinks: u32| {
            (needed / (f64::from(uplinks) * scenario.fabric.uplink_rate.0 as f64)).max(1.0)
        };
        time(uplinks) / time(topology.spines)
    };
    let leaves = clean_uplinks
        .iter()
        .zip(&clean_hosts)
        .filter(|_| groups > 1);
    Some(leaves.map(crossing).fold(alone.max(together), f64::max)).filter(|ratio| ratio.is_finite())
}
