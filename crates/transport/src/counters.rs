//! What an endpoint has moved.

use serde::{Deserialize, Serialize};

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Payload bytes sent for the first time.
    pub bytes_sent: u64,
    /// Payload bytes received in whole messages.
    pub bytes_received: u64,
    /// Data frames sent, repeats included.
    pub frames_sent: u64,
    /// Data frames sent again.
    pub frames_resent: u64,
    /// Times that a retransmission timer fired.
    pub timeouts: u64,
    /// What it sent on its own account: the repeats after those timeouts, checks of paths, and second copies.
    pub own_packets: u64,
    /// Frames dropped as duplicate, stale or out of order.
    pub frames_discarded: u64,
    /// Frames dropped as malformed or not authentic.
    pub frames_rejected: u64,
    /// The part of `bytes_sent` that went by RDMA.
    pub rdma_bytes_sent: u64,
    /// Payload bytes that were copied into registered memory, or out of it.
    pub rdma_bytes_copied: u64,
    /// Queue pairs that had worked, and were given up for a stall or an error.
    pub queue_pairs_abandoned: u64,
}

impl std::iter::Sum for Counters {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            bytes_sent: a.bytes_sent + b.bytes_sent,
            bytes_received: a.bytes_received + b.bytes_received,
            frames_sent: a.frames_sent + b.frames_sent,
            frames_resent: a.frames_resent + b.frames_resent,
            timeouts: a.timeouts + b.timeouts,
            own_packets: a.own_packets + b.own_packets,
            frames_discarded: a.frames_discarded + b.frames_discarded,
            frames_rejected: a.frames_rejected + b.frames_rejected,
            rdma_bytes_sent: a.rdma_bytes_sent + b.rdma_bytes_sent,
            rdma_bytes_copied: a.rdma_bytes_copied + b.rdma_bytes_copied,
            queue_pairs_abandoned: a.queue_pairs_abandoned + b.queue_pairs_abandoned,
        })
    }
}
