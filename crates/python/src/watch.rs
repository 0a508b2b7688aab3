//! Learns how a frame of the main thread ends, before its caller can do anything more with a communicator.
//!
//! A frame that is held keeps its last instruction, which is a return unless an exception took it off the stack.
//! It also keeps its callers' variables alive. So for a while it is looked at wherever a handler could run, and
//! after that whenever the thread comes back to a communicator.

#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyBytes;
use pyo3::{ffi, intern};

use crate::hooks;
use crate::pending::{end_point, run_now, running, wake};

/// The interpreter takes so many polls at each point, unless it is [stopped](end_point).
const POLLS_A_POINT: u32 = 32;
/// They must end, as under a profiler Python 3.11 stays at one point until they do.
const MOST_POLLS: u32 = 128 * POLLS_A_POINT;

/// A watcher that raises this often is taken to do so of itself.
const MOST_TRIES: u32 = 100;

thread_local! {
    /// Each frame with its watcher. The innermost is last.
    static WATCHES: RefCell<Vec<(Py<PyAny>, Py<PyAny>)>> = const { RefCell::new(Vec::new()) };
    /// A poll is queued unless this is 0.
    static POLLS_LEFT: Cell<u32> = const { Cell::new(0) };
    /// The frame that was running at the last poll.
    static LAST: RefCell<Option<Py<PyAny>>> = const { RefCell::new(None) };
}

/// Calls `watcher` if an exception ends `frame`, and again if a second exception cuts that short. It is given `True`
/// then, and if the exception was a [hook's](hooks).
///
/// It takes the place of any watcher that the frame had.
#[pyfunction]
pub fn watch(frame: Bound<'_, PyAny>, watcher: Py<PyAny>) -> PyResult<()> {
    // A poll may come in a frame that cannot import, such as that of a named tuple's constructor.
    instruction_names(frame.py())?;
    let old = WATCHES.with_borrow_mut(|watches| {
        let old = watches.pop_if(|(it, _)| it.is(&frame));
        watches.push((frame.clone().unbind(), watcher));
        old
    });
    match POLLS_LEFT.replace(MOST_POLLS) {
        0 => poll_soon(),
        _ => wake(),
    }
    drop(old);
    hooks::cover(&frame)
}

/// That of the innermost frame that this thread has had watched.
#[pyfunction]
pub fn watcher(py: Python<'_>) -> Option<Py<PyAny>> {
    WATCHES.with_borrow(|watches| watches.last().map(|(_, watcher)| watcher.clone_ref(py)))
}

/// The same, if that frame is `frame`.
pub fn watcher_of<'py>(frame: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    WATCHES.with_borrow(|watches| {
        watches.last().filter(|it| it.0.is(frame)).map(|it| it.1.bind(frame.py()).clone())
    })
}

/// Ends the watches of the frames that have ended.
pub fn settle(py: Python<'_>) -> PyResult<()> {
    let mut done = Ok(());
    let frames: Vec<_> =
        WATCHES.with_borrow(|watches| watches.iter().map(|it| it.0.bind(py).clone()).collect());
    for frame in frames.into_iter().rev() {
        if !has_ended(&frame)? {
            continue;
        }
        // An audit hook may run here, and so may a handler that raises, or that settles this watch itself.
        let has_returned = has_returned(&frame)?;
        let watch = WATCHES.with_borrow_mut(|it| it.extract_if(.., |it| it.0.is(&frame)).next());
        let Some((_, watcher)) = watch else { continue };
        let mut is_interrupted = hooks::release(&frame);
        if has_returned && !is_interrupted {
            continue;
        }
        for _ in 0..MOST_TRIES {
            match if is_interrupted { watcher.call1(py, (true,)) } else { watcher.call0(py) } {
                Ok(_) => break,
                // The caller may get this in place of the call's own error.
                Err(error) => (done, is_interrupted) = (Err(error), true),
            }
        }
    }
    done
}

fn poll_soon() {
    // SAFETY: `poll` takes no argument.
    if POLLS_LEFT.get() > 0 && unsafe { ffi::Py_AddPendingCall(Some(poll), null_mut()) } != 0 {
        POLLS_LEFT.set(0);
    }
}

/// Counts a poll that has ended, and queues the next.
fn poll_again(has_raised: bool) {
    let skips = POLLS_LEFT.get() > POLLS_A_POINT && !has_raised && end_point();
    POLLS_LEFT.set(POLLS_LEFT.get().saturating_sub(if skips { POLLS_A_POINT } else { 1 }));
    poll_soon();
}

/// Nothing has ended while the frame that was running at the last poll still is. That is so for most
/// polls, which must therefore cost next to nothing.
extern "C" fn poll(_: *mut c_void) -> c_int {
    // SAFETY: The interpreter's lock is held, and the pointer is only compared.
    let frame = unsafe { ffi::PyEval_GetFrame() }.cast();
    let is_as_it_was = LAST.with_borrow(|it| it.as_ref().is_some_and(|it| it.as_ptr() == frame));
    if is_as_it_was && POLLS_LEFT.get() > 1 {
        poll_again(false);
        if POLLS_LEFT.get() > 0 {
            return 0;
        }
    }
    run_now(|py| {
        let done = settle(py);
        if WATCHES.with_borrow(Vec::is_empty) {
            POLLS_LEFT.set(0);
        }
        poll_again(done.is_err());
        drop(LAST.replace(running(py).filter(|_| POLLS_LEFT.get() > 0).map(Bound::unbind)));
        done
    })
}

/// A greenlet's frame is off the stack while another runs. The collector is told of a frame once that has ended.
fn has_ended(frame: &Bound<'_, PyAny>) -> PyResult<bool> {
    // SAFETY: The interpreter's lock is held, and the object is alive.
    let is_tracked = unsafe { ffi::PyObject_GC_IsTracked(frame.as_ptr()) } != 0;
    Ok(is_tracked && !is_on_stack(frame)?)
}

fn is_on_stack(frame: &Bound<'_, PyAny>) -> PyResult<bool> {
    let Some(mut it) = running(frame.py()) else { return Ok(false) };
    while !it.is(frame) && !it.is_none() {
        it = it.getattr(intern!(frame.py(), "f_back"))?;
    }
    Ok(it.is(frame))
}

fn instruction_names(py: Python<'_>) -> PyResult<&Bound<'_, PyAny>> {
    static NAMES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    NAMES.import(py, "opcode", "opname")
}

fn has_returned(frame: &Bound<'_, PyAny>) -> PyResult<bool> {
    let py = frame.py();
    let code = frame.getattr(intern!(py, "f_code"))?.getattr(intern!(py, "co_code"))?;
    let last: usize = frame.getattr(intern!(py, "f_lasti"))?.extract()?;
    let instruction = code.cast::<PyBytes>()?.as_bytes()[last];
    let name = instruction_names(py)?.get_item(instruction)?;
    Ok(matches!(name.extract()?, "RETURN_VALUE" | "RETURN_CONST"))
}
