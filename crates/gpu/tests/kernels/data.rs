//! Terms of every kind that is hard to sum.

use bytes::Bytes;
use fastrand::Rng;
use graywire_sum::Dtype;
use half::{bf16, f16};

pub const DTYPES: [Dtype; 3] = [Dtype::Bf16, Dtype::F16, Dtype::F32];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Normal,
    Cauchy,
    /// Mostly zeros, of both signs.
    Masked,
    /// Nearly all +0.
    Sparse,
    /// Exponents over a quarter of the range.
    Spread,
    /// Exponents over the whole range.
    Wild,
    Subnormal,
    Huge,
    AnyBits,
    Special,
    /// All but one or two terms cancel.
    Cancelling,
    /// A value, half of its last place, perhaps a crumb, and pairs that cancel.
    Tie,
}

use Kind::*;

pub const KINDS: [Kind; 12] = [
    Normal, Cauchy, Masked, Sparse, Spread, Wild, Subnormal, Huge, AnyBits, Special, Cancelling,
    Tie,
];

/// So many `operands`, each of so many `elements`.
pub fn make(
    random: &mut Rng,
    dtype: Dtype,
    kind: Kind,
    operands: usize,
    elements: usize,
) -> Vec<Bytes> {
    let (fraction_bits, top) = match dtype {
        Dtype::Bf16 => (7, 255),
        Dtype::F16 => (10, 31),
        _ => (23, 255),
    };
    let (mut maker, mut rows) =
        (Maker { random, dtype, fraction_bits, top }, vec![Vec::new(); operands]);
    for _ in 0..elements {
        for (row, term) in rows.iter_mut().zip(maker.terms(kind, operands)) {
            row.extend(&term.to_le_bytes()[..dtype.bytes()]);
        }
    }
    rows.into_iter().map(Bytes::from).collect()
}

struct Maker<'a> {
    random: &'a mut Rng,
    dtype: Dtype,
    fraction_bits: u32,
    /// The exponent of infinity.
    top: u32,
}

impl Maker<'_> {
    /// The bits of one element's terms.
    fn terms(&mut self, kind: Kind, count: usize) -> Vec<u32> {
        let mut terms = match kind {
            Cancelling => vec![self.term(Wild, count)],
            Tie => self.tie(),
            _ => Vec::from_iter((0..count).map(|_| self.term(kind, count))),
        };
        let has_pairs = kind == Cancelling || self.random.bool();
        while terms.len() + 2 <= count && has_pairs {
            let term = self.term(Wild, count);
            terms.extend([term, term ^ self.sign()]);
        }
        terms.resize(count, 0);
        self.random.shuffle(&mut terms);
        terms
    }

    fn term(&mut self, kind: Kind, count: usize) -> u32 {
        let (top, infinity) = (self.top, self.top << self.fraction_bits);
        let exponents = match kind {
            Masked if self.random.u8(..10) > 0 => return self.signed(0),
            Sparse if self.random.usize(..40 * count) > 0 => return 0,
            Special if self.random.usize(..count) > 1 => return self.sign(),
            Special => {
                let sizes = [0, 1, self.rounded(1.0), infinity - 1, infinity, infinity + 1];
                let size = self.random.choice(sizes).unwrap();
                return self.signed(size);
            }
            Normal | Masked | Sparse => {
                let sum: f32 = (0..12).map(|_| self.random.f32() - 0.5).sum();
                return self.rounded(sum * 1e-3);
            }
            Cauchy => {
                let angle = self.random.f32() * std::f32::consts::PI;
                return self.rounded(angle.tan() * 1e-3);
            }
            Spread => top * 3 / 8..top * 5 / 8,
            Subnormal => 0..3,
            Huge => top - 3..top,
            AnyBits => 0..top + 1,
            Wild | Cancelling | Tie => 0..top,
        };
        let exponent = self.random.u32(exponents);
        self.with_exponent(exponent)
    }

    fn tie(&mut self) -> Vec<u32> {
        let exponent = self.random.u32(self.fraction_bits + 2..self.top);
        let half_place = exponent - self.fraction_bits - 1;
        let ones = if self.random.u8(..4) == 0 { (1 << self.fraction_bits) - 1 } else { 0 };
        let crumb = half_place.saturating_sub(self.random.u32(1..90));
        let crumb = if self.random.bool() { self.with_exponent(crumb) } else { 0 };
        vec![
            self.with_exponent(exponent) | ones,
            self.signed(half_place << self.fraction_bits),
            crumb,
        ]
    }

    fn with_exponent(&mut self, exponent: u32) -> u32 {
        let fraction = self.random.u32(..1 << self.fraction_bits);
        self.signed(exponent << self.fraction_bits | fraction)
    }

    fn signed(&mut self, size: u32) -> u32 {
        if self.random.bool() { size } else { size | self.sign() }
    }

    fn sign(&self) -> u32 {
        1 << (8 * self.dtype.bytes() - 1)
    }

    fn rounded(&self, value: f32) -> u32 {
        match self.dtype {
            Dtype::Bf16 => bf16::from_f32(value).to_bits().into(),
            Dtype::F16 => f16::from_f32(value).to_bits().into(),
            _ => value.to_bits(),
        }
    }
}
