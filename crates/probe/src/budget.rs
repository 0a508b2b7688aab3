//! A token bucket for probes, counted in the time that they take at their bottleneck.
//!
//! On a link of known rate that is the wire's time. Elsewhere it is as likely a processor's, so it is measured by
//! how far apart a train's echoes come (packet-train dispersion: Dovrolis, Ramanathan and Moore, 2004). A slow or
//! crowded machine thus gets fewer probes, however many links are suspect.

use std::time::Duration;

use graywire_wire::{Rate, Time};

use crate::allowance::FOR_A_LOSS;
use crate::signal::{SMALL_BYTES, Size};
use crate::tolerance::{DEADLINE, EXCESS, TO_PASS};

/// What one or two tests may take at once.
const BURST: Duration = Duration::from_millis(200);
/// No kernel takes less to send a datagram and to receive its echo.
const LEAST_COST: Duration = Duration::from_micros(5);

/// The part of the time that probes may always have.
const LEAST_SHARE: f32 = 0.007;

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
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    High,
    Usual,
    Low,
}

pub(crate) struct Budget {
    /// What a probe of each size takes.
    pub costs: [Duration; 2],
    /// The part of its share that it gets, which is less while hosts are behind.
    pub pace: f32,
    /// The part of that which is for probes that no test needs. It is less while cores are busy.
    pub room: f32,
    /// How many times its cost a probe is charged.
    price: u32,
    /// The processor's time that sending one has lately taken. It limits only probes that no
    /// test needs, so that a slow machine still ends its tests, and takes a mended link back.
    sending: Duration,
    /// How many times over that time is charged. A machine has one budget for it, which is that of
    /// two links, and deals it evenly.
    sharers: f32,
    is_measured: bool,
    has_timed_full: bool,
    /// How many small probes have the bytes of a full one.
    small_in_full: u32,
    /// What probes have cost, and what the price has added to that.
    spent: Duration,
    surcharge: Duration,
    refilled_at: Time,
    share: f32,
    kind: Share,
}

impl Budget {
    pub fn new(rate: Option<Rate>, full_bytes: usize, links: usize) -> Self {
        let on_wire = |rate: Rate| [SMALL_BYTES, full_bytes].map(|bytes| rate.time_for(bytes));
        Self {
            costs: rate.map_or([LEAST_COST, 2 * LEAST_COST], on_wire),
            pace: 1.0,
            room: 1.0,
            price: 1,
            sending: Duration::ZERO,
            sharers: (links as f32 / 2.0).max(1.0),
            is_measured: rate.is_none(),
            has_timed_full: false,
            small_in_full: (full_bytes / SMALL_BYTES) as u32,
            spent: Duration::ZERO,
            surcharge: Duration::ZERO,
            refilled_at: Time::ZERO,
            share: 0.0,
            kind: Share::Unused,
        }
    }

    /// Takes the spacing of a train's echoes. A wait for a core only ever adds to it, so the estimate is a lower quartile.
    pub fn measure(&mut self, size: Size, spacing: Duration) {
        let by_bytes = self.costs[Size::Small as usize] * self.small_in_full;
        let cost = &mut self.costs[size as usize];
        // A slow wire takes far longer over a large probe than was guessed.
        let is_first = size == Size::Full && !std::mem::replace(&mut self.has_timed_full, true);
        if self.is_measured {
            let most = if is_first { by_bytes.max(*cost) } else { *cost * 17 / 16 };
            *cost = spacing.clamp(*cost * 13 / 16, most).max(LEAST_COST);
        }
    }

    /// Takes the processor's time that each probe of a train took to send. A NIC or a hypervisor
    /// that delivers in batches hides that time from the echoes' spacing. This is a moving average,
    /// which one long interrupt cannot raise by much.
    pub fn measure_sending(&mut self, each: Duration) {
        if self.is_measured {
            self.sending = (7 * self.sending + each.min(4 * self.sending.max(LEAST_COST))) / 8;
        }
    }

    /// The processor's time that so many `probes` take to send.
    pub fn sending_time(&self, probes: usize) -> Duration {
        self.sending * probes as u32
    }

    pub fn refill(&mut self, now: Time, share: Share) {
        // A processor also sends the echoes of others' probes and wakes for them, which takes as much again and more.
        self.share = self.pace
            * match (share, self.is_measured) {
                (Share::BesidePayload, true) => LEAST_SHARE,
                (Share::BesidePayload, false) => 0.02,
                (Share::WithoutPause, _) => 0.06,
                (Share::BetweenCalls, true) => 0.12,
                (Share::BetweenCalls, false) => 0.08,
                (Share::Unused, _) => 0.5,
            };
        self.kind = share;
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.credit(elapsed);
    }

    /// Whether a test with large probes would take over half of the deadline, even to pass.
    pub fn has_dear_large(&self) -> bool {
        self.is_measured && self.costs[Size::Full as usize].mul_f32(TO_PASS / EXCESS) > DEADLINE / 2
    }

    /// How far apart an idle link's probes must be, to take no more than 5% of a core. Each comes
    /// with an echo for another NIC's probe, and to wake for and receive a frame costs as much as
    /// to send it.
    pub fn idle_spacing(&self) -> Duration {
        4 * self.sending * 20
    }

