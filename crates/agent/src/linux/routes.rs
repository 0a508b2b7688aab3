//! The routes that a routing daemon has put in the kernel, the agent's detours from them, and the
//! operational state of a port.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv6Addr};

use netlink_packet_core::{
    NLM_F_ACK, NLM_F_CREATE, NLM_F_DUMP, NLM_F_REPLACE, NLM_F_REQUEST, NetlinkHeader,
    NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::link::{LinkAttribute, LinkMessage, State};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteHeader, RouteMessage, RouteNextHopFlags, RouteProtocol,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use netlink_sys::Socket;

/// FRR's routes have 20, and BIRD's 32.
pub const DETOUR_METRIC: u32 = 19;
/// FRR passes over a route that seems to be its own. It would withdraw its own in favour of any other.
const DETOUR_PROTOCOL: RouteProtocol = RouteProtocol::Zebra;

/// The most changes in one call. A socket's default buffers hold them, and a refusal of each.
const BATCH: usize = 64;
const BATCH_BYTES: usize = 32 << 10;

/// A table, a prefix's address unless it is IPv4's default, and the prefix's length.
pub type Destination = (u32, Option<IpAddr>, u8);

#[derive(Clone, Debug)]
pub struct Route {
    pub destination: Destination,
    /// The interface of each next hop.
    pub ports: Vec<u32>,
}

/// The kernel's routes at one moment.
#[derive(Default)]
pub struct Table {
    /// All that were learnt by BGP, OSPF or IS-IS. The kernel spells out their next-hop groups.
    pub learnt: Vec<Route>,
    /// Each of those, as the kernel gave it.
    messages: Vec<RouteMessage>,
    detours: BTreeMap<Destination, (Vec<u32>, RouteMessage)>,
    /// Destinations with another route that a detour would replace, or would not be preferred to.
    preferred: BTreeSet<Destination>,
}

impl Table {
    pub fn read() -> io::Result<Self> {
        let (mut table, all) = (Self::default(), RouteMessage::default());
        ask(&open()?, RouteNetlinkMessage::GetRoute(all), NLM_F_DUMP, |answer| {
            if let RouteNetlinkMessage::NewRoute(message) = answer {
                table.add(message);
            }
        })?;
        Ok(table)
    }

    fn add(&mut self, message: RouteMessage) {
        let (route, metric) = parse(&message);
        let protocol = message.header.protocol;
        if (protocol, metric) == (DETOUR_PROTOCOL, DETOUR_METRIC) {
            self.detours.insert(route.destination, (route.ports, message));
            return;
        }
        if metric <= DETOUR_METRIC {
            self.preferred.insert(route.destination);
        }
        if matches!(protocol, RouteProtocol::Bgp | RouteProtocol::Ospf | RouteProtocol::Isis) {
            self.learnt.push(route);
            self.messages.push(message);
        }
    }

    /// Leaves the kernel with a detour by the ports that are `wanted` for each route that was
    /// learnt, and with no other. One that is refused does not keep it from trying the rest.
    pub fn set_detours(&self, wanted: &[Option<Vec<u32>>]) -> io::Result<()> {
        let (mut kept, mut changes) = (BTreeSet::new(), Vec::new());
        for ((route, message), ports) in self.learnt.iter().zip(&self.messages).zip(wanted) {
            let destination = route.destination;
            let Some(ports) = ports.as_ref().filter(|_| !self.preferred.contains(&destination))
            else {
                continue;
            };
            let is_there = self.detours.get(&destination).is_some_and(|(now, _)| now == ports);
            if kept.insert(destination) && !is_there {
                changes.push((destination, message, ports));
            }
        }
        let (socket, mut result) = (open()?, Ok(()));
        let additions = changes.iter().map(|it| RouteNetlinkMessage::NewRoute(detour(it.1, it.2)));
        for (at, error) in tell_all(&socket, additions, NLM_F_CREATE | NLM_F_REPLACE)? {
            kept.remove(&changes[at].0);
            result = Err(error);
        }
        let stale = self.detours.iter().filter(|(it, _)| !kept.contains(it));
        let removals = stale.map(|(_, (_, it))| RouteNetlinkMessage::DelRoute(detour(it, &[])));
        let mut refusals = tell_all(&socket, removals, 0)?.into_iter().map(|(_, error)| error);
        refusals.find(|it| it.raw_os_error() != Some(libc::ESRCH)).map_or(result, Err)
    }
}

/// A copy of `route` with only its next hops by `ports`. With none, it names the detour to delete.
fn detour(route: &RouteMessage, ports: &[u32]) -> RouteMessage {
    let mut copy = RouteMessage::default();
    copy.header =
        RouteHeader { protocol: DETOUR_PROTOCOL, flags: Default::default(), ..route.header };
    copy.attributes.push(RouteAttribute::Priority(DETOUR_METRIC));
    for attribute in &route.attributes {
        match attribute {
            RouteAttribute::MultiPath(hops) if !ports.is_empty() => {
                let hops = hops.iter().filter(|it| ports.contains(&it.interface_index));
                let mut hops = Vec::from_iter(hops.cloned());
                hops.iter_mut().for_each(|it| it.flags &= RouteNextHopFlags::Onlink);
                copy.attributes.push(RouteAttribute::MultiPath(hops));
            }
            RouteAttribute::Table(_)
            | RouteAttribute::Destination(_)
            | RouteAttribute::Source(_)
            | RouteAttribute::PrefSource(_)
            | RouteAttribute::Metrics(_) => copy.attributes.push(attribute.clone()),
            _ => {}
        }
    }
    copy
}

/// Puts a port in RFC 2863's state of `testing`, or back to `up`. It carries frames in both. A port
/// with no carrier stays as it is.
pub fn set_testing(index: u32, is_testing: bool) -> io::Result<()> {
    let mut link = LinkMessage::default();
    link.header.index = index;
    let state = if is_testing { State::Testing } else { State::Up };
    link.attributes.push(LinkAttribute::OperState(state));
    ask(&open()?, RouteNetlinkMessage::SetLink(link), NLM_F_ACK, drop)
}

/// The route, and its metric.
fn parse(RouteMessage { header, attributes, .. }: &RouteMessage) -> (Route, u32) {
    let (mut table, mut metric, mut ports) = (header.table.into(), 0, Vec::new());
    let mut address =
        (header.address_family == AddressFamily::Inet6).then_some(Ipv6Addr::UNSPECIFIED.into());
    for attribute in attributes {
        match *attribute {
            RouteAttribute::Table(it) => table = it,
            RouteAttribute::Priority(it) => metric = it,
            RouteAttribute::Destination(RouteAddress::Inet(it)) => address = Some(it.into()),
            RouteAttribute::Destination(RouteAddress::Inet6(it)) => address = Some(it.into()),
            RouteAttribute::Oif(index) => ports.push(index),
            RouteAttribute::MultiPath(ref hops) => {
                ports.extend(hops.iter().map(|it| it.interface_index));
            }
            _ => {}
        }
    }
    ports.sort_unstable();
    ports.dedup();
    (Route { destination: (table, address, header.destination_prefix_length), ports }, metric)
}

fn open() -> io::Result<Socket> {
    Socket::new(netlink_sys::protocols::NETLINK_ROUTE)
}

fn append(bytes: &mut Vec<u8>, request: RouteNetlinkMessage, flags: u16, number: usize) {
    let mut request = NetlinkMessage::new(NetlinkHeader::default(), request.into());
    (request.header.flags, request.header.sequence_number) = (NLM_F_REQUEST | flags, number as u32);
    request.finalize();
    let start = bytes.len();
    bytes.resize(start + request.buffer_len().next_multiple_of(4), 0);
    request.serialize(&mut bytes[start..]);
}

/// Makes many changes in few calls. Returns the place of each that was refused, and why.
fn tell_all(
    socket: &Socket,
    requests: impl Iterator<Item = RouteNetlinkMessage>,
    flags: u16,
) -> io::Result<Vec<(usize, io::Error)>> {
    let (mut requests, mut refusals) = (requests.enumerate().peekable(), Vec::new());
    socket.set_non_blocking(true)?;
    while requests.peek().is_some() {
        let mut bytes = Vec::new();
        for (number, request) in requests.by_ref().take(BATCH) {
            append(&mut bytes, request, flags, number);
            if bytes.len() >= BATCH_BYTES {
                break;
            }
        }
        // The kernel has queued its refusals by the time that this returns, and says nothing else.
        socket.send(&bytes, 0)?;
        loop {
            let packet = match socket.recv_from_full() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                received => received?.0,
            };
            let answer = NetlinkMessage::<RouteNetlinkMessage>::deserialize(&packet);
            let answer = answer.map_err(io::Error::other)?;
            if let NetlinkPayload::Error(it) = answer.payload {
                refusals.push((answer.header.sequence_number as usize, it.to_io()));
            }
        }
    }
    Ok(refusals)
}

