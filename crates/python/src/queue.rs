//! A stream's unfinished calls in order, and which earlier call each must wait for.
//!
//! It runs the [plain](crate::plain) ones itself.

mod entries;

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::time::{Duration, Instant};

use pyo3::intern;
use pyo3::prelude::*;

use self::entries::{Access, Entries, Span};
use crate::handle::SIGNAL_PERIOD;
use crate::plain::PlainCall;
use crate::unwinding::on_unwinding;

/// A caller that waits this soon after an asynchronous call has done nothing in between.
const AT_ONCE: Duration = Duration::from_micros(200);
/// Such a caller, as DTensor is, will probably wait for its next call at once too. So it drives that
/// call itself, if it is this small, for up to this long. A wrong guess costs that much overlap.
const SMALL_BYTES: usize = 256 << 10;
const HEAD_START: Duration = Duration::from_micros(500);

/// The queues that have had plain calls.
static QUEUES: Mutex<Vec<Weak<Mutex<State>>>> = Mutex::new(Vec::new());

/// No Python code runs while it is locked, so neither a signal handler nor a fork finds it locked.
#[pyclass(frozen)]
pub struct Queue {
    state: Arc<Mutex<State>>,
    listing: Once,
}

#[derive(Default)]
struct State {
    entries: Entries,
    /// The address of the latest asynchronous plain call, and when its caller went on.
    latest: Option<(usize, Instant)>,
    /// Whether that call was waited for at once.
    is_caller_eager: bool,
    /// While a thread tends the queue, whether a call has come since it last looked.
    tending: Option<bool>,
}

#[pymethods]
impl Queue {
    #[new]
    fn new() -> Self {
        Self { state: Arc::default(), listing: Once::new() }
    }

    /// Adds calls. For each it gives the call before it, and the latest whose memory it must wait for.
    fn extend(
        &self,
        py: Python<'_>,
        calls: Vec<(Py<PyAny>, Access)>,
    ) -> Vec<[Option<Py<PyAny>>; 2]> {
        let entries = &mut self.state().entries;
        let add = |(call, access)| {
            let earlier = [entries.last(), entries.rival(&access)];
            let earlier = earlier.map(|it| it.map(|it| it.clone_ref(py)));
            entries.push(call, access, false);
            earlier
        };
        calls.into_iter().map(add).collect()
    }

