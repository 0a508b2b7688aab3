//! One layer of an exact sum, as bytes.
//!
//! A sum of a few floats needs more bits than one of them, but far fewer than an `f64` has, and how
//! many differs from element to element. So each word's exponent is narrowed to the range that its
//! block uses, and the zero bytes at the end of its mantissa are left out.
//!
//! ```text
//! packed:  exponent bits (1..=11): u8 | least exponent - 1: u16 | four lengths: 4 x u4
//!          | which length each word has: elements x u2 | the words' leading bytes
//! sparse:  0: u8 | count: u8 | count x (index: u8, word: f64)
//! ```

use crate::Malformed;
use crate::expansion::{BLOCK, Layer};

/// The most that [`encode`] writes, with room to store whole vectors at the end.
pub const MAX_BYTES: usize = HEADER_BYTES + BLOCK / 4 + 8 * BLOCK + 64;

const HEADER_BYTES: usize = 5;
const SPARSE: u8 = 0;
const ENTRY_BYTES: usize = 9;
const SIGN: u64 = 1 << 63;

/// The range of exponents in a block.
#[derive(Clone, Copy)]
struct Window {
    /// Taken from every exponent but that of zero.
    base: u16,
    /// The width of what is left.
    bits: u8,
}

impl Window {
    #[inline(always)]
    fn around(words: &Layer) -> Self {
        let (mut below_least, mut most) = (u64::MAX, 0);
        for word in &words.0 {
            // Zero wraps round, and so does not count as the least.
            below_least = below_least.min(word.abs().to_bits().wrapping_sub(1));
            most = most.max(word.abs().to_bits());
        }
        let base = (below_least.wrapping_add(1) >> 52).saturating_sub(1);
        let bits = ((most >> 52) - base).max(1).ilog2() + 1;
        Self {
            base: base as u16,
            bits: bits as u8,
        }
    }

    #[inline(always)]
    fn narrow(self, word: f64) -> u64 {
        let magnitude = word
            .abs()
            .to_bits()
            .saturating_sub(u64::from(self.base) << 52);
        word.to_bits() & SIGN | magnitude << (11 - self.bits)
    }

    #[inline(always)]
    fn widen(self, narrow: u64) -> f64 {
        let magnitude = (narrow & !SIGN) >> (11 - self.bits);
        let base = if magnitude == 0 {
            0
        } else {
            u64::from(self.base) << 52
        };
        f64::from_bits(narrow & SIGN | magnitude.wrapping_add(base))
    }
}

/// Writes the first `elements` of `words`, whose others are zero, and returns the length.
#[inline(always)]
pub fn encode(words: &Layer, elements: usize, out: &mut [u8; MAX_BYTES]) -> usize {
    let window = Window::around(words);
    let mut narrow = [0; BLOCK];
    let mut needs = [0; BLOCK];
    for index in 0..BLOCK {
        narrow[index] = window.narrow(words.0[index]);
        needs[index] = 8 - (narrow[index].trailing_zeros() / 8) as u8;
    }
    let present = needs.iter().filter(|&&need| need > 0).count();
    let stride = elements.div_ceil(4);
    if present * (ENTRY_BYTES - 3) < stride + 3 {
        return encode_sparse(words, out);
    }
    let lengths = choose_lengths(&needs[..elements]);
    out[0] = window.bits;
    out[1..3].copy_from_slice(&window.base.to_le_bytes());
    out[3..5].copy_from_slice(&[lengths[0] | lengths[1] << 4, lengths[2] | lengths[3] << 4]);
    out[HEADER_BYTES..][..stride].fill(0);
    let mut end = HEADER_BYTES + stride;
    for index in 0..elements {
        let code = lengths[..3]
            .iter()
            .filter(|&&length| needs[index] > length)
            .count();
        out[HEADER_BYTES + index / 4] |= (code as u8) << (index % 4 * 2);
        let kept = narrow[index].unbounded_shr(64 - 8 * u32::from(lengths[code]));
        out[end..end + 8].copy_from_slice(&kept.to_le_bytes());
        end += usize::from(lengths[code]);
    }
    end
}

fn choose_lengths(needs: &[u8]) -> [u8; 4] {
    let most = needs.iter().copied().max().unwrap_or(0);
    [3, 2, 1, 0].map(|less| most.saturating_sub(less))
}

fn encode_sparse(words: &Layer, out: &mut [u8; MAX_BYTES]) -> usize {
    let mut end = 2;
    for (index, word) in words
        .0
        .iter()
        .enumerate()
        .filter(|(_, word)| word.to_bits() != 0)
    {
        out[end] = index as u8;
        out[end + 1..end + ENTRY_BYTES].copy_from_slice(&word.to_le_bytes());
        end += ENTRY_BYTES;
    }
    out[..2].copy_from_slice(&[SPARSE, (end / ENTRY_BYTES) as u8]);
    end
}

/// Takes one layer of `elements` words from the front of `input`. The other words become zero.
#[inline(always)]
pub fn decode(input: &mut &[u8], elements: usize, words: &mut Layer) -> Result<(), Malformed> {
    let &bits = input.split_off_first().ok_or(Malformed)?;
    words.0.fill(0.0);
    if bits == SPARSE {
        let count = usize::from(*input.split_off_first().ok_or(Malformed)?);
        let entries = input.split_off(..count * ENTRY_BYTES).ok_or(Malformed)?;
        for &[index, ref word @ ..] in entries.as_chunks::<ENTRY_BYTES>().0 {
            let slot = words.0[..elements].get_mut(usize::from(index));
            *slot.ok_or(Malformed)? = f64::from_le_bytes(*word);
        }
        return Ok(());
    }
    let header = input.split_off(..HEADER_BYTES - 1).ok_or(Malformed)?;
    let window = Window {
        base: u16::from_le_bytes([header[0], header[1]]),
        bits,
    };
    let lengths = [
        header[2] & 15,
        header[2] >> 4,
        header[3] & 15,
        header[3] >> 4,
    ];
    if bits > 11 || lengths.iter().any(|&length| length > 8) {
        return Err(Malformed);
    }
    let codes = input.split_off(..elements.div_ceil(4)).ok_or(Malformed)?;
    for (index, word) in words.0[..elements].iter_mut().enumerate() {
        let length = usize::from(lengths[usize::from(codes[index / 4] >> (index % 4 * 2) & 3)]);
        let mut bytes = [0; 8];
        bytes[8 - length..].copy_from_slice(input.split_off(..length).ok_or(Malformed)?);
        *word = window.widen(u64::from_le_bytes(bytes));
    }
    Ok(())
}
