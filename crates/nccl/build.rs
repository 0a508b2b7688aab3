//! NCCL unloads a plugin with its last communicator, and this one's thread runs on.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
}
