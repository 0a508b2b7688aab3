//! The kernels that add 16-bit floats in `f32`.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::upward::Upward;
use crate::Dtype;
use crate::block::{BLOCK, Floats, Short};
use crate::doubts::Doubts;
use crate::element::Float;
use crate::kernel::{Operands, portable, prefetch};

/// Elements at a time: as many as the registers hold.
const TILE: usize = 32;
const VECTORS: usize = TILE / 8;
type Tile = [__m256; VECTORS];

/// A tile's sums and their negations, both rounded up.
struct Bounds {
    up: Tile,
    negated: Tile,
}

impl Bounds {
    /// Shows `take` those of each tile of a block, with its index, while they are in registers.
    #[inline]
    #[target_feature(enable = "avx2,fma,f16c")]
    fn each<T: Float>(
        Operands { inputs, layers }: Operands<'_>,
        mut take: impl FnMut(&Upward, usize, Self),
    ) -> Option<()> {
        // `Operands::fold` would make a sum of few terms a seventh slower here.
        Upward::run(|upward| {
            for index in 0..BLOCK / TILE {
                let (mut up, inputs, layers) = match inputs {
                    [input, rest @ ..] => (load::<T>(input, index), rest, layers),
                    [] => (of_layer(layers[0], index), inputs, &layers[1..]),
                };
                let mut negated = up;
                negated.iter_mut().for_each(|it| *it = negate(*it));
                let mut add = |terms: Tile| {
                    for at in 0..VECTORS {
                        up[at] = upward.add(up[at], terms[at]);
                        negated[at] = upward.subtract(negated[at], terms[at]);
                    }
                };
                for input in inputs {
                    add(load::<T>(input, index));
                }
                for layer in layers {
                    add(of_layer(layer, index));
                }
                take(upward, index, Self { up, negated });
            }
        })
    }

    #[inline]
    #[target_feature(enable = "avx")]
    fn divide(&mut self, upward: &Upward, divisor: __m256, factor: Option<__m256>) {
        for sum in self.up.iter_mut().chain(&mut self.negated) {
            *sum = match factor {
                Some(factor) => upward.multiply(*sum, factor),
                None => upward.divide(*sum, divisor),
            };
        }
    }

    /// Compares the two bounds of each element of this pair of vectors, in the order of [`pack`].
    #[inline]
    #[target_feature(enable = "avx2")]
    fn compare<const HOW: i32>(&self, pair: usize) -> __m256i {
        let of = |at: usize| cast(_mm256_cmp_ps::<HOW>(self.up[at], negate(self.negated[at])));
        _mm256_packs_epi32(of(2 * pair), of(2 * pair + 1))
    }
}

#[inline]
#[target_feature(enable = "avx")]
fn negate(values: __m256) -> __m256 {
    _mm256_xor_ps(values, _mm256_set1_ps(-0.0))
}

/// A bit for each element of a tile, from two masks in the order of [`pack`].
#[inline]
#[target_feature(enable = "avx2")]
fn bits(first: __m256i, second: __m256i) -> u32 {
    let order = _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7);
    _mm256_movemask_epi8(_mm256_permutevar8x32_epi32(_mm256_packs_epi16(first, second), order))
        as u32
}

#[inline]
#[target_feature(enable = "sse")]
fn of_layer(layer: &Floats, index: usize) -> Tile {
    for line in [0, 64] {
        prefetch(layer, size_of::<Floats>() + size_of::<Tile>() * index + line);
    }
    cast(layer.as_chunks::<{ size_of::<Tile>() }>().0[index])
}

