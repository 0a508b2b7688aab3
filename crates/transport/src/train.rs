//! Trains: a whole message, sent at once, under one tag and with no checksum of its payload.
//!
//! Only the train's *head* is a frame:
//!
//! ```text
//! number:u64  flags:u8  serial:u16  stream:u64  body_bytes:u32  frame_bytes:u16
//! head:[u8; 48]  cargo's nonce and tag:[u8; 32]  head's tag:u64
//! ```
//!
//! The body follows as *cargo*: bare bytes, which the driver cuts to the MTU. So the kernel can send
//! a body from where it lies, and a body that arrives in one packet can stay where it lands.
//!
//! A train stands for the segments that would have carried its message, and takes their numbers and
//! serials. It has no effect until it is whole and its tags are right. So a datagram that is lost or
//! forged costs the train and nothing else: its segments are repaired one by one, each under a tag of
//! its own, and the flow sends no train until it has long been free of loss. See `journal/trains.md`.

use bytes::{Buf, BufMut, Bytes};
use graywire_wire::frame::{HEADER_BYTES, seal_on_path};
use graywire_wire::{Frame, FrameKind, Rank};

use crate::digests::Digest;
use crate::segment::{MessageHeader, Segment};
use crate::signer::{Salted, Signer, StreamId};
use crate::{Block, HEAD_BYTES, Heap};

/// The largest message that goes as a train. A loss costs all of it.
pub(crate) const MOST_BYTES: usize = 256 << 10;
/// How many frames a flow sends one by one after a loss. At 0.5% it hardly ever gets so far.
pub(crate) const CLEAN_FRAMES: u32 = 1024;
/// The most that a flow sends in trains between requests for an acknowledgement.
pub(crate) const MOST_UNASKED_BYTES: usize = 256 << 10;

const BACKLOGGED: u8 = 1;
const DETOUR: u8 = 2;
const ASK: u8 = 4;

/// Which train some cargo belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrainId {
    pub(crate) source: Rank,
    pub(crate) number: u64,
}

impl TrainId {
    /// The train of which `frame` claims to be the head, before any tag is checked.
    #[inline]
    pub fn of(frame: &[u8]) -> Option<Self> {
        FrameKind::of(frame).filter(|&it| it == FrameKind::Train)?;
        let Frame { source, mut body, .. } = Frame::parse(frame)?;
        Some(Self { source, number: body.try_get_u64_le().ok()? })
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
    /// Writes the head, and returns its length.
    pub fn write(&self, signer: &Signer, stream: StreamId, path: u8, out: &mut [u8]) -> usize {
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

    /// Whether a head's `body` was made by the sender of `stream`.
    pub fn is_authentic(signer: &Signer, stream: Salted, body: &[u8]) -> bool {
        let parts = body.split_last_chunk();
        parts.is_some_and(|(fields, tag)| *tag == signer.train_head(stream, fields))
    }

    pub fn frames(&self) -> usize {
        (self.message.body_bytes as usize).div_ceil(self.frame_bytes.into())
    }

    /// Where in the body the segment of this index begins.
    fn start_of(&self, index: usize) -> usize {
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
            number: self.number.wrapping_add(index as u64),
            serial: self.serial.wrapping_add(index as u16),
            stream: Some(self.stream),
            opening: (index == 0).then_some(self.message),
            payload: &body[self.start_of(index)..self.start_of(index + 1)],
        }
    }
}

/// A train whose head has come, and not all of its cargo.
pub(crate) struct Arrival {
    pub manifest: Manifest,
    /// The head, without its body.
    pub frame: Frame<'static>,
    block: Option<Box<dyn Block>>,
    filled_bytes: usize,
}

impl Arrival {
    pub fn new(manifest: Manifest, frame: &Frame<'_>) -> Self {
        Self { manifest, frame: Frame { body: &[], ..*frame }, block: None, filled_bytes: 0 }
    }

    /// Takes the next bytes of cargo, and returns the body once it is whole, and still unchecked.
    pub fn add(&mut self, cargo: &[u8], heap: &dyn Heap) -> Option<Bytes> {
        let body_bytes = self.manifest.message.body_bytes as usize;
        let cargo = &cargo[..cargo.len().min(body_bytes - self.filled_bytes)];
        if let Some(body) = (cargo.len() == body_bytes).then(|| heap.adopt(cargo)).flatten() {
            return Some(body);
        }
        let block = self.block.get_or_insert_with(|| heap.allocate(body_bytes));
        graywire_sum::copy_into_cache(&mut (**block).as_mut()[self.filled_bytes..], cargo);
        self.filled_bytes += cargo.len();
        self.block.take_if(|_| self.filled_bytes == body_bytes).map(|it| it.freeze(body_bytes))
    }
}
