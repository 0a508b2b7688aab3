//! A congestion controller that answers to queueing delay and loss. Each flow has one, and so has each NIC.
//!
//! | Signal | Answer | After |
//! |---|---|---|
//! | A short queue, and a full window | Slow start; later, a step toward the target delay, which is small soon after a loss | FAST TCP (Wei et al., 2006) |
//! | A standing queue above the target | A step that would drain it | Swift (Kumar et al., 2020) |
//! | A queue that such steps do not drain | It is another sender's: undo them, and grow as Reno does | Copa (Arun and Balakrishnan, 2018) |
//! | Loss | A cut by the share of the round trip that is queueing, so the wire's own loss costs nothing | H-TCP's adaptive backoff (Leith and Shorten, 2004) |
//! | Heavy loss with no queue | See [`HeavyLoss`] | BBRv2 |

use std::time::Duration;

use graywire_wire::Time;

use crate::heavy_loss::HeavyLoss;
use crate::tuning::BETA;

/// What one acknowledgement has shown.
#[derive(Clone, Copy)]
pub(crate) struct Feedback {
    /// When the echoed frame was sent, and how long it queued on its way.
    pub sent: Time,
    pub queueing: Duration,
    /// The round trip without that.
    pub length: Duration,
    /// The queueing to aim for. A quarter of it is jitter, and explains no loss.
    pub target: Duration,
    /// Transmissions whose fate is now known, and how many of them were lost.
    pub frames: u32,
    pub lost: u32,
    /// Whether the window was what held the sender back.
    pub is_limited: bool,
}

/// The signals of one round trip.
#[derive(Clone, Default)]
struct Round {
    began: Time,
    frames: u32,
    lost: u32,
    /// The least that any frame queued, which leaves out bursts and jitter, as in CoDel (RFC 8289).
    queueing: Option<Duration>,
    /// The queueing of all its acknowledgements, added up, and how many those were.
    total_queueing: Duration,
    samples: u32,
    was_limited: bool,
}

/// What the last round trips have shown of the queue.
#[derive(Clone, Copy)]
enum Phase {
    SlowStart,
    Steady,
    /// It has been too long for this many, which began at this part.
    Draining(u32, f32),
    Competing,
}

#[derive(Clone)]
pub(crate) struct Throttle {
    /// How much of some larger allowance may be used, from 0 to 1.
    pub part: f32,
    /// The last whole round trip's queueing.
    pub queueing: Duration,
    /// Whether the network marks frames before it drops any, so that other loss is always the wire's.
    has_marks: bool,
    phase: Phase,
    round: Round,
    lossless_rounds: u8,
    heavy_loss: HeavyLoss,
    has_run_dry: bool,
}

impl Throttle {
    pub fn new(part: f32, has_marks: bool) -> Self {
        Self {
            part: part.min(1.0),
            queueing: Duration::ZERO,
            has_marks,
            phase: Phase::SlowStart,
            round: Round::default(),
            lossless_rounds: u8::MAX,
            heavy_loss: HeavyLoss::default(),
            has_run_dry: false,
        }
    }

    /// Takes an acknowledgement, and says whether it ended a round trip. Queueing beyond `limit` shrinks the window,
    /// and `frame` is the part that one frame takes.
    pub fn update(&mut self, now: Time, feedback: &Feedback, limit: Duration, frame: f32) -> bool {
        let Feedback { queueing, target, .. } = *feedback;
        let round = &mut self.round;
        round.queueing = Some(round.queueing.map_or(queueing, |least| least.min(queueing)));
        round.total_queueing += queueing;
        round.samples = round.samples.saturating_add(1);
        round.was_limited |= feedback.is_limited;
        let has_ended = feedback.sent >= round.began;
        if has_ended {
            let round = std::mem::replace(round, Round { began: now, ..Round::default() });
            self.end_round(&round, feedback, limit, frame);
        }
        if feedback.lost > 0 && self.round.lost == 0 && !self.has_marks {
            self.scale(factor_for([self.queueing, target / 4], feedback).clamp(BETA, 1.0));
        }
        self.round.frames += feedback.frames;
        self.round.lost += feedback.lost;
        has_ended
    }

