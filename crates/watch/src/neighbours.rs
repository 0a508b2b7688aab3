//! How the ranks of a server find each other and exchange their files.
//!
//! Each process listens on an abstract Unix socket, which leaves no file behind, under a name that only
//! holders of this run's key can work out. It *greets* a neighbour by connecting and sending an offer: its
//! heap, and for each of its threads an eventfd and half of a ring pair.
//! It greets all whom it knows of when it starts, and
//! anyone who greets it, so whichever of two starts later brings them together with no polling.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use graywire_engine::MOST_WORKERS;
use graywire_os::Process;
use graywire_os::fork::Unshared;
use graywire_os::inbox::Inbox;
use graywire_os::local::{connect_to_own, is_same_user};
use graywire_os::tuning::{MAX_READS, POLL_INTERVAL};
use graywire_shm::gpu::GpuMemory;
use graywire_shm::halves::Halves;
use graywire_shm::heap::{HEADER_BYTES, SharedHeap};
use graywire_shm::mapping::Mapping;
use graywire_shm::peers::Link;
use graywire_shm::ring_pair::{HALF_BYTES, RingPair};
use graywire_wire::{Key, Rank};
use nix::errno::Errno;
use nix::sys::socket::{self, ControlMessage, MsgFlags};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recv, recvmsg};

use super::shortage::Shortage;
use crate::Sighting;

