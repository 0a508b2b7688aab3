//! The socket on one NIC by which sessions are proposed and answered.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use graywire_net::interface::Interface;
use graywire_net::neighbours::Neighbours;
use graywire_net::socket::DatagramSocket;
use graywire_os::fork::Unshared;
use graywire_wire::Time;
use nix::sys::socket::ControlMessageOwned::{Ipv4RecvErr, Ipv6RecvErr};
use nix::sys::socket::{MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};

use super::lifelines;
use crate::connections::stopwatch::Stopwatch;
use crate::now;

/// For how long a round's answer is awaited, which is also the time between the first rounds.
const GREETING_INTERVAL: Duration = Duration::from_millis(50);
/// That time doubles after each so many rounds, so many times.
const ROUNDS_A_DOUBLING: u32 = 4;
const MOST_DOUBLINGS: u32 = 4;
/// But first each way across the rails has so many turns. One that has no route waits for its turn to
/// ask by ARP, and is greeted at the next.
const BRISK_TURNS: u32 = 4;

/// The repeats of one greeting, by every NIC. They wait for no answer, as a session's transport
/// would on a rail that has been silent.
#[derive(Default)]
pub(super) struct Rounds {
    pub due_at: Time,
    pub awaited_until: Time,
    count: u32,
    /// How many of them do not count towards a doubling.
    brisk: u32,
    stopwatch: Stopwatch,
}

impl Rounds {
    /// How long they have gone on since the first.
    pub fn span(&mut self, now: Time) -> Duration {
        if self.count == 0 { Duration::ZERO } else { self.stopwatch.read(now, self.interval()) }
    }

    /// Begins the next round, and yields which of the peer's `addresses` each NIC is to greet.
    pub fn begin(&mut self, now: Time, addresses: &[IpAddr]) -> impl Iterator<Item = IpAddr> {
        let round = self.count as usize;
        self.count = self.count.saturating_add(1);
        self.brisk = 2 * BRISK_TURNS * addresses.len().saturating_sub(1) as u32;
        (self.due_at, self.awaited_until) = (now + self.interval(), now + GREETING_INTERVAL);
        self.span(now);
        // Every other round keeps to the rails, and the rest try each way across them in turn.
        addresses.iter().copied().cycle().skip(round % 2 * (round / 2) % addresses.len().max(1))
    }

    fn interval(&self) -> Duration {
        let doublings = self.count.saturating_sub(self.brisk) / ROUNDS_A_DOUBLING;
        GREETING_INTERVAL * (1 << doublings.min(MOST_DOUBLINGS))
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
    neighbours: Neighbours,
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
        let (address, neighbours) = (address.ip(), Neighbours::default());
        Ok((Self { socket, listener, address, index, options, neighbours, interface }, port))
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
    pub fn send(&mut self, datagram: &[u8], to: SocketAddr, here: &[Interface]) {
        let is_here = here.iter().any(|it| it.address == to.ip());
        self.options.leave_by(self.interface.as_deref().filter(|_| !is_here));
        if !self.neighbours.admit(now(), &self.options, to, true) {
            return;
        }
        // The first try may only report an earlier datagram's error. It is sent again later if it is lost.
        let _ = self.socket.send_to(datagram, to).or_else(|_| self.socket.send_to(datagram, to));
    }
}

#[cfg(test)]
mod tests {
    use graywire_net::interface;

    use super::*;

    #[test]
    fn each_way_across_is_tried_twice_before_the_rounds_back_off() {
        for nics in 2..=16 {
            let addresses = Vec::from_iter((0..nics).map(|it| IpAddr::from([10, it, 0, 1])));
            let (mut rounds, mut now, mut tried) = (Rounds::default(), Time::ZERO, Vec::new());
            while rounds.interval() == GREETING_INTERVAL {
                tried.extend(rounds.begin(now, &addresses).next());
                now = rounds.due_at;
            }
            assert!(addresses.iter().all(|to| tried.iter().filter(|&it| it == to).count() >= 2));
        }
    }

    #[test]
    fn it_is_bound_to_an_address_that_cannot_be_used_yet() {
        let address = IpAddr::from([192, 0, 2, 77]);
        let interfaces = [Interface { address, ..interface::all().remove(0) }];
        assert_eq!(Greeter::bind((address, 0).into(), &interfaces).unwrap().0.address, address);
    }
}
