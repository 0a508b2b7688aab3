//! A stand-in for CUDA's driver, so that the tests of sums on a GPU run without one.
//!
//! It runs the kernel's own source, and the product reaches it by the calls that reach a real
//! driver. It cannot show a compiler's bug, weak memory ordering, how the real driver answers, or
//! any speed. `GRAYWIRE_TEST_GPU=real` gives the same tests the machine's own driver.

#![allow(unsafe_code)]

use std::sync::LazyLock;

use libloading::Library;

static DRIVER: LazyLock<Library> = LazyLock::new(|| {
    // SAFETY: the library is this crate's own.
    unsafe { Library::new(concat!(env!("OUT_DIR"), "/libcuda.so")) }.expect("it has been built")
});

/// Whether the tests have a real GPU.
pub fn is_real() -> bool {
    std::env::var_os("GRAYWIRE_TEST_GPU").is_some_and(|it| it == "real")
}

/// Loads the emulator, unless the GPU is real. Whoever then asks for CUDA's driver gets the
/// emulator, which has that name.
pub fn install() {
    if !is_real() {
        LazyLock::force(&DRIVER);
    }
}

/// How an emulated GPU behaves.
#[derive(Clone, Copy)]
#[repr(C)]
pub enum Condition {
    /// As it should.
    Healthy,
    /// No kernel runs until the condition changes.
    Stuck,
    /// Every kernel faults.
    Failed,
    /// It cannot map another process's memory.
    Isolated,
}

/// Changes this process's emulated GPU.
pub fn set_condition(condition: Condition) {
    // SAFETY: that is the function's type.
    let set = unsafe { DRIVER.get::<extern "C" fn(Condition)>("set_condition") };
    set.expect("the emulator has it")(condition);
}
