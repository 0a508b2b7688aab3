//! One port's two wires, and which part of a fault falls on each.

use core::time::Duration;

use graywire_wire::frame::{self, HEADER_BYTES, TRAILER_BYTES};
use graywire_wire::{Direction, Time};

use crate::background::FrameTimes;
use crate::hazards::{Hazard, Hazards, Passage};
use crate::pool::{Line, Pool};
use crate::rng::Rng;
use crate::wire::{Wire, without};
use crate::{Config, ConfigError, Effect, Fault, FaultId, Memory, Neighbour, Site, SwitchId};

/// How often a quiet neighbour's hardware shows that its wire still works.
pub(crate) const KEEPALIVE_EVERY: Duration = Duration::from_millis(2);

/// How long a quiet switch is taken to be descheduled rather than dead. A NIC outlives its process,
/// so a host's keepalives never end.
const SWITCH_GRACE: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(crate) struct Port {
    pub(crate) to_host: bool,
    /// Whether the neighbour runs on another machine.
    pub(crate) is_remote: bool,
    pub(crate) carrier: bool,
    pub(crate) last_heard_at: Time,
    /// Until then, silence on this port may be the driver's doing.
    pub(crate) stalled_until: Time,
    /// When the driver last said that it could not have heard the neighbour.
    pub(crate) deaf_at: Time,
    pub(crate) frame_times: FrameTimes,
    pub(crate) inbound: Wire,
    pub(crate) outbound: Wire,
    /// On the way across the switch to this port.
    pub(crate) inside: Hazards,
    /// Those on the way in that can stop or delay a keepalive, wherever that direction is emulated.
    on_keepalives: Hazards,
    /// The keepalives that they have delayed.
    late_keepalives: Line,
}

impl Port {
    pub(crate) fn new(config: &Config, port: u32, now: Time) -> Self {
        let neighbour = config.id.neighbour(&config.topology, port);
        let to_host = matches!(neighbour, Neighbour::Host(_));
        let rate = config.port_rate(port);
        let filler_bytes = HEADER_BYTES + config.frame_bytes + TRAILER_BYTES;
        let has_classes = config.plain.is_none();
        let least = Duration::from_nanos(1);
        Self {
            to_host,
            is_remote: false,
            carrier: true,
            last_heard_at: now,
            stalled_until: Time::ZERO,
            deaf_at: now,
            frame_times: FrameTimes {
                on_nic: config.nic_rate.time_for(filler_bytes).max(least),
                on_link: rate.time_for(filler_bytes).max(least),
            },
            inbound: Wire::new(rate, config.link_delay, filler_bytes, has_classes),
            outbound: Wire::new(
                rate,
                config.link_delay * u32::from(to_host),
                filler_bytes,
                has_classes,
            ),
            inside: Hazards::default(),
            on_keepalives: Hazards::default(),
            late_keepalives: Line::EMPTY,
        }
    }

    /// When something next comes for the switch from here: a neighbour's frame or a tenant's.
    pub(crate) fn next_input(&self) -> Time {
        let background = self.inbound.hazards.next_background();
        let background = background.min(self.outbound.hazards.next_background());
        self.inbound.next_due().min(background)
    }

    /// Whether a keepalive has arrived since the last call, be it new or one that a fault has delayed.
    pub(crate) fn keepalive_arrives<M: Memory>(&mut self, pool: &mut Pool<M>, now: Time) -> bool {
        let mut has_arrived = false;
        match self.send_keepalive(now) {
            Some(due) if due > now || self.late_keepalives.first_due() != Time::NEVER => {
                if let Some(slot) = pool.store(&[], 0) {
                    self.late_keepalives.push(pool, slot, due);
                }
            }
            due => has_arrived = due.is_some(),
        }
        while self.late_keepalives.first_due() <= now
            && let Some(slot) = self.late_keepalives.pop(pool)
        {
            pool.free(slot);
            has_arrived = true;
        }
        has_arrived
    }

    /// When a keepalive is due, if the neighbour's hardware sends one now and it survives the wire.
    fn send_keepalive(&mut self, now: Time) -> Option<Time> {
        let quiet = now - self.last_heard_at;
        let is_dead = !self.to_host && quiet.min(now - self.deaf_at) > SWITCH_GRACE;
        if quiet < KEEPALIVE_EVERY || is_dead {
            return None;
        }
        if self.on_keepalives.is_empty() {
            return Some(now);
        }
        let fate = self.on_keepalives.fate(Passage::unloaded(now, &frame::keepalive()));
        (!fate.lost && fate.flip.is_none()).then(|| now.max(fate.stalled_until) + fate.delay)
    }

    /// Takes its part of a fault whose site covers this port of switch `home`.
    pub(crate) fn add_fault(
        &mut self,
        now: Time,
        home: SwitchId,
        id: FaultId,
        fault: &Fault,
        mut rng: Rng,
    ) -> Result<(), ConfigError> {
        let times = self.frame_times;
        let mut hazard = || Hazard::new(now, id, fault, times, Rng::new(&[rng.roll()]));
        let outward = match home {
            SwitchId::Leaf(_) if !self.to_host => Direction::Up,
            _ => Direction::Down,
        };
        let goes_out = fault.direction == Direction::Both || fault.direction == outward;
        let comes_in = fault.direction != outward;
        let (inside, inbound, outbound) = match (fault.site, fault.effect) {
            (Site::Inside(id), Effect::Loss { .. }) => (id == home && goes_out, false, false),
            (_, Effect::Split { .. }) => (self.to_host, false, false),
            (_, Effect::Down) => (false, true, true),
            // Senders converge on a host, and never on its way up.
            (_, Effect::Incast { .. }) => (false, false, goes_out),
            _ => (false, comes_in, goes_out),
        };
        for (wire, is_struck) in
            [(&mut self.inbound, inbound), (&mut self.outbound, inside || outbound)]
        {
            wire.stats.first_loss_at.take_if(|_| is_struck);
        }
        if inside {
            self.inside.add(hazard())?;
        }
        if inbound {
            self.on_keepalives.add(hazard())?;
        }
        if inbound && self.to_host {
            self.inbound.hazards.add(hazard())?;
        }
        if outbound {
            self.outbound.hazards.add(hazard())?;
        }
        Ok(())
    }

    pub(crate) fn remove_fault<M: Memory>(&mut self, pool: &mut Pool<M>, now: Time, id: FaultId) {
        self.inside.remove(now, id);
        let called_off = self.on_keepalives.remove(now, id);
        self.late_keepalives.retime(pool, |due| without(&called_off, due));
        self.inbound.remove_fault(pool, now, id);
        self.outbound.remove_fault(pool, now, id);
    }
}
