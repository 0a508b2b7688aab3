//! A token-bucket pacer (RFC 9002, section 7.7), which spreads a window over its round trip.
//!
//! The grants fit the path only if what they allow is spread along it. Acknowledgements see to that in
//! a flow that always has more to send, but a collective's flows stop and start. Each then has an open
//! window to send at line rate, and a few such bursts together overflow the last queue.

use std::time::Duration;

use graywire_wire::Time;

/// How much may be sent at once of a window that is spread over `period`: what a queue of `queue_time` can take.
pub(crate) fn burst_bytes(window_bytes: usize, period: Duration, queue_time: Duration) -> usize {
    (window_bytes as f32 * queue_time.div_duration_f32(period)) as usize
}

/// A token bucket, kept as the time at which it will be full again.
#[derive(Default)]
pub(crate) struct TokenBucket {
    /// What a byte costs, in 1/1024 ns. At zero the flow never rests.
    byte_cost: u64,
    /// How far ahead of its pace the flow may run.
    burst: Duration,
    full_at: Time,
    resumes_at: Option<Time>,
}

impl TokenBucket {
    /// Allows `window_bytes` in each `period`, and `burst_bytes` at once.
    pub fn set(&mut self, window_bytes: usize, period: Duration, burst_bytes: usize) {
        self.byte_cost =
            (period.as_nanos() as u64).saturating_mul(1024) / window_bytes.max(1) as u64;
        self.burst = self.cost(burst_bytes);
    }

    fn cost(&self, bytes: usize) -> Duration {
        Duration::from_nanos(self.byte_cost.saturating_mul(bytes as u64) / 1024)
    }

    /// Charges for a frame. A flow that has used up its burst rests until it has half of it back, so
    /// that each wake-up is worth several frames.
    pub fn charge(&mut self, now: Time, bytes: usize) {
        if self.byte_cost > 0 {
            self.full_at = self.full_at.max(now) + self.cost(bytes);
            let is_spent = self.full_at > now + self.burst;
            self.resumes_at = is_spent.then(|| self.full_at - self.burst / 2);
        }
    }

    /// When the flow's rest ends, if it is resting.
    pub fn resumes_at(&self) -> Option<Time> {
        self.resumes_at
    }

    /// Ends the rest, and says whether there was one.
    pub fn resume(&mut self) -> bool {
        self.resumes_at.take().is_some()
    }
}
