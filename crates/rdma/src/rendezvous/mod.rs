//! Messages that go straight from one caller's buffer into another's, as in MPI's rendezvous.
//!
//! NCCL's plugin uses this, since NCCL's buffers may be a GPU's and cannot be swapped for slots. It is
//! a state machine with no I/O and no clock. Its driver carries its [`Note`]s, by any rail.
//!
//! The sender announces a message. The receiver cuts its buffer into segments, posts each as a
//! receive on the least busy of its nearest queue pairs, and grants it. The sender answers each grant with a SEND.
//! On a trusted fabric the receiver instead *grants early*: its whole buffer, before any announcement.
//! The sender then answers with one RDMA write.
//!
//! 1. Unless the fabric is trusted, no peer has the right to read or write a buffer, and a NIC writes
//!    only what has been posted.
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
//! | `writes` | Early grants, and the writes that answer them |
//! | `incoming`, `outgoing` | Which segments have yet to come, and by which way; which messages have yet to go |
//! | `pace` | Which rails are slow |
//! | `context`, `port` | What peers share |
//! | `loan`, `notes` | A caller's buffer, and the messages |

mod ascending;
mod context;
mod incoming;
mod lane;
mod loan;
mod notes;
mod outgoing;
mod pace;
mod peer;
mod port;
mod writes;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use graywire_transport::Counters;
use graywire_wire::{Key, Time};

use crate::{LendingNic, NicEvent};
pub use ascending::copy_ascending;
use context::Shared;
pub use context::{Output, PeerConfig};
pub use loan::{Keys, Loan, Memory, SEGMENT_BYTES};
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
        if let Some(peer) = self.peers.get_mut(&peer)
            && let Some(rail) = peer.rails.get_mut(rail).filter(|it| it.is_excluded != is_excluded)
        {
            (rail.is_excluded, rail.is_leaving, peer.wake) = (is_excluded, is_excluded, Time::ZERO);
        }
    }

    /// Holds a message ready. Unless the peer grants early, the driver brings it the [`Announcement`].
    pub fn send(&mut self, peer: PeerId, transfer: Transfer, loan: Arc<Loan>) {
        self.stir(peer, |peer, _| peer.outgoing.add(transfer, loan));
    }

    /// Fills `loan`. It has an `announcement` unless it is to be granted early.
    pub fn receive(
        &mut self,
        peer: PeerId,
        transfer: Transfer,
        loan: Arc<Loan>,
        announcement: Option<Announcement>,
    ) {
        self.stir(peer, |Peer { incoming, .. }, _| {
            incoming.add(transfer, loan);
            announcement.into_iter().for_each(|it| incoming.handle_announcement(transfer, it));
        });
    }

    /// Learns that the peer has all the messages of a stream before this one.
    pub fn handle_receipt(&mut self, peer: PeerId, transfer: Transfer) {
        self.stir(peer, |peer, _| peer.outgoing.settle((transfer.0, 0)..transfer));
    }

    /// Says in notes all that peers may not have heard by queue pairs, since this process may end.
    pub fn confirm(&mut self) {
        for peer in self.peers.values_mut() {
            peer.confirm();
            peer.wake = Time::ZERO;
        }
    }

    /// Ends a stream's transfers. Their loans are returned after their fences.
    pub fn withdraw(&mut self, now: Time, peer: PeerId, stream: u32) {
        self.stir(peer, |peer, cx| peer.withdraw(now, stream, cx));
    }

    /// Takes what a peer's [`Output::Note`] held.
    pub fn handle_note(&mut self, peer: PeerId, note: Note, body: Bytes) {
        self.stir(peer, |peer, _| match note {
            Note::Remarks(number) => peer.handle_remarks(number, body),
            Note::Payload(segment) => peer.incoming.handle_payload(segment, &body),
        });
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
        // A lane may have to give way to another peer's.
        let is_crowded = self.cx.ports.iter().any(|it| it.is_full());
        let due = self.peers.values_mut().filter(|it| is_crowded || it.wake <= now);
        due.for_each(|peer| peer.service(now, &mut self.cx));
        had_events
    }

    /// The next thing to do, and the peer that it concerns.
    pub fn poll_output(&mut self) -> Option<(PeerId, Output)> {
        self.cx.outputs.pop_front()
    }

    /// When a service is next due, if no input comes.
    pub fn next_wake(&self) -> Time {
        self.peers.values().map(|it| it.wake).min().unwrap_or(Time::NEVER)
    }

    /// Running totals of what has gone by each NIC's queue pairs, and of the losses that its port has
    /// counted. Those are any process's, and any queue's.
    pub fn counters(&self) -> impl Iterator<Item = (Counters, u64)> {
        let totals = |it: Counters| Counters { bytes_sent: it.rdma_bytes_sent, ..it };
        self.cx.ports.iter().map(move |it| (totals(it.counters), it.losses))
    }

    /// Gives a peer input, if it is known.
    fn stir(&mut self, peer: PeerId, input: impl FnOnce(&mut Peer, &mut Shared<N>)) {
        if let Some(peer) = self.peers.get_mut(&peer) {
            input(peer, &mut self.cx);
            peer.wake = Time::ZERO;
        }
    }

    fn handle_nic(&mut self, now: Time, rail: usize, event: NicEvent) {
        match (event.queue_pair(), event) {
            (Some(id), NicEvent::Destroyed(_)) => {
                let fenced = self.cx.ports[rail].handle_destroyed(id).into_iter().flatten();
                self.stir(id.peer, |peer, _| fenced.for_each(|it| peer.incoming.put_back(it.0)));
            }
            (Some(id), event) => {
                self.stir(id.peer, |peer, cx| peer.handle_nic(now, (rail, id), event, cx))
            }
            (None, NicEvent::Loss(_, count)) => self.cx.ports[rail].losses += count,
            (None, _) => {}
        }
    }
}
