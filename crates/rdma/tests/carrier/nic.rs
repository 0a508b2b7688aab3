//! An RDMA NIC in virtual time, which reads and writes the arena as a real one does.
//!
//! Its queue pairs recover by go-back-N. It gives a new one the lowest free number, takes its time
//! over each command, and goes on with a queue pair until the very moment at which it is destroyed.

#![allow(unsafe_code)]

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use graywire_rdma::{
    Address, Arena, DEPTH, LendingNic, MOST_QUEUE_PAIRS, NOTE_BYTES, Nic, NicEvent, QueuePairId,
    Rights, SLOT_BYTES, Span,
};
use graywire_wire::Time;

const MTU: usize = 4096;
const PSN_MASK: u32 = (1 << 24) - 1;
/// As with a real NIC's timeout of 18, and its 6 retries.
pub const TIMEOUT: Duration = Duration::from_millis(1074);
const RETRIES: u32 = 6;

#[derive(Clone)]
pub struct RocePacket {
    /// The NIC, by its LID, and the queue pair.
    pub to: Address,
    psn: u32,
    pub contents: Contents,
    /// If it is part of a write: where it goes, and the immediate.
    write: Option<(usize, u32)>,
}

#[derive(Clone)]
pub enum Contents {
    /// Whether it ends its message.
    Data(Vec<u8>, bool),
    /// All before the PSN has come. If it is negative, something later has come too.
    Ack { is_negative: bool },
}

impl RocePacket {
    /// By this `chance` a stranger changes one of its bits, and mends the checksum.
    pub fn tamper(&mut self, chance: f32, random: &mut Rng) {
        if let Contents::Data(bytes, _) = &mut self.contents
            && random.f32() < chance
        {
            let at = random.usize(..bytes.len());
            bytes[at] ^= 1;
        }
    }
}

/// One packet of a posted send: where it lies, and what it was when it was posted.
struct Unacknowledged {
    ranges: [Range<usize>; 2],
    bytes: Vec<u8>,
    is_last: bool,
    write: Option<(usize, u32)>,
}

#[derive(Default)]
struct QueuePair {
    number: u32,
    /// `None` until it is connected, and once it has failed.
    far: Option<Address>,
    first_psn: u32,
    packets: VecDeque<Unacknowledged>,
    /// How many of the packets have been sent since it last went back.
    sent: usize,
    retry_at: Option<Time>,
    retries: u32,
    expected_psn: u32,
    has_complained: bool,
    /// An empty one is for a note.
    receives: VecDeque<Range<usize>>,
    is_writable: bool,
    written: usize,
}

enum Command {
    Create(Rights),
    Connect(Address, u32),
    Destroy,
}

pub struct SimulatedNic {
    lid: u16,
    arena: Arena,
    pub queue_pairs_made: usize,
    pub has_counters: bool,
    /// The longest that a command takes.
    pub slowness: Duration,
    queue_pairs: BTreeMap<QueuePairId, QueuePair>,
    commands: VecDeque<(QueuePairId, Command)>,
    busy_until: Option<Time>,
    pub events: VecDeque<NicEvent>,
    outbox: Vec<RocePacket>,
    random: Rng,
    /// The receives that were posted to queue pairs when those were destroyed.
    pub fenced: Vec<Range<usize>>,
    /// What peers' writes have changed.
    pub written: Vec<Range<usize>>,
}

impl SimulatedNic {
    pub fn new(lid: u16, arena: Arena, random: Rng) -> Self {
        let (queue_pairs, commands, events, outbox) = Default::default();
        let (slowness, busy_until, queue_pairs_made) = (Duration::from_millis(1), None, 0);
        Self {
            lid,
            arena,
            queue_pairs_made,
            has_counters: true,
            slowness,
            queue_pairs,
            commands,
            busy_until,
            events,
            outbox,
            random,
            fenced: Vec::new(),
            written: Vec::new(),
        }
    }

    pub fn queue_pairs(&self) -> usize {
        self.queue_pairs.len()
    }

    /// Whether it may yet read or write the slot that begins at `start`.
    pub fn may_touch(&self, start: *const u8) -> bool {
        let slot = start.addr().wrapping_sub(self.arena.memory().addr()) / SLOT_BYTES;
        self.queue_pairs.values().any(|it| {
            let sends = it.packets.iter().flat_map(|packet| &packet.ranges);
            let mut posted = sends.chain(&it.receives);
            posted.any(|range| !range.is_empty() && range.start / SLOT_BYTES == slot)
        })
    }

    /// Does what no sound NIC does: changes a bit in each receive that has been fenced.
    pub fn break_fences(&mut self) {
        for start in std::collections::BTreeSet::from_iter(self.fenced.iter().map(|it| it.start)) {
            // SAFETY: it is inside the arena, and the test has one thread.
            unsafe { *address(&self.arena, start + 100) ^= 1 };
        }
    }

