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

#[cfg(test)]
pub mod tests {
    use std::ffi::c_int;
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
    use std::time::{Duration, Instant};

    use graywire_transport::PrivateHeap;

    use crate::Endpoint;
    use crate::imports::Import;
    use crate::tcp::Connect;

    static IS_CALLED: AtomicBool = AtomicBool::new(false);

    fn redirect() {
        static OTHER: Import = Import::new(c"connect");
        unsafe extern "C" fn note(number: c_int, to: *const libc::sockaddr, length: u32) -> c_int {
            IS_CALLED.store(true, SeqCst);
            // SAFETY: these are the caller's own arguments.
            unsafe { libc::connect(number, to, length) }
        }
        // SAFETY: it has the type of `connect`.
        unsafe { OTHER.redirect(note as Connect as usize).unwrap() };
    }

    /// Whichever test opens the first endpoint, another has redirected `connect` before that.
    pub fn open() -> std::io::Result<Endpoint> {
        let address = ([127, 0, 0, 1], 0).into();
        crate::raw::RawEndpoint::open("tcp", address).map(|_| redirect())?;
        Endpoint::open("tcp", address)
    }

    #[test]
    fn whoever_redirected_connect_before_is_still_called() {
        let [Ok(mut from), Ok(mut to)] = [open(), open()] else { return };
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
