//! Reliable messages between NICs.
//!
//! An [`Endpoint`] delivers each message whole, at least once, until it is withdrawn. Either end may
//! restart empty without telling the other, and frames may be lost, repeated, reordered or replayed.
//!
//! Each peer has two *flows* in each direction, one urgent and one bulk, so that a vote never waits
//! behind a shut window or another message's repair. A flow cuts its messages into numbered
//! *segments*. The numbering belongs to a *stream*, and within a stream a number always means the same
//! bytes. Whatever would break that rule, such as a withdrawal in mid-message or a restart, starts a
//! new stream, whose numbers lie elsewhere in a 64-bit space. That is the whole of connection
//! management: there is no handshake, so the first frame already carries payload.
//!
//! | Module | Mechanism |
//! |---|---|
//! | `segment`, `ack`, `signer` | The two frames, and how they are authenticated |
//! | `train` | A whole message at once, under one tag |
//! | `outbox` | Cuts messages into segments |
//! | `outbound` | Spares a large payload the copy into its frame |
//! | `heap` | Where arriving messages are put |
//! | `flight` | Finds the lost ones, under either [`Recovery`] |
//! | `rtt`, `base_rtt` | Round trips: when to probe, and how much fills the path |
//! | `shares`, `window` | Congestion control: the receiver's half and the sender's |
//! | `throttle`, `heavy_loss`, `queue_target` | How a window answers to delay and loss |
//! | `coupled` | One more window, over all of a NIC's flows |
//! | `common` | What a NIC's threads share |
//! | `pace` | Spreads a window over its round trip |
//! | `held` | Lets acknowledgements share a datagram with payload |
//! | `mtu` | Finds the largest frame that a path carries |
//! | `tuning` | Sizes, times and first guesses |
//! | `path` | Leaving a faulty spine |
//! | `detour` | Acknowledgements that return by other NICs |
//! | `outage` | No payload from a NIC that may have missed a verdict |
//! | `sender`, `receiver` | The two ends of a flow |
//! | `endpoint` | Whose turn it is |

mod ack;
mod arrival;
mod backoff;
mod base_rtt;
mod common;
mod context;
mod coupled;
mod detour;
mod digests;
mod endpoint;
mod flight;
mod heap;
mod heavy_loss;
mod held;
mod losses;
mod mtu;
mod outage;
mod outbound;
mod outbox;
mod pace;
mod path;
mod queue;
mod queue_target;
mod receiver;
mod rtt;
mod segment;
mod sender;
mod shares;
mod signer;
mod throttle;
mod train;
mod tuning;
mod window;

use std::time::Duration;

use bytes::Bytes;
use graywire_wire::{Key, Rank, Rate, Scale, Topology};
use serde::{Deserialize, Serialize};

pub use detour::is_ack_copy;
pub use digests::Digests;
pub use endpoint::Endpoint;
pub use heap::{Block, Heap, PrivateHeap};
pub use losses::{Loss, Losses};
pub use outbound::Outbound;
pub use path::reverse as reverse_path;
pub use queue::Queue;
pub use segment::{MAX_SEGMENT_OVERHEAD_BYTES, original_bytes};
pub use train::TrainId;

/// The size of a message's head.
pub const HEAD_BYTES: usize = 48;
/// The largest body that a receiver will make room for.
pub const MAX_BODY_BYTES: usize = 64 << 20;

/// What the transport delivers whole or not at all.
#[derive(Clone, Debug)]
pub struct TransportMessage {
    /// The layer above's header, which is always authenticated.
    pub head: [u8; HEAD_BYTES],
    /// The payload: possibly empty, and at most [`MAX_BODY_BYTES`].
    pub body: Bytes,
}

/// How lost frames are repaired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Recovery {
    /// Everything from the lost frame on is sent again.
    ///
    /// It gains no speed, but behaves as an RDMA NIC does. It is not the library's default because at 0.5% loss a
    /// flow keeps 51% of its link, against 97%. Choose it to stand for such NICs, as scenarios do. See
    /// `journal/transport.md`.
    GoBackN,
    /// Only the lost frame is.
    #[default]
    Selective,
}

/// One NIC's settings.
#[derive(Clone, Copy, Debug)]
pub struct TransportConfig {
    /// This NIC.
    pub rank: Rank,
    /// How many processes held this rank before this one.
    pub incarnation: u32,
    /// The job's key.
    pub key: Key,
    /// How lost frames are repaired.
    pub recovery: Recovery,
    /// The payload of a full frame.
    pub frame_bytes: usize,
    /// The link's speed, if it was declared: a first guess.
    pub rate: Option<Rate>,
    /// The round trip to a near peer over empty queues: a first guess.
    pub round_trip: Duration,
    /// How much the last queue before this NIC holds: a switch port's, or the socket's.
    pub queue_bytes: usize,
    /// The fabric, and each uplink's rate, if those are known to carry less than its NICs can.
    pub oversubscribed: Option<(Topology, Rate)>,
    /// Whether bodies are authenticated too, and not just checksummed.
    pub authenticate_data: bool,
    /// Whether a flow in trouble tries other spines, because the switches will not move it.
    pub repath: bool,
    /// In a scale model, limits that are counted in bytes or frames shrink to suit.
    pub scale: Scale,
}

/// Something that the layer above must act on.
#[derive(Debug)]
pub enum TransportEvent {
    /// The peer has the message that was sent with this token.
    Delivered(u64),
    /// A whole message arrived from this NIC.
    Received(Rank, TransportMessage),
    /// A copy of an acknowledgement, which other NICs are to take to this one. See [`Endpoint::pass_ack`].
    AckCopy(Rank, Bytes),
}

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
            frames_discarded: a.frames_discarded + b.frames_discarded,
            frames_rejected: a.frames_rejected + b.frames_rejected,
            rdma_bytes_sent: a.rdma_bytes_sent + b.rdma_bytes_sent,
            rdma_bytes_copied: a.rdma_bytes_copied + b.rdma_bytes_copied,
            queue_pairs_abandoned: a.queue_pairs_abandoned + b.queue_pairs_abandoned,
        })
    }
}

/// One of the two flows between this NIC and a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct FlowId {
    peer: Rank,
    urgent: bool,
}
