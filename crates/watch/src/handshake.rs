//! One liveness connection. It opens with a mutual challenge and response under the job's key.
//!
//! ```text
//! listener -> dialler   nonce
//! dialler -> listener   nonce, rank, incarnation, proof
//! listener -> dialler   proof, status                      now the dialler counts it as established
//! dialler -> listener   status, as a confirmation          and now the listener does
//! either way            status, when it changes
//! either way            status, seal                       if it is not signed, once the sender has ended
//! ```
//!
//! A status is the sender's [`Votes`], and a byte that says goodbye. A FIN comes after all that was written, so the votes
//! before it are the last. A reset may overtake some.
//!
//! Each proof covers both nonces and both processes, so it can be neither replayed nor relayed. Once the other end may
//! count the connection, neither hangs up of its own accord, however long the other is paused, since that would be taken
//! for its death. And only a FIN or a reset counts: never silence.
//!
//! The listener's nonce begins with a mark of its process, by which a dialler knows that it has reached another.
//!
//! A nonce's last bit says whether that end's kernel can [sign](super::signing) segments. If both can,
//! the dialler has it begin just after its proof, and the listener just before its own. Each then makes sure that
//! nothing unsigned is waiting to be read, such as a forged FIN. The end of a connection that is not signed proves nothing.
//! There each end leaves a `Will`: its last status, and a seal that covers that, both nonces and the sender.

use std::io::{self, ErrorKind, Read};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::time::Duration;

use graywire_engine::Votes;
use graywire_os::fork::Unshared;
use graywire_os::now;
use graywire_os::tuning::PATIENCE;
use graywire_os::{Exit, Process};
use graywire_settings::fresh_key;
use graywire_wire::{Key, Time};
use nix::sys::socket::{self, MsgFlags, sockopt};

use super::signing::{can_sign, has_backlog, has_had_gaps, sign, silence, was_signed};
use super::will::Will;

/// How long a kernel goes on trying to tell of an exit, and holds the connection's port, if the other end is silent.
pub const ORPHAN_LIFE: Duration = Duration::from_secs(3600);
/// How a dial ends if the port is held by another process than was meant.
pub const ANOTHER_PROCESS: ErrorKind = ErrorKind::NotFound;
/// So many of a rank's connections have a keepalive in each [`PATIENCE`], however many it has.
const KEEPALIVES: usize = 8;
/// Unless one would then be idle for longer than this, which some firewalls would not remember.
const LONGEST_IDLE: Duration = Duration::from_secs(20);
const NONCE_BYTES: usize = 16;
const MARK_BYTES: usize = 4;
const PROOF_BYTES: usize = 8;
const HELLO_BYTES: usize = NONCE_BYTES + 8 + PROOF_BYTES;
const STATUS_BYTES: usize = 8 * Votes::WORDS + 1;
const _: () = assert!(PROOF_BYTES < STATUS_BYTES && STATUS_BYTES <= HELLO_BYTES);
/// A seal is as long as a status, and ends in this.
const SEAL: u8 = 2;

type Nonce = [u8; NONCE_BYTES];

#[derive(Clone, Copy)]
pub enum ConnectionStage {
    Dialling(Process),
    Proving {
        peer: Process,
        expected: [u8; PROOF_BYTES],
    },
    Challenging(Nonce),
    Confirming(Process),
    /// With the other end's last status.
    Established {
        peer: Process,
        status: Exit,
    },
}

pub struct Connection {
    pub socket: Unshared<TcpStream>,
    pub stage: ConnectionStage,
    heard: Vec<u8>,
    /// A socket that has been reset no longer says.
    peer_address: Option<SocketAddr>,
    /// Whether a write has failed, which may have taken the news of a reset.
    has_failed: bool,
    /// The key of its seals, if it is not signed.
    seal_key: Option<Key>,
    /// The secret with which the kernels sign, if they can.
    signing_key: Option<Key>,
    will: Option<Will<{ 2 * STATUS_BYTES }>>,
    /// Whether the other end's will has come.
    is_sealed: bool,
    /// When all that it had written was last seen to be acknowledged.
    clear_at: Time,
    /// The time between its keepalives.
    idle: Duration,
    /// Whom this end dialled, if it did, and on which rail.
    pub target: Option<(Process, usize)>,
}

/// Who this end is.
#[derive(Clone, Copy)]
pub struct Credentials {
    pub key: Key,
    pub own: Process,
    pub votes: Votes,
}

impl Connection {
    pub fn dialled(socket: TcpStream, peer: Process, rail: usize) -> Self {
        Self::new(socket, ConnectionStage::Dialling(peer), Some((peer, rail)))
    }

