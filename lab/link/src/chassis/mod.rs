//! One switch with its wires, run in the order of their timestamps.
//!
//! Here is what a driver calls. What happens between those calls is in [`clockwork`].

mod clockwork;

use core::fmt;

use core::time::Duration;

use graywire_switch::{Change, PortTelemetry};
use graywire_wire::{FrameKind, Time};

use crate::agenda::Agenda;
use crate::background::Filler;
use crate::pool::{Pool, Slot};
use crate::port::Port;
use crate::rng::Rng;
use crate::{
    Config, ConfigError, DetectionMode, Fault, FaultId, Memory, PortStats, SwitchId, WireCost,
};

/// How much of a link's time may arrive at once from another machine. A host sends little more than a window
/// into a stall, so this outlasts one of several seconds.
const LONGEST_BURST: Duration = Duration::from_secs(1);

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

/// The wires of a chassis. Making them takes more stack than a switch's process has once it holds a switch.
pub struct Cables<M: Memory>(M::Slice<Port>);

impl<M: Memory> Cables<M> {
    /// One for each port. `config` must pass its check.
    pub fn new(config: &Config, memory: &mut M, now: Time) -> Self {
        Self(memory.slice(config.ports() as usize, |port| Port::new(config, port as u32, now)))
    }
}

impl<M: Memory> fmt::Debug for Cables<M> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Cables({})", self.0.len())
    }
}

/// One switch with its wires.
pub struct Chassis<M: Memory> {
    config: Config,
    switch: M::Switch,
    ports: M::Slice<Port>,
    pool: Pool<M>,
    inputs: Agenda<M>,
    outputs: Agenda<M>,
    filler: Filler<M>,
    /// Where the switch writes frames of its own.
    scratch: M::Slice<u8>,
    /// The time that the switch has reached.
    clock: Time,
    timers_not_before: Time,
    keepalives_at: Time,
    /// When the switch last woke from a pause, and when it has worked off what came during it. That
    /// payload was sent earlier, so the record must not show it as new.
    resumed_at: Time,
    stale_until: Time,
    faults_set: u64,
}

#[cfg(feature = "alloc")]
impl Chassis<crate::Heap> {
    /// A switch that has just been powered on.
    pub fn new(config: &Config, now: Time) -> Result<Self, ConfigError> {
        config.check()?;
        let switch = graywire_switch::Switch::new(config.switch(), now);
        let switch = switch.ok_or(config.too_many_ports())?;
        let cables = Cables::new(config, &mut crate::Heap, now);
        Ok(Self::assemble(config, switch.into(), cables, &mut crate::Heap, now))
    }
}

impl<M: Memory> Chassis<M> {
    /// Cables a switch that was booted from [`Config::switch`]. `config` must pass its check.
    pub fn assemble(
        config: &Config,
        switch: M::Switch,
        cables: Cables<M>,
        memory: &mut M,
        now: Time,
    ) -> Self {
        let ports = config.ports() as usize;
        let watched = config.detection != DetectionMode::Off;
        Self {
            config: *config,
            switch,
            ports: cables.0,
            inputs: Agenda::new(memory, ports),
            outputs: Agenda::new(memory, ports),
            filler: Filler::new(memory, config.frame_bytes),
            scratch: memory.slice(config.longest_frame(), |_| 0),
            pool: Pool::new(memory, config.slots(), config.longest_frame()),
            clock: now,
            timers_not_before: now,
            keepalives_at: if watched { now } else { Time::NEVER },
            resumed_at: Time::ZERO,
            stale_until: Time::ZERO,
            faults_set: 0,
        }
    }

