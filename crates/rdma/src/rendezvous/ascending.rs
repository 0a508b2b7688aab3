//! A copy for memory that a GPU polls. Under NCCL's protocols LL and LL128 it uses a line as soon as
//! the line's last word is a flag, and `memcpy` may store in any order.

#![allow(unsafe_code)]

use std::sync::atomic::Ordering::Release;
use std::sync::atomic::{AtomicU8, AtomicU64};

/// Like `copy_from_slice`, but a byte becomes visible only with or after all that lie before it.
pub fn copy_ascending(target: &mut [u8], source: &[u8]) {
    assert_eq!(target.len(), source.len());
    // SAFETY: any bytes are a valid `AtomicU64`.
    let (head, words, tail) = unsafe { target.align_to_mut::<AtomicU64>() };
    let (for_head, rest) = source.split_at(head.len());
    let (for_words, for_tail) = rest.split_at(size_of_val(words));
    copy_bytes(head, for_head);
    for (word, bytes) in words.iter().zip(for_words.as_chunks().0) {
        word.store(u64::from_ne_bytes(*bytes), Release);
    }
    copy_bytes(tail, for_tail);
}

fn copy_bytes(target: &mut [u8], source: &[u8]) {
    for (place, &byte) in target.iter_mut().zip(source) {
        // SAFETY: the reference is valid and exclusive, and an `AtomicU8` has a byte's layout.
        unsafe { AtomicU8::from_ptr(place) }.store(byte, Release);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_alignment_and_length_is_copied_whole() {
        let source = Vec::from_iter(1..=40);
        for (start, length) in (0..8).flat_map(|start| (0..=40).map(move |it| (start, it))) {
            let (mut target, mut expected) = ([0; 48], [0; 48]);
            copy_ascending(&mut target[start..start + length], &source[..length]);
            expected[start..start + length].copy_from_slice(&source[..length]);
            assert_eq!(target, expected);
        }
    }
}
