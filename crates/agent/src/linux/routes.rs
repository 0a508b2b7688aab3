//! The routes that a routing daemon has put in the kernel, and the operational state of a port.

use std::io;
use std::net::IpAddr;

use netlink_packet_core::{
    NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{LinkAttribute, LinkMessage, State};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage, RouteProtocol};
use netlink_sys::Socket;

/// A table, a prefix's address unless it is the default, and the prefix's length.
pub type Destination = (u32, Option<IpAddr>, u8);

#[derive(Clone, Debug)]
pub struct Route {
    pub destination: Destination,
    /// The interface of each next hop.
    pub ports: Vec<u32>,
}

/// All that were learnt by BGP, OSPF or IS-IS. The kernel spells out their next-hop groups.
pub fn learnt() -> io::Result<Vec<Route>> {
    let mut routes = Vec::new();
    ask(RouteNetlinkMessage::GetRoute(RouteMessage::default()), NLM_F_DUMP, |answer| {
        if let RouteNetlinkMessage::NewRoute(message) = answer {
            routes.extend(route(message));
        }
    })?;
    Ok(routes)
}

/// Puts a port in RFC 2863's state of `testing`, or back to `up`. It carries frames in both. A port
/// with no carrier stays as it is.
pub fn set_testing(index: u32, is_testing: bool) -> io::Result<()> {
    let mut link = LinkMessage::default();
    link.header.index = index;
    let state = if is_testing { State::Testing } else { State::Up };
    link.attributes.push(LinkAttribute::OperState(state));
    ask(RouteNetlinkMessage::SetLink(link), NLM_F_ACK, drop)
}

fn route(RouteMessage { header, attributes, .. }: RouteMessage) -> Option<Route> {
    let (mut table, mut address, mut ports) = (header.table.into(), None, Vec::new());
    for attribute in attributes {
        match attribute {
            RouteAttribute::Table(it) => table = it,
            RouteAttribute::Destination(RouteAddress::Inet(it)) => address = Some(it.into()),
            RouteAttribute::Destination(RouteAddress::Inet6(it)) => address = Some(it.into()),
            RouteAttribute::Oif(index) => ports.push(index),
            RouteAttribute::MultiPath(hops) => {
                ports.extend(hops.iter().map(|it| it.interface_index));
            }
            _ => {}
        }
    }
    ports.sort_unstable();
    ports.dedup();
    let destination = (table, address, header.destination_prefix_length);
    matches!(header.protocol, RouteProtocol::Bgp | RouteProtocol::Ospf | RouteProtocol::Isis)
        .then_some(Route { destination, ports })
}

fn ask(
    request: RouteNetlinkMessage,
    flags: u16,
    mut each_answer: impl FnMut(RouteNetlinkMessage),
) -> io::Result<()> {
    let mut request = NetlinkMessage::new(NetlinkHeader::default(), request.into());
    request.header.flags = NLM_F_REQUEST | flags;
    request.finalize();
    let mut bytes = vec![0; request.buffer_len()];
    request.serialize(&mut bytes);
    let socket = Socket::new(netlink_sys::protocols::NETLINK_ROUTE)?;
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
