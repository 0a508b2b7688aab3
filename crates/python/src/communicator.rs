//! Checks requests, and makes a handle of each, which is where the starting and waiting are done.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire::{Call, Collective, Member, Rank, Request, Settings};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::error::{parse, raise};
use crate::handle::{Handle, interruptibly};
use crate::memory::{Memory, PinnedBuffers};

/// One rank's end of a group of ranks.
#[pyclass(frozen)]
pub struct Communicator(graywire::Communicator);

/// A collective, as `graywire._calls.Call` describes it.
#[derive(FromPyObject)]
struct Described {
    kind: String,
    elements: usize,
    dtype: String,
    meaning: String,
    op: String,
    root: Member,
    send: Vec<usize>,
    receive: Vec<usize>,
    input: Option<Py<Memory>>,
    output: Option<Py<Memory>>,
}

#[pymethods]
impl Communicator {
    /// Starts this rank's engine from the launcher's `variables`. It has yet to `join`.
    #[new]
    fn new(py: Python<'_>, variables: BTreeMap<String, String>) -> PyResult<Self> {
        let settings = Settings::from_variables(&variables).map_err(raise)?;
        interruptibly(py, || graywire::Communicator::connect(settings))?.map(Self).map_err(raise)
    }

    #[getter]
    fn rank(&self) -> Member {
        self.0.rank()
    }

    #[getter]
    fn members(&self) -> Vec<Rank> {
        self.0.members().to_vec()
    }

    #[getter]
    fn servers(&self) -> Vec<u32> {
        self.0.members().iter().map(|&rank| self.0.layout().server_of(rank)).collect()
    }

    #[getter]
    fn incarnation(&self) -> u32 {
        self.0.incarnation()
    }

    #[getter]
    fn join_timeout(&self) -> Duration {
        self.0.settings().join_timeout
    }

    #[getter]
    fn is_inherited(&self) -> bool {
        self.0.is_inherited()
    }

    /// The label of the latest collective.
    #[getter]
    fn last_step(&self, py: Python<'_>) -> Option<u64> {
        py.detach(|| self.0.last_step())
    }

    /// Unlike the other requests, a join has started when this returns.
    #[pyo3(signature = (timeout = None))]
    fn join(&self, py: Python<'_>, timeout: Option<Duration>) -> Handle {
        let handle = self.prepare(Request::Join, None);
        handle.allow(timeout.unwrap_or(self.join_timeout()));
        handle.start(py, false);
        handle
    }

    fn resync(&self, py: Python<'_>) -> Handle {
        let handle = self.prepare(Request::Resync, None);
        handle.start(py, false);
        handle
    }

    fn collective(
        &self,
        call: Described,
        step: Option<u64>,
        deadline: Option<Duration>,
    ) -> PyResult<Handle> {
        let collective = match call.kind.as_str() {
            "barrier" => Collective::Barrier,
            "all_reduce" => Collective::AllReduce,
            "reduce" => Collective::Reduce(call.root),
            "broadcast" => Collective::Broadcast(call.root),
            "all_gather" => Collective::AllGather,
            "reduce_scatter" => Collective::ReduceScatter,
            "gather" => Collective::Gather(call.root),
            "scatter" => Collective::Scatter(call.root),
            "all_to_all" => Collective::AllToAll { send: call.send, receive: call.receive },
            other => {
                return Err(PyValueError::new_err(format!("there is no collective {other:?}")));
            }
        };
        let buffers = PinnedBuffers::new(call.input, call.output)?.with_meaning(call.meaning);
        let call = Call {
            collective,
            elements: call.elements,
            dtype: parse(&call.dtype)?,
            op: parse(&call.op)?,
            sum: self.0.sum(),
            step,
        };
        Ok(self.prepare(Request::Collective(call, buffers), deadline))
    }

    fn send(
        &self,
        message: Py<Memory>,
        to: Member,
        tag: u32,
        deadline: Option<Duration>,
    ) -> PyResult<Handle> {
        let buffers = PinnedBuffers::new(Some(message), None)?;
        Ok(self.prepare(Request::Send { to, tag, buffers }, deadline))
    }

    fn receive(
        &self,
        room: Py<Memory>,
        from: Option<Member>,
        tag: u32,
        deadline: Option<Duration>,
    ) -> PyResult<Handle> {
        let buffers = PinnedBuffers::new(None, Some(room))?;
        Ok(self.prepare(Request::Receive { from, tag, buffers }, deadline))
    }

    fn open(&self, py: Python<'_>, name: &str, members: Vec<Member>) -> PyResult<Self> {
        py.detach(|| self.0.open(name, &members)).map(Self).map_err(raise)
    }

    fn open_shrunk(&self, py: Python<'_>, servers: Vec<u32>) -> PyResult<Self> {
        py.detach(|| self.0.open_shrunk(&servers)).map(Self).map_err(raise)
    }

    fn snapshot(&self, py: Python<'_>) -> PyResult<String> {
        let snapshot = py.detach(|| self.0.snapshot()).map_err(raise)?;
        serde_json::to_string(&snapshot).map_err(|error| PyValueError::new_err(error.to_string()))
    }

    fn abandon(&self, py: Python<'_>) {
        py.detach(|| self.0.abandon());
    }

    fn close(&self, py: Python<'_>) {
        py.detach(|| self.0.close());
    }
}

impl Communicator {
    fn prepare(&self, request: Request, deadline: Option<Duration>) -> Handle {
        let communicator =
            deadline.map_or_else(|| self.0.clone(), |deadline| self.0.with_deadline(deadline));
        Handle::new(communicator, request)
    }
}
