//! Forges TCP segments on the loopback.

#![allow(unsafe_code)]
#![allow(dead_code, reason = "each test program uses a part")]

use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, SockaddrIn, getpeername,
    getsockname, sendto, socket,
};

pub const FIN_ACK: u8 = 0x11;
pub const RESET: u8 = 0x04;

/// What this end expects next, and what it would send next. It asks the kernel, in place of listening in.
fn sequence_numbers(socket: RawFd) -> Option<[u32; 2]> {
    // SAFETY: each option is an integer, as is what it is given.
    let set = |option, value: i32| unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, option, (&raw const value).cast(), 4) == 0
    };
    let of_queue = |queue| {
        let (mut number, mut length) = (0_u32, 4);
        set(libc::TCP_REPAIR_QUEUE, queue);
        let (level, option) = (libc::IPPROTO_TCP, libc::TCP_QUEUE_SEQ);
        // SAFETY: as above.
        unsafe { libc::getsockopt(socket, level, option, (&raw mut number).cast(), &mut length) };
        number
    };
    let numbers = set(libc::TCP_REPAIR, 1).then(|| [1, 2].map(of_queue));
    set(libc::TCP_REPAIR, -1);
    numbers
}

/// Sends `victim` a segment in its peer's name, `gap` bytes ahead of the stream. `None` if it is no connection on the loopback.
pub fn forge(raw: &OwnedFd, victim: RawFd, flags: u8, gap: u32) -> Option<()> {
    let (to, from) =
        (getsockname::<SockaddrIn>(victim).ok()?, getpeername::<SockaddrIn>(victim).ok()?);
    let [sequence, acknowledged] = sequence_numbers(victim).filter(|_| to.ip().is_loopback())?;
    let mut segment = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    segment.extend([sequence.wrapping_add(gap), acknowledged].map(u32::to_be_bytes).concat());
    segment.extend([5 << 4, flags, 1, 0, 0, 0, 0, 0]);
    let covered = [&from.ip().octets()[..], &to.ip().octets(), &[0, 6, 0, 20], &segment].concat();
    let sum: u32 = covered.as_chunks().0.iter().map(|&it| u32::from(u16::from_be_bytes(it))).sum();
    segment[16..18].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
    sendto(raw.as_raw_fd(), &segment, &to, MsgFlags::empty()).ok().map(drop)
}

/// It needs root.
pub fn raw_socket() -> nix::Result<OwnedFd> {
    socket(AddressFamily::Inet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::Tcp)
}
