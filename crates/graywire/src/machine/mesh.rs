//! The thread that connects a rank to the user's other ranks in this network namespace.
//!
//! Each rank listens on an abstract socket, and then connects to all that are listening already.
//! Nobody is in charge, and nothing waits for another process. Both ends check the other's user.
//!
//! A lease is a kernel's timer, which its rank keeps setting back, as with a watchdog. The others
//! are given its descriptor, and sleep until it runs out. So ranks that stand by cost nothing.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::{Arc, mpsc};

use graywire_os::fork::Unshared;
use graywire_os::local;
use graywire_os::spare::SpareCores;
use graywire_os::tuning::RETRY;
use graywire_wire::Time;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll, ppoll};
use nix::sys::socket::{
    self, AddressFamily, Backlog, ControlMessage, MsgFlags, SockFlag, SockType, UnixAddr,
};
use nix::sys::timerfd::TimerFd;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SocketFlags, accept_with, recvmsg,
};

use super::election::{Election, Message, News, Peer, Post, TURN};
use crate::driver::{DriverInbox, DriverInput, log};
use crate::{fresh_key, now};

/// Enough for a notice about 64 links.
const MAX_BYTES: usize = 8 << 10;
/// A smaller change in the spare cores is within their measure's error.
const CORES_TO_TELL: f32 = 0.07;

pub struct Mesh {
    election: Election,
    name: String,
    listener: Unshared<OwnedFd>,
    lease: Arc<TimerFd>,
    peers: BTreeMap<Peer, Connection>,
}

struct Connection {
    socket: Unshared<OwnedFd>,
    /// The other rank's lease, which comes with its first message.
    lease: Option<OwnedFd>,
    has_our_lease: bool,
}

/// The number is that of the messages' format.
fn prefix() -> String {
    format!("graywire-links/2/{}/", nix::unistd::geteuid())
}

fn has_lapsed(lease: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(lease.as_fd(), PollFlags::POLLIN)], PollTimeout::ZERO) == Ok(1)
}

/// What the ranks that run already say of their links. One that is paused is not waited for long.
pub fn posts_here() -> Vec<Post> {
    let (names, until) = (local::listeners(&prefix()).unwrap_or_default(), now() + RETRY);
    let sockets = names.iter().flat_map(|it| local::connect(it, SockType::SeqPacket));
    let sockets = Vec::from_iter(sockets.filter(local::is_same_user).map(Unshared::new));
    let hear = |socket: &Unshared<OwnedFd>| {
        let mut polled = [PollFd::new(socket.as_fd(), PollFlags::POLLIN)];
        let _ = ppoll(&mut polled, Some((until - now()).into()), None);
        let mut packet = [0; MAX_BYTES];
        let length = socket::recv(socket.as_raw_fd(), &mut packet, MsgFlags::empty()).ok()?;
        match postcard::from_bytes(&packet[..length]).ok()? {
            Message::Notice(_, posts) => Some(posts),
            Message::Clues(..) => None,
        }
    };
    sockets.iter().filter_map(hear).flatten().collect()
}

impl Mesh {
    pub fn listen(election: Election, lease: Arc<TimerFd>) -> io::Result<Self> {
        let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
        let listener =
            Unshared::new(socket::socket(AddressFamily::Unix, SockType::SeqPacket, flags, None)?);
        let name = prefix() + &hex::encode(fresh_key().map_err(io::Error::other)?.0);
        socket::bind(listener.as_raw_fd(), &UnixAddr::new_abstract(name.as_bytes())?)?;
        socket::listen(&listener, Backlog::MAXCONN)?;
        Ok(Self { election, name, listener, lease, peers: BTreeMap::new() })
    }