/// The tile of this index, of 16-bit elements.
#[inline]
#[target_feature(enable = "avx2,f16c")]
fn load<T: Float>(input: &[u8], index: usize) -> Tile {
    prefetch(input, 2 * (2 * BLOCK + TILE * index));
    let elements = input.as_chunks::<{ 2 * TILE }>().0[index].as_chunks::<16>().0;
    let to_uppers = table!([u8; 32], |at| if at % 4 < 2 { 0x80 } else { at / 4 * 2 + at % 2 });
    let mut tile = [_mm256_setzero_ps(); VECTORS];
    for (vector, &elements) in tile.iter_mut().zip(elements) {
        *vector = match T::DTYPE {
            Dtype::F16 => _mm256_cvtph_ps(cast(elements)),
            _ => cast(_mm256_shuffle_epi8(cast([elements; 2]), cast(to_uppers))),
        };
    }
    tile
}

/// The elements nearest to two vectors, with the middle two of their four quarters swapped. What a
/// NaN becomes is not defined.
#[inline]
#[target_feature(enable = "avx2,f16c")]
fn pack<T: Float>(first: __m256, second: __m256) -> __m256i {
    if T::DTYPE == Dtype::F16 {
        const NEAREST: i32 = _MM_FROUND_TO_NEAREST_INT;
        return swap(cast([_mm256_cvtps_ph::<NEAREST>(first), _mm256_cvtps_ph::<NEAREST>(second)]));
    }
    let to_even = |value: __m256| {
        let odd = _mm256_and_si256(_mm256_srli_epi32::<16>(cast(value)), _mm256_set1_epi32(1));
        let half_down = _mm256_add_epi32(cast(value), _mm256_set1_epi32(0x7fff));
        _mm256_srli_epi32::<16>(_mm256_add_epi32(half_down, odd))
    };
    _mm256_packus_epi32(to_even(first), to_even(second))
}

#[inline]
#[target_feature(enable = "avx2")]
fn swap(quarters: __m256i) -> __m256i {
    _mm256_permute4x64_epi64::<0b11_01_10_00>(quarters)
}

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
pub fn sum_short<T: Float>(operands: Operands<'_>, sums: &mut Short, doubts: &mut Doubts) {
    let done = Bounds::each::<T>(operands, |_, index, bounds| {
        sums.0.as_chunks_mut::<TILE>().0[index] = cast(bounds.up);
        doubts.0[index] = bits(bounds.compare::<_CMP_NEQ_UQ>(0), bounds.compare::<_CMP_NEQ_UQ>(1));
    });
    done.unwrap_or_else(|| portable::sum_short::<T>(operands, sums, doubts));
}

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
pub fn round_short<T: Float>(
    operands: Operands<'_>,
    divisor: u32,
    out: &mut [u8],
    doubts: &mut Doubts,
) {
    // Both are exact, and so are the same in any mode.
    let whole = _mm256_set1_ps(divisor as f32);
    let factor = divisor.is_power_of_two().then(|| _mm256_set1_ps(1.0 / divisor as f32));
    let tiles = out[..2 * BLOCK].as_chunks_mut::<{ 2 * TILE }>().0;
    let done = Bounds::each::<T>(operands, |upward, index, mut bounds| {
        if divisor > 1 {
            bounds.divide(upward, whole, factor);
        }
        let [mut elements, mut doubtful] = [[_mm256_setzero_si256(); 2]; 2];
        for pair in 0..2 {
            let from_up = pack::<T>(bounds.up[2 * pair], bounds.up[2 * pair + 1]);
            let negated = pack::<T>(bounds.negated[2 * pair], bounds.negated[2 * pair + 1]);
            let from_down = _mm256_xor_si256(negated, _mm256_set1_epi16(i16::MIN));
            let alike = _mm256_cmpeq_epi16(from_up, from_down);
            // The lower bound of an exact zero has the wrong sign.
            let differ = _mm256_andnot_si256(alike, bounds.compare::<_CMP_NEQ_UQ>(pair));
            doubtful[pair] = _mm256_or_si256(differ, bounds.compare::<_CMP_UNORD_Q>(pair));
            elements[pair] = swap(from_up);
        }
        tiles[index] = cast(elements);
        doubts.0[index] = bits(doubtful[0], doubtful[1]);
    });
    done.unwrap_or_else(|| portable::round_short::<T>(operands, divisor, out, doubts));
}
