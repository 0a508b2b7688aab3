//! The compiled eBPF object is checked in, and must be what its source compiles to.

use std::fs::read;
use std::io::Write;
use std::path::Path;
use std::process::Command;

/// The harness would hide what `eprintln!` says of a test that passes.
fn skip(why: &str) {
    let _ = writeln!(std::io::stderr(), "skipped the eBPF object's comparison: {why}");
}

#[test]
fn the_object_is_built_from_its_source() {
    let has = |tool| Command::new(tool).arg("--version").output().is_ok();
    if !has("clang") || !has("llvm-strip") || !Path::new("/usr/include/bpf").exists() {
        return skip("it needs clang, llvm-strip and libbpf's headers");
    }
    let (home, folder) = (Path::new(env!("CARGO_MANIFEST_DIR")), tempfile::tempdir().unwrap());
    let mut build = Command::new(home.join("../../scripts/build-bpf"));
    assert!(build.arg(folder.path().join("colours.o")).status().unwrap().success());
    let is_same = |name| {
        read(folder.path().join(name)).unwrap() == read(home.join("bpf").join(name)).unwrap()
    };
    if !is_same("colours.tools") {
        return skip("the object was built by other tools");
    }
    assert!(is_same("colours.o"), "run scripts/build-bpf");
}
