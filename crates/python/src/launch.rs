//! What the rendezvous at PyTorch's store needs to know of this process's launcher and machine.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use graywire::{Caller, Command, Origin, Rank, Settings, Turn, Venue, Wrapper, inherited};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use serde::de::DeserializeOwned;

use crate::error::raise;

/// The settings that bear on a start's identity. A slip in another is for the start itself to report.
const NAMING: [&str; 6] = ["LAUNCH", "LAUNCHER", "JOB", "ATTEMPT", "FABRIC", "SUPERVISOR"];

fn naming(variables: &BTreeMap<String, String>) -> PyResult<Settings> {
    let lookup = |name: &str| match name.strip_prefix("GRAYWIRE_") {
        // With a store there need be no master, which PyTorch may have been given in another way.
        Some("STORE") => Some("any".into()),
        Some(rest) if !NAMING.contains(&rest) => None,
        _ => variables.get(name).cloned(),
    };
    Settings::from_lookup(lookup).map_err(raise)
}

/// The identity of the start that these variables describe, and its number of ranks.
#[pyfunction]
pub fn identity(variables: BTreeMap<String, String>) -> PyResult<(String, u32)> {
    let settings = naming(&variables)?;
    Ok((settings.identity().map_err(raise)?, settings.size))
}

/// The variable, and its value, by which a job that a rank starts knows what it has only inherited.
#[pyfunction]
pub fn record_of_rank(variables: BTreeMap<String, String>) -> (&'static str, String) {
    (inherited::GIVEN, inherited::record(|it| variables.get(it).cloned()))
}

/// Which of these are left over from another job's rank.
#[pyfunction]
pub fn stale_variables(variables: BTreeMap<String, String>) -> Vec<&'static str> {
    inherited::stale(|it| variables.get(it).cloned())
}

/// Says which script this interpreter runs.
#[pyfunction]
pub fn set_command(
    words: Vec<String>,
    directory: Option<PathBuf>,
    is_directory_sure: bool,
    is_spawned: bool,
) {
    graywire::set_command(Command { words, directory, is_directory_sure, is_spawned });
}

/// Where in its program this thread is.
pub fn caller(py: Python<'_>) -> PyResult<Caller> {
    let (site, child, restarts, (own, others, process, is_spawned)) =
        py.import("graywire._command")?.call_method0("caller")?.extract()?;
    Ok(Caller {
        site,
        child,
        restarts,
        threads: graywire::Threads { own, others, process, is_spawned },
    })
}

/// This process's origin as text, its script, whether it is wrapped, and its task.
#[pyfunction]
pub fn origin(
    mut variables: BTreeMap<String, String>,
    size: u32,
) -> Option<(String, String, bool, u32)> {
    let Settings { origin, size: tasks, .. } = naming(&variables).ok()?;
    let origin = match origin {
        Some(origin) if size > tasks => origin.in_a_larger_job(tasks),
        Some(origin) => origin,
        None => {
            variables.retain(|name, _| name != "RANK" && name != "GRAYWIRE_LAUNCHER");
            naming(&variables).ok()?.origin?.numbered_by_its_wrapper()
        }
    };
    Some((serde_json::to_string(&origin).ok()?, origin.script, origin.is_wrapped, origin.task))
}

fn read<T: DeserializeOwned>(text: &str) -> PyResult<T> {
    serde_json::from_str(text).map_err(|error| {
        PyValueError::new_err(format!("a rank's record in PyTorch's store makes no sense: {error}"))
    })
}

/// Whether processes of these origins, which have come to one store, may be ranks of one job.
#[pyfunction]
pub fn are_one_program(own: &str, other: &str) -> PyResult<bool> {
    let (own, other) = (read::<Origin>(own)?, read(other)?);
    Ok(own.agrees_with(&other) || own.shares_a_task_with(&other))
}

/// Whether their commands differ at most in each one's host and own numbers.
#[pyfunction]
pub fn are_alike(own: &str, other: &str) -> PyResult<bool> {
    Ok(read::<Origin>(own)?.is_like(&read(other)?))
}

/// Whether they may hold one rank in turn.
#[pyfunction]
pub fn may_replace(own: &str, other: &str) -> PyResult<bool> {
    Ok(read::<Origin>(own)?.may_replace(&read(other)?))
}

/// Begins a start at the `place`, and gives its turn as text. The `origin` may be empty.
/// The `names` say whether the user has given a launch, and an attempt. The `meeting` is the place
/// less the rank.
#[pyfunction]
pub fn turn(
    py: Python<'_>,
    place: &str,
    origin: &str,
    rank: Rank,
    names: (bool, bool),
    meeting: &str,
) -> PyResult<String> {
    let (origin, (has_launch, has_attempt)) = (read::<Origin>(origin).ok(), names);
    let venue = Venue::named(place).for_caller(Some(caller(py)?), origin.as_ref());
    let venue = match origin {
        Some(it) if it.is_one_of_several => {
            venue.within(it.wrapper.counting(meeting, rank), it.is_named)
        }
        Some(_) => venue,
        None => venue.within(Wrapper::by_hand(rank).counting(meeting, rank), has_launch),
    };
    let turn = venue.with_attempt(has_attempt).turn();
    turn.runs.map_or(Ok(()), |it| it.check()).map_err(raise)?;
    Ok(serde_json::to_string(&turn).unwrap_or_default())
}

