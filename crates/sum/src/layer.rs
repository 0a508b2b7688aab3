//! Compresses one layer of an exact sum, without loss. Exponents are coded against a frame of
//! reference, and lengths are kept apart from data as in Stream VByte (Lemire, Kurz and Rupp, 2018).
//!
//! A sum of a few floats needs more bits than one of them, but far fewer than an `f64` has, and how
//! many differs from element to element. So each word's exponent is narrowed to the range that its
//! block uses, and the zero nibbles at the end of its mantissa are left out. The block names the four
//! lengths that suit it best, and each word takes the shortest that holds it. Lengths are odd
//! only if the writer chose [`Packing::Tight`].
//!
//! This is the *packed* form of `docs/internals/partial-sums.md`. The others are in [`unpacked`].

use crate::block::ExponentRange;
use crate::block::{BLOCK, Layer, Word};
use crate::kernel::{self, Body, Bytes, Codes};
use crate::nibble::{self, Pairs};
use crate::{Isa, Malformed, Packing, unpacked};

/// The room that [`encode`] needs.
pub const MAX_BYTES: usize =
    HEADER_BYTES + size_of::<Codes>() + size_of::<Pairs>() + size_of::<Body>();

const HEADER_BYTES: usize = 5;

/// Any longer word is kept whole, so that four bits can name every length.
const LONGEST_SHORT_NIBBLES: u8 = 14;
const WORD_NIBBLES: u8 = 16;

/// Four lengths, ascending, and the nibbles that the first `elements` words take with them.
#[inline(always)]
fn choose_lengths(isa: Isa, packing: Packing, needed: &Bytes, elements: usize) -> ([u8; 4], usize) {
    // Each length that some word needs, and how many do.
    let (mut classes, mut count) = ([(0, 0); WORD_NIBBLES as usize + 1], 0);
    let mut shorter = BLOCK - elements;
    let step = if packing == Packing::Tight { 1 } else { 2 };
    let least = needed.iter().fold(WORD_NIBBLES, |least, &it| least.min(it));
    for length in (least..WORD_NIBBLES + 1).step_by(step) {
        let length = if length > LONGEST_SHORT_NIBBLES { WORD_NIBBLES } else { length };
        let within = kernel::count_within(isa, needed, length);
        classes[count] = (length, within - shorter);
        count += usize::from(within > shorter);
        shorter = within;
        if within == BLOCK {
            break;
        }
    }
    while count > 4 {
        let waste = |&at: &usize| classes[at].1 * usize::from(classes[at + 1].0 - classes[at].0);
        let cheapest = (0..count - 1).min_by_key(waste).unwrap_or(0);
        classes[cheapest + 1].1 += classes[cheapest].1;
        classes.copy_within(cheapest + 1.., cheapest);
        count -= 1;
    }
    let nibbles = classes[..count].iter().map(|&(length, words)| usize::from(length) * words).sum();
    let of = |code: usize| classes[code.min(count - 1)].0;
    ([of(0), of(1), of(2), of(3)], nibbles)
}

/// The length of each of the first `elements` words, and zero for the others.
#[inline(always)]
fn lengths_of(isa: Isa, codes: &Codes, table: [u8; 4], elements: usize) -> Bytes {
    let mut lengths = kernel::look_up(isa, codes, table, elements.div_ceil(4));
    if elements < BLOCK {
        lengths[elements..].fill(0);
    }
    lengths
}

