//! Asks the kernel which socket holds an abstract name. `/proc/net/unix` cannot be believed on that,
//! since anyone can add lines to it by a name that has newlines.

use netlink_packet_core::{Emitable, Parseable};
use netlink_packet_sock_diag::SOCK_DIAG_BY_FAMILY;
use netlink_packet_sock_diag::unix::nlas::UnixDiagName;
use netlink_packet_sock_diag::unix::{ShowFlags, StateFlags, UnixRequest, UnixResponse};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use nix::sys::socket::SockType;

use crate::netlink;

/// The inode of the socket that a connection of this `kind` to `name` reaches, if the kernel tells.
pub fn inode(name: &str, kind: SockType) -> Option<u64> {
    // A connection that has been accepted bears its listener's name.
    let state_flags = match kind {
        SockType::Datagram => StateFlags::from_bits_retain(u32::MAX),
        _ => StateFlags::LISTEN,
    };
    let question =
        UnixRequest { state_flags, inode: 0, show_flags: ShowFlags::NAME, cookie: [0xff; 8] };
    let mut request = vec![0; question.buffer_len()];
    question.emit(&mut request);
    let wanted = UnixDiagName::Abstract(name.into());
    let bodies = netlink::dump(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, &request)?;
    let mut sockets = bodies.iter().filter_map(|it| UnixResponse::parse(&it[..]).ok());
    let holder = sockets.find(|it| it.header.kind == kind as u8 && it.name() == Some(&wanted));
    holder.map(|it| it.header.inode.into())
}
