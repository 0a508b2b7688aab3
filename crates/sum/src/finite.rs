//! Looks for a NaN or an infinity among elements that are in the cache.

use crate::{Dtype, Isa};

/// Whether all these `elements` are finite, as integers always are.
pub fn are_finite(dtype: Dtype, elements: &[u8]) -> bool {
    Isa::best().run(
        #[inline(always)]
        || scan(dtype, elements),
    )
}

/// Adding one to an exponent carries into the sign only if the exponent is all ones.
#[inline(always)]
pub(crate) fn scan(dtype: Dtype, elements: &[u8]) -> bool {
    let exponents: u64 = match dtype {
        Dtype::F64 => 0x7ff0_0000_0000_0000,
        Dtype::F32 => 0x7f80_0000_7f80_0000,
        Dtype::Bf16 => 0x7f80_7f80_7f80_7f80,
        Dtype::F16 => 0x7c00_7c00_7c00_7c00,
        _ => return true,
    };
    let ones = exponents & !(exponents << 1);
    let add = |any: u64, word: &[u8; 8]| any | ((u64::from_le_bytes(*word) & exponents) + ones);
    let ((words, rest), mut last) = (elements.as_chunks(), [0; 8]);
    last[..rest.len()].copy_from_slice(rest);
    words.iter().fold(add(0, &last), add) & (exponents + ones) == 0
}
