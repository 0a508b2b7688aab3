//! An idle TCP connection to a rank of the next server, whose closing tells of an exit. There is one on each rail,
//! so the news comes by any that works. It opens with a mutual challenge and response under the job's key.
//!
//! ```text
//! listener -> dialler   nonce
//! dialler -> listener   nonce, rank, incarnation, proof
//! listener -> dialler   proof                              now the connection is established
//! either way            one byte, as a goodbye
//! ```
//!
//! Each proof covers both nonces and both processes, so it can be neither replayed nor relayed. Once
//! an end has sent its proof it never hangs up of its own accord, however long the other is paused,
//! since that would be taken for its death. And only a FIN or a reset counts: never silence.
//!
//! A nonce's last bit says whether that end's kernel can [sign](super::signing) segments. If both can,
//! the dialler has it begin just after its proof, and the listener just before its own.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use graywire_wire::{Key, Rank, Time};
use nix::errno::Errno;
use nix::sys::socket::{self, MsgFlags, SockFlag, SockType, SockaddrStorage, sockopt};

use super::signing::{can_sign, sign};
use crate::driver::{DriverInbox, DriverInput};
use crate::fork::Unshared;
use crate::join::Process;
use crate::tuning::{PATIENCE, POLL_INTERVAL};
use crate::{fresh_key, now, ports};

const NONCE_BYTES: usize = 16;
const PROOF_BYTES: usize = 8;
const HELLO_BYTES: usize = NONCE_BYTES + 8 + PROOF_BYTES;
/// How many callers may be waiting to prove themselves; beyond that the oldest is turned away.
const MAX_STRANGERS: usize = 64;

type Nonce = [u8; NONCE_BYTES];

#[derive(Clone, Copy)]
enum ConnectionStage {
    Dialling(Process),
    Proving { peer: Process, expected: [u8; PROOF_BYTES] },
    Challenging(Nonce),
    Established { peer: Process, goodbye: bool },
}

struct Connection {
    socket: Unshared<TcpStream>,
    stage: ConnectionStage,
    heard: Vec<u8>,
    /// Its place among the targets, if this end dialled.
    target: Option<usize>,
}

/// One address of the monitor peer.
struct Target {
    address: SocketAddr,
    dial_at: Time,
    retry: Duration,
}

/// Who this end is.
#[derive(Clone, Copy)]
struct Credentials {
    key: Key,
    own: Process,
}

pub struct LivenessConnections {
    credentials: Credentials,
    /// In the order of the rails.
    listeners: Vec<Unshared<TcpListener>>,
    connections: Vec<Connection>,
    monitor_peer: Option<Rank>,
    /// The monitor peer's latest process.
    monitored: Option<Process>,
    targets: Vec<Target>,
}

/// Opens the port that takes liveness connections, on each of `addresses`.
pub fn listen(
    addresses: &[IpAddr],
    range: Option<&RangeInclusive<u16>>,
) -> io::Result<(Vec<Unshared<TcpListener>>, u16)> {
    ports::bind_all(addresses, range, |address| {
        let listener = Unshared::new(TcpListener::bind(address)?);
        listener.set_nonblocking(true)?;
        listener.local_addr().map(|it| (listener, it.port()))
    })
}

impl LivenessConnections {
    pub fn new(
        key: Key,
        own: Process,
        listeners: Vec<Unshared<TcpListener>>,
        monitor_peer: Option<Rank>,
    ) -> Self {
        Self {
            credentials: Credentials { key, own },
            listeners,
            connections: Vec::new(),
            monitor_peer,
            monitored: None,
            targets: Vec::new(),
        }
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.connections
            .iter()
            .map(|connection| connection.socket.as_fd())
            .chain(self.listeners.iter().map(|listener| listener.as_fd()))
    }

    /// How long `serve` can wait if no socket is ready.
    pub fn patience(&self) -> Option<Duration> {
        let dial_at = self.targets.iter().map(|target| target.dial_at).min()?;
        (dial_at != Time::NEVER).then(|| dial_at - now() + Duration::from_millis(1))
    }

