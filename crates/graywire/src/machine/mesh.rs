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
use nix::poll::{PollFd, PollFlags, ppoll};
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
            for (&peer, Connection { lease, .. }) in &self.peers {
                if lease.as_ref().is_none_or(|it| is_ready(it)) {
                    self.election.handle_lapse(peer);
                }
            }
            ready.iter().for_each(|&peer| self.read(peer));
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
