//! Waiting, in a way that other threads and Ctrl-C can live with.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, PoisonError, mpsc};
use std::time::{Duration, Instant};

use graywire::{Done, Error, Request, StreamEnd};
use pyo3::prelude::*;

use crate::error::{GraywireError, raise};
use crate::memory::PinnedBuffers;
use crate::standing::Standing;

/// How often a waiting thread lets the interpreter run its signal handlers.
pub const SIGNAL_PERIOD: Duration = Duration::from_millis(50);

pub const IN_USE: &str = "the array overlaps one in a call that is still under way, and one of the two \
    calls writes it; wait for that call first, or use another array";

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
    is_refused: AtomicBool,
}

#[pymethods]
impl Handle {
    /// Starts the request, unless it has started. One whose memory is in use is refused.
    ///
    /// If it `counts`, its caller may make other calls before it is told of that, so the refused
    /// request keeps its place: a collective fences this rank, and a message breaks its stream.
    #[pyo3(signature = (is_awaited = false, counts = false))]
    pub fn start(&self, py: Python<'_>, is_awaited: bool, counts: bool) {
        self.started(py, is_awaited, counts);
    }

    /// Starts a request that counts, and says whether it succeeds before signal handlers are due.
    fn succeeds_soon(&self, py: Python<'_>) -> bool {
        self.started(py, true, true);
        self.has_succeeded()
    }

    /// The error of a request that has been refused as it started.
    #[getter]
    fn refusal(&self) -> Option<PyErr> {
        self.is_refused.load(Relaxed).then(|| raise(Error::Invalid(IN_USE.into())))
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

    /// Ends the unfinished requests of its communicator.
    fn abandon(&self, py: Python<'_>) {
        py.detach(|| self.communicator.abandon());
    }

    /// Breaks the stream of a send or a receive.
    pub fn break_stream(&self, py: Python<'_>) {
        py.detach(|| self.stream.into_iter().for_each(|it| self.communicator.break_stream(it)));
    }

    /// Whether the request ends within `timeout`. If a signal handler raises, the communicator's calls
    /// are abandoned first, so that no array changes behind the back of the code that catches it.
    pub fn wait(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<bool> {
        let start = Instant::now();
        let handle = self.started(py, timeout.is_none(), false);
        while !handle.is_done() {
            py.check_signals().inspect_err(|_| self.abandon(py))?;
            let left =
                timeout.map_or(Duration::MAX, |timeout| timeout.saturating_sub(start.elapsed()));
            if left.is_zero() && !self.communicator.is_inherited() {
                return Ok(false);
            }
            // A forked child is given an error here, though its copy of the request never ends.
            let turn = if RUNS_HANDLERS.get() { left.min(SIGNAL_PERIOD) } else { left };
            if py.detach(|| handle.is_done_within(turn)) {
                break;
            }
        }
        // Unpins the arrays, which a handle that is kept around should not go on holding.
        drop(handle.take_buffers());
        Ok(true)
    }

    /// Waits, and returns the request's error. So whatever this raises came from a signal handler.
    fn error(&self, py: Python<'_>) -> PyResult<Option<PyErr>> {
        self.wait(py, None)?;
        Ok(self.started(py, true, false).peek().err().map(raise))
    }

    /// Like `error`, for when the caller is being told, so that it becomes the communicator's failure.
    fn report(&self, py: Python<'_>) -> PyResult<Option<PyErr>> {
        let error = self.outcome(py)?.err();
        // An old handle's error is no failure of a communicator that has recovered since.
        if self.is_current() {
            error.iter().for_each(|error| self.standing.note_error(error));
            if self.stream.is_some() && matches!(error, Some(Error::Failed { .. })) {
                self.standing.note_failed_transfer();
            }
        }
        Ok(error.map(raise))
    }

    /// For a caller that has only asked whether the request has ended, and may never wait. An error
    /// becomes the communicator's failure, unless there has been a recovery since.
    fn notice(&self, py: Python<'_>) -> PyResult<()> {
        self.wait(py, None)?;
        let is_invalid = matches!(self.started(py, true, false).peek(), Err(Error::Invalid(_)));
        if self.is_current() && !is_invalid {
            self.report(py)?;
        }
        Ok(())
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
        let (allowed, recoveries, started, is_refused) = Default::default();
        let (stream, request) = (request.stream(), Mutex::new(request));
        Self { communicator, standing, request, stream, allowed, recoveries, started, is_refused }
    }

    /// The request, if it has started.
    pub fn under_way(&self) -> Option<&graywire::Handle> {
        self.started.get()
    }

    /// Whether it has ended, and well. If it has ended, its arrays are unpinned.
    pub fn has_succeeded(&self) -> bool {
        self.under_way().is_some_and(|handle| {
            drop(handle.take_buffers());
            handle.is_done() && handle.peek().is_ok()
        })
    }

    /// The addresses that a request which has not started will read, and those that it will write.
    pub fn ranges(&self) -> [Range<usize>; 2] {
        let mut request = self.request.lock().unwrap_or_else(PoisonError::into_inner);
        request.buffers_mut().map(|it| PinnedBuffers::ranges(&**it)).unwrap_or_default()
    }

    fn started(&self, py: Python<'_>, is_awaited: bool, counts: bool) -> &graywire::Handle {
        self.start_for(py, is_awaited.then_some(SIGNAL_PERIOD), counts)
    }

    /// If the caller is about to wait, it does the engine's work itself for as long as it has
    /// `patience`, which saves waking the engine's thread and being woken in turn.
    pub fn start_for(
        &self,
        py: Python<'_>,
        patience: Option<Duration>,
        counts: bool,
    ) -> &graywire::Handle {
        if let Some(handle) = self.started.get() {
            return handle;
        }
        let request = || self.request.lock().unwrap_or_else(PoisonError::into_inner);
        let is_free = request().buffers_mut().is_none_or(|it| PinnedBuffers::claim(py, &mut **it));
        let start = || {
            // This runs once, so what is left in the request's place is never used.
            let request = std::mem::replace(&mut *request(), Request::Join);
            let allowed = *self.allowed.lock().unwrap_or_else(PoisonError::into_inner);
            match (allowed, patience) {
                _ if !is_free => self.refuse(request, counts),
                (Some(time), _) => self.communicator.submit_within(request, time),
                (None, Some(patience)) => self.communicator.run_for(request, patience),
                (None, None) => self.communicator.submit(request),
            }
        };
        self.recoveries.get_or_init(|| self.standing.recoveries());
        py.detach(|| self.started.get_or_init(start))
    }

    fn refuse(&self, mut request: Request, counts: bool) -> graywire::Handle {
        self.is_refused.store(true, Relaxed);
        match self.stream {
            Some(stream) if counts => self.communicator.break_stream(stream),
            None if counts => {
                // A fenced member counts a collective, and never touches its memory.
                self.communicator.abandon();
                _ = self.communicator.submit(std::mem::replace(&mut request, Request::Join)).wait();
            }
            _ => {}
        }
        self.communicator.refuse(request, Error::Invalid(IN_USE.into()))
    }

    fn is_current(&self) -> bool {
        self.recoveries.get() == Some(&self.standing.recoveries())
    }

    /// Waits for an outcome that the caller will be given.
    pub fn outcome(&self, py: Python<'_>) -> PyResult<Result<Done, Error>> {
        let since = graywire::now();
        self.wait(py, None)?;
        // The request has ended, so this does not block.
        Ok(self.started(py, true, false).wait_since(since))
    }
}