    /// Dials `process` if it is the monitor peer's newest.
    pub fn meet(&mut self, process: Process, addresses: &[SocketAddr]) {
        if Some(process.rank) == self.monitor_peer
            && self.monitored.is_none_or(|known| known < process)
        {
            let target = |&address| Target { address, dial_at: Time::ZERO, retry: POLL_INTERVAL };
            (self.monitored, self.targets) =
                (Some(process), addresses.iter().map(target).collect());
            self.dial();
        }
    }

    pub fn serve(&mut self, is_ready: &dyn Fn(&dyn AsFd) -> bool, inbox: &DriverInbox) {
        for mut connection in std::mem::take(&mut self.connections) {
            let result = if is_ready(&connection.socket) {
                connection.hear(self.credentials)
            } else {
                Ok(())
            };
            match result {
                Ok(()) => self.connections.push(connection),
                Err(error) => self.hung_up(&connection, error.kind(), inbox),
            }
        }
        for index in 0..self.listeners.len() {
            for _ in 0..MAX_STRANGERS {
                let Ok((socket, _)) = self.listeners[index].accept() else {
                    break;
                };
                let _ = self.challenge(socket);
            }
        }
        self.dial();
    }

    pub fn say_goodbye(&self) {
        for connection in &self.connections {
            if let ConnectionStage::Established { .. } | ConnectionStage::Proving { .. } =
                connection.stage
            {
                let _ = connection.say(&[0]);
            }
        }
    }

    fn hung_up(&mut self, connection: &Connection, how: ErrorKind, inbox: &DriverInbox) {
        let is_exit = matches!(how, ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset);
        match connection.stage {
            ConnectionStage::Established { peer, goodbye } if is_exit => {
                inbox.post(DriverInput::Exit(peer, goodbye))
            }
            ConnectionStage::Dialling(peer) | ConnectionStage::Proving { peer, .. }
                if self.monitored == Some(peer) =>
            {
                if let Some(target) = connection.target.and_then(|it| self.targets.get_mut(it)) {
                    target.dial_later();
                }
            }
            _ => {}
        }
    }

    /// Dials the targets that are due.
    fn dial(&mut self) {
        let Some(process) = self.monitored else {
            return;
        };
        let has_rails = self.listeners.len() > 1 && self.listeners.len() == self.targets.len();
        for (rail, target) in self.targets.iter_mut().enumerate().filter(|it| it.1.dial_at <= now())
        {
            target.dial_at = Time::NEVER;
            // Where rails share a subnet, only the source address keeps a connection to its own.
            let from = has_rails.then(|| self.listeners[rail].local_addr().ok()).flatten();
            match connect(from.map(|it| it.ip()), target.address) {
                Ok(socket) => self.connections.push(Connection {
                    target: Some(rail),
                    ..Connection::new(socket, ConnectionStage::Dialling(process))
                }),
                Err(_) => target.dial_later(),
            }
        }
    }

    fn challenge(&mut self, socket: TcpStream) -> io::Result<()> {
        let is_stranger =
            |connection: &Connection| matches!(connection.stage, ConnectionStage::Challenging(_));
        if self.connections.iter().filter(|connection| is_stranger(connection)).count()
            >= MAX_STRANGERS
            && let Some(oldest) = self.connections.iter().position(is_stranger)
        {
            self.connections.remove(oldest);
        }
        socket.set_nonblocking(true)?;
        let nonce = nonce(&socket)?;
        let connection = Connection::new(socket, ConnectionStage::Challenging(nonce));
        connection.say(&nonce)?;
        self.connections.push(connection);
        Ok(())
    }
}

impl Target {
    fn dial_later(&mut self) {
        self.dial_at = now() + self.retry;
        self.retry = (2 * self.retry).min(PATIENCE);
    }
}

impl Connection {
    fn new(socket: TcpStream, stage: ConnectionStage) -> Self {
        Self { socket: Unshared::new(socket), stage, heard: Vec::new(), target: None }
    }

    fn say(&self, bytes: &[u8]) -> io::Result<()> {
        socket::send(self.socket.as_raw_fd(), bytes, MsgFlags::MSG_NOSIGNAL)?;
        Ok(())
    }

