//! Waits that double, with jitter, between limits that grow with the number of clients.
//!
//! As with RTCP's interval (RFC 3550, section 6.2), what all clients together ask of the store in a
//! second is then bounded. A small job still finds a store that has returned within 100 ms.

use std::time::Duration;

/// The first wait of a small job.
const FIRST: Duration = Duration::from_millis(60);
/// The longest wait of a small job. A restarted store [waits](crate::Options::grace) twice as long.
const LONGEST: Duration = Duration::from_millis(100);
/// About what the store takes to serve one client, while all ask at once.
const TURN: Duration = Duration::from_micros(60);

/// Between half of `period` and all of it, so that many clients do not keep step.
pub fn jittered(period: Duration) -> Duration {
    period.mul_f64(0.5 + fastrand::f64() / 2.0)
}

/// How many clients may ask the store at once.
#[derive(Clone, Copy)]
pub struct Crowd(pub u32);

impl Crowd {
    /// How long a healthy store may take to get round to one of them.
    pub fn round(self) -> Duration {
        FIRST.max(TURN * self.0)
    }

    /// For dials that are refused: up to a second among 4,096. A refusal shows that the network
    /// keeps up, and the job's start waits for the last client.
    pub fn after_refusals(self) -> Backoff {
        self.backoff(4)
    }

    /// For dials that have no answer, and so may still be in a queue: up to 5 s among 4,096.
    pub fn after_silence(self) -> Backoff {
        self.backoff(20)
    }

    fn backoff(self, most_turns: u32) -> Backoff {
        Backoff { next: self.round(), longest: LONGEST.max(TURN * most_turns * self.0) }
    }
}

pub struct Backoff {
    next: Duration,
    pub longest: Duration,
}

impl Backoff {
    /// The next wait.
    pub fn take(&mut self) -> Duration {
        let doubled = self.longest.min(2 * self.next);
        jittered(std::mem::replace(&mut self.next, doubled))
    }
}
