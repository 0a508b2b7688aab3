//! Python's memory, pinned for as long as the engine holds it.

#![allow(unsafe_code)]

use std::any::Any;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{NonNull, null, with_exposed_provenance_mut};
use std::sync::Arc;

use graywire::{Buffers, DeviceMemory, GpuBuffers};
use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyMemoryView;
use pyo3::{ffi, intern};

use crate::claims::{self, Claim};

const NO_BYTES: NonNull<[u8]> = NonNull::slice_from_raw_parts(NonNull::dangling(), 0);
const READ_ONLY: &str = "the array for the result is read-only";

unsafe extern "C" {
    /// The one way to a buffer's address that the stable ABI had before Python 3.11. It stays in that ABI.
    fn PyObject_AsReadBuffer(
        object: *mut ffi::PyObject,
        start: *mut *const c_void,
        bytes: *mut ffi::Py_ssize_t,
    ) -> c_int;
}

/// Contiguous bytes that stay where they are while this object lives.
#[pyclass(frozen)]
pub struct Memory {
    address: usize,
    bytes: usize,
    writable: bool,
    _owner: Py<PyAny>,
    /// In place of those bytes, which are then empty: one call's input and its result on a GPU.
    gpu: Option<GpuBuffers>,
}

impl Memory {
    pub fn on_gpu(py: Python<'_>, buffers: GpuBuffers) -> Self {
        Self { address: 0, bytes: 0, writable: true, _owner: py.None(), gpu: Some(buffers) }
    }

    /// Lets `change` have the bytes, which the caller must leave alone meanwhile.
    pub fn write<T>(&self, change: impl FnOnce(&mut [u8]) -> T) -> PyResult<T> {
        // SAFETY: `self` pins them.
        let written = self.writable.then(|| change(unsafe { self.bytes().as_mut() }));
        written.ok_or_else(|| PyValueError::new_err(READ_ONLY))
    }

    fn bytes(&self) -> NonNull<[u8]> {
        let start = NonNull::new(with_exposed_provenance_mut(self.address));
        start.map_or(NO_BYTES, |it| NonNull::slice_from_raw_parts(it, self.bytes))
    }
}

#[pymethods]
impl Memory {
    /// Pins an object of the buffer protocol, whose exporter then refuses to resize or free it.
    #[new]
    fn new(array: &Bound<'_, PyAny>) -> PyResult<Self> {
        // Nobody else has this view, so nobody can release it.
        let (py, view) = (array.py(), PyMemoryView::from(array)?);
        let (mut start, mut bytes) = (null(), 0);
        // SAFETY: the interpreter's lock is held and all three pointers are valid. The call fails
        // unless the view is C-contiguous.
        if unsafe { PyObject_AsReadBuffer(view.as_ptr(), &raw mut start, &raw mut bytes) } != 0 {
            return Err(PyErr::fetch(py));
        }
        Ok(Self {
            address: start.expose_provenance(),
            bytes: bytes.unsigned_abs(),
            writable: !view.getattr(intern!(py, "readonly"))?.is_truthy()?,
            _owner: view.into_any().unbind(),
            gpu: None,
        })
    }

    /// Trusts the caller that this is a contiguous tensor on the CPU. Its storage is what is held,
    /// since the tensor may be pointed at another meanwhile.
    #[staticmethod]
    pub fn of_tensor(tensor: &Bound<'_, PyAny>) -> PyResult<Self> {
        let py = tensor.py();
        let owner = Self::storage_of(tensor)?;
        let address = tensor.call_method0(intern!(py, "data_ptr"))?.extract()?;
        let bytes = tensor.getattr(intern!(py, "nbytes"))?.extract()?;
        Ok(Self { address, bytes, writable: true, _owner: owner, gpu: None })
    }

    /// Refuses a wrapper, and a tensor whose storage has been freed. Their addresses are only offsets.
    #[staticmethod]
    fn storage_of(tensor: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        let py = tensor.py();
        let storage = tensor.call_method0(intern!(py, "untyped_storage"))?;
        let start = match storage.call_method0(intern!(py, "data_ptr")) {
            Err(error) if error.get_type(py).is(py.get_type::<PyRuntimeError>()) => 0,
            start => start?.extract::<usize>()?,
        };
        if start == 0 && tensor.call_method0(intern!(py, "numel"))?.is_truthy()? {
            return Err(PyValueError::new_err(format!(
                "the {} has no storage: it has been freed, or it wraps the tensor that must be passed",
                tensor.get_type().name()?
            )));
        }
        Ok(storage.unbind())
    }

