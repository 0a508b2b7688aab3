//! Describes a collective of PyTorch's whose tensors can be used where they lie.
//!
//! In Python that takes as long as a small call itself. Whatever is not understood here is left to
//! `graywire.torch`, which also has all the errors.

use std::time::Duration;

use graywire::{Call, Collective, Communicator, Op, Request};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDelta, PyDict};

use crate::error::parse;
use crate::memory::{Memory, PinnedBuffers};

const TABLES: &str = "graywire.torch._tensors";

/// `options` are PyTorch's, and name any root. An all-reduce or a broadcast has one tensor as both
/// its input and its output, and a barrier has none.
pub fn request(
    communicator: &Communicator,
    mut collective: Collective,
    [input, output]: &[Bound<'_, PyAny>; 2],
    options: &Bound<'_, PyAny>,
    step: Option<u64>,
) -> PyResult<Option<Request>> {
    static DTYPES: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    let (py, sum) = (input.py(), communicator.sum());
    if collective == Collective::Barrier {
        let call = Call { collective, elements: 0, dtype: parse("u8")?, op: Op::Sum, sum, step };
        return Ok(Some(Request::Collective(call, PinnedBuffers::new(None, None)?)));
    }
    let Some(given) = memory_of(input)? else { return Ok(None) };
    let dtype = input.getattr(intern!(py, "dtype"))?;
    let op = match collective {
        Collective::AllReduce | Collective::ReduceScatter => op_of(options)?,
        _ => Some(Op::Sum),
    };
    let Some((name, op)) = DTYPES.import(py, TABLES, "_DTYPES")?.get_item(&dtype)?.zip(op) else {
        return Ok(None);
    };
    let taken = match output.is(input) {
        true => Some(given.clone_ref(py)),
        false if output.getattr(intern!(py, "dtype"))?.is(dtype) => memory_of(output)?,
        false => None,
    };
    let Some(taken) = taken else { return Ok(None) };
    let (mut given, mut taken) = (Some(given), Some(taken));
    if let Collective::Broadcast(root) = &mut collective {
        let Ok(named) = options.getattr(intern!(py, "rootRank"))?.extract() else {
            return Ok(None);
        };
        *root = named;
        *(if named == communicator.rank() { &mut taken } else { &mut given }) = None;
    }
    let count = |block: &Bound<'_, PyAny>| block.call_method0(intern!(py, "numel"))?.extract();
    let elements = match collective {
        Collective::AllToAll { .. } => 0,
        Collective::ReduceScatter => count(output)?,
        _ => count(input)?,
    };
    let call = Call { collective, elements, dtype: parse(name.extract()?)?, op, sum, step };
    Ok(Some(Request::Collective(call, PinnedBuffers::new(given, taken)?)))
}

/// The timeout in PyTorch's `options`, or else the `usual` one, which may be `None`.
pub fn deadline(
    options: &Bound<'_, PyAny>,
    usual: &Bound<'_, PyAny>,
) -> PyResult<Option<Duration>> {
    static ZERO: PyOnceLock<Py<PyDelta>> = PyOnceLock::new();
    let py = options.py();
    let zero = ZERO.get_or_try_init(py, || Duration::ZERO.into_pyobject(py).map(Bound::unbind))?;
    let own = options.getattr(intern!(py, "timeout"))?;
    if own.gt(zero)? { own.extract() } else { usual.extract() }
}

fn op_of(options: &Bound<'_, PyAny>) -> PyResult<Option<Op>> {
    static OPS: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    let py = options.py();
    // Each of PyTorch's attributes costs a microsecond, and the hash takes the fewest.
    let hash = options.getattr(intern!(py, "reduceOp"))?.hash()?;
    let name = OPS.import(py, TABLES, "PLAIN_OPS")?.get_item(hash)?;
    name.map(|it| parse(it.extract()?)).transpose()
}

/// That of a dense and contiguous tensor on the CPU, whose bytes are its values.
fn memory_of(tensor: &Bound<'_, PyAny>) -> PyResult<Option<Py<Memory>>> {
    static STRIDED: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let py = tensor.py();
    let ask = |name| tensor.call_method0(name);
    let is_plain = tensor.getattr(intern!(py, "is_cpu"))?.is_truthy()?
        && tensor.getattr(intern!(py, "layout"))?.is(STRIDED.import(py, "torch", "strided")?)
        && ask(intern!(py, "is_contiguous"))?.is_truthy()?
        && !ask(intern!(py, "is_conj"))?.is_truthy()?
        && !ask(intern!(py, "is_neg"))?.is_truthy()?;
    is_plain.then(|| Py::new(py, Memory::of_tensor(tensor)?)).transpose()
}
