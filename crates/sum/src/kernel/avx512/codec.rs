//! The kernels that pack and unpack a layer.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::read;
use crate::block::{BLOCK, ExponentRange, Word};
use crate::kernel::{Body, Bytes, Codes};

/// A vector of `word`s.
#[inline]
#[target_feature(enable = "avx512f")]
fn splat<W: Word>(word: W) -> __m512i {
    let word: u64 = word.into();
    if W::IS_SHORT { _mm512_set1_epi32(word as i32) } else { _mm512_set1_epi64(word as i64) }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512cd,avx512vbmi")]
pub fn significant_bits<W: Word>(words: &[W; BLOCK]) -> Bytes {
    let count = |words: __m512i| match W::IS_SHORT {
        true => {
            _mm512_lzcnt_epi32(_mm512_andnot_si512(words, _mm512_sub_epi32(words, splat(1u32))))
        }
        false => {
            _mm512_lzcnt_epi64(_mm512_andnot_si512(words, _mm512_sub_epi64(words, splat(1u64))))
        }
    };
    // The counts of several vectors are pushed into the bytes of one, and then put in order.
    let size = size_of::<W>();
    let order = table!([u8; 64], |at| at * size_of::<W>() % 64 + at * size_of::<W>() / 64);
    let mut counts = [_mm512_setzero_si512(); BLOCK / 64];
    for (counts, words) in counts.iter_mut().zip(words.as_chunks::<64>().0) {
        for at in (0..size).rev() {
            let more = count(read(bytemuck::cast_slice(words), 64 * at));
            *counts = _mm512_or_si512(_mm512_slli_epi64::<8>(*counts), more);
        }
        *counts = _mm512_permutexvar_epi8(cast(order), *counts);
    }
    cast(counts)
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

/// For each vector of words, a bit for each byte that is kept. Short words fill half the masks.
#[inline]
#[target_feature(enable = "avx512bw")]
fn kept_bytes<W: Word>(lengths: &Bytes) -> [u64; BLOCK / 8] {
    let leading = table!([u8; 16], |length| ((0xff00u16 >> length) as u8) >> (8 - size_of::<W>()));
    let mut masks: [__m512i; BLOCK / 64] = cast(*lengths);
    for mask in &mut masks {
        *mask = _mm512_shuffle_epi8(cast([leading; 4]), *mask);
    }
    if W::IS_SHORT {
        let paired = |at: usize| _mm512_maddubs_epi16(masks[at], cast([[1u8, 16]; 32]));
        let packed = |at: usize| {
            let mixed = _mm512_packus_epi16(paired(at), paired(at + 1));
            _mm512_permutexvar_epi64(cast([0u64, 2, 4, 6, 1, 3, 5, 7]), mixed)
        };
        (masks[0], masks[1]) = (packed(0), packed(2));
    }
    cast(masks)
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
pub fn squeeze<W: Word>(words: &[W; BLOCK], lengths: &Bytes, body: &mut Body) {
    let vectors = bytemuck::cast_slice::<W, u8>(words).as_chunks::<64>().0;
    let (mut end, masks) = (0, kept_bytes::<W>(lengths));
    for (&vector, &kept) in vectors.iter().zip(&masks) {
        let squeezed: [u8; 64] = cast(_mm512_maskz_compress_epi8(kept, cast(vector)));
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
pub fn spread<W: Word>(
    body: &Body,
    lengths: &Bytes,
    window: ExponentRange,
    words: &mut [W; BLOCK],
) -> Option<usize> {
    let (shift, base) =
        (splat(W::truncate(window.shift::<W>() as u64)), splat::<W>(window.offset()));
    // Shifting the sign along with the rest, then clearing its copies, saves taking the word apart.
    let magnitude = !W::SIGN >> window.shift::<W>();
    let (signed, magnitude) = (splat(W::SIGN | magnitude), splat(magnitude));
    let vectors = bytemuck::cast_slice_mut::<W, u8>(words).as_chunks_mut::<64>().0;
    let (mut end, mut seen) = (0, _mm512_setzero_si512());
    for (vector, &kept) in vectors.iter_mut().zip(&kept_bytes::<W>(lengths)) {
        let narrow = expand(kept, read(body, end));
        *vector = cast(if W::IS_SHORT {
            seen = _mm512_or_si512(seen, narrow);
            let word = _mm512_and_si512(_mm512_srav_epi32(narrow, shift), signed);
            _mm512_mask_add_epi32(word, _mm512_test_epi32_mask(word, magnitude), word, base)
        } else {
            let word = _mm512_and_si512(_mm512_srav_epi64(narrow, shift), signed);
            _mm512_mask_add_epi64(word, _mm512_test_epi64_mask(word, magnitude), word, base)
        });
        end += kept.count_ones() as usize;
    }
    (_mm512_test_epi32_mask(seen, splat::<W>(window.excess())) == 0).then_some(end)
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
