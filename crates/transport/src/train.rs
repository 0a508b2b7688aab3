//! Trains: a whole message, sent at once, under one tag and with no checksum of its payload.
//!
//! Only the train's *head* is a frame:
//!
//! ```text
//! number:u64  flags:u8  serial:u16  stream:u64  body_bytes:u32  frame_bytes:u16
//! head:[u8; 48]  cargo's nonce and tag:[u8; 32]  samples:[u32]  head's tag:u64
//! ```
//!
//! The body follows as *cargo*: bare bytes, which the driver cuts to the MTU. So the kernel can send
//! a body from where it lies, and a body that arrives in one packet can stay where it lands.
//!
//! A train stands for the segments that would have carried its message, and takes their numbers and
//! serials. It has no effect until it is whole and its tags are right. So a datagram that is lost or
//! forged costs the train and nothing else: its segments are repaired one by one, each under a tag of
//! its own, and the flow sends no train until it has long been free of loss. See `journal/trains.md`.

use std::net::SocketAddr;
use std::ops::Range;

use bytes::{Buf, BufMut};
use graywire_wire::frame::{HEADER_BYTES, seal_on_path};
use graywire_wire::{Frame, FrameKind, Rank};

use crate::HEAD_BYTES;
use crate::digests::Digest;
use crate::segment::{MessageHeader, Segment};
use crate::signer::{Salted, Signer, StreamId, TAG_BYTES};

/// The largest message that goes as a train. A loss costs all of it.
pub(crate) const MOST_BYTES: usize = 256 << 10;
/// The most that a flow sends in trains between requests for an acknowledgement.
pub(crate) const MOST_UNASKED_BYTES: usize = 256 << 10;

/// Where a head's samples begin.
const SAMPLES_AT: usize = 25 + HEAD_BYTES + size_of::<Digest>();

const BACKLOGGED: u8 = 1;
const DETOUR: u8 = 2;
const ASK: u8 = 4;

/// Which train some cargo belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrainId {
    pub(crate) source: Rank,
    pub(crate) number: u64,
    pub(crate) address: Option<SocketAddr>,
}

impl TrainId {
    /// The train of which `frame` claims to be the head, before any tag is checked.
    #[inline]
    pub fn of(frame: &[u8]) -> Option<Self> {
        FrameKind::of(frame).filter(|&it| it == FrameKind::Train)?;
        let Frame { source, mut body, .. } = Frame::parse(frame)?;
        Some(Self { source, number: body.try_get_u64_le().ok()?, address: None })
    }

    /// The same train, for cargo that has come from this `address`.
    #[must_use]
    pub fn sent_from(self, address: Option<SocketAddr>) -> Self {
        Self { address, ..self }
    }
}

/// All that a train's head says.
#[derive(Clone, Copy)]
pub(crate) struct Manifest {
    /// Those of its first segment.
    pub number: u64,
    pub serial: u16,
    pub stream: u64,
    /// Without this, the acknowledgement waits a moment for a train that goes the other way.
    pub ask: bool,
    pub backlogged: bool,
    pub detour: bool,
    pub message: MessageHeader,
    /// The payload of each segment but the last.
    pub frame_bytes: u16,
    pub digest: Digest,
}

impl Manifest {
    /// Writes the head of `cargo`, and returns its length.
    pub fn write(
        &self,
        signer: &Signer,
        stream: StreamId,
        path: u8,
        cargo: &[u8],
        out: &mut [u8],
    ) -> usize {
        let body = &mut out[HEADER_BYTES..];
        let mut rest = &mut *body;
        let room = rest.len();
        rest.put_u64_le(self.number);
        rest.put_u8(
            (u8::from(self.backlogged) * BACKLOGGED)
                | (u8::from(self.detour) * DETOUR)
                | (u8::from(self.ask) * ASK),
        );
        rest.put_u16_le(self.serial);
        rest.put_u64_le(self.stream);
        rest.put_u32_le(self.message.body_bytes);
        rest.put_u16_le(self.frame_bytes);
        rest.put_slice(&self.message.head);
        rest.put_slice(&self.digest.nonce);
        rest.put_slice(&self.digest.tag);
        sampled(self, 0..usize::MAX).for_each(|part| rest.put_slice(&sample_of(&cargo[part])));
        let length = room - rest.len();
        let tag = signer.train_head(signer.salted(stream), &body[..length]);
        body[length..][..tag.len()].copy_from_slice(&tag);
        let StreamId { source, destination, .. } = stream;
        seal_on_path(out, FrameKind::Train, path, source, destination, length + tag.len())
    }

