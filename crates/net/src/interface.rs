//! Which of the machine's interfaces a rank uses in direct mode.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::Path;

use graywire_os::Error;
use graywire_os::error::During;
use graywire_settings::Settings;
use graywire_store::Address;
use graywire_wire::MAX_RANKS;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::{InterfaceFlags, if_nametoindex};
use nix::sys::socket::SockaddrStorage;

/// A rank that is given more opens only one.
pub const MOST_INTERFACES: usize = 64;

/// One address of one interface.
#[derive(Clone, Debug)]
pub struct Interface {
    pub name: String,
    pub address: IpAddr,
    pub prefix_bits: u32,
    pub has_carrier: bool,
    /// Whether IPv6 was chosen only for want of IPv4, which a peer has on the same rail.
    pub awaits_ipv4: bool,
}

/// One interface that could be a rail, now or once it is mended.
#[derive(Clone, Debug)]
pub struct Candidate {
    pub name: String,
    pub has_address: bool,
    pub has_carrier: bool,
    /// Whether it is a device, and no bridge or tunnel.
    pub is_hardware: bool,
}

/// In the order of their names. One with no address must have been set up, and be no part of a bond.
pub fn candidates() -> Vec<Candidate> {
    let (addressed, entries) = (all(), getifaddrs().into_iter().flatten());
    let flags = BTreeMap::from_iter(entries.map(|it| (it.interface_name, it.flags)));
    let describe = |(name, flags): (String, InterfaceFlags)| {
        let has_address = addressed.iter().any(|it| it.name == name);
        let is_ready =
            flags.contains(InterfaceFlags::IFF_UP) && !flags.contains(InterfaceFlags::IFF_SLAVE);
        (has_address || is_ready).then(|| Candidate {
            has_address,
            has_carrier: flags.contains(InterfaceFlags::IFF_RUNNING),
            is_hardware: Path::new("/sys/class/net").join(&name).join("device").exists(),
            name,
        })
    };
    flags.into_iter().filter_map(describe).collect()
}

/// All the addresses that can be bound without a scope, IPv4 first.
pub fn all() -> Vec<Interface> {
    let ip = |address: SockaddrStorage| {
        let v4 = address.as_sockaddr_in().map(|v4| IpAddr::from(v4.ip()));
        v4.or(address.as_sockaddr_in6().map(|v6| v6.ip().into()))
    };
    let described = getifaddrs().into_iter().flatten().filter_map(|entry| {
        let address = ip(entry.address?)?;
        let is_scoped = matches!(address, IpAddr::V6(v6) if v6.is_unicast_link_local());
        (!is_scoped).then_some(Interface {
            address,
            prefix_bits: bits(ip(entry.netmask?)?).count_ones(),
            has_carrier: entry.flags.contains(InterfaceFlags::IFF_RUNNING),
            name: entry.interface_name,
            awaits_ipv4: false,
        })
    });
    let mut interfaces: Vec<_> = described.collect();
    interfaces.sort_by_key(|interface| interface.address.is_ipv6());
    interfaces
}

/// The interfaces in the settings' list, or else the one that leads to the master, and the index of this
/// rank's turn among them.
///
/// An interface may lack an address, as many lose theirs with their carrier, or have vanished with its driver. It is
/// a dead rail, which keeps its place and has the unspecified address. One at least must have an address.
pub fn choose_with_dead(settings: &Settings) -> Result<(Vec<Interface>, usize), Error> {
    // To list a machine's interfaces is slow, and waits for a lock that all its ranks share.
    let here = all();
    let find = |name: &str| find(&here, name);
    let (names, turn) = list(settings, &here)?;
    let first = find(&names[turn])?.address;
    let ipv4 = names.iter().filter_map(|it| Some(find(it).ok()?.address)).find(IpAddr::is_ipv4);
    let address = unspecified(ipv4.unwrap_or(first));
    let dead =
        |name| Interface { name, address, prefix_bits: 0, has_carrier: false, awaits_ipv4: false };
    Ok((names.into_iter().map(|name| find(&name).unwrap_or_else(|_| dead(name))).collect(), turn))
}

/// Learns from a peer's `nics` which family each rail has: IPv4 if anybody's is, and otherwise IPv6. One of these
/// `interfaces` that was chosen by its name, and lacks that family, moves to it when it can.
pub fn follow_peer(interfaces: &mut [Interface], settings: &Settings, nics: &[SocketAddr]) {
    for (own, far) in interfaces.iter_mut().zip(nics.iter().map(SocketAddr::ip)) {
        if !far.is_unspecified() && !own.awaits_ipv4 && settings.interfaces.contains(&own.name) {
            own.awaits_ipv4 = far.is_ipv4();
            if own.address.is_unspecified() {
                own.address = unspecified(far);
            }
        }
    }
}

pub fn unspecified(like: IpAddr) -> IpAddr {
    if like.is_ipv4() { [0; 4].into() } else { [0_u16; 8].into() }
}

