//! The body of a `Data` frame.
//!
//! ```text
//! flags:u8  number:u64  serial:u16                        always
//! stream:u64                                              if NAMED
//! body_bytes:u32  head:[u8; 48]                           if FIRST
//! tag:u64                                                 if NAMED, or if payload is authenticated
//! payload...
//! ```

use bytes::{Buf, BufMut};
use graywire_wire::frame::{HEADER_BYTES, TRAILER_BYTES, seal_around};
use graywire_wire::{FrameKind, Scale};

use crate::outbound::LEAST_HOLE_BYTES;
use crate::signer::{Salted, Signer, StreamId, TAG_BYTES};
use crate::tuning::OPENING_BYTES;
use crate::{HEAD_BYTES, MAX_BODY_BYTES, TransportConfig};

const URGENT: u8 = 1;
const NAMED: u8 = 1 << 1;
const FIRST: u8 = 1 << 2;
const ASK: u8 = 1 << 3;
const BACKLOGGED: u8 = 1 << 4;
const BARE: u8 = 1 << 5;
const DETOUR: u8 = 1 << 6;
const AEGIS: u8 = 1 << 7;

/// All of a frame that has none of the optional fields, but for its payload.
const LEAST_OVERHEAD_BYTES: usize = HEADER_BYTES + 11 + TRAILER_BYTES;
/// The same for one that has them all.
pub const MAX_SEGMENT_OVERHEAD_BYTES: usize = LEAST_OVERHEAD_BYTES + OPENING_BYTES;

/// The bytes on the original's wire that a frame of a scale model stands for, if the model's full
/// frames hold `frame_bytes`. Only bulk payload has shrunk, and each frame of a train has a header.
pub fn original_bytes(frame: &[u8], scale: Scale, frame_bytes: usize) -> usize {
    let flags = match (FrameKind::of(frame), frame.get(HEADER_BYTES)) {
        (Some(FrameKind::Data), Some(&flags)) if flags & URGENT == 0 => flags,
        _ => return frame.len(),
    };
    let field = |bit: u8, bytes: usize| if flags & bit != 0 { bytes } else { 0 };
    let optional_bytes = field(NAMED, 8 + TAG_BYTES) + field(FIRST, 4 + HEAD_BYTES);
    let payload_bytes = frame.len().saturating_sub(LEAST_OVERHEAD_BYTES + optional_bytes);
    let frames = (payload_bytes * scale.frames as usize).div_ceil(frame_bytes).max(1);
    scale.grow(payload_bytes) + frames * LEAST_OVERHEAD_BYTES + optional_bytes
}

/// What the first segment of a message says of it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MessageHeader {
    pub body_bytes: u32,
    pub head: [u8; HEAD_BYTES],
}

/// Part of a message.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Segment<'a> {
    pub urgent: bool,
    /// The sender wants an acknowledgement now.
    pub ask: bool,
    /// The sender could use more than an even share of the receiver's link.
    pub backlogged: bool,
    /// The contents are left out: this only asks whether the segment has arrived.
    pub bare: bool,
    /// Acknowledgements do not reach the sender, which wants copies by other NICs.
    pub detour: bool,
    /// Which digest of the payload its tag takes.
    pub by_aegis: bool,
    /// The stream's origin plus the segment's place in it.
    pub number: u64,
    /// Counts the stream's transmissions, repeats included.
    pub serial: u16,
    /// The stream's id, which is always present with an opening.
    pub stream: Option<u64>,
    pub opening: Option<MessageHeader>,
    pub payload: &'a [u8],
}

/// A segment whose tag has not been checked.
pub(crate) struct Unverified<'a> {
    pub segment: Segment<'a>,
    header: &'a [u8],
    tag: Option<&'a [u8; TAG_BYTES]>,
}

impl<'a> Segment<'a> {
    /// Whether [`write`](Self::write) leaves the payload out.
    pub fn leaves_hole(&self) -> bool {
        self.payload.len() >= LEAST_HOLE_BYTES
    }

