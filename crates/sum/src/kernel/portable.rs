//! The kernels in plain Rust.

use num_traits::{Bounded, One, Saturating, WrappingSub, Zero};

use super::{Body, Bytes, Codes, Operands};
use crate::block::ExponentRange;
use crate::block::{BLOCK, Layer, Short, Word};
use crate::doubts::Doubts;
use crate::element::Float;
use crate::expansion::two_sum;

/// If the largest and the smallest of an element's terms are close enough, then every sum of them
/// fits an `f64`. Finding those two, at native width, is far cheaper than checking each addition.
#[inline(always)]
pub fn sum<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> bool {
    let mut below_least = [T::Bits::max_value(); BLOCK];
    let mut most = [T::Bits::zero(); BLOCK];
    sums.0.fill(-0.0);
    for input in inputs {
        let elements = input[..BLOCK * T::BYTES].chunks_exact(T::BYTES);
        for ((below_least, most), bytes) in
            below_least.iter_mut().zip(&mut most).zip(elements.clone())
        {
            // Zero wraps round, and so does not count as the least.
            *below_least = T::magnitude(bytes).wrapping_sub(&One::one()).min(*below_least);
            *most = T::magnitude(bytes).max(*most);
        }
        for (sum, bytes) in sums.0.iter_mut().zip(elements) {
            *sum += T::load(bytes).into();
        }
    }
    let spans = most.iter().zip(&below_least).map(|(most, &below)| most.saturating_sub(below));
    let carries = inputs.len().next_power_of_two().ilog2();
    let binades = u64::from(52 - T::FRACTION_BITS - carries);
    spans.fold(T::Bits::zero(), Ord::max).into() <= binades << T::FRACTION_BITS
}

/// Sums that are rounded to nearest, and the total size of each one's errors, which is NaN if the
/// sum is not finite.
struct Estimates {
    sums: Short,
    slacks: Short,
}

impl Estimates {
    const ZERO: Self = Self { sums: Layer([0.0; BLOCK]), slacks: Layer([0.0; BLOCK]) };

    #[inline(always)]
    fn are_exact(&self) -> bool {
        self.slacks.0.iter().fold(0, |any, slack| any | slack.to_bits()) == 0
    }

    /// The rest of [`sum_short`].
    #[inline(always)]
    fn keep(&self, sums: &mut Short, doubts: &mut Doubts) {
        sums.0 = self.sums.0;
        if !self.are_exact() {
            doubts.add_each(|at| self.slacks.0[at] != 0.0);
        }
    }

    /// The rest of [`round_short`].
    #[inline(always)]
    fn round<T: Float>(&mut self, divisor: u32, out: &mut [u8], doubts: &mut Doubts) {
        if self.are_exact() {
            return store_quotients::<T>(&mut self.sums, divisor, out);
        }
        let Self { sums: high, slacks: low } = self;
        for (high, low) in high.0.iter_mut().zip(&mut low.0) {
            let (sum, slack) = (*high, *low);
            // The margin covers the rounding of the slack, and of the bounds themselves.
            let radius = 2.0 * (slack + sum.abs() * f32::EPSILON);
            (*low, *high) = if slack == 0.0 { (sum, sum) } else { (sum - radius, sum + radius) };
        }
        let mut from_low = [[0; 2]; BLOCK];
        store_quotients::<T>(low, divisor, from_low.as_flattened_mut());
        store_quotients::<T>(high, divisor, out);
        let from_high = &out.as_chunks::<2>().0[..BLOCK];
        let bits = u16::from_ne_bytes;
        doubts.add_each(|at| low.0[at].is_nan() | (bits(from_low[at]) != bits(from_high[at])));
    }
}

#[inline(always)]
fn estimate<T: Float>(
    Operands { inputs, layers }: Operands<'_>,
    Estimates { sums, slacks }: &mut Estimates,
) {
    #[inline(always)]
    fn add(sums: &mut Short, slacks: &mut Short, is_first: bool, terms: impl Iterator<Item = f32>) {
        for ((sum, slack), term) in sums.0.iter_mut().zip(&mut slacks.0).zip(terms) {
            let (rounded, error) = two_sum(*sum, term);
            (*sum, *slack) =
                if is_first { (term, term.abs() * 0.0) } else { (rounded, *slack + error.abs()) };
        }
    }

    for (index, input) in inputs.iter().enumerate() {
        let elements = input[..BLOCK * T::BYTES].chunks_exact(T::BYTES);
        add(sums, slacks, index == 0, elements.map(T::load_short));
    }
    for (index, layer) in layers.iter().enumerate() {
        let words = layer.as_chunks().0.iter().map(|&it| f32::from_le_bytes(it));
        add(sums, slacks, inputs.len() + index == 0, words);
    }
}

