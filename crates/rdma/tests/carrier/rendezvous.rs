//! Lent buffers between two processes, on simulated NICs. A buffer is used again the moment that it
//! is returned, and every NIC is then asked whether it could still touch it.

#![allow(unsafe_code)]

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use graywire_rdma::rendezvous::{
    Announcement, Loan, Memory, Note, Output, PeerConfig, Rendezvous, SEGMENT_BYTES, Transfer,
};
use graywire_rdma::{Arena, SLOT_BYTES};
use graywire_transport::{Heap, PrivateHeap};
use graywire_wire::{Key, Time};

use crate::nic::{RocePacket, SimulatedNic, TIMEOUT};
use crate::wire::{DELAY, Weather, Wire};

const RAILS: usize = 3;
const STREAMS: usize = 4;
const BUFFER_BYTES: usize = 16 * SEGMENT_BYTES;
const SENDER: usize = 0;
const RECEIVER: usize = 1;
const MILLISECOND: Duration = Duration::from_millis(1);

struct End {
    machine: Rendezvous<SimulatedNic>,
    /// After the slot for checks, it has a buffer for each stream.
    arena: Arena,
    loans: [Option<Arc<Loan>>; STREAMS],
    paused_until: Time,
}

struct Pair {
    now: Time,
    ends: [End; 2],
    rails: [Wire<RocePacket>; RAILS],
    notes: Wire<(usize, Note, Bytes)>,
    /// Each stream's message, unless that has been withdrawn.
    messages: [Option<(Transfer, Vec<u8>)>; STREAMS],
    key: Option<Key>,
    is_host: bool,
    most_bytes: usize,
    tampering: f32,
    random: Rng,
    begun: u32,
    arrived: u32,
    fetched_bytes: usize,
    troubled_rails: Vec<usize>,
}

impl End {
    fn buffer(&self, stream: usize, bytes: usize) -> *mut [u8] {
        let start =
            self.arena.memory().cast::<u8>().wrapping_add(SLOT_BYTES + stream * BUFFER_BYTES);
        std::ptr::slice_from_raw_parts_mut(start, bytes)
    }

    /// Whether the stream's loan has been filled, if it has just been returned.
    fn take_back(&mut self, stream: usize) -> Option<bool> {
        let is_filled = Loan::outcome(self.loans[stream].as_mut()?)?;
        self.loans[stream] = None;
        let start = self.buffer(stream, 0).cast::<u8>();
        for at in (0..BUFFER_BYTES).step_by(SLOT_BYTES) {
            let is_touched = self.machine.nics().any(|it| it.may_touch(start.wrapping_add(at)));
            assert!(!is_touched, "a buffer was returned while a NIC could touch it");
        }
        Some(is_filled)
    }
}

impl Pair {
    fn new(seed: u64, is_trusted: bool, is_host: bool) -> Self {
        Self::with_nearest([0; 3], seed, is_trusted, is_host)
    }

