//! Trains: a whole message, sent at once, under one tag and with no checksum of its payload.
//!
//! ```text
//! number:u64  index:u16                                                    always
//! flags:u8  serial:u16  stream:u64  body_bytes:u32  first_bytes:u16        if the index is 0
//!   frame_bytes:u16  head:[u8; 48]  tag:[u8; 16]
//! payload...
//! ```
//!
//! A train stands for the segments that would have carried its message, and takes their numbers and
//! serials. It has no effect until it is whole and its tag is right. So a frame that is lost or forged
//! costs the train and nothing else: its segments are repaired one by one, each under a tag of its
//! own, and the flow sends no train until it has long been free of loss. See `journal/trains.md`.

use bytes::{Buf, BufMut, Bytes};
use graywire_wire::FrameKind;
use graywire_wire::frame::{HEADER_BYTES, seal_around};

use crate::outbound::LEAST_HOLE_BYTES;
use crate::segment::{MessageHeader, Segment};
use crate::signer::{StreamId, TRAIN_TAG_BYTES};
use crate::{Block, HEAD_BYTES, Outbound};

/// The largest message that goes as a train. Until its tag is checked, anyone may have sent it.
pub(crate) const MOST_BYTES: usize = 256 << 10;
/// How many frames a flow sends one by one after a loss. At 0.5% it hardly ever gets so far.
pub(crate) const CLEAN_FRAMES: u32 = 1024;
/// The most that a flow sends in trains between requests for an acknowledgement.
pub(crate) const MOST_UNASKED_BYTES: usize = 256 << 10;
/// What a train's first frame has beyond the others.
pub(crate) const OPENING_BYTES: usize = FIELD_BYTES + TRAIN_TAG_BYTES;
const FIELD_BYTES: usize = 19 + HEAD_BYTES;

const BACKLOGGED: u8 = 1;
const DETOUR: u8 = 2;
const ASK: u8 = 4;

/// All that a train says, but for its payload. The tag covers it.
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
    /// The payload of the first segment, and of each later one but the last.
    pub first_bytes: u16,
    pub frame_bytes: u16,
}

impl Manifest {
    pub fn fields(&self) -> [u8; FIELD_BYTES] {
        let mut fields = [0; FIELD_BYTES];
        let mut out = &mut fields[..];
        out.put_u8(
            (u8::from(self.backlogged) * BACKLOGGED)
                | (u8::from(self.detour) * DETOUR)
                | (u8::from(self.ask) * ASK),
        );
        out.put_u16_le(self.serial);
        out.put_u64_le(self.stream);
        out.put_u32_le(self.message.body_bytes);
        out.put_u16_le(self.first_bytes);
        out.put_u16_le(self.frame_bytes);
        out.put_slice(&self.message.head);
        fields
    }

    fn parse(number: u64, fields: &mut &[u8]) -> Option<Self> {
        let (flags, serial) = (fields.try_get_u8().ok()?, fields.try_get_u16_le().ok()?);
        let (stream, body_bytes) = (fields.try_get_u64_le().ok()?, fields.try_get_u32_le().ok()?);
        let (first_bytes, frame_bytes) =
            (fields.try_get_u16_le().ok()?, fields.try_get_u16_le().ok()?);
        let mut head = [0; HEAD_BYTES];
        fields.try_copy_to_slice(&mut head).ok()?;
        let is_sound = frame_bytes > 0 && (1..=MOST_BYTES).contains(&(body_bytes as usize));
        is_sound.then_some(Self {
            number,
            serial,
            stream,
            ask: flags & ASK != 0,
            backlogged: flags & BACKLOGGED != 0,
            detour: flags & DETOUR != 0,
            message: MessageHeader { body_bytes, head },
            first_bytes,
            frame_bytes,
        })
    }

    pub fn frames(&self) -> usize {
        let rest = (self.message.body_bytes as usize).saturating_sub(self.first_bytes.into());
        1 + rest.div_ceil(self.frame_bytes.into())
    }

    /// Where in the body the frame of this index begins.
    fn start_of(&self, index: usize) -> usize {
        let start = |before| usize::from(self.first_bytes) + before * usize::from(self.frame_bytes);
        index.checked_sub(1).map_or(0, start).min(self.message.body_bytes as usize)
    }

    /// The segment that the frame of this index stands for.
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

/// A train whose frames are being taken by the driver.
pub(crate) struct Departure {
    pub token: u64,
    pub stream: StreamId,
    pub path: u8,
    pub manifest: Manifest,
    pub tag: [u8; TRAIN_TAG_BYTES],
    pub body: Bytes,
    pub next: usize,
}

impl Departure {
    /// Writes the next frame, and says whether it was the last.
    pub fn write(&mut self, out: &mut [u8]) -> (Outbound, bool) {
        let (Self { stream, manifest, .. }, index) = (&*self, self.next);
        let range = manifest.start_of(index)..manifest.start_of(index + 1);
        let is_copied = range.len() < LEAST_HOLE_BYTES;
        let (copied, left) =
            self.body[range.clone()].split_at(if is_copied { range.len() } else { 0 });
        let mut rest = &mut out[HEADER_BYTES..];
        let room = rest.len();
        rest.put_u64_le(manifest.number);
        rest.put_u16_le(index as u16);
        if index == 0 {
            rest.put_slice(&manifest.fields());
            rest.put_slice(&self.tag);
        }
        rest.put_slice(copied);
        let (written, to) = (room - rest.len(), stream.destination);
        let length =
            seal_around(out, FrameKind::Train, self.path, stream.source, to, written, left);
        let is_last = range.end == self.body.len();
        self.next += 1;
        (Outbound { to, length, payload: (!is_copied).then(|| self.body.slice(range)) }, is_last)
    }
}

/// One frame of a train, which anyone may have made.
pub(crate) struct TrainFrame<'a> {
    number: u64,
    index: usize,
    pub opening: Option<(Manifest, [u8; TRAIN_TAG_BYTES])>,
    payload: &'a [u8],
}

impl<'a> TrainFrame<'a> {
    pub fn parse(mut body: &'a [u8]) -> Option<Self> {
        let (number, index) = (body.try_get_u64_le().ok()?, body.try_get_u16_le().ok()?.into());
        let mut opening = None;
        if index == 0 {
            let manifest = Manifest::parse(number, &mut body)?;
            let (&tag, payload) = body.split_first_chunk()?;
            (opening, body) = (Some((manifest, tag)), payload);
        }
        Some(Self { number, index, opening, payload: body })
    }
}

/// A train that has begun to arrive, and is not yet believed.
pub(crate) struct Arrival {
    pub manifest: Manifest,
    pub tag: [u8; TRAIN_TAG_BYTES],
    pub block: Box<dyn Block>,
    pub next: usize,
}

impl Arrival {
    /// Adds the frame if it is the next one, and says whether it was.
    pub fn add(&mut self, frame: &TrainFrame<'_>) -> bool {
        let place = self.manifest.start_of(self.next)..self.manifest.start_of(self.next + 1);
        let fits = (frame.number, frame.index, frame.payload.len())
            == (self.manifest.number, self.next, place.len());
        if fits {
            graywire_sum::copy_into_cache(&mut (*self.block).as_mut()[place], frame.payload);
            self.next += 1;
        }
        fits
    }

    pub fn is_whole(&self) -> bool {
        self.manifest.start_of(self.next) == self.manifest.message.body_bytes as usize
    }
}
