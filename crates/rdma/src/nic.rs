//! What the carrier asks of an RDMA NIC. No method blocks: those that take time end with an event.

#![allow(unsafe_code)]

use std::ops::Range;

use graywire_topology::EndpointId;
use graywire_wire::Direction;
use serde::{Deserialize, Serialize};

/// How many sends, and how many receives, a queue pair may have posted. So many full pieces are
/// about what the engine keeps in flight on one NIC.
pub const DEPTH: usize = 16;
/// How many queue pairs one NIC may have in each direction, those that await their fence included.
/// A rank of a large all-reduce has some thirty peers. Bodies for any further peer go in frames.
pub const MOST_QUEUE_PAIRS: usize = 64;

/// The most that a note holds, which is some ten grants.
pub const NOTE_BYTES: usize = 256;

/// The payload of a packet at the largest MTU.
pub(crate) const PACKET_BYTES: usize = 4096;
/// The width of a packet sequence number.
pub(crate) const PSN_BITS: u32 = 24;

/// The carrier's own name for a queue pair. Unlike the NIC's number, it is not soon used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct QueuePairId {
    /// The endpoint at the other end.
    pub peer: EndpointId,
    /// How many queue pairs the carrier had made before.
    pub serial: u32,
}

/// Where a queue pair is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Address {
    /// Its port's global identifier, which under RoCE is an IP address.
    pub gid: [u8; 16],
    /// Its port's local identifier, which only InfiniBand has.
    pub lid: u16,
    /// Its number on that port.
    pub number: u32,
    /// Its port's MTU, as `enum ibv_mtu` has it.
    pub mtu: u8,
}

/// Something that a NIC has done. A queue pair's sends complete in order, and so do its receives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NicEvent {
    /// The queue pair exists, here.
    Created(QueuePairId, Address),
    /// It can send and receive.
    Connected(QueuePairId),
    /// Its oldest send has been acknowledged, and will not be read again.
    Sent(QueuePairId),
    /// Its oldest receive holds so many bytes, and will not be written again.
    Received(QueuePairId, usize),
    /// Its oldest receive has been taken by this note.
    Noted(QueuePairId, Vec<u8>),
    /// The same by a write with this immediate, of so many bytes, all of which are in place.
    Written(QueuePairId, u32, usize),
    /// It is of no more use, for this reason. What was posted to it is still the NIC's.
    Failed(QueuePairId, String),
    /// It is gone, and the NIC will never again touch what was posted to it.
    Destroyed(QueuePairId),
    /// The port's counters show that so many packets were lost on their way out or in, on any queue pair.
    Loss(Direction, u64),
}

impl NicEvent {
    /// The queue pair that it concerns, if any.
    pub(crate) fn queue_pair(&self) -> Option<QueuePairId> {
        match *self {
            Self::Created(id, _)
            | Self::Connected(id)
            | Self::Sent(id)
            | Self::Received(id, _)
            | Self::Noted(id, _)
            | Self::Written(id, ..)
            | Self::Failed(id, _)
            | Self::Destroyed(id) => Some(id),
            Self::Loss(..) => None,
        }
    }
}

/// One port of an RDMA NIC, with which an [`Arena`](crate::Arena) is registered. Ranges are offsets
/// in that arena, which the NIC must keep until it has destroyed all its queue pairs.
pub trait Nic: Send + 'static {
    /// Makes a queue pair. It must be [destroyed](Self::destroy), even if this fails.
    fn create(&mut self, id: QueuePairId);

    /// Connects it to `far`. Both ends begin at packet sequence number `psn`.
    fn connect(&mut self, id: QueuePairId, far: Address, psn: u32);

    /// Destroys it, in whichever state it is.
    fn destroy(&mut self, id: QueuePairId);

    /// Sends the two ranges as one message.
    ///
    /// # Safety
    /// Nobody may write them until the send's [`NicEvent::Sent`], or [`NicEvent::Destroyed`].
    unsafe fn post_send(&mut self, id: QueuePairId, ranges: [Range<usize>; 2]);

    /// Lets one message be written to the range.
    ///
    /// # Safety
    /// Nobody may use it until the receive's [`NicEvent::Received`], or [`NicEvent::Destroyed`].
    unsafe fn post_receive(&mut self, id: QueuePairId, range: Range<usize>);

    /// Whether its port has the counters that a [`NicEvent::Loss`] comes from.
    fn counts_losses(&self) -> bool;

    /// The next thing that it has done.
    fn poll(&mut self) -> Option<NicEvent>;
}

/// A part of a caller's memory that is registered with a NIC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Where it begins.
    pub address: usize,
    /// Its length.
    pub bytes: usize,
    /// The key of its registration: the local one, or in a grant the remote one.
    pub key: u32,
}

/// What the peer may do by a queue pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rights {
    /// Only fill the receives that are posted.
    Sends,
    /// Also send notes, for which the queue pair has buffers of its own.
    Notes,
    /// Also write any memory whose remote key it knows.
    Writes,
}

/// A NIC that can also use callers' memory.
pub trait LendingNic: Nic {
    /// As [`Nic::create`], which gives [`Rights::Sends`].
    fn create_with(&mut self, id: QueuePairId, rights: Rights);

    /// As [`Nic::connect`], for a queue pair whose packets have this traffic class.
    fn connect_in_class(&mut self, id: QueuePairId, far: Address, psn: u32, class: u8);

    /// # Safety
    /// As for [`Nic::post_send`].
    unsafe fn send_from(&mut self, id: QueuePairId, span: Span);

    /// # Safety
    /// As for [`Nic::post_receive`].
    unsafe fn receive_into(&mut self, id: QueuePairId, span: Span);

    /// Writes `span` at the start of the peer's `place`, and takes one of its receives for the `immediate`.
    ///
    /// # Safety
    /// As for [`Nic::post_send`].
    unsafe fn write_from(&mut self, id: QueuePairId, span: Span, place: Span, immediate: u32);

    /// Sends a copy of `note`, which is of [`NOTE_BYTES`] at most.
    fn send_note(&mut self, id: QueuePairId, note: &[u8]);

    /// Posts a receive for a note or an immediate.
    fn expect_note(&mut self, id: QueuePairId);
}
