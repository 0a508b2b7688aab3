//! Reads and writes rtnetlink's messages about routes and next-hop objects.
//!
//! Attributes are copied as bytes, and only the few that choose a path are understood. So no
//! attribute of any route can keep the rest from being read.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::linux::netlink::{attribute, attributes, half, word};

/// FRR's routes have 20, and BIRD's 32.
pub const DETOUR_METRIC: u32 = 19;
pub const ROUTE_HEADER_BYTES: usize = 12;
pub const OBJECT_HEADER_BYTES: usize = 8;
const HOP_HEADER_BYTES: usize = 8;
/// FRR would withdraw its own route in favour of any other that it saw. It passes over `redirect`, in
/// notices and also in the table that it reads at its start.
pub const DETOUR_PROTOCOL: u8 = libc::RTPROT_REDIRECT;
/// `zebra`, which the detours of c39960d5 have.
pub const OLD_DETOUR_PROTOCOL: u8 = 11;
/// BGP, IS-IS and OSPF.
const LEARNT: [u8; 3] = [186, 187, 188];
const RTA_VIA: u16 = 18;
const RTA_ENCAP_TYPE: u16 = 21;
const RTA_ENCAP: u16 = 22;
const RTA_NH_ID: u16 = 30;
const NHA_ID: u16 = 1;
const NHA_GROUP: u16 = 2;
const NHA_OIF: u16 = 5;
const NHA_GATEWAY: u16 = 6;
const NHA_ENCAP_TYPE: u16 = 7;
const NHA_ENCAP: u16 = 8;
const RTNH_F_DEAD: u8 = 1;
const RTNH_F_ONLINK: u8 = 4;
const RTNH_F_LINKDOWN: u8 = 16;

/// A prefix in a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Destination {
    pub table: u32,
    pub address: IpAddr,
    pub length: u8,
}

/// The body of each next-hop object's message, by its ID.
pub type Objects = BTreeMap<u32, Vec<u8>>;

/// Who made a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Detour,
    /// What an agent of c39960d5 has left behind.
    OldDetour,
    /// By BGP, OSPF or IS-IS.
    Learnt,
    Other,
}

/// What a detour copies from its route, but for the destination. Many routes have the same.
#[derive(Debug, Default, PartialEq, Eq, Hash)]
pub struct Paths {
    /// The interface of each next hop that works, in order and once each.
    pub ports: Vec<u32>,
    /// Those next hops, as in `RTA_MULTIPATH`.
    hops: Vec<u8>,
    /// Other attributes.
    extras: Vec<u8>,
}

/// The head of a route's message.
pub struct Head {
    pub destination: Destination,
    pub metric: u32,
    pub origin: Origin,
}

/// Nothing, unless it is a route of IP that depends on the destination alone.
pub fn head(body: &[u8]) -> Option<Head> {
    let (header, rest) = body.split_first_chunk::<ROUTE_HEADER_BYTES>()?;
    let [family, length, source_length, tos, table, protocol, _, kind, ..] = *header;
    let is_cached = word(&header[8..])? & libc::RTM_F_CLONED != 0;
    let address = attribute(rest, libc::RTA_DST);
    let address = match i32::from(family) {
        _ if source_length != 0 || tos != 0 || is_cached => return None,
        libc::AF_INET => <[u8; 4]>::try_from(address.unwrap_or(&[0; 4])).ok()?.into(),
        libc::AF_INET6 => <[u8; 16]>::try_from(address.unwrap_or(&[0; 16])).ok()?.into(),
        _ => return None,
    };
    let table = attribute(rest, libc::RTA_TABLE).and_then(word).unwrap_or(table.into());
    let metric = attribute(rest, libc::RTA_PRIORITY).and_then(word).unwrap_or(0);
    let origin = match (protocol, metric) {
        (DETOUR_PROTOCOL, DETOUR_METRIC) => Origin::Detour,
        (OLD_DETOUR_PROTOCOL, DETOUR_METRIC) => Origin::OldDetour,
        _ if LEARNT.contains(&protocol) && kind == libc::RTN_UNICAST => Origin::Learnt,
        _ => Origin::Other,
    };
    Some(Head { destination: Destination { table, address, length }, metric, origin })
}

pub fn object_id(body: &[u8]) -> Option<u32> {
    word(attribute(body.get(OBJECT_HEADER_BYTES..)?, NHA_ID)?)
}

