//! A token-bucket pacer (RFC 9002, section 7.7), which spreads a window over its round trip.
//!
//! The grants fit the path only if what they allow is spread along it. Acknowledgements see to that in
//! a flow that always has more to send, but a collective's flows stop and start. Each then has an open
//! window to send at line rate, and a few such bursts together overflow the last queue.
//!
//! A sender that waits for a core would then send one burst in each of its turns, however large its window. So one that is
//! very late may catch up: by a little more each time, and by less after a loss. See KB11 in `journal/bugs`.

use std::time::Duration;

use graywire_wire::Time;

/// A sender is very late after two periods and this long, which is more than any timer's slack.
const LEAST_LATENESS: Duration = Duration::from_millis(5);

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
    period: Duration,
    full_at: Time,
    resumes_at: Option<Time>,
    /// Whether more was waiting after the last frame, which ended a burst or was part of a late one.
    holds_back: bool,
    /// By how much a very late sender may catch up.
    catch_up: Duration,
    /// What is left of that, if this burst is a late one.
    credit: Option<Duration>,
}

impl TokenBucket {
    /// Allows `window_bytes` in each `period`, and `burst_bytes` at once.
    pub fn set(&mut self, window_bytes: usize, period: Duration, burst_bytes: usize) {
        self.byte_cost =
            (period.as_nanos() as u64).saturating_mul(1024) / window_bytes.max(1) as u64;
        (self.burst, self.period) = (self.cost(burst_bytes), period);
    }

    fn cost(&self, bytes: usize) -> Duration {
        Duration::from_nanos(self.byte_cost.saturating_mul(bytes as u64) / 1024)
    }

    /// Charges for a frame, after which the sender `has_more` or not. A flow that has used up its burst rests until it has
    /// half of it back, so that each wake-up is worth several frames.
    pub fn charge(&mut self, now: Time, bytes: usize, has_more: bool) {
        if self.byte_cost == 0 {
            return;
        }
        if self.holds_back && now > self.full_at + 2 * self.period + LEAST_LATENESS {
            self.credit = Some(self.catch_up);
            self.catch_up = (self.catch_up + self.burst / 8).min(self.period);
        } else if now > self.full_at {
            self.credit = None;
        }
        let (cost, credit) = (self.cost(bytes), self.credit.unwrap_or_default());
        self.credit = self.credit.map(|it| it.saturating_sub(cost));
        self.full_at = self.full_at.max(now) + cost.saturating_sub(credit);
        let is_spent = self.full_at > now + self.burst;
        self.resumes_at = is_spent.then(|| self.full_at - self.burst / 2);
        self.holds_back = has_more && (is_spent || self.credit.is_some());
    }

    /// Learns of a loss, which catching up may have caused.
    pub fn handle_loss(&mut self) {
        self.catch_up = self.catch_up * 3 / 4;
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
