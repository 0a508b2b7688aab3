//! Runs an emulated switch as a process that the kernel holds to 32 KB.
//!
//! The process is `graywire_firmware`'s program, which is embedded here. A [`SwitchProcess`] starts
//! it, and then talks to it only through shared memory, so no call waits for a paused or dead switch.

mod launch;
#[allow(unsafe_code)]
mod shared;
mod stats;

use std::net::{SocketAddr, UdpSocket};
use std::process::Child;
use std::{fs, io};

pub use graywire_firmware::PRIVATE_BYTES;
pub use graywire_firmware::message::LATE_AFTER;
use graywire_firmware::message::{Boot, Order};
pub use graywire_link::Config;
use graywire_link::{Change, ConfigError, Fault, FaultId, MAX_FAULTS};
use graywire_wire::Time;
use rustix::net::sockopt;
use rustix::process::{Pid, Signal, kill_process};
pub use stats::Stats;

use crate::shared::MappedMailbox;

/// What is asked for each of a socket's buffers. The kernel grants up to `net.core.rmem_max`.
const SOCKET_BYTES: usize = 32 << 20;

/// Why a switch could not be started or told something.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The fabric or a fault does not fit.
    #[error(transparent)]
    ConfigError(#[from] ConfigError),
    /// The operating system refused.
    #[error("the switch's process: {0}")]
    Io(#[from] io::Error),
    /// The program was not built for this machine.
    #[error("switch processes need x86-64 Linux; `graywire sim` and direct mode do not")]
    Unsupported,
    /// A paused switch was given too many orders.
    #[error("the switch has too many orders waiting")]
    Backlog,
}

/// Checks, without starting anything, that a switch fits, and returns the size of its packet buffer.
pub fn check(config: &Config) -> Result<usize, Error> {
    config.check()?;
    if launch::PROGRAM.is_empty() {
        return Err(Error::Unsupported);
    }
    Ok(graywire_firmware::shared_bytes(config))
}

/// A running switch. Dropping it ends the process.
#[derive(Debug)]
pub struct SwitchProcess {
    config: Config,
    child: Child,
    mailbox: MappedMailbox,
    /// Those in force, so that one too many can be refused without asking the process.
    faults: Vec<(FaultId, Fault)>,
}

impl SwitchProcess {
    /// Starts a switch on `socket`; `neighbours[port]` is where that port's frames go, and the only
    /// address that they are taken from. It dies with the calling process. To restart one, drop it,
    /// spawn it again on the same socket with a greater `incarnation`, and set its faults again.
    ///
    /// Datagrams carry at most `datagram_bytes`; use `datagram::MAX_BYTES` on one machine.
    pub fn spawn(
        config: &Config,
        socket: &UdpSocket,
        neighbours: &[SocketAddr],
        datagram_bytes: usize,
    ) -> Result<Self, Error> {
        let (mailbox, shared) = MappedMailbox::create(check(config)?)?;
        mailbox.boot.post(&Boot {
            config: *config,
            datagram_bytes,
            socket_bytes: enlarge_buffers(socket)?,
            launcher: std::process::id(),
        });
        for (port, &address) in (0..config.ports()).zip(neighbours) {
            mailbox.orders.push(&Order::SetNeighbour(port, address));
        }
        Ok(Self {
            config: *config,
            child: launch::launch(socket.try_clone()?.into(), shared)?,
            mailbox,
            faults: Vec::new(),
        })
    }

    /// Starts this switch's part of a fault, if it has one, within a millisecond.
    pub fn set_fault(&mut self, id: FaultId, fault: &Fault) -> Result<(), Error> {
        let Config { id: switch, topology, .. } = self.config;
        if !fault.site.touches(&topology, switch) {
            return Ok(());
        }
        for port in 0..self.config.ports() {
            let covers = |it: &Fault| it.site.covers(&topology, switch, port);
            if covers(fault) && self.faults.iter().filter(|it| covers(&it.1)).count() >= MAX_FAULTS
            {
                return Err(ConfigError::Faults { most: MAX_FAULTS }.into());
            }
        }
        self.order(Order::SetFault(id, *fault))?;
        self.faults.push((id, *fault));
        Ok(())
    }

    /// Ends every fault that was set under `id`.
    pub fn clear_fault(&mut self, id: FaultId) -> Result<(), Error> {
        if self.faults.iter().any(|it| it.0 == id) {
            self.order(Order::ClearFault(id))?;
            self.faults.retain(|it| it.0 != id);
        }
        Ok(())
    }

    /// Freezes the process.
    pub fn pause(&mut self) -> Result<(), Error> {
        self.signal(Signal::STOP)
    }

    /// Wakes a paused process. The pause does not count against [`Stats::kept_up`].
    pub fn resume(&mut self) -> Result<(), Error> {
        let ordered = self.order(Order::Resume);
        self.signal(Signal::CONT).and(ordered)
    }

    /// Kills the process. Its statistics can still be read.
    pub fn kill(&mut self) {
        // Both fail only if it is gone already.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }

    /// Whether the process has not exited.
    pub fn is_alive(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// How the process ended, if it has.
    pub fn exit_status(&mut self) -> Option<std::process::ExitStatus> {
        self.child.try_wait().ok()?
    }

    /// Whether the process has capped its memory and begun to forward.
    pub fn is_ready(&self) -> bool {
        self.mailbox.vitals.read().is_some()
    }

    /// Whether a signal has stopped it, whoever sent that. One that only waits for a processor is not stopped.
    pub fn is_stopped(&self) -> bool {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.pid())).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['T', 't']))
    }

    /// The process's id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// The statistics, at most about 2 ms old.
    pub fn stats(&self) -> Stats {
        Stats::read(&self.mailbox, self.config.ports())
    }

    /// The next link that the switch took out of service or returned, and when by `CLOCK_MONOTONIC`.
    pub fn poll_change(&mut self) -> Option<(Time, Change)> {
        self.mailbox.changes.pop()
    }

    /// The kernel's figure for the process's private writable memory: `VmData + VmStk`. It is an
    /// error to ask before the process [`is_ready`](Self::is_ready), or after it has died.
    pub fn private_bytes(&self) -> Result<u64, Error> {
        if !self.is_ready() {
            return Err(io::Error::other("it has not started yet").into());
        }
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid()))?;
        let kilobytes = |field| {
            let value = status.lines().find_map(|line| line.strip_prefix(field));
            let value = value.and_then(|it| it.trim_end_matches("kB").trim().parse::<u64>().ok());
            value.ok_or_else(|| io::Error::other("it has exited"))
        };
        Ok((kilobytes("VmData:")? + kilobytes("VmStk:")?) * 1024)
    }

    fn order(&mut self, order: Order) -> Result<(), Error> {
        let delivered = self.mailbox.orders.push(&order) || !self.is_alive();
        delivered.then_some(()).ok_or(Error::Backlog)
    }

    fn signal(&mut self, signal: Signal) -> Result<(), Error> {
        // Once it has been reaped, its id may be another process's.
        if self.is_alive() {
            kill_process(Pid::from_child(&self.child), signal).map_err(io::Error::from)?;
        }
        Ok(())
    }
}

impl Drop for SwitchProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Returns the size of the receive buffer that the kernel granted.
fn enlarge_buffers(socket: &UdpSocket) -> io::Result<usize> {
    sockopt::set_socket_send_buffer_size(socket, SOCKET_BYTES)?;
    sockopt::set_socket_recv_buffer_size(socket, SOCKET_BYTES)?;
    Ok(sockopt::socket_recv_buffer_size(socket)?)
}
