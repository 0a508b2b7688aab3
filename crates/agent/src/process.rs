//! What every part of the agent needs of its process.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use nix::time::ClockId;

/// Writes one line to standard error, in one write, and does not mind a reader that has gone.
pub(crate) fn log(text: std::fmt::Arguments<'_>) {
    use std::io::Write;
    let _ = std::io::stderr().write_all(format!("graywire agent: {text}\n").as_bytes());
}

/// A number that no earlier process has used.
pub(crate) fn fresh() -> std::io::Result<u64> {
    getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))
}

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Into::into).unwrap_or_default()
}

/// Starts a shell that outlives this process, and whose input closes when that ends.
pub fn shell(script: &str, argument: &str) -> std::io::Result<Child> {
    Command::new("sh").args(["-c", script, argument]).stdin(Stdio::piped()).process_group(0).spawn()
}
