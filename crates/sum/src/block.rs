//! A block of 256 elements as `f64` *words*, and the range of their exponents.

/// The elements in a block.
pub const BLOCK: usize = 256;

/// One word for each element of a block.
#[derive(Clone)]
#[repr(align(64))]
pub struct Layer(pub [f64; BLOCK]);

impl Layer {
    pub const ZERO: Self = Self([0.0; BLOCK]);

    #[inline(always)]
    pub fn bits_mut(&mut self) -> &mut [u64; BLOCK] {
        bytemuck::cast_mut(&mut self.0)
    }
}

pub const SIGN: u64 = 1 << 63;

/// The range of exponents in a block.
#[derive(Clone, Copy)]
pub struct ExponentRange {
    /// Taken from every exponent but that of zero.
    pub base: u16,
    /// The width of what is left.
    pub bits: u8,
}

impl ExponentRange {
    /// The range that narrows nothing.
    pub const WHOLE: Self = Self { base: 0, bits: 11 };

    #[inline(always)]
    pub fn around(words: &Layer) -> Self {
        let (mut below_least, mut most) = (u64::MAX, 0);
        for word in &words.0 {
            // Zero wraps round, and so does not count as the least.
            below_least = below_least.min((word.to_bits() << 1).wrapping_sub(1));
            most = most.max(word.to_bits() << 1);
        }
        let base = (below_least.wrapping_add(1) >> 53).saturating_sub(1);
        let bits = ((most >> 53) - base).max(1).ilog2() + 1;
        Self { base: base as u16, bits: bits as u8 }
    }

    /// The bits that narrowing saves.
    #[inline(always)]
    pub fn shift(self) -> u8 {
        11 - self.bits
    }

    /// The base, in the place of an exponent.
    #[inline(always)]
    pub fn offset(self) -> u64 {
        u64::from(self.base) << 52
    }

    #[inline(always)]
    pub fn narrow(self, word: u64) -> u64 {
        let magnitude = (word & !SIGN).saturating_sub(self.offset());
        word & SIGN | magnitude << self.shift()
    }

    #[inline(always)]
    pub fn widen(self, narrow: u64) -> u64 {
        let magnitude = (narrow & !SIGN) >> self.shift();
        let base = if magnitude == 0 { 0 } else { self.offset() };
        (narrow & SIGN | magnitude).wrapping_add(base)
    }
}