fn list(settings: &Settings, here: &[Interface]) -> Result<(Vec<String>, usize), Error> {
    let mut names = settings.interfaces.clone();
    if names.is_empty() {
        names.push(route_to_job(settings)?.to_string());
    }
    let turn = settings.local_rank.unwrap_or(settings.rank) as usize % names.len();
    // The turn passes to the next that has an address.
    let mut turns = (turn..names.len()).chain(0..turn);
    let turn = turns.find(|&it| find(here, &names[it]).is_ok()).unwrap_or(turn);
    let (own, mut seen) = (names[turn].clone(), BTreeSet::new());
    // Frames can address only so many endpoints. In a larger job each rank opens one, and its peers relay.
    let opens_all = names.len() <= MOST_INTERFACES
        && names.len() * (settings.size as usize) < MAX_RANKS as usize;
    names.retain(|name| (opens_all || *name == own) && seen.insert(name.clone()));
    let turn = names.iter().position(|name| *name == own).unwrap_or(0);
    Ok((names, turn))
}

/// All the interfaces in the settings' list.
pub fn rails(settings: &Settings) -> Vec<Interface> {
    let here = all();
    settings.interfaces.iter().filter_map(|name| find(&here, name).ok()).collect()
}

fn find(here: &[Interface], wanted: &str) -> Result<Interface, Error> {
    let address = wanted.parse::<IpAddr>().ok();
    let found = here.iter().find_map(|interface| match address {
        // All of 127/8 is the loopback's, though it lists one address.
        Some(address) if address.is_loopback() && interface.is_near(address) => {
            Some(Interface { address, ..interface.clone() })
        }
        _ => (interface.name == wanted || Some(interface.address) == address)
            .then(|| interface.clone()),
    });
    found.ok_or_else(|| Error::Settings(format!("no interface with an address is called {wanted}")))
}

/// The first address of `host`, IPv4 if it has one.
pub fn resolve(host: impl ToSocketAddrs + std::fmt::Debug) -> Result<SocketAddr, Error> {
    let addresses = host.to_socket_addrs().during(&format!("looking up {host:?}"))?;
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| Error::Start(format!("{host:?} has no address")))
}

/// The address from which this machine reaches the master or, if none was named, the store.
fn route_to_job(settings: &Settings) -> Result<IpAddr, Error> {
    let mut target = resolve((settings.master.as_str(), 1))?;
    if let Some(store) = settings.store.as_ref().filter(|_| target.ip().is_loopback()) {
        let first = |mut it: Address| resolve(it.servers_mut().first()?.as_str()).ok();
        target = store.parse().ok().and_then(first).unwrap_or(target);
    }
    if target.ip().is_loopback() {
        return Ok(target.ip());
    }
    source_for(target).during(&format!("finding a route to {}", target.ip()))
}

/// Connecting a UDP socket consults the routing table, and sends nothing.
fn source_for(target: SocketAddr) -> std::io::Result<IpAddr> {
    let probe = UdpSocket::bind((unspecified(target.ip()), 0))?;
    probe.connect(target)?;
    Ok(probe.local_addr()?.ip())
}

impl Interface {
    /// Whether the machine has it now. If not, it has vanished, or its name is mistyped.
    pub fn exists(&self) -> bool {
        if_nametoindex(self.name.as_str()).is_ok()
    }

    /// If its address is none of those `here`, what it has now in its place. Or the address of IPv4 that it awaited.
    pub fn renumbered<'a>(&self, here: &'a [Self]) -> Option<&'a Self> {
        let is_kept =
            self.address.is_loopback() || here.iter().any(|it| it.address == self.address);
        let is_alike =
            |it: &&Self| it.name == self.name && it.address.is_ipv4() == self.address.is_ipv4();
        let is_awaited = |it: &&Self| {
            it.name == self.name && matches!(it.address, IpAddr::V4(it) if !it.is_link_local())
        };
        let awaited =
            here.iter().find(is_awaited).filter(|_| self.awaits_ipv4 && self.address.is_ipv6());
        awaited.or_else(|| here.iter().find(is_alike).filter(|_| !is_kept))
    }

    /// Whether `other` is on this interface's subnet, or the routing table chooses this interface for it.
    pub fn leads_to(&self, other: SocketAddr) -> bool {
        self.is_near(other.ip()) || source_for(other).is_ok_and(|it| it == self.address)
    }

    /// Whether `other` is on this interface's subnet.
    pub fn is_near(&self, other: IpAddr) -> bool {
        same_subnet(self.address, other, self.prefix_bits)
    }
}

pub fn same_subnet(a: IpAddr, b: IpAddr, prefix_bits: u32) -> bool {
    a.is_ipv4() == b.is_ipv4() && (bits(a) ^ bits(b)).leading_zeros() >= prefix_bits
}

/// An address's bits, from the top of the word.
fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(v4) => u128::from(v4.to_bits()) << 96,
        IpAddr::V6(v6) => v6.to_bits(),
    }
}
