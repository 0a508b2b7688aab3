//! Input from other threads, which waits here until the driver's next turn.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{GroupId, Request};
use graywire_store::Notice;
use graywire_wire::{LinkFault, Time};
use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

use super::GaveUp;
use super::slot::Promise;
use crate::join::{Contact, Exit, Process};
use crate::shm::peers::{Link, ring};

pub enum DriverInput {
    Submit {
        group: GroupId,
        request: Request,
        called_at: Time,
        deadline: Duration,
        /// Whether its caller waits for it, and so hears of a refusal before it makes another.
        is_blocking: bool,
        promise: Arc<Promise>,
    },
    /// A communicator and all its clones have been dropped.
    Release(GroupId),
    /// An entry of the log that is the engine's.
    Entry(Vec<u8>),
    Arrival(Process, Contact),
    /// The network namespace that a replacement runs in.
    Namespace(Process, u64),
    GaveUp(GaveUp),
    Store(Notice),
    /// One for each thread, the engine's first.
    Neighbour(Vec<Link>),
    NeighbourExit(Process),
    /// A liveness connection closed, and whether after a goodbye.
    Exit(Process, Exit),
    Carrier(usize, bool),
    /// The interface of this index has lost its address, and has this one.
    Renumbered(usize, IpAddr),
    /// libfabric listens on that address.
    Reopened(usize, Box<graywire_ofi::Endpoint>),
    /// A process now listens here on its interface of this index.
    Moved(Process, usize, SocketAddr),
    /// The fault that the agent now reports for the interface of this index, and that verdict's version.
    Agent(usize, Option<LinkFault>, u64),
    /// What the machine's other ranks have for the interface of this index.
    Machine(usize, Box<crate::machine::News>),
    Report(Box<graywire_engine::Report>),
    /// The engine was given a command, and may have work.
    Nudge,
    /// The rank cannot go on.
    Broken(String),
}

pub struct DriverInbox {
    /// `None` once the driver has stopped.
    queue: Mutex<Option<VecDeque<DriverInput>>>,
    /// Wakes the driver. Neighbours hold it too.
    pub eventfd: Arc<File>,
}

pub fn new_eventfd() -> io::Result<File> {
    let eventfd = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
    Ok(OwnedFd::from(eventfd).into())
}

impl DriverInbox {
    pub fn new() -> io::Result<Self> {
        Ok(Self { queue: Mutex::new(Some(VecDeque::new())), eventfd: Arc::new(new_eventfd()?) })
    }

    /// Adds an input and wakes the driver.
    pub fn post(&self, input: DriverInput) {
        self.push(input);
        self.ring();
    }

    /// Adds an input, which the caller will drive or ring for. After a stop it is dropped.
    pub fn push(&self, input: DriverInput) {
        if let Some(queue) = &mut *self.queue.lock() {
            queue.push_back(input);
        }
    }

    pub fn ring(&self) {
        ring(&self.eventfd);
    }

    pub fn pop(&self) -> Option<DriverInput> {
        self.queue.lock().as_mut()?.pop_front()
    }

    pub fn len(&self) -> usize {
        self.queue.lock().as_ref().map_or(0, VecDeque::len)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Drops all input, present and future, and wakes the driver to find that it has stopped.
    pub fn close(&self) {
        let unread = self.queue.lock().take();
        drop(unread);
        self.ring();
    }
}
