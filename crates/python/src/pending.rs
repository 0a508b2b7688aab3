//! Work for the main thread, at the next point where the interpreter could run a signal handler.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};

use pyo3::prelude::*;

type Job = Box<dyn FnOnce(Python<'_>) -> PyResult<()> + Send>;

/// The job's error is raised at that point, as a handler's is. It is given back if the interpreter's queue is full.
pub fn soon(job: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'static) -> Result<(), Job> {
    let job: *mut Job = Box::into_raw(Box::new(Box::new(job)));
    // SAFETY: The interpreter gives the pointer to `run` once if it takes it, and otherwise it is still ours.
    unsafe {
        match pyo3::ffi::Py_AddPendingCall(Some(run), job.cast()) {
            0 => Ok(()),
            _ => Err(*Box::from_raw(job)),
        }
    }
}

extern "C" fn run(job: *mut c_void) -> c_int {
    // SAFETY: `soon` made the pointer from a box, and nothing else has it.
    let job = unsafe { Box::from_raw(job.cast::<Job>()) };
    Python::try_attach(|py| job(py).map_err(|error| error.restore(py)))
        .map_or(0, |done| if done.is_ok() { 0 } else { -1 })
}