    fn with_nearest(nearest: [u64; 3], seed: u64, is_trusted: bool, is_host: bool) -> Self {
        let (mut random, key) = (Rng::with_seed(seed), (!is_trusted).then_some(Key([3; 16])));
        let ends = [SENDER, RECEIVER].map(|end| {
            let block = PrivateHeap.allocate(SLOT_BYTES + STREAMS * BUFFER_BYTES);
            let arena = Arena::new(block, Arc::new(PrivateHeap));
            let nics =
                (0..RAILS).map(|_| SimulatedNic::new(end as u16, arena.clone(), random.fork()));
            let mut machine = Rendezvous::new(nics.collect(), Key(random.u128(..).to_le_bytes()));
            machine.add_peer(0, PeerConfig { rails: RAILS, key, class: 0, nearest });
            End { machine, arena, loans: Default::default(), paused_until: Time::ZERO }
        });
        Self {
            now: Time::ZERO,
            ends,
            rails: std::array::from_fn(|_| Wire::new(random.fork())),
            notes: Wire::new(random.fork()),
            messages: Default::default(),
            key,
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
    fn warm() -> Self {
        let mut pair = Self::new(1, false, true);
        pair.pass(200);
        pair.fetched_bytes = 0;
        pair
    }

    /// Runs until so many more messages have arrived, and returns the longest that any took.
    fn pass(&mut self, count: u32) -> Duration {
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

    fn begin(&mut self, stream: usize) {
        let mut message = vec![0; self.random.usize(1..=self.most_bytes)];
        self.random.fill(&mut message);
        let (bytes, is_host, transfer) =
            (message.len(), self.is_host, (self.begun, self.begun.into()));
        let buffers = self.ends.each_ref().map(|it| it.buffer(stream, bytes));
        // SAFETY: both buffers have been returned, and the arenas outlive the machines.
        let [from, to] = unsafe {
            (*buffers[SENDER]).copy_from_slice(&message);
            buffers.map(|it| {
                let (address, keys) = (it.expose_provenance(), vec![Some(0); RAILS]);
                Loan::new(Memory { address, bytes, keys, is_host })
            })
        };
        let announcement = Announcement::of(&from, self.key).encode();
        let announcement = Announcement::decode(&announcement, self.key.is_some()).unwrap();
        let [sender, receiver] = &mut self.ends;
        sender.machine.send(0, transfer, from.clone());
        receiver.machine.receive(0, transfer, to.clone(), announcement);
        (sender.loans[stream], receiver.loans[stream]) = (Some(from), Some(to));
        (self.messages[stream], self.begun) = (Some((transfer, message)), self.begun + 1);
    }

    fn collect(&mut self, stream: usize) {
        if let Some(is_filled) = self.ends[RECEIVER].take_back(stream)
            && let Some(((name, number), message)) = self.messages[stream].take()
        {
            // SAFETY: the buffer has been returned.
            let found = unsafe { &*self.ends[RECEIVER].buffer(stream, message.len()) };
            assert!(is_filled && found == message, "a message is wrong");
            self.ends[SENDER].machine.handle_receipt(0, (name, number + 1));
            self.arrived += 1;
        }
        self.ends[SENDER].take_back(stream);
    }

    fn withdraw(&mut self, stream: usize) {
        if let Some(((name, _), _)) = self.messages[stream].take() {
            self.ends.iter_mut().for_each(|it| it.machine.withdraw(self.now, 0, name));
        }
    }

    /// Nothing runs but at the times that it has asked for, so a forgotten wake-up is a hang.
    fn advance(&mut self) {
        let mut next = self.now + 700_000 * MILLISECOND;
        for (index, End { machine, paused_until, loans, .. }) in self.ends.iter_mut().enumerate() {
            if *paused_until <= self.now {
                machine.service(self.now);
            } else {
                next = next.min(*paused_until);
            }
            while let Some((_, output)) = machine.poll_output() {
                match output {
                    Output::Note(note, body) => self.notes.send(self.now, (1 - index, note, body)),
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
        while let Some((to, note, body)) = self.notes.receive(self.now) {
            self.fetched_bytes += if matches!(note, Note::Payload(_)) { body.len() } else { 0 };
            self.ends[to].machine.handle_note(0, note, body);
        }
    }

    /// Which rails carry more than checks and repeats while so many messages pass.
    fn rails_used(&mut self, count: u32) -> [bool; RAILS] {
        let before = self.rails.each_ref().map(|it| it.sent);
        self.pass(count);
        std::array::from_fn(|rail| self.rails[rail].sent > before[rail] + 5 * u64::from(count))
    }

    fn abandoned(&self) -> u64 {
        self.ends[RECEIVER].machine.counters().queue_pairs_abandoned
    }
}

#[test]
fn on_sound_rails_all_are_used_and_nothing_is_copied() {
    let mut pair = Pair::warm();
    let before = pair.rails.each_ref().map(|it| it.sent);
    pair.most_bytes = BUFFER_BYTES;
    pair.pass(20);
    assert!(pair.rails.iter().zip(before).all(|(rail, before)| rail.sent > before + 1000));
    assert_eq!((pair.fetched_bytes, pair.abandoned()), (0, 0));
}

#[test]
fn payload_keeps_to_the_nearest_rail_that_works_and_returns_when_a_nearer_is_mended() {
    for (is_host, loss) in [(true, 1.0), (false, 1.0), (false, 0.005)] {
        let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, true, is_host);
        pair.pass(200);
        let lanes = pair.ends[RECEIVER].machine.nics().map(|it| it.queue_pairs());
        assert!(lanes.eq([0, 1, 1]), "the standby is connected, and no other");
        let (before, fetched_bytes) = (pair.rails[2].sent, pair.fetched_bytes);
        assert_eq!(pair.rails_used(200), [false, true, false]);
        assert_eq!(pair.rails[2].sent, before);

        pair.rails[1].weather = Weather::losing(loss);
        assert!(pair.pass(200) < TIMEOUT / 50);
        // A gray rail passes its checks, and so is given payload each time that it is tried again.
        let [far, near, standby] = pair.rails_used(200);
        assert!(standby && !far && (!near || loss < 1.0), "{loss}: {far} {near} {standby}");
        pair.rails[2].weather = Weather::losing(1.0);
        assert!(pair.pass(200) < TIMEOUT / 50);
        assert!(pair.rails_used(200)[0]);

        pair.rails.iter_mut().for_each(|it| it.weather = Weather::default());
        pair.now = pair.now + 8000 * MILLISECOND;
        pair.pass(200);
        assert_eq!(pair.rails_used(200), [false, true, false]);
        assert_eq!(pair.fetched_bytes, fetched_bytes);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_a_near_rail_that_is_slow_but_never_stalls_keeps_its_load() {
    let mut pair = Pair::with_nearest([0b010, 0b100, 0], 1, true, false);
    pair.rails[1].weather.delay = 5 * MILLISECOND;
    pair.pass(200);
    assert!(pair.rails_used(200)[2], "known issue");
}

#[test]
fn with_no_standby_on_its_switch_a_rails_load_is_shared() {
    let mut pair = Pair::with_nearest([0b001, 0, 0b110], 1, true, false);
    pair.pass(20);
    pair.ends[RECEIVER].machine.set_excluded(0, 0, true);
    assert_eq!(pair.rails_used(200), [false, true, true]);
    let [_, one, other] = pair.rails.each_ref().map(|it| it.sent);
    assert!(one.abs_diff(other) < one / 4, "{one} and {other}");
}

#[test]
fn a_dead_or_gray_rail_costs_far_less_than_the_nics_timer() {
    for loss in [1.0, 0.05, 0.005] {
        let mut pair = Pair::warm();
        pair.rails[1].weather = Weather::losing(loss);
        let longest = pair.pass(500);
        assert!(longest < TIMEOUT / 50, "{longest:?}");
        assert_eq!(pair.fetched_bytes, 0);
    }
}

#[test]
fn with_no_rdma_at_all_frames_serve_and_the_operator_is_told() {
    let mut pair = Pair::warm();
    pair.notes.weather.delay = 20 * MILLISECOND;
    pair.rails.iter_mut().for_each(|it| it.weather = Weather::losing(1.0));
    pair.pass(300);
    assert!(pair.fetched_bytes > 0 && (0..RAILS).all(|it| pair.troubled_rails.contains(&it)));
    pair.rails.iter_mut().for_each(|it| it.weather = Weather::default());
    pair.pass(400);
    pair.fetched_bytes = 0;
    pair.pass(20);
    assert_eq!(pair.fetched_bytes, 0);
}

#[test]
fn a_gpus_messages_take_a_rail_that_is_out_of_service_only_if_no_other_works() {
    for (excluded, dead) in [(RAILS, None), (RAILS - 1, Some(RAILS - 1)), (RAILS - 1, None)] {
        let mut pair = Pair::new(1, true, false);
        pair.pass(20);
        (0..excluded).for_each(|rail| pair.ends[RECEIVER].machine.set_excluded(0, rail, true));
        dead.inspect(|&rail| pair.rails[rail].weather = Weather::losing(1.0));
        let before = pair.rails[0].sent;
        assert!(pair.pass(100) < TIMEOUT);
        assert_eq!(pair.rails[0].sent > before, excluded == RAILS || dead.is_some());
    }
}

#[test]
#[should_panic(expected = "it hangs")]
fn known_issue_a_gpus_message_has_no_way_but_a_queue_pair() {
    let mut pair = Pair::new(1, true, false);
    pair.rails.iter_mut().for_each(|it| it.weather = Weather::losing(1.0));
    pair.pass(1);
}

#[test]
#[should_panic(expected = "a buffer changed after its return")]
fn known_issue_a_nic_that_writes_after_its_fence_reaches_a_lent_buffer() {
    let mut pair = Pair::warm();
    pair.rails[1].weather = Weather::losing(1.0);
    pair.pass(20);
    let end = &mut pair.ends[RECEIVER];
    // SAFETY: every buffer has been returned.
    let read = |end: &End| unsafe { (*end.buffer(0, STREAMS * BUFFER_BYTES)).to_vec() };
    let before = read(end);
    end.machine.nics().for_each(SimulatedNic::break_fences);
    assert!(read(end) == before, "a buffer changed after its return");
}

#[test]
fn a_paused_sender_keeps_its_lanes() {
    let mut pair = Pair::warm();
    pair.ends[SENDER].paused_until = pair.now + 5000 * MILLISECOND;
    pair.pass(8);
    assert_eq!(pair.abandoned(), 0);
}

#[test]
fn seeds_bring_no_wrong_byte_and_no_early_return() {
    run_seeds([0; 3]);
}

#[test]
fn nor_do_they_with_standbys() {
    run_seeds([0b010, 0b100, 0]);
}

fn run_seeds(nearest: [u64; 3]) {
    let seeds = std::env::var("GRAYWIRE_TEST_SEEDS").map_or(30, |it| it.parse().unwrap());
    let (mut abandoned, mut rejected) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let (is_trusted, is_host) = (seed % 3 > 0, seed % 3 < 2);
        let (mut pair, mut random) =
            (Pair::with_nearest(nearest, seed, is_trusted, is_host), Rng::with_seed(seed));
        for _ in 0..12 {
            let mut span = |most: u32| random.u32(..=most) * MILLISECOND;
            let (duplication, reordering) = (0.1, (0.3, span(40)));
            pair.notes.weather = Weather { duplication, reordering, ..Weather::default() };
            let weathers = [
                Weather::default(),
                Weather::losing(0.01),
                Weather { duplication, reordering: (0.01, span(500)), ..Weather::default() },
                Weather::losing(1.0),
                Weather { delay: span(900), ..Weather::default() },
            ];
            pair.ends[0].machine.nics().for_each(|it| it.slowness = span(20));
            pair.ends[1].machine.nics().for_each(|it| it.slowness = span(20));
            let paused_until = pair.now + span(200);
            pair.rails.iter_mut().for_each(|it| it.weather = weathers[random.usize(..5)]);
            if !is_host {
                pair.rails[random.usize(..RAILS)].weather = weathers[0];
            }
            pair.tampering = if is_trusted || random.bool() { 0.0 } else { 0.005 };
            (0..STREAMS).for_each(|stream| pair.begin(stream));
            (0..random.u32(..6)).for_each(|_| pair.advance());
            pair.withdraw(random.usize(..STREAMS));
            pair.ends[random.usize(..2)].paused_until = paused_until;
            pair.pass(20);
        }
        assert!(is_host || pair.fetched_bytes == 0);
        abandoned += pair.abandoned();
        rejected += pair.ends[RECEIVER].machine.counters().frames_rejected;
        pair.ends.iter_mut().for_each(|it| it.machine.remove_peer(pair.now, 0));
        let until = pair.now + 10_000 * MILLISECOND;
        while pair.now < until {
            pair.advance();
        }
        assert!(pair.ends.iter_mut().all(|it| it.machine.nics().all(|it| it.queue_pairs() == 0)));
    }
    println!("{abandoned} lanes abandoned, {rejected} segments rejected");
    assert!(abandoned > seeds && rejected > 0);
}
