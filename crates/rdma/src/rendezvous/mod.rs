//! Messages that go straight from one caller's buffer into another's, as in MPI's rendezvous.
//!
//! NCCL's plugin uses this, since NCCL's buffers may be a GPU's and cannot be swapped for slots. It is
//! a state machine with no I/O and no clock. Its driver carries its [`Note`]s, by any rail.
//!
//! The sender announces a message. The receiver cuts its buffer into segments, posts each as a
//! receive on the least busy of its nearest queue pairs, and grants it. The sender answers each grant with a SEND.
//!
//! 1. No peer has the right to read or write a buffer. A NIC writes only what has been posted.
//! 2. A segment is granted to one queue pair at a time. If that stalls, the receiver destroys it, and
//!    only after that *fence* grants the segment again.
//! 3. A [`Loan`] is returned only when each of its requests has completed or been fenced, at either
//!    end. So no packet, however late, touches a buffer that has been reported complete.
//! 4. A segment's tag comes with the announcement, and is checked in place after the completion.
//! 5. Whenever no queue pair works, segments of host memory are fetched in frames.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `peer` | Which lanes are open, and what is said. Start here |
//! | `lane` | One queue pair, and its fence |
//! | `incoming` | Which segments have yet to come, and by which way |
//! | `context` | What peers share |
//! | `loan`, `notes` | A caller's buffer, and the messages |

mod ascending;
mod context;
mod incoming;
mod lane;
mod loan;
mod notes;
mod peer;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use graywire_transport::Counters;
use graywire_wire::{Key, Time};

use crate::{LendingNic, NicEvent};
pub use ascending::copy_ascending;
use context::Shared;
pub use context::{Output, PeerConfig};
pub use loan::{Loan, Memory, SEGMENT_BYTES};
pub use notes::{Announcement, Note, PeerId, Segment, Transfer};
use peer::Peer;

/// One process's transfers. Its driver calls [`service`](Self::service) after any other input.
pub struct Rendezvous<N> {
    cx: Shared<N>,
    peers: BTreeMap<PeerId, Peer>,
}

impl<N: LendingNic> Rendezvous<N> {
    /// There may be no `nics`. Their arena serves only for checks, and must have no other use. `seed`
    /// is a random key of this process's own.
    pub fn new(nics: Vec<N>, seed: Key) -> Self {
        Self { cx: Shared::new(nics, seed), peers: BTreeMap::new() }
    }

    /// The NICs, for the driver to wait on.
    pub fn nics(&mut self) -> impl Iterator<Item = &mut N> {
        self.cx.ports.iter_mut().map(|it| &mut it.nic)
    }

    /// Makes a peer known, under a name that no other has had.
    pub fn add_peer(&mut self, peer: PeerId, config: PeerConfig) {
        let rails = config.rails.min(self.cx.ports.len());
        self.peers.entry(peer).or_insert(Peer::new(peer, PeerConfig { rails, ..config }));
    }

    /// Ends all of a peer's transfers. Their loans are returned after their fences.
    pub fn remove_peer(&mut self, now: Time, peer: PeerId) {
        if let Some(mut peer) = self.peers.remove(&peer) {
            peer.close_lanes(now, |_, _| true, &mut self.cx);
        }
    }

    /// Says whether a rail is out of service toward a peer. One that is gets only what has no other way.
    pub fn set_excluded(&mut self, peer: PeerId, rail: usize, is_excluded: bool) {
        let rail = self.peers.get_mut(&peer).and_then(|it| it.rails.get_mut(rail));
        rail.into_iter().for_each(|it| it.is_excluded = is_excluded);
    }

    /// Holds a message ready. The driver brings its [`Announcement`] to the peer.
    pub fn send(&mut self, peer: PeerId, transfer: Transfer, loan: Arc<Loan>) {
        self.peers.get_mut(&peer).map(|it| it.outgoing.insert(transfer, loan));
    }

    /// Fills `loan`, which must be of the length in the `announcement`.
    pub fn receive(
        &mut self,
        peer: PeerId,
        transfer: Transfer,
        loan: Arc<Loan>,
        announcement: Announcement,
    ) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.incoming.add(transfer, loan, announcement);
        }
    }

    /// Learns that the peer has all the messages of a stream before this one.
    pub fn handle_receipt(&mut self, peer: PeerId, (stream, number): Transfer) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.outgoing.retain(|it, _| it.0 != stream || it.1 >= number);
        }
    }

    /// Ends a stream's transfers. Their loans are returned after their fences.
    pub fn withdraw(&mut self, now: Time, peer: PeerId, stream: u32) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            peer.withdraw(now, stream, &mut self.cx);
        }
    }

    /// Takes what a peer's [`Output::Note`] held.
    pub fn handle_note(&mut self, peer: PeerId, note: Note, body: Bytes) {
        match (self.peers.get_mut(&peer), note) {
            (Some(peer), Note::Remarks(number)) => peer.handle_remarks(number, body),
            (Some(peer), Note::Payload(segment)) => peer.incoming.handle_payload(segment, &body),
            (None, _) => {}
        }
    }

    /// Acts on the NICs' events, on all other input and on timers. Says whether the NICs had any.
    pub fn service(&mut self, now: Time) -> bool {
        let mut had_events = false;
        for rail in 0..self.cx.ports.len() {
            while let Some(event) = self.cx.ports[rail].nic.poll() {
                had_events = true;
                self.handle_nic(now, rail, event);
            }
        }
        self.peers.values_mut().for_each(|peer| peer.service(now, &mut self.cx));
        had_events
    }

    /// The next thing to do, and the peer that it concerns.
    pub fn poll_output(&mut self) -> Option<(PeerId, Output)> {
        self.cx.outputs.pop_front()
    }

    /// When a service is next due, if no input comes.
    pub fn next_wake(&self) -> Time {
        self.peers.values().map(Peer::next_wake).min().unwrap_or(Time::NEVER)
    }

    /// Running totals of what has gone by queue pairs.
    pub fn counters(&self) -> Counters {
        Counters { bytes_sent: self.cx.counters.rdma_bytes_sent, ..self.cx.counters }
    }

    fn handle_nic(&mut self, now: Time, rail: usize, event: NicEvent) {
        let Some(id) = event.queue_pair() else { return };
        let peer = self.peers.get_mut(&id.peer);
        if let NicEvent::Destroyed(_) = event {
            let fenced = self.cx.ports[rail].handle_destroyed(id).into_iter().flatten();
            if let Some(peer) = peer {
                fenced.for_each(|(segment, _)| peer.incoming.put_back(segment));
            }
        } else if let Some(peer) = peer {
            peer.handle_nic(now, (rail, id), event, &mut self.cx);
        }
    }
}
