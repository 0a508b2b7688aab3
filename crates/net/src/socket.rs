//! A UDP socket that moves many datagrams in each system call: `sendmmsg` and `recvmmsg`, with GSO and GRO.
//!
//! The wrappers in common use give all of a call's messages the same segment size, or send only one
//! message at a time, so the headers are built by hand.

#![allow(unsafe_code)]

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::ptr;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_os::{cables, now, ports};
use graywire_wire::Time;
use nix::errno::Errno;
use nix::sys::socket::{
    AddressFamily, SockFlag, SockType, SockaddrLike, SockaddrStorage, bind, getsockopt, setsockopt,
    socket, sockopt,
};
use parking_lot::Mutex;

pub use super::arrivals::{ReceivedRun, RecvBatch};

/// What to ask for each way. The kernel grants at most `net.core.rmem_max` and `wmem_max`.
const BUFFER_BYTES: usize = 8 << 20;
const SMALL_BUFFER_BYTES: usize = 512 << 10;

/// Room for two control messages of one integer each, one of a time and one of an interface, suitably aligned.
pub(super) type Control = [u64; 15];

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
    /// They have the same port where that is free, which keeps the job's roster short.
    pub fn bind_each(
        addresses: impl Iterator<Item = IpAddr>,
        range: Option<&RangeInclusive<u16>>,
    ) -> io::Result<Vec<Self>> {
        let mut common_port = None;
        let bind = |ip: IpAddr| {
            let socket = match range.filter(|_| ip.is_unspecified()) {
                Some(range) => {
                    Self { awaited: Some(*range.start()), ..Self::new(open(ip)?.into())? }
                }
                None => {
                    let alike = common_port.and_then(|it| Self::bind_freely((ip, it).into()).ok());
                    let socket =
                        alike.map_or_else(|| ports::bind_one(ip, range, Self::bind_freely), Ok)?;
                    common_port = Some(socket.address()?.port());
                    socket
                }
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

    /// A socket on the same address and port, which is only for receiving.
    pub(super) fn on_same_port(&self) -> io::Result<Self> {
        let (address, udp) = (self.address()?, open(self.address()?.ip())?);
        // This one was bound without it, and so has a port that nobody else had.
        setsockopt(&self.udp, sockopt::ReusePort, &true)?;
        setsockopt(&udp, sockopt::ReusePort, &true)?;
        let _ = setsockopt(&udp, sockopt::IpFreebind, &true);
        let socket = Self::new(udp.into())?;
        socket.date_arrivals();
        bind(socket.udp.as_raw_fd(), &SockaddrStorage::from(address))?;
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

    /// The index of the interface that its datagrams now leave by, if it has been told of one.
    pub(super) fn pin_index(&self) -> Option<u32> {
        Some(self.index.load(Ordering::Relaxed)).filter(|&it| it != 0)
    }

    /// Has the kernel look for the neighbour at this address, at no cost to this socket's queue. Whoever
    /// listens there gets an empty datagram, which means nothing.
    pub(super) fn knock(&self, to: SocketAddr) -> io::Result<()> {
        let socket = self.on_another_port()?;
        socket.leave_as(self);
        socket.udp.send_to(&[], to).map(drop)
    }

    /// Whether ARP has found a neighbour on the way out, or `None` if it has not been asked to.
    ///
    /// It asks for that entry alone. To list the table takes the square of its length, under a lock that all namespaces share.
    pub(super) fn arp_entry(&self, to: Ipv4Addr) -> Option<bool> {
        let way_out = || cables::way_out(self.address().ok()?.ip(), to.into());
        let name = self.interface().or_else(way_out)?;
        // SAFETY: it has only integers.
        let mut request: libc::arpreq = unsafe { std::mem::zeroed() };
        request.arp_pa.sa_family = libc::AF_INET as _;
        // The port comes before the address.
        request.arp_pa.sa_data[2..6].copy_from_slice(&to.octets().map(|it| it as _));
        request.arp_dev.iter_mut().zip(name.bytes()).for_each(|(to, byte)| *to = byte as _);
        // SAFETY: the call reads and writes one request.
        let status =
            unsafe { libc::ioctl(self.udp.as_raw_fd(), libc::SIOCGARP as _, &mut request) };
        (status == 0).then_some(request.arp_flags & libc::ATF_COM != 0)
    }

    /// How much has yet to leave the host, counting the kernel's overhead.
    pub(super) fn unsent_bytes(&self) -> usize {
        let mut bytes: libc::c_int = 0;
        // SAFETY: the call writes one integer.
        unsafe { libc::ioctl(self.udp.as_raw_fd(), libc::TIOCOUTQ as _, &mut bytes) };
        bytes as usize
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

    /// What to tell the transport that it holds, of which senders fill half. A stock kernel's socket cannot spare both
    /// that margin and the kernel's own, which trains hardly use.
    pub fn offered_bytes(&self) -> io::Result<usize> {
        self.queue_bytes().map(|it| it.max((2 * it).min(SMALL_BUFFER_BYTES)))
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

pub(super) fn header(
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
