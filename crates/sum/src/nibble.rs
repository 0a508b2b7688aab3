//! Lets a word's length be odd in nibbles. Such a word puts its first nibble apart, so that the rest of it is whole
//! bytes, which one instruction can move.

use crate::block::{BLOCK, Word};
use crate::kernel::{self, Bytes};
use crate::{Isa, Packing};

/// Two nibbles in each byte, for as many words as a block has.
pub type Pairs = [u8; BLOCK / 2];

/// For each word, how many nibbles come before the zeros at its end; rounded up to bytes, if that is the `packing`.
#[inline(always)]
pub fn needed<W: Word>(isa: Isa, packing: Packing, words: &[W; BLOCK]) -> Bytes {
    let mut needed = kernel::significant_bits(isa, words);
    let spare = if packing == Packing::Tight { 3 } else { 7 };
    needed.iter_mut().for_each(|bits| *bits = ((*bits + spare) & !spare) / 4);
    needed
}

/// How many bytes the first nibbles of the words of odd length take.
#[inline(always)]
fn pairs_bytes(isa: Isa, lengths: &Bytes) -> usize {
    let mut are_odd = *lengths;
    are_odd.iter_mut().for_each(|it| *it &= 1);
    (BLOCK - kernel::count_within(isa, &are_odd, 0)).div_ceil(2)
}

/// Moves the first nibble of each word of odd length to `out`, and returns how many bytes they take.
#[inline(always)]
pub fn take<W: Word>(isa: Isa, words: &mut [W; BLOCK], lengths: &Bytes, out: &mut Pairs) -> usize {
    let mut firsts = [0; BLOCK];
    for ((word, first), length) in words.iter_mut().zip(&mut firsts).zip(lengths) {
        *first = (*word >> (W::BITS - 4)).into() as u8;
        *word = if length & 1 == 1 { *word << 4 } else { *word };
    }
    let (nibbles, bytes) = (kernel::gather_odd(isa, &firsts, lengths), pairs_bytes(isa, lengths));
    for ((pair, low), high) in out.iter_mut().zip(&nibbles).zip(&nibbles[bytes..][..BLOCK / 2]) {
        *pair = low | high << 4;
    }
    bytes
}

/// Each word's first nibble if its length is odd, and how many bytes of `pairs` they took.
#[inline(always)]
pub fn read(isa: Isa, pairs: &Pairs, lengths: &Bytes) -> (Bytes, usize) {
    let (mut nibbles, bytes) = ([0; BLOCK], pairs_bytes(isa, lengths));
    for (start, shift) in [(0, 0), (bytes, 4)] {
        for (nibble, pair) in nibbles[start..][..BLOCK / 2].iter_mut().zip(pairs) {
            *nibble = pair >> shift & 15;
        }
    }
    (kernel::scatter_odd(isa, &nibbles, lengths), bytes)
}

/// Undoes [`take`] for one word.
#[inline(always)]
pub fn restore<W: Word>(word: W, first: u8, length: u8) -> W {
    let rest = if length & 1 == 1 { word >> 4 } else { word };
    rest | W::truncate(first.into()) << (W::BITS - 4)
}
