//! Error-free addition of a block of numbers, as floating-point expansions (Shewchuk, *Adaptive
//! Precision Floating-Point Arithmetic and Fast Robust Geometric Predicates*, 1997). Unlike his, these
//! are kept for a whole block at once, so that they vectorise, and their terms may overlap.
//!
//! Each number is kept as an unevaluated sum of `f64` words, one in each *layer*. The rounding error
//! of an addition is itself an `f64`, and is added to the layer below. Layers appear only when some
//! element needs them: gradients of 32 bits or fewer nearly always take one, and `f64`s two. Each is
//! some 2^40 times smaller than the one above, which bounds the depth for any input.
//!
//! The top layer is what plain addition would give, so it alone carries infinities, NaN and the sign
//! of zero, by IEEE 754's own rules.

use crate::block::{BLOCK, Layer};
use crate::{Isa, kernel};

/// The rounded sum, and what the rounding lost (Knuth's TwoSum). The loss is NaN if the sum is not
/// finite.
#[inline(always)]
pub fn two_sum<F: num_traits::Float>(a: F, b: F) -> (F, F) {
    let sum = a + b;
    let b_kept = sum - a;
    (sum, (a - (sum - b_kept)) + (b - b_kept))
}

/// Whether `word` is a number other than zero.
#[inline(always)]
pub fn counts(word: f64) -> bool {
    word.abs() > 0.0
}

/// The exact running sums of one block.
#[derive(Default)]
pub struct Expansion {
    layers: Vec<Layer>,
}

impl Expansion {
    pub fn clear(&mut self) {
        self.layers.clear();
    }

    pub fn layers(&self) -> &[Layer] {
        &self.layers
    }

    /// Adds `words`, which it uses up, at layer `depth` or the first unused one.
    #[inline(always)]
    pub fn add(&mut self, isa: Isa, depth: usize, words: &mut Layer) {
        for layer in self.layers.iter_mut().skip(depth) {
            let done = kernel::add_while_exact(isa, layer, words);
            if done == BLOCK {
                return;
            }
            words.0[..done].fill(0.0);
            let mut lost = 0;
            for (sum, word) in layer.0[done..].iter_mut().zip(&mut words.0[done..]) {
                (*sum, *word) = two_sum(*sum, *word);
                lost |= word.to_bits();
            }
            if lost << 1 == 0 || !keep_numbers(words) {
                return;
            }
        }
        self.layers.push(words.clone());
    }
}

/// Zeroes the NaNs that sums which are not finite leave as errors. Returns whether anything is left.
#[inline(always)]
fn keep_numbers(errors: &mut Layer) -> bool {
    let mut left = 0;
    for error in &mut errors.0 {
        *error = if counts(*error) { *error } else { 0.0 };
        left |= error.to_bits();
    }
    left != 0
}
