//! Exact sums: the operands are added a block at a time, and the block is encoded or rounded.
//!
//! `docs/internals/partial-sums.md` gives the format of a partial, which the GPU's kernel shares.

use std::marker::PhantomData;

use smallvec::SmallVec;

use crate::block::{BLOCK, Layer};
use crate::element::Float;
use crate::expansion::Expansion;
use crate::round::{GIANT_SCALE, MAX_QUICK_DIVISOR, round};
use crate::short::{self, ShortSums, Terms};
use crate::writer::{self, Writer};
use crate::{Combined, Dtype, Isa, Malformed, Operand, Packing};
use crate::{doubts, estimate, finite, kernel, layer};

/// A finite `f64` of 2^960 or more is a *giant*. Giants are scaled down and summed apart, so that no
/// sum overflows on the way to a result that does not.
const GIANT: f64 = f64::from_bits((1023 + 960) << 52);
const GIANT_FACTOR: f64 = 1.0 / (1u128 << GIANT_SCALE) as f64;

/// With more ties in a block, its terms are probably close enough to be summed exactly.
const MOST_WIDE_DOUBTS: usize = 6;

/// Writes the partial if it fits in `out`, and returns its length either way.
pub fn combine<T: Float>(
    isa: Isa,
    packing: Packing,
    operands: &[Operand<'_>],
    elements: usize,
    out: &mut [u8],
) -> Result<Combined, Malformed> {
    // An expansion adds longer lists in groups, and so might have other layers.
    let mut reduce =
        Accumulator::<T>::new(isa, operands, elements, operands.len() <= kernel::GROUP);
    let mut writer = Writer::new(isa, packing, out);
    let (mut sums, mut long) = (Layer([0.0; BLOCK]), [(0, 0.0); doubts::MOST]);
    // How many more blocks are taken to be as wide as the last that was shorter as its terms.
    let (mut wide_blocks, mut is_finite) = (0, true);
    let are_finite = |dtype, words: &[u8]| {
        isa.run(
            #[inline(always)]
            || finite::scan(dtype, words),
        )
    };
    for start in (0..elements).step_by(BLOCK) {
        let count = BLOCK.min(elements - start);
        reduce.open_block(count)?;
        let is_written = reduce.try_short(
            count,
            #[inline(always)]
            |terms| {
                let long = terms.sum::<T>(&mut sums, &mut long)?;
                is_finite &= finite::scan(Dtype::F32, bytemuck::cast_slice(&sums.0));
                writer.short(&sums, long)
            },
        );
        if is_written {
            wide_blocks = 0;
            continue;
        }
        let has_only_terms = reduce.layered == 0 && reduce.plain.len() <= usize::from(u8::MAX);
        if has_only_terms && wide_blocks > 0 {
            wide_blocks -= 1;
            is_finite &= reduce.plain.iter().all(|it| are_finite(T::DTYPE, it));
            writer.terms(&reduce.plain);
            continue;
        }
        reduce.sum_block(count)?;
        if let Some(top) = reduce.sums.layers().first() {
            is_finite &= are_finite(Dtype::F64, bytemuck::cast_slice(&top.0));
        }
        let before = writer.length;
        writer.expansion(&reduce.sums, count)?;
        if T::FILLS_WORD {
            writer.expansion(&reduce.giants, count)?;
        }
        let is_wide = has_only_terms && reduce.sums.layers().len() > 1;
        if is_wide && writer.length - before > reduce.plain.len() * count * T::BYTES {
            (writer.length, wide_blocks) = (before, short::PERIOD - 1);
            writer.terms(&reduce.plain);
        }
    }
    reduce.end()?;
    if elements > 0 && writer.length == elements * T::BYTES {
        writer.put(&[0]);
    }
    Ok(Combined { length: writer.length, is_finite })
}

/// Fills `out` with the true sums over `divisor`, each rounded once.
pub fn finish<T: Float>(
    isa: Isa,
    divisor: u32,
    operands: &[Operand<'_>],
    out: &mut [u8],
) -> Result<(), Malformed> {
    let may_be_short = divisor <= short::MAX_DIVISOR && operands.len() <= short::MAX_OPERANDS;
    let mut reduce = Accumulator::<T>::new(isa, operands, out.len() / T::BYTES, may_be_short);
    // Whether the last block that was summed exactly needed several layers.
    let mut is_wide = false;
    for out in out.chunks_mut(BLOCK * T::BYTES) {
        let count = out.len() / T::BYTES;
        reduce.open_block(count)?;
        let is_written = reduce.try_short(
            count,
            #[inline(always)]
            |terms| terms.round::<T>(divisor, out),
        );
        if is_written {
            continue;
        }
        if !T::FILLS_WORD
            && is_wide
            && count == BLOCK
            && let Some(doubts) = reduce.try_estimate(divisor, out)
        {
            is_wide = doubts <= MOST_WIDE_DOUBTS;
            continue;
        }
        reduce.sum_block(count)?;
        is_wide = divisor <= MAX_QUICK_DIVISOR && reduce.sums.layers().len() > 1;
        isa.run(
            #[inline(always)]
            || round::<T>(reduce.sums.layers(), reduce.giants.layers(), divisor, out),
        );
    }
    reduce.end()
}

struct Accumulator<'a, T> {
    isa: Isa,
    /// What is left to read of each operand.
    raw: Vec<&'a [u8]>,
    encoded: Vec<&'a [u8]>,
    /// The open block's plain elements, and how many of the first `encoded` have layers in it.
    plain: Vec<&'a [u8]>,
    layered: usize,
    short: Option<ShortSums<'a>>,
    sums: Expansion,
    giants: Expansion,
    words: Layer,
    /// The layers of the last block that was estimated.
    decoded: Vec<Layer>,
    element: PhantomData<T>,
}

impl<'a, T: Float> Accumulator<'a, T> {
    fn new(isa: Isa, operands: &[Operand<'a>], elements: usize, may_be_short: bool) -> Self {
        let bytes = operands.iter().map(|operand| operand.bytes());
        let (raw, encoded): (_, Vec<_>) =
            bytes.partition(|bytes| bytes.len() == elements * T::BYTES);
        let (sums, giants) = Default::default();
        let short = (may_be_short && T::BYTES == 2 && elements >= BLOCK)
            .then(|| ShortSums::new(isa, encoded.len()));
        let (plain, words) = (Vec::with_capacity(operands.len()), Layer::ZERO);
        Self {
            isa,
            raw,
            encoded,
            plain,
            layered: 0,
            short,
            sums,
            giants,
            words,
            decoded: Vec::new(),
            element: PhantomData,
        }
    }

    /// Takes the next `count` elements of each raw operand, and of each partial whose block is terms.
    #[inline(always)]
    fn open_block(&mut self, count: usize) -> Result<(), Malformed> {
        let bytes = count * T::BYTES;
        self.plain.clear();
        self.plain.extend(self.raw.iter_mut().map(|it| it.split_off(..bytes).unwrap_or_default()));
        self.layered = 0;
        for at in 0..self.encoded.len() {
            if let [writer::TERMS, terms @ 1..=u8::MAX, rest @ ..] = self.encoded[at] {
                let (terms, rest) =
                    rest.split_at_checked(usize::from(*terms) * bytes).ok_or(Malformed)?;
                self.plain.extend(terms.chunks_exact(bytes));
                self.encoded[at] = rest;
            } else {
                self.encoded.swap(self.layered, at);
                self.layered += 1;
            }
        }
        Ok(())
    }

    /// Whether the open block was summed the quick way, by `sum`.
    #[inline(always)]
    fn try_short(&mut self, count: usize, sum: impl FnOnce(Terms<'_>) -> Option<()>) -> bool {
        let encoded = &mut self.encoded[..self.layered];
        match &mut self.short {
            Some(short) if T::BYTES == 2 && count == BLOCK => self.isa.run(
                #[inline(always)]
                || short.try_block(&self.plain, encoded, &mut self.words, sum),
            ),
            _ => false,
        }
    }

    /// Rounds the open block by an [`estimate`], if that works, and counts its doubts.
    fn try_estimate(&mut self, divisor: u32, out: &mut [u8]) -> Option<usize> {
        let mut rests = SmallVec::<[_; 16]>::from_slice(&self.encoded[..self.layered]);
        self.decoded.clear();
        let doubts = self.isa.run(
            #[inline(always)]
            || {
                for rest in &mut rests {
                    for depth in 0..*rest.split_off_first().filter(|&&it| it != writer::TERMS)? {
                        layer::decode(self.isa, rest, BLOCK, self.words.bits_mut()).ok()?;
                        if depth > 0 {
                            // An error of +0 would erase the sign of a -0.
                            let errors = self.words.0.iter_mut();
                            errors.for_each(|it| *it = if *it == 0.0 { -0.0 } else { *it });
                        }
                        self.decoded.push(self.words.clone());
                    }
                }
                estimate::round::<T>(&self.plain, &self.decoded, divisor, out)
            },
        )?;
        self.encoded[..self.layered].copy_from_slice(&rests);
        Some(doubts)
    }

    /// Sums the open block as an expansion.
    fn sum_block(&mut self, count: usize) -> Result<(), Malformed> {
        self.sums.clear();
        self.giants.clear();
        self.isa.run(
            #[inline(always)]
            || self.add_plain(count),
        );
        self.isa.run(
            #[inline(always)]
            || self.add_encoded(count),
        )
    }

    #[inline(always)]
    fn add_plain(&mut self, count: usize) {
        for group in self.plain.chunks(kernel::GROUP) {
            if !T::FILLS_WORD
                && count == BLOCK
                && kernel::sum::<T>(self.isa, group, &mut self.words)
            {
                self.sums.add(self.isa, 0, &mut self.words);
            } else {
                for input in group {
                    load::<T>(input, &mut self.words);
                    if T::FILLS_WORD {
                        set_giants_apart(self.isa, &mut self.words, &mut self.giants);
                    }
                    self.sums.add(self.isa, 0, &mut self.words);
                }
            }
        }
    }

    #[inline(always)]
    fn add_encoded(&mut self, count: usize) -> Result<(), Malformed> {
        for input in &mut self.encoded[..self.layered] {
            if input.first() == Some(&writer::TERMS) {
                return Err(Malformed);
            }
            let expansions = [&mut self.sums, &mut self.giants];
            for sums in expansions.into_iter().take(1 + usize::from(T::FILLS_WORD)) {
                for depth in 0..*input.split_off_first().ok_or(Malformed)? {
                    layer::decode(self.isa, input, count, self.words.bits_mut())?;
                    // Errors stay out of the top layer, where a +0 would erase the sign of a -0.
                    sums.add(self.isa, usize::from(depth > 0), &mut self.words);
                }
            }
        }
        Ok(())
    }

    fn end(&self) -> Result<(), Malformed> {
        let spent = self.encoded.iter().all(|rest| matches!(rest, [] | [0]));
        spent.then_some(()).ok_or(Malformed)
    }
}

#[inline(always)]
fn set_giants_apart(isa: Isa, words: &mut Layer, giants: &mut Expansion) {
    let is_giant = |word: f64| (word.abs() >= GIANT) & word.is_finite();
    if words.0.iter().fold(false, |any, &word| any | is_giant(word)) {
        let mut scaled = Layer::ZERO;
        for (word, scaled) in words.0.iter_mut().zip(&mut scaled.0) {
            if is_giant(*word) {
                *scaled = std::mem::take(word) * GIANT_FACTOR;
            }
        }
        giants.add(isa, 0, &mut scaled);
    }
}

/// Widens the first block of `input`, or what is left of one.
#[inline(always)]
fn load<T: Float>(input: &[u8], words: &mut Layer) {
    if input.len() < BLOCK * T::BYTES {
        *words = Layer::ZERO;
    }
    for (word, bytes) in words.0.iter_mut().zip(input.chunks_exact(T::BYTES)) {
        *word = T::load(bytes).into();
    }
}
