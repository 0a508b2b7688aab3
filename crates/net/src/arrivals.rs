//! Reads many datagrams in each system call, by `recvmmsg` with GRO, and what the kernel says of each.

#![allow(unsafe_code)]

use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::ptr;
use std::time::{Duration, SystemTime};

use graywire_engine::{Block, Heap};
use graywire_os::now;
use graywire_shm::heap::SharedHeap;
use graywire_wire::Time;
use nix::sys::socket::{SockaddrLike, SockaddrStorage};

use super::cargo::{LatestTrains, Part, SKEW_BYTES};
use super::socket::{Control, DatagramSocket, header};

/// How many arrivals one call reads: a few trains, or many datagrams while those come one by one.
const FEW_SLOTS: usize = 4;
const MANY_SLOTS: usize = 32;
const SLOT_BYTES: usize = 1 << 16;
/// An arrival this large fills enough of its slot to be worth keeping there.
pub(super) const LEAST_KEPT_BYTES: usize = SLOT_BYTES / 4 * 3;

/// Room for one call's arrivals. It is in the heap, so that a message of one packet need not be copied.
pub struct RecvBatch {
    heap: SharedHeap,
    trains: LatestTrains,
    slots: [Box<dyn Block>; FEW_SLOTS],
    /// The further slots, once they have been needed. Small datagrams touch few of their pages.
    spare: Vec<u8>,
    expects_many: bool,
    arrived: Vec<Details>,
}

struct Details {
    from: Option<SocketAddr>,
    bytes: usize,
    segment_bytes: usize,
    overflows: Option<u32>,
    at: Option<Time>,
    interface: Option<u32>,
}

/// Datagrams that came from one sender together.
pub struct ReceivedRun<'a> {
    from: Option<SocketAddr>,
    trains: &'a mut LatestTrains,
    bytes: &'a [u8],
    segment_bytes: usize,
    /// How many arrivals have found the socket full, ever.
    pub overflows: Option<u32>,
    /// When the kernel received it, if it [dates arrivals](DatagramSocket::date_arrivals).
    pub at: Option<Time>,
    /// The index of the interface that it came in by, likewise.
    pub interface: Option<u32>,
}

impl DatagramSocket {
    /// Fills `recv_batch` afresh, and says whether that emptied the socket.
    pub fn receive(&self, recv_batch: &mut RecvBatch) -> bool {
        match recv_batch.expects_many {
            true => self.receive_up_to::<MANY_SLOTS>(recv_batch),
            false => self.receive_up_to::<FEW_SLOTS>(recv_batch),
        }
    }

    fn receive_up_to<const SLOTS: usize>(&self, recv_batch: &mut RecvBatch) -> bool {
        let mut senders = [[0_u64; 4]; SLOTS];
        let mut controls = [Control::default(); SLOTS];
        let first = recv_batch.slots.iter_mut().map(|it| (**it).as_mut());
        let mut rooms = first.chain(recv_batch.spare.chunks_mut(SLOT_BYTES));
        let mut slots: [_; SLOTS] = std::array::from_fn(|_| {
            let room = rooms.next().map_or(&mut [][..], |it| &mut it[SKEW_BYTES..]);
            libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() }
        });
        let mut headers: [_; SLOTS] = std::array::from_fn(|n| {
            let mut header = header(
                (&raw mut senders[n]).cast(),
                size_of_val(&senders[n]) as _,
                &raw mut slots[n],
                1,
            );
            header.msg_hdr.msg_control = (&raw mut controls[n]).cast();
            header.msg_hdr.msg_controllen = size_of::<Control>() as _;
            header
        });
        // SAFETY: the headers point at distinct buffers of the stated sizes, which outlive the call.
        let result = unsafe {
            libc::recvmmsg(
                self.as_fd().as_raw_fd(),
                headers.as_mut_ptr(),
                SLOTS as _,
                0,
                ptr::null_mut(),
            )
        };
        let count = usize::try_from(result).unwrap_or(0);
        recv_batch.arrived.clear();
        if count > 0 {
            // The kernel dates by the calendar. Read in this order, a stall makes nothing seem early.
            let clocks = (SystemTime::now(), now());
            // SAFETY: the kernel has just filled these in, and their buffers are still alive.
            let read = |header| unsafe { details(header, clocks) };
            recv_batch.arrived.extend(headers[..count].iter().map(read));
        }
        count < SLOTS
    }
}