    /// Whether, since this was last asked, a queue beyond the limit was gone a round trip later, while the
    /// window was full. That was a stall or a burst, and the link has been idle for want of a longer queue.
    pub fn take_run_dry(&mut self) -> bool {
        std::mem::take(&mut self.has_run_dry)
    }

    /// Whether it is long since anything but delay has cut the window.
    pub fn is_lossless(&self) -> bool {
        self.lossless_rounds >= 64
    }

    /// Multiplies the window, for a reason other than delay.
    pub fn scale(&mut self, factor: f32) {
        self.part = (self.part * factor).min(1.0);
        if factor < 1.0 {
            self.lossless_rounds = 0;
            self.phase = match self.phase {
                Phase::SlowStart | Phase::Steady => Phase::Steady,
                Phase::Draining(rounds, before) => Phase::Draining(rounds, before * factor),
                Phase::Competing => Phase::Competing,
            };
        }
    }

    fn end_round(&mut self, round: &Round, feedback: &Feedback, limit: Duration, frame: f32) {
        let queueing = round.queueing.unwrap_or_default();
        self.has_run_dry |=
            self.queueing > limit && queueing < self.queueing / 8 && round.was_limited;
        let is_falling = queueing < std::mem::replace(&mut self.queueing, queueing) / 8 * 7;
        // Half of the way to a queue somewhat under `longest`, since the answer takes a round trip to show.
        let aim = |present: Duration, longest: Duration| {
            self.part * (1.0 + factor_for([present, longest / 4 * 3], feedback)) / 2.0
        };
        // The least queueing shows that a queue stands. But a collective's flows stop and start,
        // so only the mean shows how long the queue is.
        let mean = round.total_queueing / round.samples.max(1);
        let (higher, lower) = (aim(queueing, feedback.target), aim(mean, limit));
        // With a cut to `BETA`, this much a round trip is as aggressive as Reno (RFC 9438, section 4.3).
        let increase = frame * 3.0 * (1.0 - BETA) / (1.0 + BETA);
        let (phase, part) = match (self.phase, queueing > limit) {
            (Phase::SlowStart, false) if queueing <= feedback.target => {
                (Phase::SlowStart, 2.0 * self.part)
            }
            (_, false) => {
                // The longer since a loss, the larger a step may be, so a short queue overflows by little.
                let most = self.part / 128.0 * f32::from(self.lossless_rounds);
                (Phase::Steady, higher.clamp(self.part, self.part + most) + increase)
            }
            // A deep queue overflows seldom, so a latecomer would wait long for its share.
            (Phase::Competing, true) => (
                Phase::Competing,
                self.part + increase * (1.0 + f32::from(self.lossless_rounds.min(64)) / 3.0),
            ),
            // A queue that comes and goes with this sender's own bursts is not another's.
            (Phase::Draining(3.., before), true) if !is_falling && 2 * queueing > mean => {
                self.part = before;
                (Phase::Competing, before)
            }
            (Phase::Draining(rounds, before), true) => (Phase::Draining(rounds + 1, before), lower),
            (_, true) => (Phase::Draining(1, self.part), lower),
        };
        self.phase = phase;
        // A window that was not used has not been shown to fit (RFC 7661).
        self.part = part.min(if round.was_limited { 1.0 } else { self.part });
        self.lossless_rounds = self.lossless_rounds.saturating_add(round.was_limited.into());
        if !self.has_marks {
            let factor = self.heavy_loss.handle_round(round.frames, round.lost, self.part);
            self.scale(factor);
        }
    }
}

/// The factor by which windows must change for the `present` queueing to become what is `wanted`.
fn factor_for([present, wanted]: [Duration; 2], feedback: &Feedback) -> f32 {
    let now = (feedback.length + present).max(Duration::from_nanos(1));
    (feedback.length + wanted).div_duration_f32(now).min(2.0)
}
