//! Tells the programs on this machine which of its links are faulty, and which it is judging.
//!
//! They connect to an abstract Unix socket, which like the interfaces belongs to the network namespace. Each
//! packet is the whole state: a JSON object from the names of the faulty interfaces to what is wrong with
//! them. It is sent on connecting and at each change, and is repeated while any link is faulty, so that a
//! subscriber can let the verdicts of a stopped agent lapse.
//!
//! A subscriber that has sent [`AGENT_REQUEST`] gets a pair instead: that object, and a list of the
//! interfaces that are *watched*. That is repeated while there are any, and so is a lease too.
//!
//! Any user can take the socket's name while no agent runs. The agent then adds a slash and a random word to it.
//!
//! A rootless container cannot tell root from other users. So the agent has one more such name, whose word is the address
//! of a raw socket. Only a process with rights over the network can open one, and all can see it in `/proc/net/raw`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use graywire_wire::{AGENT_PROTOCOL, AGENT_REQUEST, AGENT_SOCKET, LinkFault};
use nix::sys::socket::{MsgFlags, getsockopt, recv, sockopt::PeerCredentials};
use nix::unistd::geteuid;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::{fresh, log};

/// A quarter of the shortest time for which a subscriber should believe a packet.
const REPEAT: Duration = Duration::from_millis(250);
/// Any user may subscribe, and must not be able to use up the agent's descriptors.
const MAX_SUBSCRIBERS: usize = 512;
/// In one turn, and for the same reason.
const MAX_NEWCOMERS: usize = 64;

pub struct Subscribers {
    /// It must close before the listener that it vouches for.
    _voucher: Option<Socket>,
    listeners: Vec<Socket>,
    /// Whether another user has the usual name, so that it listens only under a spare one.
    is_displaced: bool,
    /// The oldest first.
    sockets: Vec<Subscriber>,
    has_evicted: bool,
    faulty: BTreeMap<String, LinkFault>,
    watched: BTreeSet<String>,
    told_at: Instant,
}

struct Subscriber {
    socket: Socket,
    user: u32,
    /// Whether it has asked which links are watched. Any other takes only the verdicts.
    has_asked: bool,
}

impl Subscriber {
    fn new(socket: Socket) -> Option<Self> {
        Some(Self { user: user_of(&socket)?, socket, has_asked: false })
    }

    fn has_asked(&mut self) -> bool {
        let mut packet = [0; AGENT_REQUEST.len() + 1];
        self.has_asked = self.has_asked
            || recv(self.socket.as_raw_fd(), &mut packet, MsgFlags::MSG_DONTWAIT)
                .is_ok_and(|length| &packet[..length] == AGENT_REQUEST);
        self.has_asked
    }
}

fn address(name: &str) -> io::Result<SockAddr> {
    SockAddr::unix(format!("\0{name}"))
}

fn open() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::SEQPACKET.nonblocking(), None)
}

pub fn listen(name: &str) -> io::Result<Socket> {
    let listener = open()?;
    listener.bind(&address(name)?)?;
    listener.listen(MAX_SUBSCRIBERS as i32).map(|()| listener)
}

/// A listener under a random name, and the raw socket that vouches for it.
fn listen_vouched() -> io::Result<(Socket, Socket)> {
    let word = Ipv4Addr::from_bits(127 << 24 | fresh()? as u32 >> 8);
    let listener = listen(&format!("{AGENT_SOCKET}/{word}"))?;
    let protocol = i32::from(AGENT_PROTOCOL).into();
    let voucher = Socket::new(Domain::IPV4, libc::SOCK_RAW.into(), Some(protocol))?;
    voucher.bind(&SocketAddr::from((word, 0)).into())?;
    Ok((listener, voucher))
}

/// The connections that wait, or as many as one turn may take.
pub fn newcomers(listener: &Socket) -> impl Iterator<Item = Socket> {
    std::iter::from_fn(|| Some(listener.accept().ok()?.0)).take(MAX_NEWCOMERS)
}

/// It never waits, and returns whether the packet went.
pub fn send(to: &Socket, packet: &[u8]) -> bool {
    to.send_with_flags(packet, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).is_ok()
}