    /// The oldest call whose `has_finished` is false. Those before it are dropped.
    fn oldest<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        loop {
            let oldest = self.state().entries.first().map(|it| it.bind(py).clone());
            match oldest {
                Some(it) if has_finished(&it)? => self.state().entries.remove(&it),
                oldest => return Ok(oldest),
            }
        }
    }

    fn all(&self, py: Python<'_>) -> Vec<Py<PyAny>> {
        self.state().entries.calls().map(|it| it.clone_ref(py)).collect()
    }

    /// Makes a plain call, and has the caller's frame watched. It does nothing, and says so, if the
    /// call would have to wait for the memory of an earlier one, or follow one that is not plain.
    ///
    /// `tend` starts a thread that calls [`tend`](Self::tend), if the flight recorder needs one.
    fn run(
        &self,
        call: &Bound<'_, PlainCall>,
        blocks: bool,
        tend: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<bool> {
        let (py, plain) = (call.py(), call.get());
        self.listing.call_once(|| {
            let mut queues = lock(&QUEUES);
            queues.retain(|it| it.strong_count() > 0);
            queues.push(Arc::downgrade(&self.state));
        });
        self.sweep(py)?;
        let tend = tend.filter(|_| !blocks);
        while let Some(tend) = tend.filter(|_| self.state().tending.replace(true).is_none()) {
            tend.call0().inspect_err(|_| self.state().tending = None)?;
        }
        let [read, written] = plain.handle.get().ranges();
        let is_small = read.len().max(written.len()) <= SMALL_BYTES;
        let access =
            Access(vec![(read.start, read.end)], vec![(written.start, written.end)], false);
        let mut state = self.state();
        if !state.entries.are_plain() || state.entries.rival(&access).is_some() {
            return Ok(false);
        }
        let patience = match blocks {
            true => Some(SIGNAL_PERIOD),
            false => {
                let is_eager = std::mem::take(&mut state.is_caller_eager);
                (is_eager && is_small && state.entries.first().is_none()).then_some(HEAD_START)
            }
        };
        state.entries.push(call.clone().into_any().unbind(), access, true);
        drop(state);
        plain.awaits_recorder.store(tend.is_some(), Relaxed);
        plain.handle.get().start_for(py, patience, true);
        let rest = || {
            if blocks {
                self.finish(call)?
            } else {
                drop(self.sweep(py)?)
            }
            on_unwinding(call.getattr(intern!(py, "fence"))?, None)
        };
        rest().inspect_err(|_| plain.fence(py))?;
        if !blocks {
            self.state().latest = Some((call.as_ptr().addr(), Instant::now()));
        }
        Ok(true)
    }

    /// Waits until a plain call has finished, and says whether it succeeded. If a signal handler
    /// raises meanwhile, this rank is fenced.
    fn wait(&self, call: &Bound<'_, PlainCall>) -> PyResult<bool> {
        let (py, plain) = (call.py(), call.get());
        self.finish(call).and_then(|()| py.check_signals()).inspect_err(|_| plain.fence(py))?;
        Ok(plain.has_succeeded())
    }

    /// Learns that the caller has begun to wait for a plain call.
    fn note_wait(&self, call: &Bound<'_, PlainCall>) {
        let mut state = self.state();
        if let Some((latest, since)) = state.latest.take() {
            state.is_caller_eager = latest == call.as_ptr().addr() && since.elapsed() < AT_ONCE;
        }
    }

    /// Finishes the plain calls that have ended. It says whether to come again.
    fn tend(&self, py: Python<'_>) -> PyResult<bool> {
        self.sweep(py).inspect_err(|_| self.state().tending = None)?;
        let mut state = self.state();
        let is_needed = state.tending == Some(true) || state.entries.has_plain();
        state.tending = is_needed.then_some(false);
        Ok(is_needed)
    }

    /// The spans of other queues' open plain calls that overlap `span`, and that write it unless this
    /// use `writes`.
    fn spans_beside(&self, py: Python<'_>, span: Span, writes: bool) -> Vec<Span> {
        let is_open =
            |it: &Py<PyAny>| it.cast_bound::<PlainCall>(py).is_ok_and(|it| !it.get().has_ended());
        let queues = Vec::from_iter(lock(&QUEUES).iter().filter_map(Weak::upgrade));
        let mut spans = Vec::new();
        for other in queues.iter().filter(|it| !Arc::ptr_eq(it, &self.state)) {
            let entries = &lock(other).entries;
            spans.extend(entries.users(span, writes).filter(|it| is_open(it.1)).map(|it| it.0));
        }
        spans
    }
}

impl Queue {
    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }

    /// Finishes the oldest calls while they are plain and have ended. It gives the next, if that is plain.
    fn sweep<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PlainCall>>> {
        loop {
            match self.oldest(py)?.and_then(|it| it.cast_into::<PlainCall>().ok()) {
                Some(oldest) if oldest.get().has_ended() => oldest.get().land(py)?,
                oldest => return Ok(oldest),
            }
        }
    }

    /// Finishes calls from the oldest on, up to this one.
    fn finish(&self, call: &Bound<'_, PlainCall>) -> PyResult<()> {
        let py = call.py();
        while let Some(oldest) = self.sweep(py)?.filter(|_| !call.get().has_finished()) {
            oldest.get().handle.get().wait(py, None)?;
            oldest.get().land(py)?;
        }
        Ok(())
    }
}

fn has_finished(call: &Bound<'_, PyAny>) -> PyResult<bool> {
    match call.cast::<PlainCall>() {
        Ok(plain) => Ok(plain.get().has_finished()),
        Err(_) => call.getattr(intern!(call.py(), "has_finished"))?.is_truthy(),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
