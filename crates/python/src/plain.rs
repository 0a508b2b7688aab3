//! Collectives of PyTorch's that need no copy and wait for no other call's memory.
//!
//! They are made, waited for and finished with no Python, and with no thread but the caller's and
//! the engine's. The stream's other calls see each as an `Operation`: see `graywire.torch._plain`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyTuple};

use crate::communicator::Communicator;
use crate::handle::Handle;
use crate::shelter::shelter;

/// The values of PyTorch's `WorkResult`.
const SUCCESS: u8 = 0;
const COMM_ERROR: u8 = 2;

/// One such call.
#[pyclass(frozen, subclass)]
pub struct PlainCall {
    #[pyo3(get, name = "native")]
    pub handle: Py<Handle>,
    communicator: Py<Communicator>,
    /// Whether it succeeded, once it has finished.
    outcome: OnceLock<bool>,
    /// Whether the flight recorder has yet to ask for its future, and a thread is sure to finish it.
    pub awaits_recorder: AtomicBool,
    /// That future, until the call has finished.
    verdict: Mutex<Option<Py<PyAny>>>,
}

#[pymethods]
impl PlainCall {
    #[new]
    fn new(handle: Py<Handle>, communicator: &Bound<'_, PyAny>) -> PyResult<Self> {
        let communicator =
            communicator.getattr(intern!(communicator.py(), "_native"))?.extract()?;
        let (outcome, awaits_recorder, verdict) = Default::default();
        Ok(Self { handle, communicator, outcome, awaits_recorder, verdict })
    }

    #[getter]
    pub fn has_finished(&self) -> bool {
        self.outcome.get().is_some()
    }

    #[getter]
    pub fn has_succeeded(&self) -> bool {
        self.outcome.get() == Some(&true)
    }

    /// Finishes a call that has ended, and before which all have finished.
    pub fn land(&self, py: Python<'_>) -> PyResult<()> {
        let has_succeeded = self.handle.get().has_succeeded();
        self.outcome.get_or_init(|| has_succeeded);
        let verdict = self.verdict().take();
        verdict.map_or(Ok(()), |it| self.complete(it.bind(py)))
    }

    /// Ends it, and fences this rank, whose caller has been given an exception that is not the call's.
    pub fn fence(&self, py: Python<'_>) {
        self.communicator.get().interrupt(py, vec![self.handle.clone_ref(py)], true);
    }
}

impl PlainCall {
    /// Whether the engine has done with it.
    pub fn has_ended(&self) -> bool {
        self.handle.get().under_way().is_some_and(|it| it.finished_at().is_some())
    }

    fn complete(&self, verdict: &Bound<'_, PyAny>) -> PyResult<()> {
        let result = if self.has_succeeded() { SUCCESS } else { COMM_ERROR };
        verdict.call_method1(intern!(verdict.py(), "set_result"), (result,)).map(drop)
    }

    fn verdict(&self) -> MutexGuard<'_, Option<Py<PyAny>>> {
        self.verdict.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The `get_future_result` of a plain call's `work`.
///
/// The flight recorder drops any exception, even Ctrl-C's, so its question runs no Python. pybind11
/// runs handlers all the same, just after it has found the method, so they are sheltered.
#[pyfunction]
pub fn find_verdict(work: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
    let py = work.py();
    let call = work.getattr(intern!(py, "_operations"))?.get_item(0)?.cast_into::<PlainCall>()?;
    if call.get().has_finished() || call.get().awaits_recorder.load(Relaxed) {
        return shelter(py, Py::new(py, Verdict(call.unbind()))?.into_any());
    }
    // It is the program that asks, and it may wait for that future alone.
    Ok(work.getattr(intern!(py, "_future_result"))?.unbind())
}

/// pybind11 would take a built-in method for its own, and so for no override.
#[pyclass(frozen)]
struct Verdict(Py<PlainCall>);

#[pymethods]
impl Verdict {
    fn __call__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        static FUTURE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        static COMPLETE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let call = self.0.get();
        if call.has_succeeded() {
            return COMPLETE.import(py, "graywire.torch._work", "_VERDICTS")?.get_item(SUCCESS);
        }
        let devices = PyTuple::new(py, [PyList::empty(py)])?;
        let future = FUTURE.import(py, "torch._C", "Future")?.call1(devices)?;
        call.awaits_recorder.store(false, Relaxed);
        // Another thread may have run meanwhile.
        if call.has_finished() {
            call.complete(&future)?;
            return Ok(future);
        }
        Ok(call.verdict().get_or_insert(future.unbind()).bind(py).clone())
    }
}