/// # Safety
/// The kernel must have filled `header` in, and what it points at must be alive.
unsafe fn details(header: &libc::mmsghdr, (date, now): (SystemTime, Time)) -> Details {
    let (bytes, header) = (header.msg_len as usize, &header.msg_hdr);
    // SAFETY: the kernel's lengths are true, and each kind of control message holds what is read.
    unsafe {
        let from = SockaddrStorage::from_raw(header.msg_name.cast(), Some(header.msg_namelen));
        let v4 = from.and_then(|it| Some(SocketAddr::from(*it.as_sockaddr_in()?)));
        let mut details = Details {
            from: v4.or_else(|| Some((*from?.as_sockaddr_in6()?).into())),
            bytes,
            segment_bytes: bytes,
            overflows: None,
            at: None,
            interface: None,
        };
        let mut message = libc::CMSG_FIRSTHDR(header);
        while !message.is_null() {
            let value = || libc::CMSG_DATA(message).cast::<u32>().read_unaligned();
            match ((*message).cmsg_level, (*message).cmsg_type) {
                (libc::SOL_UDP, libc::UDP_GRO) => details.segment_bytes = value() as usize,
                (libc::SOL_SOCKET, libc::SO_RXQ_OVFL) => details.overflows = Some(value()),
                (libc::IPPROTO_IP, libc::IP_PKTINFO) => details.interface = Some(value()),
                (libc::IPPROTO_IPV6, libc::IPV6_PKTINFO) => {
                    let info = libc::CMSG_DATA(message).cast::<libc::in6_pktinfo>();
                    details.interface = Some(info.read_unaligned().ipi6_ifindex);
                }
                (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                    let stamp = libc::CMSG_DATA(message).cast::<libc::timespec>().read_unaligned();
                    let stamp = Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32);
                    let date = date.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
                    details.at = Some(now - date.saturating_sub(stamp));
                }
                _ => {}
            }
            message = libc::CMSG_NXTHDR(header, message);
        }
        details
    }
}

impl RecvBatch {
    pub fn new(heap: SharedHeap) -> Self {
        let slots = std::array::from_fn(|_| heap.allocate(SLOT_BYTES));
        let (trains, spare, expects_many, arrived) = Default::default();
        Self { heap, trains, slots, spare, expects_many, arrived }
    }

    /// Shows `take` each arrival. A large one's slot is up for adoption meanwhile, and is replaced.
    pub fn drain(&mut self, mut take: impl FnMut(ReceivedRun<'_>)) {
        self.expects_many = self.arrived.len() >= FEW_SLOTS
            && self.arrived.iter().all(|it| it.bytes < SLOT_BYTES / 4);
        if self.expects_many && self.spare.is_empty() {
            self.spare = vec![0; (MANY_SLOTS - FEW_SLOTS) * SLOT_BYTES];
        }
        for (index, details) in self.arrived.drain(..).enumerate() {
            let Details { from, bytes, segment_bytes, overflows, at, interface } = details;
            let mut take = |slot: &[u8]| {
                let bytes = &slot[SKEW_BYTES..][..bytes];
                take(ReceivedRun {
                    from,
                    trains: &mut self.trains,
                    bytes,
                    segment_bytes,
                    overflows,
                    at,
                    interface,
                });
            };
            let Some(slot) = self.slots.get_mut(index) else {
                take(&self.spare[(index - FEW_SLOTS) * SLOT_BYTES..]);
                continue;
            };
            if bytes < LEAST_KEPT_BYTES {
                take((**slot).as_mut());
            } else {
                let full = std::mem::replace(slot, Box::new(Vec::new())).freeze(SLOT_BYTES);
                self.heap.while_adoptable(full, take);
                *slot = self.heap.allocate(SLOT_BYTES);
            }
        }
    }
}

impl<'a> ReceivedRun<'a> {
    /// Shows `take` the frames and the cargo that a peer has sent, in order.
    pub fn parts(self, take: impl FnMut(Part<'a>)) {
        self.trains.split(self.from, (self.bytes, self.segment_bytes.max(1)), take);
    }

    pub fn is_from(&self, address: SocketAddr) -> bool {
        self.from == Some(address)
    }

    pub fn datagrams(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.chunks(self.segment_bytes.max(1))
    }
}

#[cfg(test)]
mod tests {
    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    use nix::sys::socket::{MsgFlags, sendto};

    use super::*;

    #[test]
    fn an_arrival_says_whether_it_came_by_the_sockets_own_interface() {
        let socket = DatagramSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket.date_arrivals();
        let mut recv_batch = RecvBatch::new(SharedHeap::create(1).unwrap().0);
        for interface in [None, Some("lo")] {
            socket.leave_by(interface);
            let to = SockaddrStorage::from(socket.address().unwrap());
            sendto(socket.as_fd().as_raw_fd(), &[0], &to, MsgFlags::empty()).unwrap();
            poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
            socket.receive(&mut recv_batch);
            let mut arrivals = Vec::new();
            recv_batch.drain(|it| arrivals.push((it.at.is_some(), socket.leaves_by(it.interface))));
            assert_eq!(arrivals, [(true, interface.is_some())]);
        }
    }
}
