//! The transport's sizes and times, and the only place that asks whether a rate was declared.
//!
//! A declared rate is a first guess. It spares a flow its slow start, and says how long the last queue is in time.
//! Everything else follows from what each flow measures, by the same rules on every network.

use std::time::Duration;

use graywire_wire::{Rank, Rate, Topology};

use crate::signer::TAG_BYTES;
use crate::{HEAD_BYTES, TransportConfig};

/// Windows are not divided more finely than this. A frame of this payload also fits IPv6's least MTU, so it is
/// the `BASE_PLPMTU` of RFC 8899.
const GRAIN_BYTES: usize = 1024;
/// The queueing that is accepted where the queues' sizes are not known. It must exceed the jitter of a virtual
/// machine's network, and leave room for a TCP sender on the same host, which keeps about 1 ms in a queue.
const QUEUE_TIME: Duration = Duration::from_millis(2);
/// What a window keeps after congestion has lost it a frame, as in CUBIC (RFC 9438).
pub(crate) const BETA: f32 = 0.7;
/// A segment's optional fields, all of which a message's first has.
pub(crate) const OPENING_BYTES: usize = 12 + HEAD_BYTES + TAG_BYTES;
/// How many senders to allow for before the receiver has said.
pub(crate) const PRESUMED_SENDERS: u16 = 16;

impl TransportConfig {
    /// The rate to count on until a higher one has been measured.
    pub(crate) fn first_rate(&self) -> Rate {
        self.rate.unwrap_or(Rate(0))
    }

    /// The part of the receiver's grant that a flow may use without first finding room for it.
    pub(crate) fn assured_part(&self) -> f32 {
        self.rate.map_or(0.0, |_| 1.0)
    }

    /// Whether queues mark frames before they drop any, as the switches that declare a rate do.
    pub(crate) fn has_marks(&self) -> bool {
        self.rate.is_some()
    }

    /// Whether the flow to `peer` may share a bottleneck with this NIC's others, and so comes under the coupled window.
    /// In a declared fabric only oversubscribed uplinks can be one, since the NIC keeps to its own link's rate.
    pub(crate) fn is_coupled(&self, peer: Rank) -> bool {
        let leaves =
            |(it, _): (Topology, Rate)| it.attachment(peer).0 != it.attachment(self.rank).0;
        self.rate.is_none() || self.oversubscribed.is_some_and(leaves)
    }

    /// The coupled window, if it need not be searched for: this NIC's share of what the uplinks carry in a round trip
    /// that ends in a full last queue, and of their own queues.
    pub(crate) fn uplink_share_bytes(&self) -> Option<usize> {
        let (fabric, rate) = self.oversubscribed?;
        let round_trip = 2 * self.round_trip + self.rate?.time_for(self.queue_allowance_bytes());
        let each_bytes = rate.bytes_in(round_trip) + self.queue_allowance_bytes();
        let hosts = fabric.host_ports(fabric.attachment(self.rank).0).max(1);
        Some((each_bytes * fabric.spines as usize / hosts as usize).max(4 * self.frame_bytes))
    }

    /// The frame by which a window grows. CUBIC's growth in a deep queue goes by the clock, and would not keep up with
    /// jumbo frames' for each round trip.
    pub(crate) fn increase_bytes(&self) -> usize {
        self.rate.map_or(self.frame_bytes.min(1500), |_| self.frame_bytes)
    }

    /// The most time that frames are meant to spend in queues.
    pub(crate) fn queue_time(&self) -> Duration {
        self.rate.map_or(QUEUE_TIME, |rate| rate.time_for(self.queue_bytes))
    }

    /// How long a receiver tallies its senders' demand: the time for `capacity_bytes` to arrive, or else as long as a
    /// kernel may leave a sender without a core.
    pub(crate) fn demand_period(&self, capacity_bytes: usize) -> Duration {
        self.rate.map_or(5 * QUEUE_TIME, |rate| rate.time_for(capacity_bytes))
    }

