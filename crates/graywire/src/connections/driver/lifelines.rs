//! TCP connections that carry nothing, and are there so that a peer's kernel says when it has died.
//!
//! A killed process says no goodbye, and UDP cannot tell its silence from a pause or a dead network.
//! But its kernel closes its TCP connections. Each side of a session keeps one to the other's greeters
//! on two rails that work, so one may die. An end is only a hint, which a proxy could also give: the session
//! then [asks the peer](crate::connections::session::Session::doubt). Where TCP is blocked, or
//! descriptors are scarce, there is the deadline.
//!
//! A line begins with a proof of its session. The kernel holds it back until that has come, and one
//! that is accepted without it is reset at once. So a stranger never holds a descriptor.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_wire::{Key, Time};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::resource::{Resource, getrlimit};
use rustc_hash::FxHashMap;
use socket2::{Domain, SockRef, Socket, Type};

const RAILS_EACH: usize = 2;
/// They take no more than one in so many of the descriptors that the process may have.
const DESCRIPTORS_PER_LINE: u64 = 4;
/// How many one turn takes from a listener, so that a flood leaves time for payload.
const ACCEPTS_A_TURN: usize = 256;
/// For how long the kernel waits for a line's proof.
const PROOF_SECONDS: libc::c_int = 10;
/// How often sessions' lines are looked at, which is also the time that one has to connect.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// While lines fail and no rail changes, the wait for the next try doubles so many times.
const MOST_DOUBLINGS: u32 = 6;

/// A side's own token names its session here.
type Token = u64;

/// The two ends of one rail.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Way {
    pub from: IpAddr,
    pub to: SocketAddr,
}

pub(super) struct Lifelines {
    poller: Epoll,
    lines: FxHashMap<RawFd, Line>,
    sessions: FxHashMap<Token, Held>,
}

struct Line {
    stream: Unshared<TcpStream>,
    session: Token,
    /// What it is to say once it has connected.
    unsent: Option<[u8; 16]>,
}

/// One session's lines, oldest first.
#[derive(Default)]
struct Held {
    made: Vec<(RawFd, Way)>,
    accepted: Vec<RawFd>,
    /// The ways that it was last offered, how many reviews have tried those, and when the next may.
    ways: Vec<Way>,
    tries: u32,
    try_at: Time,
}

#[allow(unsafe_code)]
pub(super) fn listen(address: SocketAddr) -> io::Result<Unshared<TcpListener>> {
    let socket = open(address.ip())?;
    socket.set_reuse_address(true)?;
    let (seconds, bytes) = (std::ptr::from_ref(&PROOF_SECONDS).cast(), size_of::<libc::c_int>());
    let (level, option) = (libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT);
    // SAFETY: the value is a constant, and as long as it is said to be. Without it, lines take more tries.
    unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, seconds, bytes as _) };
    socket.bind(&address.into())?;
    socket.listen(libc::SOMAXCONN)?;
    Ok(Unshared::new(socket.into()))
}

fn open(like: IpAddr) -> io::Result<Socket> {
    let socket =
        Socket::new(Domain::for_address((like, 0).into()), Type::STREAM.nonblocking(), None)?;
    // A new address of IPv6 is tentative for a second. This option serves both families.
    socket.set_freebind_v4(true)?;
    Ok(socket)
}

/// What the side that has this token says, under the key of its greetings.
fn proof(token: Token, key: Key) -> [u8; 16] {
    let tag = key.tag("lifeline", &[&token.to_le_bytes()]);
    (u128::from(tag) << 64 | u128::from(token)).to_le_bytes()
}

/// The far end must not take a line that this side drops for a sign of its death.
fn reset(stream: &TcpStream) {
    let _ = SockRef::from(stream).set_linger(Some(Duration::ZERO));
}

impl Lifelines {
    pub fn new() -> io::Result<Self> {
        let poller = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        Ok(Self { poller, lines: FxHashMap::default(), sessions: FxHashMap::default() })
    }

