//! TCP MD5 signatures (RFC 2385): has the kernel sign a connection's segments, and drop those that are not
//! signed.
//!
//! The close that tells of an exit is sent after the process has gone, so only the kernel can vouch
//! for it. Routers protect their sessions from forged resets in the same way.

#![allow(unsafe_code)]

use std::io;
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::sys::socket::{SockaddrLike, SockaddrStorage};

/// The places of `tcpi_last_ack_recv` and `tcpi_rcv_ooopack` in the kernel's `tcp_info`.
const SINCE_LAST_ACK: usize = 14;
const OUT_OF_ORDER: usize = 56;

/// The kernel's `tcp_md5sig`.
#[repr(C, align(8))]
struct TcpMd5Sig {
    peer: [u8; 128],
    flags_and_prefix: [u8; 2],
    secret_bytes: u16,
    interface: u32,
    secret: [u8; 80],
}

/// From now on, both ways. Until `peer` has done the same, the two hear nothing of each other.
pub fn sign(socket: &TcpStream, secret: [u8; 16]) -> io::Result<()> {
    set(socket, socket.peer_addr()?, &secret)
}

/// Whether this kernel can, and can say that nothing unsigned is waiting. It is asked to forget a secret that it was never told.
pub fn can_sign(socket: &TcpStream) -> bool {
    let answer = socket.peer_addr().and_then(|peer| set(socket, peer, &[]));
    answer.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) && gaps(socket).is_some()
}

/// Whether a connection that has ended was signed to the last. The kernel is asked to forget its secret, and is then
/// given it back, since the other end would drop a FIN that was not signed.
pub fn was_signed(socket: &TcpStream, peer: SocketAddr, secret: [u8; 16]) -> bool {
    set(socket, peer, &[]).inspect(|()| drop(set(socket, peer, &secret))).is_ok()
}

/// Whether any segment has come out of order. The kernel would keep such a one, unsigned or not, until the gap was filled.
pub fn has_had_gaps(socket: &TcpStream) -> bool {
    gaps(socket).is_some_and(|count| count > 0)
}

/// Whether the other end's kernel has yet to acknowledge anything that was written.
pub fn has_backlog(socket: &TcpStream) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the kernel writes one integer.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    bytes > 0
}

/// For how long the other end's kernel has acknowledged nothing, not even a keepalive.
pub fn silence(socket: &TcpStream) -> Duration {
    Duration::from_millis(info(socket, SINCE_LAST_ACK).unwrap_or(0).into())
}

/// `None` before Linux 5.4.
fn gaps(socket: &TcpStream) -> Option<u32> {
    info(socket, OUT_OF_ORDER)
}

fn info(socket: &TcpStream, place: usize) -> Option<u32> {
    let mut info = [0_u32; OUT_OF_ORDER + 1];
    let (fd, mut length) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes.
    unsafe {
        libc::getsockopt(
            fd,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    (length as usize >= size_of_val(&info[..=place])).then_some(info[place])
}

fn set(socket: &TcpStream, peer: SocketAddr, secret: &[u8]) -> io::Result<()> {
    let mut request = TcpMd5Sig {
        peer: [0; 128],
        flags_and_prefix: [0; 2],
        secret_bytes: secret.len() as u16,
        interface: 0,
        secret: [0; 80],
    };
    request.secret[..secret.len()].copy_from_slice(secret);
    let (peer, length) = (SockaddrStorage::from(peer), size_of::<TcpMd5Sig>() as libc::socklen_t);
    // SAFETY: an address has the length that it says, at most 128, and the kernel reads `request` only.
    let result = unsafe {
        request.peer.as_mut_ptr().copy_from(peer.as_ptr().cast(), peer.len() as usize);
        let request = (&raw const request).cast();
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_MD5SIG, request, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
