//! The types, operations and operands of a reduction.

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
    /// Whether it is a floating-point type.
    pub fn is_float(self) -> bool {
        matches!(self, Self::F64 | Self::F32 | Self::Bf16 | Self::F16)
    }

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
    ///
    /// It gains time, since fewer bytes move: Corvane's step took 1.02 to 1.08 floors in the model, against 1.19 to
    /// 1.28. It is not the default because its result is not the exact sum. Choose it where repeatable bits are
    /// enough and the network is the limit. See `journal/tight-sums.md`.
    Ordered,
}

/// One input of a local reduction. Elements are little-endian, and the bytes need no alignment.
#[derive(Clone, Copy, Debug)]
pub enum Operand<'a> {
    /// Plain elements.
    Raw(&'a [u8]),
    /// What [`Reduction::combine`](crate::Reduction::combine) wrote.
    Partial(&'a [u8]),
}

impl<'a> Operand<'a> {
    pub(crate) fn bytes(self) -> &'a [u8] {
        let (Self::Raw(bytes) | Self::Partial(bytes)) = self;
        bytes
    }
}

/// An operand that is not what the local reduction was told to expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed operand")]
pub struct Malformed;

/// How a writer packs an exact partial. Every reader takes them all, and the sum is the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packing {
    /// Each element is a float of about twice its width, so that writing and reading only copy.
    Plain,
    /// Each element is whole bytes.
    Quick,
    /// Each element is whole nibbles, which saves two bits of it and takes longer to write and to read.
    Tight,
}

/// What came of making a partial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Combined {
    /// The partial's length.
    pub length: usize,
    /// False if an operand of a sum has a NaN or an infinity, and perhaps if the sum overflows.
    pub is_finite: bool,
}
