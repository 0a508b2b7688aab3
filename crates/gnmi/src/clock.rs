//! Puts a switch's timestamps on the agent's clock, with no need for the two to agree.
//!
//! The sample that arrived soonest after its stamp gives the offset, as in NTP's filter. So a
//! sample that has waited in a queue, or for a paused agent, is known to be old.

use std::time::Duration;

/// Two clocks drift apart by at most one part in this many.
const DRIFT: u128 = 5000;

#[derive(Debug, Default)]
pub struct Clock {
    /// The least by which an arrival has followed its stamp, and when that was last reviewed.
    offset_ns: Option<(i128, Duration)>,
}

impl Clock {
    /// When a sample that arrives `now` was stamped, late by no more than the quickest delivery.
    pub fn place(&mut self, stamp_ns: i64, now: Duration) -> Duration {
        let seen = now.as_nanos() as i128 - i128::from(stamp_ns);
        let least = self.offset_ns.map_or(seen, |(least, at)| {
            seen.min(least + (now.saturating_sub(at).as_nanos() / DRIFT) as i128)
        });
        self.offset_ns = Some((least, now));
        now.saturating_sub(Duration::from_nanos((seen - least).try_into().unwrap_or(u64::MAX)))
    }
}
