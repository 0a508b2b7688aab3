//! Keeps payload back while a NIC is cut off, and for a moment after.
//!
//! It may have missed a verdict, and the first frames that it sent on its return would enter a link that all others
//! have left. So once it or its monitor has asked in vain and heard nothing at all, its segments go without their
//! contents. When it hears anything again it waits until those who have news for it have repeated that.
//!
//! One of two servers cannot tell that it is cut off. There the other end waits instead, if its own link is the faulty
//! one: it leaves a probe that ends a long silence unanswered for as long, so no payload follows that probe.

use std::time::Duration;

use graywire_wire::Time;

use crate::rtt::MAX_BACKOFF;

/// A verdict that is missed for less than this can still be obeyed within 200 ms of its fault.
const SHORTEST: Duration = Duration::from_millis(100);
/// Every flow that has news has repeated it within this time.
const NEWS_TIME: Duration = MAX_BACKOFF.saturating_add(Duration::from_millis(5));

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

/// The same wait, at a faulty link whose peers may not know of that.
#[derive(Default)]
pub(crate) struct Reticence {
    pub is_wanted: bool,
    answers_at: Time,
}

impl Reticence {
    /// Whether to ignore the probe of a bulk flow whose last frame was taken at `heard_at`.
    pub fn ignores(&mut self, now: Time, heard_at: Time) -> bool {
        if !self.is_wanted || now - heard_at <= SHORTEST {
            return false;
        }
        if self.answers_at <= heard_at + SHORTEST {
            self.answers_at = now + NEWS_TIME;
        }
        now < self.answers_at
    }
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
            self.resumes_at = now + NEWS_TIME;
        }
        (self.is_watched, self.asked_at, self.probed) = (true, None, None);
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.asked_at.is_some_and(|at| now - at > SHORTEST)
            || self.probed.is_some_and(|(first, last)| last - first > SHORTEST)
    }
}
