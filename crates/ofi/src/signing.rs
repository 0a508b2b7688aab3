//! Keeps strangers from a provider that uses TCP, by MD5 signatures (RFC 2385).
//!
//! A provider parses whatever reaches its listener, and one bad message can crash it. So the kernel is told to drop
//! every segment that lacks the job's signature. libfabric has no way to ask for that, and does not show its
//! sockets: they are found among the process's descriptors, by their addresses.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::time::{Duration, Instant};

use socket2::{SockAddr, SockRef, Socket};

/// How often to look for new attempts to reach a peer that has not answered.
const SCAN_INTERVAL: Duration = Duration::from_millis(20);
/// The kernel's states of a connection.
const SYN_SENT: u8 = 2;
const LISTEN: u8 = 10;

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

pub struct Signer {
    listener: Socket,
    secret: [u8; 16],
    /// At the last scan: when it was, the peers that were being dialled, and the cookies of the sockets.
    scanned_at: Instant,
    peers: BTreeSet<SocketAddr>,
    signed: BTreeSet<u64>,
}

impl Signer {
    /// Closes the listener on `address` to all who lack `secret`. `None` if the provider does not use TCP.
    pub fn guard(address: SocketAddr, secret: [u8; 16]) -> io::Result<Option<Self>> {
        let is_wanted = |it: &Socket| {
            state(it) == Some(LISTEN) && it.local_addr().is_ok_and(|it| it == address.into())
        };
        let Some(listener) = find(is_wanted)?.pop() else { return Ok(None) };
        sign(&listener, secret)?;
        listener.set_nonblocking(true)?;
        // These came too early to be checked.
        while listener.accept().is_ok() {}
        let (peers, signed) = Default::default();
        Ok(Some(Self { listener, secret, scanned_at: Instant::now(), peers, signed }))
    }

    pub fn set_secret(&mut self, secret: [u8; 16]) -> io::Result<()> {
        self.secret = secret;
        sign(&self.listener, secret)
    }

    /// Signs the provider's attempts to connect to `peers`. Each has sent its first segment already, to no avail.
    /// It is begun again, so as not to wait a second for that to be repeated.
    pub fn sign_attempts(&mut self, peers: BTreeSet<SocketAddr>) {
        let is_news = !peers.is_subset(&self.peers);
        if is_news || !peers.is_empty() && self.scanned_at.elapsed() > SCAN_INTERVAL {
            let wanted = |it: &Socket| dialled(it).filter(|peer| peers.contains(peer));
            let known = std::mem::take(&mut self.signed);
            for socket in find(|it| wanted(it).is_some()).unwrap_or_default() {
                let Some((peer, cookie)) = wanted(&socket).zip(socket.cookie().ok()) else {
                    continue;
                };
                if !known.contains(&cookie) && sign(&socket, self.secret).is_ok() {
                    dial_again(&socket, peer);
                }
                self.signed.insert(cookie);
            }
            self.scanned_at = Instant::now();
        }
        self.peers = peers;
    }
}

/// Duplicates of this process's sockets that are wanted.
fn find(is_wanted: impl Fn(&Socket) -> bool) -> io::Result<Vec<Socket>> {
    let entries = std::fs::read_dir("/proc/self/fd")?.flatten();
    let numbers = entries.filter_map(|it| it.file_name().to_str()?.parse::<RawFd>().ok());
    let duplicate = |number| {
        // SAFETY: another thread may close it at any time, so it is only asked questions, and those are
        // asked again of the duplicate.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        let socket = SockRef::from(&descriptor);
        is_wanted(&socket).then(|| socket.try_clone().ok())?.filter(&is_wanted)
    };
    Ok(numbers.filter_map(duplicate).collect())
}

/// `None` for anything but a TCP socket.
fn state(socket: &Socket) -> Option<u8> {
    let (mut state, mut length) = (0_u8, 1);
    // SAFETY: the kernel writes no more than `length`, and `tcp_info` begins with the state.
    let result = unsafe {
        let state = (&raw mut state).cast();
        libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, state, &mut length)
    };
    (result == 0).then_some(state)
}

/// Whom a socket is trying to reach, which `getpeername` does not say until it has succeeded.
fn dialled(socket: &Socket) -> Option<SocketAddr> {
    state(socket).filter(|&it| it == SYN_SENT)?;
    let own = socket.local_addr().ok()?;
    // SAFETY: the storage holds any address. The kernel wants exactly this family's length, and writes that.
    let found = unsafe {
        SockAddr::try_init(|storage, length| {
            let (level, option) = (libc::SOL_SOCKET, libc::SO_PEERNAME);
            *length = own.len();
            check(libc::getsockopt(socket.as_raw_fd(), level, option, storage.cast(), length))
        })
    };
    found.ok()?.1.as_socket()
}

/// If this fails, the provider sees an error, and makes another socket.
fn dial_again(socket: &Socket, peer: SocketAddr) {
    let nobody = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    // SAFETY: the pointer and the length describe `nobody`.
    unsafe { libc::connect(socket.as_raw_fd(), &nobody, size_of_val(&nobody) as _) };
    let _ = socket.set_nonblocking(true).and_then(|()| socket.connect(&peer.into()));
}

/// For every peer of the socket's own family.
fn sign(socket: &Socket, secret: [u8; 16]) -> io::Result<()> {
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
