//! Rice codes for the exponents of a block.
//!
//! Those numbers gather round a centre, and each step away from it is about half as likely. A Rice
//! code comes within a third of a bit of their entropy, and needs no table. Its low bits and its
//! unary parts are kept apart, so that neither loop waits for the previous number.
//!
//! `docs/internals/partial-sums.md` gives the format.

#![allow(clippy::needless_range_loop, reason = "without LTO, zipped loops are not all vectorised")]

use crate::Malformed;
use crate::block::BLOCK;
use crate::kernel::Bytes;

const HEADER_BYTES: usize = 2;
const PLANE_BYTES: usize = BLOCK / 8;
const MOST_LOW_BITS: u8 = 7;
/// More than the unary parts of a fitted code take. Its first candidate has under two zeros and
/// a one for each number, and a better one has at most one low bit less.
const MOST_UNARY_BITS: usize = 4 * BLOCK + 8;
const EVERY_BYTE: u64 = u64::from_ne_bytes([1; 8]);

/// For each byte, the places of its ones, a byte for each.
const PLACES: [u64; 256] = {
    let (mut table, mut byte) = ([0; 256], 0);
    while byte < 256 {
        let mut place = 8;
        while place > 0 {
            place -= 1;
            if byte >> place & 1 == 1 {
                table[byte] = table[byte] << 8 | place;
            }
        }
        byte += 1;
    }
    table
};

/// The parameters that suit some numbers.
#[derive(Clone, Copy)]
pub struct Code {
    centre: u8,
    low_bits: u8,
    bits: usize,
}

impl Code {
    /// The shortest of the few that lie near the mean of `numbers`.
    #[inline(always)]
    pub fn fit(numbers: &Bytes) -> Self {
        let mean = (total(numbers, |it| it) / BLOCK) as u8;
        let spread = total(numbers, |it| fold(it, mean)) / BLOCK;
        let likely = (spread.max(1).ilog2() as u8).clamp(1, MOST_LOW_BITS);
        let mut best = Self { centre: 0, low_bits: 0, bits: usize::MAX };
        for (above, low_bits) in
            [(0, likely), (1, likely - 1), (1, likely), (2, likely - 1), (2, likely)]
        {
            let centre = mean.wrapping_add(above);
            let unary = total(numbers, |it| fold(it, centre) >> low_bits);
            let bits = unary + BLOCK * usize::from(low_bits + 1);
            if bits < best.bits {
                best = Self { centre, low_bits, bits };
            }
        }
        best
    }

    /// How much [`write`](Self::write) writes.
    pub fn bytes(self) -> usize {
        HEADER_BYTES + self.bits.div_ceil(8)
    }

    /// Fills the front of `out` with the `numbers` that it was fitted to, and moves past them.
    #[inline(always)]
    pub fn write(self, numbers: &Bytes, out: &mut &mut [u8]) {
        let (code, rest) = std::mem::take(out).split_at_mut(self.bytes());
        *out = rest;
        let (header, code) = code.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&[self.centre, self.low_bits]);
        let (planes, unary) = code.split_at_mut(PLANE_BYTES * usize::from(self.low_bits));
        let mut folded = *numbers;
        folded.iter_mut().for_each(|it| *it = fold(*it, self.centre));
        for plane in planes.as_chunks_mut::<PLANE_BYTES>().0 {
            let mut bits = [0; PLANE_BYTES];
            for place in 0..8 {
                for at in 0..PLANE_BYTES {
                    bits[at] |= (folded[place * PLANE_BYTES + at] & 1) << place;
                }
            }
            folded.iter_mut().for_each(|it| *it >>= 1);
            *plane = bits;
        }
        // A byte for each bit at first, since to set a bit would wait for the last one that was set.
        let (mut flags, mut next) = ([0; MOST_UNARY_BITS], 0);
        for &zeros in &folded {
            flags[next + usize::from(zeros)] = 1;
            next += usize::from(zeros) + 1;
        }
        for (byte, &eight) in unary.iter_mut().zip(flags.as_chunks().0) {
            *byte = (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
        }
    }
}

/// Takes a block's numbers from the front of `input`.
#[inline(always)]
pub fn read(input: &mut &[u8]) -> Result<Bytes, Malformed> {
    let Some(&[centre, low_bits @ 0..=MOST_LOW_BITS]) = input.split_off(..HEADER_BYTES) else {
        return Err(Malformed);
    };
    let planes = input.split_off(..PLANE_BYTES * usize::from(low_bits)).ok_or(Malformed)?;
    // Where each one is, modulo 256, after the place that comes before the first.
    let (mut places, mut ones, mut taken) = ([u8::MAX; 1 + BLOCK + 8], 0, 0);
    while ones < BLOCK {
        let byte = *input.get(taken).ok_or(Malformed)?;
        let found = PLACES[usize::from(byte)] | (u64::from((8 * taken) as u8) * EVERY_BYTE);
        *places[1 + ones..].first_chunk_mut().ok_or(Malformed)? = found.to_le_bytes();
        (ones, taken) = (ones + byte.count_ones() as usize, taken + 1);
    }
    *input = &input[taken..];
    let mut numbers = [0; BLOCK];
    for at in 0..BLOCK {
        numbers[at] = places[at + 1].wrapping_sub(places[at]).wrapping_sub(1);
    }
    for plane in planes.as_chunks::<PLANE_BYTES>().0.iter().rev() {
        for place in 0..8 {
            for at in 0..PLANE_BYTES {
                let number = &mut numbers[place * PLANE_BYTES + at];
                *number = *number << 1 | plane[at] >> place & 1;
            }
        }
    }
    numbers.iter_mut().for_each(|it| *it = unfold(*it, centre));
    Ok(numbers)
}

/// Numbers the centre 0, the one below it 1, the one above it 2, and so on.
#[inline(always)]
fn fold(number: u8, centre: u8) -> u8 {
    let step = number.wrapping_sub(centre) as i8;
    (step << 1 ^ step >> 7) as u8
}

#[inline(always)]
fn unfold(folded: u8, centre: u8) -> u8 {
    (folded >> 1 ^ (folded & 1).wrapping_neg()).wrapping_add(centre)
}

/// The sum of what `each` makes of the `numbers`.
#[inline(always)]
fn total(numbers: &Bytes, each: impl Fn(u8) -> u8) -> usize {
    let mut total = 0;
    for &number in numbers {
        total += u16::from(each(number));
    }
    total.into()
}

#[test]
fn numbers_of_any_centre_and_spread_survive_whatever_follows_them() {
    let mut random = fastrand::Rng::with_seed(1);
    for (centre, spread) in (0..=u8::MAX).flat_map(|it| (0..=8).map(move |spread| (it, spread))) {
        let outliers = random.u8(..8);
        let numbers = [(); BLOCK].map(|()| match random.u8(..) < outliers {
            true => random.u8(..),
            false => centre.wrapping_add(random.u16(..1 << spread) as u8),
        });
        let code = Code::fit(&numbers);
        let mut bytes = vec![0xff; code.bytes() + 3];
        code.write(&numbers, &mut &mut bytes[..]);
        let mut rest = &bytes[..];
        assert_eq!((read(&mut rest), rest.len()), (Ok(numbers), 3));
        assert_eq!(read(&mut &bytes[..code.bytes() - 1]), Err(Malformed));
    }
}
