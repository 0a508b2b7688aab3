//! A UDP socket that moves many datagrams in each system call: `sendmmsg` and `recvmmsg`, with GSO and GRO.
//!
//! The wrappers in common use give all of a call's messages the same segment size, or send only one
//! message at a time, so the headers are built by hand.

#![allow(unsafe_code)]

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::ptr;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, SystemTime};

use graywire_engine::{Block, Heap};
use graywire_os::fork::Unshared;
use graywire_os::{now, ports};
use graywire_shm::heap::SharedHeap;
use graywire_wire::Time;
use nix::errno::Errno;
use nix::sys::socket::{
    AddressFamily, SockFlag, SockType, SockaddrLike, SockaddrStorage, bind, getsockopt, setsockopt,
    socket, sockopt,
};
use parking_lot::Mutex;

use super::cargo::{LatestTrains, Part, SKEW_BYTES};

/// What to ask for each way. The kernel grants at most `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 8 << 20;
const RECV_BATCH_SLOTS: usize = 4;
const SLOT_BYTES: usize = 1 << 16;
/// An arrival this large fills enough of its slot to be worth keeping there.
pub(super) const LEAST_KEPT_BYTES: usize = SLOT_BYTES / 4 * 3;

/// Room for two control messages of one integer each, one of a time and one of an interface, suitably aligned.
type Control = [u64; 15];

/// How often a socket whose datagrams are refused looks for its interface again.
const PIN_INTERVAL: Duration = Duration::from_millis(50);

pub struct DatagramSocket {
    udp: Unshared<UdpSocket>,
    /// The interface that it leaves by, and when that was last looked up.
    pin: Mutex<Option<(String, Time)>>,
    /// That interface's index, or zero.
    index: AtomicU32,
    /// If it is not bound, the port that it will ask for once its interface has an address.
    awaited: Option<u16>,
    /// The ports that it may move to, if not all.
    range: Option<RangeInclusive<u16>>,
}

/// One message: datagrams of `segment_bytes` each, or a single one if that is zero.
pub struct Outgoing<Spans> {
    pub to: SocketAddr,
    pub spans: Spans,
    pub segment_bytes: usize,
}

/// What became of a list of messages.
pub enum Sent {
    /// The kernel has this many from the front.
    Taken(usize),
    /// It has no room now.
    Blocked,
    /// It dropped the first: there is no route, say, or a firewall forbids it.
    Refused,
    /// It dropped the first, because this path has no segmentation offload.
    CannotSegment,
}

