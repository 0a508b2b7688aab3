//! Lent buffers between two processes, on simulated NICs. A buffer is used again the moment that it
//! is returned, and every NIC is then asked whether it could still touch it.

#![allow(unsafe_code)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use graywire_rdma::rendezvous::{
    Announcement, Keys, Loan, Memory, Note, Output, PeerConfig, Rendezvous, SEGMENT_BYTES, Transfer,
};
use graywire_rdma::{Arena, SLOT_BYTES};
use graywire_transport::{Heap, PrivateHeap};
use graywire_wire::{Key, Time};

use crate::nic::{RocePacket, SimulatedNic};
use crate::wire::{DELAY, Wire};

pub const RAILS: usize = 3;
pub const STREAMS: usize = 4;
pub const BUFFER_BYTES: usize = 16 * SEGMENT_BYTES;
pub const SENDER: usize = 0;
pub const RECEIVER: usize = 1;
pub const MILLISECOND: Duration = Duration::from_millis(1);

pub struct End {
    pub machine: Rendezvous<SimulatedNic>,
    /// After the slot for checks, it has a buffer for each stream.
    pub arena: Arena,
    pub loans: [Option<Arc<Loan>>; STREAMS],
    pub paused_until: Time,
    /// A bit for each rail that its buffers are registered with.
    pub rails: u64,
}

pub struct Pair {
    pub now: Time,
    pub ends: [End; 2],
    pub rails: [Wire<RocePacket>; RAILS],
    pub notes: Wire<(usize, Note, Bytes)>,
    /// Each stream's message, unless that has been withdrawn.
    pub messages: [Option<(Transfer, Vec<u8>)>; STREAMS],
    /// A fabric with none is trusted, and buffers are granted early.
    pub key: Option<Key>,
    /// Then one end of each message may lend its buffer late, by this much at most.
    pub most_lag: Duration,
    lagging: Vec<(Time, usize, Transfer, Arc<Loan>)>,
    pub is_host: bool,
    pub most_bytes: usize,
    pub tampering: f32,
    pub random: Rng,
    pub begun: u32,
    pub arrived: u32,
    pub fetched_bytes: usize,
    pub troubled_rails: Vec<usize>,
}

impl End {
    pub fn buffer(&self, stream: usize, bytes: usize) -> *mut [u8] {
        let start =
            self.arena.memory().cast::<u8>().wrapping_add(SLOT_BYTES + stream * BUFFER_BYTES);
        std::ptr::slice_from_raw_parts_mut(start, bytes)
    }

    /// The length of the message in the stream's loan, if it has one and has just been returned.
    fn take_back(&mut self, stream: usize) -> Option<Option<usize>> {
        let is_filled = Loan::outcome(self.loans[stream].as_mut()?)?;
        let length = self.loans[stream].take()?.length();
        let start = self.buffer(stream, 0).cast::<u8>();
        for at in (0..BUFFER_BYTES).step_by(SLOT_BYTES) {
            let is_touched = self.machine.nics().any(|it| it.may_touch(start.wrapping_add(at)));
            assert!(!is_touched, "a buffer was returned while a NIC could touch it");
        }
        Some(is_filled.then_some(length))
    }
}

impl Pair {
    pub fn new(seed: u64, is_trusted: bool, is_host: bool) -> Self {
        Self::with_nearest([0; 3], seed, is_trusted, is_host)
    }

    pub fn with_nearest(nearest: [u64; 3], seed: u64, is_trusted: bool, is_host: bool) -> Self {
        let (mut random, key) = (Rng::with_seed(seed), (!is_trusted).then_some(Key([3; 16])));
        let ends = [SENDER, RECEIVER].map(|end| {
            let block = PrivateHeap.allocate(SLOT_BYTES + STREAMS * BUFFER_BYTES);
            let arena = Arena::new(block, Arc::new(PrivateHeap));
            let nics =
                (0..RAILS).map(|_| SimulatedNic::new(end as u16, arena.clone(), random.fork()));
            let mut machine = Rendezvous::new(nics.collect(), Key(random.u128(..).to_le_bytes()));
            machine.add_peer(
                0,
                PeerConfig { rails: RAILS, key, grants_early: is_trusted, class: 0, nearest },
            );
            End { machine, arena, loans: Default::default(), paused_until: Time::ZERO, rails: !0 }
        });
        Self {
            now: Time::ZERO,
            ends,
            rails: std::array::from_fn(|_| Wire::new(random.fork())),
            notes: Wire::new(random.fork()),
            messages: Default::default(),
            key,
            most_lag: Duration::ZERO,
            lagging: Vec::new(),
            is_host,
            most_bytes: 3 * SEGMENT_BYTES,
            tampering: 0.0,
            random,
            begun: 0,
            arrived: 0,
            fetched_bytes: 0,
            troubled_rails: Vec::new(),
        }
    }

