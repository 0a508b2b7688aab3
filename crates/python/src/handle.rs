//! Waiting, in a way that other threads and Ctrl-C can live with.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use graywire::Done;
use pyo3::prelude::*;

use crate::error::{GraywireError, raise};

/// How often a waiting thread lets the interpreter run its signal handlers.
pub const SIGNAL_PERIOD: Duration = Duration::from_millis(50);

/// Runs `work`, which knows nothing of signals, on a thread that is left to finish alone if one comes.
pub fn interruptibly<T: Send + 'static>(
    py: Python<'_>,
    work: impl FnOnce() -> T + Send + 'static,
) -> PyResult<T> {
    let (sender, receiver) = mpsc::channel();
    std::thread::Builder::new().spawn(move || drop(sender.send(work())))?;
    py.detach(move || {
        loop {
            match receiver.recv_timeout(SIGNAL_PERIOD) {
                Ok(value) => return Ok(value),
                Err(mpsc::RecvTimeoutError::Timeout) => Python::attach(|py| py.check_signals())?,
                Err(_) => return Err(GraywireError::new_err("the starting thread panicked")),
            }
        }
    })
}

/// A request that is under way.
#[pyclass(frozen)]
pub struct Handle {
    pub handle: graywire::Handle,
    pub communicator: graywire::Communicator,
}

#[pymethods]
impl Handle {
    /// Whether the request ends within `timeout`. If a signal handler raises, the communicator's calls
    /// are abandoned first, so that no array changes behind the back of the code that catches it.
    fn wait(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<bool> {
        let start = Instant::now();
        while !self.handle.is_done() {
            let left =
                timeout.map_or(Duration::MAX, |timeout| timeout.saturating_sub(start.elapsed()));
            if left.is_zero() {
                return Ok(false);
            }
            if py.detach(|| self.handle.wait_timeout(left.min(SIGNAL_PERIOD))).is_none() {
                py.check_signals().inspect_err(|_| py.detach(|| self.communicator.abandon()))?;
            }
        }
        // Unpins the arrays, which a handle that is kept around should not go on holding.
        drop(self.handle.take_buffers());
        Ok(true)
    }

    /// Waits, and gives a receive's sender or a join's count of committed collectives.
    fn result(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        self.wait(py, None)?;
        Ok(match py.detach(|| self.handle.wait()).map_err(raise)? {
            Done::Joined { committed, .. } => Some(committed),
            Done::Received(sender) => Some(sender.into()),
            Done::Finished => None,
        })
    }
}
