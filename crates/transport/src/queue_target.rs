//! How much queueing to aim for where the queues' sizes are not known.
//!
//! The usual target allows for a virtual machine's jitter, and with its bursts overflows a queue of a few milliseconds.
//! That takes the link from a TCP flow, which backs off for every loss. A full queue drops runs of frames and a wire
//! seldom does, so the target falls while many losses come in runs, and creeps back otherwise.
//!
//! Where hosts stall for longer than the target, each stall looks like a queue and cuts the windows, and the links are
//! mostly idle. So the target also rises whenever such a queue has vanished at once. See `journal/slow-links.md`.

use std::time::Duration;

use graywire_wire::Time;

use crate::TransportConfig;
use crate::flight::AckSummary;

/// The least and the greatest multiple of the usual target.
const LEAST: f32 = 0.125;
const MOST: f32 = 16.0;
/// What it is multiplied by when a link has run dry.
const LENGTHENING: f32 = 1.5;
/// What the target keeps for each loss that continues a run. A loss that does not gives a part of that back, so
/// a wire that loses under a ninth leaves it alone.
const KEPT: f32 = 0.85;
const ALONE: f32 = 0.125;
/// The time in which it doubles again.
const RECOVERY: Duration = Duration::from_secs(2);
/// The time in which it halves again, while it is longer than usual.
const SETTLING: Duration = Duration::from_secs(8);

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
        let longest = (self.halvings + elapsed.div_duration_f32(SETTLING)).min(0.0);
        self.halvings -= steps * KEPT.log2() + elapsed.div_duration_f32(RECOVERY);
        self.halvings = self.halvings.clamp(longest, -LEAST.log2());
        self.get(config)
    }

    /// Learns that a link has [run dry](crate::throttle::Throttle::take_run_dry). A queue that
    /// has lately overflowed is not lengthened.
    pub fn lengthen(&mut self) {
        if self.halvings <= 0.0 {
            self.halvings = (self.halvings - LENGTHENING.log2()).max(-MOST.log2());
        }
    }

    pub fn get(&self, config: &TransportConfig) -> Duration {
        config.queue_time().mul_f32((-self.halvings).exp2())
    }
}
