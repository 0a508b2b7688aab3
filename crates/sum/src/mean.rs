//! The average of integers: their true sum, divided and rounded toward zero.
//!
//! A partial's elements are two bytes wider than the type's, so no sum over 65,536 ranks wraps.

use crate::{Dtype, Operand};

const EXTRA_BYTES: usize = 2;
pub const MOST_RANKS: u32 = 1 << (8 * EXTRA_BYTES);
/// Elements reduced at a time.
const TILE: usize = 128;

/// The size of a partial's element.
pub fn wide_bytes(dtype: Dtype) -> usize {
    dtype.bytes() + EXTRA_BYTES
}

/// Adds `operands`, and divides by `divisor`. Each of them, and `out`, has so many `elements`, plain or wide.
pub fn reduce(
    dtype: Dtype,
    divisor: u32,
    operands: &[Operand<'_>],
    elements: usize,
    out: &mut [u8],
) {
    for first in (0..elements).step_by(TILE) {
        let sums = &mut [0; TILE][..TILE.min(elements - first)];
        for bytes in operands.iter().map(|it| it.bytes()) {
            let width = bytes.len() / elements;
            let add = match width {
                1 => add::<1>,
                2 => add::<2>,
                3 => add::<3>,
                4 => add::<4>,
                6 => add::<6>,
                8 => add::<8>,
                _ => add::<10>,
            };
            add(sums, &bytes[first * width..], dtype != Dtype::U8);
        }
        let width = out.len() / elements;
        for (&sum, place) in sums.iter().zip(out[first * width..].chunks_exact_mut(width)) {
            place.copy_from_slice(&(sum / i128::from(divisor)).to_le_bytes()[..width]);
        }
    }
}

fn add<const WIDTH: usize>(sums: &mut [i128], bytes: &[u8], is_signed: bool) {
    let spare = if is_signed { 128 - 8 * WIDTH } else { 0 };
    for (sum, element) in sums.iter_mut().zip(bytes.as_chunks::<WIDTH>().0) {
        let mut word = [0; 16];
        word[..WIDTH].copy_from_slice(element);
        *sum += i128::from_le_bytes(word) << spare >> spare;
    }
}
