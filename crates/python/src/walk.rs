//! Sorts the objects that a walk over the interpreter's heap meets, which are too many for Python.
#![allow(unsafe_code)]

use pyo3::prelude::*;
use pyo3::types::{PyList, PyType};
use pyo3::{ffi, intern};
use rustc_hash::{FxHashMap, FxHashSet};

/// Remembers objects by their addresses.
#[pyclass]
pub struct Walk {
    seen: FxHashSet<usize>,
}

#[pymethods]
impl Walk {
    #[new]
    fn new(seen: Vec<usize>) -> Self {
        Self { seen: seen.into_iter().collect() }
    }

    /// The objects that are new and that the collector tracks, in groups. A group's objects are of
    /// one type, and its functions have the same globals.
    fn sort<'py>(&mut self, objects: &Bound<'py, PyList>) -> PyResult<Vec<Vec<Bound<'py, PyAny>>>> {
        let py = objects.py();
        let function = py.import("types")?.getattr("FunctionType")?.cast_into::<PyType>()?;
        let (mut places, mut groups) = (FxHashMap::default(), Vec::new());
        for object in objects {
            // SAFETY: `object` is a live reference, and this thread is attached to the interpreter.
            let is_tracked = unsafe { ffi::PyObject_GC_IsTracked(object.as_ptr()) } == 1;
            if !is_tracked || !self.seen.insert(object.as_ptr().addr()) {
                continue;
            }
            let key = match object.is_exact_instance(&function) {
                true => object.getattr(intern!(py, "__globals__"))?.as_ptr().addr(),
                false => object.get_type_ptr().addr(),
            };
            let place = *places.entry(key).or_insert_with(|| {
                groups.push(Vec::new());
                groups.len() - 1
            });
            groups[place].push(object);
        }
        Ok(groups)
    }
}
