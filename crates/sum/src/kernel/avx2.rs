//! The kernels that AVX2's shuffles, byte comparisons and multipliers help with.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::portable::Estimates;
pub use super::portable::{
    add_while_exact, gather_odd, scatter_odd, significant_bits, spread, squeeze, sum,
};
use super::{Bytes, Codes};
use crate::Dtype;
use crate::block::{BLOCK, Short};
use crate::doubts::Doubts;
use crate::element::{Bf16, Float};

/// Elements at a time: as many as the registers hold.
const TILE: usize = 32;
type Tile = [__m256; TILE / 8];

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
fn estimate<T: Float>(inputs: &[&[u8]], layers: &[Short], estimates: &mut Estimates) {
    // Two tiles in a row whose exponents are far apart show that the block's are.
    let mut misses = 0;
    for index in 0..BLOCK / TILE {
        let of_layer = |layer: &Short| cast::<_, Tile>(layer.0.as_chunks::<TILE>().0[index]);
        let may_be_close = T::DTYPE == Dtype::Bf16 && inputs.len() > 1 && misses < 2;
        let close = if may_be_close { sum_if_close(inputs, index) } else { None };
        misses = if close.is_some() { 0 } else { misses + 1 };
        let (mut sums, inputs, layers) = match (close, inputs) {
            (Some(sums), _) => (sums, &[][..], layers),
            (None, [input, rest @ ..]) => (load::<T>(input, index), rest, layers),
            (None, []) => (of_layer(&layers[0]), inputs, &layers[1..]),
        };
        // That is +0, or NaN for a term that is not finite.
        let mut slacks = sums.map(|term| _mm256_sub_ps(term, term));
        for input in inputs {
            add(&mut sums, &mut slacks, load::<T>(input, index));
        }
        for layer in layers {
            add(&mut sums, &mut slacks, of_layer(layer));
        }
        estimates.sums.0.as_chunks_mut::<TILE>().0[index] = cast(sums);
        estimates.slacks.0.as_chunks_mut::<TILE>().0[index] = cast(slacks);
    }
}

/// The sums of a tile of `bf16`s, if each one's terms are so close in size that an `f32` holds it or
/// overflows. Comparing sizes takes a third of the operations that finding the errors does.
#[inline]
#[target_feature(enable = "avx2")]
fn sum_if_close(inputs: &[&[u8]], index: usize) -> Option<Tile> {
    let zero = _mm256_setzero_si256();
    let (mut most, mut below_least) = ([zero; 2], [_mm256_set1_epi16(-1); 2]);
    let mut sums = [[_mm256_set1_ps(-0.0); 2]; 2];
    for input in inputs {
        let halves: [__m256i; 2] = cast(*tile_of(input, index));
        for (at, terms) in halves.into_iter().enumerate() {
            let sizes = _mm256_and_si256(terms, _mm256_set1_epi16(i16::MAX));
            most[at] = _mm256_max_epu16(most[at], sizes);
            // Zero wraps round, and so does not count as the least.
            let below = _mm256_sub_epi16(sizes, _mm256_set1_epi16(1));
            below_least[at] = _mm256_min_epu16(below_least[at], below);
            let widened = [_mm256_unpacklo_epi16(zero, terms), _mm256_unpackhi_epi16(zero, terms)];
            sums[at] = [0, 1].map(|it| _mm256_add_ps(sums[at][it], cast(widened[it])));
        }
    }
    let carries = inputs.len().next_power_of_two().ilog2();
    let binades = (f32::MANTISSA_DIGITS - 1 - Bf16::FRACTION_BITS).checked_sub(carries)?;
    let [one, other] = [0, 1].map(|at| _mm256_subs_epu16(most[at], below_least[at]));
    let limit = _mm256_set1_epi16((binades << Bf16::FRACTION_BITS) as i16);
    let excess = _mm256_subs_epu16(_mm256_max_epu16(one, other), limit);
    // Unpacking keeps to each half of a vector.
    let in_order = |[low, high]: [__m256; 2]| {
        [_mm256_permute2f128_ps::<0x20>(low, high), _mm256_permute2f128_ps::<0x31>(low, high)]
    };
    (_mm256_testz_si256(excess, excess) == 1).then(|| cast([in_order(sums[0]), in_order(sums[1])]))
}

