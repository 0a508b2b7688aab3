//! The embedded store, for a process that keeps it on a job's behalf.

use std::fs::File;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use graywire_store::Server;
use pyo3::prelude::*;

use crate::error::GraywireError;

/// Serves one job until it is dropped.
#[pyclass(frozen)]
pub struct Store(Server);

#[pymethods]
impl Store {
    /// Listens on a free port of `host`, and keeps its entries in the file at `path`.
    #[new]
    fn new(host: IpAddr, key: &str, path: PathBuf) -> PyResult<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let server = Server::start(SocketAddr::new(host, 0), graywire::derive_key(key), file);
        server
            .map(Self)
            .map_err(|error| GraywireError::new_err(format!("could not start the store: {error}")))
    }

    #[getter]
    fn address(&self) -> String {
        self.0.address().to_string()
    }
}
