//! Correct rounding of exact sums. Rounding to odd first (Boldo and Melquiond, IEEE Transactions on
//! Computers 57, 2008) makes it safe to round again to a narrower type.
//!
//! Nearly every sum lies in one or two words, and is rounded by vector arithmetic. Whatever that
//! cannot vouch for is done again, an element at a time, with a [`Wide`] integer.

use crate::block::{BLOCK, Layer};
use crate::element::Float;
use crate::expansion::{counts, two_sum};
use crate::wide::{Rounding, Wide};

/// Giants are summed apart, divided by two to this power.
pub const GIANT_SCALE: usize = 64;

/// The divisors for which the vector paths are right. Any halfway point between two `f32`s, times
/// such a divisor, is an `f64` with bits to spare. So a sum is either exactly that or too far from it
/// for its rounded quotient to land on the halfway point, and rounding twice does no harm.
pub const MAX_QUICK_DIVISOR: u32 = 1 << 26;

/// Writes the sums of a block's layers over `divisor`. There is at least one layer of `sums`.
#[inline(always)]
pub fn round<T: Float>(sums: &[Layer], giants: &[Layer], divisor: u32, out: &mut [u8]) {
    let (top, second) = (&sums[0], sums.get(1).unwrap_or(&Layer::ZERO));
    let mut doubtful = [divisor > MAX_QUICK_DIVISOR; BLOCK];
    if sums.len() == 1 && divisor.is_power_of_two() {
        let factor = 1.0 / f64::from(divisor);
        store::<T>(out, |at| top.0[at] * factor);
    } else if !T::FILLS_WORD {
        store::<T>(out, |at| add_to_odd(top.0[at], second.0[at]) / f64::from(divisor));
    } else if divisor == 1 {
        store::<T>(out, |at| add(top.0[at], second.0[at]));
    } else {
        store::<T>(out, |at| {
            let (quotient, sure) = divide(top.0[at], second.0[at], f64::from(divisor));
            doubtful[at] |= !sure;
            quotient
        });
    }
    if sums.len() > 2 {
        doubt_by_crumbs::<T>(sums, &mut doubtful);
    }
    for layer in giants {
        for (doubtful, &word) in doubtful.iter_mut().zip(&layer.0) {
            *doubtful |= word != 0.0;
        }
    }
    if doubtful.iter().fold(false, |any, &doubtful| any | doubtful) {
        for (at, out) in out.chunks_exact_mut(T::BYTES).enumerate() {
            // A top word that is -0, or not finite, is the answer whatever lies below it.
            if doubtful[at] && top.0[at].is_finite() && top.0[at].to_bits() != (-0f64).to_bits() {
                let words = sums.iter().map(|layer| (layer.0[at], 0));
                let giants = giants.iter().map(|layer| (layer.0[at], GIANT_SCALE));
                round_slowly::<T>(words.chain(giants), divisor, out);
            }
        }
    }
}

/// Writes the sum of one element's `terms`, none of them a giant, over a quick `divisor`.
#[inline(always)]
pub fn round_one<T: Float>(terms: impl Iterator<Item = f64> + Clone, divisor: u32, out: &mut [u8]) {
    let (top, second, crumbs) =
        terms.clone().fold((-0.0, 0.0, 0.0), |(top, second, crumbs), term| {
            let (top, error) = two_sum(top, term);
            let (second, crumb): (f64, f64) = two_sum(second, error);
            (top, second, crumbs + crumb.abs())
        });
    if !top.is_finite() {
        T::store_rounded(top, out);
    } else if crumbs == 0.0 || outweighs(top, second, crumbs) {
        T::store_rounded(add_to_odd(top, second) / f64::from(divisor), out);
    } else {
        round_slowly::<T>(terms.map(|term| (term, 0)), divisor, out);
    }
}

/// Whether [`add_to_odd`] of two words is right though further words, whose sizes add up to
/// `crumbs`, are left out. It needs only the sign of what the addition loses.
#[inline(always)]
fn outweighs(top: f64, second: f64, crumbs: f64) -> bool {
    // The margin covers the rounding of `crumbs`.
    2.0 * crumbs < two_sum(top, second).1.abs()
}

/// Marks the elements that the layers below the second could round another way.
#[inline(always)]
fn doubt_by_crumbs<T: Float>(sums: &[Layer], doubtful: &mut [bool; BLOCK]) {
    let mut crumbs = Layer::ZERO;
    for layer in &sums[2..] {
        crumbs.0.iter_mut().zip(&layer.0).for_each(|(total, word)| *total += word.abs());
    }
    for (at, doubtful) in doubtful.iter_mut().enumerate() {
        let is_outweighed = !T::FILLS_WORD & outweighs(sums[0].0[at], sums[1].0[at], crumbs.0[at]);
        *doubtful |= (crumbs.0[at] != 0.0) & !is_outweighed;
    }
}

#[inline(always)]
fn store<T: Float>(out: &mut [u8], mut value: impl FnMut(usize) -> f64) {
    for (at, out) in (0..BLOCK).zip(out.chunks_exact_mut(T::BYTES)) {
        T::store_rounded(value(at), out);
    }
}

/// Adds an error, whose zero has no sign that matters.
#[inline(always)]
fn add(word: f64, error: f64) -> f64 {
    if error == 0.0 { word } else { word + error }
}

/// [`add`], rounding as [`Rounding::Odd`] does.
#[inline(always)]
fn add_to_odd(word: f64, error: f64) -> f64 {
    let (sum, lost) = two_sum(word, error);
    let overshot = (sum.to_bits() ^ lost.to_bits()) >> 63;
    let odd = f64::from_bits(sum.to_bits().wrapping_sub(overshot) | 1);
    if counts(lost) { odd } else { add(word, error) }
}

/// Divides the sum of two words by a whole number, and says whether the result is sure to be right.
#[inline(always)]
fn divide(word: f64, error: f64, divisor: f64) -> (f64, bool) {
    /// Below this, the steps that follow could underflow.
    const TINY: f64 = f64::from_bits(200 << 52);
    /// Far more than the relative error of the correction.
    const SLACK: f64 = 1.0 / (1u64 << 40) as f64;

    let (sum, lost) = two_sum(word, error);
    let guess = sum / divisor;
    // Halves of the guess times the divisor are exact, and so is what they leave of the sum.
    let upper = f64::from_bits(guess.to_bits() & !0 << 26);
    let remainder = sum - upper * divisor - (guess - upper) * divisor;
    let correction = (remainder + lost) / divisor;
    let [under, over] = [guess + correction * (1.0 - SLACK), guess + correction * (1.0 + SLACK)];
    // Exact ties are common, and there the correction is exact too.
    let is_tie = (correction.to_bits() << 12 == 0) & (correction * divisor - remainder == lost);
    if counts(sum) & sum.is_finite() {
        (guess + correction, (sum.abs() >= TINY) & ((under == over) | is_tie))
    } else {
        (add(word, error), true)
    }
}

/// Writes one element's sum over `divisor`, given its finite words and each one's scale.
#[cold]
fn round_slowly<T: Float>(words: impl Iterator<Item = (f64, usize)>, divisor: u32, out: &mut [u8]) {
    let mut wide = Wide::ZERO;
    words.for_each(|(word, scale)| wide.add(word, scale));
    let rounding = if T::FILLS_WORD { Rounding::NearestEven } else { Rounding::Odd };
    T::store_rounded(wide.quotient(divisor, rounding), out);
}
