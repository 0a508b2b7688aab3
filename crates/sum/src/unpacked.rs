//! The forms of a layer in which words are kept as they are, so that writing or reading is a copy.
//!
//! They are the *sparse*, *short* and *long* forms of `docs/internals/partial-sums.md`.

use crate::Malformed;
use crate::block::{BLOCK, Floats, Word};

const SPARSE: u8 = 0;
const SHORT: u8 = 12;
const LONG: u8 = 13;
const ENTRY_BYTES: usize = 9;

/// A word and its place in its block.
pub type Entry = (u8, f64);

/// Entries are handled one at a time, so more than this would cost more time than their bytes save.
const MOST_ENTRIES: usize = BLOCK / 8;

/// Whether a layer that begins with this byte has one of these forms.
pub fn is_form(byte: u8) -> bool {
    matches!(byte, SPARSE | SHORT | LONG)
}

/// The length of a sparse layer of so many words.
pub fn sparse_bytes(words: usize) -> usize {
    2 + words * ENTRY_BYTES
}

/// Writes the first `elements` of `words`, whose others are +0, and returns the length. `out` must
/// have room for a long layer of a whole block.
#[inline(always)]
pub fn encode<W: Word>(words: &[W; BLOCK], elements: usize, out: &mut [u8]) -> usize {
    let is_long = |word: W| !W::IS_SHORT && u32::of(word.value()).is_none();
    if is_sparse(words, elements) {
        return encode_sparse(words, |word| !word.is_zero(), out);
    }
    let long = count(words, is_long);
    if long > MOST_ENTRIES.min(elements / 4) {
        out[0] = LONG;
        for (bytes, word) in out[1..].as_chunks_mut().0.iter_mut().zip(words) {
            *bytes = word.value().to_le_bytes();
        }
        return 1 + 8 * elements;
    }
    let end = put_short(words, elements, out);
    end + encode_sparse(if long > 0 { words } else { &[] }, is_long, &mut out[end..])
}

/// As [`encode`] for a whole block that is not sparse, some of whose short `words` stand in for
/// `long` ones.
#[inline(always)]
pub fn encode_mixed(words: &[u32; BLOCK], long: &[Entry], out: &mut [u8]) -> usize {
    let end = put_short(words, BLOCK, out);
    end + put_entries(long.iter().copied(), &mut out[end..])
}

/// Whether [`encode`] would choose the sparse form.
#[inline(always)]
pub fn is_sparse<W: Word>(words: &[W; BLOCK], elements: usize) -> bool {
    let is_few =
        |words: &[W]| count(words, |word| !word.is_zero()) <= MOST_ENTRIES.min(elements / 4);
    is_few(&words[..2 * MOST_ENTRIES]) && is_few(words)
}

#[inline(always)]
fn put_short<W: Word>(words: &[W; BLOCK], elements: usize, out: &mut [u8]) -> usize {
    out[0] = SHORT;
    for (bytes, word) in out[1..].as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_short().to_le_bytes();
    }
    1 + 4 * elements
}

#[inline(always)]
fn count<W: Word>(words: &[W], counts: impl Fn(W) -> bool) -> usize {
    let one = |word: W| W::truncate(counts(word).into());
    words.iter().fold(W::zero(), |total, &word| total.wrapping_add(&one(word))).into() as usize
}

/// Writes those of `words` that `is_kept` picks, which must fit, and returns the length.
#[inline(always)]
pub fn encode_sparse<W: Word>(words: &[W], is_kept: impl Fn(W) -> bool, out: &mut [u8]) -> usize {
    let kept = words.iter().enumerate().filter(|&(_, &word)| is_kept(word));
    put_entries(kept.map(|(index, word)| (index as u8, word.value())), out)
}

#[inline(always)]
fn put_entries(entries: impl Iterator<Item = Entry>, out: &mut [u8]) -> usize {
    let mut end = 2;
    for (index, word) in entries {
        out[end] = index;
        out[end + 1..end + ENTRY_BYTES].copy_from_slice(&word.to_le_bytes());
        end += ENTRY_BYTES;
    }
    out[..2].copy_from_slice(&[SPARSE, (end / ENTRY_BYTES) as u8]);
    end
}

/// The words of a whole block's short layer, its entries, and what follows it.
#[inline(always)]
pub fn split_short(input: &[u8]) -> Option<(&Floats, impl ExactSizeIterator<Item = Entry>, &[u8])> {
    let (words, mut rest) = input.strip_prefix(&[SHORT])?.split_first_chunk()?;
    Some((words, take_entries(&mut rest).ok()?, rest))
}

#[inline(always)]
fn take_entries<'a>(
    input: &mut &'a [u8],
) -> Result<impl ExactSizeIterator<Item = Entry> + use<'a>, Malformed> {
    let Some(&[SPARSE, count]) = input.split_off(..2) else { return Err(Malformed) };
    let entries = input.split_off(..usize::from(count) * ENTRY_BYTES).ok_or(Malformed)?;
    let read = |&[index, ref word @ ..]: &[u8; ENTRY_BYTES]| (index, f64::from_le_bytes(*word));
    Ok(entries.as_chunks().0.iter().map(read))
}

/// As [`crate::layer::decode`], for a layer that has one of these forms.
#[inline(always)]
pub fn decode<W: Word>(
    input: &mut &[u8],
    elements: usize,
    words: &mut [W; BLOCK],
) -> Result<(), Malformed> {
    decode_by(input, elements, words, |(_, word)| W::of(word))
}

/// As [`decode`], and `narrow` gives the word for each sparse entry, or refuses the layer.
#[inline(always)]
pub fn decode_by<W: Word>(
    input: &mut &[u8],
    elements: usize,
    words: &mut [W; BLOCK],
    mut narrow: impl FnMut(Entry) -> Option<W>,
) -> Result<(), Malformed> {
    let (words, others) = words.split_at_mut(elements);
    others.fill(W::zero());
    match input.first() {
        Some(&LONG) if !W::IS_SHORT => {
            let body = &input.split_off(..1 + 8 * elements).ok_or(Malformed)?[1..];
            for (word, bytes) in words.iter_mut().zip(body.as_chunks().0) {
                *word = W::truncate(u64::from_le_bytes(*bytes));
            }
            return Ok(());
        }
        Some(&SHORT) => {
            let body = &input.split_off(..1 + 4 * elements).ok_or(Malformed)?[1..];
            for (word, bytes) in words.iter_mut().zip(body.as_chunks().0) {
                *word = W::from_short(f32::from_le_bytes(*bytes));
            }
        }
        _ => words.fill(W::zero()),
    }
    for entry in take_entries(input)? {
        *words.get_mut(usize::from(entry.0)).ok_or(Malformed)? = narrow(entry).ok_or(Malformed)?;
    }
    Ok(())
}
