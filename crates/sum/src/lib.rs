//! Exact and ordered reduction arithmetic.
//!
//! A collective's reduction is a tree of local ones. The inner nodes [`combine`](Reduction::combine) their
//! operands into a *partial*, which travels; the root [`finish`](Reduction::finish)es them into elements.
//!
//! An exact sum of floats is the true sum, rounded once, so its bits depend on nothing but the
//! inputs: its partials lose nothing, and are somewhat larger than the elements they stand for.
//! So are those of an average of integers. All others are plain elements. Every NaN produced is the canonical one.
//!
//! ```
//! use graywire_sum::{Dtype, Op, Operand, Packing, Reduction, SumMode};
//!
//! let sum = Reduction { dtype: Dtype::F32, op: Op::Sum, mode: SumMode::Exact, ranks: 3 };
//! let [a, b, c] = [1e30f32, 1.0, -1e30].map(f32::to_le_bytes);
//! let (mut partial, mut result) = ([0; 64], [0; 4]);
//! let length = sum.combine(Packing::Quick, &[Operand::Raw(&a), Operand::Raw(&b)], 1, &mut partial)?;
//! sum.finish(&[Operand::Partial(&partial[..length]), Operand::Raw(&c)], &mut result)?;
//! assert_eq!(f32::from_le_bytes(result), 1.0);
//! # Ok::<(), graywire_sum::Malformed>(())
//! ```
//!
//! | Module | Mechanism |
//! |---|---|
//! | `types`, `reduction` | The interface |
//! | `element` | Each type as bytes and as a number |
//! | `mean` | The average of integers |
//! | `native` | Every other reduction but the exact sum |
//! | `exact` | The exact sum, a block at a time. Start here, and go on in this order |
//! | `short`, `doubts` | Summing 16-bit floats in `f32`, and then one by one those for which that is not enough |
//! | `expansion` | Adding a block with no error |
//! | `block`, `writer`, `layer`, `nibble`, `unpacked` | A block's partial sums, as words and as bytes |
//! | `round`, `estimate`, `wide` | Rounding once: the quick ways, and the sure one |
//! | `cpu`, `kernel` | Choosing an instruction set, and the loops that are written for each |
//! | `finite` | Looking for a NaN or an infinity |
//! | `compress`, `rice` | Plain floats in fewer bits, for slow links |
//! | `stream` | Copying elements into the cache, or past it |

mod block;
mod compress;
mod cpu;
mod doubts;
mod element;
mod estimate;
mod exact;
mod expansion;
mod finite;
mod kernel;
mod layer;
mod mean;
mod native;
mod nibble;
mod reduction;
mod rice;
mod round;
mod short;
mod stream;
mod types;
mod unpacked;
mod wide;
mod writer;

pub use compress::{compress, expand, expanded_bytes};
pub use cpu::{Isa, with_default_floats};
pub use finite::are_finite;
pub use reduction::Reduction;
pub use stream::{copy_into_cache, copy_past_cache};
pub use types::{Combined, Dtype, Malformed, Op, Operand, Packing, SumMode};