    /// Serves until `orders` closes. `eventfd` is signalled for that, and for each order.
    pub fn run(
        mut self,
        orders: &mpsc::Receiver<(usize, News)>,
        mut eventfd: Arc<File>,
        inbox: &DriverInbox,
    ) {
        let mut names = local::listeners(&prefix()).unwrap_or_default();
        names.remove(&self.name);
        // These speak first, so that no descriptor waits in the queue of one that is paused.
        for socket in names.iter().flat_map(|it| local::connect(it, SockType::SeqPacket)) {
            self.add(socket);
        }
        let (mut may_accept, mut spare, mut told_cores) = (true, SpareCores::default(), 1.0);
        loop {
            let is_probing = self.election.has_claims();
            let ready = self.wait(&eventfd, may_accept, is_probing.then(|| spare.next_wake()));
            let cores = is_probing.then(|| spare.poll(now())).flatten().map(|it| it.min(1.0));
            if let Some(cores) = cores.filter(|it| (it - told_cores).abs() >= CORES_TO_TELL) {
                told_cores = cores;
                inbox.post(DriverInput::Machine(0, Box::new(News::Spare(cores))));
            }
            let is_ready = |file: &dyn AsFd| ready.contains(&file.as_fd().as_raw_fd());
            let at = now();
            may_accept = !is_ready(&self.listener) || self.accept();
            self.hear(&ready);
            if is_ready(&eventfd) {
                let _ = eventfd.read(&mut [0; 8]);
            }
            loop {
                match orders.try_recv() {
                    Ok((index, news)) => self.election.handle_news(at, index, news),
                    Err(mpsc::TryRecvError::Empty) => break,
                    Err(mpsc::TryRecvError::Disconnected) => return,
                }
            }
            self.election.advance(at);
            self.write();
            self.report(inbox);
        }
    }

    /// Returns the descriptors that are ready.
    fn wait(&self, eventfd: &File, may_accept: bool, until: Option<Time>) -> Vec<RawFd> {
        let holders = self.peers.iter().filter(|it| self.election.relies_on(*it.0));
        let sockets = ([self.listener.as_fd(), eventfd.as_fd()].into_iter())
            .chain(self.peers.values().map(|it| it.socket.as_fd()))
            .chain(holders.filter_map(|it| Some(it.1.lease.as_ref()?.as_fd())));
        let mut polled = Vec::from_iter(sockets.map(|it| PollFd::new(it, PollFlags::POLLIN)));
        let mut timeout = self.election.next_wake().min(until.unwrap_or(Time::NEVER)) - now();
        if !may_accept {
            polled[0].set_events(PollFlags::empty());
            timeout = timeout.min(TURN);
        }
        // An interrupted poll finds nothing ready, and is repeated.
        let _ = ppoll(&mut polled, Some(timeout.into()), None);
        let ready = polled.iter().filter(|it| it.any().unwrap_or(true));
        ready.map(|it| it.as_fd().as_raw_fd()).collect()
    }

    /// Takes the messages and the lapsed leases among the descriptors that are `ready`.
    fn hear(&mut self, ready: &[RawFd]) {
        for (&peer, Connection { lease, .. }) in &self.peers {
            if lease.as_ref().is_none_or(|it| ready.contains(&it.as_raw_fd())) {
                self.election.handle_lapse(peer);
            }
        }
        for &peer in ready {
            self.read(peer);
            // This thread of the peer's may run while its prober does not. If a notice renewed the
            // lease, two such ranks would hand their duties back and forth without end.
            if self.peers.get(&peer).and_then(|it| it.lease.as_ref()).is_some_and(has_lapsed) {
                self.election.handle_lapse(peer);
            }
        }
    }

    /// Fails if the process is out of descriptors.
    fn accept(&mut self) -> bool {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let Ok(socket) = accept_with(&self.listener, flags) else { return false };
        self.add(socket).into_iter().for_each(|peer| self.election.greet(now(), peer));
        true
    }

    fn add(&mut self, socket: OwnedFd) -> Option<Peer> {
        let socket = Unshared::new(Some(socket).filter(local::is_same_user)?);
        let peer = socket.as_raw_fd();
        self.peers.insert(peer, Connection { socket, lease: None, has_our_lease: false });
        Some(peer)
    }

    fn read(&mut self, peer: Peer) {
        let Some(Connection { socket, lease, .. }) = self.peers.get_mut(&peer) else { return };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let (mut packet, flags) = ([0; MAX_BYTES], RecvFlags::CMSG_CLOEXEC);
        loop {
            let (body, mut control) =
                (IoSliceMut::new(&mut packet), RecvAncillaryBuffer::new(&mut space));
            let length = match recvmsg(&socket, &mut [body], &mut control, flags) {
                Err(rustix::io::Errno::AGAIN) => return,
                other => other.map_or(0, |it| it.bytes),
            };
            if let Some(RecvAncillaryMessage::ScmRights(mut files)) = control.drain().next() {
                *lease = files.next();
            }
            // The end of the stream reads as an empty packet, which does not parse.
            let Ok(message) = postcard::from_bytes(&packet[..length]) else { break };
            self.election.handle_message(now(), peer, message);
        }
        self.peers.remove(&peer);
        self.election.handle_exit(peer);
    }

