//! Compresses plain floats without loss, for a slow link.
//!
//! Signs and fractions are random, but a block's exponents carry about three bits each. So the byte
//! that follows the sign is a [Rice code](crate::rice), and the others are kept as they are. That
//! takes a third off `bf16`, and a sixth off `f32`.
//!
//! `docs/internals/partial-sums.md` gives the format, and `journal/fewer-bytes.md` what it gains.

#![allow(clippy::needless_range_loop, reason = "without LTO, zipped loops are not all vectorised")]

use crate::block::BLOCK;
use crate::rice::{self, Code};
use crate::{Dtype, Isa, Malformed};

const HEADER_BYTES: usize = 5;

/// Writes `elements` to `out` and returns the length, unless they are no floats or would not fit.
pub fn compress(dtype: Dtype, elements: &[u8], out: &mut [u8]) -> Option<usize> {
    let (header, body) = out.split_at_mut_checked(HEADER_BYTES).filter(|_| dtype.is_float())?;
    header[0] = dtype.bytes() as u8;
    header[1..].copy_from_slice(&u32::try_from(elements.len()).ok()?.to_le_bytes());
    let spare_bytes = Isa::best().run(
        #[inline(always)]
        || match dtype.bytes() {
            2 => write::<2>(elements, body),
            4 => write::<4>(elements, body),
            _ => write::<8>(elements, body),
        },
    )?;
    Some(out.len() - spare_bytes)
}

/// The length of the elements that [`compress`] made into this.
pub fn expanded_bytes(compressed: &[u8]) -> Result<usize, Malformed> {
    let &[_, bytes @ ..] = compressed.first_chunk::<HEADER_BYTES>().ok_or(Malformed)?;
    let bytes = u32::from_le_bytes(bytes) as usize;
    (bytes / 2 <= compressed.len()).then_some(bytes).ok_or(Malformed)
}

/// Undoes [`compress`]. `out` must have [`expanded_bytes`].
pub fn expand(compressed: &[u8], out: &mut [u8]) -> Result<(), Malformed> {
    if expanded_bytes(compressed)? != out.len() {
        return Err(Malformed);
    }
    let body = &compressed[HEADER_BYTES..];
    Isa::best().run(
        #[inline(always)]
        || match compressed[0] {
            2 => read::<2>(body, out),
            4 => read::<4>(body, out),
            8 => read::<8>(body, out),
            _ => Err(Malformed),
        },
    )
}

/// Returns how much of `out` is left.
#[inline(always)]
fn write<const WIDTH: usize>(elements: &[u8], mut out: &mut [u8]) -> Option<usize> {
    let blocks = elements.as_chunks::<WIDTH>().0.as_chunks::<BLOCK>().0;
    for block in blocks {
        let (mut exponents, mut base) = ([0; BLOCK], u8::MAX);
        for at in 0..BLOCK {
            exponents[at] = block[at][WIDTH - 1] << 1 | block[at][WIDTH - 2] >> 7;
            base = base.min(exponents[at].wrapping_sub(1));
        }
        // This puts zero next to the least of the others.
        exponents.iter_mut().for_each(|it| *it = it.saturating_sub(base));
        let code = Code::fit(&exponents);
        let (first, mut room) = out.split_off_mut(..1 + code.bytes())?.split_first_mut()?;
        *first = base;
        code.write(&exponents, &mut room);
        for byte in 0..WIDTH - 1 {
            let mut plane = [0; BLOCK];
            for at in 0..BLOCK {
                plane[at] = match byte == WIDTH - 2 {
                    true => block[at][WIDTH - 1] & 0x80 | block[at][byte] & 0x7f,
                    false => block[at][byte],
                };
            }
            *out.split_off_mut(..BLOCK)?.first_chunk_mut()? = plane;
        }
    }
    let tail = &elements[size_of_val(blocks)..];
    out.split_off_mut(..tail.len())?.copy_from_slice(tail);
    Some(out.len())
}

#[inline(always)]
fn read<const WIDTH: usize>(mut input: &[u8], out: &mut [u8]) -> Result<(), Malformed> {
    let (blocks, tail) = out.split_at_mut(out.len() / (BLOCK * WIDTH) * (BLOCK * WIDTH));
    for block in blocks.as_chunks_mut::<WIDTH>().0.as_chunks_mut::<BLOCK>().0 {
        let base = *input.split_off_first().ok_or(Malformed)?;
        let exponents = rice::read(&mut input)?;
        let planes = input.split_off(..BLOCK * (WIDTH - 1)).ok_or(Malformed)?;
        let planes = &planes.as_chunks::<BLOCK>().0[..WIDTH - 1];
        for at in 0..BLOCK {
            let exponent = if exponents[at] == 0 { 0 } else { exponents[at].wrapping_add(base) };
            for byte in 0..WIDTH - 2 {
                block[at][byte] = planes[byte][at];
            }
            block[at][WIDTH - 2] = exponent << 7 | planes[WIDTH - 2][at] & 0x7f;
            block[at][WIDTH - 1] = planes[WIDTH - 2][at] & 0x80 | exponent >> 1;
        }
    }
    (input.len() == tail.len()).then(|| tail.copy_from_slice(input)).ok_or(Malformed)
}
