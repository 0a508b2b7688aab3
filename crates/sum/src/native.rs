//! Reduces at native width: integers, extremes, products and ordered sums.
//!
//! Operands are taken left to right. The 16-bit floats are rounded once in each local reduction, and
//! not after every operand.

use crate::element::{Bf16, Element, F16};
use crate::{Dtype, Isa, Op, Operand};

/// Elements reduced at a time: few enough that every operand is read as a steady stream.
const TILE: usize = 128;

/// Reduces operands that are each as long as `out`. Sums of floats are then divided by `divisor`.
pub fn reduce(
    isa: Isa,
    dtype: Dtype,
    op: Op,
    divisor: u32,
    operands: &[Operand<'_>],
    out: &mut [u8],
) {
    let job = ReduceArgs { isa, operands, out };

    macro_rules! integer {
        ($type:ty) => {
            match op {
                Op::Sum | Op::Avg => job.run::<$type>(<$type>::wrapping_add),
                Op::Product => job.run::<$type>(<$type>::wrapping_mul),
                Op::Min => job.run::<$type>(Ord::min),
                Op::Max => job.run::<$type>(Ord::max),
                Op::And => job.run::<$type>(|a, b| a & b),
                Op::Or => job.run::<$type>(|a, b| a | b),
                Op::Xor => job.run::<$type>(|a, b| a ^ b),
            }
        };
    }

    // Comparing both ways round and merging the bits puts -0 below +0 and lets any NaN win, so the
    // order of the operands cannot matter.
    macro_rules! float {
        ($type:ty, $value:ty) => {{
            let lesser = |a: $value, b: $value| if a < b { a } else { b }.to_bits();
            let min = move |a, b| <$value>::from_bits(lesser(a, b) | lesser(b, a));
            match op {
                Op::Min => job.run::<$type>(min),
                Op::Max => job.run::<$type>(|a, b| -min(-a, -b)),
                Op::Product => job.run::<$type>(|a, b| a * b),
                _ if divisor > 1 => job.run_then::<$type>(|a, b| a + b, |x| x / divisor as $value),
                _ => job.run::<$type>(|a, b| a + b),
            }
        }};
    }

    match dtype {
        Dtype::F64 => float!(f64, f64),
        Dtype::F32 => float!(f32, f32),
        Dtype::Bf16 => float!(Bf16, f32),
        Dtype::F16 => float!(F16, f32),
        Dtype::I64 => integer!(i64),
        Dtype::I32 => integer!(i32),
        Dtype::I16 => integer!(i16),
        Dtype::I8 => integer!(i8),
        Dtype::U8 => integer!(u8),
        Dtype::Bool => match op {
            Op::Product | Op::Min | Op::And => job.run::<bool>(|a, b| a & b),
            Op::Sum | Op::Avg | Op::Max | Op::Or => job.run::<bool>(|a, b| a | b),
            Op::Xor => job.run::<bool>(|a, b| a ^ b),
        },
    }
}

struct ReduceArgs<'a> {
    isa: Isa,
    operands: &'a [Operand<'a>],
    out: &'a mut [u8],
}

impl ReduceArgs<'_> {
    fn run<T: Element>(self, step: impl Fn(T::Value, T::Value) -> T::Value) {
        self.run_then::<T>(step, |value| value);
    }

    fn run_then<T: Element>(
        self,
        step: impl Fn(T::Value, T::Value) -> T::Value,
        last: impl Fn(T::Value) -> T::Value,
    ) {
        self.isa.run(
            #[inline(always)]
            || {
                let (whole, rest) = (TILE * T::BYTES, self.out.len() % (TILE * T::BYTES));
                let (body, tail) = self.out.split_at_mut(self.out.len() - rest);
                // Whole tiles get a loop of their own, whose known length keeps them in registers.
                for (index, out) in body.chunks_exact_mut(whole).enumerate() {
                    tile::<T>(self.operands, index * whole, out, &step, &last);
                }
                tile::<T>(self.operands, body.len(), tail, &step, &last);
            },
        );
    }
}

#[inline(always)]
fn tile<T: Element>(
    operands: &[Operand<'_>],
    offset: usize,
    out: &mut [u8],
    step: impl Fn(T::Value, T::Value) -> T::Value,
    last: impl Fn(T::Value) -> T::Value,
) {
    let mut values = [T::Value::default(); TILE];
    let span = offset..offset + out.len();
    let first = operands[0].bytes()[span.clone()].chunks_exact(T::BYTES);
    for (value, bytes) in values.iter_mut().zip(first) {
        *value = T::load(bytes);
    }
    for operand in &operands[1..] {
        let next = operand.bytes()[span.clone()].chunks_exact(T::BYTES);
        for (value, bytes) in values.iter_mut().zip(next) {
            *value = step(*value, T::load(bytes));
        }
    }
    for (value, bytes) in values.iter().zip(out.chunks_exact_mut(T::BYTES)) {
        T::store(last(*value), bytes);
    }
}