/// Rank, incarnation, the offset of the sender's half of the ring pair, proof of the key, and how much
/// of the receiver's heap it will map. Then the two words of its [`GpuMemory`], or zeros. That memory's file is the last.
type Offer = [u64; 7];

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
    halves: Halves,
    /// The heaps of those that have been admitted.
    mappings: BTreeMap<Process, Weak<Mapping>>,
    gpu: Option<Arc<GpuMemory>>,
    /// One for each thread. All of a job's ranks have as many.
    eventfds: Vec<Arc<File>>,
    /// The socket by which each was greeted, whose closing it takes for this rank's exit, and the
    /// offset of this rank's half of their ring pair.
    greeted: BTreeMap<Process, (Unshared<UnixStream>, usize)>,
    /// Those that met a shortage or a full queue, as any user can make it, each with the half that is kept for it.
    postponed: BTreeMap<Process, usize>,
    /// The sockets by which others greeted this rank, and who, once their offers have been read.
    callers: Vec<(Unshared<UnixStream>, Option<Process>)>,
    shortage: Shortage,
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
        gpu: Option<Arc<GpuMemory>>,
        eventfds: Vec<Arc<File>>,
    ) -> io::Result<Self> {
        Ok(Self {
            halves: Halves::reserve(heap.clone(), ranks.len().saturating_sub(1), eventfds.len())?,
            mappings: BTreeMap::new(),
            ranks: ranks.iter().copied().filter(|&rank| rank != listener.own.rank).collect(),
            listener,
            heap,
            heap_file: Unshared::new(heap_file),
            gpu,
            eventfds,
            greeted: BTreeMap::new(),
            postponed: BTreeMap::new(),
            callers: Vec::new(),
            shortage: Shortage::default(),
        })
    }

    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        let has_room = !self.shortage.lasts();
        let callers = self.callers.iter().filter(move |(_, caller)| caller.is_some() || has_room);
        callers
            .map(|(socket, _)| socket.as_fd())
            .chain(has_room.then(|| self.listener.listener.as_fd()))
    }

    /// Greets each neighbour's first process. The log names the later ones.
    pub fn greet_all(&mut self) {
        for rank in self.ranks.clone() {
            self.meet(Process { rank, incarnation: 0 });
        }
    }

    /// Greets `process`. If the heap has no room for that, it is tried again when `process` greets this rank.
    pub fn meet(&mut self, process: Process) {
        let _ = self.greet(process);
    }

    /// Makes this rank's offer to `process` if it is a neighbour and is listening, but only once.
    /// Returns the offset of this rank's half of their ring pair. An error is a shortage.
    fn greet(&mut self, process: Process) -> io::Result<Option<usize>> {
        if self.ranks.contains(&process.rank) && !self.greeted.contains_key(&process) {
            let postponed = self.postponed.remove(&process);
            let socket = connect_to_own(&name(&self.listener.key, process)).map(Unshared::new);
            let may_pass = |it: &io::Error| {
                it.kind() == io::ErrorKind::WouldBlock || Shortage::is_cause_of(it)
            };
            if socket.as_ref().is_err_and(|error| !may_pass(error)) {
                return Ok(None);
            }
            let half = postponed.or_else(|| self.halves.take()).ok_or(Errno::ENOMEM)?;
            match socket.and_then(|socket| self.offer(&socket, process, half).map(|()| socket)) {
                Ok(socket) => drop(self.greeted.insert(process, (socket, half))),
                Err(error) if may_pass(&error) => {
                    return Ok(Some(*self.postponed.entry(process).or_insert(half)));
                }
                Err(_) => {
                    self.halves.give_back(half, self.mappings.remove(&process).unwrap_or_default())
                }
            }
        }
        Ok(self.greeted.get(&process).map(|&(_, half)| half))
    }

    /// How long until [`serve`](Self::serve) must be called, if the sockets stay quiet.
    pub fn patience(&self) -> Option<Duration> {
        (!self.postponed.is_empty()).then_some(POLL_INTERVAL).or(self.shortage.patience())
    }

    fn offer(&self, socket: &UnixStream, to: Process, half: usize) -> io::Result<()> {
        let PeerListener { key, own, .. } = &self.listener;
        let (gpu_file, gpu_words) = self.gpu.as_deref().map(GpuMemory::greeting).unzip();
        let gpu_words = gpu_words.unwrap_or_default();
        let offer: Offer = [
            own.rank.into(),
            own.incarnation.into(),
            half as u64,
            proof(key, *own, to),
            self.heap.window_bytes() as u64,
            gpu_words[0],
            gpu_words[1],
        ];
        let mut files = vec![self.heap_file.as_raw_fd()];
        files.extend(self.eventfds.iter().map(AsRawFd::as_raw_fd));
        files.extend(gpu_file.map(AsRawFd::as_raw_fd));
        let (body, rights) =
            ([IoSlice::new(bytemuck::bytes_of(&offer))], [ControlMessage::ScmRights(&files)]);
        socket::sendmsg::<()>(socket.as_raw_fd(), &body, &rights, MsgFlags::MSG_NOSIGNAL, None)?;
        Ok(())
    }

    pub fn serve(
        &mut self,
        is_ready: &dyn Fn(&dyn AsFd) -> bool,
        inbox: &Inbox<impl From<Sighting>>,
    ) {
        let is_retry = std::mem::take(&mut self.shortage).lasts();
        for (socket, mut caller) in std::mem::take(&mut self.callers) {
            if !(is_retry || is_ready(&socket)) || self.hear(&socket, &mut caller, inbox) {
                self.callers.push((socket, caller));
            }
        }
        for process in Vec::from_iter(self.postponed.keys().copied()) {
            self.meet(process);
        }
        let accepted = self.listener.listener.incoming().take(MAX_READS);
        for socket in accepted.map_while(|it| self.shortage.check(it)) {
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
        inbox: &Inbox<impl From<Sighting>>,
    ) -> bool {
        match (peek_offer(socket), *caller) {
            (Ok(Some((offer, files))), None) => {
                let admitted = self.admit(offer, files, inbox);
                let Some(admitted) = self.shortage.check(admitted) else { return true };
                *caller = admitted;
                let _ = recv(socket, &mut [0; size_of::<Offer>()], RecvFlags::DONTWAIT);
                caller.is_some()
            }
            (Ok(None) | Err(Errno::ECONNRESET), Some(process)) => {
                if let Some((_, half)) = self.greeted.remove(&process) {
                    self.halves.give_back(half, self.mappings.remove(&process).unwrap_or_default());
                }
                self.gpu.iter().for_each(|gpu| gpu.remove_neighbour(process));
                inbox.post(Sighting::NeighbourExit(process));
                self.heap
                    .hold_windows(self.ranks.len() + 1 - self.mappings.len().min(self.ranks.len()));
                false
            }
            (Err(Errno::EAGAIN | Errno::EINTR), _) | (_, Some(_)) => true,
            (_, None) => false,
        }
    }

    /// Who made the offer, if it is genuine. An error is a shortage.
    fn admit(
        &mut self,
        offer: Offer,
        files: Vec<OwnedFd>,
        inbox: &Inbox<impl From<Sighting>>,
    ) -> io::Result<Option<Process>> {
        let process = Process { rank: offer[0] as Rank, incarnation: offer[1] as u32 };
        if offer[3] != proof(&self.listener.key, process, self.listener.own)
            || !self.ranks.contains(&process.rank)
        {
            return Ok(None);
        }
        // The kernel leaves out those that there is no room for.
        let (mut files, threads) = (files.into_iter(), self.eventfds.len());
        let gpu_file = if offer[5] == 0 { None } else { files.next_back() };
        let heap = files.next().filter(|_| files.len() == threads).ok_or(Errno::EMFILE)?;
        // Otherwise it has exited already, as its socket is about to say.
        if let Some(ours) = self.greet(process)? {
            let (heap, theirs) = (File::from(heap), offer[2] as usize);
            inbox.post(match map_heap(&heap, &self.heap, theirs, threads).map(Arc::new) {
                Ok(mapping) => {
                    self.mappings.insert(process, Arc::downgrade(&mapping));
                    // A piece on the GPU is found by its place in the heap, so it cannot be spilled.
                    let is_whole =
                        heap.metadata().is_ok_and(|it| it.len() == mapping.bytes() as u64);
                    if let Some((gpu, file)) = self.gpu.as_ref().zip(gpu_file).filter(|_| is_whole)
                    {
                        gpu.add_neighbour(process, mapping.clone(), (file, [offer[5], offer[6]]));
                    }
                    let link = |(eventfd, offset): (OwnedFd, usize)| Link {
                        process,
                        mapping: mapping.clone(),
                        eventfd: eventfd.into(),
                        ring_pair: RingPair::new(ours + offset, theirs + offset),
                        window_bytes: offer[4] as usize,
                    };
                    Sighting::Neighbour(files.zip((0..).step_by(HALF_BYTES)).map(link).collect())
                }
                Err(error) => {
                    Sighting::Broken(format!("mapping rank {}'s memory: {error}", process.rank))
                }
            });
        }
        Ok(Some(process))
    }
}

