//! The kernels in AVX-512, which has two things that they need and nothing else offers.
//!
//! An addition can name its own rounding. A sum that comes out the same when always rounded up as
//! when always rounded down was never rounded, so checking costs one more addition and not five. The
//! one rounded up is kept, since it signs a zero as rounding to nearest does.
//!
//! And one instruction moves any bytes of a vector together, or apart.

use std::arch::x86_64::*;

use bytemuck::{Pod, cast, pod_read_unaligned};

use super::{Body, Bytes, Codes};
use crate::Dtype;
use crate::block::{BLOCK, Layer};
use crate::block::{ExponentRange, SIGN};
use crate::element::Float;

const UP: i32 = _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC;
const DOWN: i32 = _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC;

/// Elements at a time: enough to keep the adders busy.
const TILE: usize = 32;
type Tile = [__m512d; TILE / 8];

#[inline(always)]
fn read<V: Pod>(bytes: &[u8], offset: usize) -> V {
    pod_read_unaligned(&bytes[offset..offset + size_of::<V>()])
}

/// Asks for part of the next block, so that it comes from memory while this one is being encoded.
#[inline]
#[target_feature(enable = "sse")]
fn prefetch(bytes: &[u8], offset: usize) {
    _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(offset).cast());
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
    let mut unfinished = if T::DTYPE == Dtype::Bf16 { sum_bf16(inputs, sums) } else { !0 };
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
                down[at] = _mm512_add_round_pd::<DOWN>(down[at], words);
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

