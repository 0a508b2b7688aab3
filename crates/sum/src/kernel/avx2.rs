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
use crate::element::Float;

/// Elements at a time: as many as the registers hold.
const TILE: usize = 32;
type Tile = [__m256; TILE / 8];

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
fn estimate<T: Float>(inputs: &[&[u8]], layers: &[Short], estimates: &mut Estimates) {
    for index in 0..BLOCK / TILE {
        let of_layer = |layer: &Short| cast::<_, Tile>(layer.0.as_chunks::<TILE>().0[index]);
        let (mut sums, inputs, layers) = match inputs {
            [input, rest @ ..] => (load::<T>(input, index), rest, layers),
            [] => (of_layer(&layers[0]), inputs, &layers[1..]),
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

/// The tile of this index, of 16-bit elements.
#[inline]
#[target_feature(enable = "avx2,f16c")]
fn load<T: Float>(input: &[u8], index: usize) -> Tile {
    let elements = input[2 * TILE * index..][..2 * TILE].as_chunks::<16>().0;
    // The operand is often in another core's cache.
    for line in 0..2 * TILE / 64 {
        let ahead = 2 * (2 * BLOCK + TILE * index) + 64 * line;
        _mm_prefetch::<_MM_HINT_T0>(input.as_ptr().wrapping_add(ahead).cast());
    }
    let to_uppers: [u8; 32] =
        std::array::from_fn(|at| if at % 4 < 2 { 0x80 } else { (at / 4 * 2 + at % 2) as u8 });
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
