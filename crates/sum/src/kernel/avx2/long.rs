//! The kernel that adds in `f64`.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::upward::Upward;
use crate::Dtype;
use crate::block::{BLOCK, Layer};
use crate::element::Float;
use crate::kernel::{portable, prefetch};

/// Elements at a time: a cache line of `f32`s.
const TILE: usize = 16;

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
pub fn sum<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> bool {
    // Shorter types come here only if their sums are too wide for an `f32`.
    let is_exact = (T::DTYPE == Dtype::F32).then(|| Upward::run(|it| add(it, inputs, sums)));
    is_exact.flatten().unwrap_or_else(|| portable::sum::<T>(inputs, sums))
}

#[inline]
#[target_feature(enable = "avx2")]
fn add(upward: &Upward, inputs: &[&[u8]], sums: &mut Layer) -> bool {
    let (minus_zero, mut differ) = (_mm256_set1_pd(-0.0), _mm256_setzero_pd());
    for (index, sums) in sums.0.as_chunks_mut::<TILE>().0.iter_mut().enumerate() {
        let (mut up, mut negated) = ([minus_zero; TILE / 4], [minus_zero; TILE / 4]);
        for input in inputs {
            prefetch(input, 4 * (BLOCK + TILE * index));
            let elements: [__m128; TILE / 4] = cast(input.as_chunks::<{ 4 * TILE }>().0[index]);
            for at in 0..TILE / 4 {
                let words = _mm256_cvtps_pd(elements[at]);
                up[at] = upward.add_long(up[at], words);
                negated[at] = upward.subtract_long(negated[at], words);
            }
        }
        for (up, negated) in up.into_iter().zip(negated) {
            let down = _mm256_xor_pd(negated, minus_zero);
            differ = _mm256_or_pd(differ, _mm256_cmp_pd::<_CMP_NEQ_UQ>(up, down));
        }
        *sums = cast(up);
    }
    _mm256_movemask_pd(differ) == 0
}
