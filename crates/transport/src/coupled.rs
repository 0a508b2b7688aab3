//! One congestion window for all of a NIC's bulk flows, as in the Congestion Manager (RFC 3124).
//!
//! A collective's flows are many, short and take turns, and the call ends with the slowest. Left to themselves they
//! learn a shared link's limit slowly and unevenly, and together they crowd out a TCP flow. This window sees only the
//! queue that all of them meet, and under it messages still leave oldest first. A flow's own throttle has a
//! higher target, so it acts only on a path that stands out.
//!
//! On a fabric that was declared it covers only the flows that cross oversubscribed uplinks, and its size is known.

use std::time::Duration;

use graywire_wire::Time;

use crate::TransportConfig;
use crate::pace::{TokenBucket, burst_bytes};
use crate::throttle::{Feedback, Throttle};
use crate::tuning::PRESUMED_SENDERS;

/// More than any NIC has in flight.
const MOST_BYTES: f32 = (1 << 30) as f32;

pub(crate) struct CoupledWindow {
    throttle: Throttle,
    /// What the flows have in flight and have asked to have acknowledged. A peer that is silent counts for nothing.
    pub awaited_bytes: usize,
    was_limited: bool,
    pace: TokenBucket,
}

impl CoupledWindow {
    pub fn new(config: &TransportConfig) -> Self {
        let initial_bytes = config.initial_bytes() * usize::from(PRESUMED_SENDERS);
        let part = config.uplink_share_bytes().unwrap_or(initial_bytes) as f32 / MOST_BYTES;
        Self {
            throttle: Throttle::new(part, config.has_marks()),
            awaited_bytes: 0,
            was_limited: false,
            pace: TokenBucket::default(),
        }
    }

    pub fn bytes(&self) -> usize {
        (self.throttle.part * MOST_BYTES) as usize
    }

    /// The queue that every flow met throughout the last round trip.
    pub fn queueing(&self) -> Duration {
        self.throttle.queueing
    }

    /// When a bulk frame may next be sent, unless an acknowledgement comes first.
    pub fn opens_at(&self) -> Time {
        match self.awaited_bytes < self.bytes() {
            true => self.pace.resumes_at().unwrap_or(Time::ZERO),
            false => Time::NEVER,
        }
    }

    pub fn handle_sent(&mut self, now: Time, bytes: usize) {
        self.pace.resume();
        self.pace.charge(now, bytes);
        self.was_limited |= 2 * (self.awaited_bytes + bytes) > self.bytes();
    }

    /// Takes what an acknowledgement has shown one flow, which spreads its window over `period`.
    pub fn update(
        &mut self,
        now: Time,
        config: &TransportConfig,
        feedback: Feedback,
        period: Duration,
    ) {
        if config.oversubscribed.is_some() {
            return;
        }
        let frame = config.increase_bytes() as f32 / MOST_BYTES;
        let is_limited = std::mem::take(&mut self.was_limited);
        if self.throttle.update(now, &Feedback { is_limited, ..feedback }, feedback.target, frame)
            || feedback.lost > 0
        {
            let least = 4.0 * config.grain_bytes() as f32 / MOST_BYTES;
            self.throttle.part = self.throttle.part.max(least);
            let bytes = self.bytes();
            self.pace.set(bytes, period, burst_bytes(bytes, period, feedback.target).min(bytes));
        }
    }
}
