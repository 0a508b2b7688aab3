//! What the rendezvous at PyTorch's store needs to know of this process's launcher and machine.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use graywire::{Command, Origin, Rank, Settings, Turn, Venue};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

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

/// Says which script this interpreter runs.
#[pyfunction]
pub fn set_command(words: Vec<String>, directory: Option<PathBuf>) {
    graywire::set_command(Command { words, directory });
}

/// This process's origin as text, its script, whether it is wrapped, and its task.
#[pyfunction]
pub fn origin(variables: BTreeMap<String, String>) -> Option<(String, String, bool, u32)> {
    let origin = naming(&variables).ok()?.origin?;
    Some((serde_json::to_string(&origin).ok()?, origin.script, origin.is_wrapped, origin.task))
}

fn read_origin(text: &str) -> PyResult<Origin> {
    serde_json::from_str(text).map_err(|error| {
        PyValueError::new_err(format!("a rank's record in PyTorch's store makes no sense: {error}"))
    })
}

/// Whether processes of these origins, which have come to one store, may be ranks of one job.
#[pyfunction]
pub fn are_one_program(own: &str, other: &str) -> PyResult<bool> {
    let (own, other) = (read_origin(own)?, read_origin(other)?);
    Ok(own.agrees_with(&other) || own.shares_a_task_with(&other))
}

/// Whether they may hold one rank in turn.
#[pyfunction]
pub fn may_replace(own: &str, other: &str) -> PyResult<bool> {
    Ok(read_origin(own)?.may_replace(&read_origin(other)?))
}

/// How many jobs this process has had at the `venue`: with no error, and in all.
#[pyfunction]
pub fn turn(venue: &str) -> (u32, u32) {
    let Turn { finished, joined, .. } = Venue::named(venue).turn();
    (finished, joined)
}

/// Why processes that have had so many jobs, and are of these origins, cannot be in one job.
#[pyfunction]
pub fn compare_turns(
    rank: Rank,
    own: (u32, u32, String),
    other: Option<Rank>,
    theirs: (u32, u32, String),
) -> Option<String> {
    let [own, theirs] = [own, theirs].map(|(finished, joined, origin)| Turn {
        finished,
        joined,
        start: read_origin(&origin).ok().and_then(|it| it.start),
    });
    own.problem(rank, other, theirs)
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
