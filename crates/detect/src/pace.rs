//! Notices a link that loses nothing but runs below its rate, by packet pairs (Keshav, SIGCOMM 1991).
//!
//! Congestion and stalled senders make frames late too, so neither test looks at delay or throughput.
//! Each looks for something that a link at full speed cannot do:
//!
//! - On the way out, hold frames in its queue after the time that sending them all would take.
//! - On the way in, never once deliver two frames back to back, though every tick sends such a pair.
//!
//! A port has no room to measure the rate. So after each finding it makes the same tests for a while by a slower
//! clock, which only a link that is very slow fails.

use core::time::Duration;

use bitfield_struct::bitfield;
use graywire_wire::{Direction, Symptom, Time};

use crate::DetectorTuning;
use crate::queue_clock::{QueueClock, longest_ns};

/// A shorter time on the wire is lost in the clock's rounding.
pub(crate) const MEASURABLE: Duration = Duration::from_nanos(20);

/// The ticks of evidence that a verdict takes.
const TICKS_TO_FAIL: u8 = 12;

/// The slower clock takes `2^SLOWER_SHIFT` times as long, and is used for so many ticks.
const SLOWER_SHIFT: u32 = 2;
const SLOWER_TICKS: u16 = 60;

#[bitfield(u16)]
struct Evidence {
    /// What this tick has seen: two frames back to back, and a queue that should have been empty.
    is_timed: bool,
    is_late: bool,
    #[bits(4)]
    spaced_ticks: u8,
    /// Whether `drained_at` is by the other clock.
    is_stale: bool,
    /// For how many more ticks the slower clock is used.
    #[bits(9)]
    slower_ticks: u16,
}

/// Times are a clock's low 32 bits, and are refreshed by every tick's frames.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct RateMonitor {
    last_arrival: u32,
    /// When even a link at the lowest acceptable rate would have emptied the queue.
    drained_at: u32,
    late_ticks: u8,
    evidence: Evidence,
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
        let evidence = self.evidence;
        if !evidence.is_timed() {
            let longest = longest_ns(length, tuning.rate);
            // Where even full frames are too quick to time, the link gets the benefit of the doubt.
            let counts = longest >= MEASURABLE.as_nanos() as u64 || length >= tuning.full_bytes;
            self.evidence = evidence
                .with_is_timed(counts && u64::from(since_last) <= longest << self.slowdown());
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
        let (now, evidence) = ((now.0 >> shift >> self.slowdown()) as u32, self.evidence);
        let time_for = |length| (longest_ns(length, tuning.rate) + (1 << shift) - 1) >> shift;
        let left = self.drained_at.wrapping_sub(now) as i32;
        let is_late = left < 0 && queued_frames > 1 && !evidence.is_stale();
        self.evidence = evidence.with_is_late(evidence.is_late() || is_late).with_is_stale(false);
        let left = match (evidence.is_stale(), self.slowdown()) {
            (false, _) if queued_frames > 0 => left.max(0) as u64,
            (true, 1..) => u64::from(queued_frames) * time_for(tuning.full_bytes),
            // By the usual clock, a link that has been found slow was overdue already.
            _ => 0,
        };
        let own = time_for(length);
        // A healthy link that is never idle gains on this all the time, and would gain without end.
        self.drained_at = now.wrapping_add((left + own).min(full_queue.into()) as u32);
    }

    /// Ends a tick, in which the far end sent a pair to time if `paired`. Returns how slow the link is, and which way.
    pub fn tick(&mut self, paired: bool, outward: Direction) -> Option<(Symptom, Direction)> {
        let seen = self.evidence;
        let spaced_ticks = if seen.is_timed() { 0 } else { seen.spaced_ticks() + u8::from(paired) };
        // Traffic comes and goes, so evidence of a late queue builds faster than it fades.
        self.late_ticks =
            if seen.is_late() { self.late_ticks + 3 } else { self.late_ticks.saturating_sub(1) };
        let slow = if self.late_ticks >= TICKS_TO_FAIL {
            outward
        } else if spaced_ticks >= TICKS_TO_FAIL {
            outward.reversed()
        } else {
            self.evidence = Evidence::new()
                .with_spaced_ticks(spaced_ticks)
                .with_is_stale(seen.is_stale() || seen.slower_ticks() == 1)
                .with_slower_ticks(seen.slower_ticks().saturating_sub(1));
            return None;
        };
        let was_slower = seen.slower_ticks() > 0;
        self.late_ticks = 0;
        self.evidence = Evidence::new()
            .with_is_stale(seen.is_stale() || !was_slower)
            .with_slower_ticks(SLOWER_TICKS);
        Some((if was_slower { Symptom::VerySlow } else { Symptom::Slow }, slow))
    }

    /// Whether there is no evidence of slowness at all.
    pub fn is_clear(&self) -> bool {
        let evidence = self.evidence;
        evidence.spaced_ticks() == 0 && self.late_ticks == 0 && self.slowdown() == 0
    }

    fn slowdown(&self) -> u32 {
        let evidence = self.evidence;
        if evidence.slower_ticks() > 0 { SLOWER_SHIFT } else { 0 }
    }
}
