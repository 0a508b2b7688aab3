//! Which faults P3 speaks of, and what the links that remain can do at best.

use std::collections::BTreeSet;

use graywire_scenario::{Effect, Event, Kind, Link, Process, Scenario};
use graywire_sum::{Op, Reduction, SumMode};

/// P3 speaks of links that lose at least this share of their frames.
const GRAY_LOSS: f64 = 0.005;

/// P3's limit on the settled communication ratio.
pub(crate) const RATIO_LIMIT: f64 = 1.15;

/// Whether `event` costs its links at least 0.5% of their full frames, and does nothing else.
pub(crate) fn is_gray(event: &Event, scenario: &Scenario) -> bool {
    let full = scenario.fabric.frame_bytes as u32;
    match event.kind {
        Kind::Wire(Effect::Loss { rate, min_bytes, max_bytes, .. }) => {
            let overhead = graywire_wire::frame::MAX_OVERHEAD_BYTES as u32;
            rate >= GRAY_LOSS && min_bytes <= full && max_bytes >= full + overhead
        }
        Kind::Wire(Effect::Corrupt { rate }) => rate >= GRAY_LOSS,
        Kind::Wire(Effect::Down) => true,
        Kind::Kill | Kind::Pause => {
            let processes = event.processes(&scenario.fabric.topology);
            processes.iter().all(|process| matches!(process, Process::Switch(_)))
        }
        _ => false,
    }
}

/// The best communication time without the `sick` links, over the best with them; `None` if a
/// server or a leaf has no clean link left.
///
/// A server must send its whole partial sum however little it owns, and all servers together must
/// move as many bytes as before.
pub(crate) fn bound(scenario: &Scenario, sick: &BTreeSet<Link>) -> Option<f64> {
    least_ratio(scenario, sick, usual_width(scenario))
}

/// The most that the ratio may be. It is P3's own limit wherever the links left could meet that even
/// with exact sums twice as wide as their results. Outside that envelope, it is the same margin over
/// what it costs to spread the weakest server's load on the links that it has left.
pub(crate) fn limit(scenario: &Scenario, sick: &BTreeSet<Link>) -> Option<f64> {
    let is_exact = scenario.job.sum == SumMode::Exact;
    match least_ratio(scenario, sick, if is_exact { 2.0 } else { 1.0 })? {
        ..=RATIO_LIMIT => Some(RATIO_LIMIT),
        // However wide its sums, a server is slowed by no more than the share that it has lost.
        _ => Some(RATIO_LIMIT * least_ratio(scenario, sick, f64::from(u16::MAX))?),
    }
}

/// The size of a server's partial sums over that of the results.
fn usual_width(scenario: &Scenario) -> f64 {
    let (job, topology) = (&scenario.job, scenario.fabric.topology);
    let percent_bytes = job.tensors().map(|tensor| {
        let reduction =
            Reduction { dtype: tensor.dtype, op: Op::Sum, mode: job.sum, ranks: topology.ranks() };
        f64::from(reduction.partial_percent(topology.nics)) * tensor.bytes() as f64
    });
    (percent_bytes.sum::<f64>() / 100.0 / job.step_bytes() as f64).max(1.0)
}

fn least_ratio(scenario: &Scenario, sick: &BTreeSet<Link>, width: f64) -> Option<f64> {
    let topology = scenario.fabric.topology;
    let mut clean_nics = vec![topology.nics; topology.servers as usize];
    let mut clean_uplinks = vec![topology.spines; topology.leaves() as usize];
    let mut clean_hosts: Vec<_> =
        (0..topology.leaves()).map(|leaf| topology.host_ports(leaf)).collect();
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
    let leaves = clean_uplinks.iter().zip(&clean_hosts).filter(|_| groups > 1);
    Some(leaves.map(crossing).fold(alone.max(together), f64::max)).filter(|ratio| ratio.is_finite())
}
