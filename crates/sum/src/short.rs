//! The quick way to sum a block of 16-bit floats: in `f32`, which has twice the lanes of an `f64`
//! and is wide enough for nearly every sum.
//!
//! A kernel finds two numbers that each true sum lies between. If they are equal the sum is exact,
//! and is encoded to the bytes that an expansion would give. If they round alike, that is the
//! result. A few other elements are summed again, one at a time, in `f64`. A block that has many is
//! left untouched, for the caller to sum as an expansion.

use smallvec::SmallVec;

use crate::block::{BLOCK, Floats, Layer, Short};
use crate::doubts::{self, Doubts};
use crate::element::Float;
use crate::expansion::{counts, two_sum};
use crate::round::round_one;
use crate::unpacked::{self, Entry};
use crate::{Isa, kernel, layer};

/// The divisors for which rounding twice does no harm. Any halfway point between two 16-bit floats,
/// times such a divisor, is an `f32`. So a bound is either exactly that or too far from it for its
/// rounded quotient to land on the halfway point.
pub const MAX_DIVISOR: u32 = 1 << 12;

/// With more operands, their decoded layers would not stay in the nearest caches.
pub const MAX_OPERANDS: usize = 64;

/// While the losses are this far ahead of the gains, only one block in [`PERIOD`] is tried.
const PATIENCE: usize = 4;
pub const PERIOD: usize = 16;

/// One whole block's operands.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    isa: Isa,
    operands: kernel::Operands<'a>,
}

impl Terms<'_> {
    /// Fills `sums`, and returns the words that are too long for it. It fails if one is too long for
    /// an `f64`.
    #[inline(always)]
    pub fn sum<'a, T: Float>(
        self,
        sums: &mut Short,
        long: &'a mut [Entry; doubts::MOST],
    ) -> Option<&'a [Entry]> {
        let (mut doubts, mut count) = (Doubts::default(), 0);
        kernel::sum_short::<T>(self.isa, self.operands, sums, &mut doubts);
        for &at in doubts.places(&mut [0; _])? {
            let word = add_exactly(self.of::<T>(at))?;
            sums.0[usize::from(at)] = word as f32;
            long[count] = (at, word);
            count += usize::from(f64::from(word as f32) != word);
        }
        Some(&long[..count])
    }

    /// Writes the true sums over `divisor`, each rounded once.
    #[inline(always)]
    pub fn round<T: Float>(self, divisor: u32, out: &mut [u8]) -> Option<()> {
        let mut doubts = Doubts::default();
        kernel::round_short::<T>(self.isa, self.operands, divisor, out, &mut doubts);
        for &at in doubts.places(&mut [0; _])? {
            let out = &mut out[usize::from(at) * T::BYTES..][..T::BYTES];
            round_one::<T>(self.of::<T>(at), divisor, out);
        }
        Some(())
    }

    /// One element's terms.
    #[inline(always)]
    fn of<T: Float>(self, at: u8) -> impl Iterator<Item = f64> + Clone {
        let at = usize::from(at);
        let plain = self.operands.inputs.iter().map(move |it| T::load_short(&it[at * T::BYTES..]));
        let words =
            self.operands.layers.iter().map(move |it| f32::from_le_bytes(it.as_chunks().0[at]));
        plain.chain(words).map(f64::from)
    }
}

/// The sum, unless a finite addition was rounded.
#[inline(always)]
fn add_exactly(terms: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, is_rounded) = terms.fold((-0.0, false), |(sum, was_rounded), term| {
        let (sum, error) = two_sum(sum, term);
        (sum, was_rounded | counts(error))
    });
    (!is_rounded).then_some(sum)
}

pub struct ShortSums<'a> {
    isa: Isa,
    /// Room for the partials' words, two layers for each.
    decoded: Vec<Short>,
    /// The layers of the present block that need no decoding, and are read where they lie.
    bare: Vec<&'a Floats>,
    /// What those lack of their long entries, and whether the last block had any.
    remainders: Short,
    has_remainders: bool,
    /// What is left of each partial after the block that was tried last.
    rests: Vec<&'a [u8]>,
    /// Blocks on which trying lost time, less later ones on which it gained.
    losses: usize,
    blocks: usize,
}

impl<'a> ShortSums<'a> {
    pub fn new(isa: Isa, partials: usize) -> Self {
        let decoded = vec![Layer([0.0; BLOCK]); 2 * partials];
        Self {
            isa,
            decoded,
            bare: Vec::with_capacity(partials),
            remainders: Layer([-0.0; BLOCK]),
            has_remainders: false,
            rests: vec![&[]; partials],
            losses: 0,
            blocks: 0,
        }
    }

