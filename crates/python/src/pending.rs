//! Work for the main thread, at the next point where the interpreter could run a signal handler.

#![allow(unsafe_code)]

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use pyo3::ffi;
use pyo3::prelude::*;

type Job = Box<dyn FnOnce(Python<'_>) -> PyResult<()> + Send>;

thread_local! {
    /// Exceptions that have yet to be raised, the oldest first.
    static KEPT: RefCell<VecDeque<PyErr>> = const { RefCell::new(VecDeque::new()) };
}

/// How many are in the interpreter's queue.
static JOBS: AtomicUsize = AtomicUsize::new(0);

/// Has the interpreter leave whatever is queued from now on for the next point, and says whether it will. It is for a
/// function that the interpreter has taken from its queue, and that does not raise.
///
/// Python takes 32 entries at each point, and until 3.13 each costs it two semaphores and two readings of the clock.
/// Those versions take a null function for the end of the queue. An entry that raises before that one has been taken
/// would hide the rest from the next point too, so there must be no job of ours. For another library's, see [`wake`].
pub fn end_point() -> bool {
    static IS_OLD: LazyLock<bool> =
        LazyLock::new(|| Python::try_attach(|py| py.version_info() < (3, 13)).unwrap_or(false));
    // SAFETY: Those versions call no null function.
    *IS_OLD && JOBS.load(Relaxed) == 0 && unsafe { ffi::Py_AddPendingCall(None, null_mut()) } == 0
}

/// Makes sure that the interpreter looks at its queue.
pub fn wake() {
    let _ = soon(|_| Ok(()));
}

/// The job's error is raised at that point, as a handler's is. It is given back if the interpreter's queue is full.
pub fn soon(job: impl FnOnce(Python<'_>) -> PyResult<()> + Send + 'static) -> Result<(), Job> {
    let job: *mut Job = Box::into_raw(Box::new(Box::new(job)));
    // SAFETY: The interpreter gives the pointer to `run` once if it takes it, and otherwise it is still ours.
    unsafe {
        match ffi::Py_AddPendingCall(Some(run), job.cast()) {
            0 => Ok(_ = JOBS.fetch_add(1, Relaxed)),
            _ => Err(*Box::from_raw(job)),
        }
    }
}

/// Raises these at the next points, one at each, as the handlers of signals that come together do.
pub fn raise_soon(py: Python<'_>, errors: Vec<PyErr>) -> PyResult<()> {
    let raise = |_: Python<'_>| KEPT.with_borrow_mut(VecDeque::pop_front).map_or(Ok(()), Err);
    for error in errors {
        KEPT.with_borrow_mut(|kept| kept.push_back(error));
        soon(raise).or_else(|raise| raise(py))?;
    }
    Ok(())
}

/// Takes back those that have yet to be raised.
pub fn take_kept() -> Vec<PyErr> {
    KEPT.take().into()
}

/// The innermost frame.
pub fn running(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
    // SAFETY: The interpreter's lock is held, and the result is a borrowed frame or null.
    unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) }
}

extern "C" fn run(job: *mut c_void) -> c_int {
    // SAFETY: `soon` made the pointer from a box, and nothing else has it.
    let job = unsafe { Box::from_raw(job.cast::<Job>()) };
    JOBS.fetch_sub(1, Relaxed);
    run_now(job)
}

/// The body of a function that the interpreter has taken from its queue.
pub fn run_now(job: impl FnOnce(Python<'_>) -> PyResult<()>) -> c_int {
    Python::try_attach(|py| untraced(py, job).map_err(|error| error.restore(py)))
        .map_or(0, |done| if done.is_ok() { 0 } else { -1 })
}

/// Under a profiler or a debugger, Python 3.11 enters no function until the queue is empty, and within a job it
/// takes nothing from the queue. So a handler that began there would never go on.
fn untraced(py: Python<'_>, job: impl FnOnce(Python<'_>) -> PyResult<()>) -> PyResult<()> {
    type Switch = unsafe extern "C" fn(*mut ffi::PyThreadState);
    // They are not in the stable ABI, nor in Python 3.10.
    static SWITCHES: LazyLock<Option<(Switch, Switch)>> = LazyLock::new(|| {
        // SAFETY: The name is that of a function of this type, or of nothing.
        let find = |name: &CStr| unsafe {
            let address = libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr());
            std::mem::transmute::<*mut c_void, Option<Switch>>(address)
        };
        find(c"PyThreadState_EnterTracing").zip(find(c"PyThreadState_LeaveTracing"))
    });
    let Some((suspend, resume)) = *SWITCHES else { return job(py) };
    // SAFETY: The interpreter's lock is held, and the calls are a pair.
    unsafe { suspend(ffi::PyThreadState_Get()) };
    let done = job(py);
    // SAFETY: As above.
    unsafe { resume(ffi::PyThreadState_Get()) };
    done
}
