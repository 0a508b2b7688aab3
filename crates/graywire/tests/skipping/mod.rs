//! A test cannot tell Rust's harness that it was skipped, so it tells whoever reads the output.

use std::io::Write;

/// The harness would hide what `eprintln!` says of a test that passes.
pub fn skip(why: &str) {
    let thread = std::thread::current();
    let _ = writeln!(std::io::stderr(), "skipped {}: {why}", thread.name().unwrap_or_default());
}
