//! One NIC, as all peers' lanes share it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use graywire_transport::Counters;

use super::loan::Loan;
use super::notes::{PeerId, Segment};
use crate::{LendingNic, MOST_QUEUE_PAIRS, QueuePairId, Rights};

/// What a request is for. The check, which proves a lane, is for nothing, and so is a note.
pub(super) type Request = Option<(Segment, Arc<Loan>)>;

/// One NIC, and the fences that it has yet to finish.
pub(super) struct Port<N> {
    pub nic: N,
    pub rail: usize,
    /// Running totals of this process's, and of the losses that the port has counted.
    pub counters: Counters,
    pub losses: u64,
    /// What was posted to each queue pair that is being destroyed.
    pub fences: BTreeMap<QueuePairId, VecDeque<Request>>,
    /// How many queue pairs there are, with those, and how many there have been.
    queue_pairs: usize,
    serial: u32,
}

impl<N: LendingNic> Port<N> {
    pub fn new((rail, nic): (usize, N)) -> Self {
        let (counters, losses, fences, queue_pairs, serial) = Default::default();
        Self { nic, rail, counters, losses, fences, queue_pairs, serial }
    }

    pub fn is_full(&self) -> bool {
        self.queue_pairs >= 2 * MOST_QUEUE_PAIRS
    }

    /// Has the NIC make a queue pair.
    pub fn create(&mut self, peer: PeerId, rights: Rights) -> QueuePairId {
        let id = QueuePairId { peer, serial: self.serial };
        (self.serial, self.queue_pairs) = (self.serial.wrapping_add(1), self.queue_pairs + 1);
        self.nic.create_with(id, rights);
        id
    }

    pub fn handle_destroyed(&mut self, id: QueuePairId) -> VecDeque<Request> {
        self.fences.remove(&id).inspect(|_| self.queue_pairs -= 1).unwrap_or_default()
    }
}
