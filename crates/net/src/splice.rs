//! Zero-copy sending by `vmsplice` and `splice`: a large payload goes by reference to its pages.
//!
//! A packet can refer to 17 runs of memory: two for its head, and 15 pages, or 14 and a trailer. It is
//! begun with an ordinary send that promises more, and finished through a pipe. That suits a train's
//! cargo at any MTU, and a frame's payload where the MTU is very large.
//!
//! The kernel reads the pages whenever the datagram is received, so they should not change before.
//! A message keeps its memory until it is acknowledged or withdrawn, so only a frame that nobody needs
//! any more can be spoilt, and it then fails its check.

use std::io::IoSlice;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

use graywire_wire::frame::TRAILER_BYTES;
use nix::errno::Errno;
use nix::fcntl::{OFlag, SpliceFFlags, splice, vmsplice};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, send, sendmsg};

use super::socket::{DatagramSocket, Sent};

const PAGE_BYTES: usize = 4096;
const MAX_PAGES: usize = 15;
/// Less than this is copied sooner than two more system calls are made, and leaves with its whole batch in one.
const LEAST_BYTES: usize = 24 << 10;
/// Far more frames than are ever in flight.
const TRAILERS: usize = 1 << 14;

/// A packet in three parts.
pub struct DatagramParts<'a> {
    pub head: &'a [IoSlice<'a>],
    pub payload: &'a [u8],
    pub trailer: Option<[u8; TRAILER_BYTES]>,
    /// The size of the datagrams that it is cut into.
    pub segment_bytes: usize,
}

pub struct Splicer {
    outlet: OwnedFd,
    inlet: OwnedFd,
    /// These are sent by reference too, and so each must last a while.
    trailers: Vec<[u8; TRAILER_BYTES]>,
    sent: usize,
}

impl Splicer {
    pub fn new() -> Option<Self> {
        let (outlet, inlet) = pipe()?;
        Some(Self { outlet, inlet, trailers: vec![[0; TRAILER_BYTES]; TRAILERS], sent: 0 })
    }

    /// How much of `payload` one packet can refer to.
    pub fn most_bytes(payload: &[u8], has_trailer: bool) -> usize {
        let pages = MAX_PAGES - usize::from(has_trailer);
        payload.len().min(pages * PAGE_BYTES - payload.as_ptr().addr() % PAGE_BYTES)
    }

    pub fn suits(payload: &[u8], has_trailer: bool) -> bool {
        (LEAST_BYTES..=Self::most_bytes(payload, has_trailer)).contains(&payload.len())
    }

    /// `None` if this kernel or this path cannot do it. No whole datagram has then been sent, and `self`
    /// is of no more use.
    pub fn send(
        &mut self,
        socket: &DatagramSocket,
        to: SocketAddr,
        parts: DatagramParts<'_>,
    ) -> Option<Sent> {
        let DatagramParts { head, payload, trailer, segment_bytes } = parts;
        let (socket, segment_bytes) = (socket.as_fd(), segment_bytes as u16);
        // Even with one segment, this leaves the checksum to the device.
        let whole = [ControlMessage::UdpGsoSegments(&segment_bytes)];
        let more = MsgFlags::from_bits_retain(libc::MSG_MORE);
        match sendmsg(socket.as_raw_fd(), head, &whole, more, Some(&SockaddrStorage::from(to))) {
            Ok(_) => {}
            Err(Errno::EAGAIN | Errno::EINTR) => return Some(Sent::Blocked),
            Err(Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE) => return None,
            Err(_) => return Some(Sent::Refused),
        }
        self.sent += 1;
        let kept = &mut self.trailers[self.sent % TRAILERS];
        *kept = trailer.unwrap_or_default();
        let trailer = trailer.map_or(&[][..], |_| kept);
        let (rest, flags) = ([payload, trailer].map(IoSlice::new), SpliceFFlags::SPLICE_F_NONBLOCK);
        let rest_bytes = payload.len() + trailer.len();
        let outcome = (vmsplice(&self.inlet, &rest, flags) == Ok(rest_bytes))
            .then(|| splice(&self.outlet, None, socket, None, rest_bytes, flags));
        if outcome == Some(Ok(rest_bytes)) {
            return Some(Sent::Taken(1));
        }
        // Whatever is sent next would otherwise be added to the unfinished datagram.
        let _ = send(socket.as_raw_fd(), &[], MsgFlags::empty());
        // A firewall or a full queue has refused only this packet, whose pages are still in the pipe.
        matches!(outcome, Some(Err(Errno::EPERM | Errno::ENOBUFS))).then_some(())?;
        (self.outlet, self.inlet) = pipe()?;
        Some(Sent::Refused)
    }
}

fn pipe() -> Option<(OwnedFd, OwnedFd)> {
    nix::unistd::pipe2(OFlag::O_CLOEXEC | OFlag::O_NONBLOCK).ok()
}

#[test]
fn spliced_datagrams_arrive_whole_and_apart() {
    let receiver = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    receiver.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
    let socket = DatagramSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let memory: Vec<u8> = (0..1 << 17).map(|at: usize| (at % 251) as u8).collect();
    let pages = &memory[memory.as_ptr().align_offset(PAGE_BYTES)..][..(MAX_PAGES - 1) * PAGE_BYTES];
    let (mut splicer, mut found) = (Splicer::new().unwrap(), vec![0; 1 << 16]);
    // Enough for a head to straddle two of the kernel's pages.
    for n in 0..1000_u32 {
        let (head, payload, trailer) = (&memory[..103], &pages[n as usize..], n.to_le_bytes());
        assert!(Splicer::suits(payload, true));
        let parts = DatagramParts {
            head: &[IoSlice::new(head)],
            payload,
            trailer: Some(trailer),
            segment_bytes: head.len() + payload.len() + TRAILER_BYTES,
        };
        if splicer.send(&socket, receiver.local_addr().unwrap(), parts).is_none() {
            return assert_eq!(n, 0, "a kernel that cannot splice says so at once");
        }
        let length = receiver.recv(&mut found).unwrap();
        assert!(found[..length] == [head, payload, &trailer].concat());
    }
}
