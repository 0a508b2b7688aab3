//! Acts on the process's exit status, which Python's own exit handlers are not told.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::path::PathBuf;

use pyo3::exceptions::PyMemoryError;
use pyo3::prelude::*;

unsafe extern "C" {
    fn on_exit(handler: unsafe extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

/// Makes an empty file as the process exits, if its status is 0.
#[pyfunction]
pub fn create_at_success(path: PathBuf) -> PyResult<()> {
    // SAFETY: the handler gets the box that it expects, once. Python never unloads this library.
    match unsafe { on_exit(create, Box::into_raw(Box::new(path)).cast()) } {
        0 => Ok(()),
        _ => Err(PyMemoryError::new_err("there is no room for another exit handler")),
    }
}

unsafe extern "C" fn create(status: c_int, path: *mut c_void) {
    // SAFETY: `create_at_success` gave up this box, and nothing else has its address.
    let path = unsafe { Box::from_raw(path.cast::<PathBuf>()) };
    if status == 0 {
        let _ = std::fs::File::create(*path);
    }
}
