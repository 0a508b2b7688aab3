//! Memory that the other ranks of the server read where it lies.

use pyo3::prelude::*;

/// It is freed with this object. The stable ABI had no way to export a buffer before Python 3.11.
#[pyclass(frozen)]
pub struct Bucket(pub graywire::Bucket);

#[pymethods]
impl Bucket {
    #[getter]
    fn address(&self) -> usize {
        self.0.memory().cast::<u8>().expose_provenance().get()
    }
}
