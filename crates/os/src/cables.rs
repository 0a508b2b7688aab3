//! Which interfaces are one cable, as a NIC and its VLANs or macvlans are.
//!
//! To read these tables may wait for a lock that every change to any of the machine's interfaces takes.

use std::cell::{LazyCell, OnceCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::path::Path;

use netlink_sys::protocols::NETLINK_ROUTE;

use crate::netlink::{attribute, dump, encode, get};

/// The sizes of `ifinfomsg` and `ndmsg`, which both have an interface's index in their second word.
const LINK_HEADER_BYTES: usize = 16;
const NEIGHBOUR_HEADER_BYTES: usize = 12;
/// The sizes of `rtmsg` and of `rtgenmsg`, and the attributes of a question about a namespace.
const ROUTE_HEADER_BYTES: usize = 12;
const NAMESPACE_HEADER_BYTES: usize = 4;
const NETNSA_NSID: u16 = 1;
const NETNSA_PID: u16 = 2;
/// For these kinds, the linked interface is the cable's other end.
const PAIRS: [&str; 2] = ["veth", "netkit"];
const ELSEWHERE: char = ':';
const DEVICES: &str = "/sys/class/net";

/// What an interface sends by.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cable {
    /// The name of the lowest interface under it, or a stand-in if that is in another namespace.
    pub name: String,
    /// The interface's own Ethernet address.
    pub address: [u8; 6],
}

impl Cable {
    /// Whether it belongs to another network namespace, as that of a container's macvlan does.
    pub fn is_borrowed(&self) -> bool {
        self.name.starts_with(ELSEWHERE)
    }
}

struct Link {
    name: String,
    address: [u8; 6],
    /// The index of the interface that it rests on, and the id of that one's namespace if it is another.
    lower: Option<(u32, Option<u32>)>,
    /// The same for the other end of a pair, if that is in another namespace.
    far_end: Option<(u32, u32)>,
}

/// Each interface's cable, by its name.
pub fn all() -> BTreeMap<String, Cable> {
    cables_of(&links())
}

fn cables_of(links: &BTreeMap<u32, Link>) -> BTreeMap<String, Cable> {
    let cable = |link: &Link| {
        let mut name = link.name.clone();
        let mut lower = link.lower;
        for _ in 0..links.len() {
            (name, lower) = match lower.map(|it| (it, links.get(&it.0))) {
                Some(((index, Some(namespace)), _)) => (stand_in(namespace, index), None),
                Some((_, Some(next))) => (next.name.clone(), next.lower),
                _ => break,
            };
        }
        (link.name.clone(), Cable { name, address: link.address })
    };
    links.values().map(cable).collect()
}

/// What this namespace can tell of the others that share its cables.
pub struct Sharing {
    cables: BTreeMap<String, Cable>,
    links: BTreeMap<u32, Link>,
    /// It takes the kernel's lock again, and is seldom needed.
    lent: OnceCell<Vec<Cable>>,
    /// For each veth that leads to another namespace, that one's id and the far end's [stand-in](stand_ins).
    far_ends: BTreeMap<String, (u32, String)>,
}

impl Sharing {
    /// As it is now.
    pub fn read() -> Self {
        let links = links();
        let far_end = |it: &Link| {
            let (index, namespace) = it.far_end?;
            Some((it.name.clone(), (namespace, stand_in(namespace, index))))
        };
        let far_ends = links.values().filter_map(far_end).collect();
        Self { cables: cables_of(&links), links, lent: OnceCell::new(), far_ends }
    }

    fn lent(&self) -> &[Cable] {
        self.lent.get_or_init(|| lent(&self.links))
    }

    /// The interfaces that another namespace's may rest on, by its Ethernet `address`. A macvlan's is
    /// lent, and a VLAN or an ipvlan has its parent's.
    pub fn lenders_to(&self, address: [u8; 6]) -> Vec<&str> {
        let lent = self.lent().iter().map(|it| (&it.name, it));
        let lenders = lent.chain(&self.cables).filter(|it| it.1.address == address);
        lenders.filter(|_| address != [0; 6]).map(|it| &it.0[..]).collect()
    }