    fn write(&mut self) {
        let (at, mut packet, files) = (now(), [0; MAX_BYTES], [self.lease.as_fd().as_raw_fd()]);
        while let Some((peer, message)) = self.election.poll_message(at) {
            let packet = postcard::to_slice(&message, &mut packet).ok();
            let Some((packet, to)) = packet.zip(self.peers.get_mut(&peer)) else { continue };
            let rights = (!to.has_our_lease).then_some(ControlMessage::ScmRights(&files));
            let (body, flags) = ([IoSlice::new(packet)], MsgFlags::MSG_NOSIGNAL);
            match socket::sendmsg::<()>(peer, &body, rights.as_slice(), flags, None) {
                Ok(_) => to.has_our_lease = true,
                // A paused rank's queue fills.
                Err(_) => self.election.greet(at + TURN, peer),
            }
        }
    }

    /// The files come last, since a disk may be slow.
    fn report(&mut self, inbox: &DriverInbox) {
        let mut unsaved = Vec::new();
        while let Some((index, news)) = self.election.poll_news() {
            if let News::Words(words) = news {
                unsaved.push((self.election.device(index), words));
            }
            inbox.post(DriverInput::Machine(index, Box::new(news)));
        }
        if let Err(error) = unsaved.into_iter().try_for_each(|(device, words)| words.save(device)) {
            log::write_unkept_verdict(&error);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use graywire_engine::Claim;
    use nix::sys::timerfd::{ClockId, Expiration, TimerFlags};

    use super::*;
    use crate::machine::word::Words;

    /// One of two ranks, each of which owns one of two links.
    fn rank(number: u32) -> Mesh {
        let post = |device| {
            let is_owner = device == u64::from(number);
            let claim = Some(Claim { is_owner, ..Claim::default() });
            Post { device, claim, is_on_duty: is_owner, words: Words::default() }
        };
        let lease = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC).unwrap();
        Mesh::listen(Election::new((0, number, 0), vec![post(0), post(1)]), lease.into()).unwrap()
    }

    /// Gives each a hundred turns, and returns the changes of its duties.
    fn changes(ranks: &mut [Mesh; 2]) -> [Vec<(usize, bool)>; 2] {
        let (eventfd, mut changes) = (crate::machine::new_eventfd().unwrap(), [vec![], vec![]]);
        for turn in 0..200 {
            let mesh = &mut ranks[turn % 2];
            mesh.hear(&mesh.wait(&eventfd, false, Some(Time::ZERO)));
            mesh.election.advance(now());
            mesh.write();
            while let Some((link, News::Duty(is_on_duty))) = mesh.election.poll_news() {
                changes[turn % 2].push((link, is_on_duty));
            }
        }
        changes
    }

    #[test]
    fn two_ranks_whose_probers_both_stall_change_their_duties_once_and_then_back() {
        let mut ranks = [rank(0), rank(1)];
        let (kind, flags) = (SockType::SeqPacket, SockFlag::SOCK_NONBLOCK);
        let (one, other) = socket::socketpair(AddressFamily::Unix, kind, None, flags).unwrap();
        for (mesh, socket) in ranks.iter_mut().zip([one, other]) {
            let peer = mesh.add(socket).unwrap();
            mesh.election.greet(Time::ZERO, peer);
        }
        assert_eq!(changes(&mut ranks), [[]; 2]);

        let at_once = Expiration::OneShot(Duration::from_nanos(1).into());
        for Mesh { lease, .. } in &ranks {
            lease.set(at_once, nix::sys::timerfd::TimerSetTimeFlags::empty()).unwrap();
            poll(&mut [PollFd::new(lease.as_fd(), PollFlags::POLLIN)], PollTimeout::NONE).unwrap();
        }
        assert_eq!(changes(&mut ranks), [[(1, true)], [(0, true)]]);

        for mesh in &mut ranks {
            mesh.lease.unset().unwrap();
            mesh.election.handle_news(now(), 0, News::Late);
        }
        assert_eq!(changes(&mut ranks), [[(1, false)], [(0, false)]]);
    }
}