/// Room for one call's arrivals. It is in the heap, so that a message of one packet need not be copied.
pub struct RecvBatch {
    heap: SharedHeap,
    trains: LatestTrains,
    slots: [Box<dyn Block>; RECV_BATCH_SLOTS],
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
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::new(UdpSocket::bind(address)?)
    }

    /// The same for an address that was this machine's, and may have gone with its interface's carrier.
    pub fn bind_freely(address: SocketAddr) -> io::Result<Self> {
        let udp = open(address.ip())?;
        // Without it, only an address that has gone cannot be bound.
        let _ = setsockopt(&udp, sockopt::IpFreebind, &true);
        bind(udp.as_raw_fd(), &SockaddrStorage::from(address))?;
        Self::new(udp.into())
    }

    /// A socket on each of these `addresses`, of which a dead rail's is unspecified. To bind that takes a port on every
    /// interface, which a `range` cannot spare. So it is left unbound, and sends nothing until it has been moved.
    pub fn bind_each(
        addresses: impl Iterator<Item = IpAddr>,
        range: Option<&RangeInclusive<u16>>,
    ) -> io::Result<Vec<Self>> {
        let bind = |ip: IpAddr| {
            let socket = match range.filter(|_| ip.is_unspecified()) {
                Some(range) => {
                    Self { awaited: Some(*range.start()), ..Self::new(open(ip)?.into())? }
                }
                None => ports::bind_one(ip, range, Self::bind_freely)?,
            };
            Ok(Self { range: range.cloned(), ..socket })
        };
        let mut sockets = addresses.map(bind).collect::<io::Result<Vec<_>>>()?;
        // No other process has this one's port on a live NIC, so none will ask for it on the dead one.
        if let Some(live) = sockets.iter().find(|it| it.is_bound()) {
            let port = live.address()?.port();
            sockets.iter_mut().filter_map(|it| it.awaited.as_mut()).for_each(|it| *it = port);
        }
        Ok(sockets)
    }

    /// A socket like this one, on another address of its interface. It keeps its port if that is free there.
    pub fn moved_to(&self, ip: IpAddr) -> io::Result<Self> {
        let socket = Self::bind_freely((ip, self.address()?.port()).into())
            .or_else(|_| ports::bind_one(ip, self.range.as_ref(), Self::bind_freely))?;
        let socket = Self { range: self.range.clone(), ..socket };
        socket.limit_unsent(getsockopt(&self.udp, sockopt::SndBuf)?)?;
        socket.date_arrivals();
        socket.mark(self.traffic_class());
        socket.leave_by(self.pin.lock().as_ref().map(|(name, _)| name.as_str()));
        Ok(socket)
    }

    /// A socket on the same address and a port of the kernel's choice, which is only for sending.
    pub fn on_another_port(&self) -> io::Result<Self> {
        let socket = Self::bind_freely(SocketAddr::new(self.address()?.ip(), 0))?;
        // It is never read, so strays must not pile up in it.
        socket.set(libc::SOL_SOCKET, libc::SO_RCVBUF, 0);
        socket.mark(self.traffic_class());
        Ok(socket)
    }

    /// Duplicates a socket that the launcher left open.
    pub fn inherit(number: RawFd) -> io::Result<Self> {
        // SAFETY: a bad number only makes the call fail, and a new descriptor has no other owner.
        Self::new(unsafe {
            UdpSocket::from_raw_fd(Errno::result(libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 3))?)
        })
    }

    fn new(socket: UdpSocket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        if getsockopt(&socket, sockopt::RcvBuf)? < BUFFER_BYTES {
            setsockopt(&socket, sockopt::RcvBuf, &BUFFER_BYTES)?;
        }
        setsockopt(&socket, sockopt::SndBuf, &BUFFER_BYTES)?;
        let socket = Self {
            udp: Unshared::new(socket),
            pin: Mutex::default(),
            index: AtomicU32::new(0),
            awaited: None,
            range: None,
        };
        // All is well without these, only slower or less well informed.
        socket.set(libc::SOL_UDP, libc::UDP_GRO, 1);
        socket.set(libc::SOL_SOCKET, libc::SO_RXQ_OVFL, 1);
        // If some hop's MTU is less than either end's, fragments are better than nothing.
        socket.set(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_DONT);
        Ok(socket)
    }

    fn set(&self, level: i32, option: i32, value: i32) -> bool {
        let (value, length) = (ptr::from_ref(&value).cast(), size_of::<i32>() as _);
        // SAFETY: the value outlives the call, and is as long as it is said to be.
        unsafe { libc::setsockopt(self.udp.as_raw_fd(), level, option, value, length) == 0 }
    }

    /// Has the kernel say when it received each arrival, which no wait for a core can delay, and by which interface.
    pub fn date_arrivals(&self) {
        self.set(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1);
        if !self.set(libc::IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, 1) {
            self.set(libc::IPPROTO_IP, libc::IP_PKTINFO, 1);
        }
    }

    /// Gives its datagrams this traffic class. Linux keeps IPv4's on a socket of either family.
    pub fn mark(&self, traffic_class: u8) {
        self.set(libc::IPPROTO_IP, libc::IP_TOS, traffic_class.into());
        self.set(libc::IPPROTO_IPV6, libc::IPV6_TCLASS, traffic_class.into());
    }

    pub fn traffic_class(&self) -> u8 {
        getsockopt(&self.udp, sockopt::Ipv4Tos).unwrap_or(0) as u8
    }

    /// Refuses to send while about this much has yet to leave the host, counting the kernel's overhead.
    pub fn limit_unsent(&self, bytes: usize) -> io::Result<()> {
        Ok(setsockopt(&self.udp, sockopt::SndBuf, &(bytes / 2))?)
    }

    /// Makes datagrams leave by the interface of this name, even if the routing table prefers another. `None` ends that.
    pub fn leave_by(&self, interface: Option<&str>) {
        *self.pin.lock() = interface.map(|name| (name.into(), now()));
        if let Ok(index) = interface.map_or(Ok(0), nix::net::if_::if_nametoindex) {
            self.leave_by_index(index);
        }
    }

    /// The interface that it has been told to leave by.
    pub fn interface(&self) -> Option<String> {
        self.pin.lock().as_ref().map(|(name, _)| name.clone())
    }

    /// Makes datagrams leave by the interface that `other`'s now do.
    pub fn leave_as(&self, other: &Self) {
        let index = other.index.load(Ordering::Relaxed);
        if !self.leaves_by(Some(index)) {
            self.leave_by_index(index);
        }
    }

    fn leave_by_index(&self, index: u32) {
        const IP_UNICAST_IF: i32 = 50;
        self.set(libc::IPPROTO_IP, IP_UNICAST_IF, index.to_be() as i32);
        self.set(libc::IPPROTO_IPV6, libc::IPV6_UNICAST_IF, index.to_be() as i32);
        self.index.store(index, Ordering::Relaxed);
    }

    /// Whether its datagrams are known to leave by the interface of this index.
    pub fn leaves_by(&self, interface: Option<u32>) -> bool {
        interface == Some(self.index.load(Ordering::Relaxed))
    }

    /// For when a datagram was refused. The kernel knows an interface by an index, which changes if it is made again.
    pub fn pin_again(&self) {
        let due = self.pin.lock().take_if(|(_, at)| now() - *at > PIN_INTERVAL);
        if let Some((name, _)) = due {
            self.leave_by(Some(&name));
        }
    }

    /// A plain, blocking duplicate, whose datagrams are never fragmented or merged.
    pub fn for_probing(&self) -> io::Result<UdpSocket> {
        self.set(libc::SOL_UDP, libc::UDP_GRO, 0);
        self.set(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_PROBE);
        self.set(libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_PROBE);
        self.udp.set_nonblocking(false)?;
        self.udp.try_clone()
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.udp.local_addr().map(|it| self.awaited.map_or(it, |port| (it.ip(), port).into()))
    }

    pub fn is_bound(&self) -> bool {
        self.awaited.is_none()
    }

    /// Whether it need not be moved when its interface gets this address.
    pub fn covers(&self, ip: IpAddr) -> bool {
        self.is_bound()
            && self
                .address()
                .is_ok_and(|it| it.ip().is_unspecified() && (it.is_ipv6() || ip.is_ipv4()))
    }

    /// How much payload the socket holds. The kernel reports double, to allow for its own overhead.
    pub fn queue_bytes(&self) -> io::Result<usize> {
        Ok(getsockopt(&self.udp, sockopt::RcvBuf)? / 2)
    }

    /// How many datagrams one message may be cut into.
    pub fn max_segments(&self) -> usize {
        if self.set(libc::SOL_UDP, libc::UDP_SEGMENT, 0) { 64 } else { 1 }
    }

    /// The MTU of the interface of this name.
    pub fn mtu_of(&self, interface: &str) -> io::Result<usize> {
        // SAFETY: zeros are a valid request, the name stays terminated, and success sets the field.
        unsafe {
            let mut request: libc::ifreq = std::mem::zeroed();
            for (to, from) in
                request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(interface.bytes())
            {
                *to = from as _;
            }
            Errno::result(libc::ioctl(self.udp.as_raw_fd(), libc::SIOCGIFMTU as _, &mut request))?;
            Ok(request.ifr_ifru.ifru_mtu as usize)
        }
    }

    pub fn send<'a>(
        &self,
        messages: impl Iterator<Item = Outgoing<impl Iterator<Item = &'a [u8]>>>,
    ) -> Sent {
        if !self.is_bound() {
            return Sent::Refused;
        }
        let mut pieces = Vec::new();
        let mut parts: Vec<_> = messages
            .map(|message| {
                let first = pieces.len();
                pieces.extend(message.spans.map(io::IoSlice::new));
                (
                    SockaddrStorage::from(message.to),
                    first..pieces.len(),
                    message.segment_bytes,
                    Control::default(),
                )
            })
            .collect();
        let mut headers: Vec<_> = parts
            .iter_mut()
            .map(|(to, spans, segment_bytes, control)| {
                let mut header = header(
                    to.as_ptr().cast_mut().cast(),
                    to.len(),
                    pieces[spans.clone()].as_ptr().cast_mut().cast(),
                    spans.len(),
                );
                if *segment_bytes > 0 {
                    set_segment_bytes(&mut header.msg_hdr, control, *segment_bytes as u16);
                }
                header
            })
            .collect();
        // SAFETY: the headers point into `parts`, `pieces` and the spans, which outlive the call.
        let result = unsafe {
            libc::sendmmsg(self.udp.as_raw_fd(), headers.as_mut_ptr(), headers.len() as _, 0)
        };
        match Errno::result(result) {
            Ok(count) => Sent::Taken(count as usize),
            Err(Errno::EAGAIN | Errno::EINTR) => Sent::Blocked,
            Err(Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE) if parts[0].2 > 0 => {
                Sent::CannotSegment
            }
            Err(_) => Sent::Refused,
        }
    }

    /// Fills `recv_batch` afresh, and says whether that emptied the socket.
    pub fn receive(&self, recv_batch: &mut RecvBatch) -> bool {
        let mut senders = [[0_u64; 4]; RECV_BATCH_SLOTS];
        let mut controls = [Control::default(); RECV_BATCH_SLOTS];
        let mut slots = recv_batch.slots.each_mut().map(|slot| {
            let room = &mut (**slot).as_mut()[SKEW_BYTES..];
            libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() }
        });
        let mut headers: [_; RECV_BATCH_SLOTS] = std::array::from_fn(|n| {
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
                self.udp.as_raw_fd(),
                headers.as_mut_ptr(),
                RECV_BATCH_SLOTS as _,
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
        count < RECV_BATCH_SLOTS
    }
}

