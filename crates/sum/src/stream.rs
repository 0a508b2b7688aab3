//! Copying to memory that will not be read again soon.

#![allow(unsafe_code)]

/// Copies `from` to the start of `to` without bringing `to` into the cache.
///
/// An ordinary store first reads the line that it is about to overwrite, and later evicts something
/// useful to hold it. `memcpy` avoids that only when one call is large, and cannot know that a
/// piece is part of something that is.
pub fn copy_past_cache(to: &mut [u8], from: &[u8]) {
    let to = &mut to[..from.len()];
    #[cfg(not(target_arch = "x86_64"))]
    to.copy_from_slice(from);
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{
            __m128i, _MM_HINT_T1, _mm_loadu_si128, _mm_prefetch, _mm_sfence, _mm_stream_si128,
        };

        let head = to.as_ptr().align_offset(64).min(to.len());
        to[..head].copy_from_slice(&from[..head]);
        let (lines, tail) = to[head..].as_chunks_mut::<64>();
        let (sources, rest) = from[head..].as_chunks::<64>();
        tail.copy_from_slice(rest);
        // SAFETY: each line and each source is four vectors long, and the lines are aligned. The
        // fence orders the stores before anything else can touch them.
        unsafe {
            for (line, source) in lines.iter_mut().zip(sources) {
                let (line, source) =
                    (line.as_mut_ptr().cast::<__m128i>(), source.as_ptr().cast::<__m128i>());
                // The hardware's own prefetching stops at the end of each page.
                _mm_prefetch::<_MM_HINT_T1>(source.wrapping_byte_add(4096).cast());
                for part in 0..4 {
                    _mm_stream_si128(line.add(part), _mm_loadu_si128(source.add(part)));
                }
            }
            _mm_sfence();
        }
    }
}

#[test]
fn copies_at_every_length_and_alignment() {
    let from: Vec<u8> = (1..=255).collect();
    for start in 0..64 {
        for length in 0..from.len() {
            let mut to = vec![0; 320];
            copy_past_cache(&mut to[start..], &from[..length]);
            assert_eq!(
                to,
                [&vec![0; start], &from[..length], &vec![0; 320 - start - length]].concat()
            );
        }
    }
}
