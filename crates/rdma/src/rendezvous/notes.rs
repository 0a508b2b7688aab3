//! What the two ends of a transfer say to each other, by a channel that authenticates it.

#![allow(unsafe_code)]

use bytes::Bytes;
use graywire_wire::Key;
use serde::{Deserialize, Serialize};

use super::{Loan, SEGMENT_BYTES};
use crate::Address;
use crate::segment::Tagger;

/// The driver's name for a peer. A peer either sends or receives, so a process that does both has two.
pub type PeerId = u32;
/// A transfer's name between two peers: a stream, and a number in it.
pub type Transfer = (u32, u64);
/// A transfer, and the index of one of its segments.
pub type Segment = (Transfer, u32);

/// What a sender says of a message that is ready.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    /// The message's length.
    pub bytes: usize,
    /// The rails by which it can leave, and whether it can leave in frames.
    pub(super) rails: u64,
    pub(super) is_host: bool,
    /// One for each segment, or none on a trusted fabric.
    pub(super) tags: Vec<u64>,
}

/// The same with no tags, which a sender gives only if a buffer that was granted early will not do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Outline {
    bytes: usize,
    rails: u64,
    is_host: bool,
}

impl Outline {
    pub fn of(loan: &Loan) -> Self {
        Self { bytes: loan.memory.bytes, rails: loan.rails(), is_host: loan.memory.is_host }
    }
}

impl From<Outline> for Announcement {
    fn from(Outline { bytes, rails, is_host }: Outline) -> Self {
        Self { bytes, rails, is_host, tags: Vec::new() }
    }
}

impl Announcement {
    /// Describes a loan that is to be sent, which takes a pass over it if there is a `key`.
    pub fn of(loan: &Loan, key: Option<Key>) -> Self {
        let tags = key.into_iter().flat_map(|key| {
            let tagger = Tagger::new(key, true);
            // SAFETY: a NIC only reads a loan that is sent.
            let tag = move |index| unsafe { loan.read(index, |it| tagger.tag_alone(it)) };
            (0..loan.segments()).filter_map(tag)
        });
        Self { tags: tags.collect(), ..Outline::of(loan).into() }
    }

    /// Its form on the wire.
    pub fn encode(&self) -> Bytes {
        postcard::to_allocvec(self).unwrap_or_default().into()
    }

    /// `None` if it is malformed, or lacks tags that it `needs`.
    pub fn decode(bytes: &[u8], needs_tags: bool) -> Option<Self> {
        let it: Self = postcard::from_bytes(bytes).ok()?;
        let tags = if needs_tags { it.bytes.div_ceil(SEGMENT_BYTES) } else { 0 };
        (it.bytes > 0 && it.tags.len() == tags).then_some(it)
    }
}

/// What a body is that passes between the two ends. Each must arrive in the end, in any order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Note {
    /// The list of remarks that has this number. Lists are read in the order of their numbers.
    Remarks(u64),
    /// The payload of a segment that was fetched.
    Payload(Segment),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Remark {
    /// The receiver wants this segment in frames.
    Fetch(Segment),
    /// It concerns the lane that has this rail, and this name.
    Lane(usize, u32, Says),
    /// The receiver has a buffer for this message, and no lane to grant it by.
    Ask(Transfer),
    /// The sender's answer, once it has the message.
    Announce(Transfer, Outline),
    /// The receiver has the whole message, and no lane to say so by.
    Receipt(Transfer),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Says {
    /// The receiver has made a queue pair, which expects this PSN.
    Offer(Address, u32),
    /// The sender has connected one to that.
    Accept(Address),
    /// The receiver's next receive is for this segment, or for the check.
    Grant(Option<Segment>),
    /// One end has waited long for its request of this number.
    Query(u64),
    /// The other end has acted on all that was said before that query.
    Answer(u64),
    /// One end has given the lane up.
    Closed,
    /// The receiver wants the lane's next segments timed.
    Trial,
    /// The sender has timed them, or finds the lane slow.
    Rate(super::pace::Rate),
}

/// What has come by a lane.
pub(super) enum Heard {
    /// So many bytes are in this segment's place.
    Filled(Segment, usize),
    /// The sender will not write this segment by this lane.
    Declined(Segment, Outline),
    /// The lane has a grant for this message.
    Granted(Transfer),
    Receipt(Transfer),
}
