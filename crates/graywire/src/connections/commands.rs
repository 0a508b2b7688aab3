//! How callers reach the thread.

use std::fs::File;
use std::net::IpAddr;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use graywire_os::fork::ProcessLocal;
use graywire_os::inbox::ring;
use graywire_rdma::rendezvous::{Announcement, Loan};
use parking_lot::Mutex;

use super::connection::{Connection, Connections, Message};
use super::driver::Driver;
use super::handshake::Target;

pub(super) enum Command {
    Connect(Target, Arc<Connection>),
    Send(Arc<Connection>, Message, Bytes),
    /// Lends the buffer of the piece of this number.
    Lend(Arc<Connection>, u64, Arc<Loan>, Role),
    /// Drops the sender once all has been delivered, after ending every session if so asked.
    Flush(bool, mpsc::Sender<()>),
    /// An operator's question or order.
    Ask(Box<dyn FnOnce(&mut Driver) + Send>),
}

pub enum Role {
    Source,
    /// With what was announced, unless it is to be granted early.
    Sink(Option<Announcement>),
}

#[derive(Clone)]
pub(super) struct Commands {
    pub queue: mpsc::Sender<Command>,
    pub shared: Arc<ProcessLocal<DriverState>>,
}

/// Which input a turn reads, beside commands.
#[derive(Clone, Copy, PartialEq)]
pub enum Reads {
    /// The RDMA NICs', which takes no system call.
    Nics,
    /// The sockets' too.
    All,
}

pub(super) struct DriverState {
    pub driver: Mutex<Option<Driver>>,
    /// Until when the thread leaves those two kinds of input to callers.
    pub nics_leased_until: AtomicU64,
    pub all_leased_until: AtomicU64,
    /// Until when callers take no such lease on the sockets.
    pub bulk_until: AtomicU64,
    /// Not sent as commands, since a peer may have the handle before the thread has read those.
    pub listeners: Mutex<Connections>,
    /// Where peers can greet this process now.
    pub addresses: Mutex<Vec<IpAddr>>,
    pub deadline: Duration,
    pub eventfd: File,
    pub is_asleep: AtomicBool,
    pub has_stopped: AtomicBool,
}

impl DriverState {
    pub fn wake_thread(&self) {
        if self.is_asleep.swap(false, SeqCst) {
            ring(&self.eventfd);
        }
    }
}

impl Commands {
    pub fn post(&self, command: Command) {
        if self.is_inherited() {
            return;
        }
        // If the thread has stopped, `has_stopped` fails every connection.
        let _ = self.queue.send(command);
        self.shared.wake_thread();
    }

    /// Whether this is a forked child's copy. It has no thread, and the heap is not mapped there.
    pub fn is_inherited(&self) -> bool {
        self.shared.is_inherited()
    }

    pub fn has_stopped(&self) -> bool {
        self.shared.has_stopped.load(Relaxed)
    }
}
