//! One token bucket for all that a server's probers send, counted in the time that it takes at
//! their bottleneck. A probe's cost includes its echo. Only time and payload fill the bucket, and
//! no loss or delay does.
//!
//! Each NIC keeps a copy. It charges its background probes as if all NICs sent as many, and tells
//! the others what else it spends. So one suspect link can have all of the server's budget.
//!
//! A path is *scarce* if it cannot both carry the evidence for the deadline and leave the job its
//! rate. Other servers may share it unseen. But they share it with the job's payload too, so while
//! that moves, only its frames fill the bucket of a link in service. Background probes then do
//! little but measure.

use std::time::Duration;

use graywire_wire::Time;

use crate::gauge::Gauge;
use crate::signal::Size;

/// What one or two tests may take at once.
const BURST: Duration = Duration::from_millis(200);
/// The part of the time that probes may always have, unless the path is scarce.
const LEAST_SHARE: f32 = 0.007;
/// On a scarce path, the part of the time or of payload's frames that tests have, and the part of
/// the time that background probes have. Heartbeats have at most as much.
const SCARCE_SHARES: [f32; 2] = [0.04, 0.03];

/// What decides how much of the time probes may take.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Share {
    BesidePayload,
    /// The job leaves no pause in which to make up what the link is owed, and the processor has time to spare.
    WithoutPause,
    BetweenCalls,
    /// The link is out of service, and they cross no other.
    Unused,
}

/// Which tests may hurry when the bucket runs low.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    High,
    Usual,
    Low,
}

pub(crate) struct Budget {
    pub gauge: Gauge,
    /// The part of its share that is for probes that no test needs. It is less while cores are busy.
    pub room: f32,
    /// Whether all of the server's NICs lose most of their probes, which leaves none to measure with.
    pub is_jammed: bool,
    debt: Duration,
    /// What the server's other NICs have yet to be charged.
    untold: Duration,
    refilled_at: Time,
    share: f32,
    kind: Share,
}

impl Budget {
    pub fn new(gauge: Gauge) -> Self {
        let (debt, untold, refilled_at) = Default::default();
        Self {
            gauge,
            room: 1.0,
            is_jammed: false,
            debt,
            untold,
            refilled_at,
            share: 0.0,
            kind: Share::Unused,
        }
    }

    pub fn is_scarce(&self) -> bool {
        self.is_jammed || self.gauge.is_dear()
    }

    /// Takes the `spacing` of a long train. If that refutes the gauge, what was spent took less time too.
    pub fn check_cost(&mut self, spacing: Duration) {
        let cost = self.gauge.costs[0];
        if self.gauge.check(spacing) {
            let part = self.gauge.costs[0].div_duration_f32(cost);
            (self.debt, self.untold) = (self.debt.mul_f32(part), self.untold.mul_f32(part));
        }
    }

    /// How many of this server's NICs share the bottleneck.
    fn own_sharers(&self) -> f32 {
        self.gauge.sharers().min(self.gauge.links as f32)
    }

    pub fn refill(&mut self, now: Time, share: Share) {
        // A processor also sends the echoes of others' probes and wakes for them, which takes as much again and more.
        self.share = match (share, self.gauge.is_known) {
            (Share::BesidePayload | Share::WithoutPause, _) if self.is_scarce() => 0.0,
            _ if self.is_scarce() => SCARCE_SHARES[0] * self.own_sharers() / self.gauge.sharers(),
            (Share::BesidePayload, false) => LEAST_SHARE,
            (Share::BesidePayload, true) => 0.02,
            (Share::WithoutPause, _) => 0.06,
            (Share::BetweenCalls, false) => 0.12,
            (Share::BetweenCalls, true) => 0.08,
            (Share::Unused, _) => 0.5,
        };
        self.kind = share;
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.credit(elapsed);
    }

    pub fn is(&self, share: Share) -> bool {
        self.kind == share
    }

    /// Adds the present share of `time`.
    pub fn credit(&mut self, time: Duration) {
        self.debt = self.debt.saturating_sub(time.mul_f32(self.share));
    }

    /// Takes so many `frames` of payload that have crossed this link, one way or the other.
    pub fn earn(&mut self, frames: u32) {
        if self.is_scarce() {
            let probes = SCARCE_SHARES[0] * self.own_sharers() * frames as f32 / 2.0;
            self.debt = self.debt.saturating_sub(self.gauge.costs[0].mul_f32(probes));
        }
    }

    /// How many background probes of `size` may go in `interval`. They leave some of the rate to refill the bucket,
    /// and full-size ones get only what small ones have left.
    pub fn allowance(&self, size: Size, interval: Duration, is_for_test: bool) -> f32 {
        let spent = self.debt.div_duration_f32(BURST);
        let part = match size {
            Size::Small => 3.0 - 3.0 * spent,
            Size::Full => 1.0 - 8.0 * spent,
        };
        let (cost, share) = match is_for_test {
            true => (self.gauge.costs[size as usize].max(self.gauge.together()), self.share),
            false => (
                self.background_cost(size),
                (self.share * self.room).max(self.share.min(LEAST_SHARE)),
            ),
        };
        part.clamp(0.0, 0.8) * share * interval.div_duration_f32(cost.max(Duration::from_nanos(1)))
    }

    /// A machine has the processor's time of two links for sending. That limits no test, so that a
    /// slow machine still ends its tests, and takes a mended link back.
    fn background_cost(&self, size: Size) -> Duration {
        let sending = self.gauge.sending * self.gauge.links.max(2) / 2;
        self.gauge.costs[size as usize].max(self.gauge.together()).max(sending)
    }

