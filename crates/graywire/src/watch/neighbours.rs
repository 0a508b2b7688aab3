//! How the ranks of a server find each other and exchange their files.
//!
//! Each process listens on an abstract Unix socket, which leaves no file behind, under a name that only
//! holders of this run's key can work out. It *greets* a neighbour by connecting and sending an offer: its
//! heap, its eventfd and its half of a ring pair. It greets all whom it knows of when it starts, and
//! anyone who greets it, so whichever of two starts later brings them together with no polling.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use graywire_wire::{Key, Rank};
use nix::errno::Errno;
use nix::sys::socket::{self, ControlMessage, ControlMessageOwned, MsgFlags, sockopt};

use crate::control::local::{connect_to_own, is_same_user};
use crate::driver::{DriverInbox, DriverInput};
use crate::fork::Unshared;
use crate::join::Process;
use crate::shm::heap::{HEADER_BYTES, SharedHeap};
use crate::shm::mapping::Mapping;
use crate::shm::peers::Link;
use crate::shm::reach::{self, CmaHandle};
use crate::shm::ring_pair::{HALF_BYTES, RingPair};
use crate::tuning::{MAX_READS, POLL_INTERVAL};

/// Rank, incarnation, the offset of the sender's half of the ring pair, proof of the key, and the address of
/// its landmark.
type Offer = [u64; 5];

/// Where a process takes greetings. It is opened before the process greets anyone.
pub struct PeerListener {
    listener: Unshared<UnixListener>,
    key: Key,
    own: Process,
}

pub struct LocalPeers {
    listener: PeerListener,
    ranks: Vec<Rank>,
    heap: SharedHeap,
    heap_file: Unshared<OwnedFd>,
    eventfd: Arc<File>,
    /// Whether ranks may [`reach`] into each other's private memory.
    reads_in_place: bool,
    /// The socket by which each was greeted, whose closing it takes for this rank's exit, and the
    /// offset of this rank's half of their ring pair.
    greeted: BTreeMap<Process, (Unshared<UnixStream>, usize)>,
    /// Those whose queues were full, as any user can make them, each with the half that is kept for it.
    postponed: BTreeMap<Process, usize>,
    /// The sockets by which others greeted this rank, and who, once their offers have been read.
    callers: Vec<(Unshared<UnixStream>, Option<Process>)>,
}

fn name(key: &Key, process: Process) -> String {
    format!("graywire-{:016x}", key.tag("door", &[&process.to_bytes()]))
}

fn proof(key: &Key, from: Process, to: Process) -> u64 {
    key.tag("offer", &[&from.to_bytes(), &to.to_bytes()])
}

impl PeerListener {
    pub fn open(key: Key, own: Process) -> io::Result<Self> {
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name(&key, own))?)?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener: Unshared::new(listener), key, own })
    }
}

impl LocalPeers {
    /// `ranks` are those of this server.
    pub fn new(
        listener: PeerListener,
        ranks: &[Rank],
        heap: SharedHeap,
        heap_file: OwnedFd,
        eventfd: Arc<File>,
        reads_in_place: bool,
    ) -> Self {
        Self {
            ranks: ranks.iter().copied().filter(|&rank| rank != listener.own.rank).collect(),
            listener,
            heap,
            heap_file: Unshared::new(heap_file),
            eventfd,
            reads_in_place,
            greeted: BTreeMap::new(),
            postponed: BTreeMap::new(),
            callers: Vec::new(),
        }
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.callers
            .iter()
            .map(|(socket, _)| socket.as_fd())
            .chain([self.listener.listener.as_fd()])
    }

    /// Greets each neighbour's first process. The log names the later ones.
    pub fn greet_all(&mut self) {
        for rank in self.ranks.clone() {
            self.greet(Process { rank, incarnation: 0 });
        }
    }

    /// Makes this rank's offer to `process` if it is a neighbour and is listening, but only once.
    /// Returns the offset of this rank's half of their ring pair.
    pub fn greet(&mut self, process: Process) -> Option<usize> {
        if self.ranks.contains(&process.rank) && !self.greeted.contains_key(&process) {
            let postponed = self.postponed.remove(&process);
            let half = || postponed.or_else(|| self.heap.reserve(HALF_BYTES));
            match connect_to_own(&name(&self.listener.key, process)).map(Unshared::new) {
                Ok(socket) => {
                    let half = half()?;
                    self.offer(&socket, process, half).ok()?;
                    self.greeted.insert(process, (socket, half));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Some(*self.postponed.entry(process).or_insert(half()?));
                }
                Err(_) => return None,
            }
        }
        self.greeted.get(&process).map(|&(_, half)| half)
    }

    /// How long until [`serve`](Self::serve) must be called, if the sockets stay quiet.
    pub fn patience(&self) -> Option<Duration> {
        (!self.postponed.is_empty()).then_some(POLL_INTERVAL)
    }

