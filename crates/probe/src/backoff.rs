//! Exponential backoff for probes, as a circuit breaker (RFC 8084).
//!
//! A budget is one NIC's share of its bottleneck. Where many servers have the same bottleneck, their
//! shares add up to more than the whole, and each loss draws more probes. No one link can cause the
//! sign of that: all of a server's NICs lose most of their probes, or have them come back very
//! late. While they do, the *price* of a probe doubles in each round.

use std::time::Duration;

use graywire_wire::Time;

use crate::session::{CONGESTED_FOR, LONG_TRAIN};

/// The loss is an average over about so many probes, and over fewer as they grow dearer.
const WINDOW: f32 = 4.0 * LONG_TRAIN as f32;
const LEAST_WINDOW: f32 = 16.0;
/// A NIC then sends about ten probes a second.
const MOST_PRICE: f32 = 256.0;
/// The share lost that begins a backoff, and the least that keeps one going.
const CHOKING_LOSS: [f32; 2] = [0.5, 0.125];
/// The second holds for so long after the first was last seen. A wire's loss does not fall with the load,
/// and would keep a backoff going for ever. A jam's rises again as the price falls.
const JAM_MEMORY: Duration = CONGESTED_FOR.saturating_mul(4);

pub(crate) struct Backoff {
    loss: f32,
    price: f32,
    reviewed_at: Time,
    /// When this backoff began, or last lost enough to begin one.
    renewed_at: Time,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { loss: 0.0, price: 1.0, reviewed_at: Time::ZERO, renewed_at: Time::ZERO }
    }
}

impl Backoff {
    /// Takes a train of so many `probes`, whatever it was that `lost` some.
    pub fn note_train(&mut self, probes: usize, lost: usize) {
        let weight = (probes as f32 / (WINDOW / self.price).max(LEAST_WINDOW)).min(1.0);
        self.loss += weight * (lost as f32 / probes as f32 - self.loss);
    }

    /// Whether this NIC loses so much that it would back off, if its server's others did too.
    pub fn is_choked(&self) -> bool {
        let is_recent = self.reviewed_at - self.renewed_at < JAM_MEMORY;
        let price = if is_recent { self.price } else { 1.0 };
        self.loss > (CHOKING_LOSS[0] / price).max(CHOKING_LOSS[1])
    }

    /// How many times its usual cost a probe is charged.
    pub fn price(&self) -> f32 {
        self.price
    }

    /// Raises the price if the whole server is jammed, which gives its time of `doubling`, and otherwise lets it fall.
    pub fn review(&mut self, now: Time, doubling: Option<Duration>) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        if self.price <= 1.0 || self.loss > CHOKING_LOSS[0] {
            self.renewed_at = now;
        }
        let fading = (-elapsed.div_duration_f32(CONGESTED_FOR)).exp2();
        let rise = doubling.map(|it| elapsed.div_duration_f32(it).min(1.0).exp2());
        self.price = (self.price * rise.unwrap_or(fading)).clamp(1.0, MOST_PRICE);
        self.loss *= fading;
    }
}
