//! Finds the function that the program called, and has it [watched](crate::watch) for an exception.
//!
//! `graywire._unwinding` says why, and has what is done if there is one.

use std::cell::Cell;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyString};

use crate::pending::running;
use crate::{hooks, watch};

/// The flag of a generator's code.
const GENERATOR: u32 = 0x20;

/// What a frame's module has to do with a call.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// Its functions make calls.
    Entry,
    /// Its frames can lie between a caller and a stream.
    Between,
    /// Any other of PyTorch's.
    Torch,
    Foreign,
}

/// Runs `fence` unless the function that the caller called returns, or raises the call's own `error`.
#[pyfunction]
#[pyo3(signature = (fence, error = None))]
pub fn on_unwinding(fence: Bound<'_, PyAny>, error: Option<Bound<'_, PyAny>>) -> PyResult<()> {
    static WATCHER: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = fence.py();
    let (true, Some(innermost)) = (runs_handlers(py)?, running(py)) else { return Ok(()) };
    let frame = entered(innermost)?;
    let watcher = match watch::watcher_of(&frame) {
        Some(watcher) => watcher,
        None => {
            let watcher = WATCHER.import(py, "graywire._unwinding", "Watcher")?.call0()?;
            watcher.setattr(intern!(py, "frame"), &frame)?;
            watcher.setattr(intern!(py, "fences"), PyList::empty(py))?;
            watcher
        }
    };
    watcher.getattr(intern!(py, "fences"))?.cast::<PyList>()?.append(fence)?;
    if let Some(error) = error {
        watcher.setattr(intern!(py, "error"), error)?;
    }
    watch::watch(frame, watcher.unbind())
}

/// Whether the interpreter may run a handler on the way out of Graywire's own functions.
#[pyfunction]
pub fn needs_watch(py: Python<'_>) -> PyResult<bool> {
    static IS_OLD: PyOnceLock<bool> = PyOnceLock::new();
    Ok(*IS_OLD.get_or_init(py, || py.version_info() < (3, 11)) || hooks::is_hooked(py)?)
}

/// Whether this is the main thread. Once it is, it stays so, and asking runs no Python.
#[pyfunction]
pub fn runs_handlers(py: Python<'_>) -> PyResult<bool> {
    thread_local! {
        static IS_MAIN: Cell<bool> = const { Cell::new(false) };
    }
    static THREADING: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    if !IS_MAIN.get() {
        let threading =
            THREADING.get_or_try_init(py, || py.import("threading").map(Bound::unbind))?.bind(py);
        let main = threading.call_method0(intern!(py, "main_thread"))?;
        let own = threading.call_method0(intern!(py, "get_ident"))?;
        IS_MAIN.set(main.getattr(intern!(py, "ident"))?.eq(own)?);
    }
    Ok(IS_MAIN.get())
}

/// A tensor's class, a mode or autograd may put frames of its own between an entry and the backend.
fn entered(mut frame: Bound<'_, PyAny>) -> PyResult<Bound<'_, PyAny>> {
    let py = frame.py();
    let (mut entered, mut is_foreign) = (frame.clone(), false);
    loop {
        let caller = frame.getattr(intern!(py, "f_back"))?;
        if caller.is_none() {
            return Ok(entered);
        }
        let role = role_of(&caller)?;
        let is_between = matches!(role, Role::Entry | Role::Between);
        if is_foreign && is_between {
            // A signal handler has interrupted that frame.
            return Ok(entered);
        }
        // A generator is a context manager, whose exit the caller called.
        if role == Role::Entry || (frame.is(&entered) && (is_between || is_generator(&frame)?)) {
            entered = caller.clone();
        } else if is_override(&caller)? {
            is_foreign = false;
        } else if role == Role::Foreign {
            is_foreign = true;
        }
        frame = caller;
    }
}

fn role_of(frame: &Bound<'_, PyAny>) -> PyResult<Role> {
    let py = frame.py();
    let globals = frame.getattr(intern!(py, "f_globals"))?;
    let name = globals.cast::<PyDict>()?.get_item(intern!(py, "__name__"))?;
    let name = name.as_ref().and_then(|it| it.cast::<PyString>().ok()?.to_str().ok());
    let name = name.unwrap_or_default();
    Ok(match (name.rsplit_once('.').unwrap_or_default().0, name) {
        // The packages below these are programs, such as `train`, which make calls as a user does.
        ("graywire" | "graywire.torch", _) => Role::Between,
        (
            _,
            "torch.distributed.distributed_c10d"
            | "torch.distributed.c10d_logger"
            | "torch.distributed._functional_collectives",
        ) => Role::Entry,
        (_, "torch._ops" | "torch.overrides" | "torch.utils._device") => Role::Between,
        // Those of `@deprecated`.
        (_, "typing_extensions" | "warnings" | "_py_warnings") => Role::Between,
        _ if name.starts_with("torch.") => Role::Torch,
        _ => Role::Foreign,
    })
}

fn is_generator(frame: &Bound<'_, PyAny>) -> PyResult<bool> {
    let py = frame.py();
    let flags = frame.getattr(intern!(py, "f_code"))?.getattr(intern!(py, "co_flags"))?;
    Ok(flags.extract::<u32>()? & GENERATOR != 0)
}

fn is_override(frame: &Bound<'_, PyAny>) -> PyResult<bool> {
    let py = frame.py();
    let name = frame.getattr(intern!(py, "f_code"))?.getattr(intern!(py, "co_name"))?;
    Ok(matches!(name.extract(), Ok("__torch_function__" | "__torch_dispatch__")))
}