    /// Gives `sum` the next whole block. If `sum` succeeds, moves the `encoded` operands past the
    /// block and returns true.
    #[inline(always)]
    pub fn try_block(
        &mut self,
        plain: &[&[u8]],
        encoded: &mut [&'a [u8]],
        scratch: &mut Layer,
        sum: impl FnOnce(Terms<'_>) -> Option<()>,
    ) -> bool {
        self.blocks += 1;
        if self.losses > PATIENCE && !self.blocks.is_multiple_of(PERIOD) {
            return false;
        }
        let losses = self.losses.min(PATIENCE + 1);
        self.losses = losses + 1;
        let Some((decoded, splits)) = self.decode(encoded, scratch) else { return false };
        let mut layers = SmallVec::<[&Floats; 16]>::new();
        self.bare.iter().for_each(|it| layers.push(it));
        self.decoded[..decoded].iter().for_each(|it| layers.push(bytemuck::cast_ref(&it.0)));
        if self.has_remainders {
            layers.push(bytemuck::cast_ref(&self.remainders.0));
        }
        if sum(Terms {
            isa: self.isa,
            operands: kernel::Operands { inputs: plain, layers: &layers },
        })
        .is_none()
        {
            return false;
        }
        // Splitting most of the operands costs more than the rest saves.
        if 2 * splits <= plain.len() + encoded.len() {
            self.losses = losses.saturating_sub(1);
        }
        for (input, rest) in encoded.iter_mut().zip(&self.rests) {
            *input = rest;
        }
        true
    }

    /// Reads each partial's block, if that is one sound layer. Counts the layers decoded, and
    /// the partials that had to be read as long words and split.
    #[inline(always)]
    fn decode(&mut self, encoded: &[&'a [u8]], scratch: &mut Layer) -> Option<(usize, usize)> {
        let (mut layers, mut splits) = (0, 0);
        self.bare.clear();
        if std::mem::take(&mut self.has_remainders) {
            self.remainders.0 = [-0.0; BLOCK];
        }
        for (input, rest) in encoded.iter().zip(&mut self.rests) {
            let input = input.strip_prefix(&[1])?;
            if let Some((words, entries, after)) = unpacked::split_short(input) {
                self.has_remainders |= entries.len() > 0;
                add_remainders(words, entries, &mut self.remainders)?;
                self.bare.push(words);
                *rest = after;
                continue;
            }
            let [first, second] = self.decoded[layers..].first_chunk_mut()?;
            *rest = input;
            if let Some(made) = decode_short(self.isa, rest, first, second) {
                layers += made;
            } else {
                *rest = input;
                layer::decode(self.isa, rest, BLOCK, scratch.bits_mut()).ok()?;
                split_all(scratch, first, second).then_some(())?;
                (layers, splits) = (layers + 2, splits + 1);
            }
        }
        Some((layers, splits))
    }
}

/// Adds what `words` lack of the `entries` that replace them. It fails unless those ascend, and
/// each difference and each sum is exact.
#[inline(always)]
fn add_remainders(
    words: &Floats,
    entries: impl Iterator<Item = Entry>,
    remainders: &mut Short,
) -> Option<()> {
    let (mut are_exact, mut next) = (true, 0);
    for (at, word) in entries {
        let at = usize::from(at);
        let (lack, error) = two_sum(word, -f64::from(f32::from_le_bytes(words.as_chunks().0[at])));
        let lost;
        (remainders.0[at], lost) = two_sum(remainders.0[at], lack as f32);
        are_exact &= (error == 0.0) & (lost == 0.0) & (f64::from(lack as f32) == lack);
        // An entry that is zero has a sign, which no addition need keep.
        are_exact &= (at >= std::mem::replace(&mut next, at + 1)) & (word != 0.0);
    }
    are_exact.then_some(())
}

/// Reads a layer of short words. If it has a few long entries, those spill into `second`. Returns
/// how many of the two it has filled.
#[inline(always)]
fn decode_short(
    isa: Isa,
    input: &mut &[u8],
    first: &mut Short,
    second: &mut Short,
) -> Option<usize> {
    let (first, mut layers) = (bytemuck::cast_mut(&mut first.0), 1);
    if !unpacked::is_form(*input.first()?) {
        return layer::decode::<u32>(isa, input, BLOCK, first).is_ok().then_some(1);
    }
    let narrow = |(at, word): Entry| {
        let (upper, lower, is_exact) = split(word);
        if layers == 1 && lower != 0.0 {
            (second.0, layers) = ([-0.0; BLOCK], 2);
        }
        second.0[usize::from(at)] = lower;
        is_exact.then_some(upper.to_bits())
    };
    unpacked::decode_by(input, BLOCK, first, narrow).ok()?;
    Some(layers)
}

/// Splits each word, and returns whether all were exact.
#[inline(always)]
fn split_all(words: &Layer, first: &mut Short, second: &mut Short) -> bool {
    let mut are_exact = true;
    for ((&word, first), second) in words.0.iter().zip(&mut first.0).zip(&mut second.0) {
        let is_exact;
        (*first, *second, is_exact) = split(word);
        are_exact &= is_exact;
    }
    are_exact
}

/// Two short words, and whether their sum is exactly `word`.
#[inline(always)]
fn split(word: f64) -> (f32, f32, bool) {
    let excess = f64::from(word as f32) - word;
    // No excess gives -0, which leaves the sign of a zero as it is.
    let lower = -(excess as f32);
    (word as f32, lower, excess + f64::from(lower) == 0.0)
}
