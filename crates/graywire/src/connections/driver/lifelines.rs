//! TCP connections that carry nothing, and are there so that a peer's kernel says when it has died.
//!
//! A killed process says no goodbye, and UDP cannot tell its silence from a pause or a dead network.
//! But its kernel closes its TCP connections. Each side of a session connects to the other's greeters
//! on two rails, so one may be dead. An end is only a hint, which a proxy could also give: the session
//! then [asks the peer](crate::connections::session::Session::doubt). Where TCP is blocked, or
//! descriptors are scarce, there is the deadline.

use std::io::{self, ErrorKind, Read};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_rdma::rendezvous::PeerId;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::resource::{Resource, getrlimit};
use rustc_hash::FxHashMap;
use socket2::{Domain, SockRef, Socket, Type};

const RAILS_EACH: usize = 2;
/// They take no more than one in so many of the descriptors that the process may have.
const DESCRIPTORS_PER_LINE: u64 = 4;

pub(super) struct Lifelines {
    poller: Epoll,
    /// By its descriptor. One that this side has made has its session and its rail.
    lines: FxHashMap<u64, Line>,
}

struct Line {
    stream: Unshared<TcpStream>,
    owner: Option<(PeerId, usize)>,
}

pub(super) fn listen(address: SocketAddr) -> io::Result<Unshared<TcpListener>> {
    let socket = open(address)?;
    socket.set_reuse_address(true)?;
    // A new address of IPv6 is tentative for a second. This option serves both families.
    socket.set_freebind_v4(true)?;
    socket.bind(&address.into())?;
    socket.listen(libc::SOMAXCONN)?;
    Ok(Unshared::new(socket.into()))
}

fn open(like: SocketAddr) -> io::Result<Socket> {
    Socket::new(Domain::for_address(like), Type::STREAM.nonblocking(), None)
}

impl Lifelines {
    pub fn new() -> io::Result<Self> {
        let poller = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        Ok(Self { poller, lines: FxHashMap::default() })
    }

    /// Connects to a session's peer by a rail that has just worked, unless it has enough lines.
    pub fn attach(&mut self, session: PeerId, rail: usize, to: SocketAddr) {
        let owners = self.lines.values().filter_map(|it| it.owner);
        let rails = Vec::from_iter(owners.filter(|it| it.0 == session).map(|it| it.1));
        if rails.len() < RAILS_EACH
            && !rails.contains(&rail)
            && let Ok(socket) = open(to)
        {
            // The poller tells of a failure.
            let _ = socket.connect(&to.into());
            self.keep(socket.into(), Some((session, rail)));
        }
    }

    /// Holds the lines that peers have made, until they close them.
    pub fn accept(&mut self, listener: &TcpListener) {
        while let Ok((stream, _)) = listener.accept() {
            self.keep(stream, None);
        }
    }

    pub fn detach(&mut self, session: PeerId) {
        self.lines.retain(|_, it| it.owner.is_none_or(|(owner, _)| owner != session));
    }

    /// Drops the lines that have ended, and returns the sessions whose peers have closed theirs.
    pub fn poll(&mut self) -> Vec<PeerId> {
        let mut events = [EpollEvent::empty(); 64];
        let ready = self.poller.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        let closed = events[..ready].iter().filter_map(|event| {
            let Line { stream, owner } = self.lines.remove(&event.data())?;
            let _ = self.poller.delete(&stream);
            // A reset, a refusal or a timeout is the network's doing, or that of a peer with no room.
            let is_closed = matches!((&*stream).read(&mut [0]), Ok(0));
            owner.filter(|_| is_closed).map(|(session, _)| session)
        });
        closed.collect()
    }

    fn keep(&mut self, stream: TcpStream, owner: Option<(PeerId, usize)>) {
        let (stream, limit) = (Unshared::new(stream), getrlimit(Resource::RLIMIT_NOFILE));
        let name = stream.as_raw_fd() as u64;
        let watch = || {
            if self.lines.len() as u64 >= limit?.0 / DESCRIPTORS_PER_LINE {
                return Err(io::Error::from(ErrorKind::QuotaExceeded));
            }
            stream.set_nonblocking(true)?;
            Ok(self.poller.add(&stream, EpollEvent::new(EpollFlags::EPOLLIN, name))?)
        };
        match watch() {
            Ok(()) => _ = self.lines.insert(name, Line { stream, owner }),
            Err(_) => _ = SockRef::from(&stream).set_linger(Some(Duration::ZERO)),
        }
    }
}

impl AsFd for Lifelines {
    /// It is readable when a line has ended.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.0.as_fd()
    }
}
