//! What the rendezvous at PyTorch's store needs to know of this process's launcher and machine.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire::Settings;
use pyo3::prelude::*;

use crate::error::raise;

/// The settings that bear on a start's identity. A slip in another is for the start itself to report.
const NAMING: [&str; 5] = ["LAUNCH", "LAUNCHER", "JOB", "ATTEMPT", "FABRIC"];

/// The identity of the start that these variables describe, and its number of ranks.
#[pyfunction]
pub fn identity(variables: BTreeMap<String, String>) -> PyResult<(String, u32)> {
    let lookup = |name: &str| match name.strip_prefix("GRAYWIRE_") {
        // With a store there need be no master, which PyTorch may have been given in another way.
        Some("STORE") => Some("any".into()),
        Some(rest) if !NAMING.contains(&rest) => None,
        _ => variables.get(name).cloned(),
    };
    let settings = Settings::from_lookup(lookup).map_err(raise)?;
    Ok((settings.identity().map_err(raise)?, settings.size))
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
