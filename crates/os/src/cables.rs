//! Which interfaces are one cable, as a NIC and its VLANs or macvlans are.
//!
//! To read these tables may wait for a lock that every change to any of the machine's interfaces takes.

use std::collections::BTreeMap;
use std::net::IpAddr;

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
}

/// Each interface's cable, by its name.
pub fn all() -> BTreeMap<String, Cable> {
    let links = links();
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

/// Each further address for which an interface takes frames, with that interface's name. A macvlan's
/// is among them, whichever namespace it is in.
pub fn lent() -> Vec<Cable> {
    let (links, mut request) = (links(), [0; NEIGHBOUR_HEADER_BYTES]);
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

fn links() -> BTreeMap<u32, Link> {
    let read = |body: Vec<u8>| {
        let (header, attributes) = body.split_at_checked(LINK_HEADER_BYTES)?;
        let (index, find) = (word(&header[4..])?, |kind| attribute(attributes, kind));
        let kind = find(libc::IFLA_LINKINFO).and_then(|it| attribute(&it, libc::IFLA_INFO_KIND));
        let is_stacked = kind.and_then(text).is_some_and(|it| !PAIRS.contains(&&it[..]));
        let [lower, namespace] =
            [libc::IFLA_LINK, libc::IFLA_LINK_NETNSID].map(|it| word(&find(it)?));
        let link = Link {
            name: text(find(libc::IFLA_IFNAME)?)?,
            address: find(libc::IFLA_ADDRESS).and_then(|it| it.try_into().ok()).unwrap_or_default(),
            lower: lower.filter(|&it| is_stacked && it != 0).map(|it| (it, namespace)),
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
