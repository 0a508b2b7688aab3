//! A leaf or spine switch that judges its own links, in under 32 KB.
//!
//! A link's loss is the difference between the frame counts at its two ends, as in direct loss
//! measurement for MPLS (RFC 6374); `graywire-detect` does that part. The switch keeps a fixed record
//! for each port and nothing for any flow. It owns no frame: a *chassis* holds the queues, and asks the
//! switch what to do.
//!
//! ```text
//! wire -> ingress -> (crossbar) -> egress -> queue -> wire
//!                                            ^
//!                       poll_frame ----------'   reports, probes and notices
//! ```
//!
//! A leaf tells its hosts when an access link, or the leaf itself, is faulty, and sends a broadcast to all
//! others. A faulty uplink or spine is no host's concern: the leaves steer around it.

#![no_std]

mod broadcasts;
mod config;
mod crossbar;
mod cursor;
mod emit;
mod evidence;
mod forward;
mod naive;
mod notices;
mod port;
mod port_set;
mod routing;
mod scoreboards;
mod telemetry;

use core::mem::MaybeUninit;
use core::time::Duration;

use graywire_detect::DetectorTuning;
use graywire_wire::{Direction, LinkFault, Time};

pub use config::{DetectionMode, MAX_PORTS, Plain, Role, SwitchConfig};
pub use emit::{Emitted, HEADROOM_FRAMES};
pub use forward::NextHop;
pub use telemetry::{Change, PortTelemetry};

use crate::crossbar::Crossbar;
use crate::emit::Turns;
use crate::evidence::Evidence;
use crate::port::Port;
use crate::port_set::PortSet;

// The rest of the 32 KB is for the stack and the chassis.
const _: () = assert!(size_of::<Switch>() <= 29 * 1024);

/// One switch's whole logic, as a state machine that owns no buffer and reads no clock.
#[derive(Debug)]
pub struct Switch {
    config: SwitchConfig,
    host_ports: u32,
    port_count: u32,
    access: DetectorTuning,
    uplink: DetectorTuning,
    booted: Time,
    next_tick: Time,
    /// Whether the loss of a carrier has brought the next tick forward.
    is_tick_early: bool,
    ticks: u32,
    excused_until: Time,
    /// The most that the emulator has lately been behind its clock.
    lag: Duration,
    /// The ports whose emulated link crosses a real network, which adds a delay of its own.
    remote: PortSet,
    turns: Turns,
    crossbar: Crossbar,
    evidence: Evidence,
    /// What is wrong with the switch itself.
    own_fault: Option<LinkFault>,
    /// For how long it has had no clean way to the other leaves.
    cut_off_ticks: u8,
    /// How many verdicts it has given on access links.
    changes: u32,
    /// The last of them in each copy of its broadcasts.
    published: [u32; broadcasts::COPIES],
    /// The links that are out of service, and those whose leaving or return is yet to be polled.
    faulty: PortSet,
    unpolled: PortSet,
    /// The leaves that a spine cannot be trusted to reach.
    unreachable: PortSet,
    ports: [Port; MAX_PORTS],
}

/// Writes each field of a `Switch` but `ports` where it lies. It fails to compile if one is left out.
macro_rules! write_fields {
    ($switch:ident, { $($field:ident: $value:expr,)* }) => {
        let _ = |Switch { $($field: _,)* ports: _ }: &Switch| ();
        $((&raw mut (*$switch).$field).write($value);)*
    };
}

