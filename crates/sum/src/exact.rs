//! Exact sums: the operands are added a block at a time, and the block is encoded or rounded.
//!
//! `docs/partial-sums.md` gives the format of a partial, which the GPU's kernel shares.

use std::marker::PhantomData;

use crate::block::{BLOCK, ExponentRange, Layer, Short, Word};
use crate::element::Float;
use crate::expansion::Expansion;
use crate::round::GIANT_SCALE;
use crate::round::round;
use crate::short::{self, ShortSums};
use crate::{Isa, Malformed, Operand, Packing, kernel, layer, unpacked};

/// A finite `f64` of 2^960 or more is a *giant*. Giants are scaled down and summed apart, so that no
/// sum overflows on the way to a result that does not.
const GIANT: f64 = f64::from_bits((1023 + 960) << 52);
const GIANT_FACTOR: f64 = 1.0 / (1u128 << GIANT_SCALE) as f64;

/// Writes the partial if it fits in `out`, and returns its length either way.
pub fn combine<T: Float>(
    isa: Isa,
    packing: Packing,
    operands: &[Operand<'_>],
    elements: usize,
    out: &mut [u8],
) -> Result<usize, Malformed> {
    // An expansion adds longer lists in groups, and so might have other layers.
    let mut reduce =
        Accumulator::<T>::new(isa, operands, elements, operands.len() <= kernel::GROUP);
    let mut writer = CountingWriter { out, length: 0, packing };
    let mut sums = Layer([0.0; BLOCK]);
    for start in (0..elements).step_by(BLOCK) {
        let count = BLOCK.min(elements - start);
        let is_written = reduce.try_short(
            count,
            #[inline(always)]
            |plain, layers| {
                kernel::sum_short::<T>(isa, plain, layers, &mut sums)
                    && writer.layer::<u32>(isa, &[1], bytemuck::cast_ref(&sums.0), BLOCK)
            },
        );
        if is_written {
            continue;
        }
        reduce.next_block(count)?;
        writer.expansion(isa, &reduce.sums, count)?;
        if T::FILLS_WORD {
            writer.expansion(isa, &reduce.giants, count)?;
        }
    }
    reduce.end()?;
    if elements > 0 && writer.length == elements * T::BYTES {
        writer.put(&[0]);
    }
    Ok(writer.length)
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
    for out in out.chunks_mut(BLOCK * T::BYTES) {
        let is_written = reduce.try_short(
            out.len() / T::BYTES,
            #[inline(always)]
            |plain, layers| kernel::round_short::<T>(isa, plain, layers, divisor, out),
        );
        if is_written {
            continue;
        }
        reduce.next_block(out.len() / T::BYTES)?;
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
    plain: Vec<&'a [u8]>,
    encoded: Vec<&'a [u8]>,
    short: Option<ShortSums<'a>>,
    sums: Expansion,
    giants: Expansion,
    words: Layer,
    element: PhantomData<T>,
}

impl<'a, T: Float> Accumulator<'a, T> {
    fn new(isa: Isa, operands: &[Operand<'a>], elements: usize, may_be_short: bool) -> Self {
        let bytes = operands.iter().map(|operand| operand.bytes());
        let (plain, encoded): (_, Vec<_>) =
            bytes.partition(|bytes| bytes.len() == elements * T::BYTES);
        let (sums, giants) = Default::default();
        let short = (may_be_short && T::BYTES == 2 && elements >= BLOCK)
            .then(|| ShortSums::new(isa, encoded.len()));
        Self { isa, plain, encoded, short, sums, giants, words: Layer::ZERO, element: PhantomData }
    }

    /// Whether the next `count` elements were summed the quick way, by `sum`.
    #[inline(always)]
    fn try_short(&mut self, count: usize, sum: impl FnOnce(&[&[u8]], &[Short]) -> bool) -> bool {
        match &mut self.short {
            Some(short) if T::BYTES == 2 && count == BLOCK => self.isa.run(
                #[inline(always)]
                || short.try_block::<T>(&mut self.plain, &mut self.encoded, &mut self.words, sum),
            ),
            _ => false,
        }
    }

    /// Sums the next `count` elements of every operand.
    fn next_block(&mut self, count: usize) -> Result<(), Malformed> {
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
        for group in self.plain.chunks_mut(kernel::GROUP) {
            if !T::FILLS_WORD
                && count == BLOCK
                && kernel::sum::<T>(self.isa, group, &mut self.words)
            {
                self.sums.add(self.isa, 0, &mut self.words);
            } else {
                for input in &*group {
                    load::<T>(input, &mut self.words);
                    if T::FILLS_WORD {
                        set_giants_apart(self.isa, &mut self.words, &mut self.giants);
                    }
                    self.sums.add(self.isa, 0, &mut self.words);
                }
            }
            for input in group {
                *input = &input[count * T::BYTES..];
            }
        }
    }

    #[inline(always)]
    fn add_encoded(&mut self, count: usize) -> Result<(), Malformed> {
        for input in &mut self.encoded {
            let expansions = [&mut self.sums, &mut self.giants];
            for sums in expansions.into_iter().take(1 + usize::from(T::FILLS_WORD)) {
                for depth in 0..*input.split_off_first().ok_or(Malformed)? {
                    layer::decode(self.isa, input, count, self.words.bits_mut())?;
                    // Errors stay out of the top layer, where a +0 would erase the sign of a -0.
                    sums.add(self.isa, usize::from(depth > 0), &mut self.words);
                }
            }
        }
        (!self.sums.layers().is_empty()).then_some(()).ok_or(Malformed)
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

/// Counts every byte, and keeps those that fit.
struct CountingWriter<'a> {
    out: &'a mut [u8],
    length: usize,
    packing: Packing,
}

impl CountingWriter<'_> {
    fn put(&mut self, bytes: &[u8]) {
        if let Some(room) = self.out.get_mut(self.length..self.length + bytes.len()) {
            room.copy_from_slice(bytes);
        }
        self.length += bytes.len();
    }

    fn expansion(&mut self, isa: Isa, sums: &Expansion, count: usize) -> Result<(), Malformed> {
        self.put(&[u8::try_from(sums.layers().len()).map_err(|_| Malformed)?]);
        let written = sums.layers().iter().all(|words| self.layer(isa, &[], words.bits(), count));
        written.then_some(()).ok_or(Malformed)
    }

    /// Writes `prefix` and a layer, unless the words are to be packed and have no [`ExponentRange`].
    #[inline(always)]
    fn layer<W: Word>(
        &mut self,
        isa: Isa,
        prefix: &[u8],
        words: &[W; BLOCK],
        count: usize,
    ) -> bool {
        let packing = self.packing;
        let window = isa.run(
            #[inline(always)]
            || if packing == Packing::Plain { None } else { ExponentRange::around(words) },
        );
        if packing != Packing::Plain && window.is_none() {
            return false;
        }
        self.put(prefix);
        let encode = |room: &mut _| {
            isa.run(
                #[inline(always)]
                || match window {
                    Some(window) => layer::encode(isa, packing, words, window, count, room),
                    None => unpacked::encode(words, count, room),
                },
            )
        };
        match self.out.get_mut(self.length..).and_then(<[u8]>::first_chunk_mut) {
            Some(room) => self.length += encode(room),
            None => {
                let mut room = [0; layer::MAX_BYTES];
                let length = encode(&mut room);
                self.put(&room[..length]);
            }
        }
        true
    }
}
