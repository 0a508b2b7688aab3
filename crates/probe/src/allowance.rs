//! The part of the [`Budget`](crate::budget::Budget) that large probes may have: 2% of the payload.
//!
//! They matter only where payload is large, and they overflow short queues. They run up a debt,
//! which payload pays off. So does evidence, which lets the test of a link that really loses go on
//! to its verdict, as far as the budget allows.

use std::time::Duration;

use graywire_wire::Time;

use crate::tolerance::ROUND;

/// The probes that a frame of payload pays for. Both ways count.
const FOR_A_FRAME: f32 = 0.01;
/// The debt may be this much, and as many probes more as payload has frames in a second. Thin
/// payload shows only a heavy loss of large frames in time, which a few probes confirm.
const LEAST_CREDIT: f32 = 64.0;
/// With fewer frames in a second, payload takes over half of one to lose two at 1%.
const THIN: f32 = 400.0;
/// Payload that has not moved for so long has paused.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Allowance {
    debt: f32,
    /// The frames of payload on both ways, each of which fades over a second.
    recent: f32,
    /// When payload began after its last pause, and when it last moved.
    began_at: Time,
    carried_at: Option<Time>,
}

impl Allowance {
    pub fn note_payload(&mut self, now: Time, frames: u32) {
        if self.carried_at.is_none_or(|at| now - at >= PAUSE) {
            (self.recent, self.began_at) = (0.0, now);
        }
        (self.recent, self.carried_at) = (self.recent(now) + frames as f32, Some(now));
        self.pay(now, FOR_A_FRAME * frames as f32);
    }

    /// Takes a loss of payload that may be this link's fault.
    pub fn note_payload_loss(&mut self, now: Time) {
        self.pay(now, (self.frames(now) / 200.0).max(1.0));
    }

    /// Takes the loss of a large probe that no queue explains, or evidence that is as good.
    pub fn note_evidence(&mut self, now: Time) {
        self.pay(now, (self.credit(now) / 4.0).min(1000.0));
    }

    pub fn spend(&mut self, probes: usize) {
        self.debt += probes as f32;
    }

    pub fn is_spent(&self, now: Time) -> bool {
        self.debt >= self.credit(now)
    }

    /// Whether payload moves, but too little of it to show a light loss soon.
    pub fn is_thin(&self, now: Time) -> bool {
        self.carried_at.is_some_and(|at| now - at < PAUSE) && self.frames(now) < THIN
    }

    fn credit(&self, now: Time) -> f32 {
        LEAST_CREDIT + self.frames(now)
    }

    /// How many frames of payload one way carries in a second, at its present rate.
    fn frames(&self, now: Time) -> f32 {
        self.recent(now) / 2.0 / (1.0 - (-(now - self.began_at + ROUND).as_secs_f32()).exp())
    }

    fn recent(&self, now: Time) -> f32 {
        self.carried_at.map_or(0.0, |at| self.recent * (-(now - at).as_secs_f32()).exp())
    }

    fn pay(&mut self, now: Time, probes: f32) {
        // What fast payload allowed must not be owed for ever by the thin payload that follows it.
        self.debt = (self.debt.min(2.0 * self.credit(now) + LEAST_CREDIT) - probes).max(0.0);
    }
}