    /// Takes a frame that the neighbour on `port` sent at `sent_at`. One that has waited out a pause
    /// enters as that ends; a driver that cannot tell when it was sent gives the time of waking.
    pub fn handle_frame(&mut self, sent_at: Time, port: u32, frame: &[u8]) {
        let now = sent_at.max(self.resumed_at);
        let Some(it) = self.ports.get_mut(port as usize) else {
            return;
        };
        it.last_heard_at = now;
        let wire = &mut it.inbound;
        let stale = now <= self.resumed_at && self.resumed_at > Time::ZERO;
        let is_dated = !stale || sent_at < now;
        wire.stats.offer(is_dated.then_some(sent_at), frame);
        // As in a switch, a report may join a queue that other tenants have filled.
        let is_exempt =
            || FrameKind::of(frame) == Some(FrameKind::Report) && wire.hazards.takes_capacity();
        // What the machines' own network has held up comes all at once. It waits, as behind a PAUSE frame.
        let may_wait = it.is_remote && !wire.hazards.takes_capacity();
        let most = self.config.max_lead + if may_wait { LONGEST_BURST } else { Duration::ZERO };
        if it.to_host && wire.backlog(now) > most && !is_exempt() && !wire.gives_priority(frame) {
            // In direct mode nothing paces a host, so this is its own kernel's queue overflowing.
            if !wire.hazards.takes_capacity() && self.config.plain.is_none() {
                return self.handle_missed(port, 1);
            }
            // The host has counted it as sent, and a full queue must not look like wire loss.
            wire.stats.queue_drops += 1;
            wire.missed_entering = wire.missed_entering.wrapping_add(1);
            return;
        }
        let Some(slot) = self.pool.store(frame, self.filler.expand(frame).len()) else {
            return self.handle_missed(port, 1);
        };
        let first_due = wire.next_due();
        if it.to_host {
            wire.push(&mut self.pool, now, slot);
        } else {
            wire.relay(&mut self.pool, now, slot);
        }
        if stale {
            let due = now + wire.backlog(now) + self.config.link_delay;
            self.stale_until = self.stale_until.max(due);
        }
        if wire.next_due() != first_due {
            self.inputs.set(port, it.next_input());
        }
    }

    /// Takes note of frames that the neighbour on `port` sent but the carrier lost.
    pub fn handle_missed(&mut self, port: u32, frames: u32) {
        if let Some(it) = self.ports.get_mut(port as usize) {
            it.inbound.stats.missed += u64::from(frames);
            it.inbound.missed_entering = it.inbound.missed_entering.wrapping_add(frames);
        }
    }

