//! One timeout for waits that follow one another.

use std::io;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

/// A timeout that has begun to run.
#[derive(Clone, Copy)]
pub struct Countdown {
    pub whole: Duration,
    began: Instant,
}

impl Countdown {
    pub fn start(whole: Duration) -> Self {
        Self { whole, began: Instant::now() }
    }

    pub fn endless() -> Self {
        Self::start(Duration::MAX)
    }

    pub fn rest(self) -> Duration {
        self.whole.saturating_sub(self.began.elapsed())
    }

    /// Runs `work` that takes no timeout on a thread, which is left to finish alone if the time runs out. A name
    /// server may be silent, and to list the interfaces waits for whoever is changing any network of the machine.
    pub fn within<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let (sender, result) = channel();
        let thread = std::thread::Builder::new().name("graywire-start".into());
        let thread = thread.spawn(move || drop(sender.send(work())))?;
        match result.recv_timeout(self.rest()) {
            Err(RecvTimeoutError::Timeout) => Err(self.expiry()),
            result => {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
                result.map_err(io::Error::other)
            }
        }
    }

    /// Fails once the time is up, so that whatever would have been asked next is not blamed for that.
    pub fn check(self) -> io::Result<()> {
        if self.rest().is_zero() { Err(self.expiry()) } else { Ok(()) }
    }

    fn expiry(self) -> io::Error {
        io::Error::new(io::ErrorKind::TimedOut, format!("the start's {:?} ran out", self.whole))
    }
}
