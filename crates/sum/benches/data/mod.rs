//! Gradients of several kinds.

use graywire_sum::{Dtype, Op, Operand, Packing, Reduction, SumMode};
use half::{bf16, f16};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::{Cauchy, StandardNormal};

pub const FLOATS: [Dtype; 4] = [Dtype::Bf16, Dtype::F16, Dtype::F32, Dtype::F64];

#[derive(Clone, Copy, Debug)]
#[allow(dead_code, reason = "each program uses some")]
pub enum Data {
    Normal,
    Cauchy,
    /// Normal, at a scale that differs between elements by many binades but is alike on all ranks.
    Scaled,
    /// Nine in ten are zero, as in an embedding's gradient.
    Sparse,
    /// Likewise, but each zero keeps the sign of the value that it masks.
    Masked,
    /// Exponents uniform over sixty binades, or as many as the type has.
    Wide,
    /// Exponents uniform over sixteen binades, as in `benchmarks/race`.
    Binades,
    /// Exponents uniform over all that an `f32` has, or nearly.
    Every,
}

impl Data {
    pub fn input(self, dtype: Dtype, rank: usize, elements: usize) -> Vec<u8> {
        let mut own = SmallRng::seed_from_u64(rank as u64 + 1);
        let mut shared = SmallRng::seed_from_u64(0);
        let mut bytes = Vec::new();
        for _ in 0..elements {
            let normal: f64 = own.sample(StandardNormal);
            let value = 0.01
                * match self {
                    Self::Normal => normal,
                    Self::Cauchy => own.sample(Cauchy::new(0.0, 1.0).unwrap()),
                    Self::Scaled => normal * (2.0 * shared.sample::<f64, _>(StandardNormal)).exp(),
                    Self::Sparse | Self::Masked if own.random_ratio(1, 10) => normal,
                    Self::Sparse => 0.0,
                    Self::Masked => 0.0 * normal,
                    Self::Wide => normal * own.random_range(-42.0..18.0f64).exp2(),
                    Self::Binades => normal.signum() * own.random_range(-6.0..10.0f64).exp2(),
                    Self::Every => normal.signum() * own.random_range(-126.0..126.0f64).exp2(),
                };
            match dtype {
                Dtype::Bf16 => bytes.extend(bf16::from_f64(value).to_le_bytes()),
                Dtype::F16 => bytes.extend(f16::from_f64(value).to_le_bytes()),
                Dtype::F32 => bytes.extend((value as f32).to_le_bytes()),
                _ => bytes.extend(value.to_le_bytes()),
            }
        }
        bytes
    }

    /// The exact partial over `ranks` contributions, from `first` on.
    pub fn partial(
        self,
        packing: Packing,
        dtype: Dtype,
        first: usize,
        ranks: usize,
        elements: usize,
    ) -> Vec<u8> {
        let inputs: Vec<_> =
            (first..first + ranks).map(|rank| self.input(dtype, rank, elements)).collect();
        let operands: Vec<_> = inputs.iter().map(|input| Operand::Raw(input)).collect();
        let mut out = vec![0; 64 * elements];
        let length =
            sum(dtype, SumMode::Exact).combine(packing, &operands, elements, &mut out).unwrap();
        out[..length].to_vec()
    }
}

pub fn sum(dtype: Dtype, mode: SumMode) -> Reduction {
    Reduction { dtype, op: Op::Sum, mode, ranks: 64 }
}
