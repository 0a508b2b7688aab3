//! Zero-copy messages between the ranks of a server, and the loans of memory that carry them.
//!
//! A message's body stays where it is. Its owner keeps it alive under a loan number until the
//! borrower returns that number or has *exited*: a process that was merely replaced may be paused
//! halfway through copying a committed result, so its loans stand.
//!
//! A body that the heap has no room for, as under `ulimit -f`, is *spilled*: copied through the ring itself, which is slow.
//! So is one that lies beyond what the borrower has mapped, under `ulimit -v`.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, fence};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use graywire_engine::{
    BOARD_WORDS, Block, Board, HEAD_BYTES, MOST_WORKERS, Neighbours, Packet, Votes,
};
use graywire_os::Exit;
use graywire_os::Process;
use graywire_os::background::{Background, DroppedApart};
use graywire_os::inbox::ring;
use graywire_wire::Rank;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::gpu::GpuMemory;
use super::heap::SharedHeap;
use super::mapping::Mapping;
use super::private_block::PrivateBlock;
use super::ring_pair::{Descriptor, RingPair, WORDS};

mod seats;

/// The words at the start of every rank's file, each on a cache line of its own.
#[derive(Clone, Copy)]
enum Header {
    /// Zero while this thread of the rank is running, and otherwise a number that differs for each
    /// of its sleeps. The engine's is thread 0.
    Sleep(usize),
    /// Set when the rank leaves the job on purpose.
    Goodbye,
}

const SPACING_BYTES: usize = 128;
const GOODBYE_AT: usize = (1 + MOST_WORKERS) * SPACING_BYTES;
const SEATS_AT: usize = GOODBYE_AT + SPACING_BYTES;
/// Where its [`Votes`] follow them.
const VOTES_AT: usize = SEATS_AT + size_of::<seats::Seats>().next_multiple_of(SPACING_BYTES);
/// And then its words of the [`Board`].
const BOARD_AT: usize = VOTES_AT + 8 * Votes::WORDS;
const _: () = assert!(BOARD_AT + 8 * BOARD_WORDS <= super::heap::HEADER_BYTES);

impl Header {
    fn of(self, mapping: &Mapping) -> &AtomicU64 {
        let offset = match self {
            Self::Sleep(thread) => thread * SPACING_BYTES,
            Self::Goodbye => GOODBYE_AT,
        };
        &mapping.words::<1>(offset)[0]
    }
}

/// A descriptor's first word: this, then loan, offset, length and head; or else how many of the
/// following words are loans being returned.
const MESSAGE: u64 = u64::MAX;
/// Or this, and then the next part of a spilled body. The message follows its last part, and has no loan.
const PART: u64 = u64::MAX - 1;
const PART_BYTES: usize = 8 * (WORDS - 1);

/// What a thread of each of two ranks needs in order to talk, once each rank has greeted the other.
pub struct Link {
    pub process: Process,
    pub mapping: Arc<Mapping>,
    pub eventfd: File,
    pub ring_pair: RingPair,
    /// How much of this rank's heap the neighbour has mapped.
    pub window_bytes: usize,
}

/// The part of a neighbour that lives as long as anything borrowed from it.
struct Lender {
    /// Whoever unmaps a dead process's file last has to free all its pages.
    mapping: DroppedApart<Arc<Mapping>>,
    returned: Mutex<Vec<u64>>,
}

struct BorrowedBlock {
    lender: Arc<Lender>,
    range: Range<usize>,
    loan: u64,
}

impl AsRef<[u8]> for BorrowedBlock {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `borrow` checked the range, and the lender leaves it alone until the loan returns.
        unsafe { self.lender.mapping.read(&self.range) }
    }
}

impl Drop for BorrowedBlock {
    fn drop(&mut self) {
        self.lender.returned.lock().push(self.loan);
    }
}

struct Neighbour {
    process: Process,
    lender: Arc<Lender>,
    eventfd: File,
    ring_pair: RingPair,
    window_bytes: usize,
    loans: FxHashMap<u64, Bytes>,
    next_loan: u64,
    /// A message that is being spilled, and those after it.
    unlent: VecDeque<Packet>,
    /// How much of that one's body has gone.
    spilled_bytes: usize,
    /// What has come of a body that the neighbour is spilling.
    parts: Vec<u64>,
    /// Whether it has been sent a message since the last flush.
    has_messages: bool,
    /// Whether anything was taken from it since then, which may have made room in its ring.
    was_read: bool,
    /// The sleep that it was last woken from, so that one sleep costs one write to its eventfd.
    rung_for: u64,
}

