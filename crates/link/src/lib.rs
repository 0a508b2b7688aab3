//! The emulated wire, its faults, and the chassis that holds one switch and its wires.

#![no_std]
#![allow(unused_variables)]

mod cabling;
mod config;
mod fault;
mod stats;

pub use cabling::{Neighbour, SwitchId};
pub use config::{Config, Misfit};
pub use fault::{Effect, Fault, FaultId, Site};
pub use stats::{PortStats, WireStats};

use graywire_wire::Time;

/// Chassis memory from the global allocator.
#[derive(Clone, Copy, Debug, Default)]
pub struct Heap;

/// A frame that has reached the far end of a port.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    /// The port that it left by.
    pub port: u32,
    /// When it was due: the driver hands it to the neighbour with no further delay.
    pub at: Time,
    /// The frame, unchecked.
    pub frame: &'a [u8],
}

/// One switch with its wires.
#[derive(Debug)]
pub struct Chassis<M>(M);

impl Chassis<Heap> {
    /// A switch that has just been powered on.
    pub fn new(config: &Config, now: Time) -> Result<Self, Misfit> {
        Ok(Self(Heap))
    }
}

impl<M> Chassis<M> {
    /// Takes a frame that the neighbour on `port` sent at `now`.
    pub fn handle_frame(&mut self, now: Time, port: u32, frame: &[u8]) {}
    /// Takes note of frames that the neighbour on `port` sent but the carrier lost.
    pub fn handle_missed(&mut self, port: u32, frames: u32) {}
    /// Runs the wires and the switch up to `now`, stopping at each frame that leaves.
    pub fn poll_frame(&mut self, now: Time) -> Option<Delivery<'_>> {
        None
    }
    /// When `poll_frame` next has something to do.
    pub fn next_wake(&self) -> Time {
        Time::NEVER
    }
    /// Starts this chassis's part of a fault, if it has one.
    pub fn set_fault(&mut self, now: Time, id: FaultId, fault: &Fault) -> Result<(), Misfit> {
        Ok(())
    }
    /// Ends every fault that was set under `id`.
    pub fn clear_fault(&mut self, now: Time, id: FaultId) {}
    /// Whether `port` has a carrier. It changes only with a fault, and the driver tells the host.
    pub fn carrier(&self, port: u32) -> bool {
        true
    }
    /// What has happened on `port`.
    pub fn stats(&self, port: u32) -> PortStats {
        PortStats::default()
    }
}
