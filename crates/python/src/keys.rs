//! The job's secret, for the rendezvous at PyTorch's store.

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// The key that a value of `GRAYWIRE_KEY` stands for.
#[pyfunction]
pub fn read_key(text: &str) -> PyResult<Vec<u8>> {
    let key = graywire::read_key(text).map_err(|error| PyValueError::new_err(error.to_string()))?;
    Ok(key.0.into())
}
