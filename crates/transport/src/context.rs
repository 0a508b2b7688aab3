//! What all of an endpoint's flows share.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::backoff::Backoff;
use crate::coupled::CoupledWindow;
use crate::detour::Detours;
use crate::mtu::PathMtu;
use crate::outage::Outage;
use crate::path::Firewall;
use crate::queue_target::QueueTarget;
use crate::retries::Retries;
use crate::shares::CreditAllocator;
use crate::signer::{Salted, Signer, StreamId};
use crate::{Counters, Digests, Heap, Tally, TransportConfig, TransportEvent};

/// What all flows use.
pub(crate) struct FlowContext {
    pub config: TransportConfig,
    pub signer: Signer,
    pub digests: Digests,
    pub heap: Arc<dyn Heap>,
    /// One for each of the NIC's receive buffers, and the index of the one that held the present frame.
    pub shares: Vec<CreditAllocator>,
    pub lane: usize,
    pub events: VecDeque<TransportEvent>,
    pub counters: Counters,
    pub link_free_at: Time,
    pub tally: Tally,
    pub streams: u32,
    pub backoff: Backoff,
    pub retries: Retries,
    /// The paths that have lost large frames.
    pub mtus: BTreeMap<Rank, PathMtu>,
    /// When the kernel received the present frame, if the driver says.
    pub arrived_at: Time,
    pub detours: Detours,
    pub outage: Outage,
    /// Whether the driver carries trains.
    pub allows_trains: bool,
    pub firewall: Firewall,
    pub coupled: CoupledWindow,
    pub queue_target: QueueTarget,
    /// How much longer than their paths' round trips bulk messages have lately taken, smoothed.
    pub waiting: Duration,
}

impl FlowContext {
    /// The most payload that the path to `peer` carries in a frame.
    pub fn frame_bytes_to(&self, peer: Rank) -> usize {
        self.mtus.get(&peer).map_or(self.config.frame_bytes, |mtu| mtu.limit_bytes)
    }

    /// Whether every flow meets a queue in the network.
    pub fn has_standing_queue(&self) -> bool {
        self.coupled.queueing() >= self.config.queue_time() / 4
    }

    /// Whether the link is so fast that a whole piece at once is no burden to its queues.
    pub fn has_fast_link(&self) -> bool {
        // A queue that is meant to be long has room for a piece too.
        let has_room = !self.has_standing_queue()
            || self.queue_target.get(&self.config) > 4 * self.config.queue_time();
        self.config.is_fast(self.coupled.whole_bytes(), self.allows_trains && has_room)
    }

    /// Tells the search for the path's MTU what has arrived at `peer`, and what has not.
    pub fn note_sizes(&mut self, peer: Rank, arrived_bytes: usize, lost_bytes: usize) {
        if lost_bytes > 0 || self.mtus.contains_key(&peer) {
            let mtu = self.mtus.entry(peer).or_insert_with(|| PathMtu::new(&self.config));
            mtu.handle_ack(&self.config, arrived_bytes, lost_bytes);
            if mtu.is_sound(&self.config) {
                self.mtus.remove(&peer);
            }
        }
    }

    /// Whether a frame's tag `is_right` for the present processes. If not, the frame is counted: as
    /// stale if the tag is right for a process that has been replaced, and otherwise as forged.
    pub fn admits(&mut self, stream: StreamId, is_right: impl Fn(&Self, Salted) -> bool) -> bool {
        if is_right(self, self.signer.salted(stream)) {
            return true;
        }
        let is_stale = self.signer.formerly_salted(stream).any(|it| is_right(self, it));
        match is_stale {
            true => self.counters.frames_discarded += 1,
            false => self.counters.frames_rejected += 1,
        }
        false
    }

    /// A stream that is later than any that this rank has had.
    pub fn new_stream(&mut self, destination: Rank) -> StreamId {
        self.streams += 1;
        let id = u64::from(self.config.incarnation) << 32 | u64::from(self.streams);
        StreamId { source: self.config.rank, destination, id }
    }
}
