//! Carries a signal handler's exception past native code that would drop it.
//!
//! Until the interpreter next runs, each handler has a stand-in, which calls it and keeps what it raises.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use crate::pending::{raise_soon, soon, take_kept};

thread_local! {
    /// Whether the stand-ins are in place.
    static IS_UP: Cell<bool> = const { Cell::new(false) };
}

/// Gives `value` back. No handler raises until the interpreter next runs.
#[pyfunction]
pub fn shelter(py: Python<'_>, value: Py<PyAny>) -> PyResult<Py<PyAny>> {
    if !IS_UP.get() {
        stand_in(py, take_kept())?;
    }
    Ok(value)
}

/// Runs through `steps` under the `lock`. If they are native, no handler runs while it is held.
#[pyfunction]
pub fn run_locked(lock: Bound<'_, PyAny>, steps: Bound<'_, PyAny>) -> PyResult<()> {
    let mut steps = steps.try_iter()?;
    lock.call_method0("acquire")?;
    let done = steps.try_for_each(|it| it.map(drop));
    lock.call_method0("release").and(done)
}

#[pyclass(frozen)]
struct StandIn {
    handler: Py<PyAny>,
    /// A handler may be given its stand-in by `signal.signal`, and set it again later. It then keeps nothing.
    is_relieved: AtomicBool,
}

#[pymethods]
impl StandIn {
    /// A handler that is written in Python ends the shelter as it begins, so another is put up after it.
    /// An earlier handler's exception must not be raised there, or this one would never run.
    #[pyo3(signature = (*args))]
    fn __call__(&self, args: &Bound<'_, PyTuple>) -> PyResult<()> {
        let call = || self.handler.call1(args.py(), args).map(drop);
        if self.is_relieved.load(Relaxed) {
            return call();
        }
        let mut raised = take_kept();
        raised.extend(call().err());
        stand_in(args.py(), raised)
    }
}

fn stand_in(py: Python<'_>, mut raised: Vec<PyErr>) -> PyResult<()> {
    let mut stand_ins = Vec::new();
    for signal in 1..=libc::SIGRTMAX() {
        let old = handler_of(py, signal)?;
        if !old.is_callable() {
            continue;
        }
        let handler = match old.cast::<StandIn>().map(Bound::get) {
            Ok(it) if it.is_relieved.load(Relaxed) => it.handler.clone_ref(py),
            Err(_) => old.clone().unbind(),
            Ok(_) => continue,
        };
        if action_of(signal).is_none() {
            continue;
        }
        let stand_in = Bound::new(py, StandIn { handler, is_relieved: false.into() })?;
        if replace(signal, &old, &stand_in, &mut raised).is_err() {
            break;
        }
        stand_ins.push((signal, stand_in.unbind()));
    }
    if !stand_ins.is_empty() {
        IS_UP.set(true);
        soon(|py| relieve(py, stand_ins)).or_else(|relieve| relieve(py))?;
    }
    raise_soon(py, raised)
}

fn relieve(py: Python<'_>, stand_ins: Vec<(c_int, Py<StandIn>)>) -> PyResult<()> {
    let mut raised = Vec::new();
    IS_UP.set(false);
    for (signal, stand_in) in stand_ins {
        let handler = stand_in.get().handler.bind(py);
        stand_in.get().is_relieved.store(true, Relaxed);
        if handler_of(py, signal)?.is(&stand_in) {
            replace(signal, stand_in.bind(py), handler, &mut raised)?;
        }
    }
    raise_soon(py, raised)
}

/// The kernel's, unless that is to ignore the signal. `system` ignores Ctrl-C for a while, on any thread, and to
/// put that back after it has ended would ignore Ctrl-C for good.
fn action_of(signal: c_int) -> Option<libc::sigaction> {
    let mut action = MaybeUninit::<libc::sigaction>::zeroed();
    // SAFETY: It only fills in `action`, for which zeros are valid.
    let (status, action) = unsafe {
        (libc::sigaction(signal, std::ptr::null(), action.as_mut_ptr()), action.assume_init())
    };
    (status == 0 && action.sa_sigaction != libc::SIG_IGN).then_some(action)
}

/// `_signal` is `signal` without the wrappers, which are written in Python.
fn handler_of(py: Python<'_>, signal: c_int) -> PyResult<Bound<'_, PyAny>> {
    static GET: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    GET.import(py, "_signal", "getsignal")?.call1((signal,))
}

/// Python first runs any handlers that are due, which may raise, or may set another in the `old` one's place.
///
/// It fails on any thread but the main one.
fn replace(
    signal: c_int,
    old: &Bound<'_, PyAny>,
    new: &Bound<'_, PyAny>,
    raised: &mut Vec<PyErr>,
) -> PyResult<()> {
    static SET: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = old.py();
    let mut set = |handler: &Bound<'_, PyAny>| loop {
        match SET.import(py, "_signal", "signal")?.call1((signal, handler)) {
            Err(error) if is_a_handlers(py, &error) => raised.push(error),
            previous => return previous.map(Bound::unbind),
        }
    };
    // Python also sets the kernel's action, which `siginterrupt` or a library may have changed since.
    let action = action_of(signal);
    let previous = set(new)?;
    if !previous.is(old) {
        set(previous.bind(py))?;
    }
    if let Some(action) = action
        && (previous.is(old) || previous.bind(py).is_instance_of::<StandIn>())
    {
        // SAFETY: The action is the one that the kernel gave.
        unsafe { libc::sigaction(signal, &raw const action, std::ptr::null_mut()) };
    }
    Ok(())
}

/// Python's own handler is the one that has no frame.
fn is_a_handlers(py: Python<'_>, error: &PyErr) -> bool {
    error.traceback(py).is_some() || error.is_instance_of::<PyKeyboardInterrupt>(py)
}