    /// Connects to a session's peer by this `way`, unless it has enough lines.
    pub fn attach(&mut self, now: Time, (session, key): (Token, Key), way: Way) {
        let has_room = self.has_room();
        let held = self.sessions.entry(session).or_default();
        if !has_room || held.made.len() >= RAILS_EACH || held.made.iter().any(|it| it.1 == way) {
            return;
        }
        held.try_at = held.try_at.max(now + REVIEW_INTERVAL);
        // In one subnet, it is the source address that chooses the NIC.
        let Ok(socket) = open(way.from) else { return };
        if socket.bind(&SocketAddr::new(way.from, 0).into()).is_ok() {
            // The poller tells of a failure.
            let _ = socket.connect(&way.to.into());
            let name = self.keep(socket.into(), session, Some(proof(session, key)));
            self.sessions.entry(session).or_default().made.extend(name.map(|it| (it, way)));
        }
    }

    /// Sees to it that a session has connected lines by two of the `ways`, which are those that work.
    pub fn review(&mut self, now: Time, (session, key): (Token, Key), ways: Vec<Way>) {
        let held = self.sessions.entry(session).or_default();
        if held.ways != ways {
            let is_first = held.ways.is_empty();
            (held.ways, held.tries) = (ways, 0);
            held.try_at = if is_first { held.try_at } else { now };
        }
        let is_good = |(name, way): &(RawFd, Way)| {
            held.ways.contains(way) && self.lines[name].unsent.is_none()
        };
        let (good, bad): (Vec<_>, Vec<_>) = held.made.iter().copied().partition(is_good);
        let spare = held.ways.iter().filter(|&&way| good.iter().all(|it| it.1 != way));
        let mut spare = Vec::from_iter(spare.copied());
        if good.len() >= RAILS_EACH || spare.is_empty() || now < held.try_at {
            return;
        }
        // A rail that carries no payload may be dead unnoticed, so each has its turn.
        let (first, rounds) = (held.tries as usize % spare.len(), held.tries / spare.len() as u32);
        spare.rotate_left(first);
        held.try_at = now + REVIEW_INTERVAL * (1 << rounds.min(MOST_DOUBLINGS));
        held.tries = held.tries.saturating_add(1);
        // One that has connected by a rail that is out is better than none.
        let (unconnected, mut out): (Vec<_>, Vec<_>) =
            bad.into_iter().partition(|it| self.lines[&it.0].unsent.is_some());
        out.truncate((good.len() + out.len() + spare.len()).saturating_sub(RAILS_EACH));
        unconnected.into_iter().chain(out).for_each(|(name, _)| self.cut(name));
        spare.into_iter().for_each(|way| self.attach(now, (session, key), way));
    }

    /// Holds the lines that prove a session, for which `key_of` has the key by the far side's token.
    /// Says whether more may be waiting.
    pub fn accept(
        &mut self,
        listener: &TcpListener,
        key_of: impl Fn(Token) -> Option<Key>,
    ) -> bool {
        for _ in 0..ACCEPTS_A_TURN {
            let Ok((stream, _)) = listener.accept() else { return false };
            let mut said = [0; 16];
            let read = stream.set_nonblocking(true).and_then(|()| (&stream).read_exact(&mut said));
            let token = u128::from_le_bytes(said) as Token;
            let is_proven =
                read.is_ok() && key_of(token).is_some_and(|it| proof(token, it) == said);
            if !is_proven || !self.has_room() {
                reset(&stream);
                continue;
            }
            let name = self.keep(stream, token ^ 1, None);
            let accepted = &mut self.sessions.entry(token ^ 1).or_default().accepted;
            accepted.extend(name);
            // A dead rail does not bring the end of a line that has been replaced, and a proof can be replayed.
            if accepted.len() > 2 * RAILS_EACH {
                let oldest = accepted[0];
                self.cut(oldest);
            }
        }
        true
    }

