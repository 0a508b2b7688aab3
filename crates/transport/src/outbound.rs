//! Scatter-gather output: a frame whose payload need not have been copied into it.
//!
//! A kernel can gather a datagram from several places. So a large payload stays in its message, and
//! the frame is written with a hole where it belongs.

use std::ops::Range;

use bytes::Bytes;
use graywire_wire::Rank;
use graywire_wire::frame::TRAILER_BYTES;

/// A smaller payload is cheaper to copy than to describe to a kernel.
pub(crate) const LEAST_HOLE_BYTES: usize = 6 << 10;

/// A frame that has been written to a buffer.
#[derive(Debug)]
pub struct Outbound {
    /// The NIC that it is for.
    pub to: Rank,
    /// Its length, the hole included.
    pub length: usize,
    /// What belongs in the [`hole`](Self::hole), if it has one.
    pub payload: Option<Bytes>,
    /// What must follow the frame as bare bytes, if the frame is a train's head. Only a driver that
    /// [allows trains](crate::Endpoint::allow_trains) is given any.
    pub cargo: Option<Bytes>,
}

impl Outbound {
    /// Its length and its cargo's.
    pub fn whole_bytes(&self) -> usize {
        self.length + self.cargo.as_ref().map_or(0, Bytes::len)
    }

    /// The part of the frame that was not written.
    pub fn hole(&self) -> Range<usize> {
        let end = self.length.saturating_sub(TRAILER_BYTES);
        end - self.payload.as_ref().map_or(0, Bytes::len)..end
    }

    /// Makes the frame in `out` whole, and returns its destination and length.
    #[inline]
    pub fn fill(self, out: &mut [u8]) -> (Rank, usize) {
        if let Some(payload) = &self.payload {
            out[self.hole()].copy_from_slice(payload);
        }
        (self.to, self.length)
    }
}

impl From<(Rank, usize)> for Outbound {
    /// A whole frame of this destination and length.
    fn from((to, length): (Rank, usize)) -> Self {
        Self { to, length, payload: None, cargo: None }
    }
}
