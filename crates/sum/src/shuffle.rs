//! Moving the leading bytes of words together and apart, which no compiler vectorises by itself.
//!
//! AVX-512 has an instruction for each direction. Elsewhere whole words are stored and loaded at
//! overlapping places, one at a time.

#![allow(unsafe_code)]

use crate::cpu::{Isa, Level};
use crate::expansion::BLOCK;

/// Room for a block's bytes at their longest.
pub const BODY_BYTES: usize = 8 * BLOCK;

/// For each word, a bit for each of its bytes that is not zero.
#[inline(always)]
pub fn occupancy(isa: Isa, words: &[u64; BLOCK]) -> [u8; BLOCK] {
    match isa.level() {
        // SAFETY: an `Isa` is proof that the processor has its instructions.
        #[cfg(target_arch = "x86_64")]
        Level::Avx512 => unsafe { x86::occupancy_avx512(words) },
        // SAFETY: as above.
        #[cfg(target_arch = "x86_64")]
        Level::Avx2 => unsafe { x86::occupancy_avx2(words) },
        Level::Portable => words.map(|word| {
            const LOW: u64 = 0x7f7f_7f7f_7f7f_7f7f;
            let top_bits = (((word & LOW) + LOW) | word) & !LOW;
            // The product gathers the eight top bits in its top byte.
            (top_bits.wrapping_mul(0x0002_0408_1020_4081) >> 56) as u8
        }),
    }
}

/// Writes the leading `lengths` bytes (at most 8) of each word, and returns how many that makes.
#[inline(always)]
pub fn squeeze(
    isa: Isa,
    words: &[u64; BLOCK],
    lengths: &[u8; BLOCK],
    body: &mut [u8; BODY_BYTES],
) -> usize {
    #[cfg(target_arch = "x86_64")]
    if isa.level() == Level::Avx512 {
        // SAFETY: an `Isa` is proof that the processor has its instructions.
        return unsafe { x86::squeeze(words, lengths, body) };
    }
    let mut end = 0;
    for (word, &length) in words.iter().zip(lengths) {
        let kept = word.wrapping_shr(64 - 8 * u32::from(length));
        body[end..end + 8].copy_from_slice(&kept.to_le_bytes());
        end += usize::from(length);
    }
    end
}

/// Undoes [`squeeze`].
#[inline(always)]
pub fn spread(
    isa: Isa,
    body: &[u8; BODY_BYTES],
    lengths: &[u8; BLOCK],
    words: &mut [u64; BLOCK],
) -> usize {
    #[cfg(target_arch = "x86_64")]
    if isa.level() == Level::Avx512 {
        // SAFETY: an `Isa` is proof that the processor has its instructions.
        return unsafe { x86::spread(body, lengths, words) };
    }
    let mut end = 0;
    for (word, &length) in words.iter_mut().zip(lengths) {
        *word = body[end..]
            .first_chunk()
            .map_or(0, |&bytes| u64::from_le_bytes(bytes));
        end += usize::from(length);
    }
    for (word, &length) in words.iter_mut().zip(lengths) {
        *word = word.unbounded_shl(64 - 8 * u32::from(length));
    }
    end
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use bytemuck::{cast, pod_read_unaligned};

    use super::{BLOCK, BODY_BYTES};

    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn occupancy_avx2(words: &[u64; BLOCK]) -> [u8; BLOCK] {
        let mut masks = [0; BLOCK / 4];
        for (mask, &four) in masks.iter_mut().zip(words.as_chunks::<4>().0) {
            *mask = !_mm256_movemask_epi8(_mm256_cmpeq_epi8(cast(four), _mm256_setzero_si256()));
        }
        cast(masks)
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    pub fn occupancy_avx512(words: &[u64; BLOCK]) -> [u8; BLOCK] {
        let mut masks = [0; BLOCK / 8];
        for (mask, &eight) in masks.iter_mut().zip(words.as_chunks::<8>().0) {
            *mask = _mm512_test_epi8_mask(cast(eight), cast(eight));
        }
        cast(masks)
    }

    /// For each eight words, a bit for each byte that is kept.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn kept_bytes(lengths: &[u8; BLOCK]) -> [u64; BLOCK / 8] {
        const LEADING: [u8; 16] = [
            0, 0x80, 0xc0, 0xe0, 0xf0, 0xf8, 0xfc, 0xfe, 0xff, 0, 0, 0, 0, 0, 0, 0,
        ];
        let mut masks: [__m512i; BLOCK / 64] = cast(*lengths);
        for mask in &mut masks {
            *mask = _mm512_shuffle_epi8(cast([LEADING; 4]), *mask);
        }
        // Masks load from memory for free, but would crowd the shuffle port coming from registers.
        std::hint::black_box(cast(masks))
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn squeeze(
        words: &[u64; BLOCK],
        lengths: &[u8; BLOCK],
        body: &mut [u8; BODY_BYTES],
    ) -> usize {
        let mut end = 0;
        for (&eight, &kept) in words.as_chunks::<8>().0.iter().zip(&kept_bytes(lengths)) {
            let squeezed: [u8; 64] = cast(_mm512_maskz_compress_epi8(kept, cast(eight)));
            body[end..end + 64].copy_from_slice(&squeezed);
            end += kept.count_ones() as usize;
        }
        end
    }

    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn spread(
        body: &[u8; BODY_BYTES],
        lengths: &[u8; BLOCK],
        words: &mut [u64; BLOCK],
    ) -> usize {
        let mut end = 0;
        for (eight, &kept) in words
            .as_chunks_mut::<8>()
            .0
            .iter_mut()
            .zip(&kept_bytes(lengths))
        {
            *eight = cast(_mm512_maskz_expand_epi8(
                kept,
                pod_read_unaligned(&body[end..end + 64]),
            ));
            end += kept.count_ones() as usize;
        }
        end
    }
}
