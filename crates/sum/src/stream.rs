//! Copies with non-temporal stores and software prefetching.
//!
//! `memcpy` chooses its method by the length of one call, and cannot know that a piece is part of
//! something large.

/// Copies `from` to the start of `to`, which will not be read again soon.
///
/// An ordinary store first reads the line that it is about to overwrite, and later evicts something
/// useful to hold it. These do neither.
///
/// # Panics
/// If `to` is the shorter.
pub fn copy_past_cache(to: &mut [u8], from: &[u8]) {
    copy(crate::Isa::best(), StoreMode::PastCache, &mut to[..from.len()], from);
}

/// Copies `from`, which is not likely to be in the cache, to the start of `to`, which is about to be read.
///
/// # Panics
/// If `to` is the shorter.
pub fn copy_into_cache(to: &mut [u8], from: &[u8]) {
    copy(crate::Isa::best(), StoreMode::IntoCache, &mut to[..from.len()], from);
}

#[derive(Clone, Copy)]
enum StoreMode {
    PastCache,
    IntoCache,
}

#[cfg(target_arch = "x86_64")]
use x86::copy;

#[cfg(not(target_arch = "x86_64"))]
fn copy(_: crate::Isa, _: StoreMode, to: &mut [u8], from: &[u8]) {
    to.copy_from_slice(from);
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod x86 {
    use std::arch::asm;
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::StoreMode;
    use crate::cpu::{Isa, Level};

    const LINE_BYTES: usize = 64;
    type Line = [u8; LINE_BYTES];

    /// How far ahead to read. The hardware's own prefetching stops at the end of each page.
    const READ_AHEAD_BYTES: usize = 4096;
    /// How far ahead to claim the lines that will be written, which another core may have read last.
    const CLAIM_AHEAD_LINES: usize = 16;

    pub fn copy(isa: Isa, store: StoreMode, to: &mut [u8], from: &[u8]) {
        let is_wide = isa.level() == Level::Avx512;
        let by_lines: unsafe fn(&mut [Line], &[Line]) = match store {
            StoreMode::PastCache if is_wide => stream_wide,
            StoreMode::PastCache => stream,
            StoreMode::IntoCache if is_wide && from.len() > READ_AHEAD_BYTES => store_wide,
            StoreMode::IntoCache if isa.level() == Level::Avx2 && from.len() > READ_AHEAD_BYTES => {
                store_narrow
            }
            StoreMode::IntoCache => return to.copy_from_slice(from),
        };
        let head = to.as_ptr().align_offset(LINE_BYTES).min(to.len());
        to[..head].copy_from_slice(&from[..head]);
        let (lines, tail) = to[head..].as_chunks_mut();
        let (sources, rest) = from[head..].as_chunks();
        // SAFETY: the lines are aligned, and an `Isa` is proof that the processor has its instructions.
        unsafe { by_lines(lines, sources) };
        tail.copy_from_slice(rest);
    }

    #[inline]
    #[target_feature(enable = "sse")]
    fn read(source: &Line) -> Line {
        _mm_prefetch::<_MM_HINT_T1>(source.as_ptr().wrapping_add(READ_AHEAD_BYTES).cast());
        *source
    }

    /// # Safety
    /// `lines` must be aligned to their size.
    #[target_feature(enable = "sse2")]
    unsafe fn stream(lines: &mut [Line], sources: &[Line]) {
        for (line, source) in lines.iter_mut().zip(sources) {
            let quarters: [__m128i; 4] = cast(read(source));
            for (to, quarter) in line.as_chunks_mut::<16>().0.iter_mut().zip(quarters) {
                // SAFETY: it is aligned, and the fence below comes before any other access to it.
                unsafe { _mm_stream_si128(to.as_mut_ptr().cast(), quarter) };
            }
        }
        _mm_sfence();
    }

    /// # Safety
    /// As for [`stream`].
    #[target_feature(enable = "avx512f")]
    unsafe fn stream_wide(lines: &mut [Line], sources: &[Line]) {
        for (line, source) in lines.iter_mut().zip(sources) {
            // SAFETY: it is aligned, and the fence below comes before any other access to it.
            unsafe { _mm512_stream_si512(line.as_mut_ptr().cast(), cast(read(source))) };
        }
        _mm_sfence();
    }

    #[target_feature(enable = "avx512f")]
    fn store_wide(lines: &mut [Line], sources: &[Line]) {
        store_lines(lines, sources);
    }

    #[target_feature(enable = "avx2")]
    fn store_narrow(lines: &mut [Line], sources: &[Line]) {
        store_lines(lines, sources);
    }

    #[inline]
    #[target_feature(enable = "sse")]
    fn store_lines(lines: &mut [Line], sources: &[Line]) {
        for (at, source) in sources.iter().enumerate() {
            if let Some(later) = lines.get(at + CLAIM_AHEAD_LINES) {
                // SAFETY: it is only a hint, which every processor with AVX2 accepts.
                unsafe { asm!("prefetchw [{}]", in(reg) later, options(nostack, preserves_flags)) };
            }
            lines[at] = read(source);
        }
    }
}

#[test]
fn copies_at_every_length_and_alignment() {
    let from: Vec<u8> = (1..=251).cycle().take(4300).collect();
    for isa in crate::Isa::available() {
        for store in [StoreMode::PastCache, StoreMode::IntoCache] {
            for (start, length) in (0..64).flat_map(|start| {
                (0..200).chain(4090..from.len()).map(move |length| (start, length))
            }) {
                let mut to = vec![0; start + length + 64];
                copy(isa, store, &mut to[start..][..length], &from[..length]);
                assert!(to == [&vec![0; start], &from[..length], &[0; 64]].concat());
            }
        }
    }
}
