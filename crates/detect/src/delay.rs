//! Measures a link's own delay, as the peer delay mechanism of IEEE 1588 does.
//!
//! Each report has a timestamp, and echoes the other end's last one plus the time that it was held, as in
//! RTCP (RFC 3550). That gives a round trip without either end's processing, and with no common clock.
//!
//! Queueing can only add to it. So any short round trip shows that the link is on time, but a long one counts
//! only if neither report can have waited: the first left an empty queue, and the second came after a gap
//! on the line. Congestion therefore leaves the link with fewer samples, and never with a verdict.
//!
//! A link that holds its frames now and then is on time in between. It is known by its silences, in which
//! not even the far port's keepalives arrive.

use core::time::Duration;

use graywire_wire::{Rate, Time};

/// The least excess that is worth a verdict. Multipath scheduling deals with less.
const LEAST_EXCESS: Duration = Duration::from_millis(2);
/// The ticks in a row that must find a link late, or the empty ticks among recent ones that make it stalling.
const LATE_TICKS: u8 = 24;
const STALLED_TICKS: u8 = 4;
/// One empty tick is forgotten in this many.
const STALL_WEIGHT: u8 = 32;

/// A time or a span in units of 32 µs, wrapping after two seconds. The low bit says that a queue may have
/// added to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Timestamp(pub(crate) u16);

impl Timestamp {
    const UNIT_NS: u64 = 32_000;

    /// The time at which a report leaves, or if it is `queued`, a time before that.
    pub fn new(time: Time, is_queued: bool) -> Self {
        Self((time.0 / Self::UNIT_NS) as u16 & !1 | u16::from(is_queued))
    }

    pub(crate) fn is_queued(self) -> bool {
        self.0 & 1 != 0
    }

    pub(crate) fn as_queued(self) -> Self {
        Self(self.0 | 1)
    }

    pub(crate) fn plus(self, other: Self) -> Self {
        Self((self.0 & !1).wrapping_add(other.0 & !1) | (self.0 | other.0) & 1)
    }

    pub(crate) fn minus(self, other: Self) -> Self {
        Self((self.0 & !1).wrapping_sub(other.0 & !1) | (self.0 | other.0) & 1)
    }

    /// Whether this is at least `span` after `earlier`.
    pub(crate) fn is_after(self, earlier: Self, span: Duration) -> bool {
        self.minus(earlier).0 >= Self::units_in(span)
    }

    fn units_in(span: Duration) -> u16 {
        (span.as_nanos() / u128::from(Self::UNIT_NS)).try_into().unwrap_or(u16::MAX)
    }
}

/// The round trip that a link should have, and the longest that passes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DelayLimits {
    usual: u16,
    most: u16,
}

impl DelayLimits {
    pub fn new(rate: Rate, delay: Duration, full_bytes: usize) -> Self {
        // Each report may yet wait for a frame or two.
        let margin = LEAST_EXCESS.max(2 * delay) + rate.time_for(4 * full_bytes);
        let [usual, most] = [2 * delay, 2 * delay + margin].map(Timestamp::units_in);
        Self { usual, most }
    }
}

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct DelayMonitor {
    /// The least excess of this run of late samples, or the length of the last stall.
    excess: u16,
    late_ticks: u8,
    is_late: bool,
    /// A leaky bucket of stalls.
    stalls: u8,
}

impl DelayMonitor {
    pub fn handle_round_trip(&mut self, Timestamp(sample): Timestamp, limits: DelayLimits) {
        // One that is negative has been rounded, or had too much taken off for a slow emulator.
        if sample <= limits.most || sample > u16::MAX - u16::MAX / 8 {
            (self.late_ticks, self.is_late) = (0, false);
        } else if sample & 1 == 0 {
            let is_first = self.late_ticks <= 1 && !self.is_late;
            let excess = sample - limits.usual;
            self.excess = if is_first { excess } else { excess.min(self.excess) };
            self.is_late = true;
        }
    }

    /// Takes note of a silence that has ended after so many whole ticks. Returns whether they are frequent.
    pub fn handle_stall(&mut self, ticks: u8, tick: Duration) -> bool {
        // However long it was, one is not enough.
        self.stalls = self.stalls.saturating_add(ticks.min(STALLED_TICKS / 2) * STALL_WEIGHT);
        self.excess = Timestamp::units_in(tick * (2 * u32::from(ticks) + 1) / 2);
        self.stalls > STALLED_TICKS * STALL_WEIGHT
    }

    /// Ends a tick, and returns whether the link has been found late, or late again.
    pub fn tick(&mut self) -> bool {
        self.stalls = self.stalls.saturating_sub(1);
        self.late_ticks += u8::from(core::mem::take(&mut self.is_late));
        let is_late = self.late_ticks > LATE_TICKS;
        if is_late {
            self.late_ticks = 1;
        }
        is_late
    }

    /// By how many microseconds a round trip or a stall was last found late.
    pub fn excess_us(&self) -> u32 {
        u32::from(self.excess) * (Timestamp::UNIT_NS / 1000) as u32
    }

    /// Whether the last round trip that counted was on time, and there has been no stall lately.
    pub fn is_clear(&self) -> bool {
        self.late_ticks == 0 && self.stalls == 0
    }
}
