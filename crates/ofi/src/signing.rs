//! Keeps strangers from a provider that uses TCP, by MD5 signatures (RFC 2385).
//!
//! A provider parses whatever reaches its listener, and one bad message can crash it. So the kernel is told to drop
//! every segment that lacks the job's signature. libfabric has no way to ask for that, and does not show its
//! sockets. So its listener is found among the process's descriptors, and its calls of `connect` are
//! [redirected](crate::imports), to sign each socket before it sends anything.

use std::cell::Cell;
use std::ffi::c_int;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};

use socket2::{SockRef, Socket};

use crate::imports::Import;

type Connect = unsafe extern "C" fn(c_int, *const libc::sockaddr, libc::socklen_t) -> c_int;

static CONNECT: Import = Import::new(c"connect");

/// The kernel's state of a listener.
const LISTEN: u8 = 10;

thread_local! {
    /// The secret of the endpoint that this thread is driving. Others in the process may use libfabric too.
    static SECRET: Cell<Option<[u8; 16]>> = const { Cell::new(None) };
}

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
        // SAFETY: it has the type of `connect`.
        unsafe { CONNECT.redirect(sign_and_connect as Connect as usize)? };
        Ok(Some(Self { listener, secret }))
    }

    pub fn set_secret(&mut self, secret: [u8; 16]) -> io::Result<()> {
        self.secret = secret;
        sign(&self.listener, secret)
    }

    /// Runs `work`, which calls the provider, and signs the connections that it makes if there is a `signer`.
    pub fn cover<T>(signer: Option<&Self>, work: impl FnOnce() -> T) -> T {
        SECRET.set(signer.map(|it| it.secret));
        let result = work();
        SECRET.set(None);
        result
    }
}

unsafe extern "C" fn sign_and_connect(
    number: c_int,
    to: *const libc::sockaddr,
    length: libc::socklen_t,
) -> c_int {
    if let Some(secret) = SECRET.get().filter(|_| number >= 0) {
        // SAFETY: the caller has it open.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        let socket = SockRef::from(&descriptor);
        // The failure has set `errno`.
        if state(&socket).is_some() && sign(&socket, secret).is_err() {
            return -1;
        }
    }
    // SAFETY: that is where the caller would have gone, and these are its own arguments.
    unsafe {
        let next = CONNECT.next().map(|it| std::mem::transmute::<usize, Connect>(it));
        next.unwrap_or(libc::connect)(number, to, length)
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::time::{Duration, Instant};

    use graywire_transport::PrivateHeap;

    use super::*;
    use crate::Endpoint;

    #[test]
    fn whoever_redirected_connect_before_is_still_called() {
        static OTHER: Import = Import::new(c"connect");
        static IS_CALLED: AtomicBool = AtomicBool::new(false);
        unsafe extern "C" fn note(number: c_int, to: *const libc::sockaddr, length: u32) -> c_int {
            IS_CALLED.store(true, SeqCst);
            // SAFETY: these are the caller's own arguments.
            unsafe { libc::connect(number, to, length) }
        }
        // SAFETY: it has the type of `connect`.
        let redirect = || unsafe { OTHER.redirect(note as Connect as usize).unwrap() };
        let open = || Endpoint::open("tcp", ([127, 0, 0, 1], 0).into());
        let [Ok(mut from), Ok(mut to)] = [open(), open()] else { return };
        redirect();
        assert!(from.require([1; 16]).unwrap() && to.require([1; 16]).unwrap());
        redirect();
        let (began, mut has_arrived) = (Instant::now(), false);
        while !has_arrived {
            assert!(began.elapsed() < Duration::from_secs(60), "the connection was not signed");
            from.send(to.address().unwrap(), vec![1]);
            from.flush();
            from.receive(&PrivateHeap, |_, _| {});
            to.receive(&PrivateHeap, |_, _| has_arrived = true);
        }
        assert!(IS_CALLED.load(SeqCst));
    }
}
