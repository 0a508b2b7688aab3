//! The kernels in AVX-512, which has two things that they need and nothing else offers.
//!
//! An addition can name its own rounding. A true sum lies between the sum that is always rounded
//! down and the one that is always rounded up, and if those are equal nothing was ever rounded. So
//! checking costs one more addition and not five. The one rounded up is kept, since it signs a zero
//! as rounding to nearest does. [`long`] adds in `f64` and [`short`] in `f32`.
//!
//! And one instruction moves any bytes of a vector together, or apart, which [`codec`] uses.

mod codec;
mod long;
mod short;

use std::arch::x86_64::*;

use bytemuck::{Pod, pod_read_unaligned};
pub use codec::*;
pub use long::{add_while_exact, sum};
pub use short::{round_short, sum_short};

use super::prefetch;

const UP: i32 = _MM_FROUND_TO_POS_INF | _MM_FROUND_NO_EXC;
const DOWN: i32 = _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC;

#[inline(always)]
fn read<V: Pod>(bytes: &[u8], offset: usize) -> V {
    pod_read_unaligned(&bytes[offset..offset + size_of::<V>()])
}
