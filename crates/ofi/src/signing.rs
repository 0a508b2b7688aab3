//! Keeps strangers from a provider that uses TCP, by MD5 signatures (RFC 2385).
//!
//! A provider parses whatever reaches its listener, and one bad message can crash it. So the kernel is told to drop
//! every segment that lacks the job's signature.

use std::io;
use std::os::fd::AsRawFd;

use socket2::Socket;

/// The kernel's `tcp_md5sig`.
#[repr(C, align(8))]
struct TcpMd5Sig {
    peer: [u8; 128],
    flags: u8,
    prefix_bits: u8,
    secret_bytes: u16,
    interface: u32,
    secret: [u8; 80],
}

/// `None` for anything but a TCP socket.
pub fn state(socket: &Socket) -> Option<u8> {
    let (mut state, mut length) = (0_u8, 1);
    // SAFETY: the kernel writes no more than `length`, and `tcp_info` begins with the state.
    let result = unsafe {
        let state = (&raw mut state).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, state, &mut length)
    };
    (result == 0).then_some(state)
}

/// For every peer of the socket's own family.
pub fn sign(socket: &Socket, secret: [u8; 16]) -> io::Result<()> {
    let mut request = TcpMd5Sig {
        peer: [0; 128],
        flags: 1, // TCP_MD5SIG_FLAG_PREFIX
        prefix_bits: 0,
        secret_bytes: secret.len() as u16,
        interface: 0,
        secret: [0; 80],
    };
    request.peer[..2].copy_from_slice(&socket.local_addr()?.family().to_ne_bytes());
    request.secret[..secret.len()].copy_from_slice(&secret);
    let (level, option, length) = (libc::IPPROTO_TCP, libc::TCP_MD5SIG_EXT, size_of_val(&request));
    // SAFETY: the pointer and the length describe `request`, which the kernel only reads.
    check(unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            level,
            option,
            (&raw const request).cast(),
            length as _,
        )
    })
}

fn check(result: i32) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
