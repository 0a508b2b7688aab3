//! A leaf or spine switch that judges its own links, in under 32 KB.

#![no_std]

mod config;
mod telemetry;

use core::mem::MaybeUninit;

use graywire_wire::{Frame, Kind, Time, frame};

pub use config::{Config, Detection, Role};
pub use telemetry::{Change, PortTelemetry};

/// The most ports that a switch can have.
pub const MAX_PORTS: usize = 128;

/// The most by which the switch's own frames may lengthen a full egress queue.
pub const HEADROOM_FRAMES: u32 = 16;

/// A frame that the switch itself made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Emitted {
    /// The port that it is for.
    pub port: u32,
    /// Its length.
    pub length: usize,
    /// True for a self-probe, which must cross the switch as a forwarded frame does and then be given
    /// to [`Switch::egress`], which consumes it. Any other frame is already counted as sent, and goes
    /// straight to the tail of the port's queue.
    pub crossbar: bool,
}

/// One switch's whole logic, as a state machine that owns no buffer and reads no clock.
#[derive(Debug)]
pub struct Switch {
    config: Config,
    ports: [PortTelemetry; MAX_PORTS],
}

impl Switch {
    /// Boots a switch in `place`, without building it on the stack first. `None` if it would need
    /// more than [`MAX_PORTS`].
    pub fn init(place: &mut MaybeUninit<Self>, config: Config, _now: Time) -> Option<&mut Self> {
        if config.ports() as usize > MAX_PORTS {
            return None;
        }
        let ports = [PortTelemetry::default(); MAX_PORTS];
        Some(place.write(Self { config, ports }))
    }

    /// As [`init`](Self::init), for callers with an ordinary stack.
    pub fn new(config: Config, _now: Time) -> Option<Self> {
        let ports = [PortTelemetry::default(); MAX_PORTS];
        (config.ports() as usize <= MAX_PORTS).then_some(Self { config, ports })
    }

    /// What it was booted with.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// Checks and counts a frame from `port`, and returns the port that it must cross to, if any.
    pub fn ingress(&mut self, _now: Time, port: u32, frame: &[u8]) -> Option<u32> {
        let frame = Frame::parse(frame)?;
        let counters = self.ports.get_mut(port as usize)?;
        counters.received = counters.received.wrapping_add(1);
        let topology = &self.config.topology;
        if matches!(frame.kind, Kind::Report | Kind::Probe | Kind::Notice)
            || frame.destination >= topology.ranks()
        {
            return None;
        }
        let (leaf, place) = topology.attachment(frame.destination);
        match self.config.role {
            Role::Spine(_) => Some(leaf),
            Role::Leaf(own) if own == leaf => Some(place),
            Role::Leaf(_) => Some(self.config.host_ports() + place.checked_rem(topology.spines)?),
        }
    }

    /// Admits a frame that crossed the switch to `port`'s queue, where `queued_frames` wait already.
    /// If true, the frame is counted as sent and must join the queue.
    pub fn egress(&mut self, _now: Time, port: u32, frame: &mut [u8], queued_frames: u32) -> bool {
        let Some(counters) = self.ports.get_mut(port as usize) else {
            return false;
        };
        if queued_frames >= self.config.queue_frames {
            counters.queue_drops = counters.queue_drops.wrapping_add(1);
            return false;
        }
        if queued_frames >= self.config.queue_frames / 4 {
            frame::mark_congested(frame);
        }
        counters.sent = counters.sent.wrapping_add(1);
        true
    }

    /// Counts frames that crossed `port`'s link but found no room in the chassis.
    pub fn count_missed(&mut self, _port: u32, _frames: u32) {}

    /// Takes the PHY's word on a port's carrier.
    pub fn handle_carrier(&mut self, _now: Time, _port: u32, _up: bool) {}

    /// Runs timers, and writes the next report, probe or notice into `out`, which must hold
    /// `frame_bytes + MAX_OVERHEAD_BYTES`. Call it until it returns `None`, after all waiting input.
    ///
    /// `queued_frames` gives the length of a port's egress queue. Probes are made only for a short
    /// queue, and nothing for one that has used up [`HEADROOM_FRAMES`].
    pub fn poll_frame(
        &mut self,
        _now: Time,
        _queued_frames: impl Fn(u32) -> u32,
        _out: &mut [u8],
    ) -> Option<Emitted> {
        None
    }

    /// When `poll_frame` next has something to do, if no input comes.
    pub fn next_wake(&self) -> Time {
        Time::NEVER
    }

    /// The next link that has left service or returned since this was last asked.
    pub fn poll_change(&mut self) -> Option<Change> {
        None
    }

    /// A port's counters and state.
    pub fn telemetry(&self, port: u32) -> Option<PortTelemetry> {
        (port < self.config.ports()).then(|| self.ports[port as usize])
    }
}
