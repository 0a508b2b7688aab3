//! When to wake next.
//!
//! A wake-up costs as much as a hundred frames, here and again in each host that is sent a datagram,
//! so frames leave in batches, one *tick* apart. A frame is never early, and at most a tick late.
//! The tick follows the traffic: long when payload is heavy or absent, and short for small messages,
//! whose latency is all that there is to them.

use core::time::Duration;

use graywire_wire::Time;
use graywire_wire::datagram::{SLOW_BATCH, batch_time};

use crate::message::Boot;

/// The longest that an order may lie unread, unless links are so slow that a batch takes longer.
const LONGEST_SLEEP: Duration = Duration::from_millis(1);

/// How long after the last payload more is expected.
const LINGER: Duration = Duration::from_millis(5);

/// Frames on an access link in one tick, when it is full.
const HEAVY_FRAMES: u32 = 16;
const LIGHT_FRAMES: u32 = 4;

pub(super) enum Rest {
    /// Sleep without watching the socket: nothing that arrives can be due sooner.
    Until(Time),
    /// Wait for a datagram, but no longer than this.
    Listen(Duration),
}

pub(super) struct Pace {
    heavy: Duration,
    light: Duration,
    idle: Duration,
    link_delay: Duration,
    last_payload_at: Time,
}

impl Pace {
    pub(super) fn new(boot: &Boot) -> Self {
        let config = &boot.config;
        let us = Duration::from_micros;
        let frame_time = config.nic_rate.time_for(config.frame_bytes);
        let batch = batch_time(config.nic_rate);
        // Half of a socket's buffer goes on the kernel's overhead; leave half of the rest for jitter.
        let rates = (0..config.ports()).map(|port| config.port_rate(port).0);
        let inflow = graywire_wire::Rate(rates.fold(0, u64::saturating_add));
        let longest =
            inflow.time_for(boot.socket_bytes / 4).clamp(us(50), LONGEST_SLEEP.max(batch));
        let least = if batch > SLOW_BATCH { batch } else { us(50) };
        Self {
            heavy: frame_time.saturating_mul(HEAVY_FRAMES).max(least.max(us(100))).min(longest),
            light: frame_time.saturating_mul(LIGHT_FRAMES).max(least).min(longest),
            idle: config.link_delay.max(us(250)).min(longest),
            link_delay: config.link_delay.min(longest),
            last_payload_at: Time::ZERO,
        }
    }

    /// How much longer than the usual limit a slow link's tick is.
    pub(super) fn extra_batching(&self) -> Duration {
        self.heavy.saturating_sub(LONGEST_SLEEP)
    }

    /// What to do after a round that began at `now`, if the chassis is next `due` then.
    pub(super) fn rest(&mut self, now: Time, due: Time, heard: bool, payload_frames: u64) -> Rest {
        if payload_frames > 0 {
            self.last_payload_at = now;
        }
        let tick = if payload_frames >= HEAVY_FRAMES.into() {
            self.heavy
        } else if now - self.last_payload_at < LINGER {
            self.light
        } else {
            self.idle.max(self.light)
        };
        let blind_until = now + tick.max(self.link_delay);
        if heard || due <= blind_until {
            Rest::Until(due.clamp(now + tick, blind_until))
        } else {
            Rest::Listen((due - now).min(LONGEST_SLEEP))
        }
    }
}
