//! The failure detector for processes: a thread that connects to this rank's peers and notices when they exit.
//! It uses no heartbeats. It also follows the `agent`'s verdicts, and a second thread the `carrier` signals.
//!
//! An exit is certain, unlike silence, so it need not wait for a deadline. The kernel reports one by
//! closing the process's sockets: [`neighbours`] holds one to each rank of this server, and
//! [`liveness_connection`] one on each rail to another server, in case this whole server goes at once. None of it is on a
//! step's path, so none of it is in the engine's loop.

#![allow(missing_docs, reason = "only the library's other crates use these names")]

mod agent;
mod carrier;
pub mod far_ends;
pub mod handshake;
pub mod liveness_connection;
pub mod neighbours;
mod shortage;
mod sighting;
mod signing;
mod will;

use std::fs::File;
use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use graywire_engine::Votes;
use graywire_os::Process;
use graywire_os::fork::Unshared;
use graywire_os::inbox::ring;
use graywire_os::inbox::{Inbox, new_eventfd};
use graywire_wire::Rank;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

pub use agent::Agent;
pub use carrier::CarrierMonitor;
use liveness_connection::LivenessConnections;
use neighbours::LocalPeers;
pub use sighting::Sighting;

enum MonitorCommand {
    Greet(Process),
    Watch(Process, Vec<SocketAddr>),
    Renumber(usize, IpAddr),
    Notify(Rank, mpsc::Sender<()>),
    Publish(Votes, mpsc::Sender<()>),
    Stop { goodbye: bool },
}

/// The thread's handle. Dropping it closes every socket, which peers take for this rank's exit.
pub struct Monitor {
    orders: mpsc::Sender<MonitorCommand>,
    eventfd: Arc<File>,
    thread: Option<JoinHandle<()>>,
    goodbye: bool,
    _carrier: Option<Unshared<UnixStream>>,
}

/// What the thread looks after.
pub struct Monitored {
    pub neighbours: LocalPeers,
    pub liveness_connections: LivenessConnections,
    pub carrier: Option<CarrierMonitor>,
    pub agent: Option<Agent>,
}

impl Monitor {
    pub fn start(
        mut watched: Monitored,
        inbox: Arc<Inbox<impl From<Sighting> + Send + 'static>>,
    ) -> io::Result<Self> {
        let (orders, received) = mpsc::channel();
        let eventfd = Arc::new(new_eventfd()?);
        let heard = eventfd.clone();
        let carrier = watched.carrier.take().map(|it| it.spawn(inbox.clone())).transpose()?;
        let thread = std::thread::Builder::new().name("graywire-watch".into());
        let thread = thread.spawn(move || {
            if catch_unwind(AssertUnwindSafe(|| watched.run(&received, &heard, &inbox))).is_err() {
                // The sockets must stay open for as long as the engine may read what neighbours have lent it.
                inbox.post(Sighting::Broken("its watch on other processes panicked".into()));
                received.iter().find(|order| matches!(order, MonitorCommand::Stop { .. }));
            }
        })?;
        Ok(Self { orders, eventfd, thread: Some(thread), goodbye: false, _carrier: carrier })
    }

    /// Tells the thread of a process, in case it is a neighbour.
    pub fn greet(&self, process: Process) {
        self.order(MonitorCommand::Greet(process));
    }

    /// Keeps liveness connections to a process, which takes them at these addresses.
    pub fn watch(&self, process: Process, addresses: Vec<SocketAddr>) {
        self.order(MonitorCommand::Watch(process, addresses));
    }

    /// Moves the liveness connections of the interface of this index to its new address.
    pub fn renumber(&self, index: usize, ip: IpAddr) {
        self.order(MonitorCommand::Renumber(index, ip));
    }

    /// A channel that closes once the exit of `rank`, which is to be watched, would be seen; or once it has refused.
    pub fn when_watching(&self, rank: Rank) -> mpsc::Receiver<()> {
        let (waiter, closed) = mpsc::channel();
        self.order(MonitorCommand::Notify(rank, waiter));
        closed
    }

    /// Returns once no liveness connection can close in good order without having carried these.
    pub fn publish(&self, votes: Votes) {
        let (waiter, closed) = mpsc::channel();
        self.order(MonitorCommand::Publish(votes, waiter));
        let _ = closed.recv();
    }

    /// Makes this rank's exit a clean one.
    pub fn say_goodbye(&mut self) {
        self.goodbye = true;
    }

    fn order(&self, order: MonitorCommand) {
        if self.orders.send(order).is_ok() {
            ring(&self.eventfd);
        }
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        self.order(MonitorCommand::Stop { goodbye: self.goodbye });
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Monitored {
    fn run(
        &mut self,
        orders: &mpsc::Receiver<MonitorCommand>,
        mut eventfd: &File,
        inbox: &Inbox<impl From<Sighting>>,
    ) {
        self.neighbours.greet_all();
        loop {
            let ready = self.wait(eventfd);
            let is_ready = |socket: &dyn AsFd| ready.contains(&socket.as_fd().as_raw_fd());
            self.neighbours.serve(&is_ready, inbox);
            self.liveness_connections.serve(&is_ready, inbox);
            if let Some(agent) = &mut self.agent {
                agent.serve(inbox);
            }
            let _ = eventfd.read(&mut [0; 8]);
            for order in orders.try_iter() {
                match order {
                    MonitorCommand::Greet(process) => self.neighbours.meet(process),
                    MonitorCommand::Watch(process, addresses) => {
                        self.liveness_connections.watch(process, &addresses)
                    }
                    MonitorCommand::Renumber(index, ip) => {
                        self.liveness_connections.renumber(index, ip)
                    }
                    MonitorCommand::Notify(rank, waiter) => {
                        self.liveness_connections.notify(rank, waiter)
                    }
                    MonitorCommand::Publish(votes, _waiter) => {
                        self.liveness_connections.publish(votes)
                    }
                    MonitorCommand::Stop { goodbye: true } => {
                        return self.liveness_connections.say_goodbye();
                    }
                    MonitorCommand::Stop { goodbye: false } => return,
                }
            }
        }
    }

    fn wait(&self, eventfd: &File) -> Vec<RawFd> {
        let others =
            [eventfd.as_fd()].into_iter().chain(self.agent.as_ref().and_then(Agent::socket));
        let sockets =
            others.chain(self.neighbours.sockets()).chain(self.liveness_connections.sockets());
        let mut polled: Vec<_> =
            sockets.map(|socket| PollFd::new(socket, PollFlags::POLLIN)).collect();
        let spans = [
            self.neighbours.patience(),
            self.liveness_connections.patience(),
            self.agent.as_ref().and_then(Agent::patience),
        ];
        let timeout = spans.into_iter().flatten().min().and_then(|span| span.try_into().ok());
        // An interrupted poll finds nothing ready, and is repeated.
        let _ = poll(&mut polled, timeout.unwrap_or(PollTimeout::NONE));
        let ready = polled.iter().filter(|socket| socket.any().unwrap_or(true));
        ready.map(|socket| socket.as_fd().as_raw_fd()).collect()
    }
}