    /// One whose lanes have all been proved.
    pub fn warm() -> Self {
        let mut pair = Self::new(1, false, true);
        pair.pass(200);
        pair.fetched_bytes = 0;
        pair
    }

    /// Runs until so many more messages have arrived, and returns the longest that any took.
    pub fn pass(&mut self, count: u32) -> Duration {
        let (goal, mut began, mut longest) =
            (self.arrived + count, [self.now; STREAMS], Duration::ZERO);
        loop {
            let mut is_busy = false;
            for (stream, began) in began.iter_mut().enumerate() {
                self.collect(stream);
                if self.ends.iter().any(|it| it.loans[stream].is_some()) {
                    longest = longest.max(self.now - *began);
                } else if self.arrived < goal {
                    *began = self.now;
                    self.begin(stream);
                } else {
                    continue;
                }
                is_busy = true;
            }
            assert!(longest < 600_000 * MILLISECOND, "it hangs");
            if !is_busy {
                return longest;
            }
            self.advance();
        }
    }

    pub fn begin(&mut self, stream: usize) {
        let mut message =
            vec![0; self.random.usize(usize::from(self.key.is_some())..=self.most_bytes)];
        self.random.fill(&mut message);
        let (is_host, transfer) = (self.is_host, (self.begun, self.begun.into()));
        let room = if self.key.is_some() { message.len() } else { BUFFER_BYTES };
        // SAFETY: both buffers have been returned, and the arenas outlive the machines.
        let [from, to] = unsafe {
            (*self.ends[SENDER].buffer(stream, message.len())).copy_from_slice(&message);
            [(SENDER, message.len()), (RECEIVER, room)].map(|(end, bytes)| {
                let End { arena, rails, .. } = &self.ends[end];
                let keys = Keys { local: 0, remote: arena.memory().addr() as u32 };
                let keys = (0..RAILS).map(|it| (rails >> it & 1 == 1).then_some(keys)).collect();
                let address = self.ends[end].buffer(stream, bytes).expose_provenance();
                Loan::new(Memory { address, bytes, keys, is_host })
            })
        };
        if self.key.is_some() {
            let announcement = Announcement::of(&from, self.key).encode();
            let announcement = Announcement::decode(&announcement, true).unwrap();
            self.ends[SENDER].machine.send(0, transfer, from.clone());
            self.ends[RECEIVER].machine.receive(0, transfer, to.clone(), Some(announcement));
        } else {
            for (end, loan) in [(SENDER, &from), (RECEIVER, &to)] {
                let lag = self.most_lag.mul_f32((2.0 * self.random.f32() - 1.0).max(0.0));
                self.lagging.push((self.now + lag, end, transfer, loan.clone()));
            }
        }
        (self.ends[SENDER].loans[stream], self.ends[RECEIVER].loans[stream]) =
            (Some(from), Some(to));
        (self.messages[stream], self.begun) = (Some((transfer, message)), self.begun + 1);
    }

    /// Runs until nothing is left to do, and long after.
    pub fn rest(&mut self) {
        let until = self.now + 10_000 * MILLISECOND;
        while self.now < until {
            self.advance();
        }
    }

    pub fn delay_sender(&mut self, lag: Duration) {
        self.lagging.iter_mut().filter(|it| it.1 == SENDER).for_each(|it| it.0 = it.0 + lag);
    }

    pub fn collect(&mut self, stream: usize) {
        if let Some(length) = self.ends[RECEIVER].take_back(stream)
            && let Some(((name, number), message)) = self.messages[stream].take()
        {
            // SAFETY: the buffer has been returned.
            let found = length.map(|it| unsafe { &*self.ends[RECEIVER].buffer(stream, it) });
            assert!(found == Some(&message), "a message is wrong");
            if self.key.is_some() {
                self.ends[SENDER].machine.handle_receipt(0, (name, number + 1));
            }
            self.arrived += 1;
        }
        if let Some(Some(_)) = self.ends[SENDER].take_back(stream) {
            let receiver = &self.ends[RECEIVER].loans[stream];
            assert!(receiver.as_ref().is_none_or(|it| it.is_filled()), "it has not arrived");
        }
    }

