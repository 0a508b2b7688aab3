//! The socket on one NIC by which sessions are proposed and answered.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use graywire_net::interface::{self, Interface};
use graywire_net::socket::DatagramSocket;
use graywire_os::fork::Unshared;
use graywire_wire::Time;
use nix::sys::socket::ControlMessageOwned::{Ipv4RecvErr, Ipv6RecvErr};
use nix::sys::socket::{MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};

use super::lifelines;
use crate::now;

const GREETING_INTERVAL: Duration = Duration::from_millis(50);

/// The repeats of one greeting, by every NIC. They wait for no answer, as a session's transport
/// would on a rail that has been silent.
#[derive(Default)]
pub(super) struct Rounds {
    pub due_at: Time,
    count: u32,
}

impl Rounds {
    /// How long they have gone on. They are counted, not timed, so a pause of this process is not.
    pub fn span(&self) -> Duration {
        GREETING_INTERVAL * self.count
    }

    /// Sends the next round of `datagram` to the process that has this `port` at these `addresses`.
    pub fn send(&mut self, greeters: &[Greeter], datagram: &[u8], addresses: &[IpAddr], port: u16) {
        let (round, here) = (self.count as usize, interface::all());
        // Every other round keeps to the rails, and the rest try each way across them in turn.
        let turned =
            addresses.iter().cycle().skip(round % 2 * (round / 2) % addresses.len().max(1));
        for (greeter, &to) in greeters.iter().zip(turned) {
            greeter.send(datagram, (to, port).into(), &here);
        }
        (self.due_at, self.count) = (now() + GREETING_INTERVAL, self.count.saturating_add(1));
    }
}

pub(super) struct Greeter {
    /// A duplicate of `options`, for plain datagrams.
    pub socket: Unshared<UdpSocket>,
    /// Takes lifelines, on the same port.
    pub listener: Unshared<TcpListener>,
    pub address: IpAddr,
    /// Its interface's place among the process's.
    pub index: usize,
    options: DatagramSocket,
    /// The interface that it keeps to, if the process has several.
    interface: Option<String>,
}

impl Greeter {
    /// Also returns its port.
    pub fn bind(address: SocketAddr, interfaces: &[Interface]) -> io::Result<(Self, u16)> {
        // A new address of IPv6 is tentative for a second.
        let options = DatagramSocket::bind_freely(address)?;
        let index = interfaces.iter().position(|it| it.address == address.ip());
        let index = index.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let interface = (interfaces.len() > 1).then(|| interfaces[index].name.clone());
        let (socket, port) = (Unshared::new(options.for_probing()?), options.address()?.port());
        socket.set_nonblocking(true)?;
        // Without this, a peer that has gone is given the whole deadline.
        let _ = match address {
            SocketAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4RecvErr, &true),
            SocketAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvErr, &true),
        };
        let listener = lifelines::listen((address.ip(), port).into())?;
        Ok((Self { socket, listener, address: address.ip(), index, options, interface }, port))
    }

    /// If the next error that ICMP has brought says that a port is closed: where, and how much of the datagram it quotes.
    pub fn read_refusal(&self, quoted: &mut [u8]) -> Option<(IpAddr, usize)> {
        let (parts, mut control) = (&mut [IoSliceMut::new(quoted)], vec![0; 256]);
        let (socket, flags) = (self.socket.as_raw_fd(), MsgFlags::MSG_ERRQUEUE);
        let error = recvmsg::<SockaddrStorage>(socket, parts, Some(&mut control), flags).ok()?;
        let is_refusal = error.cmsgs().ok()?.any(|it| {
            matches!(it, Ipv4RecvErr(it, _) | Ipv6RecvErr(it, _) if it.ee_errno == libc::ECONNREFUSED as u32)
        });
        let to = error.address.filter(|_| is_refusal)?;
        let v4 = to.as_sockaddr_in().map(|it| it.ip().into());
        Some((v4.or(to.as_sockaddr_in6().map(|it| it.ip().into()))?, error.bytes))
    }

    /// `here` is all of the machine's interfaces, since a datagram for one of those must be free to loop back.
    pub fn send(&self, datagram: &[u8], to: SocketAddr, here: &[Interface]) {
        let is_here = here.iter().any(|it| it.address == to.ip());
        self.options.leave_by(self.interface.as_deref().filter(|_| !is_here));
        // The first try may only report an earlier datagram's error. It is sent again later if it is lost.
        let _ = self.socket.send_to(datagram, to).or_else(|_| self.socket.send_to(datagram, to));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_bound_to_an_address_that_cannot_be_used_yet() {
        let address = IpAddr::from([192, 0, 2, 77]);
        let interfaces = [Interface { address, ..interface::all().remove(0) }];
        assert_eq!(Greeter::bind((address, 0).into(), &interfaces).unwrap().0.address, address);
    }
}