    /// The interfaces that share a cable with another namespace's, which has this stand-in: those that
    /// rest on it. If it is a container's veth, this namespace may forward its frames by any other.
    pub fn ways_of(&self, stand_in: &str) -> Vec<&str> {
        let container = self.far_ends.values().find(|it| it.1 == stand_in).map(|it| it.0);
        let is_way = |(name, cable): &(&String, &Cable)| {
            let leads_to = self.far_ends.get(*name).map(|it| it.0);
            cable.name == stand_in || container.is_some() && leads_to != container
        };
        self.cables.iter().filter(is_way).map(|it| &it.0[..]).collect()
    }

    /// The interfaces whose cables may carry a job that cannot be seen from here. `visible` has a
    /// process of each other namespace that can be.
    pub fn shared_unseen(&self, visible: &[u32]) -> Vec<&str> {
        let seen = LazyCell::new(|| {
            let each = visible.iter().filter_map(|&it| stand_ins(it));
            BTreeSet::from_iter(each.flat_map(BTreeMap::into_values))
        });
        let is_foreign = |it: &&Cable| {
            let is_unicast = it.address[0] & 1 == 0;
            is_unicast && self.cables.values().all(|own| own.address != it.address)
        };
        // Whoever sees no other namespace at all is in a container itself, or is kept from others' processes.
        let lenders = if visible.is_empty() { self.lent() } else { &[] }.iter().filter(is_foreign);
        let lenders = lenders.filter_map(|it| Some(&self.cables.get(&it.name)?.name));
        let lenders = BTreeSet::from_iter(lenders);
        let is_shared = |cable: &Cable| match cable.is_borrowed() {
            true => !seen.contains(&cable.name),
            false => lenders.contains(&cable.name) || is_split(DEVICES.as_ref(), &cable.name),
        };
        self.cables.iter().filter(|it| is_shared(it.1)).map(|it| &it.0[..]).collect()
    }
}

/// Whether the NIC has virtual functions, or is one. Their frames never pass the others' kernel interfaces.
fn is_split(devices: &Path, interface: &str) -> bool {
    ["physfn", "virtfn0"].iter().any(|it| devices.join(interface).join("device").join(it).exists())
}

/// Each further address for which an interface takes frames, with that interface's name. A macvlan's
/// is among them, whichever namespace it is in.
fn lent(links: &BTreeMap<u32, Link>) -> Vec<Cable> {
    let mut request = [0; NEIGHBOUR_HEADER_BYTES];
    request[0] = libc::AF_BRIDGE as u8;
    let read = |body: Vec<u8>| {
        let (header, attributes) = body.split_at_checked(NEIGHBOUR_HEADER_BYTES)?;
        let address = attribute(attributes, libc::NDA_LLADDR)?.try_into().ok()?;
        let name = links.get(&word(&header[4..])?)?.name.clone();
        // The others are what a bridge has learnt.
        (header[10] & libc::NTF_SELF != 0).then_some(Cable { name, address })
    };
    let bodies = dump(NETLINK_ROUTE, libc::RTM_GETNEIGH, &request).unwrap_or_default();
    bodies.into_iter().filter_map(read).collect()
}

/// What [`all`] calls each interface of the namespace of the process `pid`, by its name there.
pub fn stand_ins(pid: u32) -> Option<BTreeMap<String, String>> {
    let request = [vec![0; NAMESPACE_HEADER_BYTES], encode(NETNSA_PID, &pid.to_ne_bytes())];
    let answer = get(NETLINK_ROUTE, libc::RTM_GETNSID, &request.concat())?;
    let namespace = word(&attribute(answer.get(NAMESPACE_HEADER_BYTES..)?, NETNSA_NSID)?)?;
    // It takes no rights to read this table, and an interface that is up is in some multicast group.
    let groups = std::fs::read_to_string(format!("/proc/{pid}/net/dev_mcast")).ok()?;
    let read = |line: &str| {
        let mut words = line.split_whitespace();
        let index = words.next()?.parse().ok()?;
        Some((words.next()?.into(), stand_in(namespace, index)))
    };
    Some(groups.lines().filter_map(read).collect())
}