impl AsFd for DatagramSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.udp.as_fd()
    }
}

fn open(like: IpAddr) -> nix::Result<OwnedFd> {
    let family = if like.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 };
    socket(family, SockType::Datagram, SockFlag::SOCK_CLOEXEC, None)
}

fn header(
    name: *mut libc::c_void,
    name_bytes: u32,
    pieces: *mut libc::iovec,
    count: usize,
) -> libc::mmsghdr {
    // SAFETY: zeros are a valid header, with no name, pieces or control messages.
    let mut header: libc::mmsghdr = unsafe { std::mem::zeroed() };
    header.msg_hdr.msg_name = name;
    header.msg_hdr.msg_namelen = name_bytes;
    header.msg_hdr.msg_iov = pieces;
    header.msg_hdr.msg_iovlen = count as _;
    header
}

fn set_segment_bytes(header: &mut libc::msghdr, control: &mut Control, bytes: u16) {
    header.msg_control = control.as_mut_ptr().cast();
    // SAFETY: `control` is aligned for a control message, and has room for this one.
    unsafe {
        header.msg_controllen = libc::CMSG_SPACE(2) as _;
        let message = libc::CMSG_FIRSTHDR(header);
        (*message).cmsg_level = libc::SOL_UDP;
        (*message).cmsg_type = libc::UDP_SEGMENT;
        (*message).cmsg_len = libc::CMSG_LEN(2) as _;
        libc::CMSG_DATA(message).cast::<u16>().write_unaligned(bytes);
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
        Self { heap, trains: LatestTrains::default(), slots, arrived: Vec::new() }
    }

    /// Shows `take` each arrival. A large one's slot is up for adoption meanwhile, and is replaced.
    pub fn drain(&mut self, mut take: impl FnMut(ReceivedRun<'_>)) {
        for (details, slot) in self.arrived.drain(..).zip(&mut self.slots) {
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

    use super::*;

    #[test]
    fn an_arrival_says_whether_it_came_by_the_sockets_own_interface() {
        let socket = DatagramSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket.date_arrivals();
        let mut recv_batch = RecvBatch::new(SharedHeap::create(1).unwrap().0);
        for interface in [None, Some("lo")] {
            socket.leave_by(interface);
            socket.udp.send_to(&[0], socket.address().unwrap()).unwrap();
            poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
            socket.receive(&mut recv_batch);
            let mut arrivals = Vec::new();
            recv_batch.drain(|it| arrivals.push((it.at.is_some(), socket.leaves_by(it.interface))));
            assert_eq!(arrivals, [(true, interface.is_some())]);
        }
    }
}
