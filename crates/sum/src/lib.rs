//! Exact and ordered reduction arithmetic.

#![allow(unused_variables)]

use serde::{Deserialize, Serialize};

/// An element's type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Dtype {
    F64,
    F32,
    Bf16,
    F16,
    I64,
    I32,
    I16,
    I8,
    U8,
    Bool,
}

impl Dtype {
    /// The size of one element.
    pub fn bytes(self) -> usize {
        match self {
            Self::F64 | Self::I64 => 8,
            Self::F32 | Self::I32 => 4,
            Self::Bf16 | Self::F16 | Self::I16 => 2,
            Self::I8 | Self::U8 | Self::Bool => 1,
        }
    }
}

/// How elements are combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs)]
pub enum Op {
    Sum,
    Avg,
    Product,
    Min,
    Max,
    And,
    Or,
    Xor,
}

/// How floats are added.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SumMode {
    /// The true sum, rounded once to nearest even.
    #[default]
    Exact,
    /// At native width, in an order that no fault changes.
    Ordered,
}

/// One input of a fold. The bytes need no alignment.
#[derive(Clone, Copy, Debug)]
pub enum Operand<'a> {
    /// Plain elements.
    Raw(&'a [u8]),
    /// What [`Reduction::combine`] wrote.
    Partial(&'a [u8]),
}

/// An operand that is not what the fold was told to expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed operand")]
pub struct Malformed;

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
        true
    }
    /// Whether the result's bits depend on the order of the folds.
    pub fn needs_fixed_order(&self) -> bool {
        todo!()
    }
    /// The usual size of a partial over `contributions` ranks, in percent of the native size.
    pub fn partial_percent(&self, contributions: u32) -> u32 {
        todo!()
    }
    /// Folds `operands`, in order, into a partial at the start of `out`, and returns its length.
    /// If that exceeds `out.len()`, `out` holds nothing of use: call again with that much room.
    pub fn combine(
        &self,
        operands: &[Operand<'_>],
        elements: usize,
        out: &mut [u8],
    ) -> Result<usize, Malformed> {
        todo!()
    }
    /// Folds `operands`, in order, into the final elements that fill `out`.
    pub fn finish(&self, operands: &[Operand<'_>], out: &mut [u8]) -> Result<(), Malformed> {
        todo!()
    }
}
