//! Waiting, in a way that other threads and Ctrl-C can live with.

use std::cell::Cell;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};
use std::time::{Duration, Instant};

use graywire::{Done, Request, StreamEnd};
use pyo3::prelude::*;

use crate::error::{GraywireError, raise};
use crate::standing::Standing;

/// How often a waiting thread lets the interpreter run its signal handlers.
pub const SIGNAL_PERIOD: Duration = Duration::from_millis(50);

thread_local! {
    static RUNS_HANDLERS: Cell<bool> = const { Cell::new(true) };
}

/// Says that this thread is not the main one, and so need not wake to run signal handlers while it waits for a call.
/// Each wake takes the interpreter's lock, which a few thousand such threads would leave to nobody else.
#[pyfunction]
pub fn wait_soundly() {
    RUNS_HANDLERS.set(false);
}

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

/// A request, which starts when it is told to or when it is first waited for.
///
/// A signal handler may raise between any two Python calls. Since the handle exists before the request
/// starts, no request is ever under way without one.
#[pyclass(frozen)]
pub struct Handle {
    communicator: graywire::Communicator,
    standing: Arc<Standing>,
    request: Mutex<Request>,
    /// If it is a send or a receive.
    pub stream: Option<StreamEnd>,
    allowed: Mutex<Option<Duration>>,
    /// How many recoveries there had been when the request started.
    recoveries: OnceLock<u64>,
    started: OnceLock<graywire::Handle>,
}

#[pymethods]
impl Handle {
    /// Starts the request, unless it has started.
    #[pyo3(signature = (is_awaited = false))]
    pub fn start(&self, py: Python<'_>, is_awaited: bool) {
        self.started(py, is_awaited);
    }

    /// How long a collective or a message may take, once it has started.
    #[getter]
    fn deadline(&self) -> Duration {
        self.communicator.deadline()
    }

    /// Gives the request this long to end in, in place of its usual time, unless it has started.
    pub fn allow(&self, time: Duration) {
        *self.allowed.lock().unwrap_or_else(PoisonError::into_inner) = Some(time);
    }

    /// Lets a send or a receive that has started last `time` more at most.
    fn limit(&self, py: Python<'_>, time: Duration) {
        if let Some(handle) = self.started.get().filter(|it| !it.is_done()) {
            py.detach(|| self.communicator.limit(handle, time));
        }
    }

    /// Whether a send or a receive that has not started would fail for want of a recovery.
    fn needs_recovery(&self, py: Python<'_>) -> bool {
        py.detach(|| {
            let request = self.request.lock().unwrap_or_else(PoisonError::into_inner);
            self.communicator.needs_recovery(&request)
        })
    }

    /// Breaks the stream of a send or a receive.
    pub fn break_stream(&self, py: Python<'_>) {
        py.detach(|| self.stream.into_iter().for_each(|it| self.communicator.break_stream(it)));
    }

    /// Whether the request ends within `timeout`. If a signal handler raises, the communicator's calls
    /// are abandoned first, so that no array changes behind the back of the code that catches it.
    fn wait(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<bool> {
        let start = Instant::now();
        let handle = self.started(py, timeout.is_none());
        while !handle.is_done() {
            py.check_signals().inspect_err(|_| py.detach(|| self.communicator.abandon()))?;
            let left =
                timeout.map_or(Duration::MAX, |timeout| timeout.saturating_sub(start.elapsed()));
            if left.is_zero() && !self.communicator.is_inherited() {
                return Ok(false);
            }
            // A forked child is given an error here, though its copy of the request never ends.
            let turn = if RUNS_HANDLERS.get() { left.min(SIGNAL_PERIOD) } else { left };
            if py.detach(|| handle.wait_timeout(turn)).is_some() {
                break;
            }
        }
        // Unpins the arrays, which a handle that is kept around should not go on holding.
        drop(handle.take_buffers());
        Ok(true)
    }

    /// Waits, and returns the request's error. So whatever this raises came from a signal handler.
    fn error(&self, py: Python<'_>) -> PyResult<Option<PyErr>> {
        Ok(self.outcome(py)?.err().map(raise))
    }

    /// Like `error`, for when the caller is being told, so that it becomes the communicator's failure.
    fn report(&self, py: Python<'_>) -> PyResult<Option<PyErr>> {
        let error = self.outcome(py)?.err();
        // An old handle's error says nothing about a communicator that has recovered since.
        if self.recoveries.get() == Some(&self.standing.recoveries()) {
            error.iter().for_each(|error| self.standing.note_error(error));
            if self.stream.is_some() && matches!(error, Some(graywire::Error::Failed { .. })) {
                self.standing.note_failed_transfer();
            }
        }
        Ok(error.map(raise))
    }

    /// Waits, and gives a receive's sender or a join's count of committed collectives.
    fn result(&self, py: Python<'_>) -> PyResult<Option<u64>> {
        Ok(match self.outcome(py)?.map_err(raise)? {
            Done::Joined { committed, .. } => {
                self.standing.note_recovery(py, &self.communicator)?;
                Some(committed)
            }
            Done::Received(sender) => Some(sender.into()),
            Done::Finished | Done::Shrunk { .. } => None,
        })
    }
}

impl Handle {
    pub fn new(
        communicator: graywire::Communicator,
        standing: Arc<Standing>,
        request: Request,
    ) -> Self {
        let (allowed, recoveries, started) = Default::default();
        let (stream, request) = (request.stream(), Mutex::new(request));
        Self { communicator, standing, request, stream, allowed, recoveries, started }
    }

    /// The request, if it has started.
    pub fn under_way(&self) -> Option<&graywire::Handle> {
        self.started.get()
    }

    /// If the caller is about to wait, it does the engine's work itself for a while, which saves waking
    /// the engine's thread and being woken in turn.
    fn started(&self, py: Python<'_>, is_awaited: bool) -> &graywire::Handle {
        let start = || {
            let mut slot = self.request.lock().unwrap_or_else(PoisonError::into_inner);
            // This runs once, so what is left in the request's place is never used.
            let request = std::mem::replace(&mut *slot, Request::Join);
            let allowed = *self.allowed.lock().unwrap_or_else(PoisonError::into_inner);
            match allowed {
                Some(time) => self.communicator.submit_within(request, time),
                None if is_awaited => self.communicator.run_for(request, SIGNAL_PERIOD),
                None => self.communicator.submit(request),
            }
        };
        self.recoveries.get_or_init(|| self.standing.recoveries());
        self.started.get().unwrap_or_else(|| py.detach(|| self.started.get_or_init(start)))
    }

    pub fn outcome(&self, py: Python<'_>) -> PyResult<Result<Done, graywire::Error>> {
        self.wait(py, None)?;
        // The request has ended, so this does not block.
        Ok(self.started(py, true).wait())
    }
}
