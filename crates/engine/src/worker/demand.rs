//! Finds out whether the links are fast enough to need workers, and plain partial sums.
//!
//! One thread fills a slower link. Several would only send smaller packets, wake more often, and
//! leave TCP less. A link's speed seldom changes, so the finding is kept. See `journal/workers.md`.

use std::time::Duration;

use graywire_wire::Time;

/// So much in so short a time is 3.4 Gbit/s, and is more than a slow link's queue holds.
const SAMPLE_BYTES: u64 = 4 << 20;
const SAMPLE_TIME: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Demand {
    /// Every call is dealt, from the first.
    #[default]
    Presumed,
    /// When the present sample began, and how much had been sent by then.
    Unproven(Time, u64),
    Proven,
}

impl Demand {
    /// Takes the count of all that has been sent. That is `None` while a link has a standing queue.
    /// The more `ranks` a server has, the less each sends of what it handles, and so the longer a sample is.
    pub fn measure(&mut self, now: Time, ranks: u32, sent_bytes: impl FnOnce() -> Option<u64>) {
        let Self::Unproven(began, before) = *self else { return };
        match sent_bytes() {
            Some(bytes) if now - began > SAMPLE_TIME * ranks => *self = Self::Unproven(now, bytes),
            Some(bytes) if bytes.saturating_sub(before) >= SAMPLE_BYTES => *self = Self::Proven,
            Some(_) => {}
            None => *self = Self::Unproven(began, u64::MAX),
        }
    }
}

#[test]
fn only_a_fast_link_needs_workers() {
    let is_proven = |mbits: u64| {
        let mut demand = Demand::Unproven(Time::ZERO, 0);
        (0..1000).for_each(|ms| demand.measure(Time(ms * 1_000_000), 1, || Some(ms * mbits * 125)));
        demand == Demand::Proven
    };
    assert_eq!([200, 1000, 2500, 5000].map(is_proven), [false, false, false, true]);
}