fn stand_in(namespace: u32, index: u32) -> String {
    format!("{ELSEWHERE}{namespace}.{index}")
}

/// The interface by which the routing table sends `from` one of this machine's addresses `to` another's.
pub fn way_out(from: IpAddr, to: IpAddr) -> Option<String> {
    let octets = |address| match address {
        IpAddr::V4(it) => it.octets().to_vec(),
        IpAddr::V6(it) => it.octets().to_vec(),
    };
    let (family, bits) = if to.is_ipv4() { (libc::AF_INET, 32) } else { (libc::AF_INET6, 128) };
    let mut header = vec![0; ROUTE_HEADER_BYTES];
    header[..3].copy_from_slice(&[family as u8, bits, bits]);
    let request =
        [header, encode(libc::RTA_SRC, &octets(from)), encode(libc::RTA_DST, &octets(to))];
    let answer = get(NETLINK_ROUTE, libc::RTM_GETROUTE, &request.concat())?;
    let index = word(&attribute(answer.get(ROUTE_HEADER_BYTES..)?, libc::RTA_OIF)?)?;
    nix::net::if_::if_indextoname(index).ok()?.into_string().ok()
}

/// Whether the interface of this index has no route `from` its address `to` another, so that the kernel
/// would take that one for a neighbour.
pub fn lacks_route(from: IpAddr, to: Ipv4Addr, by: u32) -> bool {
    let IpAddr::V4(from) = from else { return false };
    let is_answered = |flags: u32| {
        let request = [
            vec![libc::AF_INET as u8, 32, 32, 0, 0, 0, 0, 0],
            flags.to_ne_bytes().into(),
            encode(libc::RTA_SRC, &from.octets()),
            encode(libc::RTA_DST, &to.octets()),
            encode(libc::RTA_OIF, &by.to_ne_bytes()),
        ];
        get(NETLINK_ROUTE, libc::RTM_GETROUTE, &request.concat()).is_some()
    };
    !is_answered(libc::RTM_F_FIB_MATCH) && is_answered(0)
}

fn links() -> BTreeMap<u32, Link> {
    let read = |body: Vec<u8>| {
        let (header, attributes) = body.split_at_checked(LINK_HEADER_BYTES)?;
        let (index, find) = (word(&header[4..])?, |kind| attribute(attributes, kind));
        let kind = find(libc::IFLA_LINKINFO).and_then(|it| attribute(&it, libc::IFLA_INFO_KIND));
        let is_pair = kind.and_then(text).map(|it| PAIRS.contains(&&it[..]));
        let [lower, namespace] =
            [libc::IFLA_LINK, libc::IFLA_LINK_NETNSID].map(|it| word(&find(it)?));
        let link = Link {
            name: text(find(libc::IFLA_IFNAME)?)?,
            address: find(libc::IFLA_ADDRESS).and_then(|it| it.try_into().ok()).unwrap_or_default(),
            lower: lower.filter(|&it| is_pair == Some(false) && it != 0).map(|it| (it, namespace)),
            far_end: lower.zip(namespace).filter(|_| is_pair == Some(true)),
        };
        Some((index, link))
    };
    let bodies = dump(NETLINK_ROUTE, libc::RTM_GETLINK, &[0; LINK_HEADER_BYTES]);
    bodies.into_iter().flatten().filter_map(read).collect()
}

fn word(bytes: &[u8]) -> Option<u32> {
    bytes.first_chunk().copied().map(u32::from_ne_bytes)
}

fn text(bytes: Vec<u8>) -> Option<String> {
    Some(std::ffi::CStr::from_bytes_until_nul(&bytes).ok()?.to_string_lossy().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nic_with_virtual_functions_is_split_and_so_is_each_of_those() {
        let devices = tempfile::tempdir().unwrap();
        for path in ["whole/device/driver", "parent/device/virtfn0", "child/device/physfn"] {
            std::fs::create_dir_all(devices.path().join(path)).unwrap();
        }
        let names = ["whole", "parent", "child", "missing"];
        assert_eq!(names.map(|it| is_split(devices.path(), it)), [false, true, true, false]);
    }
}