    pub fn accepted(
        socket: TcpStream,
        Credentials { key, own, .. }: Credentials,
    ) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        let mut nonce = nonce(&socket)?;
        nonce[..MARK_BYTES].copy_from_slice(&mark(key, own));
        let connection = Self::new(socket, ConnectionStage::Challenging(nonce), None);
        connection.say(&nonce).map(|()| connection)
    }

    fn new(socket: TcpStream, stage: ConnectionStage, target: Option<(Process, usize)>) -> Self {
        // A close may be a reset, which would discard a goodbye that was waiting for an acknowledgement.
        let _ = socket.set_nodelay(true);
        Self {
            socket: Unshared::new(socket),
            stage,
            heard: Vec::new(),
            peer_address: None,
            has_failed: false,
            seal_key: None,
            signing_key: None,
            will: None,
            is_sealed: false,
            clear_at: now(),
            idle: PATIENCE,
            target,
        }
    }

    /// Gives a new status, unless the handshake has yet to give the first.
    pub fn update(&mut self, Credentials { own, votes, .. }: Credentials, goodbye: bool) {
        if let ConnectionStage::Confirming(_) | ConnectionStage::Established { .. } = self.stage {
            if let Some((will, key)) = self.will.take().zip(self.seal_key) {
                self.will = will.amended(sealed(key, own, votes, goodbye)).ok();
            }
            self.say_status(votes, goodbye);
        }
    }

    /// Without one, as when no process can be started, this end's exit waits for the deadline.
    fn make_will(&mut self, own: Process, votes: Votes) {
        let text = self.seal_key.map(|key| sealed(key, own, votes, false));
        self.will =
            text.and_then(|text| Will::new(&self.socket, text, [SEAL; 2 * STATUS_BYTES]).ok());
    }

    pub fn has_will(&self) -> bool {
        self.will.is_some()
    }

    /// The process that has proved that it dialled, and the address that was reached, if the connection is not signed.
    pub fn unsigned_origin(&self) -> Option<(Process, SocketAddr)> {
        let (ConnectionStage::Confirming(peer) | ConnectionStage::Established { peer, .. }) =
            self.stage
        else {
            return None;
        };
        let is_unsigned_call = self.seal_key.is_some() && self.target.is_none();
        Some((peer, self.socket.local_addr().ok()?)).filter(|_| is_unsigned_call)
    }

    /// Closes it as this rank's exit would. To drop it tells the other end as much only if it is signed.
    pub fn close_for_good(self) {
        self.will.into_iter().for_each(Will::execute);
    }

    fn say_status(&mut self, votes: Votes, goodbye: bool) {
        if self.say(&status(votes, goodbye)).is_err() {
            self.has_failed = true;
            self.reset_on_close();
        }
    }

    /// Closes it in a way that shows nothing: by a reset, which is signed wrongly if at all.
    pub fn discard(self) {
        if self.signing_key.is_some() {
            let _ = sign(&self.socket, [0; 16]);
        }
        self.reset_on_close();
    }

    /// The other end must not see it close in good order.
    fn reset_on_close(&self) {
        let at_once = libc::linger { l_onoff: 1, l_linger: 0 };
        let _ = socket::setsockopt(&self.socket, sockopt::Linger, &at_once);
    }

    /// What it shows of the other end, if it was established and has ended in this way.
    pub fn exit(&self, how: ErrorKind) -> Option<(Process, Exit)> {
        let ConnectionStage::Established { peer, mut status } = self.stage else { return None };
        status.votes.take_if(|_| !self.is_whole(how));
        matches!(how, ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset)
            .then_some((peer, status))
    }

    /// Whether all that the other end wrote has been read, now that it has ended in this way.
    pub fn is_whole(&self, how: ErrorKind) -> bool {
        let has_said_goodbye =
            matches!(self.stage, ConnectionStage::Established { status, .. } if status.is_clean);
        how == ErrorKind::UnexpectedEof && !self.has_failed || has_said_goodbye || self.is_sealed
    }

    /// The process at the other end, once the handshake is over.
    pub fn peer(&self) -> Option<Process> {
        let ConnectionStage::Established { peer, .. } = self.stage else { return None };
        Some(peer)
    }

    /// Whether only the other end's kernel or its will can have ended it. Ask once it has ended.
    pub fn is_end_genuine(&self) -> bool {
        let signing = self.peer_address.zip(self.signing_key);
        self.is_sealed || signing.is_some_and(|(peer, key)| was_signed(&self.socket, peer, key.0))
    }

    fn say(&self, bytes: &[u8]) -> io::Result<()> {
        socket::send(self.socket.as_raw_fd(), bytes, MsgFlags::MSG_NOSIGNAL)?;
        Ok(())
    }

    /// Reads towards the next thing that the other end should say. An error ends the connection.
    pub fn hear(&mut self, credentials: Credentials) -> io::Result<()> {
        let wanted = match self.stage {
            ConnectionStage::Dialling(_) => NONCE_BYTES,
            ConnectionStage::Proving { .. } => PROOF_BYTES,
            ConnectionStage::Challenging(_) => HELLO_BYTES,
            ConnectionStage::Confirming(_) | ConnectionStage::Established { .. } => STATUS_BYTES,
        };
        let mut bytes = [0; HELLO_BYTES];
        match (&*self.socket).read(&mut bytes[..wanted - self.heard.len()]) {
            Ok(0) => {
                // Nobody waits for the answer to a signed FIN, and its kernel may have forgotten the secret by now.
                if self.signing_key.is_some() {
                    self.give_up_after(PATIENCE);
                }
                return Err(ErrorKind::UnexpectedEof.into());
            }
            Ok(count) => self.heard.extend(&bytes[..count]),
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Err(error) => return Err(error),
        }
        if self.heard.len() == wanted {
            let heard = std::mem::take(&mut self.heard);
            self.peer_address = self.peer_address.or_else(|| self.socket.peer_addr().ok());
            self.stage = self.answer(credentials, &heard)?;
        }
        Ok(())
    }

    fn answer(
        &mut self,
        Credentials { key, own, votes }: Credentials,
        heard: &[u8],
    ) -> io::Result<ConnectionStage> {
        let proofs = |nonces: [&[u8]; 2], dialler: Process, listener: Process| {
            let parts = [nonces[0], nonces[1], &dialler.to_bytes(), &listener.to_bytes()];
            ["liveness connection dialler", "liveness connection listener"]
                .map(|role| key.tag(role, &parts).to_le_bytes())
        };
        // Returns the secret, first if the kernels cannot use it, and second if they can.
        let protect = |nonces: [&[u8]; 2]| {
            let halves = ["liveness connection secret", "liveness connection secret 2"]
                .map(|role| key.tag(role, &nonces));
            let can_both = nonces.iter().all(|nonce| nonce[NONCE_BYTES - 1] & 1 == 1);
            let secret = bytemuck::cast(halves.map(u64::to_le_bytes));
            if can_both {
                sign(&self.socket, secret)?;
            }
            // Each end speaks only in answer to the other, so no genuine segment can have come out of order.
            if has_had_gaps(&self.socket) {
                Err(io::Error::from(ErrorKind::InvalidData))
            } else {
                Ok(((!can_both).then_some(Key(secret)), can_both.then_some(Key(secret))))
            }
        };
        match self.stage {
            ConnectionStage::Dialling(peer) if !heard.starts_with(&mark(key, peer)) => {
                Err(ANOTHER_PROCESS.into())
            }
            ConnectionStage::Dialling(peer) => {
                let nonce = nonce(&self.socket)?;
                // A proof that was lost would be repeated signed, which the listener cannot read yet. So the
                // kernel is to give the connection up without telling the other end, and another is dialled.
                self.give_up_after(PATIENCE);
                let [proof, expected] = proofs([heard, &nonce], own, peer);
                self.say(&[&nonce[..], &own.to_bytes(), &proof].concat())?;
                (self.seal_key, self.signing_key) = protect([heard, &nonce])?;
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
                (self.seal_key, self.signing_key) = protect([&challenge, nonce])?;
                if !self.socket.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock) {
                    return Err(ErrorKind::InvalidData.into());
                }
                self.make_will(own, votes);
                self.say(&[&reply[..], &status(votes, false)].concat())?;
                Ok(ConnectionStage::Confirming(peer))
            }
            ConnectionStage::Proving { peer, expected } if heard == expected => {
                self.persist(Duration::ZERO);
                self.make_will(own, votes);
                // If this fails the peer has gone, as the next read will say.
                self.say_status(votes, false);
                Ok(ConnectionStage::Established { peer, status: Exit::default() })
            }
            ConnectionStage::Proving { .. } => Err(ErrorKind::PermissionDenied.into()),
            ConnectionStage::Established { peer, status } if heard.ends_with(&[SEAL]) => {
                let will = self
                    .seal_key
                    .zip(status.votes)
                    .map(|(key, votes)| sealed(key, peer, votes, status.is_clean));
                self.is_sealed = will.is_some_and(|will| will.ends_with(heard));
                Err(if self.is_sealed { ErrorKind::UnexpectedEof } else { ErrorKind::InvalidData }
                    .into())
            }
            ConnectionStage::Confirming(peer) | ConnectionStage::Established { peer, .. } => {
                if let ConnectionStage::Confirming(_) = self.stage {
                    self.persist(Duration::ZERO);
                }
                let (words, goodbye) = heard.as_chunks();
                let words = words.first_chunk().ok_or(ErrorKind::InvalidData)?;
                let votes = Some(Votes::from_words(words.map(u64::from_le_bytes)));
                Ok(ConnectionStage::Established {
                    peer,
                    status: Exit { is_clean: goodbye != [0], votes },
                })
            }
        }
    }

    /// Gives the kernel more time for whatever is unacknowledged, since a status may be for as long as a cut lasts. Call it
    /// well within every [`ORPHAN_LIFE`].
    pub fn renew(&mut self, now: Time) {
        if self.needs_renewing() {
            if !has_backlog(&self.socket) {
                self.clear_at = now;
            }
            self.persist(now - self.clear_at);
        }
    }

    /// Spaces its keepalives for a rank that has so many connections.
    pub fn share_keepalives(&mut self, connections: usize) {
        let idle = (PATIENCE * connections.div_ceil(KEEPALIVES) as u32).min(LONGEST_IDLE);
        if std::mem::replace(&mut self.idle, idle) != idle && self.peer().is_some() {
            self.keep_alive();
        }
    }

    pub fn needs_renewing(&self) -> bool {
        self.peer().is_some() && self.signing_key.is_some()
    }

    /// One that is not signed never gives up, since its kernel's resets could then be taken for an exit.
    fn persist(&self, waited: Duration) {
        self.give_up_after(self.signing_key.map_or(Duration::MAX, |_| waited + ORPHAN_LIFE));
        self.keep_alive();
    }

    /// A firewall forgets an idle connection, and may then drop its FIN. Keepalives stop in a long
    /// cut, before their lapse would end the connection.
    fn keep_alive(&self) {
        let (seconds, is_wanted) =
            (self.idle.as_secs() as u32, silence(&self.socket) < ORPHAN_LIFE / 2);
        let _ = socket::setsockopt(&self.socket, sockopt::TcpKeepIdle, &seconds);
        let _ = socket::setsockopt(&self.socket, sockopt::TcpKeepInterval, &seconds);
        let _ = socket::setsockopt(&self.socket, sockopt::KeepAlive, &is_wanted);
    }

    fn give_up_after(&self, span: Duration) {
        let millis = span.as_millis().min(i32::MAX as u128) as u32;
        let _ = socket::setsockopt(&self.socket, sockopt::TcpUserTimeout, &millis);
    }
}