/// Counts this process among its wrapper's runs, in case it ends before it starts a job. A child
/// may be a mere helper.
#[pyfunction]
pub fn count_run(variables: BTreeMap<String, String>) {
    let origin = naming(&variables).ok().and_then(|it| it.origin);
    if let Some(origin) = origin.filter(|it| it.is_wrapped && !it.is_child && !it.is_named) {
        origin.wrapper.begin();
    }
}

/// Says that this process has joined a job.
#[pyfunction]
pub fn note_job() {
    Wrapper::note_job();
}

/// Says that its start has failed with this `error`.
#[pyfunction]
pub fn note_failure(error: &str) {
    Wrapper::note_failure(error);
}

#[pyfunction]
pub fn has_gap(turn: &str) -> PyResult<bool> {
    Ok(read_turn(turn)?.has_gap())
}

/// Whether one wrapper has run the processes that have these turns.
#[pyfunction]
pub fn is_next_run(own: &str, last: &str) -> PyResult<bool> {
    let (own, last) = (read_turn(own)?, read_turn(last)?);
    Ok(own.wrapper.is_some() && own.wrapper == last.wrapper)
}

/// Says that the store of the `venue` has gone during a start.
#[pyfunction]
pub fn lose_count_of_tries(venue: &str) {
    Venue::named(venue).lose_count_of_tries();
}

fn read_turn(text: &str) -> PyResult<Turn> {
    if text.is_empty() { Ok(Turn::default()) } else { read(text) }
}

#[pyfunction]
pub fn finished_jobs(turn: &str) -> PyResult<u32> {
    Ok(read_turn(turn)?.jobs.finished)
}

/// Why processes that have these turns cannot be in one job.
#[pyfunction]
pub fn compare_turns(
    rank: Rank,
    own: &str,
    other: Option<Rank>,
    theirs: &str,
) -> PyResult<Option<String>> {
    Ok(read_turn(own)?.problem(rank, other, read_turn(theirs)?))
}

/// Which of the ranks that have these turns have come to a start that has already failed, and why.
#[pyfunction]
pub fn latecomers(turns: BTreeMap<Rank, String>) -> PyResult<BTreeMap<Rank, String>> {
    let turns = turns.iter().map(|(&rank, it)| Ok((rank, read_turn(it)?)));
    let turns = turns.collect::<PyResult<Vec<_>>>()?;
    let kind = |turn: Turn| turn.tries.map(|it| (it.follows, it.earlier, it.failed));
    let kinds = BTreeMap::from_iter(turns.iter().map(|&it| (kind(it.1), it)));
    let why = |turn: Turn| kinds.values().find_map(|&(rank, theirs)| turn.lateness(rank, theirs));
    Ok(turns.iter().filter_map(|&(rank, turn)| Some((rank, why(turn)?))).collect())
}

/// Whether a process would replace one that had got past a start which it has yet to fail.
#[pyfunction]
pub fn is_late_to_replace(own: &str, first: &str) -> PyResult<bool> {
    Ok(read_turn(own)?.lateness_as_replacement(0, read_turn(first)?).is_some())
}

/// Whether a process follows the `last` one of its rank in one task, on nobody's word.
#[pyfunction]
pub fn is_uninvited(own: &str, last: &str) -> PyResult<bool> {
    let (own, last) = (read_turn(own)?, read_turn(last)?);
    Ok(own.start == last.start && own.is_uninvited_after(last))
}

/// The rank, the size and the join timeout that these variables give.
#[pyfunction]
pub fn seat(variables: BTreeMap<String, String>) -> PyResult<(u32, u32, Duration)> {
    let settings = Settings::from_lookup(|name| variables.get(name).cloned()).map_err(raise)?;
    Ok((settings.rank, settings.size, settings.join_timeout))
}

/// Stands for the processes that count as one machine's.
#[pyfunction]
pub fn neighbourhood() -> u64 {
    graywire::neighbourhood()
}

/// A job's store, which is listening before the other ranks are told where.
#[pyclass(frozen)]
pub struct Reservation(graywire::Reservation);

#[pymethods]
impl Reservation {
    #[new]
    fn new(py: Python<'_>, variables: BTreeMap<String, String>) -> PyResult<Self> {
        let settings = Settings::from_lookup(|name| variables.get(name).cloned()).map_err(raise)?;
        // A launcher that has all its ranks here may have started only a part of this job.
        let master = variables.get("MASTER_ADDR").cloned().unwrap_or(settings.master);
        let settings = Settings { master, ..settings };
        py.detach(|| graywire::Reservation::new(&settings)).map(Self).map_err(raise)
    }

    #[getter]
    fn address(&self) -> (String, u16) {
        (self.0.address.ip().to_string(), self.0.address.port())
    }
}
