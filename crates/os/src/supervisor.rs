//! The `graywire.run` that has started this process, if one has.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::host::ancestors;

/// Has it give this host's place to a spare, or says why it cannot.
pub fn hand_over() -> Result<(), String> {
    let words = std::env::var("GRAYWIRE_SUPERVISOR").unwrap_or_default();
    let named = words.split(' ').next().and_then(|it| it.parse().ok());
    // In a container that number may be another process's.
    let launcher = named.filter(|&pid| ancestors().any(|it| it.pid == pid));
    let launcher =
        launcher.ok_or("is not under `python -m graywire.run`, which keeps the spares")?;
    kill(Pid::from_raw(launcher as i32), Signal::SIGUSR1)
        .map_err(|error| format!("has a launcher that cannot be signalled: {error}"))
}
