//! The kernels that AVX2's shuffles, byte comparisons and multipliers help with.

use std::arch::asm;
use std::arch::x86_64::*;
use std::sync::OnceLock;

use bytemuck::cast;

use super::portable::Estimates;
pub use super::portable::{
    add_while_exact, gather_odd, scatter_odd, significant_bits, spread, squeeze, sum,
};
use super::{Bytes, Codes};
use crate::Dtype;
use crate::block::{BLOCK, Floats, Short};
use crate::doubts::Doubts;
use crate::element::Float;

/// Elements at a time: as many as the registers hold.
const TILE: usize = 32;
type Tile = [__m256; TILE / 8];

/// The tiles between two looks at [`INEXACT`], each of which takes as long as 100 additions.
const RUN: usize = 4;

/// The bit of MXCSR that stays set once any result has been rounded.
const INEXACT: u32 = 1 << 5;

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
fn estimate<T: Float>(inputs: &[&[u8]], layers: &[&Floats], estimates: &mut Estimates) {
    let sums = bytemuck::cast_slice_mut::<_, [Tile; RUN]>(&mut estimates.sums.0);
    let slacks = bytemuck::cast_slice_mut::<_, [Tile; RUN]>(&mut estimates.slacks.0);
    // Plain terms are short, so their sums are seldom rounded, and the processor notes if one is.
    let mut exact_runs = 0;
    if inputs.len() > 2 && notices_rounding() {
        let zero = begin_watching();
        for (run, sums) in sums.iter_mut().enumerate() {
            sum_unchecked::<T>(zero, inputs, run, sums);
            if has_rounded(sums) {
                break;
            }
            exact_runs += 1;
        }
    }
    let tiles = sums.as_flattened_mut().iter_mut().zip(slacks.as_flattened_mut());
    for (index, (sum, slack)) in tiles.enumerate() {
        let (mut sums, inputs, layers) = match inputs {
            _ if index < exact_runs * RUN => (*sum, &[][..], layers),
            [input, rest @ ..] => (load::<T>(input, index), rest, layers),
            [] => (of_layer(layers[0], index), inputs, &layers[1..]),
        };
        // That is +0, or NaN for a term that is not finite.
        let mut slacks = sums;
        slacks.iter_mut().for_each(|it| *it = _mm256_sub_ps(*it, *it));
        for input in inputs {
            add(&mut sums, &mut slacks, load::<T>(input, index));
        }
        for layer in layers {
            add(&mut sums, &mut slacks, of_layer(layer, index));
        }
        (*sum, *slack) = (sums, slacks);
    }
}

/// Adds the tiles of this `run`, in a quarter of the operations that finding the errors takes.
#[inline]
#[target_feature(enable = "avx2,f16c")]
fn sum_unchecked<T: Float>(start: __m256, inputs: &[&[u8]], run: usize, out: &mut [Tile; RUN]) {
    // Two tiles at a time keep the adders busy.
    for (pair, out) in out.as_chunks_mut::<2>().0.iter_mut().enumerate() {
        let mut sums = [[start; TILE / 8]; 2];
        for input in inputs {
            let input = &input[2 * TILE * (run * RUN + 2 * pair)..][..4 * TILE];
            let terms = [load::<T>(input, 0), load::<T>(input, 1)];
            for (sum, &term) in sums.as_flattened_mut().iter_mut().zip(terms.as_flattened()) {
                *sum = _mm256_add_ps(*sum, term);
            }
        }
        *out = sums;
    }
}

/// Clears [`INEXACT`], and returns -0. The compiler can move no sum that starts from that before it.
#[inline]
#[target_feature(enable = "avx")]
fn begin_watching() -> __m256 {
    let (mut zero, mut word) = (_mm256_set1_ps(-0.0), 0_u32);
    // SAFETY: it writes only `word`, and a flag that the compiler does not rely on.
    unsafe {
        asm!(
            "vstmxcsr [{word}] /* {zero} */",
            "test dword ptr [{word}], {flag}",
            "jz 2f",
            "xor dword ptr [{word}], {flag}",
            "vldmxcsr [{word}]",
            "2:",
            word = in(reg) &raw mut word,
            zero = inout(ymm_reg) zero,
            flag = const INEXACT,
            options(nostack),
        )
    };
    zero
}

/// Whether any result has been rounded since [`begin_watching`], up to these `sums` at least.
#[inline]
#[target_feature(enable = "avx")]
fn has_rounded<S>(sums: &S) -> bool {
    let mut word = 0_u32;
    // SAFETY: it writes only `word`.
    unsafe {
        asm!("vstmxcsr [{}] /* {} */", in(reg) &raw mut word, in(reg) sums, options(nostack))
    };
    word & INEXACT != 0
}

/// Every processor does, but an emulator such as Valgrind keeps no flags.
#[inline]
#[target_feature(enable = "avx")]
fn notices_rounding() -> bool {
    static DOES: OnceLock<bool> = OnceLock::new();
    *DOES.get_or_init(|| {
        let one = _mm256_add_ps(begin_watching(), opaque_one());
        has_rounded(&_mm256_add_ps(one, _mm256_set1_ps(f32::MIN_POSITIVE)))
    })
}

#[inline]
#[target_feature(enable = "sse")]
fn of_layer(layer: &Floats, index: usize) -> Tile {
    for line in [0, 64] {
        let ahead = size_of::<Floats>() + size_of::<Tile>() * index + line;
        _mm_prefetch::<_MM_HINT_T0>(layer.as_ptr().wrapping_add(ahead).cast());
    }
    cast(layer.as_chunks::<{ size_of::<Tile>() }>().0[index])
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
    unsafe { asm!("/* {} */", inout(ymm_reg) one, options(pure, nomem, nostack, preserves_flags)) };
    one
}

#[inline]
#[target_feature(enable = "avx2,fma,f16c")]
pub fn sum_short<T: Float>(
    inputs: &[&[u8]],
    layers: &[&Floats],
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
    layers: &[&Floats],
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
