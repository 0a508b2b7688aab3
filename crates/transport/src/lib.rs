//! Reliable messages between NICs.

#![allow(unused_variables)]

mod heap;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_wire::{Frame, Key, Rank, Rate, Time};
use serde::{Deserialize, Serialize};

pub use heap::{Block, Heap, PrivateHeap};

/// The size of a message's head.
pub const HEAD_BYTES: usize = 48;

/// What the transport delivers whole or not at all.
#[derive(Clone, Debug)]
pub struct Message {
    /// The layer above's header, which is always authenticated.
    pub head: [u8; HEAD_BYTES],
    /// The payload, possibly empty.
    pub body: Bytes,
}

/// How lost frames are repaired.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Recovery {
    /// Everything from the lost frame on is sent again.
    GoBackN,
    /// Only the lost frame is.
    #[default]
    Selective,
}

/// One NIC's settings.
#[derive(Clone, Copy, Debug)]
pub struct Config {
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
    /// The link's speed, if known.
    pub rate: Option<Rate>,
    /// The round trip to a near peer over empty queues: a first guess.
    pub round_trip: Duration,
    /// How much the last queue before this NIC holds: a switch port's, or the socket's.
    pub queue_bytes: usize,
    /// Whether bodies are authenticated too, and not just checksummed.
    pub authenticate_data: bool,
}

/// Something that the layer above must act on.
#[derive(Debug)]
pub enum Event {
    /// The peer has the message that was sent with this token.
    Delivered(u64),
    /// A whole message arrived from this NIC.
    Received(Rank, Message),
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// All of one NIC's flows.
pub struct Endpoint {}

impl Endpoint {
    /// An endpoint that assembles bodies in `heap`.
    pub fn new(config: Config, heap: Arc<dyn Heap>) -> Self {
        Self {}
    }
    /// Queues `message`, to be retried until it is delivered or withdrawn. An `urgent` one goes ahead
    /// of those not yet begun, and its body is always authenticated.
    pub fn send(&mut self, now: Time, to: Rank, token: u64, message: Message, urgent: bool) {
        todo!()
    }
    /// Gives up the undelivered messages whose peer and token `pick` selects, and returns their
    /// tokens. No frame of theirs is sent afterwards, though they may yet arrive.
    pub fn withdraw(&mut self, pick: impl FnMut(Rank, u64) -> bool) -> Vec<u64> {
        todo!()
    }
    /// Takes a `Data` or `Ack` frame.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        todo!()
    }
    /// Writes the next frame into `out` and returns its destination and length; also runs the timers.
    /// Without `data`, the link is full and only acknowledgements are made.
    pub fn poll_frame(&mut self, now: Time, data: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        todo!()
    }
    /// The next thing to act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// When `poll_frame` next has something to do with this `data`; in the past if it has now.
    pub fn next_wake(&self, data: bool) -> Time {
        todo!()
    }
    /// Bytes queued and not yet sent once.
    pub fn backlog_bytes(&self) -> usize {
        todo!()
    }
    /// Running totals.
    pub fn counters(&self) -> Counters {
        todo!()
    }
}
