//! Which NICs the plugin takes when `GRAYWIRE_INTERFACES` names none: those that NCCL itself would.
//!
//! Unlike NCCL it keeps a NIC that is down, so that the others keep their places and it can be taken
//! back. A machine also has idle bridges and unused ports, so the less a filter says of one, the more
//! it must look like a rail.

use std::path::Path;

use graywire::connections::{Candidate, pci};

/// A list in the form of `NCCL_IB_HCA` and `NCCL_SOCKET_IFNAME`.
struct Filter<'a> {
    is_excluded: bool,
    is_exact: bool,
    /// Each is a name or a prefix, and perhaps a port.
    entries: Vec<(&'a str, Option<&'a str>)>,
}

/// One port of an RDMA device.
pub struct RdmaPort {
    device: String,
    number: String,
    /// Its own interface, and any that are stacked on that.
    interfaces: Vec<String>,
}

impl<'a> Filter<'a> {
    fn new(text: &'a str) -> Self {
        let (is_excluded, text) = text.strip_prefix('^').map_or((false, text), |it| (true, it));
        let (is_exact, text) = text.strip_prefix('=').map_or((false, text), |it| (true, it));
        let entry = |text: &'a str| {
            let mut fields = text.trim().split(':');
            let name = fields.next().filter(|it| !it.is_empty())?;
            Some((name, fields.next().filter(|it| !it.is_empty())))
        };
        Self { is_excluded, is_exact, entries: text.split(',').filter_map(entry).collect() }
    }

    /// An interface has no `port`.
    fn admits(&self, name: &str, port: Option<&str>) -> bool {
        let is_listed = self.entries.iter().any(|&(listed, listed_port)| {
            (name == listed || !self.is_exact && name.starts_with(listed))
                && listed_port.zip(port).is_none_or(|(listed, port)| listed == port)
        });
        self.entries.is_empty() || is_listed != self.is_excluded
    }

    fn names_in_full(&self, name: &str) -> bool {
        self.entries.iter().any(|it| it.0 == name)
    }
}

/// The machine's, in the order of their places on the PCI bus, which is NCCL's order.
pub fn rdma_ports(classes: &Path) -> Vec<RdmaPort> {
    let folder = classes.join("infiniband");
    let mut devices = pci::list(&folder);
    devices.sort_by_cached_key(|it| {
        folder.join(it).join("device").canonicalize().ok()?.file_name().map(ToOwned::to_owned)
    });
    let ports_of = |device: String| {
        let folder = folder.join(&device);
        pci::list(&folder.join("ports")).into_iter().map(move |number| RdmaPort {
            interfaces: interfaces_of(&folder, &number),
            device: device.clone(),
            number,
        })
    };
    devices.into_iter().flat_map(ports_of).collect()
}

/// Under RoCE each GID names an interface. InfiniBand's do not, and its interfaces count ports from 0.
fn interfaces_of(device: &Path, port: &str) -> Vec<String> {
    let (gids, own) =
        (device.join(format!("ports/{port}/gid_attrs/ndevs")), device.join("device/net"));
    let by_gid = pci::list(&gids).into_iter().filter_map(|it| pci::read(&gids.join(it)));
    let number_of =
        |name: &String| pci::read(&own.join(name).join("dev_port"))?.parse::<u32>().ok();
    let is_its_own = |name: &String| number_of(name).is_some_and(|it| port.parse() == Ok(it + 1));
    by_gid.chain(pci::list(&own).into_iter().filter(is_its_own)).collect()
}

/// The interfaces of the RDMA ports that `NCCL_IB_HCA`, the `filter`, picks. None, unless one is up.
pub fn by_rdma(filter: &str, ports: &[RdmaPort], candidates: &[Candidate]) -> Vec<String> {
    let filter = Filter::new(filter);
    let candidate = |name: &String| candidates.iter().find(|it| it.name == *name);
    let rail = |port: &RdmaPort| {
        let addressed =
            port.interfaces.iter().find(|it| candidate(it).is_some_and(|it| it.has_address));
        addressed
            .or(port.interfaces.first().filter(|_| filter.names_in_full(&port.device)))
            .cloned()
    };
    let admitted = ports.iter().filter(|it| filter.admits(&it.device, Some(&it.number)));
    let rails = Vec::from_iter(admitted.filter_map(rail));
    if rails.iter().filter_map(candidate).any(is_up) { rails } else { Vec::new() }
}

/// Those that `NCCL_SOCKET_IFNAME` picks, in the order of their names, which must be that of the rails.
pub fn by_name(filter: Option<&str>, mut candidates: Vec<Candidate>) -> Vec<String> {
    candidates.sort_by(|a, b| a.name.cmp(&b.name));
    let is_given = filter.is_some();
    let matching = |filter: Filter<'_>| {
        let is_rail = |it: &&Candidate| match (it.has_address, it.has_carrier) {
            (true, true) => true,
            (true, false) => !filter.is_excluded || it.is_hardware,
            (false, false) => !filter.is_excluded && is_given,
            (false, true) => filter.names_in_full(&it.name),
        };
        let rails = candidates.iter().filter(|it| filter.admits(&it.name, None)).filter(is_rail);
        rails.clone().any(is_up).then(|| rails.map(|it| it.name.clone()).collect())
    };
    let filters = filter.map_or(vec!["ib", "^docker,lo,virbr", "docker", "lo"], |it| vec![it]);
    filters.into_iter().map(Filter::new).find_map(matching).unwrap_or_default()
}