    /// Reads a head's body; `None` if it is malformed.
    pub fn parse(mut body: &[u8]) -> Option<Self> {
        let (number, flags) = (body.try_get_u64_le().ok()?, body.try_get_u8().ok()?);
        let (serial, stream) = (body.try_get_u16_le().ok()?, body.try_get_u64_le().ok()?);
        let (body_bytes, frame_bytes) = (body.try_get_u32_le().ok()?, body.try_get_u16_le().ok()?);
        let (&head, rest) = body.split_first_chunk::<HEAD_BYTES>()?;
        let (&nonce, rest) = rest.split_first_chunk()?;
        let is_sound = frame_bytes > 0 && (1..=MOST_BYTES).contains(&(body_bytes as usize));
        is_sound.then_some(Self {
            number,
            serial,
            stream,
            ask: flags & ASK != 0,
            backlogged: flags & BACKLOGGED != 0,
            detour: flags & DETOUR != 0,
            message: MessageHeader { body_bytes, head },
            frame_bytes,
            digest: Digest { nonce, tag: *rest.first_chunk()? },
        })
    }

    /// The samples in a head's `body`.
    pub fn samples(body: &[u8]) -> &[Sample] {
        body.get(SAMPLES_AT..body.len().saturating_sub(TAG_BYTES)).unwrap_or_default().as_chunks().0
    }

    /// Whether a head's `body` was made by the sender of `stream`.
    pub fn is_authentic(signer: &Signer, stream: Salted, body: &[u8]) -> bool {
        let parts = body.split_last_chunk();
        parts.is_some_and(|(fields, tag)| *tag == signer.train_head(stream, fields))
    }

    /// Whether this train was sent before `other`, which is of the same stream.
    pub fn precedes(&self, other: &Self) -> bool {
        other.number.wrapping_sub(self.number) as i64 > 0
    }

    pub fn frames(&self) -> usize {
        (self.message.body_bytes as usize).div_ceil(self.frame_bytes.into())
    }

    /// Where in the body the segment of this index begins.
    pub fn start_of(&self, index: usize) -> usize {
        (index * usize::from(self.frame_bytes)).min(self.message.body_bytes as usize)
    }

    /// One of the segments that the train stands for.
    pub fn segment<'a>(&self, index: usize, body: &'a [u8]) -> Segment<'a> {
        Segment {
            urgent: false,
            ask: index + 1 == self.frames(),
            backlogged: self.backlogged,
            bare: false,
            detour: self.detour,
            by_aegis: false,
            number: self.number.wrapping_add(index as u64),
            serial: self.serial.wrapping_add(index as u16),
            stream: Some(self.stream),
            opening: (index == 0).then_some(self.message),
            payload: &body[self.start_of(index)..self.start_of(index + 1)],
        }
    }
}

/// A hash of a few bytes of a body, by which a receiver tells whether cargo is in its place.
pub(crate) type Sample = [u8; 4];

/// The parts of a body that are sampled: its start and its segments' ends, until the samples fill a
/// quarter of a frame. It gives those that have these `indices`.
pub(crate) fn sampled(
    manifest: &Manifest,
    indices: Range<usize>,
) -> impl Iterator<Item = Range<usize>> {
    let count =
        (manifest.frames() + 1).min(usize::from(manifest.frame_bytes) / 4 / size_of::<Sample>());
    (indices.start..indices.end.min(count))
        .map(|next| manifest.start_of(next).max(8))
        .map(|end| end - 8..end)
}

pub(crate) fn sample_of(part: &[u8]) -> Sample {
    let word = part.first_chunk().map_or(0, |&it| u64::from_le_bytes(it));
    ((word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32).to_le_bytes()
}
