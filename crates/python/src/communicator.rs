//! Checks requests, and makes a handle of each, which is where the starting and waiting are done.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use graywire::{Call, Collective, Error, FencedCall, Member, Rank, Request, Settings};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::bucket::Bucket;
use crate::error::{in_range, parse, raise};
use crate::handle::{Handle, SIGNAL_PERIOD, interruptibly};
use crate::memory::{Memory, PinnedBuffers};
use crate::standing::Standing;
use crate::{late, suspects, tensors, unwinding, watch};

/// One rank's end of a group of ranks.
#[pyclass(frozen)]
pub struct Communicator(graywire::Communicator, Arc<Standing>);

/// A call's place, its step, and whether it committed.
type Fenced = (u64, u64, Option<bool>);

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
    ///
    /// If it is to `share` a timeout of which some is spent, all ends within that or the join timeout, whichever is longer.
    #[new]
    #[pyo3(signature = (variables, share = None, is_apart = false))]
    fn new(
        py: Python<'_>,
        variables: BTreeMap<String, String>,
        share: Option<(Duration, Duration)>,
        is_apart: bool,
    ) -> PyResult<Self> {
        // Only the first time does this run Python, in which a handler could raise.
        unwinding::runs_handlers(py)?;
        let settings = Settings::from_variables(&variables).map_err(raise)?;
        let settings = Settings { caller: Some(crate::launch::caller(py)?), ..settings };
        let (whole, (timeout, spent)) = (settings.join_timeout, share.unwrap_or_default());
        let rest = whole.max(timeout).saturating_sub(spent).min(whole);
        let connect = match is_apart {
            true => graywire::Communicator::connect_apart,
            false => graywire::Communicator::connect_within,
        };
        interruptibly(py, move || connect(settings, rest))?.map(Self::of).map_err(raise)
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
    fn launch(&self) -> String {
        self.0.settings().launch.clone().unwrap_or_default()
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
    fn deadline(&self) -> Duration {
        self.0.settings().deadline
    }

    #[getter]
    fn is_inherited(&self) -> bool {
        self.0.is_inherited()
    }

    fn set_lineage(&self, lineage: &str) {
        self.0.set_lineage(lineage);
    }

    fn count_at(&self, venue: &str) {
        self.0.count_at(graywire::Venue::named(venue));
    }

    fn set_name(&self, name: &str) {
        self.0.set_name(name);
    }

    fn shortened_for(&self, py: Python<'_>) -> PyResult<Duration> {
        py.detach(|| self.0.shortened_for()).map_err(raise)
    }

    #[getter]
    fn failure(&self, py: Python<'_>) -> PyResult<Option<PyErr>> {
        watch::settle(py)?;
        Ok(self.1.failure().map(raise))
    }

    #[getter]
    fn calls(&self, py: Python<'_>) -> PyResult<u64> {
        watch::settle(py)?;
        py.detach(|| self.0.calls()).map_err(raise)
    }

    #[getter]
    fn must_resync(&self, py: Python<'_>) -> bool {
        py.detach(|| self.0.must_resync()) == Ok(true)
    }

    #[getter]
    fn fenced_calls(&self, py: Python<'_>) -> PyResult<Vec<Fenced>> {
        watch::settle(py)?;
        let calls = py.detach(|| self.0.fenced_calls()).map_err(raise)?;
        Ok(plain(calls.unwrap_or_default()))
    }

    fn acknowledge(&self, py: Python<'_>) -> PyResult<Vec<Fenced>> {
        watch::settle(py)?;
        let calls = py.detach(|| self.0.acknowledge()).map_err(raise)?;
        self.1.note_acknowledgement();
        Ok(plain(calls))
    }

    /// Undoes an `acknowledge` of these calls, if it took effect.
    fn unacknowledge(&self, py: Python<'_>, calls: Vec<Fenced>) {
        let call = |(place, step, committed)| FencedCall { place, step, committed };
        let calls = Vec::from_iter(calls.into_iter().map(call));
        if let Some(first) = calls.first() {
            py.detach(|| self.0.unacknowledge(&calls));
            self.1.note_unacknowledged(first.step);
        }
    }

    /// Ends a `resync` whose caller has been given an exception, and fences this rank if it has taken effect.
    fn miss_resync(&self, py: Python<'_>, resync: Py<Handle>) {
        let Some(resync) = resync.get().under_way() else { return };
        if !resync.is_done() {
            self.abandon(py);
        }
        match py.detach(|| resync.peek()) {
            Ok(_) => self.require_resync(py),
            Err(Error::Invalid(_)) => {}
            Err(_) => self.0.note_error(),
        }
    }

    /// Fences this rank, and breaks its streams, until the next resync.
    fn require_resync(&self, py: Python<'_>) {
        py.detach(|| self.0.miss_resync());
        self.1.note_error(&Error::Fenced { step: py.detach(|| self.0.calls()).unwrap_or(0) });
    }

    /// Fences this rank, whose caller was interrupted in these calls and cannot tell how they ended. If it
    /// `counts` them, the collectives that had not started do so now, and are refused. No list tells of a send or a
    /// receive that took effect, so that breaks its stream.
    pub fn interrupt(&self, py: Python<'_>, calls: Vec<Py<Handle>>, counts: bool) {
        self.0.note_error();
        self.abandon(py);
        if counts {
            let counted = calls.iter().map(Py::get).filter(|call| call.stream.is_none());
            counted.for_each(|call| call.start(py, false, true));
            self.abandon(py);
        }
        for call in calls.iter().map(Py::get).filter(|call| call.stream.is_some()) {
            if call.under_way().is_some_and(|it| py.detach(|| it.wait()).is_ok()) {
                call.break_stream(py);
            }
        }
        let step = py.detach(|| {
            calls.iter().filter_map(|call| call.get().under_way()).for_each(|it| self.0.fence(it));
            self.0.last_step()
        });
        self.1.note_error(&Error::Fenced { step: step.unwrap_or(0) });
    }

    /// Runs `action`, and interrupts the calls if it raises, before a second handler can run.
    fn guard(
        &self,
        action: &Bound<'_, PyAny>,
        calls: Vec<Py<Handle>>,
        counts: bool,
    ) -> PyResult<Py<PyAny>> {
        action
            .call0()
            .map(Bound::unbind)
            .inspect_err(|_| self.interrupt(action.py(), calls, counts))
    }

    /// Unlike the other requests, a join has started when this returns.
    #[pyo3(signature = (timeout = None))]
    fn join(&self, py: Python<'_>, timeout: Option<Duration>) -> PyResult<Handle> {
        let handle = self.prepare(Request::Join, None)?;
        timeout.inspect(|&time| handle.allow(time));
        handle.start(py, false, false);
        Ok(handle)
    }

    /// So has this, unless it is `lazy`.
    #[pyo3(signature = (step, timeout = None, lazy = false))]
    fn resync(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = in_range)] step: Option<u64>,
        timeout: Option<Duration>,
        lazy: bool,
    ) -> PyResult<Handle> {
        let handle = self.prepare(step.map_or(Request::Resync, Request::ResyncAt), None)?;
        timeout.inspect(|&time| handle.allow(time));
        if !lazy {
            handle.start(py, false, false);
        }
        Ok(handle)
    }

    fn collective(
        &self,
        call: Described,
        #[pyo3(from_py_with = in_range)] step: Option<u64>,
        deadline: Option<Duration>,
    ) -> PyResult<Handle> {
        let collective = collective(&call.kind, call.root, [call.send, call.receive])?;
        let buffers = PinnedBuffers::new(call.input, call.output)?.with_meaning(call.meaning);
        let call = Call {
            collective,
            elements: call.elements,
            dtype: parse(&call.dtype)?,
            op: parse(&call.op)?,
            sum: self.0.sum(),
            step,
        };
        self.checked(Request::Collective(call, buffers), deadline)
    }

    /// `None` if ordinary memory would do as well.
    fn bucket(&self, py: Python<'_>, bytes: usize) -> Option<Bucket> {
        py.detach(|| self.0.allocate_bucket(bytes)).map(Bucket)
    }

    /// Runs a collective, unless a recovery or a watch on the caller's frame may be needed first. It
    /// says whether the call has succeeded.
    fn succeeds_unwatched(&self, py: Python<'_>, call: &Handle) -> PyResult<bool> {
        let is_usual = self.1.failure().is_none() && !unwinding::needs_watch(py)?;
        Ok(is_usual && call.wait(py, None)? && call.has_succeeded())
    }

    /// Memory for one all-reduce of so many `bytes`, if this rank has room on the GPU of that `index`.
    fn gpu_memory(&self, py: Python<'_>, index: i32, bytes: usize) -> Option<Memory> {
        let gpu = self.0.gpu().filter(|gpu| gpu.arena().device().index == index)?;
        Some(Memory::on_gpu(py, gpu.buffers(bytes)?))
    }

    /// A collective of PyTorch's, from its input and its output, if it is valid and needs no copy.
    ///
    /// An all-to-all has the lengths of the `runs` that it sends and of those that it receives.
    /// The `deadline` is the group's, and gives way to a timeout in the `options`.
    fn of_tensors(
        &self,
        kind: &str,
        tensors: [Bound<'_, PyAny>; 2],
        options: &Bound<'_, PyAny>,
        runs: &Bound<'_, PyAny>,
        #[pyo3(from_py_with = in_range)] step: Option<u64>,
        deadline: &Bound<'_, PyAny>,
    ) -> PyResult<Option<Handle>> {
        let Ok(runs) = runs.extract::<Option<_>>() else { return Ok(None) };
        let collective = collective(kind, 0, runs.unwrap_or_default())?;
        let mut request = tensors::request(&self.0, collective, &tensors, options, step)?;
        let Some(request) = request.take_if(|it| self.0.check(it).is_ok()) else { return Ok(None) };
        self.prepare(request, tensors::deadline(options, deadline)?).map(Some)
    }

    /// One that `confirms` ends only once its message has reached the other process.
    #[pyo3(signature = (message, to, tag, deadline, confirms = false))]
    fn send(
        &self,
        message: Py<Memory>,
        #[pyo3(from_py_with = in_range)] to: Member,
        #[pyo3(from_py_with = in_range)] tag: u32,
        deadline: Option<Duration>,
        confirms: bool,
    ) -> PyResult<Handle> {
        let buffers = PinnedBuffers::new(Some(message), None)?;
        let request = match confirms {
            true => Request::Deliver { to, tag, buffers },
            false => Request::Send { to, tag, buffers },
        };
        self.checked(request, deadline)
    }

    fn receive(
        &self,
        room: Py<Memory>,
        #[pyo3(from_py_with = in_range)] from: Option<Member>,
        #[pyo3(from_py_with = in_range)] tag: u32,
        deadline: Option<Duration>,
    ) -> PyResult<Handle> {
        let buffers = PinnedBuffers::new(None, Some(room))?;
        self.checked(Request::Receive { from, tag, buffers }, deadline)
    }

    fn open(
        &self,
        py: Python<'_>,
        name: &str,
        #[pyo3(from_py_with = in_range)] members: Vec<Member>,
    ) -> PyResult<Self> {
        py.detach(|| self.0.open(name, &members)).map(Self::of).map_err(raise)
    }

    fn members_without(
        &self,
        #[pyo3(from_py_with = in_range)] servers: Vec<u32>,
    ) -> PyResult<Vec<Member>> {
        self.0.members_without(&servers).map_err(raise)
    }

    #[pyo3(signature = (members, timeout = None))]
    fn shrink(
        &self,
        py: Python<'_>,
        #[pyo3(from_py_with = in_range)] members: Vec<Member>,
        timeout: Option<Duration>,
    ) -> PyResult<Self> {
        let request = self.prepare(self.0.shrink_request(&members).map_err(raise)?, None)?;
        timeout.inspect(|&time| request.allow(time));
        let done = request.outcome(py)?.map_err(raise)?;
        let shrunk = py.detach(|| self.0.shrunk(&members, done)).map(Self::of).map_err(raise)?;
        shrunk.1.note_recovery(py, &shrunk.0)?;
        Ok(shrunk)
    }

    fn resume(&self, py: Python<'_>) -> PyResult<bool> {
        self.1.resume(py, &self.0)
    }

    /// Whether it takes calls, as far as this rank knows.
    #[getter]
    fn is_whole(&self, py: Python<'_>) -> PyResult<bool> {
        py.detach(|| self.0.is_whole()).map_err(raise)
    }

    fn snapshot(&self, py: Python<'_>) -> PyResult<String> {
        let snapshot = py.detach(|| self.0.snapshot()).map_err(raise)?;
        serde_json::to_string(&snapshot).map_err(|error| PyValueError::new_err(error.to_string()))
    }

    fn abandon(&self, py: Python<'_>) {
        py.detach(|| self.0.abandon());
    }

    fn limit_all(&self, py: Python<'_>, time: Option<Duration>) -> Duration {
        let time = time.unwrap_or(self.0.deadline());
        py.detach(|| self.0.limit_all(time));
        time
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        let began = graywire::now();
        loop {
            match py.detach(|| self.0.flush_for(began, SIGNAL_PERIOD)) {
                Some(flushed) => return flushed.map_err(raise),
                None => py.check_signals().inspect_err(|_| self.0.note_error())?,
            }
        }
    }

    fn must_start_again(&self, py: Python<'_>) -> bool {
        py.detach(|| self.0.time_to_start_again().is_some())
    }

    fn abandon_sends(&self, py: Python<'_>) {
        py.detach(|| self.0.abandon_sends());
    }

    fn tell_of_uninvited(&self, py: Python<'_>, rank: u32) {
        py.detach(|| self.0.tell_of_uninvited(rank));
    }

    fn report_suspects(&self, py: Python<'_>, pipe: PathBuf, template: String) -> PyResult<()> {
        Ok(py.detach(|| suspects::report(&self.0, &pipe, template))?)
    }

    fn explain_lateness(&self, py: Python<'_>) {
        py.detach(|| late::explain(&self.0));
    }

    fn give_up(&self, py: Python<'_>) {
        py.detach(|| self.0.give_up());
    }

    /// It does not wait for messages.
    #[pyo3(signature = (has_failed = false))]
    fn close(&self, py: Python<'_>, has_failed: bool) -> PyResult<()> {
        py.detach(|| if has_failed { self.0.close_in_failure() } else { self.0.abort() });
        py.detach(late::finish);
        watch::settle(py)
    }
}