fn is_up(candidate: &Candidate) -> bool {
    candidate.has_address && candidate.has_carrier
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::devices::tests::Sysfs;

    /// After a name, `!` says that it has no carrier, and `?` that it has no address.
    fn candidates(names: &str) -> Vec<Candidate> {
        let candidate = |it: &str| Candidate {
            name: it.trim_end_matches(['!', '?']).into(),
            has_address: !it.contains('?'),
            has_carrier: !it.contains('!'),
            is_hardware: it.starts_with("eth") || it.starts_with("ib"),
        };
        names.split(' ').map(candidate).collect()
    }

    fn choose(filter: Option<&str>, names: &str) -> String {
        by_name(filter, candidates(names)).join(" ")
    }

    #[test]
    fn a_nic_that_is_down_keeps_its_place() {
        assert_eq!(choose(Some("eth"), "eth0! eth1!? eth2 eth3?"), "eth0 eth1 eth2");
        assert_eq!(choose(Some("eth2,eth3"), "eth0! eth2 eth3?"), "eth2 eth3");
        assert_eq!(choose(None, "br0! eth0! eth1 eth2!? veth0?"), "eth0 eth1");
        assert_eq!(choose(None, "eth0 ib0! ib1 ib2!?"), "ib0 ib1");
        assert_eq!(choose(Some("eth"), "eth0! lo"), "");
    }

    #[test]
    fn chooses_interfaces_as_nccl_does() {
        assert_eq!(choose(None, "lo eth1 docker0 eth0"), "eth0 eth1");
        assert_eq!(choose(None, "lo eth0 ib0"), "ib0");
        assert_eq!(choose(None, "lo"), "lo");
        assert_eq!(choose(Some("eth1,ib"), "eth0 eth1 eth10 ib0"), "eth1 eth10 ib0");
        assert_eq!(choose(Some("=eth1"), "eth0 eth1 eth10"), "eth1");
        assert_eq!(choose(Some("^=eth1,lo"), "lo eth1 eth10"), "eth10");
        assert_eq!(choose(Some("x"), "lo"), "");
    }

    /// `mlx5_10` comes first on the bus. `mlx5_0` has a VLAN, and `mlx4_0` two ports of InfiniBand.
    fn choose_by_rdma(filter: &str, names: &str) -> String {
        let sysfs = Sysfs::new();
        for (device, bus) in [("mlx5_10", 1), ("mlx5_0", 2), ("mlx5_1", 3), ("mlx4_0", 4)] {
            sysfs.link(&format!("infiniband/{device}/device"), &format!("0000:0{bus}:00.0"));
        }
        for (device, gid, name) in
            [(10, 0, "eth10"), (0, 0, "eth0"), (0, 4, "vlan"), (1, 0, "eth1")]
        {
            sysfs.write(&format!("infiniband/mlx5_{device}/ports/1/gid_attrs/ndevs/{gid}"), name);
        }
        for port in 0..2 {
            sysfs.write(&format!("infiniband/mlx4_0/ports/{}/state", port + 1), "4: ACTIVE");
            sysfs.write(&format!("infiniband/mlx4_0/device/net/ib{port}/dev_port"), port);
        }
        by_rdma(filter, &rdma_ports(sysfs.classes()), &candidates(names)).join(" ")
    }

    #[test]
    fn chooses_rdma_ports_as_nccl_does() {
        for (filter, chosen) in [
            ("", "eth10 eth0 eth1 ib0 ib1"),
            ("mlx5", "eth10 eth0 eth1"),
            ("mlx5_1", "eth10 eth1"),
            ("=mlx5_1:1,mlx5_0::0:0", "eth0 eth1"),
            ("mlx5_0, mlx4_0:2,", "eth0 ib1"),
            ("^=mlx5_1,mlx4_0:1", "eth10 eth0 ib1"),
            ("bnxt", ""),
        ] {
            assert_eq!(
                choose_by_rdma(filter, "eth0 eth1 eth10 ib0 ib1 manage"),
                chosen,
                "{filter}"
            );
        }
    }

    #[test]
    fn a_port_that_is_down_is_a_rail_if_it_has_an_address_or_is_named_in_full() {
        assert_eq!(choose_by_rdma("mlx5", "eth0? vlan eth1! eth10!?"), "vlan eth1");
        assert_eq!(choose_by_rdma("=mlx5_0,mlx5_1,mlx5_10", "eth0 eth1!?"), "eth10 eth0 eth1");
        assert_eq!(choose_by_rdma("mlx4_0", "ib0? ib1? manage"), "");
    }
}