/// One of the server's other ranks, whichever process holds it.
#[derive(Default)]
struct PeerSlot {
    incarnation: u32,
    /// Messages for a process that is not connected yet.
    waiting: VecDeque<Packet>,
}

/// What the engine may see of its neighbours: their boards, from their files, and their inputs.
pub struct PeerView {
    rank: Rank,
    heap: SharedHeap,
    lenders: Mutex<FxHashMap<Rank, Arc<Lender>>>,
    pub gpu: OnceLock<Arc<GpuMemory>>,
}

impl Board for PeerView {
    fn publish(&self, index: usize, word: u64) {
        let place = &self.heap.mapping().words::<BOARD_WORDS>(BOARD_AT)[index];
        // A store would take the line from every reader's cache even if nothing changed.
        if place.load(Relaxed) != word {
            place.store(word, Relaxed);
        }
    }

    fn word_of(&self, peer: Rank, index: usize) -> u64 {
        let read = |mapping: &Mapping| mapping.words::<BOARD_WORDS>(BOARD_AT)[index].load(Relaxed);
        if peer == self.rank {
            return read(self.heap.mapping());
        }
        self.lenders.lock().get(&peer).map_or(0, |lender| read(&lender.mapping))
    }
}

impl Neighbours for PeerView {
    fn has_mapped_device(&self, peer: Rank) -> bool {
        self.gpu.get().is_some_and(|gpu| gpu.is_mapped_by(peer))
    }
}

/// One thread's dealings with the same thread of its server's other ranks.
pub struct Peers {
    thread: usize,
    sleeps: u64,
    is_sleeping: bool,
    heap: SharedHeap,
    peer_view: Arc<PeerView>,
    peer_slots: FxHashMap<Rank, PeerSlot>,
    neighbours: Vec<Neighbour>,
    unmapping: Background,
}

impl Peers {
    pub fn new(rank: Rank, thread: usize, heap: SharedHeap) -> Self {
        let (lenders, gpu) = Default::default();
        let peer_view = Arc::new(PeerView { rank, heap: heap.clone(), lenders, gpu });
        let unmapping = Background::new("graywire-unmap", usize::MAX);
        Self {
            thread,
            sleeps: 0,
            is_sleeping: false,
            heap,
            peer_view,
            peer_slots: FxHashMap::default(),
            neighbours: Vec::new(),
            unmapping,
        }
    }

    pub fn peer_view(&self) -> Arc<PeerView> {
        self.peer_view.clone()
    }

    /// Learns that a process has taken a rank, so that nothing more goes to its predecessor, and
    /// says whether it is the latest to have done so.
    pub fn expect(&mut self, process: Process) -> bool {
        let peer_slot = self.peer_slots.entry(process.rank).or_default();
        peer_slot.incarnation = peer_slot.incarnation.max(process.incarnation);
        peer_slot.incarnation == process.incarnation
    }

    /// Starts talking to a neighbour, beginning with what was waiting for it.
    pub fn connect(&mut self, link: Link) {
        let Link { process, mapping, eventfd, ring_pair, window_bytes } = link;
        self.expect(process);
        let mapping = DroppedApart::new(mapping, self.unmapping.clone());
        let lender = Arc::new(Lender { mapping, returned: Mutex::default() });
        let mut neighbour = Neighbour {
            process,
            lender,
            eventfd,
            ring_pair,
            window_bytes,
            loans: FxHashMap::default(),
            next_loan: 0,
            unlent: VecDeque::new(),
            spilled_bytes: 0,
            parts: Vec::new(),
            has_messages: false,
            was_read: false,
            rung_for: 0,
        };
        let peer_slot = self.peer_slots.entry(process.rank).or_default();
        if peer_slot.incarnation == process.incarnation {
            self.peer_view.lenders.lock().insert(process.rank, neighbour.lender.clone());
            peer_slot.waiting.drain(..).for_each(|message| neighbour.lend(&self.heap, message));
        }
        self.neighbours.push(neighbour);
    }

    /// Delivers the last messages of a neighbour that has exited, reclaims its loans, and says whether
    /// it said goodbye, and what its votes were.
    pub fn disconnect(&mut self, process: Process, mut deliver: impl FnMut(Rank, Packet)) -> Exit {
        let Some(index) = self.neighbours.iter().position(|other| other.process == process) else {
            return Exit::default();
        };
        let mut gone = self.neighbours.remove(index);
        self.peer_view.lenders.lock().retain(|_, lender| !Arc::ptr_eq(lender, &gone.lender));
        gone.receive(&self.heap, &mut deliver);
        let mapping = &gone.lender.mapping;
        let votes = mapping.words(VOTES_AT).each_ref().map(|it| it.load(Relaxed));
        Exit {
            is_clean: Header::Goodbye.of(mapping).load(Relaxed) != 0,
            votes: Some(Votes::from_words(votes)),
        }
    }