    /// Every write that lands must be of a message that is awaited there.
    fn check_writes(&mut self) {
        let end = &mut self.ends[RECEIVER];
        for range in
            Vec::from_iter(end.machine.nics().flat_map(|it| std::mem::take(&mut it.written)))
        {
            let (stream, at) = (
                (range.start - SLOT_BYTES) / BUFFER_BYTES,
                (range.start - SLOT_BYTES) % BUFFER_BYTES,
            );
            let is_lent = end.loans[stream].as_mut().is_some_and(|it| Loan::outcome(it).is_none());
            // SAFETY: the test has one thread.
            let found = unsafe { &(&*end.buffer(stream, at + range.len()))[at..] };
            let message = self.messages[stream].as_ref().map(|it| it.1.get(at..at + range.len()));
            assert!(is_lent && message.is_none_or(|it| it == Some(found)), "a write came late");
        }
    }

    pub fn withdraw(&mut self, stream: usize) {
        if let Some(((name, _), _)) = self.messages[stream].take() {
            self.lagging.retain(|it| it.2.0 != name);
            self.ends.iter_mut().for_each(|it| it.machine.withdraw(self.now, 0, name));
        }
    }

    /// Nothing runs but at the times that it has asked for, so a forgotten wake-up is a hang.
    pub fn advance(&mut self) {
        for (_, end, transfer, loan) in self.lagging.extract_if(.., |it| it.0 <= self.now) {
            match end {
                SENDER => self.ends[end].machine.send(0, transfer, loan),
                _ => self.ends[end].machine.receive(0, transfer, loan, None),
            }
        }
        let mut next =
            self.lagging.iter().map(|it| it.0).fold(self.now + 700_000 * MILLISECOND, Time::min);
        for (index, End { machine, paused_until, loans, .. }) in self.ends.iter_mut().enumerate() {
            if *paused_until <= self.now {
                machine.service(self.now);
            } else {
                next = next.min(*paused_until);
            }
            while let Some((_, output)) = machine.poll_output() {
                match output {
                    Output::Note(note, body) => self.notes.send(self.now, (1 - index, note, body)),
                    Output::Stall(_) => {}
                    Output::Trouble(rail, _) => self.troubled_rails.push(rail),
                }
            }
            let mut wake = machine.next_wake();
            for (nic, rail) in machine.nics().zip(&mut self.rails) {
                nic.advance(self.now).into_iter().for_each(|it| rail.send(self.now, it));
                wake = wake.min(nic.next_wake());
            }
            let is_returned = loans.iter_mut().flatten().any(|it| Loan::outcome(it).is_some());
            next = next.min(if is_returned { self.now } else { wake.max(*paused_until) });
        }
        next = self.rails.iter().map(Wire::next_arrival).fold(next, Time::min);
        self.now = next.min(self.notes.next_arrival()).max(self.now + DELAY);
        for (index, rail) in self.rails.iter_mut().enumerate() {
            while let Some(mut packet) = rail.receive(self.now) {
                packet.tamper(self.tampering, &mut self.random);
                let mut nics = self.ends[usize::from(packet.to.lid)].machine.nics();
                nics.nth(index).unwrap().handle_packet(packet);
            }
        }
        self.check_writes();
        while let Some((to, note, body)) = self.notes.receive(self.now) {
            self.fetched_bytes += if matches!(note, Note::Payload(_)) { body.len() } else { 0 };
            self.ends[to].machine.handle_note(0, note, body);
        }
    }

    /// Which rails carry more than checks and repeats while so many messages pass.
    pub fn rails_used(&mut self, count: u32) -> [bool; RAILS] {
        let before = self.rails.each_ref().map(|it| it.sent);
        self.pass(count);
        std::array::from_fn(|rail| self.rails[rail].sent > before[rail] + 5 * u64::from(count))
    }

    pub fn abandoned(&self) -> u64 {
        self.ends[RECEIVER].machine.counters().map(|it| it.0.queue_pairs_abandoned).sum()
    }
}
