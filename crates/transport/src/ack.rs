//! The body of an `Ack` frame.
//!
//! ```text
//! urgent:u8  incarnation:u32  expected:u64  echo:u16  arrived:u32  share:u16  senders:u16  marked:u8
//! rate:u16  largest:u16  held...  tag:u64
//! ```
//!
//! Each acknowledgement states all that the receiver knows, so losing one costs nothing once the next
//! arrives. There is no separate NAK: one that echoes a transmission later than that of the segment
//! it still expects is a NAK.

use bytes::{Buf, BufMut};
use graywire_wire::frame::{HEADER_BYTES, seal_on_path};
use graywire_wire::{FrameKind, Rank, Rate};

use crate::TransportConfig;
use crate::signer::{Salted, Signer, StreamId, TAG_BYTES};

/// The longest bitmap of held segments.
pub(crate) const MAX_HELD_BYTES: usize = 512;

/// How far a sender may run ahead of the oldest unacknowledged segment: as far as one
/// acknowledgement's bitmap can describe.
pub(crate) fn span_segments(config: &TransportConfig) -> usize {
    8 * (config.frame_bytes + 64).min(MAX_HELD_BYTES)
}

/// A receiver's account of one stream.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ack<'a> {
    pub urgent: bool,
    /// The receiver's, so that the sender notices a restart.
    pub incarnation: u32,
    /// The number of the first segment that is missing.
    pub expected: u64,
    /// The serial of the frame that arrived last.
    pub echo: u16,
    /// When it did, by the receiver's clock.
    pub arrived: u32,
    pub grant: Grant,
    /// The share of frames since the last acknowledgement that met a long queue, out of 255.
    pub marked: u8,
    /// The highest rate at which the receiver has seen payload arrive. It travels as a bfloat16, rounded down.
    pub rate: Rate,
    /// The largest payload of a frame since the last acknowledgement, padding included.
    pub largest_bytes: u16,
    /// Bit `n` is set if segment `expected + n` is held. Always empty under go-back-N.
    pub held: &'a [u8],
}

impl<'a> Ack<'a> {
    /// Writes the whole frame, and returns its destination and length.
    pub fn write(
        &self,
        signer: &Signer,
        stream: StreamId,
        path: u8,
        out: &mut [u8],
    ) -> (Rank, usize) {
        let body = &mut out[HEADER_BYTES..];
        let room = body.len();
        let mut rest = &mut *body;
        rest.put_u8(self.urgent.into());
        rest.put_u32_le(self.incarnation);
        rest.put_u64_le(self.expected);
        rest.put_u16_le(self.echo);
        rest.put_u32_le(self.arrived);
        rest.put_u16_le(self.grant.share);
        rest.put_u16_le(self.grant.senders);
        rest.put_u8(self.marked);
        rest.put_u16_le(((self.rate.0 as f32).to_bits() >> 16) as u16);
        rest.put_u16_le(self.largest_bytes);
        rest.put_slice(self.held);
        let length = room - rest.len();
        let tag = signer.ack(signer.salted(stream), &body[..length]);
        body[length..][..TAG_BYTES].copy_from_slice(&tag);
        let to = stream.source;
        (to, seal_on_path(out, FrameKind::Ack, path, stream.destination, to, length + TAG_BYTES))
    }

    /// Reads a frame's body, without checking its tag; `None` if it is malformed.
    pub fn parse(body: &'a [u8]) -> Option<Self> {
        let (mut rest, _) = body.split_last_chunk::<TAG_BYTES>()?;
        Some(Self {
            urgent: rest.try_get_u8().ok()? != 0,
            incarnation: rest.try_get_u32_le().ok()?,
            expected: rest.try_get_u64_le().ok()?,
            echo: rest.try_get_u16_le().ok()?,
            arrived: rest.try_get_u32_le().ok()?,
            grant: Grant {
                share: rest.try_get_u16_le().ok()?,
                senders: rest.try_get_u16_le().ok()?,
            },
            marked: rest.try_get_u8().ok()?,
            rate: Rate(f32::from_bits(u32::from(rest.try_get_u16_le().ok()?) << 16) as u64),
            largest_bytes: rest.try_get_u16_le().ok()?,
            held: rest,
        })
    }

    /// Whether `body` was made by the receiver of `stream`.
    pub fn is_authentic(signer: &Signer, stream: Salted, body: &[u8]) -> bool {
        body.split_last_chunk().is_some_and(|(fields, tag)| *tag == signer.ack(stream, fields))
    }

    /// The offsets from `expected` of the segments that are held.
    pub fn held_offsets(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.held.len()).filter(|bit| self.held[bit / 8] >> (bit % 8) & 1 != 0)
    }
}

/// What a receiver allows one sender.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grant {
    /// Its share of the path's capacity, out of `u16::MAX`.
    pub share: u16,
    /// How many may start to send at once.
    pub senders: u16,
}

impl Grant {
    /// An even share among `senders`.
    pub fn even(senders: u16) -> Self {
        Self { share: u16::MAX / senders.max(1), senders }
    }
}
