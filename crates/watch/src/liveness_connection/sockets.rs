//! Where liveness connections are taken and dialled.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_os::tuning::{PATIENCE, POLL_INTERVAL};
use graywire_os::{now, ports};
use graywire_wire::Time;
use nix::errno::Errno;
use nix::sys::socket::{self, MsgFlags, SockFlag, SockType, SockaddrStorage};

/// One address of a process that this one watches.
pub struct Target {
    pub address: SocketAddr,
    pub dial_at: Time,
    retry: Duration,
}

impl Target {
    /// It is to be dialled at once.
    pub fn new(address: SocketAddr) -> Self {
        Self { address, dial_at: Time::ZERO, retry: POLL_INTERVAL }
    }

    pub fn has_failed(&self) -> bool {
        self.retry > POLL_INTERVAL
    }

    pub fn dial_later(&mut self) {
        self.dial_at = now() + self.retry;
        self.retry = (2 * self.retry).min(PATIENCE);
    }
}

/// Opens the port that takes liveness connections, on each of `addresses`.
pub fn listen(
    addresses: &[IpAddr],
    range: Option<&RangeInclusive<u16>>,
) -> io::Result<(Vec<Unshared<TcpListener>>, u16)> {
    ports::bind_all(addresses, range, |address| {
        let listener = Unshared::new(TcpListener::bind(address)?);
        listener.set_nonblocking(true)?;
        listener.local_addr().map(|it| (listener, it.port()))
    })
}

/// Starts connecting. The listener speaks first, so the socket turns readable on success or failure.
pub fn connect(from: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let family =
        if address.is_ipv4() { socket::AddressFamily::Inet } else { socket::AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let socket = socket::socket(family, SockType::Stream, flags, None)?;
    if let Some(from) = from.filter(|from| from.is_ipv4() == address.is_ipv4()) {
        socket::bind(socket.as_raw_fd(), &SockaddrStorage::from(SocketAddr::new(from, 0)))?;
    }
    match socket::connect(socket.as_raw_fd(), &SockaddrStorage::from(address)) {
        Ok(()) | Err(Errno::EINPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}

/// Whether a dial was refused by ICMP, as by a firewall. A closed port answers with a reset.
pub fn has_icmp_error(socket: &TcpStream) -> bool {
    socket::recv(socket.as_raw_fd(), &mut [0], MsgFlags::MSG_ERRQUEUE).is_ok()
}