    /// How far apart a NIC's trains of so many `probes` must be, if they only measure the path.
    pub fn period(&self, probes: usize) -> Duration {
        let loaded = if self.is_scarce() { self.gauge.loaded() } else { Duration::ZERO };
        self.background_cost(Size::Small).max(loaded).mul_f32(probes as f32 / SCARCE_SHARES[1])
    }

    /// Whether a test may hurry. Each priority leaves half of its part to those above, and on a
    /// scarce path nearly all.
    pub fn allows_test(&self, priority: Priority) -> bool {
        let halvings = priority as u32 * if self.is_scarce() { 2 } else { 1 };
        self.debt < BURST / (1 << halvings)
    }

    /// How long it may be before each of the server's NICs has been allowed so many `probes`.
    pub fn wait_for(&self, probes: f32) -> Duration {
        if self.gauge.is_known {
            return Duration::ZERO;
        }
        let cost = self.gauge.together().mul_f32(probes);
        (self.debt + cost).saturating_sub(BURST).div_f32(self.share.max(SCARCE_SHARES[0]))
    }

    /// The least time between a silence's single probes, and between its rounds of up to eight
    /// probes and checks. Those go as they like until the bucket is empty.
    pub fn pace_of_silence(&self) -> [Duration; 2] {
        let each = if self.gauge.is_known { Duration::ZERO } else { 7 * self.gauge.together() };
        [each, if self.allows_test(Priority::High) { Duration::ZERO } else { 16 * each }]
    }

    /// Pays for small `probes` of which each of the server's NICs sends as many. A scarce path
    /// has set their [`period`](Self::period) apart.
    pub fn spend_evenly(&mut self, probes: usize) {
        if !self.is_scarce() {
            self.charge(self.gauge.together() * probes as u32);
        }
    }

    /// Pays for other `probes`, and returns the time that they take.
    pub fn spend(&mut self, size: Size, probes: usize) -> Duration {
        let cost = self.gauge.costs[size as usize] * probes as u32;
        self.charge(cost);
        self.untold +=
            cost.mul_f32((self.own_sharers() - 1.0) / (self.gauge.links.max(2) - 1) as f32);
        cost
    }

    /// Takes what another of the server's NICs has spent. A silence's probes go at their own
    /// share whatever is left, and must not keep the bucket empty.
    pub fn charge(&mut self, cost: Duration) {
        if self.debt < 2 * BURST || self.gauge.is_known {
            self.debt += cost;
        }
    }

    /// Whether what the others are to be charged is worth telling.
    pub fn has_untold(&self) -> bool {
        self.untold >= BURST / 50
    }

    pub fn poll_untold(&mut self) -> Duration {
        if self.has_untold() { std::mem::take(&mut self.untold) } else { Duration::ZERO }
    }
}

#[test]
fn a_machine_spends_no_more_on_sending_for_eight_links_than_for_two_unless_a_test_needs_it() {
    let [two, eight] = [2, 8].map(|links| {
        let mut budget = Budget::new(Gauge::new(None, 1500, links));
        budget.gauge.usual = Duration::from_micros(5);
        budget.refill(Time::ZERO, Share::BetweenCalls);
        let for_test = budget.allowance(Size::Small, BURST, true);
        (0..40).for_each(|_| budget.gauge.measure_sending(Duration::from_micros(10)));
        assert_eq!(budget.allowance(Size::Small, BURST, true), for_test);
        links as f32 * budget.allowance(Size::Small, BURST, false)
    });
    assert!((eight / two - 1.0).abs() < 0.01, "{two}, {eight}");
}

/// AU1, with the times of a real link that went from 1 to 200 Mbit/s.
#[test]
fn two_fast_trains_in_a_row_end_a_slow_spell_and_one_does_not() {
    use crate::gauge::{Round, Timing};
    let [fast, slow, usual] = [4, 760, 1416].map(Duration::from_micros);
    let mut budget = Budget::new(Gauge::new(None, 1500, 4));
    budget.gauge.measure(Size::Small, slow);
    let round = Round { timing: Timing::Padded, took: 16 * usual, echoes: 16, is_by_bytes: false };
    budget.gauge.measure_round(round, Duration::ZERO);
    budget.spend(Size::Small, 320);
    let mut is_scarce_after = |spacing| {
        budget.check_cost(spacing);
        budget.gauge.measure(Size::Small, spacing);
        budget.gauge.set_usual(usual);
        assert_eq!(budget.allows_test(Priority::Usual), !budget.is_scarce());
        budget.is_scarce()
    };
    assert_eq!([slow, fast, slow, fast].map(&mut is_scarce_after), [true; 4]);
    assert!(!is_scarce_after(fast));
    (0..7).for_each(|_| budget.gauge.measure(Size::Small, slow));
    assert!(budget.is_scarce());
}

/// AU1. Until a loss has opened a test, only the rare short trains measure.
#[test]
#[should_panic(expected = "still scarce")]
fn known_issue_short_trains_are_slow_to_end_a_slow_spell() {
    let mut budget = Budget::new(Gauge::new(None, 1500, 4));
    for micros in [760, 760, 760, 4, 4] {
        budget.gauge.measure(Size::Small, Duration::from_micros(micros));
    }
    assert!(!budget.is_scarce(), "still scarce");
}
