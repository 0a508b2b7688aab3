//! Memory that the other ranks of the server read where it lies.

use graywire::{Error, Uncopied};
use pyo3::prelude::*;

use crate::error::raise;
use crate::memory::Memory;

/// It is freed with this object. The stable ABI had no way to export a buffer before Python 3.11.
#[pyclass(frozen)]
pub struct Bucket(pub graywire::RawBucket);

#[pymethods]
impl Bucket {
    #[getter]
    fn address(&self) -> usize {
        self.0.memory().cast::<u8>().expose_provenance().get()
    }

    fn keep_next_result(&self) -> Option<KeptResult> {
        self.0.keep_next_result().map(KeptResult)
    }
}

/// An all-reduce's result, which has not been written to its bucket.
#[pyclass(frozen)]
pub struct KeptResult(graywire::KeptResult);

#[pymethods]
impl KeptResult {
    /// Fills `out` with its bytes from `start` on, or says that the bucket has them after all.
    fn copy(&self, py: Python<'_>, start: usize, out: &Memory) -> PyResult<bool> {
        match py.detach(|| out.write(|out| self.0.copy(start, out)))? {
            Ok(()) => Ok(true),
            Err(Uncopied::NotKept) => Ok(false),
            Err(Uncopied::Stopped) => {
                Err(raise(Error::Stopped("it was closed before DDP had taken a sum".into())))
            }
        }
    }
}
