//! What probes may take from a job that is sending: 2% of its payload in large probes, and 4%
//! of its frames in small ones.
//!
//! The [`Budget`](crate::budget::Budget) knows one NIC and the spacing of its echoes. It cannot see
//! a bottleneck that all of a server's NICs share, or one that delivers in batches. Payload crosses
//! all of those, so its own rate is the measure. Probes run up a debt, which payload pays off. So
//! does evidence, which lets the test of a link that really loses go on to its verdict.

use std::time::Duration;

use graywire_wire::Time;

use crate::session::LONG_TRAIN;
use crate::signal::Size;
use crate::tolerance::{DEADLINE, FRAMES_TO_RETURN, ROUND};

/// The probes of each size that a frame of payload pays for. Both ways count.
const FOR_A_FRAME: [f32; 2] = [0.02, 0.01];
/// The debt may be this much, and as many probes more as payload has frames in `MEMORY`. Large ones
/// are dear, and thin payload shows only a heavy loss of them in time, which a few confirm.
const LEAST_CREDIT: [f32; 2] = [FRAMES_TO_RETURN as f32, 64.0];
const MEMORY: Duration = Duration::from_secs(1);
/// A lost probe pays for so many, or for a quarter of the credit if that is less. A gray link loses
/// one in 200.
pub(crate) const FOR_A_LOSS: f32 = 1000.0;

#[derive(Default)]
pub(crate) struct Allowance {
    /// Whether small probes are known to take from the job. Large ones always do.
    pub is_contended: bool,
    /// In probes of each size.
    debts: [f32; 2],
    /// The frames of payload on both ways, each of which fades over `MEMORY`.
    recent: f32,
    /// When payload began after its last pause, and when it last moved.
    began_at: Time,
    carried_at: Option<Time>,
}

impl Allowance {
    pub fn note_payload(&mut self, now: Time, frames: u32) {
        if !self.is_beside_payload(now) {
            (self.debts[Size::Small as usize], self.recent, self.began_at) = (0.0, 0.0, now);
        }
        (self.recent, self.carried_at) = (self.recent(now) + frames as f32, Some(now));
        for size in Size::BOTH {
            self.pay(now, size, FOR_A_FRAME[size as usize] * frames as f32);
        }
    }

    /// Takes a loss of payload that may be this link's fault. It pays for a small probe for each
    /// frame of the last half deadline, and for a twentieth as many large ones.
    pub fn note_payload_loss(&mut self, now: Time) {
        let frames = self.frames(now) * (DEADLINE / 2).div_duration_f32(MEMORY);
        self.pay(now, Size::Small, frames);
        self.pay(now, Size::Full, (frames / 20.0).max(1.0));
    }

    /// Takes the loss of a probe that no queue explains, or evidence that is as good.
    pub fn note_evidence(&mut self, now: Time, size: Size) {
        self.pay(now, size, FOR_A_LOSS.min(self.credit(now, size) / 4.0));
    }

    pub fn spend(&mut self, size: Size, probes: usize) {
        if size == Size::Full || self.is_contended {
            self.debts[size as usize] += probes as f32;
        }
    }

    /// The part of its credit for probes of this `size` that is left. Small ones cost nothing in
    /// a pause, or where payload has room.
    pub fn left(&self, now: Time, size: Size) -> f32 {
        match size {
            Size::Small if !self.is_contended || !self.is_beside_payload(now) => 1.0,
            _ => 1.0 - self.debts[size as usize] / self.credit(now, size),
        }
    }

    fn is_beside_payload(&self, now: Time) -> bool {
        self.carried_at.is_some_and(|at| now - at < MEMORY / 2)
    }

    fn credit(&self, now: Time, size: Size) -> f32 {
        LEAST_CREDIT[size as usize] + self.frames(now)
    }

    /// How many frames of payload one way carries in `MEMORY`, at its present rate.
    fn frames(&self, now: Time) -> f32 {
        self.recent(now) / 2.0 / (1.0 - fading(now - self.began_at + ROUND))
    }

    fn recent(&self, now: Time) -> f32 {
        self.carried_at.map_or(0.0, |at| self.recent * fading(now - at))
    }

    fn pay(&mut self, now: Time, size: Size, probes: f32) {
        // What fast payload allowed must not be owed for ever by the thin payload that follows it.
        let most = 2.0 * self.credit(now, size) + LONG_TRAIN as f32;
        let debt = &mut self.debts[size as usize];
        *debt = (debt.min(most) - probes).max(0.0);
    }
}

fn fading(age: Duration) -> f32 {
    (-age.div_duration_f32(MEMORY)).exp()
}
