//! Makes the TCP sockets of a provider end when their endpoint, or its peer, does.
//!
//! While a provider keeps a connection it refuses another from the same address and process id, which a container's
//! replacement has. So a connection that is not answered is given up soon (RFC 5482), and a forked child's copies keep
//! neither a connection nor the port. libfabric does not show its sockets. So its listener is found among the process's
//! descriptors, and its calls of `connect` are [redirected](crate::imports).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ffi::c_int;
use std::io;
use std::mem::ManuallyDrop;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;

use graywire_os::fork::{ProcessLocal, Unshared};
use socket2::{SockRef, Socket, TcpKeepalive};

use crate::imports::Import;
use crate::signing::{sign, state};

pub type Connect = unsafe extern "C" fn(c_int, *const libc::sockaddr, libc::socklen_t) -> c_int;

static CONNECT: Import = Import::new(c"connect");

/// The kernel's state of a listener.
const LISTEN: u8 = 10;
/// To give up too soon costs only some datagrams and a new connection.
const MOST_SILENCE: Duration = Duration::from_secs(4);

thread_local! {
    /// That of the endpoint which this thread is driving. Others in the process may use libfabric too.
    /// It has no destructor, since a job may be closed after its thread's have run.
    static DIALLER: ManuallyDrop<Cell<Option<Dialler>>> = const { ManuallyDrop::new(Cell::new(None)) };
}

#[derive(Default)]
struct Dialler {
    secret: Option<[u8; 16]>,
    /// The cookie of the socket that was last dialled under each number.
    dialled: BTreeMap<RawFd, u64>,
}

/// It must be dropped before the provider's endpoint is closed.
pub struct TcpSockets {
    listener: ProcessLocal<Unshared<Socket>>,
    _providers_listener: Unshared<BorrowedFd<'static>>,
    dialler: Dialler,
}

impl TcpSockets {
    /// Those of the endpoint on `address`. `None` if its provider does not use TCP.
    pub fn of(address: SocketAddr) -> io::Result<Option<Self>> {
        let is_wanted = |_, it: &Socket| {
            state(it) == Some(LISTEN) && it.local_addr().is_ok_and(|it| it == address.into())
        };
        let Some((number, listener)) = find(is_wanted)?.next() else { return Ok(None) };
        limit_silence(&listener)?;
        // Only signatures cannot do without it.
        let _ = redirect();
        Ok(Some(Self {
            listener: ProcessLocal::new(Unshared::new(listener)),
            // SAFETY: the provider keeps it open for as long as its endpoint.
            _providers_listener: Unshared::new(unsafe { BorrowedFd::borrow_raw(number) }),
            dialler: Dialler::default(),
        }))
    }

    /// Closes the listener to all who lack `secret`, and signs later connections with it.
    pub fn require(&mut self, secret: [u8; 16]) -> io::Result<()> {
        sign(&self.listener, secret)?;
        if self.dialler.secret.replace(secret).is_none() {
            self.listener.set_nonblocking(true)?;
            // These came too early to be checked.
            while self.listener.accept().is_ok() {}
            redirect()?;
        }
        Ok(())
    }

    /// Runs `work`, which calls the provider, and takes the connections that it makes for these `sockets`.
    pub fn cover<T>(sockets: &mut Option<Self>, work: impl FnOnce() -> T) -> T {
        let Some(Self { dialler, .. }) = sockets else { return work() };
        DIALLER.with(|it| it.set(Some(std::mem::take(dialler))));
        let result = work();
        *dialler = DIALLER.with(|it| it.take()).unwrap_or_default();
        result
    }
}

/// Unlike a close, a shutdown ends a socket of which a child has a copy.
impl Drop for TcpSockets {
    fn drop(&mut self) {
        let own = self.listener.local_addr().ok().filter(|_| !self.listener.is_inherited());
        let Some(address) = own else { return };
        let is_own = |number, it: &Socket| {
            let is_dialled = |cookie| self.dialler.dialled.get(&number) == Some(&cookie);
            state(it).is_some()
                && (it.local_addr().is_ok_and(|it| it == address)
                    || it.cookie().is_ok_and(is_dialled))
        };
        for (_, socket) in find(is_own).into_iter().flatten() {
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

/// A listener's connections inherit this.
fn limit_silence(socket: &Socket) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(MOST_SILENCE / 2).with_interval(MOST_SILENCE / 4);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(MOST_SILENCE))
}

fn redirect() -> io::Result<()> {
    // SAFETY: it has the type of `connect`.
    unsafe { CONNECT.redirect(prepare_and_connect as Connect as usize) }
}

impl Dialler {
    fn prepare(&mut self, number: RawFd, socket: &Socket) -> io::Result<()> {
        self.dialled.extend(socket.cookie().map(|cookie| (number, cookie)));
        limit_silence(socket)?;
        self.secret.map_or(Ok(()), |secret| sign(socket, secret))
    }
}

unsafe extern "C" fn prepare_and_connect(
    number: c_int,
    to: *const libc::sockaddr,
    length: libc::socklen_t,
) -> c_int {
    if number >= 0
        && let Some(mut dialler) = DIALLER.with(|it| it.take())
    {
        // SAFETY: the caller has it open.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        let socket = SockRef::from(&descriptor);
        let has_failed = state(&socket).is_some() && dialler.prepare(number, &socket).is_err();
        DIALLER.with(|it| it.set(Some(dialler)));
        // The failure has set `errno`.
        if has_failed {
            return -1;
        }
    }
    // SAFETY: that is where the caller would have gone, and these are its own arguments.
    unsafe {
        let next = CONNECT.next().map(|it| std::mem::transmute::<usize, Connect>(it));
        next.unwrap_or(libc::connect)(number, to, length)
    }
}

/// The numbers of this process's sockets that are wanted, and duplicates of those.
fn find(
    is_wanted: impl Fn(RawFd, &Socket) -> bool,
) -> io::Result<impl Iterator<Item = (RawFd, Socket)>> {
    let entries = std::fs::read_dir("/proc/self/fd")?.flatten();
    let numbers = Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
    Ok(numbers.into_iter().filter_map(move |number| {
        // SAFETY: another thread may close it at any time, so it is only asked questions, and those are
        // asked again of the duplicate.
        let descriptor = unsafe { BorrowedFd::borrow_raw(number) };
        let socket = SockRef::from(&descriptor);
        let duplicate = is_wanted(number, &socket).then(|| socket.try_clone().ok())??;
        is_wanted(number, &duplicate).then_some((number, duplicate))
    }))
}