    /// Queues a message for the next [`flush`](Self::flush).
    pub fn send(&mut self, rank: Rank, message: Packet) {
        let peer_slot = self.peer_slots.entry(rank).or_default();
        let process = Process { rank, incarnation: peer_slot.incarnation };
        match self.neighbours.iter_mut().find(|other| other.process == process) {
            Some(neighbour) => neighbour.lend(&self.heap, message),
            None => peer_slot.waiting.push_back(message),
        }
    }

    /// Delivers every message that has been posted, and says whether there were any.
    pub fn receive(&mut self, mut deliver: impl FnMut(Rank, Packet)) -> bool {
        let mut any = false;
        for neighbour in &mut self.neighbours {
            neighbour.receive(&self.heap, &mut |rank, message| {
                any = true;
                deliver(rank, message);
            });
        }
        any
    }

    /// Posts messages and returned loans, and wakes the sleepers that need to know. Returns alone
    /// wake nobody: their owner reads them before it next allocates.
    pub fn flush(&mut self) {
        for neighbour in &mut self.neighbours {
            neighbour.spill(&self.heap);
            neighbour.flush(self.heap.mapping(), self.thread);
        }
    }

    /// Asks neighbours to signal the eventfd from now on, and says whether it is safe to sleep.
    pub fn announce_sleep(&mut self) -> bool {
        (self.sleeps, self.is_sleeping) = (self.sleeps + 1, true);
        Header::Sleep(self.thread).of(self.heap.mapping()).store(self.sleeps, Relaxed);
        // The other half of the fence in `Neighbour::flush`.
        fence(SeqCst);
        !self.has_work()
    }

    /// Spares them that again.
    pub fn announce_waking(&mut self) {
        if std::mem::take(&mut self.is_sleeping) {
            Header::Sleep(self.thread).of(self.heap.mapping()).store(0, Relaxed);
        }
    }

    /// Whether a message has found no room in the heap, and has yet to go.
    pub fn lacks_room(&self) -> bool {
        self.neighbours.iter().any(|other| !other.unlent.is_empty())
    }

    /// Whether a neighbour has posted anything, or made room for what waits.
    pub fn has_work(&self) -> bool {
        self.neighbours.iter().any(|other| other.ring_pair.has_work(&other.lender.mapping))
    }

    /// Whether every living neighbour could read all that it was sent even if this rank exited now.
    pub fn is_flushed(&self) -> bool {
        !self.lacks_room() && !self.neighbours.iter().any(|other| other.ring_pair.is_stalled())
    }

    /// Leaves this rank's votes where the neighbours will find them once it has exited.
    pub fn publish(&self, votes: Votes) {
        let places = self.heap.mapping().words::<{ Votes::WORDS }>(VOTES_AT);
        places.iter().zip(votes.to_words()).for_each(|(place, word)| place.store(word, SeqCst));
    }

    /// Tells the neighbours that this rank's exit is on purpose.
    pub fn say_goodbye(&self) {
        Header::Goodbye.of(self.heap.mapping()).store(1, SeqCst);
    }
}

/// Its loans go with it, whether or not they have come back.
impl Drop for Peers {
    fn drop(&mut self) {
        self.heap.retire();
    }
}

impl Neighbour {
    fn lend(&mut self, heap: &SharedHeap, message: Packet) {
        if !self.unlent.is_empty() || !self.try_lend(heap, &message) {
            self.unlent.push_back(message);
        }
    }

    fn try_lend(&mut self, heap: &SharedHeap, message: &Packet) -> bool {
        let mut place = [0; 3];
        if !message.body.is_empty() {
            let is_mapped =
                |(offset, body): &(usize, Bytes)| offset + body.len() <= self.window_bytes;
            let Some((offset, body)) = in_own_heap(heap, &message.body).filter(is_mapped) else {
                return false;
            };
            place = [self.next_loan, offset as u64, body.len() as u64];
            self.loans.insert(self.next_loan, body);
            self.next_loan += 1;
        }
        self.post(message, place);
        true
    }

    /// `place` is the loan, the offset and the length of the body.
    fn post(&mut self, message: &Packet, place: [u64; 3]) {
        let mut descriptor: Descriptor = [MESSAGE; WORDS];
        descriptor[1..4].copy_from_slice(&place);
        bytemuck::cast_slice_mut(&mut descriptor[4..]).copy_from_slice(&message.head);
        self.ring_pair.push(descriptor);
        self.has_messages = true;
    }