/// Maps a neighbour's heap beside this rank's `own`. In it the halves of its `threads` are said to begin at `half`.
fn map_heap(file: &File, own: &SharedHeap, half: usize, threads: usize) -> io::Result<Mapping> {
    let mapping = own.take_window()?.show(file)?;
    let is_sound = half >= HEADER_BYTES
        && half.is_multiple_of(8)
        && mapping.covers(half, HALF_BYTES * threads);
    is_sound.then_some(mapping).ok_or(io::ErrorKind::InvalidData.into())
}

/// `None` at the end of the stream. An offer is sent in one piece, and so arrives in one. It is left in the socket, in case
/// there is no room for its files yet.
fn peek_offer(socket: &UnixStream) -> nix::Result<Option<(Offer, Vec<OwnedFd>)>> {
    let (mut offer, mut space) = (
        Offer::default(),
        [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3 + MOST_WORKERS))],
    );
    let mut body = [IoSliceMut::new(bytemuck::bytes_of_mut(&mut offer))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    let message = recvmsg(socket, &mut body, &mut control, flags)
        .map_err(|it| Errno::from_raw(it.raw_os_error()))?;
    let mut files = Vec::new();
    for rights in control.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = rights {
            files.extend(rights);
        }
    }
    Ok((message.bytes > 0).then_some((offer, files)))
}

/// For the fuzzer: takes `input` for an offer that comes with a heap. What is accepted must lie within that.
pub fn exercise(input: &[u8]) -> io::Result<()> {
    let ((sender, receiver), (heap, file)) = (UnixStream::pair()?, SharedHeap::create(2)?);
    heap.reserve(HALF_BYTES);
    let files = [file.as_raw_fd(); 4];
    let rights = [ControlMessage::ScmRights(&files[..=input.len() % 4])];
    socket::sendmsg::<()>(
        sender.as_raw_fd(),
        &[IoSlice::new(input)],
        &rights,
        MsgFlags::MSG_DONTWAIT,
        None,
    )?;
    let Some((offer, files)) = peek_offer(&receiver)? else { return Ok(()) };
    let bytes = File::from(file).metadata()?.len();
    for file in files {
        map_heap(&file.into(), &heap, offer[2] as usize, 1)?;
        assert!(offer[2] + HALF_BYTES as u64 <= bytes);
    }
    Ok(())
}