    pub fn is(&self, share: Share) -> bool {
        self.kind == share
    }

    /// Adds the present share of `time`.
    pub fn credit(&mut self, time: Duration) {
        self.repay(time.mul_f32(self.share));
    }

    /// Takes a lost probe that speaks against the link. So a test that keeps finding losses goes on to
    /// its verdict, however much false alarms have spent. Their half of the bucket gets nothing back.
    pub fn note_evidence(&mut self) {
        if self.is_measured {
            let refund = self.costs[Size::Small as usize].mul_f32(FOR_A_LOSS);
            self.repay(refund.min(self.debt().saturating_sub(BURST / 2)));
        }
    }

    fn repay(&mut self, time: Duration) {
        self.spent = self.spent.saturating_sub(time.saturating_sub(self.surcharge));
        self.surcharge = self.surcharge.saturating_sub(time);
    }

    pub fn price(&self) -> u32 {
        self.price
    }

    /// What a price has added lapses as it falls. Otherwise one train in a jam would be paid off for a minute.
    pub fn set_price(&mut self, price: u32) {
        if price < self.price {
            self.surcharge = self.surcharge * (price - 1) / (self.price - 1);
        }
        self.price = price;
    }

    fn debt(&self) -> Duration {
        self.spent + self.surcharge
    }

    /// How many background probes of `size` may go in `interval`. They leave some of the rate to refill the bucket,
    /// and full-size ones get only what small ones have left.
    pub fn allowance(&self, size: Size, interval: Duration, is_for_test: bool) -> f32 {
        let spent = self.debt().div_duration_f32(BURST);
        let part = match size {
            Size::Small => 3.0 - 3.0 * spent,
            Size::Full => 1.0 - 8.0 * spent,
        };
        let (sending, share) = match is_for_test {
            true => (Duration::ZERO, self.share),
            false => {
                let share = (self.share * self.room).max(self.share.min(LEAST_SHARE));
                (self.sending.mul_f32(self.sharers), share)
            }
        };
        let cost = self.costs[size as usize].max(sending).max(Duration::from_nanos(1));
        part.clamp(0.0, 0.8) * share * interval.div_duration_f32(cost * self.price)
    }

    /// Whether a test may hurry. Each priority leaves half of its part to those above.
    pub fn allows_test(&self, priority: Priority) -> bool {
        self.debt() < BURST / (1 << priority as u32)
    }

    /// The fewest probes that take as long as `most` would on a fast path, and so are worth a wake-up.
    pub fn worthwhile(&self, most: usize) -> usize {
        let share = LEAST_COST.div_duration_f32(self.costs[Size::Small as usize]);
        (most as f32 * share.min(1.0)) as usize
    }

    /// Pays for `probes`, and returns the time that they take.
    pub fn spend(&mut self, size: Size, probes: usize) -> Duration {
        let cost = self.costs[size as usize] * probes as u32;
        // Heartbeats and a silence's probes go whatever is left, and must not keep the bucket empty.
        if self.spent < BURST || !self.is_measured {
            self.spent += cost;
        }
        self.surcharge += cost * (self.price - 1);
        cost * self.price
    }
}

#[test]
fn slow_sending_takes_nothing_from_a_test_that_is_in_no_hurry() {
    let mut budget = Budget::new(None, 1500, 2);
    budget.refill(Time::ZERO, Share::BesidePayload);
    let allowance = |it: &Budget, is_for_test| it.allowance(Size::Small, BURST, is_for_test);
    let usual = allowance(&budget, false);
    (0..40).for_each(|_| budget.measure_sending(50 * LEAST_COST));
    assert!(allowance(&budget, false) < usual / 40.0);
    assert_eq!(allowance(&budget, true), usual);
}

#[test]
fn a_machine_spends_no_more_on_sending_for_eight_links_than_for_two() {
    let [two, eight] = [2, 8].map(|links| {
        let mut budget = Budget::new(None, 1500, links);
        budget.refill(Time::ZERO, Share::BetweenCalls);
        (0..40).for_each(|_| budget.measure_sending(2 * LEAST_COST));
        links as f32 * budget.allowance(Size::Small, BURST, false)
    });
    assert!((eight / two - 1.0).abs() < 0.01, "{two}, {eight}");
}

#[test]
fn a_train_at_a_jams_price_is_not_owed_for_once_the_price_has_fallen() {
    let mut budget = Budget::new(None, 1500, 2);
    budget.set_price(256);
    budget.spend(Size::Small, 640);
    assert!(!budget.allows_test(Priority::High));
    (1..256).rev().for_each(|price| budget.set_price(price));
    assert_eq!(budget.debt(), 640 * LEAST_COST);
}

#[test]
fn losses_pay_for_a_test_however_much_was_spent_and_give_suspicions_nothing() {
    let mut budget = Budget::new(None, 1500, 2);
    (0..1_000_000).for_each(|_| _ = budget.spend(Size::Small, 1));
    assert!(!budget.allows_test(Priority::High));
    for _ in 0..100 {
        budget.note_evidence();
        assert!(budget.allows_test(Priority::High) && !budget.allows_test(Priority::Usual));
        budget.spend(Size::Small, 200);
    }
}
