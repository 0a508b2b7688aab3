//! Asks the kernel for one of its tables.

use netlink_packet_core::{
    NLM_F_DUMP, NLM_F_REQUEST, NLMSG_DONE, NLMSG_ERROR, NetlinkBuffer, NlasIterator,
};
use netlink_sys::Socket;

const HEADER_BYTES: usize = 16;

/// The body of each message by which the kernel answers a request of this `kind` for a dump.
pub fn dump(protocol: isize, kind: u16, body: &[u8]) -> Option<Vec<Vec<u8>>> {
    let mut request = NetlinkBuffer::new([&[0; HEADER_BYTES], body].concat());
    request.set_length((HEADER_BYTES + body.len()) as u32);
    request.set_message_type(kind);
    request.set_flags(NLM_F_REQUEST | NLM_F_DUMP);
    let (socket, mut bodies) = (Socket::new(protocol).ok()?, Vec::new());
    socket.send(&request.into_inner(), 0).ok()?;
    loop {
        let (packet, _) = socket.recv_from_full().ok()?;
        let mut rest = &packet[..];
        while !rest.is_empty() {
            let message = NetlinkBuffer::new_checked(rest).ok()?;
            match message.message_type() {
                NLMSG_DONE => return Some(bodies),
                NLMSG_ERROR => return None,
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