/// Adds in `f32`, which has twice the lanes, needs no conversion, and is wide enough for nearly every
/// element. Returns a bit for each tile where it was not.
#[inline]
#[target_feature(enable = "avx512bw,avx512dq")]
fn sum_bf16(inputs: &[&[u8]], sums: &mut Layer) -> u8 {
    const INTERLEAVED: [[u32; 16]; 2] = [
        [0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23],
        [8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31],
    ];
    let mut inexact = 0;
    for (index, tile) in tiles(sums).iter_mut().enumerate() {
        let mut up = [_mm512_set1_ps(-0.0); 2];
        let mut down = up;
        for input in inputs {
            prefetch(input, 2 * (BLOCK + TILE * index));
            let pairs = read(input, 2 * TILE * index);
            let even = _mm512_slli_epi32::<16>(pairs);
            let odd = _mm512_and_si512(pairs, _mm512_set1_epi32(!0xffff));
            for (at, values) in [even, odd].into_iter().enumerate() {
                up[at] = _mm512_add_round_ps::<UP>(up[at], cast(values));
                down[at] = _mm512_add_round_ps::<DOWN>(down[at], cast(values));
            }
        }
        let equal = _mm512_mask_cmpeq_ps_mask(_mm512_cmpeq_ps_mask(up[0], down[0]), up[1], down[1]);
        inexact |= u8::from(equal != !0) << index;
        for (half, order) in INTERLEAVED.into_iter().enumerate() {
            let [low, high] = cast(_mm512_permutex2var_ps(up[0], cast(order), up[1]));
            tile[2 * half] = _mm512_cvtps_pd(low);
            tile[2 * half + 1] = _mm512_cvtps_pd(high);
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
            down[at] = _mm512_add_round_pd::<DOWN>(down[at], words[at]);
        }
        if !same(up, down) {
            return index * TILE;
        }
        *sums = up;
    }
    BLOCK
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn occupancy(words: &[u64; BLOCK], mask: u8) -> Bytes {
    let mut masks = [0; BLOCK / 8];
    for (bits, &eight) in masks.iter_mut().zip(words.as_chunks::<8>().0) {
        *bits = _mm512_test_epi8_mask(cast(eight), cast([mask; 64]));
    }
    cast(masks)
}

#[inline]
#[target_feature(enable = "avx512bw,popcnt")]
pub fn count_within(lengths: &Bytes, limit: u8) -> usize {
    let mut count = 0;
    for &vector in lengths.as_chunks::<64>().0 {
        count += _mm512_cmple_epu8_mask(cast(vector), cast([limit; 64])).count_ones();
    }
    count as usize
}

#[inline]
#[target_feature(enable = "avx512bw")]
pub fn look_up(codes: &Codes, table: [u8; 4], stride: usize) -> Bytes {
    let mut codes = cast(*codes);
    let mut entries = [0; BLOCK];
    for quarter in 0..4 {
        let found =
            _mm512_shuffle_epi8(cast([table; 16]), _mm512_and_si512(codes, cast([3u8; 64])));
        entries[quarter * stride..][..64].copy_from_slice(&cast::<_, [u8; 64]>(found));
        codes = _mm512_srli_epi16::<2>(codes);
    }
    entries
}

/// For each eight words, a bit for each byte that is kept.
#[inline]
#[target_feature(enable = "avx512bw")]
fn kept_bytes(lengths: &Bytes) -> [u64; BLOCK / 8] {
    const LEADING: [u8; 16] =
        [0, 0x80, 0xc0, 0xe0, 0xf0, 0xf8, 0xfc, 0xfe, 0xff, 0, 0, 0, 0, 0, 0, 0];
    let mut masks: [__m512i; BLOCK / 64] = cast(*lengths);
    for mask in &mut masks {
        *mask = _mm512_shuffle_epi8(cast([LEADING; 4]), *mask);
    }
    cast(masks)
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub fn squeeze(words: &[u64; BLOCK], lengths: &Bytes, body: &mut Body) {
    let mut end = 0;
    for (&eight, &kept) in words.as_chunks::<8>().0.iter().zip(&kept_bytes(lengths)) {
        let squeezed: [u8; 64] = cast(_mm512_maskz_compress_epi8(kept, cast(eight)));
        body[end..end + 64].copy_from_slice(&squeezed);
        end += kept.count_ones() as usize;
    }
}

/// `_mm512_maskz_expand_epi8`, in place. On AMD's processors that instruction waits for its destination's old value,
/// which would chain each eight words to the last.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2")]
fn expand(kept: u64, mut bytes: __m512i) -> __m512i {
    // SAFETY: it touches only these registers, and the caller has the features.
    unsafe {
        std::arch::asm!("vpexpandb {0} {{{1}}} {{z}}, {0}", inout(zmm_reg) bytes, in(kreg) kept, options(pure, nomem, nostack));
    }
    bytes
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub fn spread(body: &Body, lengths: &Bytes, window: ExponentRange, words: &mut Layer) -> usize {
    let (shift, base) = (cast([u64::from(window.shift()); 8]), cast([window.offset(); 8]));
    // Shifting the sign along with the rest, then clearing its copies, saves taking the word apart.
    let magnitude = !SIGN >> window.shift();
    let mut end = 0;
    for (eight, &kept) in tiles(words).as_flattened_mut().iter_mut().zip(&kept_bytes(lengths)) {
        let shifted = _mm512_srav_epi64(expand(kept, read(body, end)), shift);
        let nonzero = _mm512_test_epi64_mask(shifted, cast([magnitude; 8]));
        let word = _mm512_and_si512(shifted, cast([SIGN | magnitude; 8]));
        *eight = cast(_mm512_mask_add_epi64(word, nonzero, word, base));
        end += kept.count_ones() as usize;
    }
    end
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub fn gather_odd(values: &Bytes, lengths: &Bytes) -> Bytes {
    let (mut gathered, mut count) = ([0; BLOCK], 0);
    for start in (0..BLOCK).step_by(64) {
        let odd = _mm512_test_epi8_mask(read(lengths, start), cast([1u8; 64]));
        let some: [u8; 64] = cast(_mm512_maskz_compress_epi8(odd, read(values, start)));
        gathered[count..count + 64].copy_from_slice(&some);
        count += odd.count_ones() as usize;
    }
    gathered
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub fn scatter_odd(gathered: &Bytes, lengths: &Bytes) -> Bytes {
    let (mut values, mut count) = ([_mm512_setzero_si512(); BLOCK / 64], 0);
    for (at, some) in values.iter_mut().enumerate() {
        let odd = _mm512_test_epi8_mask(read(lengths, 64 * at), cast([1u8; 64]));
        *some = _mm512_maskz_expand_epi8(odd, read(gathered, count));
        count += odd.count_ones() as usize;
    }
    cast(values)
}
