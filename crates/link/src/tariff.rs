//! What a scale model's wires charge for a frame.

use graywire_wire::{Kind, Scale};

/// In a model only payload has shrunk. Everything else takes the time that it takes at full size.
#[derive(Clone, Copy, Debug)]
pub struct Tariff {
    /// The model's scale.
    pub scale: Scale,
    /// The payload of its full frames.
    pub frame_bytes: usize,
    /// The bytes that a frame stands for, given those two. Only the transport knows its headers.
    pub original_bytes: fn(&[u8], Scale, usize) -> usize,
}

impl Tariff {
    /// The bytes that `frame` stands for. `wire_bytes` is its length, or a stub's full length.
    pub(crate) fn weigh(&self, frame: &[u8], wire_bytes: usize) -> usize {
        match Kind::of(frame) {
            Some(Kind::Background) => self.scale.grow(wire_bytes),
            _ => (self.original_bytes)(frame, self.scale, self.frame_bytes),
        }
    }
}