    /// Those of the input and of the result, if it is on a GPU.
    fn gpu_addresses(&self) -> Vec<u64> {
        self.gpu.iter().flat_map(GpuBuffers::spans).map(|span| span.address()).collect()
    }

    /// Whether a whole result lies at the second.
    fn has_gpu_result(&self) -> bool {
        self.gpu.as_ref().is_some_and(GpuBuffers::has_result)
    }
}

/// The XXH3 digest of these parts, one after another. It tells damage, and is no defence against forgery.
#[pyfunction]
pub fn digest(parts: Vec<Py<Memory>>) -> u128 {
    let mut hasher = twox_hash::XxHash3_128::new();
    for part in &parts {
        // SAFETY: `part` pins these bytes, and this thread holds the interpreter's lock meanwhile.
        hasher.write(unsafe { bytes_of(Some(part)).as_ref() });
    }
    hasher.finish_128()
}

/// One request's memory.
///
/// The engine's thread may drop it. Dropping a `Py` there only queues the release for the interpreter,
/// and so does not wait for the interpreter's lock while holding the engine's.
pub struct PinnedBuffers {
    input: Option<Py<Memory>>,
    output: Option<Py<Memory>>,
    meaning: String,
    /// From when its request starts until that ends.
    claims: Option<Vec<Claim>>,
}

impl PinnedBuffers {
    pub fn new(input: Option<Py<Memory>>, output: Option<Py<Memory>>) -> PyResult<Box<Self>> {
        if output.as_ref().is_some_and(|output| !output.get().writable) {
            return Err(PyValueError::new_err(READ_ONLY));
        }
        Ok(Box::new(Self { input, output, meaning: String::new(), claims: None }))
    }

    pub fn with_meaning(mut self: Box<Self>, meaning: String) -> Box<Self> {
        self.meaning = meaning;
        self
    }

    fn gpu(&self) -> Option<&GpuBuffers> {
        self.input.as_ref()?.get().gpu.as_ref()
    }

    /// The addresses that a request's `buffers` read, and those that they write.
    pub fn ranges(buffers: &dyn Any) -> [Range<usize>; 2] {
        let ends = buffers.downcast_ref().map(|it: &Self| [it.input.as_ref(), it.output.as_ref()]);
        ends.unwrap_or_default().map(range_of)
    }

    /// Claims these `buffers` for a request that is starting, and says whether they were free.
    pub fn claim(py: Python<'_>, buffers: &mut dyn Any) -> bool {
        buffers.downcast_mut().is_none_or(|Self { input, output, claims, .. }| {
            if claims.is_none() {
                *claims = claims::claim(py, range_of(input.as_ref()), range_of(output.as_ref()));
            }
            claims.is_some()
        })
    }
}

fn range_of(memory: Option<&Py<Memory>>) -> Range<usize> {
    memory.map(Py::get).map_or(0..0, |it| it.address..it.address.saturating_add(it.bytes))
}

fn bytes_of(memory: Option<&Py<Memory>>) -> NonNull<[u8]> {
    memory.map_or(NO_BYTES, |it| it.get().bytes())
}

impl Buffers for PinnedBuffers {
    fn input(&self) -> &[u8] {
        // SAFETY: `self` pins the bytes, and `&self` excludes a live result of `output`. As with any
        // collective library, the caller must leave an array alone until its call has ended.
        unsafe { bytes_of(self.input.as_ref()).as_ref() }
    }

    fn output(&mut self) -> &mut [u8] {
        // SAFETY: as above; `new` checked that they are writable, and `&mut self` excludes other views.
        unsafe { bytes_of(self.output.as_ref()).as_mut() }
    }

    fn lengths(&mut self) -> [usize; 2] {
        let on_gpu = self.gpu().cloned().map(|mut gpu| gpu.lengths());
        on_gpu.unwrap_or([self.input().len(), self.output().len()])
    }

    fn input_at<'a>(&'a self, bytes: Range<usize>, room: &'a mut [u8]) -> Option<&'a [u8]> {
        match self.gpu() {
            Some(gpu) => gpu.input_at(bytes, room),
            None => self.input().get(bytes),
        }
    }

    fn device(&self) -> Option<Arc<dyn DeviceMemory>> {
        self.gpu()?.device()
    }

    fn meaning(&self) -> &str {
        &self.meaning
    }

    fn release(&mut self) {
        self.claims = None;
    }
}
