//! The carriers' user. It sends packets, keeps what arrives, uses the arena for other things too,
//! and checks every byte both when it comes and when it is let go.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use graywire_multipath::{Carrier, CarrierEvent, HEAD_BYTES, Packet};
use graywire_nic::RailCarrier;
use graywire_topology::EndpointId;
use graywire_transport::{Counters, Heap};

use crate::network::{End, Network};

pub const PIECE_BYTES: usize = 56 << 10;
/// How many bodies are kept, at all ends together.
const MOST_HELD: usize = 24;

pub struct Traffic {
    pub network: Network,
    /// The sender and the receiver of each packet that is neither delivered nor cancelled.
    pub wanted: BTreeMap<u64, [EndpointId; 2]>,
    /// The length of each packet ever sent. A token is an index.
    lengths: Vec<usize>,
    arrived: BTreeSet<u64>,
    held: VecDeque<(u64, Bytes)>,
    /// Each body is another stretch of this.
    noise: Bytes,
}

impl Traffic {
    pub fn new(mut network: Network) -> Self {
        let mut noise = vec![0; 1 << 20];
        network.random.fill(&mut noise);
        let (wanted, lengths, arrived, held) = Default::default();
        Self { network, wanted, lengths, arrived, held, noise: noise.into() }
    }

    /// Two ends with a queue pair each way.
    pub fn connected(network: Network) -> Self {
        let mut traffic = Self::new(network);
        traffic.send([0, 1], PIECE_BYTES);
        traffic.send([1, 0], PIECE_BYTES);
        traffic.run_for(Duration::from_millis(20));
        traffic
    }

    /// Sends a body that lies where the engine would have made it.
    pub fn send(&mut self, ends: [EndpointId; 2], bytes: usize) {
        let (token, body) = self.make(ends[0], bytes);
        self.send_body(ends, token, body);
    }

    /// Sends a body that is not in the arena, as a caller's or a neighbour's is not.
    pub fn send_foreign(&mut self, ends: [EndpointId; 2], bytes: usize) {
        self.lengths.push(bytes);
        let token = self.lengths.len() as u64 - 1;
        self.send_body(ends, token, self.body_of(token));
    }

    /// Sends on the body that has last arrived, under its own head.
    pub fn forward(&mut self, ends: [EndpointId; 2]) {
        let (token, body) = self.held.back().cloned().expect("something has arrived");
        self.arrived.remove(&token);
        self.send_body(ends, token, body);
    }

    /// Fills a block of the arena and keeps it, as the engine does with a sum.
    pub fn scribble(&mut self, end: EndpointId) {
        let made = self.make(end, PIECE_BYTES);
        self.hold(made);
    }

    pub fn cancel(&mut self, mut pick: impl FnMut(u64, [EndpointId; 2]) -> bool) {
        self.wanted.retain(|&token, ends| !pick(token, *ends));
        for end in &mut self.network.ends {
            end.carrier.cancel(&mut |token| !self.wanted.contains_key(&token));
        }
    }

    pub fn counters(&self, end: usize) -> Counters {
        self.network.ends[end].carrier.counters()
    }

    pub fn run_for(&mut self, time: Duration) {
        let until = self.network.now + time;
        while self.network.now < until {
            self.network.advance(until);
            self.take_events();
        }
    }

    /// Runs until every packet has been delivered, and says how long that took.
    pub fn deliver(&mut self) -> Duration {
        let began = self.network.now;
        let limit = began + Duration::from_secs(30);
        while !self.wanted.is_empty() {
            assert!(self.network.now < limit, "{:?} were never delivered", self.wanted);
            self.network.advance(limit);
            self.take_events();
        }
        self.network.now - began
    }

    pub fn release_all(&mut self) {
        while let Some(oldest) = self.held.pop_front() {
            self.release(oldest);
        }
    }

    fn body_of(&self, token: u64) -> Bytes {
        let start = token as usize * 8191 % (self.noise.len() / 2);
        self.noise.slice(start..start + self.lengths[token as usize])
    }

    fn make(&mut self, end: EndpointId, bytes: usize) -> (u64, Bytes) {
        self.lengths.push(bytes);
        let token = self.lengths.len() as u64 - 1;
        let End { arena, carrier, .. } = &mut self.network.ends[end as usize];
        let mut block = arena.allocate(bytes);
        let is_posted = carrier.nic().may_touch((*block).as_ref().as_ptr());
        assert!(!is_posted, "a slot was reused before its completion or its fence");
        (*block).as_mut().copy_from_slice(&self.body_of(token));
        (token, block.freeze(bytes))
    }

    fn send_body(&mut self, [from, to]: [EndpointId; 2], token: u64, body: Bytes) {
        self.wanted.insert(token, [from, to]);
        let (now, packet) = (self.network.now, Packet { head: head_of(token), body });
        self.network.ends[from as usize].carrier.send(now, to, token, packet, false);
    }

    fn hold(&mut self, body: (u64, Bytes)) {
        self.held.push_back(body);
        if self.held.len() > MOST_HELD
            && let Some(oldest) = self.held.pop_front()
        {
            self.release(oldest);
        }
    }

    fn release(&self, (token, body): (u64, Bytes)) {
        assert!(body == self.body_of(token), "a late write landed in reused memory");
    }

    fn take_events(&mut self) {
        let mut delivered = Vec::new();
        for end in 0..self.network.ends.len() {
            while let Some(event) = self.network.ends[end].carrier.poll_event() {
                match event {
                    CarrierEvent::Received(Packet { head, body }) => {
                        let token = u64::from_be_bytes(*head.first_chunk().expect("it is longer"));
                        let is_known = head == head_of(token) && token < self.lengths.len() as u64;
                        assert!(is_known && body == self.body_of(token), "a wrong packet arrived");
                        self.arrived.insert(token);
                        self.hold((token, body));
                    }
                    CarrierEvent::Delivered(token) => delivered.push(token),
                    CarrierEvent::AckCopy(..) => {}
                }
            }
        }
        for token in delivered {
            assert!(self.arrived.contains(&token), "a packet was reported that had not arrived");
            assert!(self.wanted.remove(&token).is_some(), "a packet was reported twice");
        }
    }
}

fn head_of(token: u64) -> [u8; HEAD_BYTES] {
    let mut head = [token as u8; HEAD_BYTES];
    head[..8].copy_from_slice(&token.to_be_bytes());
    head
}
