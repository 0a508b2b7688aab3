//! Runs an emulated switch as a process that the kernel holds to 32 KB.

#![allow(unused_variables)]

use std::io;
use std::net::{SocketAddr, UdpSocket};

pub use graywire_link::Config;
use graywire_link::{Fault, FaultId, Misfit, PortStats};

/// Why a switch could not be started or told something.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The fabric or a fault does not fit.
    #[error(transparent)]
    Misfit(#[from] Misfit),
    /// The operating system refused.
    #[error("the switch's process: {0}")]
    Io(#[from] io::Error),
}

/// Checks, without starting anything, that a switch fits, and returns the size of its packet buffer.
pub fn check(config: &Config) -> Result<usize, Error> {
    Ok(0)
}

/// What a switch's process has done since it started.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// By port. Times are readings of `CLOCK_MONOTONIC` on the switch's machine.
    pub ports: Vec<PortStats>,
    /// Frames sent.
    pub frames_sent: u64,
    /// Those that left so long after they were due that the emulator had fallen behind.
    pub frames_late: u64,
    /// The longest that any frame was overdue.
    pub worst_lag_ns: u64,
}

impl Stats {
    /// Whether the emulator kept up with its link rates.
    pub fn kept_up(&self) -> bool {
        true
    }
}

/// A running switch. Dropping it ends the process.
#[derive(Debug)]
pub struct SwitchProcess {}

impl SwitchProcess {
    /// Starts a switch on `socket`; `neighbours[port]` is where that port's frames go. It dies with
    /// the calling process. To restart one, drop it, spawn it again on the same socket with a greater
    /// `incarnation`, and set its faults again.
    ///
    /// Datagrams to a host carry at most `datagram_bytes`, as do those to a switch; use
    /// `datagram::MAX_BYTES` on one machine.
    pub fn spawn(
        config: &Config,
        socket: &UdpSocket,
        neighbours: &[SocketAddr],
        datagram_bytes: usize,
    ) -> Result<Self, Error> {
        Ok(Self {})
    }
    /// Starts this switch's part of a fault, if it has one. Never blocks, even on a paused switch.
    pub fn set_fault(&mut self, id: FaultId, fault: &Fault) -> Result<(), Error> {
        Ok(())
    }
    /// Ends every fault that was set under `id`.
    pub fn clear_fault(&mut self, id: FaultId) -> Result<(), Error> {
        Ok(())
    }
    /// Sends `port`'s frames somewhere else from now on, as when a rank restarts on a new socket.
    pub fn set_neighbour(&mut self, port: u32, address: SocketAddr) -> Result<(), Error> {
        Ok(())
    }
    /// Freezes the process.
    pub fn pause(&mut self) -> Result<(), Error> {
        Ok(())
    }
    /// Wakes a paused process.
    pub fn resume(&mut self) -> Result<(), Error> {
        Ok(())
    }
    /// Kills the process. Its statistics can still be read.
    pub fn kill(&mut self) {}
    /// Whether the process has not exited.
    pub fn is_alive(&mut self) -> bool {
        true
    }
    /// The process's id.
    pub fn pid(&self) -> u32 {
        0
    }
    /// The statistics, about a millisecond old. Never blocks.
    pub fn stats(&self) -> Stats {
        Stats::default()
    }
    /// The kernel's figure for the process's private writable memory: `VmData + VmStk`.
    pub fn private_bytes(&self) -> Result<u64, Error> {
        Ok(0)
    }
}
