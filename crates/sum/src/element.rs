//! Elements as bytes and as numbers.
//!
//! The 16-bit floats are converted here, without branches, so that loops over them vectorise.

use num_traits::{PrimInt, WrappingSub};

use crate::Dtype;

/// A type that buffers hold.
pub trait Element {
    /// The size of one.
    const BYTES: usize;
    /// What arithmetic at native width is done in.
    type Value: Copy + Default;

    /// Reads one from exactly [`Self::BYTES`] bytes.
    fn load(bytes: &[u8]) -> Self::Value;
    /// Writes one to exactly [`Self::BYTES`] bytes. A float is rounded to nearest even.
    fn store(value: Self::Value, bytes: &mut [u8]);
}

/// A floating-point element.
pub trait Float: Element<Value: Into<f64>> {
    /// Whether it is `f64`, which leaves no bits to spare in the words that sums are kept in.
    const FILLS_WORD: bool = Self::BYTES == 8;

    /// Its name at run time.
    const DTYPE: Dtype;
    /// The stored bits of the mantissa.
    const FRACTION_BITS: u32;
    /// The unsigned integer of the same size.
    type Bits: PrimInt + WrappingSub + Into<u64>;

    /// Reads one's bits, less the sign.
    fn magnitude(bytes: &[u8]) -> Self::Bits;
    /// Rounds `value` once, to nearest even, and writes it.
    fn store_rounded(value: f64, bytes: &mut [u8]);
    /// [`Element::load`], for a type of 32 bits or fewer.
    fn load_short(bytes: &[u8]) -> f32;
    /// [`Element::store`], likewise.
    fn store_short(value: f32, bytes: &mut [u8]);
}

/// The upper half of an `f32`.
pub struct Bf16;
/// IEEE 754's binary16.
pub struct F16;

#[inline(always)]
fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    bytes.first_chunk().copied().unwrap_or([0; N])
}

macro_rules! primitives {
    ($canonical:expr => $($type:ty),*) => {$(
        impl Element for $type {
            const BYTES: usize = size_of::<Self>();
            type Value = Self;

            #[inline(always)]
            fn load(bytes: &[u8]) -> Self {
                Self::from_le_bytes(array(bytes))
            }

            #[inline(always)]
            fn store(value: Self, bytes: &mut [u8]) {
                bytes.copy_from_slice(&$canonical(value).to_le_bytes());
            }
        }
    )*};
}

primitives!(std::convert::identity => i64, i32, i16, i8, u8);
primitives!(|x: f64| if x.is_nan() { 0x7ff8 << 48 } else { x.to_bits() } => f64);
primitives!(|x: f32| if x.is_nan() { 0x7fc0 << 16 } else { x.to_bits() } => f32);

impl Element for bool {
    const BYTES: usize = 1;
    type Value = u8;

    #[inline(always)]
    fn load(bytes: &[u8]) -> u8 {
        u8::from(bytes[0] != 0)
    }

    #[inline(always)]
    fn store(value: u8, bytes: &mut [u8]) {
        bytes[0] = value;
    }
}

impl Element for Bf16 {
    const BYTES: usize = 2;
    type Value = f32;

    #[inline(always)]
    fn load(bytes: &[u8]) -> f32 {
        f32::from_bits(u32::from(u16::from_le_bytes(array(bytes))) << 16)
    }

    #[inline(always)]
    fn store(value: f32, bytes: &mut [u8]) {
        let half = if value.is_nan() { 0x7fc0 } else { shift_to_even(value.to_bits(), 16) };
        bytes.copy_from_slice(&(half as u16).to_le_bytes());
    }
}

impl F16 {
    /// The difference between the exponent biases, in the place of an `f32`'s exponent.
    const REBIAS: u32 = (127 - 15) << 23;
    const INFINITY: u32 = 0x7c00;
    const MIN_NORMAL: u32 = 0x0400;
    /// The floats from here up are spaced as the subnormal halves are, so adding it rounds to them.
    const SUBNORMAL_GRID: f32 = 0.5;
}

impl Element for F16 {
    const BYTES: usize = 2;
    type Value = f32;

    #[inline(always)]
    fn load(bytes: &[u8]) -> f32 {
        let half = u32::from(u16::from_le_bytes(array(bytes)));
        let magnitude = half & 0x7fff;
        let on_grid = f32::from_bits(Self::SUBNORMAL_GRID.to_bits() | magnitude);
        let subnormal = (on_grid - Self::SUBNORMAL_GRID).to_bits();
        let rebias = if magnitude < Self::INFINITY { Self::REBIAS } else { 2 * Self::REBIAS };
        let normal = (magnitude << 13) + rebias;
        let bits = if magnitude < Self::MIN_NORMAL { subnormal } else { normal };
        f32::from_bits(bits | (half & 0x8000) << 16)
    }

    #[inline(always)]
    fn store(value: f32, bytes: &mut [u8]) {
        let magnitude = value.abs().to_bits();
        let subnormal = (value.abs() + Self::SUBNORMAL_GRID).to_bits() & 0x7fff;
        let normal = shift_to_even(magnitude.wrapping_sub(Self::REBIAS), 13).min(Self::INFINITY);
        let is_subnormal = magnitude < Self::REBIAS + (Self::MIN_NORMAL << 13);
        let half = if is_subnormal { subnormal } else { normal } | (value.to_bits() >> 16 & 0x8000);
        let half = if value.is_nan() { 0x7e00 } else { half };
        bytes.copy_from_slice(&(half as u16).to_le_bytes());
    }
}

/// Shifts right, rounding to nearest even.
#[inline(always)]
fn shift_to_even(bits: u32, by: u32) -> u32 {
    bits.wrapping_add((1 << (by - 1)) - 1 + (bits >> by & 1)) >> by
}

/// Cuts `value` to 14 bits, and sets the last if anything was lost. Rounding the result to a 16-bit
/// type gives what rounding `value` to it directly would. An `f32` holds those bits unless they are
/// too small to round to anything but zero.
#[inline(always)]
fn to_odd_f32(value: f64) -> f32 {
    const LOST: u64 = (1 << 39) - 1;
    let bits = value.to_bits();
    f64::from_bits((bits | ((bits & LOST) + LOST)) & !LOST) as f32
}

macro_rules! floats {
    ($($type:ty: $dtype:ident, $bits:ty, $fraction_bits:expr, $narrow:expr;)*) => {$(
        impl Float for $type {
            const DTYPE: Dtype = Dtype::$dtype;
            const FRACTION_BITS: u32 = $fraction_bits;
            type Bits = $bits;

            #[inline(always)]
            fn magnitude(bytes: &[u8]) -> $bits {
                <$bits>::from_le_bytes(array(bytes)) & <$bits>::MAX >> 1
            }

            #[inline(always)]
            fn store_rounded(value: f64, bytes: &mut [u8]) {
                Self::store($narrow(value), bytes);
            }

            #[inline(always)]
            fn load_short(bytes: &[u8]) -> f32 {
                Self::load(bytes) as f32
            }

            #[inline(always)]
            fn store_short(value: f32, bytes: &mut [u8]) {
                Self::store(value.into(), bytes);
            }
        }
    )*};
}

floats! {
    f64: F64, u64, 52, std::convert::identity;
    f32: F32, u32, 23, |value| value as f32;
    Bf16: Bf16, u16, 7, to_odd_f32;
    F16: F16, u16, 10, to_odd_f32;
}
