//! One collective's arithmetic, which chooses between the exact sum and the native operations.

use crate::element::{Bf16, F16};
use crate::types::{Combined, Dtype, Malformed, Op, Operand, Packing, SumMode};
use crate::{Isa, are_finite, cpu, exact, mean, native};

/// One collective's arithmetic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reduction {
    /// The elements' type.
    pub dtype: Dtype,
    /// The operation.
    pub op: Op,
    /// How floats are added.
    pub mode: SumMode,
    /// How many ranks contribute in all; the divisor of an average.
    pub ranks: u32,
}

impl Reduction {
    /// Whether the operation exists for the type.
    pub fn is_defined(&self) -> bool {
        match self.op {
            Op::And | Op::Or | Op::Xor => !self.dtype.is_float(),
            Op::Avg if self.dtype.is_float() => self.ranks > 0,
            Op::Avg => self.dtype != Dtype::Bool && (1..=mean::MOST_RANKS).contains(&self.ranks),
            Op::Sum | Op::Product | Op::Min | Op::Max => true,
        }
    }

    /// Whether the result's bits depend on the order of the local reductions.
    pub fn needs_fixed_order(&self) -> bool {
        let rounds = self.dtype.is_float() && matches!(self.op, Op::Sum | Op::Avg | Op::Product);
        rounds && !self.is_exact_sum()
    }

    /// The usual size of a tightly packed partial over `contributions` ranks, in percent of the native size.
    /// It assumes heavy tails; normally distributed elements take less.
    pub fn partial_percent(&self, contributions: u32) -> u32 {
        if self.is_integer_mean() && contributions > 1 {
            return (100 * mean::wide_bytes(self.dtype) / self.dtype.bytes()) as u32;
        }
        if !self.is_exact_sum() || contributions <= 1 {
            return 100;
        }
        // In tenths of a bit. With Cauchy's tails, twice the terms make the largest twice as large and
        // the smallest half as large. An f16 has no spare exponent bits to pay for the length codes,
        // and an f64 pays for a second word.
        let (fixed, per_doubling) = match self.dtype {
            Dtype::F16 => (36, 17),
            Dtype::F64 => (32, 26),
            _ => (0, 20),
        };
        let extra = fixed + per_doubling * ((contributions - 1).ilog2() + 1);
        100 + 10 * extra / (8 * self.dtype.bytes() as u32)
    }

    /// Reduces `operands`, in order, into a partial at the start of `out`, and returns its length.
    /// If that exceeds `out.len()`, `out` holds nothing of use: call again with that much room.
    pub fn combine(
        &self,
        packing: Packing,
        operands: &[Operand<'_>],
        elements: usize,
        out: &mut [u8],
    ) -> Result<usize, Malformed> {
        self.combine_on(Isa::best(), packing, operands, elements, out)
    }

    /// Reduces `operands`, in order, into the final elements that fill `out`.
    pub fn finish(&self, operands: &[Operand<'_>], out: &mut [u8]) -> Result<(), Malformed> {
        self.finish_on(Isa::best(), operands, out)
    }

    /// [`combine`](Self::combine) on a chosen instruction set. Each reads what any other wrote.
    pub fn combine_on(
        &self,
        isa: Isa,
        packing: Packing,
        operands: &[Operand<'_>],
        elements: usize,
        out: &mut [u8],
    ) -> Result<usize, Malformed> {
        Ok(self.combine_noting(isa, packing, operands, elements, out)?.length)
    }

    /// The same, and says whether the sums were finite, if they fitted.
    pub fn combine_noting(
        &self,
        isa: Isa,
        packing: Packing,
        operands: &[Operand<'_>],
        elements: usize,
        out: &mut [u8],
    ) -> Result<Combined, Malformed> {
        let native_bytes = elements.checked_mul(self.dtype.bytes()).ok_or(Malformed)?;
        self.check(operands, native_bytes)?;
        // Plain elements with nothing added to them are exact already, and as small as can be.
        let alone = matches!(operands, [only] if only.bytes().len() == native_bytes);
        if self.is_exact_sum() && !alone {
            return cpu::with_default_floats(|| match self.dtype {
                Dtype::F64 => exact::combine::<f64>(isa, packing, operands, elements, out),
                Dtype::F32 => exact::combine::<f32>(isa, packing, operands, elements, out),
                Dtype::Bf16 => exact::combine::<Bf16>(isa, packing, operands, elements, out),
                _ => exact::combine::<F16>(isa, packing, operands, elements, out),
            });
        }
        if self.is_integer_mean() && !alone {
            let wide_bytes = elements * mean::wide_bytes(self.dtype);
            if let Some(out) = out.get_mut(..wide_bytes) {
                mean::reduce(self.dtype, 1, operands, elements, out);
            }
            return Ok(Combined { length: wide_bytes, is_finite: true });
        }
        match out.get_mut(..native_bytes) {
            Some(out) if alone => out.copy_from_slice(operands[0].bytes()),
            Some(out) => cpu::with_default_floats(|| {
                native::reduce(isa, self.dtype, self.op, 1, operands, out)
            }),
            None => {}
        }
        let is_finite = out.get(..native_bytes).is_none_or(|it| are_finite(self.dtype, it));
        Ok(Combined { length: native_bytes, is_finite })
    }

    /// [`finish`](Self::finish) on a chosen instruction set. All of them give the same result.
    pub fn finish_on(
        &self,
        isa: Isa,
        operands: &[Operand<'_>],
        out: &mut [u8],
    ) -> Result<(), Malformed> {
        self.check(operands, out.len())?;
        let divisor = if self.op == Op::Avg { self.ranks } else { 1 };
        // One addition at native width is rounded once already.
        let is_one_addition = divisor == 1
            && matches!(self.dtype, Dtype::F32 | Dtype::F64)
            && matches!(operands, [Operand::Raw(_), Operand::Raw(_)]);
        cpu::with_default_floats(|| match self.dtype {
            _ if self.is_integer_mean() => {
                mean::reduce(self.dtype, divisor, operands, out.len() / self.dtype.bytes(), out);
                Ok(())
            }
            _ if !self.is_exact_sum() || is_one_addition => {
                native::reduce(isa, self.dtype, self.op, divisor, operands, out);
                Ok(())
            }
            Dtype::F64 => exact::finish::<f64>(isa, divisor, operands, out),
            Dtype::F32 => exact::finish::<f32>(isa, divisor, operands, out),
            Dtype::Bf16 => exact::finish::<Bf16>(isa, divisor, operands, out),
            _ => exact::finish::<F16>(isa, divisor, operands, out),
        })
    }

    fn is_integer_mean(&self) -> bool {
        self.op == Op::Avg && !self.dtype.is_float()
    }

    fn is_exact_sum(&self) -> bool {
        self.dtype.is_float() && self.mode == SumMode::Exact && matches!(self.op, Op::Sum | Op::Avg)
    }

    fn check(&self, operands: &[Operand<'_>], native_bytes: usize) -> Result<(), Malformed> {
        let fits = |operand: &Operand<'_>| match operand {
            Operand::Partial(_) if self.is_exact_sum() => true,
            Operand::Partial(it) if self.is_integer_mean() && it.len() != native_bytes => {
                (native_bytes / self.dtype.bytes()).checked_mul(mean::wide_bytes(self.dtype))
                    == Some(it.len())
            }
            _ => operand.bytes().len() == native_bytes,
        };
        let sound = self.is_defined()
            && native_bytes.is_multiple_of(self.dtype.bytes())
            && !operands.is_empty()
            && operands.iter().all(fits);
        sound.then_some(()).ok_or(Malformed)
    }
}