impl Communicator {
    fn of(communicator: graywire::Communicator) -> Self {
        communicator.share_with_all_threads();
        Self(communicator, Arc::default())
    }

    /// An invalid request raises now, before the caller can make another that would take its place.
    fn checked(&self, mut request: Request, deadline: Option<Duration>) -> PyResult<Handle> {
        self.0.check(&mut request).map_err(raise)?;
        self.prepare(request, deadline)
    }

    fn prepare(&self, request: Request, deadline: Option<Duration>) -> PyResult<Handle> {
        Python::attach(watch::settle)?;
        let communicator =
            deadline.map_or_else(|| self.0.clone(), |deadline| self.0.with_deadline(deadline));
        Ok(Handle::new(communicator, Arc::clone(&self.1), request))
    }
}

fn plain(calls: Vec<FencedCall>) -> Vec<Fenced> {
    calls.into_iter().map(|call| (call.place, call.step, call.committed)).collect()
}

fn collective(kind: &str, root: Member, [send, receive]: [Vec<usize>; 2]) -> PyResult<Collective> {
    Ok(match kind {
        "barrier" => Collective::Barrier,
        "all_reduce" => Collective::AllReduce,
        "reduce" => Collective::Reduce(root),
        "broadcast" => Collective::Broadcast(root),
        "all_gather" => Collective::AllGather,
        "reduce_scatter" => Collective::ReduceScatter,
        "gather" => Collective::Gather(root),
        "scatter" => Collective::Scatter(root),
        "all_to_all" => Collective::AllToAll { send, receive },
        other => {
            return Err(PyValueError::new_err(format!("there is no collective {other:?}")));
        }
    })
}