fn ask(
    socket: &Socket,
    request: RouteNetlinkMessage,
    flags: u16,
    mut each_answer: impl FnMut(RouteNetlinkMessage),
) -> io::Result<()> {
    let mut bytes = Vec::new();
    append(&mut bytes, request, flags, 0);
    socket.send(&bytes, 0)?;
    loop {
        let (packet, _) = socket.recv_from_full()?;
        let mut rest = &packet[..];
        while !rest.is_empty() {
            let answer = NetlinkMessage::deserialize(rest).map_err(io::Error::other)?;
            let length = (answer.header.length as usize).next_multiple_of(4);
            rest = rest.get(length..).unwrap_or_default();
            match answer.payload {
                NetlinkPayload::InnerMessage(it) => each_answer(it),
                NetlinkPayload::Error(it) if it.code.is_some() => return Err(it.to_io()),
                NetlinkPayload::Error(_) | NetlinkPayload::Done(_) => return Ok(()),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn ip(lines: &str) {
        let script = format!("ip -batch - <<END\n{lines}\nEND");
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
    }

    #[test]
    fn a_detour_that_is_refused_spoils_no_other_of_its_batch_and_leaves_no_stale_one() {
        // The namespace is this thread's, and ends with it.
        if nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET).is_err() {
            return eprintln!("skipped: it needs root");
        }
        ip("link add name e0 type veth peer name e1\nlink set dev e0 up\nlink set dev e1 up");
        ip("address add 10.0.0.2/24 dev e0\naddress add 10.1.0.2/24 dev e1");
        let hops = "proto bgp metric 20 nexthop via 10.0.0.1 nexthop via 10.1.0.1";
        ip(&String::from_iter((0..200).map(|it| format!("route add 11.0.{it}.0/24 {hops}\n"))));
        let ports = Table::read().unwrap().learnt[0].ports.clone();
        let mut wanted = vec![Some(vec![ports[0]]); 200];
        Table::read().unwrap().set_detours(&wanted).unwrap();
        assert_eq!(Table::read().unwrap().detours.len(), 200);

        wanted.fill(Some(vec![ports[1]]));
        // No next hop has this port.
        wanted[130] = Some(vec![u32::MAX]);
        Table::read().unwrap().set_detours(&wanted).unwrap_err();
        let table = Table::read().unwrap();
        let detours = table.learnt.iter().map(|it| Some(&table.detours.get(&it.destination)?.0));
        wanted[130] = None;
        assert!(detours.eq(wanted.iter().map(Option::as_ref)));

        table.set_detours(&[]).unwrap();
        assert!(Table::read().unwrap().detours.is_empty());
        // Another has removed them first.
        table.set_detours(&[]).unwrap();
    }
}
