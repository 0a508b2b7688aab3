//! How much queueing to aim for where the queues' sizes are not known.
//!
//! The usual target allows for a virtual machine's jitter, and with its bursts overflows a queue of a few milliseconds.
//! That takes the link from a TCP flow, which backs off for every loss. A full queue drops runs of frames and a wire
//! seldom does, so the target falls while many losses come in runs, and creeps back otherwise.

use std::time::Duration;

use graywire_wire::Time;

use crate::TransportConfig;
use crate::flight::AckSummary;

/// The least part of the usual target.
const LEAST: f32 = 0.125;
/// What the target keeps for each loss that continues a run. A loss that does not gives a part of that back, so
/// a wire that loses under a ninth leaves it alone.
const KEPT: f32 = 0.85;
const ALONE: f32 = 0.125;
/// The time in which it doubles again.
const RECOVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct QueueTarget {
    halvings: f32,
    updated_at: Time,
}

impl QueueTarget {
    /// Takes what an acknowledgement has shown, and returns the target.
    pub fn update(&mut self, now: Time, config: &TransportConfig, news: &AckSummary) -> Duration {
        if config.has_marks() {
            return config.queue_time();
        }
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let alone = news.lost - news.lost_in_runs;
        let steps = news.lost_in_runs as f32 - alone as f32 * ALONE;
        self.halvings -= steps * KEPT.log2() + elapsed.div_duration_f32(RECOVERY);
        self.halvings = self.halvings.clamp(0.0, -LEAST.log2());
        self.get(config)
    }

    pub fn get(&self, config: &TransportConfig) -> Duration {
        config.queue_time().mul_f32((-self.halvings).exp2())
    }
}
