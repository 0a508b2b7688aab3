//! Lets a replacement see that an earlier process of its machine holds their rank no more.
//!
//! It looks for that process's id. In a new container it cannot, but it often has the same network,
//! as in a pod, and an abstract socket there lasts just as long as its owner.

use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, UNIX_EPOCH};

use graywire_os::fork::Unshared;
use graywire_os::holder;
use graywire_os::host::{digest, machine, network_namespace, stat};
use graywire_wire::Time;
use nix::errno::Errno;
use nix::sys::signal::kill;
use nix::sys::socket::SockType;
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
    /// The inode of that socket. Anyone may take its name once the process has ended.
    socket: u64,
    start_ticks: Option<u64>,
    /// When it began to join, by its machine's monotonic clock.
    pub arrived_at: Time,
    /// The same by the calendar.
    pub dated: Duration,
}

impl Presence {
    /// Notes its socket in `own`.
    pub fn show(own: &mut Task) -> io::Result<Self> {
        let socket = Unshared::new(UnixDatagram::bind_addr(&own.address()?)?);
        socket.shutdown(std::net::Shutdown::Read)?;
        own.socket = nix::sys::stat::fstat(&*socket)?.st_ino;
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
            socket: 0,
            start_ticks: field(pid, START_TICKS),
            arrived_at: graywire_os::now(),
            dated: UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }

    /// Between machines this is only as right as their clocks, so no outcome may rest on it.
    pub fn came_before(self, other: Self) -> bool {
        match self.namespace == other.namespace {
            true => self.arrived_at < other.arrived_at,
            false => self.dated < other.dated,
        }
    }

    /// Whether this process can see that the `other` has ended, or is the same and has joined again.
    pub fn succeeds(self, other: Self) -> bool {
        let knock = || UnixDatagram::unbound()?.connect_addr(&other.address()?);
        let is_refused = || knock().is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused);
        let is_usurped = || {
            holder::inode(&other.name(), SockType::Datagram).is_some_and(|it| it != other.socket)
        };
        other.namespace == self.namespace && (other.pid == self.pid || other.has_exited())
            || other.network == self.network && (is_refused() || is_usurped())
    }

    pub fn is_same_process(self, other: Self) -> bool {
        (self.namespace, self.pid, self.start_ticks)
            == (other.namespace, other.pid, other.start_ticks)
    }

    fn address(self) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(self.name())
    }

    fn name(self) -> String {
        format!("graywire-presence-{:x}", self.mark)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_takes_an_ended_process_name_does_not_pass_for_it() {
        let own = Task::own(b"successor");
        let nonce = format!("{} in another container", std::process::id());
        let mut other = Task { namespace: !own.namespace, ..Task::own(nonce.as_bytes()) };
        let presence = Presence::show(&mut other).unwrap();
        assert!(!own.succeeds(other));
        drop(presence);
        // Another test's child may hold the socket until its `exec`.
        let bind = || UnixDatagram::bind_addr(&other.address().unwrap()).ok();
        let _usurper = std::iter::repeat_with(bind).flatten().next();
        assert!(own.succeeds(other));
    }
}