/// Writes the first `elements` of `words`, whose others are +0, and returns the length. `window` is
/// the range around them.
#[inline(always)]
pub fn encode<W: Word>(
    isa: Isa,
    packing: Packing,
    words: &[W; BLOCK],
    window: ExponentRange,
    elements: usize,
    out: &mut [u8; MAX_BYTES],
) -> usize {
    let mut narrow = Layer([W::zero(); BLOCK]);
    for (narrow, &word) in narrow.0.iter_mut().zip(words) {
        *narrow = window.narrow(word);
    }
    let needed = nibble::needed(isa, packing, &narrow.0);
    let (table, body_nibbles) = choose_lengths(isa, packing, &needed, elements);
    let stride = elements.div_ceil(4);
    let packed_bytes = HEADER_BYTES + stride + body_nibbles.div_ceil(2);
    let present = BLOCK - kernel::count_within(isa, &needed, 0);
    if unpacked::sparse_bytes(present) < packed_bytes {
        return unpacked::encode_sparse(words, |word| !word.is_zero(), out);
    }

    let mut codes = [0; BLOCK / 4];
    for quarter in 0..4 {
        for (code, &length) in codes.iter_mut().zip(&needed[quarter * stride..][..BLOCK / 4]) {
            let beyond = |at: usize| u8::from(length > table[at]);
            *code |= (beyond(0) + beyond(1) + beyond(2)) << (2 * quarter);
        }
    }
    let [base_low, base_high] = window.base.to_le_bytes();
    let names = |at: usize| table[at].min(15) | table[at + 1].min(15) << 4;
    let header = [window.bits, base_low, base_high, names(0), names(2)];
    out[..HEADER_BYTES].copy_from_slice(&header);
    out[HEADER_BYTES..][..BLOCK / 4].copy_from_slice(&codes);
    let lengths = lengths_of(isa, &codes, table, elements);
    let mut end = HEADER_BYTES + stride;
    if let Some(pairs) = out[end..].first_chunk_mut().filter(|_| has_odd(table)) {
        end += nibble::take(isa, &mut narrow.0, &lengths, pairs);
    }
    if let Some(body) = out[end..].first_chunk_mut() {
        kernel::squeeze(isa, &narrow.0, &whole_bytes(&lengths), body);
    }
    packed_bytes
}

#[inline(always)]
fn has_odd(table: [u8; 4]) -> bool {
    u32::from_ne_bytes(table) & 0x0101_0101 != 0
}

#[inline(always)]
fn whole_bytes(lengths: &Bytes) -> Bytes {
    let mut bytes = *lengths;
    bytes.iter_mut().for_each(|it| *it /= 2);
    bytes
}

