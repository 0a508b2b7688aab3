//! A lack of descriptors or of the kernel's memory. It is no fault of a peer's and usually passes, so what it stopped is
//! tried again shortly. Meanwhile the sockets concerned are not polled, since they would stay ready.

use std::io;
use std::time::Duration;

use graywire_os::tuning::POLL_INTERVAL;

/// Whether the last attempts have met one.
#[derive(Default)]
pub struct Shortage(bool);

impl Shortage {
    pub fn is_cause_of(error: &io::Error) -> bool {
        matches!(
            error.raw_os_error(),
            Some(libc::EMFILE | libc::ENFILE | libc::ENOBUFS | libc::ENOMEM | libc::ETOOMANYREFS)
        )
    }

    /// The result's value, if it has one. An error that tells of a shortage is noted.
    pub fn check<T>(&mut self, result: io::Result<T>) -> Option<T> {
        result.inspect_err(|error| self.0 |= Self::is_cause_of(error)).ok()
    }

    pub fn lasts(&self) -> bool {
        self.0
    }

    /// How long until the next attempt.
    pub fn patience(&self) -> Option<Duration> {
        self.0.then_some(POLL_INTERVAL)
    }
}