#[inline(always)]
pub fn sum_short<T: Float>(operands: Operands<'_>, sums: &mut Short, doubts: &mut Doubts) {
    let mut estimates = Estimates::ZERO;
    estimate::<T>(operands, &mut estimates);
    estimates.keep(sums, doubts);
}

#[inline(always)]
pub fn round_short<T: Float>(
    operands: Operands<'_>,
    divisor: u32,
    out: &mut [u8],
    doubts: &mut Doubts,
) {
    let mut estimates = Estimates::ZERO;
    estimate::<T>(operands, &mut estimates);
    estimates.round::<T>(divisor, out, doubts);
}

#[inline(always)]
fn store_quotients<T: Float>(sums: &mut Short, divisor: u32, out: &mut [u8]) {
    if divisor > 1 {
        sums.0.iter_mut().for_each(|sum| *sum /= divisor as f32);
    }
    for (&sum, out) in sums.0.iter().zip(out[..BLOCK * T::BYTES].chunks_exact_mut(T::BYTES)) {
        T::store_short(sum, out);
    }
}

/// Without directed rounding, checking an addition costs as much as finding its error.
#[inline(always)]
pub fn add_while_exact(_: &mut Layer, _: &Layer) -> usize {
    0
}

/// Older vector units cannot count zeros, but converting a word's last bit to a float does.
#[inline(always)]
pub fn significant_bits<W: Word>(words: &[W; BLOCK]) -> Bytes {
    let mut counts = [0; BLOCK];
    for (count, &word) in counts.iter_mut().zip(words) {
        let word = word.into() << (64 - W::BITS);
        let (lower, upper) = (word as i32, (word >> 32) as i32);
        let (half, end) = if lower == 0 { (upper, 32) } else { (lower, 64) };
        let exponent = ((half & half.wrapping_neg()) as f32).to_bits() >> 23 & 0xff;
        *count = if half == 0 { 0 } else { end + 127 - exponent } as u8;
    }
    counts
}

#[inline(always)]
pub fn count_within(lengths: &Bytes, limit: u8) -> usize {
    // Counting in a byte is fast, and half a block cannot overflow one.
    let count =
        |half: &[u8]| half.iter().map(|&it| u8::from(it <= limit)).fold(0, u8::wrapping_add);
    lengths.chunks_exact(BLOCK / 2).map(count).map(usize::from).sum()
}

#[inline(always)]
pub fn look_up(codes: &Codes, table: [u8; 4], stride: usize) -> Bytes {
    let mut entries = [0; BLOCK];
    for quarter in 0..4 {
        for (entry, code) in entries[quarter * stride..].iter_mut().zip(codes) {
            *entry = table[usize::from(code >> (2 * quarter) & 3)];
        }
    }
    entries
}

/// Stores whole words, each over what the last one had no need of.
#[inline(always)]
pub fn squeeze<W: Word>(words: &[W; BLOCK], lengths: &Bytes, body: &mut Body) {
    let mut end = 0;
    for (&word, &length) in words.iter().zip(lengths) {
        let kept = word.into().wrapping_shr(W::BITS as u32 - 8 * u32::from(length));
        body[end..end + 8].copy_from_slice(&kept.to_le_bytes());
        end += usize::from(length);
    }
}

#[inline(always)]
pub fn spread<W: Word>(
    body: &Body,
    lengths: &Bytes,
    window: ExponentRange,
    words: &mut [W; BLOCK],
) -> Option<usize> {
    let (mut end, mut seen) = (0, W::zero());
    for (word, &length) in words.iter_mut().zip(lengths) {
        *word = bytemuck::pod_read_unaligned(&body[end..end + size_of::<W>()]);
        end += usize::from(length);
    }
    for (word, &length) in words.iter_mut().zip(lengths) {
        let unused = (W::BITS - 8 * usize::from(length)) % W::BITS;
        let narrow = if length == 0 { W::zero() } else { W::from_le(*word) << unused };
        (*word, seen) = (window.widen(narrow), seen | narrow);
    }
    (seen & window.excess()).is_zero().then_some(end)
}

#[inline(always)]
pub fn gather_odd(values: &Bytes, lengths: &Bytes) -> Bytes {
    let (mut gathered, mut count) = ([0; BLOCK], 0u8);
    for (value, length) in values.iter().zip(lengths) {
        gathered[usize::from(count)] = value & (length & 1).wrapping_neg();
        count = count.wrapping_add(length & 1);
    }
    gathered
}

#[inline(always)]
pub fn scatter_odd(gathered: &Bytes, lengths: &Bytes) -> Bytes {
    let (mut values, mut count) = ([0; BLOCK], 0u8);
    for (value, length) in values.iter_mut().zip(lengths) {
        *value = gathered[usize::from(count)] & (length & 1).wrapping_neg();
        count = count.wrapping_add(length & 1);
    }
    values
}
