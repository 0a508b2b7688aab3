//! Describes a collective of PyTorch's whose tensors can be used where they lie.
//!
//! In Python that takes as long as a small call itself. Whatever is not understood here is left to
//! `graywire.torch`, which also has all the errors.

use graywire::{Call, Collective, Op, Request, SumMode};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyDict;

use crate::error::parse;
use crate::memory::{Memory, PinnedBuffers};

const TABLES: &str = "graywire.torch._tensors";

/// `options` are PyTorch's. An all-reduce has one tensor as both its input and its output.
pub fn request(
    collective: Collective,
    [input, output]: &[Bound<'_, PyAny>; 2],
    options: &Bound<'_, PyAny>,
    (sum, step): (SumMode, Option<u64>),
) -> PyResult<Option<Request>> {
    static DTYPES: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
    let py = input.py();
    let dtype = input.getattr(intern!(py, "dtype"))?;
    let op = if collective == Collective::AllGather { Some(Op::Sum) } else { op_of(options)? };
    let Some((name, op)) = DTYPES.import(py, TABLES, "_DTYPES")?.get_item(&dtype)?.zip(op) else {
        return Ok(None);
    };
    let Some(given) = memory_of(input)? else { return Ok(None) };
    let taken = match output.is(input) {
        true => Some(given.clone_ref(py)),
        false if output.getattr(intern!(py, "dtype"))?.is(dtype) => memory_of(output)?,
        false => None,
    };
    let Some(taken) = taken else { return Ok(None) };
    let block = if collective == Collective::ReduceScatter { output } else { input };
    let elements = block.call_method0(intern!(py, "numel"))?.extract()?;
    let call = Call { collective, elements, dtype: parse(name.extract()?)?, op, sum, step };
    Ok(Some(Request::Collective(call, PinnedBuffers::new(Some(given), Some(taken))?)))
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