impl Switch {
    /// Boots a switch in `place`, without building it on the stack first. `None` if it would need
    /// more than [`MAX_PORTS`].
    #[allow(unsafe_code)]
    pub fn init(
        place: &mut MaybeUninit<Self>,
        config: SwitchConfig,
        now: Time,
    ) -> Option<&mut Self> {
        if !(1..=MAX_PORTS).contains(&(config.ports() as usize)) {
            return None;
        }
        let switch = place.as_mut_ptr();
        // SAFETY: `switch` is valid for writes, no reference to it is made until the end, and by then
        // the macro and the loop have written every field.
        unsafe {
            write_fields!(switch, {
                config: config,
                host_ports: config.host_ports(),
                port_count: config.ports(),
                access: config.tuning(config.nic_rate),
                uplink: config.tuning(config.uplink_rate),
                booted: now,
                next_tick: now,
                is_tick_early: false,
                ticks: 0,
                excused_until: now,
                lag: Duration::ZERO,
                remote: PortSet::default(),
                turns: Turns::default(),
                crossbar: Crossbar::default(),
                evidence: Evidence::new(config.detection),
                own_fault: None,
                cut_off_ticks: 0,
                changes: 0,
                published: [0; broadcasts::COPIES],
                faulty: PortSet::default(),
                unpolled: PortSet::default(),
                unreachable: PortSet::first(config.ports()),
            });
            for port in 0..MAX_PORTS {
                let to_host = port < config.host_ports() as usize;
                (&raw mut (*switch).ports[port]).write(Port::new(to_host));
            }
            Some(place.assume_init_mut())
        }
    }

    /// As [`init`](Self::init), for callers with an ordinary stack.
    #[allow(unsafe_code)]
    pub fn new(config: SwitchConfig, now: Time) -> Option<Self> {
        let mut place = MaybeUninit::uninit();
        Self::init(&mut place, config, now)?;
        // SAFETY: `init` has just written all of it.
        Some(unsafe { place.assume_init() })
    }

    /// What it was booted with.
    pub fn config(&self) -> &SwitchConfig {
        &self.config
    }

    /// Has this switch and its neighbours send each batch of routine probes as one frame that stands for
    /// them all. It makes a large fabric cheap to simulate, and needs a wire that can lose part of such
    /// a train.
    pub fn send_trains(&mut self) {
        self.ports.iter_mut().for_each(|port| port.end.send_trains());
    }

    /// A port's counters and state.
    pub fn telemetry(&self, port: u32) -> Option<PortTelemetry> {
        let it = self.ports[..self.port_count as usize].get(port as usize)?;
        let (lost_in, lost_out) = it.watch.lost();
        Some(PortTelemetry {
            sent: it.end.sent(),
            received: it.end.received(),
            lost_out,
            lost_in,
            queue_drops: it.queue_drops,
            fault: self.fault(port),
            since: match it.since_ms {
                0 => Time::ZERO,
                ms => {
                    let now_ms = (self.next_tick - self.booted).as_millis() as u64;
                    let ago_ms = (now_ms as u32).wrapping_sub(ms);
                    self.booted + Duration::from_millis(now_ms.saturating_sub(ago_ms.into()))
                }
            },
        })
    }

    fn tuning(&self, port: u32) -> DetectorTuning {
        if port < self.host_ports { self.access } else { self.uplink }
    }

    /// The way that frames go when they leave by `port`.
    fn outward(&self, port: u32) -> Direction {
        match self.config.role {
            Role::Leaf(_) if port >= self.host_ports => Direction::Up,
            _ => Direction::Down,
        }
    }
}

#[cfg(test)]
mod tests {
    use graywire_wire::{Key, Rate, Topology, Wiring};

    use super::*;

    #[test]
    fn its_clocks_go_on_after_years() {
        let rate = Rate(400_000_000);
        let config = SwitchConfig {
            topology: Topology {
                servers: 2,
                nics: 1,
                wiring: Wiring::Rail,
                servers_per_leaf: 2,
                spines: 0,
            },
            role: Role::Leaf(0),
            key: Key([7; 16]),
            boot: 0,
            nic_rate: rate,
            uplink_rate: rate,
            link_delay: Duration::ZERO,
            frame_bytes: 1024,
            queue_frames: 256,
            detection: DetectionMode::Counters,
            plain: None,
        };
        let mut switch = Switch::new(config, Time::ZERO).unwrap();
        let now = Time::ZERO + Duration::from_secs(400 * 86_400);
        switch.ticks = u32::MAX;
        switch.handle_carrier(now, 0, false);
        switch.poll_frame(now, |_| 0, &mut [0; 2048]);
        assert_eq!((switch.ticks, switch.telemetry(0).unwrap().since), (0, now));
    }
}
