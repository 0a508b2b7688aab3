//! The kernels that add in `f64`.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::short::Bounds;
use super::{DOWN, UP, prefetch, read};
use crate::Dtype;
use crate::block::{BLOCK, Layer};
use crate::element::Float;
use crate::kernel::Operands;

/// Elements at a time: enough to keep the adders busy.
const TILE: usize = 32;
type Tile = [__m512d; TILE / 8];

/// Multiplying by one moves the addition to units that would be idle.
#[inline]
#[target_feature(enable = "avx512f")]
fn add_down(sums: __m512d, words: __m512d) -> __m512d {
    _mm512_fmadd_round_pd::<DOWN>(words, _mm512_set1_pd(1.0), sums)
}

#[inline(always)]
fn tiles(layer: &mut Layer) -> &mut [Tile; BLOCK / TILE] {
    bytemuck::cast_mut(&mut layer.0)
}

#[inline]
#[target_feature(enable = "avx512dq")]
fn same(up: Tile, down: Tile) -> bool {
    let mut equal = !0;
    for (up, down) in up.into_iter().zip(down) {
        equal = _mm512_mask_cmpeq_pd_mask(equal, up, down);
    }
    equal == !0
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq,f16c")]
pub fn sum<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> bool {
    let mut unfinished = if T::DTYPE == Dtype::Bf16 { try_short::<T>(inputs, sums) } else { !0 };
    while unfinished != 0 {
        let index = unfinished.trailing_zeros() as usize;
        unfinished &= unfinished - 1;
        let mut up = [_mm512_set1_pd(-0.0); TILE / 8];
        let mut down = up;
        for input in inputs {
            let start = index * TILE * T::BYTES;
            for line in 0..T::BYTES / 2 {
                prefetch(input, start + BLOCK * T::BYTES + 64 * line);
            }
            let bytes = &input[start..][..TILE * T::BYTES];
            for at in 0..TILE / 8 {
                let words = widen::<T>(bytes, 8 * at);
                up[at] = _mm512_add_round_pd::<UP>(up[at], words);
                down[at] = add_down(down[at], words);
            }
        }
        // All of f16 spans 40 bits, so a sum of few is always exact.
        if T::DTYPE != Dtype::F16 && !same(up, down) {
            return false;
        }
        tiles(sums)[index] = up;
    }
    true
}

#[inline]
#[target_feature(enable = "avx512f,f16c")]
fn widen<T: Float>(bytes: &[u8], first: usize) -> __m512d {
    let offset = first * T::BYTES;
    _mm512_cvtps_pd(match T::DTYPE {
        Dtype::F16 => _mm256_cvtph_ps(read(bytes, offset)),
        Dtype::Bf16 => cast(_mm256_slli_epi32::<16>(_mm256_cvtepu16_epi32(read(bytes, offset)))),
        _ => read(bytes, offset),
    })
}

/// Adds in `f32`, and returns a bit for each tile where that was not enough.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq")]
fn try_short<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> u8 {
    let mut inexact = 0;
    for (index, tile) in tiles(sums).iter_mut().enumerate() {
        let bounds =
            Bounds::<{ TILE / 16 }>::of::<T>(Operands { inputs, layers: &[] }, index * TILE);
        inexact |= u8::from(!bounds.are_equal()) << index;
        let halves: [__m256; TILE / 8] = cast(bounds.up);
        for at in 0..TILE / 8 {
            tile[at] = _mm512_cvtps_pd(halves[at]);
        }
    }
    inexact
}

#[inline]
#[target_feature(enable = "avx512dq")]
pub fn add_while_exact(sums: &mut Layer, words: &Layer) -> usize {
    for (index, (sums, &words)) in
        tiles(sums).iter_mut().zip(words.0.as_chunks::<TILE>().0).enumerate()
    {
        let (mut up, mut down, words): (_, _, Tile) = (*sums, *sums, cast(words));
        for at in 0..TILE / 8 {
            up[at] = _mm512_add_round_pd::<UP>(up[at], words[at]);
            down[at] = add_down(down[at], words[at]);
        }
        if !same(up, down) {
            return index * TILE;
        }
        *sums = up;
    }
    BLOCK
}
