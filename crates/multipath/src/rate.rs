//! How fast a NIC is delivering, on all its paths together.
//!
//! A long delivery time may mean only that the rank has queued much. While its NIC runs as fast as any has been seen
//! to, moving messages to another gains nothing, and lengthens that one's queue in turn.

use std::time::Duration;

use graywire_wire::Time;

#[derive(Default)]
pub(crate) struct DeliveryRate {
    /// What has been delivered, and for how long something has been in flight. Both fade.
    bytes: f32,
    seconds: f32,
    counted_at: Time,
}

impl DeliveryRate {
    /// Notes that the NIC has been idle until `now`.
    pub fn resume(&mut self, now: Time) {
        self.counted_at = now;
    }

    /// Counts a delivery, and keeps about the last `memory` of time in flight.
    pub fn add(&mut self, now: Time, bytes: usize, memory: Duration) {
        let elapsed = now - std::mem::replace(&mut self.counted_at, now);
        let kept = (-elapsed.div_duration_f32(memory)).exp();
        self.bytes = kept * self.bytes + bytes as f32;
        self.seconds = kept * self.seconds + elapsed.as_secs_f32();
    }

    /// Bytes a second, or zero if it has been measured for less than `least`.
    pub fn at(&self, now: Time, least: Duration) -> f32 {
        let seconds = self.seconds + (now - self.counted_at).as_secs_f32();
        if seconds < least.as_secs_f32() { 0.0 } else { self.bytes / seconds }
    }
}
