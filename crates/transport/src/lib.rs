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
//! | `train`, `probation` | A whole message at once, under one tag |
//! | `outbox` | Cuts messages into segments |
//! | `outbound` | Spares a large payload the copy into its frame |
//! | `heap` | Where arriving messages are put |
//! | `flight` | Finds the lost ones, under either [`Recovery`] |
//! | `rtt`, `base_rtt` | Round trips: when to probe, and how much fills the path |
//! | `backoff`, `retries` | How long a flow waits between probes, and one window for all of a server's |
//! | `shares`, `window` | Congestion control: the receiver's half and the sender's |
//! | `throttle`, `heavy_loss`, `queue_target` | How a window answers to delay and loss |
//! | `coupled` | One more window, over all of a NIC's flows |
//! | `common` | What a NIC's threads share |
//! | `pace` | Spreads a window over its round trip |
//! | `held` | Lets acknowledgements share a datagram with payload |
//! | `mtu` | Finds the largest frame that a path carries |
//! | `tally` | What a detector is told of each path's frames |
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
mod config;
mod context;
mod counters;
mod coupled;
mod detour;
mod digests;
mod endpoint;
mod flight;
mod heap;
mod heavy_loss;
mod held;
mod message;
mod mtu;
mod outage;
mod outbound;
mod outbox;
mod pace;
mod path;
mod probation;
mod queue;
mod queue_target;
mod receiver;
mod retries;
mod rtt;
mod segment;
mod sender;
mod shares;
mod signer;
mod tally;
mod throttle;
mod train;
mod tuning;
mod window;

pub use config::{Recovery, TransportConfig};
pub use counters::Counters;
pub use detour::is_ack_copy;
pub use digests::Digests;
pub use endpoint::Endpoint;
pub use heap::{Block, Heap, PrivateHeap};
use message::FlowId;
pub use message::{HEAD_BYTES, MAX_BODY_BYTES, TransportEvent, TransportMessage};
pub use outbound::Outbound;
pub use path::reverse as reverse_path;
pub use queue::Queue;
pub use retries::RetryWindow;
pub use segment::{MAX_SEGMENT_OVERHEAD_BYTES, original_bytes};
pub use tally::{FrameCounts, PathCounts, Tally};
pub use train::TrainId;
