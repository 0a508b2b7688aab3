//! A process's addresses and ports.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Where a process can be reached.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contact {
    /// Its socket on each of its interfaces.
    pub nics: Vec<SocketAddr>,
    /// Where it takes liveness connections on the interface that it prefers. The others have the same port.
    pub liveness_connection: SocketAddr,
    /// Each worker's port on each of those interfaces.
    pub workers: Vec<Vec<u16>>,
}

impl Contact {
    /// The sockets of its worker of this index.
    pub fn worker_addresses(&self, worker: usize) -> Vec<SocketAddr> {
        let ports = self.workers.get(worker).into_iter().flatten();
        self.nics.iter().zip(ports).map(|(nic, &port)| (nic.ip(), port).into()).collect()
    }

    /// Where it takes liveness connections on each of its interfaces.
    pub fn liveness_addresses(&self) -> Vec<SocketAddr> {
        let at = |nic: &SocketAddr| match nic.ip().is_unspecified() {
            true => self.liveness_connection,
            false => (nic.ip(), self.liveness_connection.port()).into(),
        };
        self.nics.iter().map(at).collect()
    }
}
