//! The job's log and directory: etcd, or embedded.

#![allow(unused_variables)]

use std::net::SocketAddr;
use std::time::Duration;

use graywire_wire::Key;

/// Why the store could not answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The address is of no known form.
    #[error("bad store address {0:?}: expected HOST:PORT or etcd://HOST:PORT[,HOST:PORT]...")]
    Address(String),
    /// No answer came in time.
    #[error("the store did not answer in time: {0}")]
    Unreachable(String),
    /// The operating system refused.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// One process's connection to one job's part of the store. It reconnects by itself.
///
/// Everything in the store is written once. Values are authenticated with the job's key, and those
/// that are not authentic are never returned.
pub struct Client {}

impl Client {
    /// Connects in the background. `on_entry` is given every entry of the log, from the first, in
    /// order and once, on the client's thread.
    pub fn connect(
        address: &str,
        key: Key,
        on_entry: Box<dyn FnMut(Vec<u8>) + Send>,
    ) -> Result<Self, Error> {
        todo!()
    }
    /// Adds an entry to the log unless one has this name. Returns at once, and retries until the
    /// store has it; one client's entries keep their order.
    pub fn append(&self, name: String, value: Vec<u8>) {
        todo!()
    }
    /// Writes a directory entry unless there is one, and returns the value that stands.
    pub fn claim(&self, name: &str, value: &[u8], timeout: Duration) -> Result<Vec<u8>, Error> {
        todo!()
    }
    /// Waits until a directory entry exists.
    pub fn wait(&self, name: &str, timeout: Duration) -> Result<Vec<u8>, Error> {
        todo!()
    }
    /// Waits until `count` directory entries begin with `prefix`, and returns all that do.
    pub fn wait_all(
        &self,
        prefix: &str,
        count: usize,
        timeout: Duration,
    ) -> Result<Vec<(String, Vec<u8>)>, Error> {
        todo!()
    }
}

/// The embedded store, serving one job on a thread of its own until dropped.
pub struct Server {}

impl Server {
    /// Listens on `address`. Each write is synced to `file` before anyone learns of it, and what the
    /// file already holds is served again.
    pub fn start(address: SocketAddr, key: Key, file: std::fs::File) -> Result<Self, Error> {
        todo!()
    }
    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        todo!()
    }
}
