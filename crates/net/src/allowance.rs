//! The bound in time on a turn's reading.

use graywire_os::tuning::{HURRIED_TIME, READ_TIME};
use graywire_wire::Time;

/// One socket's share of the time that a turn has for reading.
#[derive(Clone, Copy)]
pub(super) struct ReadAllowance {
    pub shares: u32,
    pub hurry_at: Time,
}

impl ReadAllowance {
    /// Whether a socket whose reading `began` then may be read again.
    pub fn lasts(self, began: Time, now: Time) -> bool {
        let whole = if now < self.hurry_at { READ_TIME } else { HURRIED_TIME };
        (now - began) * self.shares < whole
    }
}

#[test]
fn sockets_share_the_time_and_have_little_in_a_margin() {
    let lasts = |shares, hurry_at, spent| {
        ReadAllowance { shares, hurry_at }.lasts(Time::ZERO, Time::ZERO + spent)
    };
    assert!(lasts(1, Time::NEVER, READ_TIME / 2) && !lasts(1, Time::NEVER, READ_TIME));
    assert!(!lasts(2, Time::NEVER, READ_TIME / 2));
    assert!(lasts(1, Time::ZERO, HURRIED_TIME / 2) && !lasts(1, Time::ZERO, HURRIED_TIME));
}