    /// If it leaves any message unlent, the ring stalls, and so the neighbour wakes this rank for more.
    fn spill(&mut self, heap: &SharedHeap) {
        while !self.ring_pair.is_overfull()
            && let Some(message) = self.unlent.pop_front()
        {
            if self.spilled_bytes == 0 && self.try_lend(heap, &message) {
                continue;
            }
            let mut parts = message.body[self.spilled_bytes..].chunks(PART_BYTES);
            while let Some(part) = parts.next().filter(|_| !self.ring_pair.is_overfull()) {
                let mut descriptor: Descriptor = [PART; WORDS];
                bytemuck::cast_slice_mut(&mut descriptor[1..])[..part.len()].copy_from_slice(part);
                self.ring_pair.push(descriptor);
                self.spilled_bytes += part.len();
            }
            if self.spilled_bytes < message.body.len() {
                return self.unlent.push_front(message);
            }
            let bytes = std::mem::take(&mut self.spilled_bytes);
            self.post(&message, [0, 0, bytes as u64]);
        }
    }

    fn receive(&mut self, heap: &SharedHeap, deliver: &mut impl FnMut(Rank, Packet)) {
        while let Some(descriptor) = self.ring_pair.take(heap.mapping(), &self.lender.mapping) {
            self.was_read = true;
            if descriptor[0] == PART {
                self.parts.extend(&descriptor[1..]);
            } else if descriptor[0] != MESSAGE {
                for loan in descriptor[1..].iter().take(descriptor[0] as usize) {
                    self.loans.remove(loan);
                }
            } else if let Some(body) = self.borrow(&descriptor) {
                let mut head = [0; HEAD_BYTES];
                head.copy_from_slice(bytemuck::cast_slice(&descriptor[4..]));
                deliver(self.process.rank, Packet { head, body });
            }
        }
    }

    fn borrow(&mut self, descriptor: &Descriptor) -> Option<Bytes> {
        let (loan, offset, bytes) = (descriptor[1], descriptor[2] as usize, descriptor[3] as usize);
        if bytes == 0 {
            return Some(Bytes::new());
        }
        if !self.parts.is_empty() {
            return Some(Box::new(PrivateBlock::of(std::mem::take(&mut self.parts))).freeze(bytes));
        }
        self.lender.mapping.covers(offset, bytes).then(|| {
            let lender = self.lender.clone();
            Bytes::from_owner(BorrowedBlock { lender, range: offset..offset + bytes, loan })
        })
    }

    fn flush(&mut self, own: &Mapping, thread: usize) {
        self.return_loans();
        let other = &self.lender.mapping;
        let was_stalled = self.ring_pair.is_stalled();
        let posted = self.ring_pair.flush(own, other);
        let has_messages = std::mem::take(&mut self.has_messages);
        let must_see = posted && (has_messages || was_stalled || self.ring_pair.is_stalled());
        if !std::mem::take(&mut self.was_read) && !must_see {
            return;
        }
        // A sleeper announces its sleep and then looks at its ring pairs; this writes a ring pair and then
        // looks for a sleep. With a fence in each, one of the two must see the other.
        fence(SeqCst);
        if must_see || self.ring_pair.is_other_stalled(other) {
            let sleep = Header::Sleep(thread).of(other).load(Relaxed);
            if sleep != 0 && std::mem::replace(&mut self.rung_for, sleep) != sleep {
                ring(&self.eventfd);
            }
        }
    }

    fn return_loans(&mut self) {
        let mut returned = self.lender.returned.lock();
        for loans in returned.chunks(WORDS - 1) {
            let mut descriptor: Descriptor = [0; WORDS];
            descriptor[0] = loans.len() as u64;
            descriptor[1..=loans.len()].copy_from_slice(loans);
            self.ring_pair.push(descriptor);
        }
        returned.clear();
    }
}

/// `body` or a copy of it, and its offset. Lending on a borrowed block would make its safety hang on
/// a third rank's staying alive. `None` if there is no room for the copy.
fn in_own_heap(heap: &SharedHeap, body: &Bytes) -> Option<(usize, Bytes)> {
    if let Some(offset) = heap.mapping().offset_of(body) {
        return Some((offset, body.clone()));
    }
    let mut block = heap.allocate_shared(body.len())?;
    (*block).as_mut().copy_from_slice(body);
    let copy = block.freeze(body.len());
    Some((heap.mapping().offset_of(&copy)?, copy))
}

#[cfg(test)]
mod tests;
