//! The embedded store's server, as its owner sees it.

use std::fs::File;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::rc::Rc;
use std::time::{Duration, Instant};

use graywire_wire::Key;
use tokio::sync::watch;

use super::disk::Disk;
use super::journal::Journal;
use super::listener::{Listener, Post, listen, make_room};
use super::service::{Census, Service};
use super::table::Table;
use crate::Error;
use crate::worker::Worker;

/// The most connections that may have yet to prove the key: two for each server of the largest job.
const MOST_UNPROVED: usize = 8192;

/// How a [`Server`] is to run.
#[derive(Clone, Debug)]
pub struct Options {
    /// More addresses to listen on, with the same port. Clients learn of them, and so outlive the loss of a NIC.
    pub rails: Vec<IpAddr>,
    /// How many clients there will be, if that is known. Each takes a descriptor.
    pub clients: usize,
    /// Whether writes are to survive the machine's death, and not only the process's.
    pub syncs: bool,
    /// How long a write waits for the disk. A slow or full disk would otherwise cost the job its deadlines, and
    /// what it loses the clients give back.
    pub disk_patience: Duration,
    /// How long new entries wait after a restart, so that clients can first give back any that were
    /// lost. A small job's all dial within 100 ms, and a large job's at least 800 a second.
    pub grace: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            rails: Vec::new(),
            clients: 0,
            syncs: true,
            disk_patience: Duration::from_millis(20),
            grace: Duration::from_millis(200),
        }
    }
}

/// The embedded store, serving one job on a thread of its own until dropped.
pub struct Server {
    address: SocketAddr,
    census: watch::Receiver<Census>,
    _worker: Worker,
}

impl Server {
    /// Listens on `address`. Each write goes to `file`, and what the file already holds is served again.
    /// Syncing the directory that holds a new file is left to whoever made it.
    ///
    /// Every client takes a descriptor, so this raises the process's soft limit on them to the hard.
    pub fn start(address: SocketAddr, key: Key, file: File) -> Result<Self, Error> {
        Self::start_with(address, key, file, Options::default())
    }

    /// Like [`start`](Self::start), which takes the default options.
    pub fn start_with(
        address: SocketAddr,
        key: Key,
        file: File,
        options: Options,
    ) -> Result<Self, Error> {
        Self::start_on(listen(address)?, key, file, options)
    }

    /// A listener for [`start_on`](Self::start_on). Clients that come before that wait in its queue.
    pub fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
        listen(address)
    }

    /// Like [`start_with`](Self::start_with), on a port that is already bound.
    pub fn start_on(
        listener: TcpListener,
        key: Key,
        file: File,
        options: Options,
    ) -> Result<Self, Error> {
        make_room(options.clients)?;
        let (address, mut listeners, mut others) =
            (listener.local_addr()?, vec![listener], Vec::new());
        for rail in options.rails.iter().map(|&ip| SocketAddr::new(ip, address.port())) {
            if address.ip().is_unspecified() && address.is_ipv4() == rail.is_ipv4() {
                others.push(rail);
            } else if let Ok(listener) = listen(rail) {
                listeners.push(listener);
                others.push(rail);
            }
        }
        let (journal, entries) = Journal::recover(file, key, options.syncs)?;
        let (disk, is_complete) = (Disk::start(journal)?, entries.is_empty());
        let (publish, census) = watch::channel(Census {
            clients: 0,
            heard_at: Instant::now(),
            is_complete,
            trouble: None,
            connections: 0,
            bytes: 0,
        });
        let instance = super::new_instance()?;
        let worker = Worker::start("graywire-stored", async move |stop| {
            let table = Table::new(key, entries);
            let service = Rc::new(Service::new(instance, table, others, options.grace, publish));
            let accept = async {
                let post = Post { key, listeners: Listener::all(listeners)? };
                std::io::Result::Ok(post.accept(&service, MOST_UNPROVED).await)
            };
            tokio::select! {
                Err(error) = accept => tracing::error!(%error, "the store has stopped"),
                () = service.commit(disk, options.disk_patience) => {}
                _ = stop => {}
            }
        })?;
        Ok(Self { address, census, _worker: worker })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// `None` if the server's thread has died.
    pub fn census(&self) -> Option<Census> {
        self.census.has_changed().is_ok().then(|| self.census.borrow().clone())
    }
}