    fn offer(&self, socket: &UnixStream, to: Process, half: usize) -> io::Result<()> {
        let PeerListener { key, own, .. } = &self.listener;
        let offer: Offer = [
            own.rank.into(),
            own.incarnation.into(),
            half as u64,
            proof(key, *own, to),
            if self.reads_in_place { reach::admit_siblings() } else { 0 },
        ];
        let files = [self.heap_file.as_raw_fd(), self.eventfd.as_raw_fd()];
        let (body, rights) =
            ([IoSlice::new(bytemuck::bytes_of(&offer))], [ControlMessage::ScmRights(&files)]);
        socket::sendmsg::<()>(socket.as_raw_fd(), &body, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
        Ok(())
    }

    pub fn serve(&mut self, is_ready: &dyn Fn(&dyn AsFd) -> bool, inbox: &DriverInbox) {
        for (socket, mut caller) in std::mem::take(&mut self.callers) {
            if !is_ready(&socket) || self.hear(&socket, &mut caller, inbox) {
                self.callers.push((socket, caller));
            }
        }
        for process in Vec::from_iter(self.postponed.keys().copied()) {
            self.greet(process);
        }
        for socket in self.listener.listener.incoming().take(MAX_READS).map_while(Result::ok) {
            if is_same_user(&socket) {
                self.callers.push((Unshared::new(socket), None));
            }
        }
    }

    /// Reads an offer, or the end of the stream; says whether the socket is still of use.
    fn hear(
        &mut self,
        socket: &UnixStream,
        caller: &mut Option<Process>,
        inbox: &DriverInbox,
    ) -> bool {
        match (read_offer(socket), *caller) {
            (Ok(Some((offer, files))), None) => {
                *caller = self.admit(socket, offer, files, inbox);
                caller.is_some()
            }
            (Ok(None) | Err(Errno::ECONNRESET), Some(process)) => {
                self.greeted.remove(&process);
                inbox.post(DriverInput::NeighbourExit(process));
                false
            }
            (Err(Errno::EAGAIN | Errno::EINTR), _) | (_, Some(_)) => true,
            (_, None) => false,
        }
    }

    fn admit(
        &mut self,
        socket: &UnixStream,
        offer: Offer,
        files: Vec<OwnedFd>,
        inbox: &DriverInbox,
    ) -> Option<Process> {
        let process = Process { rank: offer[0] as Rank, incarnation: offer[1] as u32 };
        if offer[3] != proof(&self.listener.key, process, self.listener.own)
            || !self.ranks.contains(&process.rank)
        {
            return None;
        }
        let caller = socket::getsockopt(socket, sockopt::PeerCredentials).ok()?;
        let reach = self.reads_in_place.then(|| CmaHandle::probe(caller.pid(), offer[4])).flatten();
        match self.link(process, offer[2] as usize, files, reach) {
            Ok(Some(link)) => inbox.post(DriverInput::Neighbour(link)),
            // It has exited already, as its socket is about to say.
            Ok(None) => {}
            Err(error) => inbox.post(DriverInput::Broken(format!(
                "mapping rank {}'s memory: {error}",
                process.rank
            ))),
        }
        Some(process)
    }

    fn link(
        &mut self,
        process: Process,
        theirs: usize,
        files: Vec<OwnedFd>,
        reach: Option<CmaHandle>,
    ) -> io::Result<Option<Link>> {
        let [heap, eventfd] = files.try_into().map_err(|_| Errno::EMFILE)?;
        let mapping = Mapping::open(heap)?;
        if theirs < HEADER_BYTES || !theirs.is_multiple_of(8) || !mapping.covers(theirs, HALF_BYTES)
        {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let ours = self.greet(process);
        Ok(ours.map(|ours| Link {
            process,
            mapping,
            eventfd: eventfd.into(),
            ring_pair: RingPair::new(ours, theirs),
            reach,
        }))
    }
}

/// `None` at the end of the stream. An offer is sent in one piece, and so arrives in one.
fn read_offer(socket: &UnixStream) -> nix::Result<Option<(Offer, Vec<OwnedFd>)>> {
    let mut offer = Offer::default();
    let mut body = [IoSliceMut::new(bytemuck::bytes_of_mut(&mut offer))];
    let mut space = nix::cmsg_space!([RawFd; 2]);
    let flags = MsgFlags::MSG_DONTWAIT | MsgFlags::MSG_CMSG_CLOEXEC;
    let message = socket::recvmsg::<()>(socket.as_raw_fd(), &mut body, Some(&mut space), flags)?;
    let mut files = Vec::new();
    for control in message.cmsgs().into_iter().flatten() {
        if let ControlMessageOwned::ScmRights(numbers) = control {
            // SAFETY: the kernel has just made these descriptors, and nothing else knows of them.
            files.extend(numbers.into_iter().map(|number| unsafe { OwnedFd::from_raw_fd(number) }));
        }
    }
    Ok((message.bytes > 0).then_some((offer, files)))
}
