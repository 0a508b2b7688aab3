//! Builds the emulated driver.

fn main() {
    println!("cargo::rerun-if-changed=driver\ncargo::rerun-if-changed=../../crates/gpu/kernels");
    let library = std::env::var("OUT_DIR").expect("Cargo sets it") + "/libcuda.so";
    let status = std::process::Command::new("driver/build").arg(library).status();
    assert!(status.is_ok_and(|it| it.success()), "the emulator did not compile");
}
