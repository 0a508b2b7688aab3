//! Learns of an exception in a debugger's or a profiler's function, which the interpreter calls as a frame runs.
//!
//! A signal handler may raise in there too. If the frame is at its return, it ends just as if it had returned, and
//! its caller gets the exception. So while a frame is [watched](crate::watch), those functions are wrapped.

use std::cell::RefCell;

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyTuple;

use crate::pending::running;

/// How many tools `sys.monitoring` has room for.
const TOOLS: u8 = 6;

thread_local! {
    /// The frames that are covered, and whether such a function has raised for each.
    static COVERED: RefCell<Vec<(Py<PyAny>, bool)>> = const { RefCell::new(Vec::new()) };
}

/// Where the interpreter keeps such a function, other than in a frame.
enum Place {
    Profile,
    /// A tool's callback for an event, since Python 3.12.
    Monitor(u8, &'static str),
}

#[pyclass(frozen)]
struct Wrapper(Py<PyAny>);

#[pymethods]
impl Wrapper {
    /// It holds itself, since the function may take it from its place.
    #[pyo3(signature = (*args))]
    fn __call__<'py>(
        this: Bound<'py, Self>,
        args: &Bound<'py, PyTuple>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = this.py();
        let result = this.get().0.bind(py).call1(args);
        let Some(frame) = running(py).filter(is_covered) else { return result };
        // An audit hook may run in what follows the function, and a handler may raise in that too.
        result.and_then(|it| follow(&this, &frame, args, it)).inspect_err(|_| {
            COVERED.with_borrow_mut(|all| all.iter_mut().for_each(|it| it.1 |= it.0.is(&frame)))
        })
    }
}

/// Keeps `frame` covered after the function in `wrapper` has answered `args` with `result`.
fn follow<'py>(
    wrapper: &Bound<'py, Wrapper>,
    frame: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    result: Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    if !args.get_item(0)?.is(frame) {
        return Ok(result); // It is a tool's callback.
    }
    let (py, is_last) = (frame.py(), COVERED.with_borrow(Vec::len) == 1);
    if is_last && args.get_item(1)?.eq("return")? && profile(py)?.is(wrapper) {
        Place::Profile.change(py, unwrap)?;
    }
    // A trace function may name another for its frame, in either of two ways.
    wrap_trace(frame)?;
    wrap(result)
}

/// Whether there is any such function for the thread.
pub fn is_hooked(py: Python<'_>) -> PyResult<bool> {
    Ok(!sys(py)?.call_method0(intern!(py, "gettrace"))?.is_none() || !places(py)?.is_empty())
}

/// Wraps all that will be told of `frame`.
pub fn cover(frame: &Bound<'_, PyAny>) -> PyResult<()> {
    if !is_covered(frame) {
        COVERED.with_borrow_mut(|all| all.push((frame.clone().unbind(), false)));
    }
    wrap_trace(frame)?;
    places(frame.py())?.iter().try_for_each(|place| place.change(frame.py(), wrap))
}

/// Says whether one of them has raised for `frame`, which has ended. After the last frame they are put back.
pub fn release(frame: &Bound<'_, PyAny>) -> bool {
    let (py, covered) =
        (frame.py(), COVERED.with_borrow_mut(|all| all.extract_if(.., |it| it.0.is(frame)).next()));
    if COVERED.with_borrow(Vec::is_empty) {
        // Only an audit hook can refuse, and a wrapper that stays passes every call on.
        let _ = places(py).and_then(|all| all.iter().try_for_each(|it| it.change(py, unwrap)));
    }
    covered.is_some_and(|it| it.1)
}

fn is_covered(frame: &Bound<'_, PyAny>) -> bool {
    COVERED.with_borrow(|all| all.iter().any(|it| it.0.is(frame)))
}

fn wrap_trace(frame: &Bound<'_, PyAny>) -> PyResult<()> {
    let name = intern!(frame.py(), "f_trace");
    let old = frame.getattr(name)?;
    if old.is_none() { Ok(()) } else { frame.setattr(name, wrap(old)?) }
}

fn wrap(function: Bound<'_, PyAny>) -> PyResult<Bound<'_, PyAny>> {
    if !function.is_callable() || function.is_instance_of::<Wrapper>() {
        return Ok(function);
    }
    Ok(Bound::new(function.py(), Wrapper(function.unbind()))?.into_any())
}

fn unwrap(function: Bound<'_, PyAny>) -> PyResult<Bound<'_, PyAny>> {
    let inner = function.cast::<Wrapper>().map(|it| it.get().0.bind(function.py()).clone()).ok();
    Ok(inner.unwrap_or(function))
}

/// Those that are in use. A profiler that is written in C, as `cProfile` is, has no function, and runs no handlers.
fn places(py: Python<'_>) -> PyResult<Vec<Place>> {
    static MONITORING: PyOnceLock<Option<Py<PyAny>>> = PyOnceLock::new();
    let is_profiled = profile(py)?.is_callable();
    let mut places = Vec::from_iter(is_profiled.then_some(Place::Profile));
    let find = || PyResult::Ok(sys(py)?.getattr_opt("monitoring")?.map(Bound::unbind));
    if let Some(monitoring) = MONITORING.get_or_try_init(py, find)? {
        let monitoring = monitoring.bind(py);
        for tool in 0..TOOLS {
            if !monitoring.call_method1(intern!(py, "get_tool"), (tool,))?.is_none() {
                let events = ["LINE", "INSTRUCTION", "PY_RETURN", "PY_UNWIND"];
                places.extend(events.map(|event| Place::Monitor(tool, event)));
            }
        }
    }
    Ok(places)
}

impl Place {
    fn change<'py>(
        &self,
        py: Python<'py>,
        change: fn(Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>>,
    ) -> PyResult<()> {
        match *self {
            Self::Profile => {
                let old = profile(py)?;
                let new = change(old.clone())?;
                if !new.is(old) {
                    sys(py)?.call_method1("setprofile", (new,))?;
                }
            }
            Self::Monitor(tool, event) => {
                let monitoring = sys(py)?.getattr("monitoring")?;
                let event = monitoring.getattr("events")?.getattr(event)?;
                // A callback can be read only by replacing it.
                let swap = |new| monitoring.call_method1("register_callback", (tool, &event, new));
                swap(change(swap(py.None().into_bound(py))?)?)?;
            }
        }
        Ok(())
    }
}

fn profile(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    sys(py)?.call_method0(intern!(py, "getprofile"))
}

fn sys(py: Python<'_>) -> PyResult<&Bound<'_, PyModule>> {
    static SYS: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    Ok(SYS.get_or_try_init(py, || py.import("sys").map(Bound::unbind))?.bind(py))
}
