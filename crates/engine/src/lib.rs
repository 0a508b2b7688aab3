//! One rank's protocol.

#![allow(unused_variables)]

mod call;
mod config;
mod event;

use std::sync::Arc;
use std::time::Duration;

use graywire_wire::{Rank, Time};

pub use call::{Buffers, Call, Cause, Completion, Culprit, Done, Error, GroupId, Request, Ticket};
pub use config::{Config, Detection, Detour, Network, Policy, Striping};
pub use event::{Event, GroupSnapshot, Snapshot};
pub use graywire_transport::{Block, HEAD_BYTES, Heap, Message, PrivateHeap};

/// How long the queues of a server's NICs are. Readings may be stale; they only steer.
pub trait Gauges: Send + Sync {
    /// Publishes this NIC's backlog.
    fn publish(&self, bytes: u64);
    /// The backlog that a rank of this server last published.
    fn read(&self, peer: Rank) -> u64;
}

/// An entry for the job's log, which the store puts in one order for all ranks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Append {
    /// Entries with the same key say the same, so the store keeps the first only.
    pub key: String,
    /// The entry, already authenticated.
    pub value: Vec<u8>,
}

/// One rank's whole protocol, as a state machine that opens no socket and reads no clock.
///
/// A driver loops: give it all input (`submit`, `handle_*`), call [`advance`](Self::advance), drain
/// every `poll_*` (local messages before frames), and sleep until [`next_wake`](Self::next_wake).
pub struct Engine {}

impl Engine {
    /// An engine that knows nothing yet. The driver must feed it the log from the first entry.
    pub fn new(config: Config, heap: Arc<dyn Heap>, gauges: Arc<dyn Gauges>, now: Time) -> Self {
        todo!()
    }
    /// Opens the communicator of `ranks`, which become its members in that order. All of them must
    /// give the same name; the other ranks need do nothing.
    pub fn open(&mut self, now: Time, name: &str, ranks: &[Rank]) -> Result<GroupId, Error> {
        todo!()
    }
    /// Starts a request, which completes within `deadline` whatever happens.
    pub fn submit(
        &mut self,
        now: Time,
        group: GroupId,
        request: Request,
        deadline: Duration,
    ) -> Ticket {
        todo!()
    }
    /// Ends the communicator's unfinished requests at once, here as fenced and elsewhere as failed.
    pub fn abandon(&mut self, now: Time, group: GroupId) {
        todo!()
    }
    /// Takes an access link out of service for the whole job, or ends that. `version` must grow from
    /// one order to the next, wherever each is given.
    pub fn drain(&mut self, now: Time, link: Rank, drained: bool, version: u64) {
        todo!()
    }

    /// Takes a frame from the NIC, unchecked.
    pub fn handle_frame(&mut self, now: Time, frame: &[u8]) {
        todo!()
    }
    /// Learns of frames that reached the host and found no room.
    pub fn handle_missed(&mut self, frames: u32) {
        todo!()
    }
    /// Takes the PHY's word on the carrier.
    pub fn handle_carrier(&mut self, now: Time, up: bool) {
        todo!()
    }
    /// Takes a message from a rank of this server. They must come in the order sent.
    pub fn handle_local(&mut self, now: Time, from: Rank, message: Message) {
        todo!()
    }
    /// Learns for certain that a process has ended; `clean` if it said goodbye first.
    pub fn handle_exit(&mut self, now: Time, rank: Rank, incarnation: u32, clean: bool) {
        todo!()
    }
    /// Takes the next entry of the job's log. None may be skipped; a forged one is ignored.
    pub fn handle_entry(&mut self, now: Time, value: &[u8]) {
        todo!()
    }

    /// Runs timers and a bounded amount of copying and arithmetic.
    pub fn advance(&mut self, now: Time) {
        todo!()
    }

    /// The next message for a rank of this server. Its body may lie outside this rank's heap.
    pub fn poll_local(&mut self) -> Option<(Rank, Message)> {
        todo!()
    }
    /// Writes the next frame into `out`, which must hold `frame_bytes + MAX_OVERHEAD_BYTES`, and
    /// returns the NIC that it is for (this one, if it is for the leaf) and its length.
    pub fn poll_frame(&mut self, now: Time, out: &mut [u8]) -> Option<(Rank, usize)> {
        todo!()
    }
    /// The next entry for the log. The driver must retry it until the store has it.
    pub fn poll_append(&mut self) -> Option<Append> {
        todo!()
    }
    /// The next request that has ended.
    pub fn poll_completion(&mut self) -> Option<Completion> {
        todo!()
    }
    /// The next thing that observers may care about.
    pub fn poll_event(&mut self) -> Option<(Time, Event)> {
        todo!()
    }

    /// When to run the loop again if no input comes; in the past if there is work now.
    pub fn next_wake(&self, now: Time) -> Time {
        todo!()
    }
    /// Whether all that this rank sent has arrived, so that it may exit without delaying anyone.
    pub fn is_drained(&self) -> bool {
        todo!()
    }
    /// The present state, for an operator.
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }
}