/// Adds `terms` by TwoSum, and the size of each error to its slack.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add(sums: &mut Tile, slacks: &mut Tile, terms: Tile) {
    // Multiplying by one moves a subtraction to units that would be idle. The compiler must not
    // know that it is one.
    let one = opaque_one();
    let subtract = |a, b| _mm256_fmsub_ps(a, one, b);
    for ((sum, slack), term) in sums.iter_mut().zip(slacks).zip(terms) {
        let before = std::mem::replace(sum, _mm256_add_ps(*sum, term));
        let kept = _mm256_sub_ps(*sum, before);
        let error = _mm256_add_ps(subtract(before, subtract(*sum, kept)), subtract(term, kept));
        *slack = _mm256_add_ps(*slack, _mm256_andnot_ps(_mm256_set1_ps(-0.0), error));
    }
}

#[inline]
#[target_feature(enable = "avx")]
fn opaque_one() -> __m256 {
    let mut one = _mm256_set1_ps(1.0);
    // SAFETY: there is no instruction.
    unsafe {
        std::arch::asm!("/* {} */", inout(ymm_reg) one, options(pure, nomem, nostack, preserves_flags))
    };
    one
}

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
pub fn sum_short<T: Float>(
    inputs: &[&[u8]],
    layers: &[Short],
    sums: &mut Short,
    doubts: &mut Doubts,
) {
    let mut estimates = Estimates::ZERO;
    estimate::<T>(inputs, layers, &mut estimates);
    estimates.keep(sums, doubts);
}

/// The bytes of the tile of this index, of 16-bit elements.
#[inline]
#[target_feature(enable = "sse")]
fn tile_of(input: &[u8], index: usize) -> &[u8; 2 * TILE] {
    // The operand is often in another core's cache.
    _mm_prefetch::<_MM_HINT_T0>(input.as_ptr().wrapping_add(2 * (2 * BLOCK + TILE * index)).cast());
    &input.as_chunks().0[index]
}

/// The same tile, widened.
#[inline]
#[target_feature(enable = "avx2,f16c")]
fn load<T: Float>(input: &[u8], index: usize) -> Tile {
    let elements = tile_of(input, index).as_chunks::<16>().0;
    let to_uppers = table!([u8; 32], |at| if at % 4 < 2 { 0x80 } else { at / 4 * 2 + at % 2 });
    let mut tile = [_mm256_setzero_ps(); TILE / 8];
    for (vector, &elements) in tile.iter_mut().zip(elements) {
        *vector = match T::DTYPE {
            Dtype::F16 => _mm256_cvtph_ps(cast(elements)),
            _ => cast(_mm256_shuffle_epi8(cast([elements; 2]), cast(to_uppers))),
        };
    }
    tile
}

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
pub fn round_short<T: Float>(
    inputs: &[&[u8]],
    layers: &[Short],
    divisor: u32,
    out: &mut [u8],
    doubts: &mut Doubts,
) {
    let mut estimates = Estimates::ZERO;
    estimate::<T>(inputs, layers, &mut estimates);
    estimates.round::<T>(divisor, out, doubts);
}

#[inline]
#[target_feature(enable = "avx2,popcnt")]
pub fn count_within(lengths: &Bytes, limit: u8) -> usize {
    let mut longer = 0;
    for &vector in lengths.as_chunks::<32>().0 {
        longer +=
            _mm256_movemask_epi8(_mm256_cmpgt_epi8(cast(vector), cast([limit; 32]))).count_ones();
    }
    BLOCK - longer as usize
}

#[inline]
#[target_feature(enable = "avx2")]
pub fn look_up(codes: &Codes, table: [u8; 4], stride: usize) -> Bytes {
    let mut codes: [__m256i; 2] = cast(*codes);
    let mut entries = [0; BLOCK];
    for quarter in 0..4 {
        for (half, codes) in codes.iter_mut().enumerate() {
            let found =
                _mm256_shuffle_epi8(cast([table; 8]), _mm256_and_si256(*codes, cast([3u8; 32])));
            entries[quarter * stride + 32 * half..][..32]
                .copy_from_slice(&cast::<_, [u8; 32]>(found));
            *codes = _mm256_srli_epi16::<2>(*codes);
        }
    }
    entries
}
