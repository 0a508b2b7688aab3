//! Arithmetic that is rounded toward plus infinity.
//!
//! The compiler takes all rounding to be to nearest. So the mode is changed only around a function
//! that is never inlined, and all of whose arithmetic is assembly.

use std::arch::asm;
use std::arch::x86_64::*;
use std::sync::OnceLock;

/// Values of MXCSR. Both record that a result has been rounded, since to set that bit afresh
/// stalls some processors.
static NEAREST: u32 = 0x1fa0;
static UPWARD: u32 = 0x5fa0;

/// While this lives the thread rounds upward, and may do no arithmetic but by its methods.
pub struct Upward(());

macro_rules! operations {
    ($($(#[$doc:meta])* $name:ident: $type:ty = $instruction:literal;)*) => {$(
        $(#[$doc])*
        #[inline]
        #[target_feature(enable = "avx")]
        pub fn $name(&self, mut a: $type, b: $type) -> $type {
            // SAFETY: it changes only a register.
            unsafe {
                asm!(
                    concat!($instruction, " {a}, {a}, {b}"),
                    a = inout(ymm_reg) a,
                    b = in(ymm_reg) b,
                    options(nomem, nostack),
                )
            };
            a
        }
    )*};
}

impl Upward {
    /// Runs `work`, unless an emulator such as Valgrind ignores the mode.
    #[inline]
    #[target_feature(enable = "avx2,fma,f16c")]
    pub fn run<R>(work: impl FnOnce(&Self) -> R) -> Option<R> {
        static IS_HEEDED: OnceLock<bool> = OnceLock::new();
        let is_heeded = || {
            let terms = [1.0, f32::MIN_POSITIVE].map(|it| _mm256_set1_ps(it));
            _mm256_cvtss_f32(Self::apart(|it| it.add(terms[0], terms[1]))) > 1.0
        };
        IS_HEEDED.get_or_init(is_heeded).then(|| Self::apart(work))
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,fma,f16c")]
    fn apart<R>(work: impl FnOnce(&Self) -> R) -> R {
        set_mode(&UPWARD);
        work(&Self(()))
    }

    operations! {
        add: __m256 = "vaddps";
        multiply: __m256 = "vmulps";
        divide: __m256 = "vdivps";
        add_long: __m256d = "vaddpd";
        subtract_long: __m256d = "vsubpd";
    }

    /// Multiplying by one moves the subtraction to units that would be idle.
    #[inline]
    #[target_feature(enable = "avx,fma")]
    pub fn subtract(&self, mut a: __m256, b: __m256) -> __m256 {
        // SAFETY: it changes only a register.
        unsafe {
            asm!(
                "vfnmadd231ps {a}, {b}, {one}",
                a = inout(ymm_reg) a,
                b = in(ymm_reg) b,
                one = in(ymm_reg) _mm256_set1_ps(1.0),
                options(nomem, nostack),
            )
        };
        a
    }
}

impl Drop for Upward {
    #[inline]
    fn drop(&mut self) {
        set_mode(&NEAREST);
    }
}

#[inline]
fn set_mode(mode: &'static u32) {
    // SAFETY: sums run with the default mode, and `Upward` restores that before any other arithmetic.
    unsafe { asm!("ldmxcsr [{}]", in(reg) mode, options(nostack, readonly)) };
}
