//! Keeps payload back while a NIC is cut off, and for a moment after.
//!
//! It may have missed a verdict, and the first frames that it sent on its return would enter a link that all others
//! have left. So once it or its monitor has asked in vain and heard nothing at all, its segments go without their
//! contents. When it hears anything again it waits until those who have news for it have repeated that.

use std::time::Duration;

use graywire_wire::Time;

use crate::rtt::MAX_BACKOFF;

/// A verdict that is missed for less than this can still be obeyed within 200 ms of its fault.
const SHORTEST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Outage {
    /// Whether anything is known to be heard when the NIC is not cut off.
    is_watched: bool,
    /// The first timeout since anything was heard.
    asked_at: Option<Time>,
    /// When the link's monitor first and last sent a frame since then. A paused rank sends none.
    probed: Option<(Time, Time)>,
    /// When payload may follow the last outage.
    pub resumes_at: Time,
}

impl Outage {
    pub fn handle_timeout(&mut self, now: Time) {
        self.asked_at = self.asked_at.or(self.is_watched.then_some(now));
    }

    pub fn handle_probe(&mut self, now: Time) {
        let first = self.probed.map_or(now, |(first, _)| first);
        self.probed = self.is_watched.then_some((first, now));
    }

    pub fn handle_heard(&mut self, now: Time) {
        if self.is_on(now) {
            self.resumes_at = now + MAX_BACKOFF * 5 / 4;
        }
        (self.is_watched, self.asked_at, self.probed) = (true, None, None);
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.asked_at.is_some_and(|at| now - at > SHORTEST)
            || self.probed.is_some_and(|(first, last)| last - first > SHORTEST)
    }
}
