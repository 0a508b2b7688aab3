//! What the links that remain can do at best.

use std::collections::BTreeMap;

use graywire_scenario::{Link, Scenario};
use graywire_sum::{Op, Reduction};
use graywire_wire::Topology;

/// The share of its rate that each impaired link has left: 0 if it is lost. The others are whole.
pub(crate) type Capacities = BTreeMap<Link, f64>;

/// Whether traffic can leave `link` for another: one of the same server, an uplink of the same leaf, or failing
/// that, other leaves.
pub(crate) fn has_detour(scenario: &Scenario, capacities: &Capacities, link: Link) -> bool {
    let topology = scenario.fabric.topology;
    let is_usable = |link| capacities.get(&link) != Some(&0.0);
    match link {
        Link::Access(rank) => {
            let first = rank - rank % topology.nics;
            (first..first + topology.nics).map(Link::Access).any(is_usable)
        }
        Link::Uplink { leaf, .. } => {
            (0..topology.spines).map(|spine| Link::Uplink { leaf, spine }).any(is_usable)
                || topology.servers > topology.servers_per_leaf
                    && bound(scenario, capacities).is_some()
        }
    }
}

/// Whether `leaf` has no clean uplink, or none to a spine by which another leaf of its rail can be reached.
pub(crate) fn is_stranded(topology: &Topology, leaf: u32, is_clean: impl Fn(Link) -> bool) -> bool {
    let rail = |leaf| topology.rank_at(leaf, 0) % topology.nics;
    let are_joined = |leaves: [u32; 2]| {
        let joins = |spine| leaves.iter().all(|&leaf| is_clean(Link::Uplink { leaf, spine }));
        (0..topology.spines).any(joins)
    };
    let mut peers = (0..topology.leaves()).filter(|&it| rail(it) == rail(leaf));
    !are_joined([leaf; 2]) || peers.any(|peer| are_joined([peer; 2]) && !are_joined([leaf, peer]))
}

/// The best communication time on links of these `capacities`, over the best on whole ones; `None` if
/// a server has no way left to the others.
///
/// A server must send its whole partial sum however little it owns, and all servers together must
/// move as many bytes as before.
pub(crate) fn bound(scenario: &Scenario, capacities: &Capacities) -> Option<f64> {
    let (fabric, topology) = (&scenario.fabric, scenario.fabric.topology);
    let capacity = |link| capacities.get(&link).copied().unwrap_or(1.0);
    let uplinks_of =
        |leaf| (0..topology.spines).map(|spine| capacity(Link::Uplink { leaf, spine })).sum();
    let uplinks: Vec<f64> = (0..topology.leaves()).map(uplinks_of).collect();
    let needs_spines = topology.servers > topology.servers_per_leaf;
    let mut server_nics = vec![0.0; topology.servers as usize];
    let mut leaf_nics = vec![0.0; uplinks.len()];
    for rank in 0..topology.ranks() {
        let leaf = topology.attachment(rank).0 as usize;
        if !needs_spines || uplinks[leaf] > 0.0 {
            server_nics[(rank / topology.nics) as usize] += capacity(Link::Access(rank));
            leaf_nics[leaf] += capacity(Link::Access(rank));
        }
    }
    let (servers, nics) = (f64::from(topology.servers), f64::from(topology.nics));
    let weakest = server_nics.iter().copied().fold(nics, f64::min) / nics;
    let width = width(scenario);
    let owner = (width + 1.0) * (servers - 1.0) / servers;
    let alone = width / weakest / owner.max(width);
    let together = servers * nics / server_nics.iter().sum::<f64>();

    // Only what crosses between groups needs the spines: about one server's worth for each group.
    let crossing = |(&uplinks, &nics): (&f64, &f64)| {
        let needed = nics / f64::from(topology.servers_per_leaf) * fabric.nic_rate.0 as f64;
        let time = |uplinks: f64| (needed / (uplinks * fabric.uplink_rate.0 as f64)).max(1.0);
        time(uplinks) / time(topology.spines.into())
    };
    let leaves = uplinks.iter().zip(&leaf_nics).filter(|&(_, &nics)| needs_spines && nics > 0.0);
    Some(leaves.map(crossing).fold(alone.max(together), f64::max)).filter(|ratio| ratio.is_finite())
}

/// The size of a server's partial sums over that of the results, for this job's types and mode.
fn width(scenario: &Scenario) -> f64 {
    let (job, topology) = (&scenario.job, scenario.fabric.topology);
    let percent_bytes = job.tensors().map(|tensor| {
        let reduction =
            Reduction { dtype: tensor.dtype, op: Op::Sum, mode: job.sum, ranks: topology.ranks() };
        f64::from(reduction.partial_percent(topology.nics)) * tensor.bytes() as f64
    });
    (percent_bytes.sum::<f64>() / 100.0 / job.step_bytes() as f64).max(1.0)
}
