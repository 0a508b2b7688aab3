//! The kernels that add 16-bit floats in `f32`.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::{DOWN, UP, prefetch, read};
use crate::Dtype;
use crate::block::{BLOCK, Floats, Short};
use crate::doubts::Doubts;
use crate::element::Float;
use crate::kernel::Operands;

/// Elements at a time: as many as the registers hold.
const TILE: usize = 128;
const VECTORS: usize = TILE / 16;

/// `N` vectors of sums, rounded down and rounded up.
pub struct Bounds<const N: usize> {
    down: [__m512; N],
    pub up: [__m512; N],
}

impl<const N: usize> Bounds<N> {
    /// Those of the elements from `first` on.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512dq")]
    pub fn of<T: Float>(operands: Operands<'_>, first: usize) -> Self {
        let of_layer = |layer: &Floats| {
            (0..N).for_each(|line| prefetch(layer, 4 * (BLOCK + first) + 64 * line));
            read::<[__m512; N]>(layer, 4 * first)
        };
        let loads = (|it: &_| load::<T, N>(it, first), of_layer);
        operands.fold(
            loads,
            |up| Self { down: up, up },
            |Self { down, up }, terms| {
                for at in 0..N {
                    up[at] = _mm512_add_round_ps::<UP>(up[at], terms[at]);
                    // Multiplying by one moves this addition to units that would be idle.
                    down[at] =
                        _mm512_fmadd_round_ps::<DOWN>(terms[at], _mm512_set1_ps(1.0), down[at]);
                }
            },
        )
    }

    #[inline]
    #[target_feature(enable = "avx512dq")]
    pub fn are_equal(&self) -> bool {
        let mut equal = !0;
        for at in 0..N {
            equal = _mm512_mask_cmpeq_ps_mask(equal, self.up[at], self.down[at]);
        }
        equal == !0
    }
}

/// `N` vectors of 16-bit elements, from element `first` on.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load<T: Float, const N: usize>(input: &[u8], first: usize) -> [__m512; N] {
    let bytes = &input[2 * first..][..32 * N];
    let mut values = [_mm512_setzero_ps(); N];
    for (line, pair) in values.as_chunks_mut::<2>().0.iter_mut().enumerate() {
        prefetch(bytes, 2 * BLOCK + 64 * line);
        for (half, value) in pair.iter_mut().enumerate() {
            *value = if T::DTYPE == Dtype::F16 {
                _mm512_cvtph_ps(read(bytes, 64 * line + 32 * half))
            } else {
                let places = table!([u16; 64], |at| at / 2).as_chunks::<32>().0[half];
                cast(_mm512_maskz_permutexvar_epi16(
                    0xaaaa_aaaa,
                    cast(places),
                    read(bytes, 64 * line),
                ))
            };
        }
    }
    values
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq")]
pub fn sum_short<T: Float>(operands: Operands<'_>, sums: &mut Short, doubts: &mut Doubts) {
    for (index, sums) in sums.0.as_chunks_mut::<TILE>().0.iter_mut().enumerate() {
        let bounds = Bounds::<VECTORS>::of::<T>(operands, index * TILE);
        *sums = cast(bounds.up);
        if !bounds.are_equal() {
            let differ = |at: usize| _mm512_cmpneq_ps_mask(bounds.up[at], bounds.down[at]);
            add_doubts(doubts, index, |pair| both(differ(2 * pair), differ(2 * pair + 1)));
        }
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512dq")]
pub fn round_short<T: Float>(
    operands: Operands<'_>,
    divisor: u32,
    out: &mut [u8],
    doubts: &mut Doubts,
) {
    for (index, out) in out[..2 * BLOCK].as_chunks_mut::<{ 2 * TILE }>().0.iter_mut().enumerate() {
        let mut bounds = Bounds::<VECTORS>::of::<T>(operands, index * TILE);
        let from_up = quotients::<T>(bounds.up, divisor);
        *out = cast(from_up);
        if !bounds.are_equal() {
            for (down, up) in bounds.down.iter_mut().zip(bounds.up) {
                // Rounding down gives an exact zero the wrong sign.
                *down = _mm512_mask_mov_ps(*down, _mm512_cmpeq_ps_mask(*down, up), up);
            }
            let from_down = quotients::<T>(bounds.down, divisor);
            let is_nan = |at: usize| _mm512_cmpunord_ps_mask(bounds.up[at], bounds.down[at]);
            add_doubts(doubts, index, |pair| {
                let differ = _mm512_cmpneq_epi16_mask(from_down[pair], from_up[pair]);
                differ | both(is_nan(2 * pair), is_nan(2 * pair + 1))
            });
        }
    }
}

/// Adds the `bits` of each pair of vectors in a tile.
#[inline(always)]
fn add_doubts(doubts: &mut Doubts, tile: usize, bits: impl Fn(usize) -> u32) {
    doubts.0.as_chunks_mut().0[tile] = [bits(0), bits(1), bits(2), bits(3)];
}

#[inline(always)]
fn both(first: __mmask16, second: __mmask16) -> u32 {
    u32::from(first) | u32::from(second) << 16
}

/// The elements nearest to `sums` over `divisor`. What a NaN becomes is not defined.
#[inline]
#[target_feature(enable = "avx512bw")]
fn quotients<T: Float>(mut sums: [__m512; VECTORS], divisor: u32) -> [__m512i; VECTORS / 2] {
    if !divisor.is_power_of_two() {
        for sum in &mut sums {
            *sum = _mm512_div_ps(*sum, _mm512_set1_ps(divisor as f32));
        }
    } else if divisor > 1 {
        for sum in &mut sums {
            *sum = _mm512_mul_ps(*sum, _mm512_set1_ps(1.0 / divisor as f32));
        }
    }
    let to_even = |value: __m512| {
        let odd = _mm512_test_epi32_mask(cast(value), cast([1u32 << 16; 16]));
        let half_down = _mm512_add_epi32(cast(value), cast([0x7fffu32; 16]));
        _mm512_mask_add_epi32(half_down, odd, cast(value), cast([0x8000u32; 16]))
    };
    let uppers = table!([u16; 32], |at| 2 * at + 1);
    let mut elements = [_mm512_setzero_si512(); VECTORS / 2];
    for (elements, &[a, b]) in elements.iter_mut().zip(sums.as_chunks::<2>().0) {
        *elements = if T::DTYPE == Dtype::F16 {
            const NEAREST: i32 = _MM_FROUND_TO_NEAREST_INT;
            cast([_mm512_cvtps_ph::<NEAREST>(a), _mm512_cvtps_ph::<NEAREST>(b)])
        } else {
            _mm512_permutex2var_epi16(to_even(a), cast(uppers), to_even(b))
        };
    }
    elements
}
