//! The loops that a compiler cannot vectorise well by itself, written for each instruction set.
//!
//! Each works on one whole block. [`portable`] says what they compute, and the others only do it
//! faster, or borrow it.

#![allow(unsafe_code)]

/// An array whose entry `at` is worked out by the compiler. `array::from_fn` would be left to the
/// optimiser, which without LTO runs it in the innermost loop.
#[cfg(target_arch = "x86_64")]
macro_rules! table {
    ([$type:ty; $length:expr], |$at:ident| $entry:expr) => {
        const {
            let (mut table, mut $at) = ([0; $length], 0);
            while $at < $length {
                table[$at] = $entry as $type;
                $at += 1;
            }
            table
        }
    };
}

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use crate::block::ExponentRange;
use crate::block::{BLOCK, Floats, Layer, Short, Word};
use crate::cpu::{Isa, Level};
use crate::doubts::Doubts;
use crate::element::Float;

/// The most operands that [`sum`] takes.
pub const GROUP: usize = 16;

/// A block's leading bytes, at their longest.
pub type Body = [u8; 8 * BLOCK];
/// A byte for each word of a block.
pub type Bytes = [u8; BLOCK];
/// Two bits for each word of a block.
pub type Codes = [u8; BLOCK / 4];

/// The terms of a block's sums in `f32`: at least one in all.
#[derive(Clone, Copy)]
pub struct Operands<'a> {
    /// Plain elements of 16 bits, of which the first block counts.
    pub inputs: &'a [&'a [u8]],
    pub layers: &'a [&'a Floats],
}

#[cfg(target_arch = "x86_64")]
impl Operands<'_> {
    /// Reads a tile of each in order. The first `start`s the sums, and the others are added.
    #[inline(always)]
    fn fold<Tile, Sums>(
        self,
        (of_input, of_layer): (impl Fn(&[u8]) -> Tile, impl Fn(&Floats) -> Tile),
        start: impl FnOnce(Tile) -> Sums,
        mut add: impl FnMut(&mut Sums, Tile),
    ) -> Sums {
        let (first, inputs, layers) = match self.inputs {
            [input, rest @ ..] => (of_input(input), rest, self.layers),
            [] => (of_layer(self.layers[0]), self.inputs, &self.layers[1..]),
        };
        let mut sums = start(first);
        for input in inputs {
            add(&mut sums, of_input(input));
        }
        for layer in layers {
            add(&mut sums, of_layer(layer));
        }
        sums
    }
}

/// Asks for part of a later block, so that it comes from memory while this one is being summed.
#[cfg(target_arch = "x86_64")]
#[inline]
#[target_feature(enable = "sse")]
fn prefetch(bytes: &[u8], offset: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(offset).cast());
}

macro_rules! kernels {
    ($($(#[$doc:meta])* fn $name:ident $(<$t:ident: $bound:ident>)? ($($arg:ident: $type:ty),*) -> $result:ty;)*) => {$(
        $(#[$doc])*
        #[inline(always)]
        #[allow(unused_unsafe, reason = "a borrowed kernel is safe to call")]
        pub fn $name $(<$t: $bound>)? (isa: Isa, $($arg: $type),*) -> $result {
            match isa.level() {
                Level::Portable => portable::$name $(::<$t>)? ($($arg),*),
                // SAFETY: an `Isa` is proof that the processor has its instructions.
                #[cfg(target_arch = "x86_64")]
                Level::Avx2 => unsafe { avx2::$name $(::<$t>)? ($($arg),*) },
                // SAFETY: as above.
                #[cfg(target_arch = "x86_64")]
                Level::Avx512 => unsafe { avx512::$name $(::<$t>)? ($($arg),*) },
            }
        }
    )*};
}

kernels! {
    /// Adds the first blocks of plain `inputs`, of 32 bits or fewer, with no layer for errors.
    /// Returns true only if every addition, in order, is exact.
    fn sum<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> bool;
    /// Adds the inputs and then the layers. Each sum that it does not add to `doubts` is infinite or was never rounded.
    fn sum_short<T: Float>(operands: Operands<'_>, sums: &mut Short, doubts: &mut Doubts) -> ();
    /// Adds the same, and writes the sums over `divisor` as elements. Each that it does not add to
    /// `doubts` is the true quotient rounded once. `divisor` is at most [`crate::short::MAX_DIVISOR`].
    fn round_short<T: Float>(operands: Operands<'_>, divisor: u32, out: &mut [u8], doubts: &mut Doubts) -> ();
    /// Adds some of the first `words` to `sums`, all exactly, and returns how many.
    fn add_while_exact(sums: &mut Layer, words: &Layer) -> usize;
    /// For each word, how many bits come before the zeros at its end.
    fn significant_bits<W: Word>(words: &[W; BLOCK]) -> Bytes;
    /// How many of `lengths` (each at most 16) are at most `limit`.
    fn count_within(lengths: &Bytes, limit: u8) -> usize;
    /// Each word's entry in `table`, when the codes take `stride` bytes.
    fn look_up(codes: &Codes, table: [u8; 4], stride: usize) -> Bytes;
    /// Writes the leading `lengths` bytes (at most all) of each word.
    fn squeeze<W: Word>(words: &[W; BLOCK], lengths: &Bytes, body: &mut Body) -> ();
    /// Undoes [`squeeze`], widens the words, and returns how many bytes they took, unless one of
    /// them has [excess](ExponentRange::excess) bits.
    fn spread<W: Word>(body: &Body, lengths: &Bytes, window: ExponentRange, words: &mut [W; BLOCK]) -> Option<usize>;
    /// Those of `values` whose `lengths` are odd, in order, and then zeros.
    fn gather_odd(values: &Bytes, lengths: &Bytes) -> Bytes;
    /// Undoes [`gather_odd`], with zeros for the others.
    fn scatter_odd(gathered: &Bytes, lengths: &Bytes) -> Bytes;
}
