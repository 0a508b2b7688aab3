//! How callers reach the driver: by commands, and by taking [its turns](super::driver::thread).

use std::fs::File;
use std::net::IpAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use bytes::Bytes;
use graywire_os::fork::ProcessLocal;
use graywire_os::inbox::ring;
use graywire_rdma::rendezvous::{Announcement, Loan};
use graywire_sum::with_default_floats;
use parking_lot::Mutex;

use super::connection::{Connection, Connections, Message};
use super::handshake::Target;
use crate::now;

/// An acknowledgement may wait this long anyway, so a caller that stops polling sets off no timer.
const LEASE: Duration = Duration::from_micros(500);
/// For so long after a long message, callers leave the sockets to the thread.
const BULK_SPAN: Duration = Duration::from_millis(2);

pub(super) enum Command {
    Connect(Target, Arc<Connection>),
    Send(Arc<Connection>, Message, Bytes),
    /// Lends the buffer of the piece of this number.
    Lend(Arc<Connection>, u64, Arc<Loan>, Role),
    /// No flush is to wait long for the sends that have been completed so far.
    WriteOff,
    /// Drops `done` once all has been delivered or given up, after ending every session if so asked.
    Flush {
        is_leaving: bool,
        done: mpsc::Sender<()>,
    },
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
    /// Takes one of the driver's turns, unless another thread is taking one.
    pub try_turn: OnceLock<Box<dyn Fn(Reads) + Send + Sync>>,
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
    /// A panic stops the node, and so fails every connection.
    pub fn unless_stopped(&self, work: impl FnOnce()) {
        if !self.has_stopped.load(Relaxed)
            && catch_unwind(AssertUnwindSafe(|| with_default_floats(work))).is_err()
        {
            self.has_stopped.store(true, Relaxed);
        }
    }

    pub fn wake_thread(&self) {
        if self.is_asleep.swap(false, SeqCst) {
            ring(&self.eventfd);
        }
    }
}

impl Commands {
    /// Takes a turn on the caller's thread, unless another is taking one.
    pub fn drive(&self, reads: Reads) {
        if self.is_inherited() {
            return;
        }
        let (state, at) = (&**self.shared, now());
        if reads == Reads::Nics || at.0 >= state.bulk_until.load(Relaxed) {
            state.nics_leased_until.store((at + LEASE).0, Relaxed);
            if reads == Reads::All {
                state.all_leased_until.store((at + LEASE).0, Relaxed);
            }
        } else if at.0 >= state.all_leased_until.load(Relaxed) {
            return;
        }
        state.unless_stopped(|| state.try_turn.get().into_iter().for_each(|turn| turn(reads)));
        // It must take over when the lease ends, since this turn may have set a timer.
        state.wake_thread();
    }

    /// Learns that a caller is copying a long message.
    pub fn note_bulk(&self) {
        self.shared.bulk_until.store((now() + BULK_SPAN).0, Relaxed);
    }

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
