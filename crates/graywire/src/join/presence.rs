//! Shows the processes of a network namespace that one of them still holds its rank.
//!
//! A replacement in a new container cannot look for its predecessor's id. But it often has the same network, as in a pod,
//! and an abstract socket there lasts just as long as its owner.

use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use super::host::digest;
use super::membership::RankInfo;
use crate::fork::Unshared;

/// It must be there before the process claims a rank, and outlast its engine.
pub struct Presence {
    _socket: Unshared<UnixDatagram>,
}

impl Presence {
    pub fn show(own: &RankInfo) -> io::Result<Self> {
        let socket = Unshared::new(UnixDatagram::bind_addr(&address(own)?)?);
        socket.shutdown(std::net::Shutdown::Read)?;
        Ok(Self { _socket: socket })
    }
}

/// Whether this process can see that the `other` holds its rank no more.
pub fn has_left(other: &RankInfo, own: &RankInfo) -> bool {
    let knock = || UnixDatagram::unbound()?.connect_addr(&address(other)?);
    other.network == own.network
        && knock().is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused)
}

fn address(process: &RankInfo) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("graywire-presence-{:x}", digest(&process.nonce)))
}
