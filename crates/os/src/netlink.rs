//! Asks the kernel for one of its tables, or for one entry.

use netlink_packet_core::{
    NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NLMSG_DONE, NLMSG_ERROR, NetlinkBuffer, NlasIterator,
};
use netlink_sys::Socket;

const HEADER_BYTES: usize = 16;

/// The body of each message by which the kernel answers a request of this `kind` for a dump.
pub fn dump(protocol: isize, kind: u16, body: &[u8]) -> Option<Vec<Vec<u8>>> {
    request(protocol, kind, NLM_F_DUMP, body)
}

/// The body of the one message by which it answers any other request.
pub fn get(protocol: isize, kind: u16, body: &[u8]) -> Option<Vec<u8>> {
    request(protocol, kind, NLM_F_ACK, body)?.pop()
}

/// An attribute of a request. The length of its `value` must be a multiple of four.
pub fn encode(kind: u16, value: &[u8]) -> Vec<u8> {
    [&(4 + value.len() as u16).to_ne_bytes(), &kind.to_ne_bytes(), value].concat()
}

fn request(protocol: isize, kind: u16, flags: u16, body: &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut request = NetlinkBuffer::new([&[0; HEADER_BYTES], body].concat());
    request.set_length((HEADER_BYTES + body.len()) as u32);
    request.set_message_type(kind);
    request.set_flags(NLM_F_REQUEST | flags);
    let (socket, mut bodies) = (Socket::new(protocol).ok()?, Vec::new());
    socket.send(&request.into_inner(), 0).ok()?;
    loop {
        let (packet, _) = socket.recv_from_full().ok()?;
        let mut rest = &packet[..];
        while !rest.is_empty() {
            let message = NetlinkBuffer::new_checked(rest).ok()?;
            match message.message_type() {
                NLMSG_DONE => return Some(bodies),
                // An error of 0 is an acknowledgement.
                NLMSG_ERROR => return message.payload().starts_with(&[0; 4]).then_some(bodies),
                _ => bodies.push(message.payload().to_vec()),
            }
            rest = rest.get((message.length() as usize).next_multiple_of(4)..).unwrap_or_default();
        }
    }
}

/// The value of the first of these `attributes` that is of this `kind`.
pub fn attribute(attributes: &[u8], kind: u16) -> Option<Vec<u8>> {
    let found = NlasIterator::new(attributes).map_while(Result::ok).find(|it| it.kind() == kind);
    found.map(|it| it.value().to_vec())
}
