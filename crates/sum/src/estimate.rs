//! Rounds a block whose terms are too far apart for one word, without summing it exactly.
//!
//! A plain sum in `f64` is within a known distance of the true one (Higham, *Accuracy and Stability
//! of Numerical Algorithms*, 4.2). If both ends of that range round alike, that is the result. Such
//! sums seldom lie near a tie, and those that do are summed again one at a time.

use crate::block::{BLOCK, Layer};
use crate::doubts::Doubts;
use crate::element::Float;
use crate::round::round_one;

/// Writes the true sums of a whole block over a quick `divisor`, and counts those that were in
/// doubt. It fails if many were. `T` must be narrower than a word.
#[inline(always)]
pub fn round<T: Float>(
    plain: &[&[u8]],
    layers: &[Layer],
    divisor: u32,
    out: &mut [u8],
) -> Option<usize> {
    let (mut sums, mut sizes) = (Layer([-0.0; BLOCK]), Layer::ZERO);
    for input in plain {
        let elements = input[..BLOCK * T::BYTES].chunks_exact(T::BYTES);
        add(&mut sums, &mut sizes, elements.map(|it| T::load(it).into()));
    }
    for layer in layers {
        add(&mut sums, &mut sizes, layer.0.iter().copied());
    }
    // That is twice the bound, which covers the rounding of all that follows.
    let error = (plain.len() + layers.len() + 2) as f64 * f64::EPSILON;
    let (mut from_low, whole) = ([0; 4 * BLOCK], f64::from(divisor));
    let out = &mut out[..BLOCK * T::BYTES];
    let ends = out.chunks_exact_mut(T::BYTES).zip(from_low.chunks_exact_mut(T::BYTES));
    for ((high, low), (&sum, &size)) in ends.zip(sums.0.iter().zip(&sizes.0)) {
        let (middle, radius) = (sum / whole, size * (error / whole));
        // To add +0 would change the sign of a -0.
        T::store_rounded(if size == 0.0 { middle } else { middle + radius }, high);
        T::store_rounded(middle - radius, low);
    }
    let (mut doubts, element) = (Doubts::default(), |at| at * T::BYTES..(at + 1) * T::BYTES);
    doubts.add_each(|at| !sizes.0[at].is_finite() | (out[element(at)] != from_low[element(at)]));
    let mut room = [0; _];
    let places = doubts.places(&mut room)?;
    for at in places.iter().map(|&it| usize::from(it)) {
        let plain = plain.iter().map(|it| T::load(&it[element(at)]).into());
        let terms = plain.chain(layers.iter().map(|it| it.0[at]));
        round_one::<T>(terms, divisor, &mut out[element(at)]);
    }
    Some(places.len())
}

#[inline(always)]
fn add(sums: &mut Layer, sizes: &mut Layer, terms: impl Iterator<Item = f64>) {
    for ((sum, size), term) in sums.0.iter_mut().zip(&mut sizes.0).zip(terms) {
        (*sum, *size) = (*sum + term, *size + term.abs());
    }
}