    /// Does what is due, and returns what it sends.
    pub fn advance(&mut self, now: Time) -> Vec<RocePacket> {
        if self.busy_until.take_if(|until| *until <= now).is_some() {
            self.finish_command();
        }
        if !self.commands.is_empty() {
            self.busy_until.get_or_insert(now + self.slowness.mul_f32(self.random.f32()));
        }
        for (&id, it) in &mut self.queue_pairs {
            if it.retry_at.take_if(|at| *at <= now).is_some() {
                (it.sent, it.retries) = (0, it.retries + 1);
                if it.retries > RETRIES && it.far.take().is_some() {
                    self.events.push_back(NicEvent::Failed(id, "too many retries".into()));
                }
            }
            let Some(to) = it.far else { continue };
            for (index, packet) in it.packets.iter().enumerate().skip(it.sent) {
                let (found, bytes) = (read(&self.arena, &packet.ranges), packet.bytes.clone());
                let is_intact = found == bytes || packet.ranges.iter().all(Range::is_empty);
                assert!(is_intact, "memory was reused while the NIC could read it");
                let psn = (it.first_psn + index as u32) & PSN_MASK;
                let contents = Contents::Data(bytes, packet.is_last);
                self.outbox.push(RocePacket { to, psn, contents, write: packet.write });
                it.retry_at.get_or_insert(now + TIMEOUT);
            }
            it.sent = it.packets.len();
        }
        std::mem::take(&mut self.outbox)
    }

    pub fn next_wake(&self) -> Time {
        let retries = self.queue_pairs.values().filter_map(|it| it.retry_at);
        let at_once = (!self.events.is_empty()).then_some(Time::ZERO);
        retries.chain(self.busy_until).chain(at_once).min().unwrap_or(Time::NEVER)
    }

    pub fn handle_packet(&mut self, RocePacket { to, psn, contents, write }: RocePacket) {
        let found = self.queue_pairs.iter_mut().find(|(_, it)| it.number == to.number);
        let Some((&id, it @ &mut QueuePair { far: Some(far), .. })) = found else { return };
        match contents {
            Contents::Ack { is_negative } => {
                let count = (psn.wrapping_sub(it.first_psn) & PSN_MASK) as usize;
                if count <= it.packets.len() {
                    let ended = it.packets.drain(..count).filter(|it| it.is_last);
                    self.events.extend(ended.map(|_| NicEvent::Sent(id)));
                    it.sent = if is_negative { 0 } else { it.sent.saturating_sub(count) };
                    it.first_psn = psn;
                    if count > 0 {
                        it.retries = 0;
                        it.retry_at.take_if(|_| it.packets.is_empty());
                    }
                }
            }
            Contents::Data(bytes, is_last) => {
                let ahead = psn.wrapping_sub(it.expected_psn) & PSN_MASK;
                let is_negative = (1..PSN_MASK / 2).contains(&ahead);
                if ahead == 0 {
                    let slot = it.receives.front().expect("a segment came with no slot granted");
                    let start = write.map_or(slot.start, |it| it.0) + it.written;
                    it.written += bytes.len();
                    let event = match write {
                        Some((_, immediate)) => {
                            assert!(it.is_writable && slot.is_empty(), "it may not be written");
                            self.written.push(start..start + bytes.len());
                            NicEvent::Written(id, immediate, it.written)
                        }
                        None if slot.is_empty() => NicEvent::Noted(id, bytes.clone()),
                        None => {
                            assert!(it.written <= slot.len(), "a segment was longer than its slot");
                            NicEvent::Received(id, it.written)
                        }
                    };
                    if !matches!(event, NicEvent::Noted(..)) {
                        // SAFETY: the range is inside the arena. That nobody uses it is what is tested.
                        unsafe {
                            address(&self.arena, start).copy_from(bytes.as_ptr(), bytes.len())
                        };
                    }
                    (it.expected_psn, it.has_complained) = ((psn + 1) & PSN_MASK, false);
                    if is_last {
                        it.receives.pop_front();
                        self.events.push_back(event);
                        it.written = 0;
                    }
                }
                if is_negative && !std::mem::replace(&mut it.has_complained, true)
                    || !is_negative && is_last
                {
                    let contents = Contents::Ack { is_negative };
                    self.outbox.push(RocePacket {
                        to: far,
                        psn: it.expected_psn,
                        contents,
                        write: None,
                    });
                }
            }
        }
    }

    fn finish_command(&mut self) {
        let (id, command) = self.commands.pop_front().expect("it was busy");
        let event = match command {
            Command::Create(rights) => {
                let is_free =
                    |&number: &u32| self.queue_pairs.values().all(|it| it.number != number);
                let number = (0..).find(is_free).expect("there are few");
                let is_writable = rights == Rights::Writes;
                self.queue_pairs
                    .insert(id, QueuePair { number, is_writable, ..QueuePair::default() });
                self.queue_pairs_made += 1;
                assert!(self.queue_pairs.len() <= 2 * MOST_QUEUE_PAIRS);
                NicEvent::Created(id, Address { lid: self.lid, number, ..Address::default() })
            }
            Command::Connect(far, psn) => {
                let it = self.queue_pair(id);
                (it.far, it.first_psn, it.expected_psn) = (Some(far), psn, psn);
                NicEvent::Connected(id)
            }
            Command::Destroy => {
                self.fenced
                    .extend(self.queue_pairs.remove(&id).expect("it was destroyed twice").receives);
                NicEvent::Destroyed(id)
            }
        };
        self.events.push_back(event);
    }

