//! A block of 256 elements as floating-point *words*, and the range of their exponents.

use bytemuck::Pod;
use num_traits::{PrimInt, WrappingAdd, WrappingSub};

/// The elements in a block.
pub const BLOCK: usize = 256;

/// One word for each element of a block. A word is an `f64`, or an `f32` if the layer is *short*.
#[derive(Clone)]
#[repr(align(64))]
pub struct Layer<F = f64>(pub [F; BLOCK]);

impl Layer {
    pub const ZERO: Self = Self([0.0; BLOCK]);

    #[inline(always)]
    pub fn bits(&self) -> &[u64; BLOCK] {
        bytemuck::cast_ref(&self.0)
    }

    #[inline(always)]
    pub fn bits_mut(&mut self) -> &mut [u64; BLOCK] {
        bytemuck::cast_mut(&mut self.0)
    }
}

/// A layer of `f32`s.
pub type Short = Layer<f32>;

/// The same as little-endian bytes, which may lie anywhere, as in a partial.
pub type Floats = [u8; 4 * BLOCK];

/// The bits of a word. A number is encoded to the same bytes from either width.
pub trait Word: Pod + PrimInt + WrappingAdd + WrappingSub + Into<u64> {
    const BITS: usize = 8 * size_of::<Self>();
    const IS_SHORT: bool = Self::BITS == 32;
    const EXPONENT_BITS: u8 = if Self::IS_SHORT { 8 } else { 11 };
    const FRACTION_BITS: usize = Self::BITS - 1 - Self::EXPONENT_BITS as usize;
    /// What makes its exponent that of an `f64`.
    const REBIAS: u16 = 1024 - (1 << (Self::EXPONENT_BITS - 1));
    const SIGN: Self;

    /// The low bits of `bits`.
    fn truncate(bits: u64) -> Self;
    /// The number that the word stands for.
    fn value(self) -> f64;
    /// The word for `value`, if one is exact.
    fn of(value: f64) -> Option<Self>;
    /// The nearest `f32` to its number.
    fn to_short(self) -> f32;
    /// The word for `value`.
    fn from_short(value: f32) -> Self;
}

impl Word for u64 {
    const SIGN: Self = 1 << 63;

    #[inline(always)]
    fn truncate(bits: u64) -> Self {
        bits
    }

    #[inline(always)]
    fn value(self) -> f64 {
        f64::from_bits(self)
    }

    #[inline(always)]
    fn of(value: f64) -> Option<Self> {
        Some(value.to_bits())
    }

    #[inline(always)]
    fn to_short(self) -> f32 {
        self.value() as f32
    }

    #[inline(always)]
    fn from_short(value: f32) -> Self {
        f64::from(value).to_bits()
    }
}

impl Word for u32 {
    const SIGN: Self = 1 << 31;

    #[inline(always)]
    fn truncate(bits: u64) -> Self {
        bits as Self
    }

    #[inline(always)]
    fn value(self) -> f64 {
        f32::from_bits(self).into()
    }

    #[inline(always)]
    fn of(value: f64) -> Option<Self> {
        (f64::from(value as f32) == value).then_some((value as f32).to_bits())
    }

    #[inline(always)]
    fn to_short(self) -> f32 {
        f32::from_bits(self)
    }

    #[inline(always)]
    fn from_short(value: f32) -> Self {
        value.to_bits()
    }
}

/// The range of exponents in a block, as those of `f64`s.
#[derive(Clone, Copy)]
pub struct ExponentRange {
    /// Taken from every exponent but that of zero.
    pub base: u16,
    /// The width of what is left.
    pub bits: u8,
}

impl ExponentRange {
    /// The range that narrows nothing.
    #[inline(always)]
    pub fn whole<W: Word>() -> Self {
        Self { base: W::REBIAS, bits: W::EXPONENT_BITS }
    }

    /// There is none for short words unless each is zero or normal, since the others have a
    /// different form in an `f64`.
    #[inline(always)]
    pub fn around<W: Word>(words: &[W; BLOCK]) -> Option<Self> {
        let (mut below_least, mut most) = (W::max_value(), W::zero());
        for &word in words {
            // Zero wraps round, and so does not count as the least.
            below_least = below_least.min((word << 1).wrapping_sub(&W::one()));
            most = most.max(word << 1);
        }
        if most.is_zero() {
            return Some(Self { base: 0, bits: 1 });
        }
        let exponent = |doubled: W| (doubled >> (W::FRACTION_BITS + 1)).into() as u16;
        let (least, most) = (exponent(below_least + W::one()), exponent(most));
        let base = least.saturating_sub(1);
        let bits = (most - base).max(1).ilog2() as u8 + 1;
        let fits = !W::IS_SHORT || least > 0 && most < 255;
        fits.then_some(Self { base: base + W::REBIAS, bits })
    }

    /// Whether every number in the range is normal as an `f32`.
    #[inline(always)]
    pub fn is_short(self) -> bool {
        self.bits <= 7
            && (u32::REBIAS + 1..=u32::REBIAS + 255 - (1 << self.bits)).contains(&self.base)
    }

    /// The bits that narrowing saves.
    #[inline(always)]
    pub fn shift<W: Word>(self) -> usize {
        usize::from(W::EXPONENT_BITS - self.bits)
    }

    /// The base, in the place of an exponent.
    #[inline(always)]
    pub fn offset<W: Word>(self) -> W {
        W::truncate(self.base.saturating_sub(W::REBIAS).into()) << W::FRACTION_BITS
    }

    #[inline(always)]
    pub fn narrow<W: Word>(self, word: W) -> W {
        let magnitude = (word & !W::SIGN).max(self.offset()) - self.offset();
        word & W::SIGN | magnitude << self.shift::<W>()
    }

    #[inline(always)]
    pub fn widen<W: Word>(self, narrow: W) -> W {
        let magnitude = (narrow & !W::SIGN) >> self.shift::<W>();
        let base = if magnitude.is_zero() { W::zero() } else { self.offset() };
        (narrow & W::SIGN | magnitude).wrapping_add(&base)
    }

    /// The bits of a narrow word that [`widen`](Self::widen) has no room for. A writer sets them
    /// only in a number that is too long to be short.
    #[inline(always)]
    pub fn excess<W: Word>(self) -> W {
        if W::IS_SHORT { !(W::max_value() << self.shift::<W>()) } else { W::zero() }
    }
}
