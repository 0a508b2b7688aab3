//! The system calls that no crate here wraps.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use bytemuck::Pod;

pub const PACKET_ADD_MEMBERSHIP: i32 = 1;
pub const PACKET_STATISTICS: i32 = 6;
pub const PACKET_QDISC_BYPASS: i32 = 20;
pub const PACKET_IGNORE_OUTGOING: i32 = 23;

fn check(status: i32) -> io::Result<i32> {
    if status < 0 { Err(io::Error::last_os_error()) } else { Ok(status) }
}

/// Binds a packet socket to an EtherType, on one interface or with 0 on all.
pub fn bind_packet(socket: impl AsFd, ether_type: u16, index: u32) -> io::Result<()> {
    let address = libc::sockaddr_ll {
        sll_family: libc::AF_PACKET as u16,
        sll_protocol: ether_type.to_be(),
        sll_ifindex: index as i32,
        sll_hatype: 0,
        sll_pkttype: 0,
        sll_halen: 0,
        sll_addr: [0; 8],
    };
    let (socket, length) = (socket.as_fd().as_raw_fd(), size_of_val(&address) as u32);
    // SAFETY: the pointer and the length describe `address`, which the kernel only reads.
    check(unsafe { libc::bind(socket, (&raw const address).cast(), length) }).map(drop)
}

pub fn set_packet_option(socket: impl AsFd, name: i32, value: &[u8]) -> io::Result<()> {
    let (socket, length) = (socket.as_fd().as_raw_fd(), value.len() as u32);
    // SAFETY: the pointer and the length describe `value`, which the kernel only reads.
    check(unsafe {
        libc::setsockopt(socket, libc::SOL_PACKET, name, value.as_ptr().cast(), length)
    })
    .map(drop)
}

pub fn packet_option<T: Pod>(socket: impl AsFd, name: i32) -> io::Result<T> {
    let (socket, mut value, mut length) =
        (socket.as_fd().as_raw_fd(), T::zeroed(), size_of::<T>() as u32);
    // SAFETY: the kernel writes at most `length` bytes, and any bytes are a valid `T`.
    check(unsafe {
        libc::getsockopt(socket, libc::SOL_PACKET, name, (&raw mut value).cast(), &mut length)
    })?;
    Ok(value)
}

/// Sends up to 64 frames in one call, and says how many the kernel took.
pub fn send_many<'a>(socket: impl AsFd, frames: impl Iterator<Item = &'a [u8]>) -> usize {
    let mut slices = [io::IoSlice::new(&[]); 64];
    let count =
        slices.iter_mut().zip(frames).map(|(it, frame)| *it = io::IoSlice::new(frame)).count();
    let mut headers = slices.each_mut().map(|slice| {
        // SAFETY: a header of zeros is valid, and names no address and no control data.
        let mut header: libc::mmsghdr = unsafe { std::mem::zeroed() };
        (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (std::ptr::from_mut(slice).cast(), 1);
        header
    });
    let socket = socket.as_fd().as_raw_fd();
    // SAFETY: an `IoSlice` is an `iovec`. The headers, slices and frames all outlive the call.
    let sent = unsafe { libc::sendmmsg(socket, headers.as_mut_ptr(), count as u32, 0) };
    sent.max(0) as usize
}

/// Runs an ethtool command. `data` begins with its number, and receives its answer.
///
/// Some commands write as much as the driver has, whatever the caller expects. So the answer is taken in
/// memory that ends at a page which cannot be written, and one that is too long fails with `EFAULT`.
pub fn ethtool(socket: impl AsFd, interface: &str, data: &mut [u8]) -> io::Result<()> {
    /// A multiple of every page size in use.
    const GUARD: usize = 64 << 10;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_data: std::ptr::null_mut() },
    };
    let name = interface.bytes().take(libc::IFNAMSIZ - 1);
    request.ifr_name.iter_mut().zip(name).for_each(|(to, byte)| *to = byte as libc::c_char);
    let (room, flags) =
        (data.len().next_multiple_of(GUARD), libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: the mapping is new and private to this call. Its first `room` bytes are made accessible before
    // they are used, `data` fits in them, and the kernel cannot write beyond them.
    unsafe {
        let start = libc::mmap(std::ptr::null_mut(), room + GUARD, libc::PROT_NONE, flags, -1, 0);
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let result = check(libc::mprotect(start, room, libc::PROT_READ | libc::PROT_WRITE))
            .and_then(|_| {
                start.cast::<u8>().copy_from(data.as_ptr(), data.len());
                request.ifr_ifru.ifru_data = start.cast();
                check(libc::ioctl(
                    socket.as_fd().as_raw_fd(),
                    libc::SIOCETHTOOL as _,
                    &mut request,
                ))?;
                start.cast::<u8>().copy_to(data.as_mut_ptr(), data.len());
                Ok(())
            });
        libc::munmap(start, room + GUARD);
        result
    }
}

/// A number that no other network namespace has had since the machine started. It is 0 before Linux 5.14.
pub fn namespace_cookie(socket: impl AsFd) -> u64 {
    const SO_NETNS_COOKIE: i32 = 71;
    let (socket, mut cookie, mut length) = (socket.as_fd().as_raw_fd(), 0_u64, 8);
    // SAFETY: the kernel writes at most `length` bytes.
    unsafe {
        libc::getsockopt(
            socket,
            libc::SOL_SOCKET,
            SO_NETNS_COOKIE,
            (&raw mut cookie).cast(),
            &mut length,
        )
    };
    cookie
}
