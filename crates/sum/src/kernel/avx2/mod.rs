//! The kernels that AVX2's shuffles, byte comparisons and multipliers help with.
//!
//! As in AVX-512, a true sum lies between two that are rounded in opposite directions. Here an
//! addition cannot name its rounding, so all are rounded [`upward`], and the lower bound is minus
//! the sum of the negated terms. [`long`] adds in `f64` and [`short`] in `f32`.

mod long;
mod short;
mod upward;

use std::arch::x86_64::*;

use bytemuck::cast;
pub use long::sum;
pub use short::{round_short, sum_short};

pub use super::portable::{
    add_while_exact, gather_odd, scatter_odd, significant_bits, spread, squeeze,
};
use super::{Bytes, Codes};
use crate::block::BLOCK;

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