    fn send(&mut self, id: QueuePairId, mut rest: [Range<usize>; 2], write: Option<(usize, u32)>) {
        let (arena, packets) = (self.arena.clone(), &mut self.queue_pair(id).packets);
        let mut is_last = false;
        while !is_last {
            let mut room = MTU;
            let ranges = rest.each_mut().map(|range| {
                let bytes = range.len().min(room);
                (range.start, room) = (range.start + bytes, room - bytes);
                range.start - bytes..range.start
            });
            is_last = rest.iter().all(Range::is_empty);
            packets.push_back(Unacknowledged {
                bytes: read(&arena, &ranges),
                ranges,
                is_last,
                write,
            });
        }
        assert!(packets.iter().filter(|it| it.is_last).count() <= DEPTH, "the send queue is full");
    }

    fn queue_pair(&mut self, id: QueuePairId) -> &mut QueuePair {
        self.queue_pairs.get_mut(&id).expect("there is no such queue pair")
    }
}

fn address(arena: &Arena, offset: usize) -> *mut u8 {
    arena.memory().cast::<u8>().wrapping_add(offset)
}

fn read(arena: &Arena, ranges: &[Range<usize>; 2]) -> Vec<u8> {
    let part = |range: &Range<usize>| {
        assert!(range.end <= arena.memory().len(), "the NIC was given unregistered memory");
        // SAFETY: the range is inside the arena, and the test has one thread.
        unsafe { std::slice::from_raw_parts(address(arena, range.start), range.len()) }
    };
    [part(&ranges[0]), part(&ranges[1])].concat()
}

impl Nic for SimulatedNic {
    fn create(&mut self, id: QueuePairId) {
        self.create_with(id, Rights::Sends);
    }

    fn connect(&mut self, id: QueuePairId, far: Address, psn: u32) {
        self.commands.push_back((id, Command::Connect(far, psn)));
    }

    fn destroy(&mut self, id: QueuePairId) {
        self.commands.push_back((id, Command::Destroy));
    }

    unsafe fn post_send(&mut self, id: QueuePairId, ranges: [Range<usize>; 2]) {
        self.send(id, ranges, None);
    }

    unsafe fn post_receive(&mut self, id: QueuePairId, range: Range<usize>) {
        let receives = &mut self.queue_pair(id).receives;
        receives.push_back(range);
        assert!(receives.len() <= DEPTH, "the receive queue is full");
    }

    fn counts_losses(&self) -> bool {
        self.has_counters
    }

    fn poll(&mut self) -> Option<NicEvent> {
        self.events.pop_front()
    }
}

/// Callers' buffers lie in the arena too.
impl LendingNic for SimulatedNic {
    fn create_with(&mut self, id: QueuePairId, rights: Rights) {
        self.commands.push_back((id, Command::Create(rights)));
    }

    /// A place's key is the address of the peer's arena, as far as it fits.
    unsafe fn write_from(&mut self, id: QueuePairId, span: Span, place: Span, immediate: u32) {
        assert!(span.bytes <= place.bytes, "a write is longer than its grant");
        let offset = (place.address as u32).wrapping_sub(place.key) as usize;
        self.send(id, [range_of(&self.arena, span), 0..0], Some((offset, immediate)));
    }

    fn send_note(&mut self, id: QueuePairId, note: &[u8]) {
        assert!(note.len() <= NOTE_BYTES);
        self.send(id, [0..0, 0..0], None);
        self.queue_pair(id).packets.back_mut().expect("it has been posted").bytes = note.into();
    }

    fn expect_note(&mut self, id: QueuePairId) {
        // SAFETY: it has no memory.
        unsafe { self.post_receive(id, 0..0) }
    }

    fn connect_in_class(&mut self, id: QueuePairId, far: Address, psn: u32, _: u8) {
        self.connect(id, far, psn);
    }

    unsafe fn send_from(&mut self, id: QueuePairId, span: Span) {
        // SAFETY: the promise is the same.
        unsafe { self.post_send(id, [range_of(&self.arena, span), 0..0]) }
    }

    unsafe fn receive_into(&mut self, id: QueuePairId, span: Span) {
        // SAFETY: likewise.
        unsafe { self.post_receive(id, range_of(&self.arena, span)) }
    }
}

fn range_of(arena: &Arena, span: Span) -> Range<usize> {
    let start = span.address - arena.memory().addr();
    start..start + span.bytes
}
