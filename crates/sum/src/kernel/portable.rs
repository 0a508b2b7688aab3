//! The kernels in plain Rust.

use num_traits::{Bounded, One, Saturating, WrappingSub, Zero};

use super::{Body, Bytes, Codes};
use crate::block::ExponentRange;
use crate::block::{BLOCK, Layer};
use crate::element::Float;

/// If the largest and the smallest of an element's terms are close enough, then every sum of them
/// fits an `f64`. Finding those two, at native width, is far cheaper than checking each addition.
#[inline(always)]
pub fn sum<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> bool {
    let mut below_least = [T::Bits::max_value(); BLOCK];
    let mut most = [T::Bits::zero(); BLOCK];
    sums.0.fill(-0.0);
    for input in inputs {
        let elements = input[..BLOCK * T::BYTES].chunks_exact(T::BYTES);
        for ((below_least, most), bytes) in
            below_least.iter_mut().zip(&mut most).zip(elements.clone())
        {
            // Zero wraps round, and so does not count as the least.
            *below_least = T::magnitude(bytes).wrapping_sub(&One::one()).min(*below_least);
            *most = T::magnitude(bytes).max(*most);
        }
        for (sum, bytes) in sums.0.iter_mut().zip(elements) {
            *sum += T::load(bytes).into();
        }
    }
    let spans = most.iter().zip(&below_least).map(|(most, &below)| most.saturating_sub(below));
    let carries = inputs.len().next_power_of_two().ilog2();
    let binades = u64::from(52 - T::FRACTION_BITS - carries);
    spans.fold(T::Bits::zero(), Ord::max).into() <= binades << T::FRACTION_BITS
}

/// Without directed rounding, checking an addition costs as much as finding its error.
#[inline(always)]
pub fn add_while_exact(_: &mut Layer, _: &Layer) -> usize {
    0
}

#[inline(always)]
pub fn occupancy(words: &[u64; BLOCK], mask: u8) -> Bytes {
    const LOW: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    words.map(|word| {
        let word = word & u64::from_ne_bytes([mask; 8]);
        let top_bits = (((word & LOW) + LOW) | word) & !LOW;
        // The product gathers the eight top bits in its top byte.
        (top_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8
    })
}

#[inline(always)]
pub fn count_within(lengths: &Bytes, limit: u8) -> usize {
    // Counting in a byte is fast, and half a block cannot overflow one.
    let count =
        |half: &[u8]| half.iter().map(|&it| u8::from(it <= limit)).fold(0, u8::wrapping_add);
    lengths.chunks_exact(BLOCK / 2).map(count).map(usize::from).sum()
}

#[inline(always)]
pub fn look_up(codes: &Codes, table: [u8; 4], stride: usize) -> Bytes {
    let mut entries = [0; BLOCK];
    for quarter in 0..4 {
        for (entry, code) in entries[quarter * stride..].iter_mut().zip(codes) {
            *entry = table[usize::from(code >> (2 * quarter) & 3)];
        }
    }
    entries
}

/// Stores whole words, each over what the last one had no need of.
#[inline(always)]
pub fn squeeze(words: &[u64; BLOCK], lengths: &Bytes, body: &mut Body) {
    let mut end = 0;
    for (word, &length) in words.iter().zip(lengths) {
        let kept = word.wrapping_shr(64 - 8 * u32::from(length));
        body[end..end + 8].copy_from_slice(&kept.to_le_bytes());
        end += usize::from(length);
    }
}

#[inline(always)]
pub fn spread(body: &Body, lengths: &Bytes, window: ExponentRange, words: &mut Layer) -> usize {
    let mut end = 0;
    for (word, &length) in words.bits_mut().iter_mut().zip(lengths) {
        *word = bytemuck::pod_read_unaligned::<u64>(&body[end..end + 8]);
        end += usize::from(length);
    }
    for (word, &length) in words.bits_mut().iter_mut().zip(lengths) {
        *word = window.widen(u64::from_le(*word).unbounded_shl(64 - 8 * u32::from(length)));
    }
    end
}

#[inline(always)]
pub fn gather_odd(values: &Bytes, lengths: &Bytes) -> Bytes {
    let (mut gathered, mut count) = ([0; BLOCK], 0u8);
    for (value, length) in values.iter().zip(lengths) {
        gathered[usize::from(count)] = value * (length & 1);
        count = count.wrapping_add(length & 1);
    }
    gathered
}

#[inline(always)]
pub fn scatter_odd(gathered: &Bytes, lengths: &Bytes) -> Bytes {
    let (mut values, mut count) = ([0; BLOCK], 0u8);
    for (value, length) in values.iter_mut().zip(lengths) {
        *value = gathered[usize::from(count)] * (length & 1);
        count = count.wrapping_add(length & 1);
    }
    values
}
