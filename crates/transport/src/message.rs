//! What passes between an endpoint and the layer above it.

use bytes::Bytes;
use graywire_wire::Rank;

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

/// Something that the layer above must act on.
#[derive(Debug)]
pub enum TransportEvent {
    /// The peer has the message that was sent with this token.
    Delivered(u64),
    /// A whole message arrived from this NIC.
    Received(Rank, TransportMessage),
    /// A copy of an acknowledgement, which other NICs are to take to this one.
    /// See [`Endpoint::pass_ack`](crate::Endpoint::pass_ack).
    AckCopy(Rank, Bytes),
}

/// One of the two flows between this NIC and a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct FlowId {
    pub peer: Rank,
    pub urgent: bool,
}
