//! The bound in time on a turn's reading.

use graywire_wire::Time;

use crate::tuning::{HURRIED_TIME, READ_TIME};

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
