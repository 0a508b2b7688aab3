//! The quick way to sum a block of 16-bit floats: in `f32`, which has twice the lanes of an `f64`
//! and is wide enough for nearly every sum.
//!
//! A kernel finds two numbers that each true sum lies between. If they are equal the sum is exact,
//! and is encoded to the bytes that an expansion would give. If they round alike, that is the
//! result. Any other block is left untouched, for the caller to sum as an expansion.

use crate::block::{BLOCK, Layer, Short};
use crate::element::Float;
use crate::{Isa, layer};

/// The divisors for which rounding twice does no harm. Any halfway point between two 16-bit floats,
/// times such a divisor, is an `f32`. So a bound is either exactly that or too far from it for its
/// rounded quotient to land on the halfway point.
pub const MAX_DIVISOR: u32 = 1 << 12;

/// With more operands, their decoded layers would not stay in the nearest caches.
pub const MAX_OPERANDS: usize = 64;

/// While the losses are this far ahead of the gains, only one block in [`PERIOD`] is tried.
const PATIENCE: usize = 4;
const PERIOD: usize = 16;

pub struct ShortSums<'a> {
    isa: Isa,
    /// Room for the partials' words, two layers for each.
    decoded: Vec<Short>,
    /// What is left of each partial after the block that was tried last.
    rests: Vec<&'a [u8]>,
    /// Blocks on which trying lost time, less later ones on which it gained.
    losses: usize,
    blocks: usize,
}

impl<'a> ShortSums<'a> {
    pub fn new(isa: Isa, partials: usize) -> Self {
        let decoded = vec![Layer([0.0; BLOCK]); 2 * partials];
        Self { isa, decoded, rests: vec![&[]; partials], losses: 0, blocks: 0 }
    }

    /// Gives `sum` the next whole block, as plain elements and short layers. If `sum` succeeds,
    /// moves the operands past the block and returns true.
    #[inline(always)]
    pub fn try_block<T: Float>(
        &mut self,
        plain: &mut [&'a [u8]],
        encoded: &mut [&'a [u8]],
        scratch: &mut Layer,
        sum: impl FnOnce(&[&[u8]], &[Short]) -> bool,
    ) -> bool {
        self.blocks += 1;
        if self.losses > PATIENCE && !self.blocks.is_multiple_of(PERIOD) {
            return false;
        }
        let losses = self.losses.min(PATIENCE + 1);
        self.losses = losses + 1;
        let Some(layers) = self.decode(encoded, scratch) else { return false };
        if !sum(plain, &self.decoded[..layers]) {
            return false;
        }
        // Splitting most of the partials costs more than the rest saves.
        if 2 * layers <= 3 * encoded.len() {
            self.losses = losses.saturating_sub(1);
        }
        for input in plain {
            *input = &input[BLOCK * T::BYTES..];
        }
        for (input, rest) in encoded.iter_mut().zip(&self.rests) {
            *input = rest;
        }
        true
    }

    /// Reads each partial's block, if that is one sound layer, and counts the short layers made.
    #[inline(always)]
    fn decode(&mut self, encoded: &[&'a [u8]], scratch: &mut Layer) -> Option<usize> {
        let mut layers = 0;
        for (input, rest) in encoded.iter().zip(&mut self.rests) {
            let input = input.strip_prefix(&[1])?;
            let [first, second] = self.decoded[layers..].first_chunk_mut()?;
            *rest = input;
            if layer::decode::<u32>(self.isa, rest, BLOCK, bytemuck::cast_mut(&mut first.0)).is_ok()
            {
                layers += 1;
            } else {
                *rest = input;
                layer::decode(self.isa, rest, BLOCK, scratch.bits_mut()).ok()?;
                split(scratch, first, second).then_some(())?;
                layers += 2;
            }
        }
        Some(layers)
    }
}

/// Makes each word the sum of two short ones, and returns whether that was exact.
#[inline(always)]
fn split(words: &Layer, first: &mut Short, second: &mut Short) -> bool {
    let mut lost = 0;
    for ((&word, first), second) in words.0.iter().zip(&mut first.0).zip(&mut second.0) {
        *first = word as f32;
        let excess = f64::from(*first) - word;
        // No excess gives -0, which leaves the sign of a zero as it is.
        *second = -(excess as f32);
        lost |= (excess + f64::from(*second)).to_bits();
    }
    lost == 0
}
