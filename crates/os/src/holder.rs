//! Asks the kernel which socket holds an abstract name. `/proc/net/unix` cannot be believed on that,
//! since anyone can add lines to it by a name that has newlines.

use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::unix::nlas::UnixDiagName;
use netlink_packet_sock_diag::unix::{ShowFlags, StateFlags, UnixRequest};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use nix::sys::socket::SockType;

/// The inode of the socket that a connection of this `kind` to `name` reaches, if the kernel tells.
pub fn inode(name: &str, kind: SockType) -> Option<u64> {
    // A connection that has been accepted bears its listener's name.
    let state_flags = match kind {
        SockType::Datagram => StateFlags::from_bits_retain(u32::MAX),
        _ => StateFlags::LISTEN,
    };
    let question =
        UnixRequest { state_flags, inode: 0, show_flags: ShowFlags::NAME, cookie: [0xff; 8] };
    let mut request = NetlinkMessage::from(SockDiagMessage::UnixRequest(question));
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    request.finalize();
    let (socket, mut bytes) = (Socket::new(NETLINK_SOCK_DIAG).ok()?, vec![0; request.buffer_len()]);
    request.serialize(&mut bytes);
    socket.send(&bytes, 0).ok()?;
    let wanted = UnixDiagName::Abstract(name.into());
    loop {
        let (packet, _) = socket.recv_from_full().ok()?;
        let mut rest = &packet[..];
        while !rest.is_empty() {
            let message = NetlinkMessage::deserialize(rest).ok()?;
            rest = rest.get(message.header.length as usize..)?;
            let NetlinkPayload::InnerMessage(SockDiagMessage::UnixResponse(it)) = message.payload
            else {
                return None;
            };
            if it.header.kind == kind as u8 && it.name() == Some(&wanted) {
                return Some(it.header.inode.into());
            }
        }
    }
}