    /// Writes the frame, and returns its length.
    pub fn write(
        &self,
        config: &TransportConfig,
        signer: &Signer,
        stream: StreamId,
        (kind, path): (FrameKind, u8),
        out: &mut [u8],
    ) -> usize {
        let body = &mut out[HEADER_BYTES..];
        let mut length = self.write_header(body);
        if self.is_tagged(config) {
            let tag = signer.segment(
                signer.salted(stream),
                &body[..length],
                self.covered(config),
                self.by_aegis,
            );
            body[length..][..TAG_BYTES].copy_from_slice(&tag);
            length += TAG_BYTES;
        }
        let (copied, rest) =
            self.payload.split_at(if self.leaves_hole() { 0 } else { self.payload.len() });
        body[length..][..copied.len()].copy_from_slice(copied);
        length += copied.len();
        seal_around(out, kind, path, stream.source, stream.destination, length, rest)
    }

    fn write_header(&self, mut out: &mut [u8]) -> usize {
        let room = out.len();
        let flag = |set: bool, bit: u8| if set { bit } else { 0 };
        out.put_u8(
            flag(self.urgent, URGENT)
                | flag(self.stream.is_some(), NAMED)
                | flag(self.opening.is_some(), FIRST)
                | flag(self.ask, ASK)
                | flag(self.backlogged, BACKLOGGED)
                | flag(self.bare, BARE)
                | flag(self.detour, DETOUR)
                | flag(self.by_aegis, AEGIS),
        );
        out.put_u64_le(self.number);
        out.put_u16_le(self.serial);
        if let Some(stream) = self.stream {
            out.put_u64_le(stream);
        }
        if let Some(opening) = &self.opening {
            out.put_u32_le(opening.body_bytes);
            out.put_slice(&opening.head);
        }
        room - out.len()
    }

    /// Reads a frame's body; `None` if it is malformed.
    pub fn parse(config: &TransportConfig, body: &'a [u8]) -> Option<Unverified<'a>> {
        let mut rest = body;
        let flags = rest.try_get_u8().ok()?;
        let mut segment = Self {
            urgent: flags & URGENT != 0,
            ask: flags & ASK != 0,
            backlogged: flags & BACKLOGGED != 0,
            bare: flags & BARE != 0,
            detour: flags & DETOUR != 0,
            by_aegis: flags & AEGIS != 0,
            number: rest.try_get_u64_le().ok()?,
            serial: rest.try_get_u16_le().ok()?,
            stream: None,
            opening: None,
            payload: &[],
        };
        if flags & NAMED != 0 {
            segment.stream = Some(rest.try_get_u64_le().ok()?);
        }
        if flags & FIRST != 0 {
            let body_bytes = rest.try_get_u32_le().ok()?;
            let (&head, after) = rest.split_first_chunk()?;
            if segment.stream.is_none() || body_bytes as usize > MAX_BODY_BYTES {
                return None;
            }
            (segment.opening, rest) = (Some(MessageHeader { body_bytes, head }), after);
        }
        let header = &body[..body.len() - rest.len()];
        let mut tag = None;
        if segment.is_tagged(config) {
            let (found, after) = rest.split_first_chunk()?;
            (tag, rest) = (Some(found), after);
        }
        segment.payload = rest;
        (rest.len() <= config.frame_bytes).then_some(Unverified { segment, header, tag })
    }

    fn covers_payload(&self, config: &TransportConfig) -> bool {
        self.urgent || config.authenticate_data
    }

    fn is_tagged(&self, config: &TransportConfig) -> bool {
        self.stream.is_some() || self.covers_payload(config)
    }

    fn covered(&self, config: &TransportConfig) -> &'a [u8] {
        if self.covers_payload(config) { self.payload } else { &[] }
    }
}

impl Unverified<'_> {
    /// Whether the tag, if one is due, was made for this segment of `stream`.
    pub fn is_authentic(&self, config: &TransportConfig, signer: &Signer, stream: Salted) -> bool {
        let covered = self.segment.covered(config);
        self.tag.is_none_or(|tag| {
            *tag == signer.segment(stream, self.header, covered, self.segment.by_aegis)
        })
    }
}
