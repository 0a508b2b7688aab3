//! Endpoints on a modelled network, sending messages that can be checked on arrival.

#![allow(dead_code, reason = "each test program uses a part")]

pub mod star;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_transport::{
    Endpoint, HEAD_BYTES, PrivateHeap, Recovery, TransportConfig, TransportEvent, TransportMessage,
};
use graywire_wire::{Frame, Rank, Time};
use star::{Host, Links, Star};

pub const BOTH: [Recovery; 2] = [Recovery::GoBackN, Recovery::Selective];
pub const MS: Duration = Duration::from_millis(1);

/// A message whose every byte follows from its head.
pub fn message(token: u64, bytes: usize) -> TransportMessage {
    let mut head = [0; HEAD_BYTES];
    head[..8].copy_from_slice(&token.to_le_bytes());
    head[8..16].copy_from_slice(&(bytes as u64).to_le_bytes());
    let mut body = vec![0; bytes];
    fastrand::Rng::with_seed(token).fill(&mut body);
    TransportMessage { head, body: body.into() }
}

/// An endpoint, and a record of what it has reported.
pub struct Peer {
    pub config: TransportConfig,
    pub endpoint: Endpoint,
    pub delivered: BTreeSet<u64>,
    pub received: Vec<u64>,
}

impl Peer {
    pub fn new(config: TransportConfig) -> Self {
        let endpoint = Endpoint::new(config, Arc::new(PrivateHeap));
        Self { config, endpoint, delivered: BTreeSet::new(), received: Vec::new() }
    }

    /// Loses all of the endpoint's state, but not the record.
    pub fn restart(&mut self) {
        self.config.incarnation += 1;
        self.endpoint = Self::new(self.config).endpoint;
    }

    pub fn take_events(&mut self) {
        while let Some(event) = self.endpoint.poll_event() {
            match event {
                TransportEvent::Delivered(token) => assert!(self.delivered.insert(token)),
                TransportEvent::AckCopy(..) => {}
                TransportEvent::Received(_, got) => {
                    let word =
                        |at: usize| u64::from_le_bytes(got.head[at..][..8].try_into().unwrap());
                    assert!(got.body == message(word(0), word(8) as usize).body, "a wrong body");
                    self.received.push(word(0));
                }
            }
        }
    }
}

impl Host for Peer {
    fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        self.endpoint.handle_frame(now, frame);
        self.take_events();
    }

    fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        self.endpoint.poll_frame(now, spare, out)
    }

    fn next_wake(&self, spare: bool) -> Time {
        self.endpoint.next_wake(spare)
    }
}

impl Star<Peer> {
    pub fn of(links: Links, hosts: Rank, recovery: Recovery, seed: u64) -> Self {
        let peers = (0..hosts).map(|rank| Peer::new(links.config(rank, recovery)));
        Self::new(links, peers.collect(), seed)
    }

    pub fn send(&mut self, from: Rank, to: Rank, token: u64, bytes: usize, urgent: bool) {
        self.hosts[from as usize].endpoint.send(self.now, to, token, message(token, bytes), urgent);
    }

    /// Runs until all is delivered, and returns how long that took.
    pub fn drain(&mut self) -> Duration {
        let began = self.now;
        let drained = |star: &mut Self| star.hosts.iter().all(|peer| peer.endpoint.is_drained());
        assert!(self.run_until(Duration::from_secs(600), drained), "the flows stalled");
        self.now - began
    }

    pub fn resent(&self) -> u64 {
        self.hosts.iter().map(|peer| peer.endpoint.counters().frames_resent).sum()
    }
}