impl Paths {
    /// From a route's message. With `nexthop_compat_mode=0` that only names one of the `objects`.
    pub fn parse(body: &[u8], objects: &Objects) -> Option<Self> {
        let (header, rest) = body.split_first_chunk::<ROUTE_HEADER_BYTES>()?;
        let mut paths = Self::default();
        if let Some(all) = attribute(rest, libc::RTA_MULTIPATH) {
            hops(all).for_each(|(port, it)| paths.add(port, it[2], it[3], &it[HOP_HEADER_BYTES..]));
        } else if let Some(port) = attribute(rest, libc::RTA_OIF).and_then(word) {
            let own = select(rest, &[libc::RTA_GATEWAY, RTA_VIA, RTA_ENCAP_TYPE, RTA_ENCAP]);
            paths.add(port, word(&header[8..])? as u8, 0, &own);
        } else {
            let object = objects.get(&word(attribute(rest, RTA_NH_ID)?)?)?;
            match attribute(object.get(OBJECT_HEADER_BYTES..)?, NHA_GROUP) {
                Some(members) => members.chunks_exact(8).try_for_each(|it| {
                    paths.add_object(objects.get(&word(it)?)?, it[4], header[0])
                })?,
                None => paths.add_object(object, 0, header[0])?,
            }
        }
        paths.ports.sort_unstable();
        paths.ports.dedup();
        paths.extras = select(rest, &[libc::RTA_PREFSRC, libc::RTA_METRICS]);
        Some(paths)
    }

    fn add(&mut self, port: u32, flags: u8, weight: u8, attributes: &[u8]) {
        if flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN) == 0 {
            self.ports.push(port);
            self.hops.extend(((HOP_HEADER_BYTES + attributes.len()) as u16).to_ne_bytes());
            self.hops.extend([flags & RTNH_F_ONLINK, weight]);
            self.hops.extend(port.to_ne_bytes());
            self.hops.extend(attributes);
        }
    }

    fn add_object(&mut self, object: &[u8], weight: u8, route_family: u8) -> Option<()> {
        let (header, rest) = object.split_first_chunk::<OBJECT_HEADER_BYTES>()?;
        let mut own = Vec::new();
        for (kind, value) in attributes(rest) {
            match kind {
                NHA_GATEWAY if header[0] == route_family => put(&mut own, libc::RTA_GATEWAY, value),
                NHA_GATEWAY => {
                    let family = u16::from(header[0]).to_ne_bytes();
                    put(&mut own, RTA_VIA, &[&family, value].concat());
                }
                NHA_ENCAP_TYPE => put(&mut own, RTA_ENCAP_TYPE, value),
                NHA_ENCAP => put(&mut own, RTA_ENCAP, value),
                _ => {}
            }
        }
        self.add(word(attribute(rest, NHA_OIF)?)?, word(&header[4..])? as u8, weight, &own);
        Some(())
    }
}

/// The message for a detour by some of a route's ports. Without them, it names the one to delete.
pub fn detour(to: Destination, protocol: u8, by: Option<(&Paths, &[u32])>) -> Vec<u8> {
    let (family, address) = match to.address {
        IpAddr::V4(it) => (libc::AF_INET, it.octets().to_vec()),
        IpAddr::V6(it) => (libc::AF_INET6, it.octets().to_vec()),
    };
    let scope = if by.is_some() { libc::RT_SCOPE_UNIVERSE } else { libc::RT_SCOPE_NOWHERE };
    let mut body = vec![family as u8, to.length, 0, 0, 0, protocol, scope, libc::RTN_UNICAST];
    body.extend([0; 4]);
    put(&mut body, libc::RTA_DST, &address);
    put(&mut body, libc::RTA_TABLE, &to.table.to_ne_bytes());
    put(&mut body, libc::RTA_PRIORITY, &DETOUR_METRIC.to_ne_bytes());
    if let Some((paths, ports)) = by {
        let kept = hops(&paths.hops).filter(|(port, _)| ports.contains(port));
        put(&mut body, libc::RTA_MULTIPATH, &Vec::from_iter(kept.map(|it| it.1)).concat());
        body.extend(&paths.extras);
    }
    body
}

/// The port and the whole of each `rtnexthop`.
fn hops(mut rest: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let (hop, after) = rest.split_at_checked(half(rest)?.into())?;
        rest = after;
        Some((word(hop.get(4..)?)?, hop))
    })
}

fn select(all: &[u8], kinds: &[u16]) -> Vec<u8> {
    let mut some = Vec::new();
    attributes(all).filter(|it| kinds.contains(&it.0)).for_each(|it| put(&mut some, it.0, it.1));
    some
}

pub fn put(bytes: &mut Vec<u8>, kind: u16, value: &[u8]) {
    bytes.extend(((4 + value.len()) as u16).to_ne_bytes());
    bytes.extend(kind.to_ne_bytes());
    bytes.extend(value);
    bytes.resize(bytes.len().next_multiple_of(4), 0);
}

/// For the fuzzer: takes `body` for a route, and for every object that it may name.
pub fn exercise(body: &[u8]) {
    let objects =
        Objects::from_iter(object_id(body).into_iter().chain(0..2).map(|id| (id, body.into())));
    if let Some((head, paths)) = head(body).zip(Paths::parse(body, &objects)) {
        detour(head.destination, DETOUR_PROTOCOL, Some((&paths, &paths.ports)));
    }
}