    /// Drops the lines of the sessions that have ended.
    pub fn retain(&mut self, exists: impl Fn(Token) -> bool) {
        for (_, held) in Vec::from_iter(self.sessions.extract_if(|&token, _| !exists(token))) {
            held.made.iter().map(|it| it.0).chain(held.accepted).for_each(|name| self.cut(name));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.sessions.is_empty()
    }

    /// Proves the lines that have connected, drops those that have ended, and returns the sessions
    /// whose peers have closed theirs.
    pub fn poll(&mut self) -> Vec<Token> {
        let (mut events, mut closed) = ([EpollEvent::empty(); 64], Vec::new());
        let ready = self.poller.wait(&mut events, EpollTimeout::ZERO).unwrap_or(0);
        for name in events[..ready].iter().map(|it| it.data() as RawFd) {
            let Some(Line { stream, session, unsent }) = self.lines.get_mut(&name) else {
                continue;
            };
            if let Some(proof) = unsent.take() {
                let mut ends = EpollEvent::new(EpollFlags::EPOLLIN, name as u64);
                if (&**stream).write_all(&proof).is_ok()
                    && self.poller.modify(&*stream, &mut ends).is_ok()
                {
                    continue;
                }
            } else if matches!((&**stream).read(&mut [0]), Ok(0)) {
                // A reset, a refusal or a timeout is the network's doing, or that of a peer with no room.
                closed.push(*session);
            }
            self.cut(name);
        }
        closed
    }

    fn has_room(&self) -> bool {
        let limit = getrlimit(Resource::RLIMIT_NOFILE);
        limit.is_ok_and(|it| (self.lines.len() as u64) < it.0 / DESCRIPTORS_PER_LINE)
    }

    fn keep(
        &mut self,
        stream: TcpStream,
        session: Token,
        unsent: Option<[u8; 16]>,
    ) -> Option<RawFd> {
        let (name, stream) = (stream.as_raw_fd(), Unshared::new(stream));
        let awaited = if unsent.is_some() { EpollFlags::EPOLLOUT } else { EpollFlags::EPOLLIN };
        let watched = self.poller.add(&stream, EpollEvent::new(awaited, name as u64));
        watched.inspect_err(|_| reset(&stream)).ok()?;
        self.lines.insert(name, Line { stream, session, unsent });
        Some(name)
    }

    fn cut(&mut self, name: RawFd) {
        let Some(Line { stream, session, .. }) = self.lines.remove(&name) else { return };
        let _ = self.poller.delete(&stream);
        reset(&stream);
        if let Some(held) = self.sessions.get_mut(&session) {
            held.made.retain(|it| it.0 != name);
            held.accepted.retain(|&it| it != name);
        }
    }
}

impl AsFd for Lifelines {
    /// It is readable when a line has connected or ended.
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = Key([1; 16]);

    #[test]
    fn only_proven_lines_are_kept_and_a_replayed_proof_keeps_few() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let (mut lifelines, mut random) = (Lifelines::new().unwrap(), fastrand::Rng::with_seed(1));
        let mut say = |words: &[u8]| {
            let mut stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            stream.write_all(words).unwrap();
            if !words.is_empty() {
                let mut polled =
                    [nix::poll::PollFd::new(listener.as_fd(), nix::poll::PollFlags::POLLIN)];
                nix::poll::poll(&mut polled, 60_000_u16).unwrap();
            }
            lifelines.accept(&listener, |token| (token == 6).then_some(KEY));
            (stream, lifelines.lines.len())
        };
        for round in 0..200 {
            let mut words = proof(6, KEY).to_vec();
            match round % 4 {
                0 => words.truncate(random.usize(..16)),
                1 => words[random.usize(..16)] ^= random.u8(1..),
                2 => words = proof(8, KEY).into(),
                _ => words = Vec::from_iter((0..random.usize(..99)).map(|_| random.u8(..))),
            }
            assert_eq!(say(&words).1, 0, "{words:?}");
        }
        let held = Vec::from_iter((0..9).map(|_| say(&proof(6, KEY))));
        assert_eq!(Vec::from_iter(held.iter().map(|it| it.1)), [1, 2, 3, 4, 4, 4, 4, 4, 4]);
        lifelines.retain(|_| false);
        assert!(lifelines.lines.is_empty() && lifelines.is_idle());
    }
}