fn user_of(socket: &Socket) -> Option<u32> {
    getsockopt(socket, PeerCredentials).ok().map(|it| it.uid())
}

/// Whether one that jobs would believe has the usual name.
fn is_another_agent_running() -> bool {
    let connect = || open().and_then(|it| it.connect(&address(AGENT_SOCKET)?).map(|()| it));
    connect().ok().and_then(|it| user_of(&it)).is_some_and(|it| it == 0 || it == geteuid().as_raw())
}

impl Subscribers {
    pub fn listen() -> io::Result<Self> {
        let (listener, is_displaced) = match listen(AGENT_SOCKET) {
            Err(error)
                if error.kind() == io::ErrorKind::AddrInUse && !is_another_agent_running() =>
            {
                let spare = format!("{AGENT_SOCKET}/{:016x}", fresh()?);
                log(format_args!("another user has @{AGENT_SOCKET}, so this listens on @{spare}"));
                (listen(&spare)?, true)
            }
            listener => (listener?, false),
        };
        let warn =
            |error: &_| log(format_args!("rootless containers will not believe this: {error}"));
        let (vouched, _voucher) = listen_vouched().inspect_err(warn).ok().unzip();
        Ok(Self {
            _voucher,
            listeners: [listener].into_iter().chain(vouched).collect(),
            is_displaced,
            sockets: Vec::new(),
            has_evicted: false,
            faulty: BTreeMap::new(),
            watched: BTreeSet::new(),
            told_at: Instant::now(),
        })
    }

    pub fn count(&self) -> usize {
        self.sockets.len()
    }

    pub fn set(&mut self, interface: &str, fault: Option<LinkFault>) {
        match fault {
            Some(fault) => self.faulty.insert(interface.into(), fault),
            None => self.faulty.remove(interface),
        };
        self.tell(true);
    }

    /// Admits newcomers, and tells the state if that is due or other interfaces are `watched`.
    pub fn serve<'a>(&mut self, watched: impl Iterator<Item = &'a String>) {
        if self.is_displaced
            && let Ok(listener) = listen(AGENT_SOCKET)
        {
            self.listeners.push(listener);
            self.is_displaced = false;
        }
        let known = self.sockets.len();
        let newcomers = self.listeners.iter().flat_map(newcomers);
        self.sockets.extend(newcomers.filter_map(Subscriber::new));
        let watched = BTreeSet::from_iter(watched);
        let has_changed = !watched.iter().copied().eq(&self.watched);
        if has_changed {
            self.watched = watched.into_iter().cloned().collect();
        }
        let is_due = self.told_at.elapsed() >= REPEAT;
        let is_for_all = self.sockets.len() > known || !self.faulty.is_empty() && is_due;
        if is_for_all || has_changed || !self.watched.is_empty() && is_due {
            self.tell(is_for_all || !self.faulty.is_empty());
            self.evict();
        }
    }

    /// While there are too many, hangs up on the oldest of the user who has most.
    fn evict(&mut self) {
        let mut counts = BTreeMap::<u32, usize>::new();
        self.sockets.iter().for_each(|it| *counts.entry(it.user).or_default() += 1);
        while self.sockets.len() > MAX_SUBSCRIBERS
            && let Some((user, count)) = counts.iter_mut().max_by_key(|(_, count)| **count)
            && let Some(oldest) = self.sockets.iter().position(|it| it.user == *user)
        {
            if !std::mem::replace(&mut self.has_evicted, true) {
                log(format_args!(
                    "too many subscribers; hanging up on some of user {user}'s {count}"
                ));
            }
            self.sockets.remove(oldest);
            *count -= 1;
        }
    }

    /// Hangs up on those that have gone, or have long stopped reading. They may connect again.
    fn tell(&mut self, is_for_all: bool) {
        let verdicts = serde_json::to_vec(&self.faulty).unwrap_or_default();
        let pair = serde_json::to_vec(&(&self.faulty, &self.watched)).unwrap_or_default();
        self.sockets.retain_mut(|it| match it.has_asked() {
            true => send(&it.socket, &pair),
            false => !is_for_all || send(&it.socket, &verdicts),
        });
        self.told_at = Instant::now();
    }
}