fn status(votes: Votes, goodbye: bool) -> Vec<u8> {
    [votes.to_words().map(u64::to_le_bytes).as_flattened(), &[goodbye.into()]].concat()
}

fn sealed(key: Key, sender: Process, votes: Votes, goodbye: bool) -> [u8; 2 * STATUS_BYTES] {
    let (status, mut will) = (status(votes, goodbye), [SEAL; 2 * STATUS_BYTES]);
    let tag = key.tag("liveness connection seal", &[&sender.to_bytes(), &status]);
    will[..STATUS_BYTES].copy_from_slice(&status);
    will[STATUS_BYTES..][..PROOF_BYTES].copy_from_slice(&tag.to_le_bytes());
    will
}

fn mark(key: Key, listener: Process) -> [u8; MARK_BYTES] {
    (key.tag("liveness connection mark", &[&listener.to_bytes()]) as u32).to_le_bytes()
}

fn nonce(socket: &TcpStream) -> io::Result<Nonce> {
    let mut nonce = fresh_key().map_err(io::Error::other)?.0;
    nonce[NONCE_BYTES - 1] = nonce[NONCE_BYTES - 1] & !1 | u8::from(can_sign(socket));
    Ok(nonce)
}

/// For the fuzzer: a stranger says `input` to a listener and to a dialler, and convinces neither.
pub fn exercise(input: &[u8]) -> io::Result<()> {
    let own = Process { rank: 0, incarnation: 0 };
    let credentials = Credentials { key: Key([7; 16]), own, votes: Votes::default() };
    let listener = std::net::TcpListener::bind((std::net::Ipv4Addr::LOCALHOST, 0))?;
    for is_listener in [true, false] {
        let (stranger, (socket, _)) =
            (TcpStream::connect(listener.local_addr()?)?, listener.accept()?);
        // Ports would otherwise run out.
        socket::setsockopt(&stranger, sockopt::Linger, &libc::linger { l_onoff: 1, l_linger: 0 })?;
        socket.set_nonblocking(true)?;
        let mut connection = match is_listener {
            true => Connection::accepted(socket, credentials)?,
            false => Connection::dialled(socket, own, 0),
        };
        // Anyone can learn a listener's mark.
        let known = if is_listener { &[][..] } else { &mark(credentials.key, own) };
        socket::send(stranger.as_raw_fd(), &[known, input].concat(), MsgFlags::MSG_DONTWAIT)?;
        while connection.socket.peek(&mut [0]).is_ok_and(|count| count > 0)
            && connection.hear(credentials).is_ok()
        {
            use ConnectionStage::{Confirming, Established};
            assert!(!matches!(connection.stage, Confirming(_) | Established { .. }));
        }
    }
    Ok(())
}