    /// How much of the last queue the grants may fill. The rest is left for grants that overlap while they change hands.
    /// A socket needs more of that margin than a port, because it does not drain at all while its owner is descheduled.
    pub(crate) fn queue_allowance_bytes(&self) -> usize {
        self.queue_bytes / 8 * self.rate.map_or(4, |_| 5)
    }

    /// The least that a segment counts for, since even an empty one takes a place in a queue.
    pub(crate) fn grain_bytes(&self) -> usize {
        self.frame_bytes.clamp(1, self.scale.shrink(GRAIN_BYTES))
    }

    /// The initial window of RFC 6928.
    pub(crate) fn initial_bytes(&self) -> usize {
        (14 * self.grain_bytes()).max(2 * self.frame_bytes)
    }

    /// The least window to which delay alone may cut one flow. A busy peer's scheduling looks like a queue, and a smaller
    /// window would make more acknowledgements and shorter frames for it. The NIC's coupled window has no such floor.
    pub(crate) fn lossless_window_bytes(&self) -> usize {
        self.rate.map_or(8 * self.frame_bytes, |_| 0)
    }

    /// A probe repeats its segment if that is no larger, which saves a round trip when it was lost. Larger repeats
    /// could overflow the socket of a peer that is only descheduled.
    pub(crate) fn max_probe_bytes(&self) -> usize {
        self.scale.shrink(4 * GRAIN_BYTES)
    }

    /// With no more than this unacknowledged, a sender is unlikely to be waiting for its window.
    pub(crate) fn small_bytes(&self) -> usize {
        self.scale.shrink(16 * GRAIN_BYTES)
    }

    /// What a timeout allows for a peer's scheduling, however steady its round trips: RFC 9002's `kGranularity`.
    pub(crate) fn timer_granularity(&self) -> Duration {
        (4 * self.round_trip).clamp(Duration::from_micros(10), QUEUE_TIME / 2)
    }

    /// Whether a NIC with this window has a fast link, since only a fast link needs a large one. But a window never
    /// grows while the receivers' buffers or the processor hold it back. So if the link `seems_idle`, it need only be
    /// as large as at first.
    pub(crate) fn is_fast(&self, nic_window_bytes: usize, seems_idle: bool) -> bool {
        let first_bytes = 14 * GRAIN_BYTES * usize::from(PRESUMED_SENDERS);
        self.rate.is_none() && nic_window_bytes >= if seems_idle { first_bytes } else { 8 << 16 }
    }

    /// How many messages a NIC works on at once. One at a time, each is a burst at line rate toward one port. But a
    /// kernel charges less for a long run to one peer, which it carries as one packet of up to 64 KiB, so it is given
    /// those if its link [`is_fast`](Self::is_fast). Oversubscribed uplinks are idle until the first
    /// messages are whole, and overflow if many are whole at once.
    pub(crate) fn interleaved_messages(&self, is_fast: bool) -> usize {
        match self.oversubscribed {
            _ if is_fast => 0,
            Some(_) => 4,
            None => 8,
        }
    }

    /// How much less payload a message's first frame has than the next, to make up for its longer header. Segmentation
    /// offload carries only datagrams of one size together, so the message then crosses the kernel once and not twice.
    pub(crate) fn opening_bytes(&self, segment_bytes: usize) -> usize {
        let is_offloaded = self.rate.is_none() && segment_bytes == self.frame_bytes;
        let shared_bytes = usize::from(self.authenticate_data) * TAG_BYTES;
        if is_offloaded { OPENING_BYTES - shared_bytes } else { 0 }
    }

    /// How much of this window is sent between requests for an acknowledgement.
    pub(crate) fn ack_interval_bytes(&self, window_bytes: usize) -> usize {
        let frames = |count| self.scale.frames_bytes(count, self.frame_bytes);
        let least_bytes = (window_bytes / 2).min(frames(4));
        (window_bytes / 8).clamp(least_bytes, frames(32))
    }

    /// The longest that an acknowledgement waits for a frame to travel with. An emulated NIC batches frames itself.
    pub(crate) fn max_ack_delay(&self) -> Duration {
        self.rate.map_or(QUEUE_TIME / 4, |_| Duration::ZERO)
    }
}
