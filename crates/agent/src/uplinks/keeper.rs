//! Undoes the agent's changes to routing if it ends, or has been paused for 2 s.
//!
//! A detour hides all later changes to its route. The kernel has no lease for routes, so a shell
//! waits beside the agent, and is replaced each second.

use std::io::{self, Write};
use std::process::Child;
use std::time::{Duration, Instant};

use crate::linux::routes::DETOUR_METRIC;
use crate::process::shell;

const RENEWAL: Duration = Duration::from_secs(1);
/// The kernel closes its input however the agent ends. `$0` is the metric.
const SCRIPT: &str = r#"trap '' HUP INT TERM; [ "$(timeout 2 cat)" ] && exit
for family in 4 6; do ip -$family route flush table all proto redirect metric "$0"; done"#;

/// A shell that does its work when this is dropped, unless it has been dismissed.
pub struct Keeper {
    shell: Child,
    since: Instant,
}

impl Keeper {
    pub fn start() -> io::Result<Self> {
        Ok(Self { shell: shell(SCRIPT, &DETOUR_METRIC.to_string())?, since: Instant::now() })
    }

    pub fn still_serves(&self) -> bool {
        self.since.elapsed() < RENEWAL
    }

    /// Replaces the shell, if that is due, so that long work does not pass for a pause. If no other
    /// can be started, this one runs out.
    pub fn renew(&mut self) {
        if self.since.elapsed() >= RENEWAL {
            self.since = Instant::now();
            if let Ok(new) = Self::start() {
                std::mem::replace(self, new).dismiss();
            }
        }
    }

    pub fn dismiss(mut self) {
        let _ = self.shell.stdin.as_mut().map(|it| it.write_all(b"dismissed"));
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        // This closes its input first.
        let _ = self.shell.wait();
    }
}
