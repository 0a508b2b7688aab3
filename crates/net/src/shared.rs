//! One socket on each NIC that serves any number of sessions, as a QUIC endpoint's does.
//!
//! A datagram's envelope bears the number that its receiver has given the session. The number is not
//! believed: each session has its own key, so a frame that reaches the wrong one is rejected there.

use std::io;
use std::net::{IpAddr, SocketAddr};

use graywire_engine::{EndpointId, FrameCarrier};
use graywire_os::now;
use graywire_shm::heap::SharedHeap;
use graywire_wire::datagram::Envelope;
use graywire_wire::{Key, Time};

use super::allowance::ReadAllowance;
use super::cargo::Part;
use super::socket::DatagramSocket;
use super::{Carriers, Destination, NicConfig, UdpNic, frame_bytes};

pub struct SharedSockets(Vec<UdpNic>);

/// The other end of one session.
pub struct FarEnd {
    pub route: Destination,
    /// The session's number there.
    pub number: u32,
    pub datagram_bytes: usize,
}

/// Frames or cargo that have been read.
pub struct Arrival<'a> {
    /// The session that it claims to be for.
    pub number: u32,
    part: Part<'a>,
    arrived_at: Time,
    read_at: Time,
}

impl SharedSockets {
    /// No session may have datagrams of more than `datagram_bytes`.
    pub fn new(sockets: Vec<DatagramSocket>, datagram_bytes: usize, heap: &SharedHeap) -> Self {
        // Only the emulated fabric's envelopes are sealed with the key.
        let (key, frame_bytes) = (Key([0; 16]), frame_bytes(datagram_bytes));
        let wiring = NicConfig { key, endpoint: 0, incarnation: 0, datagram_bytes, frame_bytes };
        let route = Destination::Direct(Vec::new());
        Self(sockets.into_iter().map(|it| UdpNic::new(it, &route, wiring, heap.clone())).collect())
    }

    pub fn socket(&self, index: usize) -> &DatagramSocket {
        &self.0[index].socket
    }

    /// Moves the socket of this `index` to its interface's new address, and returns where it listens.
    pub fn rebind(&mut self, index: usize, ip: IpAddr) -> io::Result<SocketAddr> {
        let socket = &mut self.0[index].socket;
        if !socket.covers(ip) {
            *socket = socket.moved_to(ip)?;
        }
        Ok((ip, socket.address()?.port()).into())
    }

    /// Shows `take` what the socket of this `index` holds, or what there is time for. Says whether it has
    /// overflowed since the last call.
    pub fn receive(&mut self, index: usize, mut take: impl FnMut(Arrival<'_>)) -> bool {
        let allowance = ReadAllowance { shares: self.0.len() as u32, hurry_at: Time::NEVER };
        let (UdpNic { socket, recv_batch, overflows, .. }, began) = (&mut self.0[index], now());
        let known = overflows[0];
        loop {
            let (is_drained, read_at) = (socket.receive(recv_batch), now());
            recv_batch.drain(|run| {
                let arrived_at = run.at.unwrap_or(read_at);
                overflows[0] = run.overflows.unwrap_or(overflows[0]);
                run.parts(|part| {
                    let number = match part {
                        Part::Frames(datagram) => Envelope::open(datagram).map(|it| it.0.boot),
                        Part::Cargo(number, ..) => Some(number),
                    };
                    number.inspect(|&number| take(Arrival { number, part, arrived_at, read_at }));
                });
            });
            if is_drained || !allowance.lasts(began, read_at) {
                return overflows[0] != known;
            }
        }
    }

    /// Sends one batch of a session's frames by each socket, and says whether it has more.
    pub fn transmit(&mut self, far: &FarEnd, session: &mut impl Carriers, at: Time) -> bool {
        self.0.iter_mut().enumerate().fold(false, |more, (index, nic)| {
            nic.batch.address_session(far.number, far.datagram_bytes);
            nic.transmit(&far.route, session, index, at, usize::MAX) | more
        })
    }

    /// Whether frames are waiting for room in the kernel.
    pub fn is_blocked(&self) -> bool {
        self.0.iter().any(UdpNic::is_blocked)
    }
}

impl Arrival<'_> {
    pub fn give_to(self, carrier: &mut FrameCarrier) {
        // Only a prober asks by which NIC a datagram came, and sessions have none.
        carrier.handle_arrival(self.arrived_at, true);
        self.part.give_to(carrier, self.read_at);
    }
}

impl Destination {
    /// Learns where an endpoint listens.
    pub fn readdress(&mut self, endpoint: EndpointId, address: SocketAddr) {
        if let Self::Direct(addresses) = self {
            // A process that began while a NIC had no address takes whatever comes to its port.
            match address.ip().is_unspecified() {
                true => addresses[endpoint as usize].set_port(address.port()),
                false => addresses[endpoint as usize] = address,
            }
        }
    }
}
