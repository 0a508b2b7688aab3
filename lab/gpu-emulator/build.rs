//! Builds the emulated driver, as a library of the real driver's name.

use std::process::Command;

const KERNELS: &str = "../../crates/gpu/kernels";

fn main() {
    println!("cargo::rerun-if-changed=driver\ncargo::rerun-if-changed={KERNELS}");
    let folder = std::env::var("OUT_DIR").expect("Cargo sets it");
    let status = Command::new("c++")
        .args(["-O1", "-std=c++17", "-shared", "-fPIC", "-Wl,-soname,libcuda.so", "-I", KERNELS])
        .args(["-ffp-contract=off", "-fno-strict-aliasing", "-U_FORTIFY_SOURCE"])
        // A GPU faults on a misaligned access, and treats a shift that is too long differently.
        .args(["-fsanitize=alignment,bounds,shift", "-fsanitize-undefined-trap-on-error"])
        .args(["driver/driver.cpp", "-o", &format!("{folder}/libcuda.so")])
        .status();
    assert!(status.expect("the emulator needs a C++ compiler").success());
}