/// Takes one layer of `elements` words from the front of `input`. The other words become +0.
/// Short words also refuse a sound layer that might not fit them.
#[inline(always)]
pub fn decode<W: Word>(
    isa: Isa,
    input: &mut &[u8],
    elements: usize,
    words: &mut [W; BLOCK],
) -> Result<(), Malformed> {
    if input.first().is_some_and(|&it| unpacked::is_form(it)) {
        return unpacked::decode(input, elements, words);
    }
    // Vectors read past the layer's end, so near the end of the input they are given a copy.
    let mut padded;
    let bytes: &[u8; MAX_BYTES] = match input.first_chunk() {
        Some(bytes) => bytes,
        None => {
            padded = [0; MAX_BYTES];
            padded[..input.len()].copy_from_slice(input);
            &padded
        }
    };
    let &[bits, base_low, base_high, short, long, ref rest @ ..] = bytes;
    let window = ExponentRange { base: u16::from_le_bytes([base_low, base_high]), bits };
    let length = |name| if name > LONGEST_SHORT_NIBBLES { WORD_NIBBLES } else { name };
    let table = [length(short & 15), length(short >> 4), length(long & 15), length(long >> 4)];
    let fits_short = || window.is_short() && table.iter().all(|&it| it <= WORD_NIBBLES / 2);
    if bits > 11 || W::IS_SHORT && !fits_short() {
        return Err(Malformed);
    }
    let stride = elements.div_ceil(4);
    let lengths = lengths_of(isa, rest.first_chunk().ok_or(Malformed)?, table, elements);
    let pairs = rest[stride..].first_chunk().filter(|_| has_odd(table));
    let (bytes, mut taken) = (whole_bytes(&lengths), stride);
    if let Some(pairs) = pairs {
        let (firsts, pairs_bytes) = nibble::read(isa, pairs, &lengths);
        let body = rest[taken + pairs_bytes..].first_chunk().ok_or(Malformed)?;
        let whole = ExponentRange::whole::<W>();
        taken += pairs_bytes + kernel::spread(isa, body, &bytes, whole, words).ok_or(Malformed)?;
        let mut seen = W::zero();
        for ((word, &first), &length) in words.iter_mut().zip(&firsts).zip(&lengths) {
            let narrow = nibble::restore(*word, first, length);
            (*word, seen) = (window.widen(narrow), seen | narrow);
        }
        (seen & window.excess()).is_zero().then_some(()).ok_or(Malformed)?;
    } else {
        let body = rest[taken..].first_chunk().ok_or(Malformed)?;
        taken += kernel::spread(isa, body, &bytes, window, words).ok_or(Malformed)?;
    }
    input.split_off(..HEADER_BYTES + taken).map(drop).ok_or(Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A word whose exponent takes `exponent_bits` and whose mantissa ends after `mantissa_bits`, or else zero.
    fn word(random: &mut fastrand::Rng, exponent_bits: u32, mantissa_bits: u32) -> f64 {
        let Some(unused) = 52u32.checked_sub(mantissa_bits) else { return 0.0 };
        let mantissa = ((random.u64(..) | 1) << unused) & ((1 << 52) - 1);
        let exponent = random.u64(1..1 << exponent_bits);
        f64::from_bits(u64::from(random.bool()) << 63 | exponent << 52 | mantissa)
    }

    /// Every instruction set must write the same bytes, and read back the same words whatever follows them.
    fn assert_survives(words: &Layer, elements: usize) {
        for packing in [Packing::Quick, Packing::Tight] {
            assert_survives_as(packing, words, elements);
        }
    }

    fn assert_survives_as(packing: Packing, words: &Layer, elements: usize) {
        let window = ExponentRange::around(words.bits()).unwrap();
        let mut written = Isa::available().map(|isa| {
            let mut out = [0xa5; MAX_BYTES];
            let length = encode(isa, packing, words.bits(), window, elements, &mut out);
            out[..length].to_vec()
        });
        let bytes = written.next().unwrap();
        assert!(written.all(|other| other == bytes));
        for isa in Isa::available() {
            for following in [0, MAX_BYTES] {
                let input = [bytes.clone(), vec![0xff; following]].concat();
                let (mut rest, mut read) = (&input[..], Layer([f64::NAN; BLOCK]));
                decode(isa, &mut rest, elements, read.bits_mut()).unwrap();
                assert_eq!(rest.len(), following);
                assert_eq!(read.0.map(f64::to_bits), words.0.map(f64::to_bits));
            }
        }
    }

    #[test]
    fn every_pair_of_lengths_survives_with_every_width_of_exponent() {
        let mut random = fastrand::Rng::with_seed(1);
        for exponent_bits in 1..=11 {
            for pair in (0..=53).flat_map(|a| (a..=53).map(move |b| [a, b])) {
                let words = [(); BLOCK].map(|()| {
                    let mantissa_bits = pair[random.usize(..2)];
                    word(&mut random, exponent_bits, mantissa_bits)
                });
                assert_survives(&Layer(words), BLOCK);
            }
        }
    }

    #[test]
    fn every_count_of_words_survives_with_every_range_of_lengths() {
        let mut random = fastrand::Rng::with_seed(2);
        for (elements, least) in (1..=BLOCK).flat_map(|it| (0..=53).map(move |least| (it, least))) {
            let (most, exponent_bits) = (random.u32(least..=53), random.u32(1..=11));
            let mut words = Layer::ZERO;
            for slot in &mut words.0[..elements] {
                let mantissa_bits = random.u32(least..=most);
                *slot = word(&mut random, exponent_bits, mantissa_bits);
            }
            assert_survives(&words, elements);
        }
    }
}
