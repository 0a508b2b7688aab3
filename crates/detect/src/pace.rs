//! Notices a link that loses nothing but runs below its rate, by packet pairs (Keshav, SIGCOMM 1991).
//!
//! Congestion and stalled senders make frames late too, so neither test looks at delay or throughput.
//! Each looks for something that a link at full speed cannot do:
//!
//! - On the way out, hold frames in its queue after the time that sending them all would take.
//! - On the way in, never once deliver two frames back to back, though every tick sends such a pair.

use core::time::Duration;

use graywire_wire::{Direction, Time};

use crate::DetectorTuning;
use crate::queue_clock::{QueueClock, longest_ns};

/// A shorter time on the wire is lost in the clock's rounding.
pub(crate) const MEASURABLE: Duration = Duration::from_nanos(20);

/// The ticks of evidence that a verdict takes.
const TICKS_TO_FAIL: u8 = 12;

/// What a tick has seen: two frames back to back, and a queue that should have been empty.
const TIMED: u8 = 1;
const LATE: u8 = 2;

/// Times are a clock's low 32 bits, and are refreshed by every tick's frames.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct RateMonitor {
    last_arrival: u32,
    /// When even a link at the lowest acceptable rate would have emptied the queue.
    drained_at: u32,
    spaced_ticks: u8,
    late_ticks: u8,
    seen: u8,
}

impl RateMonitor {
    /// Whether the line was idle before a short frame that arrives `now`, which then waited behind no other.
    pub fn was_idle(&self, now: Time, tuning: &DetectorTuning) -> bool {
        let since_last = (now.0 as u32).wrapping_sub(self.last_arrival);
        u64::from(since_last) > longest_ns(tuning.full_bytes, tuning.rate)
    }

    #[inline]
    pub fn handle_arrival(&mut self, now: Time, length: usize, tuning: &DetectorTuning) {
        let since_last = (now.0 as u32).wrapping_sub(self.last_arrival);
        self.last_arrival = now.0 as u32;
        if self.seen & TIMED == 0 {
            let longest = longest_ns(length, tuning.rate);
            // Where even full frames are too quick to time, the link gets the benefit of the doubt.
            let counts = longest >= MEASURABLE.as_nanos() as u64 || length >= tuning.full_bytes;
            self.seen |= if counts && u64::from(since_last) <= longest { TIMED } else { 0 };
        }
    }

    /// A frame joins the queue behind `queued_frames`.
    #[inline]
    pub fn handle_departure(
        &mut self,
        now: Time,
        length: usize,
        queued_frames: u32,
        tuning: &DetectorTuning,
    ) {
        let QueueClock { shift, full_queue } = tuning.queue_clock;
        let now = (now.0 >> shift) as u32;
        let left = self.drained_at.wrapping_sub(now) as i32;
        self.seen |= if left < 0 && queued_frames > 1 { LATE } else { 0 };
        let left = if queued_frames == 0 { 0 } else { left.max(0) as u64 };
        let own = (longest_ns(length, tuning.rate) + (1 << shift) - 1) >> shift;
        // A healthy link that is never idle gains on this all the time, and would gain without end.
        self.drained_at = now.wrapping_add((left + own).min(full_queue.into()) as u32);
    }

    /// Ends a tick, in which the far end sent a pair to time if `paired`. Returns which way is slow.
    pub fn tick(&mut self, paired: bool, outward: Direction) -> Option<Direction> {
        let seen = core::mem::take(&mut self.seen);
        self.spaced_ticks =
            if seen & TIMED != 0 { 0 } else { self.spaced_ticks + u8::from(paired) };
        // Traffic comes and goes, so evidence of a late queue builds faster than it fades.
        self.late_ticks =
            if seen & LATE != 0 { self.late_ticks + 3 } else { self.late_ticks.saturating_sub(1) };
        let slow = if self.late_ticks >= TICKS_TO_FAIL {
            outward
        } else if self.spaced_ticks >= TICKS_TO_FAIL {
            outward.reversed()
        } else {
            return None;
        };
        (self.spaced_ticks, self.late_ticks) = (0, 0);
        Some(slow)
    }

    /// Whether there is no evidence of slowness at all.
    pub fn is_clear(&self) -> bool {
        self.spaced_ticks == 0 && self.late_ticks == 0
    }
}