    /// Runs the wires and the switch up to `now`, and returns the earliest frame that has left.
    pub fn poll_frame(&mut self, now: Time) -> Option<Delivery<'_>> {
        self.advance(now);
        loop {
            let (at, port) = self.outputs.first();
            if !is_due(at, now) {
                return None;
            }
            let wire = &mut self.ports[port as usize].outbound;
            let arrived = wire.pop(&mut self.pool);
            self.outputs.set(port, wire.next_due());
            if let Some(slot) = arrived {
                return Some(self.deliver(port, at, slot));
            }
        }
    }

    /// As [`Self::poll_frame`] until it has no more, but with each port's frames together.
    pub fn drain(&mut self, now: Time, mut send: impl FnMut(Delivery<'_>)) {
        self.advance(now);
        while let (mut at, port) = self.outputs.first()
            && is_due(at, now)
        {
            while is_due(at, now) {
                if let Some(slot) = self.ports[port as usize].outbound.pop(&mut self.pool) {
                    send(self.deliver(port, at, slot));
                }
                at = self.ports[port as usize].outbound.next_due();
            }
            self.outputs.set(port, at);
        }
    }

    /// When `poll_frame` next has something to do.
    pub fn next_wake(&self) -> Time {
        let frames = self.inputs.first().0.min(self.outputs.first().0);
        frames.min(self.next_timer()).min(self.keepalives_at)
    }

    /// Wakes from a pause: the switch finds that it is `now`, and does not live the time between.
    pub fn resume(&mut self, now: Time) {
        (self.resumed_at, self.stale_until) = (now, self.stale_until.max(now));
        self.clock = self.clock.max(now);
    }

    /// Learns that the driver was stalled until `now`, and is about to replay the time between.
    pub fn handle_stall(&mut self, now: Time) {
        self.switch.handle_stall(now);
    }

    /// Learns that a driver in real time is about to run it up to `now`, which may be later than it asked.
    pub fn handle_wake(&mut self, now: Time) {
        let lag = now - self.next_wake();
        self.switch.handle_lag(lag);
    }

    /// Learns whether the neighbour on `port` runs on another machine.
    pub fn set_remote(&mut self, port: u32, is_remote: bool) {
        self.switch.set_remote(port, is_remote);
        if let Some(it) = self.ports.get_mut(port as usize) {
            it.is_remote = is_remote;
        }
    }

    /// Learns that the driver has been unable to deliver what left by `port`. The neighbour's reports
    /// say so for as long as they may take to cross its wire.
    pub fn handle_stall_on(&mut self, now: Time, port: u32) {
        if let Some(it) = self.ports.get_mut(port as usize) {
            let crossing = it.inbound.backlog(now) + self.config.link_delay;
            it.stalled_until = now + self.config.max_lead + crossing;
        }
    }

    /// Learns that the driver could not have heard the switch on `port` until `now`, were it alive.
    pub fn handle_stall_from(&mut self, now: Time, port: u32) {
        if let Some(it) = self.ports.get_mut(port as usize) {
            it.deaf_at = now;
        }
    }

    /// Lets one frame stand for each batch of routine probes, which makes a large fabric cheap to
    /// simulate. Such a train loses frames one by one, but takes the wire's time of only one.
    pub fn send_trains(&mut self) {
        self.switch.send_trains();
    }

    /// Makes its wires those of a scale model.
    pub fn set_wire_cost(&mut self, wire_cost: WireCost) {
        for port in self.ports.iter_mut() {
            (port.inbound.wire_cost, port.outbound.wire_cost) = (Some(wire_cost), Some(wire_cost));
        }
    }

    /// Starts this chassis's part of a fault, if it has one.
    pub fn set_fault(&mut self, now: Time, id: FaultId, fault: &Fault) -> Result<(), ConfigError> {
        let (topology, home) = (self.config.topology, self.config.id);
        let (tier, index) = match home {
            SwitchId::Leaf(leaf) => (0, leaf),
            SwitchId::Spine(spine) => (1, spine),
        };
        // Counting the faults gives a flapping one fresh luck each time that it returns.
        self.faults_set += 1;
        let mut rng = Rng::new(&[self.config.seed, tier, index.into(), self.faults_set]);
        for port in (0..self.config.ports()).filter(|&it| fault.site.covers(&topology, home, it)) {
            let rng = Rng::new(&[rng.roll()]);
            let added = self.ports[port as usize].add_fault(now, home, id, fault, rng);
            self.settle(now, port);
            added?;
        }
        Ok(())
    }

    /// Ends every fault that was set under `id`.
    pub fn clear_fault(&mut self, now: Time, id: FaultId) {
        for port in 0..self.config.ports() {
            self.ports[port as usize].remove_fault(&mut self.pool, now, id);
            self.settle(now, port);
        }
    }

    /// Whether `port` has a carrier. It changes only with a fault, and the driver tells the host.
    pub fn carrier(&self, port: u32) -> bool {
        self.ports.get(port as usize).is_some_and(|it| it.carrier)
    }

    /// What has happened on `port`.
    pub fn stats(&self, port: u32) -> PortStats {
        let stats =
            |it: &Port| PortStats { inbound: it.inbound.stats, outbound: it.outbound.stats };
        self.ports.get(port as usize).map(stats).unwrap_or_default()
    }

    /// What the switch itself believes of `port`.
    pub fn telemetry(&self, port: u32) -> Option<PortTelemetry> {
        self.switch.telemetry(port)
    }

    /// The next link that the switch has taken out of service or returned.
    pub fn poll_change(&mut self) -> Option<Change> {
        self.switch.poll_change()
    }

    /// Brings a port into line with its faults.
    fn settle(&mut self, now: Time, port: u32) {
        let it = &mut self.ports[port as usize];
        it.inbound.retune(&mut self.pool, now);
        it.outbound.retune(&mut self.pool, now);
        self.outputs.set(port, it.outbound.next_due());
        self.inputs.set(port, it.next_input());
        let carrier = it.outbound.hazards.carrier();
        if core::mem::replace(&mut it.carrier, carrier) != carrier {
            self.advance(now);
            self.clock = self.clock.max(now);
            self.switch.handle_carrier(self.clock, port, carrier);
        }
    }

    fn deliver(&mut self, port: u32, at: Time, slot: Slot) -> Delivery<'_> {
        self.pool.free(slot);
        let mut frame = self.pool.frame(slot);
        if self.ports[port as usize].to_host {
            frame = self.filler.expand(frame);
        }
        Delivery { port, at, frame }
    }
}

fn is_due(at: Time, now: Time) -> bool {
    at <= now && at != Time::NEVER
}

impl<M: Memory> fmt::Debug for Chassis<M> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Chassis({} at {:?})", self.config.id, self.clock)
    }
}
