//! The quick way to add plain elements of 32 bits or fewer.
//!
//! If the largest and the smallest of an element's terms are close enough, then every sum of them
//! fits an `f64`, and no addition needs checking. Finding those two takes integer comparisons at
//! native width, which are far cheaper than TwoSum at 64 bits.

use num_traits::{Bounded, One, Saturating, WrappingSub, Zero};

use crate::element::Float;
use crate::expansion::Layer;

/// The most operands that are added together. Each doubling takes a binade from the range allowed.
pub const GROUP: usize = 16;

/// Elements at a time: their sums stay in registers.
const TILE: usize = 32;

/// Adds the first blocks of `inputs` into `sums`, and returns whether that was exact.
#[inline(always)]
pub fn sum<T: Float>(inputs: &[&[u8]], sums: &mut Layer) -> bool {
    let carries = inputs.len().next_power_of_two().ilog2();
    let binades = 52 - T::FRACTION_BITS - carries;
    let mut widest = [T::Bits::zero(); TILE];
    for (index, sums) in sums.0.as_chunks_mut::<TILE>().0.iter_mut().enumerate() {
        let mut tile = [-0.0; TILE];
        let (mut below_least, mut most) = ([T::Bits::max_value(); TILE], [T::Bits::zero(); TILE]);
        for input in inputs {
            let bytes = &input[index * TILE * T::BYTES..][..TILE * T::BYTES];
            for at in 0..TILE {
                let bytes = &bytes[at * T::BYTES..][..T::BYTES];
                tile[at] += T::load(bytes).into();
                // Zero wraps round, and so does not count as the least.
                below_least[at] =
                    below_least[at].min(T::magnitude(bytes).wrapping_sub(&T::Bits::one()));
                most[at] = most[at].max(T::magnitude(bytes));
            }
        }
        *sums = tile;
        for at in 0..TILE {
            widest[at] = widest[at].max(most[at].saturating_sub(below_least[at]));
        }
    }
    let widest: u64 = widest.into_iter().fold(T::Bits::zero(), Ord::max).into();
    widest <= u64::from(binades) << T::FRACTION_BITS
}