    /// Reads towards the next thing that the other end should say. An error ends the connection.
    fn hear(&mut self, credentials: Credentials) -> io::Result<()> {
        let wanted = match self.stage {
            ConnectionStage::Dialling(_) => NONCE_BYTES,
            ConnectionStage::Proving { .. } => PROOF_BYTES,
            ConnectionStage::Challenging(_) => HELLO_BYTES,
            ConnectionStage::Established { .. } => 1,
        };
        let mut bytes = [0; HELLO_BYTES];
        match (&*self.socket).read(&mut bytes[..wanted - self.heard.len()]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => self.heard.extend(&bytes[..count]),
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error),
        }
        if self.heard.len() == wanted {
            let heard = std::mem::take(&mut self.heard);
            self.stage = self.answer(credentials, &heard)?;
        }
        Ok(())
    }

    fn answer(
        &self,
        Credentials { key, own }: Credentials,
        heard: &[u8],
    ) -> io::Result<ConnectionStage> {
        let proofs = |nonces: [&[u8]; 2], dialler: Process, listener: Process| {
            let parts = [nonces[0], nonces[1], &dialler.to_bytes(), &listener.to_bytes()];
            ["liveness connection dialler", "liveness connection listener"]
                .map(|role| key.tag(role, &parts).to_le_bytes())
        };
        let protect = |nonces: [&[u8]; 2]| {
            let halves = ["liveness connection secret", "liveness connection secret 2"]
                .map(|role| key.tag(role, &nonces));
            let can_both = nonces.iter().all(|nonce| nonce[NONCE_BYTES - 1] & 1 == 1);
            if can_both {
                sign(&self.socket, bytemuck::cast(halves.map(u64::to_le_bytes)))
            } else {
                Ok(())
            }
        };
        match self.stage {
            ConnectionStage::Dialling(peer) => {
                let nonce = nonce(&self.socket)?;
                // A proof that was lost would be repeated signed, which the listener cannot read yet. So the
                // kernel is to give the connection up without telling the other end, and another is dialled.
                socket::setsockopt(
                    &self.socket,
                    sockopt::TcpUserTimeout,
                    &(PATIENCE.as_millis() as u32),
                )?;
                let [proof, expected] = proofs([heard, &nonce], own, peer);
                self.say(&[&nonce[..], &own.to_bytes(), &proof].concat())?;
                protect([heard, &nonce])?;
                Ok(ConnectionStage::Proving { peer, expected })
            }
            ConnectionStage::Challenging(challenge) => {
                let (nonce, rest) = heard.split_at(NONCE_BYTES);
                let (name, proof) = rest.split_first_chunk().ok_or(ErrorKind::InvalidData)?;
                let peer = Process::from_bytes(*name);
                let [expected, reply] = proofs([&challenge, nonce], peer, own);
                if proof != expected {
                    return Err(ErrorKind::PermissionDenied.into());
                }
                // A reset from before the signing fails one of these, and so counts for nothing.
                protect([&challenge, nonce])?;
                self.say(&reply)?;
                Ok(ConnectionStage::Established { peer, goodbye: false })
            }
            ConnectionStage::Proving { peer, expected } if heard == expected => {
                let _ = socket::setsockopt(&self.socket, sockopt::TcpUserTimeout, &0);
                Ok(ConnectionStage::Established { peer, goodbye: false })
            }
            ConnectionStage::Proving { .. } => Err(ErrorKind::PermissionDenied.into()),
            ConnectionStage::Established { peer, .. } => {
                Ok(ConnectionStage::Established { peer, goodbye: true })
            }
        }
    }
}

fn nonce(socket: &TcpStream) -> io::Result<Nonce> {
    let mut nonce = fresh_key().map_err(io::Error::other)?.0;
    nonce[NONCE_BYTES - 1] = nonce[NONCE_BYTES - 1] & !1 | u8::from(can_sign(socket));
    Ok(nonce)
}

/// Starts connecting. The listener speaks first, so the socket turns readable on success or failure.
pub fn connect(from: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let family =
        if address.is_ipv4() { socket::AddressFamily::Inet } else { socket::AddressFamily::Inet6 };
    let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
    let socket = socket::socket(family, SockType::Stream, flags, None)?;
    if let Some(from) = from.filter(|from| from.is_ipv4() == address.is_ipv4()) {
        socket::bind(socket.as_raw_fd(), &SockaddrStorage::from(SocketAddr::new(from, 0)))?;
    }
    match socket::connect(socket.as_raw_fd(), &SockaddrStorage::from(address)) {
        Ok(()) | Err(Errno::EINPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}
