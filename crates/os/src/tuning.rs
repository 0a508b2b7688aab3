//! The waits and limits that the drivers share, and those of starting, closing, watching and answering.
//!
//! None bears on a result. The engine's are in its `group/timing.rs`, and follow from the call's deadline.

use std::time::Duration;

/// How soon to try again for something that is about to be there, such as a port or a listener.
pub const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How long a datagram goes unanswered before it is sent again.
pub const RETRY: Duration = Duration::from_millis(200);
/// How long to wait for a sign of life, where the worst result of a mistake is an incomplete report.
pub const SHORT_PATIENCE: Duration = Duration::from_millis(400);
/// How long a closing rank waits for the others to get what they still need of it.
pub const LINGER: Duration = Duration::from_secs(1);
/// The longest that a healthy process on a busy machine takes to answer, to connect again, or to end.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// How soon to try again when the kernel has no room for frames.
pub const SEND_RETRY: Duration = Duration::from_micros(50);
/// Frames that the kernel has refused for this long are dropped, so that their timers run if the NIC has hung.
pub const SEND_PATIENCE: Duration = Duration::from_millis(10);
/// Memory that goes unused for one to two of these is given back. It is longer than a training
/// step, so that a steady job never faults its pages in twice.
pub const SWEEP_INTERVAL: Duration = Duration::from_secs(15);

/// The receive buffer of a socket to which every rank may send at once.
pub const QUEUE_BYTES: usize = 4 << 20;
/// How much one of the plugin's sockets may have in its own host's queue, as with TCP Small Queues, whose limit this long
/// was. The acknowledgements of incoming payload wait in that queue too, and a long wait idles their sender's link.
pub const UNSENT_BYTES: usize = 256 << 10;
/// How many times a socket is read in one turn, so that a flood cannot keep a thread from its other work.
pub const MAX_READS: usize = 256;
/// For how long one turn reads all its sockets, however much they hold and however little of a core it has.
pub const READ_TIME: Duration = Duration::from_millis(20);
/// The same once a request is in its settling margin. It is also how long any turn spends on ending requests.
pub const HURRIED_TIME: Duration = Duration::from_millis(1);
/// About how much a turn sends by each NIC once a request is in its settling margin.
pub const HURRIED_BYTES: usize = 16 << 10;
/// What every IPv4 host must accept (RFC 791).
pub const LEAST_MTU: usize = 576;
