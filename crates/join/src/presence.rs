//! Lets a replacement see that an earlier process of its machine holds their rank no more.
//!
//! It looks for that process's id. In a new container it cannot, but it often has the same network,
//! as in a pod, and an abstract socket there lasts just as long as its owner.

use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use graywire_os::fork::Unshared;
use graywire_os::host::{digest, machine, network_namespace, stat};
use graywire_wire::Time;
use nix::errno::Errno;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

/// Places in [`stat`].
const FLAGS: usize = 6;
const START_TICKS: usize = 19;
/// The kernel's `PF_EXITING`. A large process takes seconds to go.
const IS_EXITING: u64 = 0x4;

/// It must be there before the process claims a rank, and outlast its engine.
pub struct Presence {
    _socket: Unshared<UnixDatagram>,
}

/// A process, as its kernel knows it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Task {
    /// Stands for the machine and the namespace in which the id means something.
    namespace: u64,
    pid: u32,
    network: u64,
    /// Names its [`Presence`] in that network namespace.
    mark: u64,
    start_ticks: Option<u64>,
    /// When it began to join, by its machine's monotonic clock.
    pub arrived_at: Time,
}

impl Presence {
    pub fn show(own: Task) -> io::Result<Self> {
        let socket = Unshared::new(UnixDatagram::bind_addr(&own.address()?)?);
        socket.shutdown(std::net::Shutdown::Read)?;
        Ok(Self { _socket: socket })
    }
}

impl Task {
    pub fn own(nonce: &[u8]) -> Self {
        let namespace = std::fs::metadata("/proc/self/ns/pid").map_or(0, |file| file.ino());
        let pid = std::process::id();
        Self {
            namespace: machine() ^ namespace,
            pid,
            network: network_namespace(),
            mark: digest(nonce),
            start_ticks: field(pid, START_TICKS),
            arrived_at: graywire_os::now(),
        }
    }

    /// Whether this process can see that the `other` has ended, or is the same and has joined again.
    pub fn succeeds(self, other: Self) -> bool {
        let knock = || UnixDatagram::unbound()?.connect_addr(&other.address()?);
        let is_refused = || knock().is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused);
        other.namespace == self.namespace && (other.pid == self.pid || other.has_exited())
            || other.network == self.network && is_refused()
    }

    fn address(self) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("graywire-presence-{:x}", self.mark))
    }

    fn has_exited(self) -> bool {
        match field(self.pid, START_TICKS) {
            None => kill(Pid::from_raw(self.pid as i32), None) == Err(Errno::ESRCH),
            ticks if ticks != self.start_ticks => true,
            _ => field(self.pid, FLAGS).is_none_or(|it| it & IS_EXITING != 0),
        }
    }
}

fn field(pid: u32, place: usize) -> Option<u64> {
    stat(pid)?.get(place)?.parse().ok()
}
