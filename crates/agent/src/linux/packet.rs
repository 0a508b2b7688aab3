//! The raw sockets for messages and probes.
//!
//! Both go to the nearest-bridge address, as LLDP does. No bridge forwards that, so they cross one link and
//! a neighbour with no agent drops them.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{LinkAddr, MsgFlags, recvmsg, setsockopt, sockopt};
use socket2::{Domain, SockFilter, Socket, Type};

use super::netlink::Interface;
use super::sys;

const NEAREST_BRIDGE: [u8; 6] = [0x01, 0x80, 0xc2, 0, 0, 0x0e];
/// IEEE 802's two EtherTypes for local use.
pub(super) const MESSAGE: u16 = 0x88b5;
pub(super) const PROBE: u16 = 0x88b6;
const HEADER_BYTES: usize = 14;
const LEAST_BYTES: usize = 60;
/// Room for a boosted round's probes, or for the messages of 128 ports during a long stall.
const BUFFER_BYTES: usize = 2 << 20;

/// Classic BPF: loads of a word and a half, a jump if equal, and a return of how much to keep.
pub(super) const LOAD_WORD: u16 = 0x20;
const LOAD_HALF: u16 = 0x28;
pub(super) const JUMP_IF: u16 = 0x15;
pub(super) const KEEP: u16 = 0x06;

/// Takes only frames to the nearest bridge, which cannot have come from beyond the link.
fn open(kind: Type, ether_type: u16, index: u32) -> io::Result<Socket> {
    let ([a, b, c, d, e, f], start) = (NEAREST_BRIDGE, libc::SKF_LL_OFF as u32);
    let filter = [
        SockFilter::new(LOAD_WORD, 0, 0, start),
        SockFilter::new(JUMP_IF, 0, 3, u32::from_be_bytes([a, b, c, d])),
        SockFilter::new(LOAD_HALF, 0, 0, start + 4),
        SockFilter::new(JUMP_IF, 0, 1, u32::from_be_bytes([0, 0, e, f])),
        SockFilter::new(KEEP, 0, 0, u32::MAX),
        SockFilter::new(KEEP, 0, 0, 0),
    ];
    open_filtered(kind, ether_type, index, &filter)
}

pub(super) fn open_filtered(
    kind: Type,
    ether_type: u16,
    index: u32,
    filter: &[SockFilter],
) -> io::Result<Socket> {
    let socket = Socket::new(Domain::PACKET, kind, None)?;
    socket.set_nonblocking(true)?;
    socket.attach_filter(filter)?;
    sys::bind_packet(&socket, ether_type, index)?;
    Ok(socket)
}

/// How many frames have reached a socket since the last call, and how many of them found it full.
pub(super) fn arrivals(socket: &Socket) -> io::Result<[u32; 2]> {
    sys::packet_option(socket, sys::PACKET_STATISTICS)
}

/// Receives the messages of all ports.
pub struct Inbox(Socket);

impl Inbox {
    pub fn open() -> io::Result<Self> {
        let socket = open(Type::DGRAM, MESSAGE, 0)?;
        if setsockopt(&socket, sockopt::RcvBufForce, &BUFFER_BYTES).is_err() {
            socket.set_recv_buffer_size(BUFFER_BYTES)?;
        }
        Ok(Self(socket))
    }

    /// The next packet, and the index of the interface that it came by.
    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Option<(u32, &'a [u8])> {
        let mut parts = [IoSliceMut::new(buffer)];
        let got =
            recvmsg::<LinkAddr>(self.0.as_raw_fd(), &mut parts, None, MsgFlags::empty()).ok()?;
        let (index, length) = (got.address?.ifindex() as u32, got.bytes);
        Some((index, buffer.get(..length)?))
    }

    /// Whether a packet has found it full since the last call.
    pub fn has_overrun(&self) -> bool {
        arrivals(&self.0).is_ok_and(|[_, dropped]| dropped > 0)
    }
}

impl AsFd for Inbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Sends on one port, past its queue, and counts the probes that arrive there, unless eBPF has.
///
/// It is never read. The kernel counts the frames that reach a full socket, at less cost than delivering them.
pub struct PortSocket {
    socket: Socket,
    probes_received: u32,
}

impl PortSocket {
    pub fn open(index: u32) -> io::Result<Self> {
        let socket = open(Type::RAW, PROBE, index)?;
        socket.set_recv_buffer_size(0)?;
        if setsockopt(&socket, sockopt::SndBufForce, &BUFFER_BYTES).is_err() {
            socket.set_send_buffer_size(BUFFER_BYTES)?;
        }
        sys::set_packet_option(&socket, sys::PACKET_QDISC_BYPASS, &1_i32.to_ne_bytes())?;
        // A `packet_mreq` for a multicast address (type 0) of six bytes.
        let group =
            [&index.to_ne_bytes()[..], &[0; 2], &6_u16.to_ne_bytes(), &NEAREST_BRIDGE, &[0; 2]];
        sys::set_packet_option(&socket, sys::PACKET_ADD_MEMBERSHIP, &group.concat())?;
        Ok(Self { socket, probes_received: 0 })
    }

    pub fn probes_received(&mut self) -> Option<u32> {
        let [arrived, _] = arrivals(&self.socket).ok()?;
        self.probes_received = self.probes_received.wrapping_add(arrived);
        Some(self.probes_received)
    }

    /// Says whether the driver took it.
    pub fn send(&self, from: &Interface, packet: &[u8]) -> bool {
        let mut frame =
            [&NEAREST_BRIDGE, &from.address, &MESSAGE.to_be_bytes()[..], packet].concat();
        frame.resize(frame.len().max(LEAST_BYTES), 0);
        self.socket.send(&frame).is_ok()
    }

    /// Stops at the first that the driver does not take, and says how many it took.
    pub fn send_probes(&self, from: &Interface, count: u32, full_every: u32, mtu: u16) -> u32 {
        let mut full = [&NEAREST_BRIDGE, &from.address, &PROBE.to_be_bytes()[..]].concat();
        full.resize((HEADER_BYTES + usize::from(mtu)).max(LEAST_BYTES), 0);
        let probe = |number| if number % full_every == 0 { &full } else { &full[..LEAST_BYTES] };
        let mut sent = 0;
        while sent < count {
            match sys::send_many(&self.socket, (sent + 1..=count).map(probe)) {
                0 => break,
                taken => sent += taken as u32,
            }
        }
        sent
    }
}
