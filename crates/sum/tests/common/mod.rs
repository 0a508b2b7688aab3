//! A big-integer oracle that shares nothing with the library, and reduces over arbitrary trees.

use graywire_sum::{Dtype, Isa, Operand, Packing, Reduction};
use num_bigint::{BigInt, BigUint, Sign};

/// A floating-point type's layout.
#[derive(Clone, Copy, Debug)]
pub struct Format {
    pub dtype: Dtype,
    pub exponent_bits: u32,
    pub fraction_bits: u32,
}

const fn format(dtype: Dtype, exponent_bits: u32, fraction_bits: u32) -> Format {
    Format { dtype, exponent_bits, fraction_bits }
}

pub const FORMATS: [Format; 4] = [
    format(Dtype::F64, 11, 52),
    format(Dtype::F32, 8, 23),
    format(Dtype::Bf16, 8, 7),
    format(Dtype::F16, 5, 10),
];

impl Format {
    pub fn sign(self) -> u64 {
        1 << (self.exponent_bits + self.fraction_bits)
    }

    pub fn infinity(self) -> u64 {
        ((1 << self.exponent_bits) - 1) << self.fraction_bits
    }

    pub fn nan(self) -> u64 {
        self.infinity() | 1 << (self.fraction_bits - 1)
    }

    pub fn to_bytes(self, elements: &[u64]) -> Vec<u8> {
        let bytes = |element: &u64| element.to_le_bytes().into_iter().take(self.dtype.bytes());
        elements.iter().flat_map(bytes).collect()
    }

    /// A finite magnitude, in units of the smallest subnormal.
    fn units(self, magnitude: u64) -> BigUint {
        let one = 1 << self.fraction_bits;
        match magnitude / one {
            0 => magnitude.into(),
            exponent => BigUint::from(one + magnitude % one) << (exponent - 1),
        }
    }

    /// The true sum of `terms` over `divisor`, rounded to nearest even.
    pub fn true_quotient(self, terms: &[u64], divisor: u32) -> u64 {
        let (sign, infinity) = (self.sign(), self.infinity());
        match (terms.contains(&infinity), terms.contains(&(sign | infinity))) {
            _ if terms.iter().any(|term| term & !sign > infinity) => return self.nan(),
            _ if terms.iter().all(|&term| term == sign) => return sign,
            (true, true) => return self.nan(),
            (true, false) => return infinity,
            (false, true) => return sign | infinity,
            (false, false) => {}
        }
        let signed = |term: &u64| {
            let side = if term & sign == 0 { Sign::Plus } else { Sign::Minus };
            BigInt::from_biguint(side, self.units(term & !sign))
        };
        let (side, sum) = terms.iter().map(signed).sum::<BigInt>().into_parts();
        let whole = &sum / divisor;
        let shift = whole.bits().saturating_sub(u64::from(self.fraction_bits) + 1);
        let below = (shift << self.fraction_bits) + u64::try_from(whole >> shift).unwrap();
        let midpoint = (self.units(below) + self.units(below + 1)) * divisor;
        let up = (sum * 2u32, below % 2) > (midpoint, 0);
        (below + u64::from(up)).min(infinity) | if side == Sign::Minus { sign } else { 0 }
    }
}

/// One local reduction into a partial. It starts with too little room, as a caller may.
pub fn combine(
    how: &Reduction,
    isa: Isa,
    packing: Packing,
    operands: &[Operand<'_>],
    elements: usize,
) -> Vec<u8> {
    let mut out = vec![0; elements * how.dtype.bytes()];
    let length = how.combine_on(isa, packing, operands, elements, &mut out).unwrap();
    if length > out.len() {
        out = vec![0xaa; length];
        assert_eq!(how.combine_on(isa, packing, operands, elements, &mut out), Ok(length));
    }
    out.truncate(length);
    out
}

/// Reduces `inputs` through a tree whose inner nodes take `fan_ins` operands each. Successive nodes use
/// successive instruction sets of `isas`, as the machines of a mixed cluster would.
pub fn reduce(
    how: &Reduction,
    isas: &[Isa],
    packings: &[Packing],
    inputs: &[Vec<u8>],
    fan_ins: &[usize],
) -> Vec<u8> {
    fn operands(nodes: &[(bool, Vec<u8>)]) -> Vec<Operand<'_>> {
        let nodes = nodes.iter();
        nodes.map(|(raw, x)| if *raw { Operand::Raw(x) } else { Operand::Partial(x) }).collect()
    }

    let elements = inputs[0].len() / how.dtype.bytes();
    let mut nodes: Vec<_> = inputs.iter().map(|input| (true, input.clone())).collect();
    let mut isas = isas.iter().copied().cycle();
    for (&fan_in, isa) in fan_ins.iter().zip(&mut isas) {
        let taken: Vec<_> = nodes.drain(..fan_in.min(nodes.len())).collect();
        nodes.push((
            false,
            combine(how, isa, packings[nodes.len() % packings.len()], &operands(&taken), elements),
        ));
    }
    let mut out = vec![0xaa; inputs[0].len()];
    how.finish_on(isas.next().unwrap(), &operands(&nodes), &mut out).unwrap();
    out
}
