//! Run-time dispatch on the processor's vector instructions, and control of its floating-point mode.
//!
//! The arithmetic is plain loops, which [`Isa::run`] compiles once for each instruction set.

#![allow(unsafe_code)]

/// An instruction set that this processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Isa(Level);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Level {
    Portable,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    #[cfg(target_arch = "x86_64")]
    Avx512,
}

impl Isa {
    /// Every instruction set that this processor has, the fastest last.
    pub fn available() -> impl Iterator<Item = Self> {
        let levels = [
            Some(Level::Portable),
            #[cfg(target_arch = "x86_64")]
            x86::has_avx2().then_some(Level::Avx2),
            #[cfg(target_arch = "x86_64")]
            x86::has_avx512().then_some(Level::Avx512),
        ];
        levels.into_iter().flatten().map(Self)
    }

    /// The fastest instruction set that this processor has.
    pub fn best() -> Self {
        Self::available().last().unwrap_or(Self(Level::Portable))
    }

    /// Its name, for a benchmark's report.
    pub fn name(self) -> &'static str {
        match self.0 {
            Level::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => "avx2",
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => "avx512",
        }
    }

    #[inline(always)]
    pub(crate) fn level(self) -> Level {
        self.0
    }

    /// Runs `work`, compiled for this instruction set. Only inlined code is, so `work` and the loops
    /// that it calls are marked `#[inline(always)]`.
    #[inline(always)]
    pub(crate) fn run<R>(self, work: impl FnOnce() -> R) -> R {
        match self.0 {
            Level::Portable => work(),
            // SAFETY: `available` alone makes an `Isa`, after detecting the features.
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => unsafe { x86::on_avx2(work) },
            // SAFETY: as above.
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => unsafe { x86::on_avx512(work) },
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    macro_rules! level {
        ($has:ident, $on:ident: $($feature:tt)*) => {
            pub fn $has() -> bool {
                $(is_x86_feature_detected!($feature))&&*
            }

            $(#[target_feature(enable = $feature)])*
            pub fn $on<R>(work: impl FnOnce() -> R) -> R {
                work()
            }
        };
    }

    level!(has_avx2, on_avx2: "avx2" "fma" "f16c" "bmi1" "bmi2" "lzcnt" "popcnt");
    level!(has_avx512, on_avx512: "avx512f" "avx512bw" "avx512cd" "avx512dq" "avx512vl"
        "avx512vbmi" "avx512vbmi2" "f16c" "bmi1" "bmi2" "lzcnt" "popcnt");
}

/// Runs `work` with rounding to nearest and subnormals honoured, whatever the calling thread had
/// set: PyTorch, for one, can turn on flush-to-zero, and new threads inherit it.
pub fn with_default_floats<R>(work: impl FnOnce() -> R) -> R {
    // A call that is never inlined keeps the compiler from moving arithmetic across the switch.
    #[inline(never)]
    fn apart<R>(work: impl FnOnce() -> R) -> R {
        work()
    }

    let callers = control::read();
    if callers & control::MODE == control::DEFAULT {
        return apart(work);
    }
    control::write(control::DEFAULT);
    let result = apart(work);
    control::write(callers);
    result
}

#[cfg(target_arch = "x86_64")]
mod control {
    use std::arch::asm;

    /// All of MXCSR but the record of past exceptions.
    pub const MODE: u32 = !0x3f;
    pub const DEFAULT: u32 = 0x1f80;

    pub fn read() -> u32 {
        let mut word = 0;
        // SAFETY: stores four bytes into `word`.
        unsafe { asm!("stmxcsr [{}]", in(reg) &raw mut word, options(nostack)) };
        word
    }

    pub fn write(word: u32) {
        // SAFETY: `word` is the state that Rust assumes, or the one that the caller came with.
        unsafe { asm!("ldmxcsr [{}]", in(reg) &raw const word, options(nostack)) };
    }
}

#[cfg(target_arch = "aarch64")]
mod control {
    use std::arch::asm;

    pub const MODE: u64 = !0;
    pub const DEFAULT: u64 = 0;

    pub fn read() -> u64 {
        let word;
        // SAFETY: reads a register that every thread may read.
        unsafe { asm!("mrs {}, fpcr", out(reg) word, options(nostack)) };
        word
    }

    pub fn write(word: u64) {
        // SAFETY: `word` is the state that Rust assumes, or the one that the caller came with.
        unsafe { asm!("msr fpcr, {}", in(reg) word, options(nostack)) };
    }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
mod control {
    pub const MODE: u32 = !0;
    pub const DEFAULT: u32 = 0;

    pub fn read() -> u32 {
        DEFAULT
    }

    pub fn write(_: u32) {}
}
