//! How a simulation's scale model relates to the fabric that it stands for.

use serde::{Deserialize, Serialize};

/// What a model's payload stands for. Outside a simulation it is always [`Scale::FULL`].
///
/// Buffers and link rates are divided alike, so times need no conversion. Headers cannot shrink, and
/// so the model's wires charge for them at the original's rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Scale {
    /// How many bytes each byte of payload stands for.
    pub bytes: u32,
    /// How many frames each full frame stands for: it is a *train* of them.
    pub frames: u32,
    /// For how many link delays each part of the simulation runs before it hears from the others.
    /// That bunches frames, so queues are as many times deeper.
    pub stretch: u32,
}

impl Scale {
    /// The original itself.
    pub const FULL: Self = Self { bytes: 1, frames: 1, stretch: 1 };

    /// What `bytes` of the original become in the model; at least one.
    #[inline]
    pub fn shrink(self, bytes: usize) -> usize {
        if self.bytes <= 1 { bytes } else { bytes.div_ceil(self.bytes as usize) }
    }

    /// What `bytes` of the model stand for.
    #[inline]
    pub fn grow(self, bytes: usize) -> usize {
        bytes.saturating_mul(self.bytes as usize)
    }

    /// The model's bytes for `count` frames of the original, if its own frames hold `frame_bytes`.
    #[inline]
    pub fn frames_bytes(self, count: usize, frame_bytes: usize) -> usize {
        let bytes = count * frame_bytes;
        if self.frames <= 1 { bytes } else { bytes.div_ceil(self.frames as usize) }
    }
}

impl Default for Scale {
    fn default() -> Self {
        Self::FULL
    }
}
