//! The faults at work in one place, and what they do to each frame that passes.

use core::ops::Range;
use core::time::Duration;

use graywire_wire::{Direction, Frame, FrameKind, Time};

use crate::background::{FrameTimes, Source};
use crate::rng::Rng;
use crate::{ConfigError, Effect, Fault, FaultId};

/// The most faults that one link can bear at once.
pub const MAX_FAULTS: usize = 8;

/// Keeps a slowed wire's frames from being due after the end of time.
const LEAST_FRACTION: f64 = 1e-6;

/// A frame, where faults act on it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Passage<'a> {
    pub(crate) at: Time,
    pub(crate) frame: &'a [u8],
    /// Its length on the wire.
    pub(crate) bytes: usize,
    /// The share of the wire's rate that has been in use lately.
    pub(crate) load: f64,
}

impl<'a> Passage<'a> {
    /// On an idle wire, or on none.
    pub(crate) fn unloaded(at: Time, frame: &'a [u8]) -> Self {
        Self { at, frame, bytes: frame.len(), load: 0.0 }
    }
}

/// What becomes of one frame.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Fate {
    pub(crate) lost: bool,
    /// A random number that picks the bit.
    pub(crate) flip: Option<u64>,
    /// Extra time that keeps the frame in order.
    pub(crate) delay: Duration,
    /// When the stall that holds it ends.
    pub(crate) stalled_until: Time,
    /// Extra time in which others overtake it.
    pub(crate) late: Option<Duration>,
    /// How long after it a copy comes.
    pub(crate) copy: Option<Duration>,
}

/// One fault in one place. Each has dice of its own, so adding one does not change another's luck.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hazard {
    id: FaultId,
    effect: Effect,
    direction: Direction,
    began_at: Time,
    rng: Rng,
    in_burst: bool,
    source: Source,
}

impl Hazard {
    pub(crate) fn new(
        now: Time,
        id: FaultId,
        &Fault { effect, direction, .. }: &Fault,
        times: FrameTimes,
        mut rng: Rng,
    ) -> Self {
        Self {
            id,
            effect,
            direction,
            began_at: now,
            source: Source::new(now, &effect, times, &mut rng),
            in_burst: matches!(effect, Effect::Loss { rate, .. } if rng.chance(rate)),
            rng,
        }
    }

    fn act(&mut self, passage: Passage<'_>, fate: &mut Fate) {
        match self.effect {
            Effect::Loss { rate, burst, min_bytes, max_bytes }
                if (min_bytes..=max_bytes).contains(&(passage.bytes as u32)) =>
            {
                fate.lost |= self.loses(rate, burst);
            }
            Effect::LossUnderLoad { rate, min_load } if passage.load >= min_load => {
                fate.lost |= self.rng.chance(rate);
            }
            Effect::Split { first, last } => {
                // Frames of the other kinds cross one link, or come from a switch.
                let is_between_hosts = |it: &Frame<'_>| {
                    matches!(
                        it.kind,
                        FrameKind::Data
                            | FrameKind::PathCheck
                            | FrameKind::Ack
                            | FrameKind::HostProbe
                    )
                };
                let ends = (Frame::parse(passage.frame).filter(is_between_hosts))
                    .map(|it| [it.source, it.destination].map(|it| (first..=last).contains(&it)));
                fate.lost |= match ends {
                    Some([true, false]) => self.direction != Direction::Down,
                    Some([false, true]) => self.direction != Direction::Up,
                    _ => false,
                };
            }
            Effect::Stall { .. } => {
                fate.stalled_until = fate.stalled_until.max(self.stalled_until(passage.at));
            }
            Effect::Down => fate.lost = true,
            Effect::Corrupt { rate } if self.rng.chance(rate) => fate.flip = Some(self.rng.roll()),
            Effect::Duplicate { rate, by } if self.rng.chance(rate) => fate.copy = Some(by),
            Effect::Reorder { rate, by } if self.rng.chance(rate) => fate.late = Some(by),
            Effect::Delay { by } => fate.delay = fate.delay.saturating_add(by),
            _ => {}
        }
    }

    /// The end of the stall that it is in `at` that time, or else zero.
    fn stalled_until(&self, at: Time) -> Time {
        let Effect::Stall { by, every } = self.effect else { return Time::ZERO };
        let since_ns = (at - self.began_at).as_nanos();
        let phase_ns = since_ns.checked_rem(every.as_nanos()).unwrap_or(since_ns);
        let left = by.saturating_sub(Duration::from_nanos(phase_ns as u64));
        if left.is_zero() { Time::ZERO } else { at + left }
    }

    /// Gilbert's model: runs of losses of mean length `burst`, as frequent as `rate` requires.
    fn loses(&mut self, rate: f64, burst: f64) -> bool {
        // Independent losses already come in runs of 1 / (1 - rate).
        if burst * (1.0 - rate) <= 1.0 {
            return self.rng.chance(rate);
        }
        self.in_burst = if self.in_burst {
            !self.rng.chance(1.0 / burst)
        } else {
            self.rng.chance(rate / (burst * (1.0 - rate)))
        };
        self.in_burst
    }
}

/// The first `count` places are filled.
#[derive(Debug, Default)]
pub(crate) struct Hazards {
    count: usize,
    places: [Option<Hazard>; MAX_FAULTS],
}

impl Hazards {
    pub(crate) fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub(crate) fn add(&mut self, hazard: Hazard) -> Result<(), ConfigError> {
        let full = ConfigError::Faults { most: MAX_FAULTS };
        *self.places.get_mut(self.count).ok_or(full)? = Some(hazard);
        self.count += 1;
        Ok(())
    }

    /// Returns the part of a stall that is called off, which is empty if none is.
    pub(crate) fn remove(&mut self, now: Time, id: FaultId) -> Range<Time> {
        let stalled_until =
            |all: &Self| all.iter().map(|it| it.stalled_until(now)).fold(now, Time::max);
        let planned = stalled_until(self);
        for place in (0..self.count).rev() {
            if self.places[place].take_if(|it| it.id == id).is_some() {
                self.count -= 1;
                self.places.swap(place, self.count);
            }
        }
        stalled_until(self)..planned
    }

    /// Rolls the dice for a frame.
    pub(crate) fn fate(&mut self, passage: Passage<'_>) -> Fate {
        let mut fate = Fate::default();
        for hazard in self.places[..self.count].iter_mut().flatten() {
            hazard.act(passage, &mut fate);
        }
        fate
    }

    pub(crate) fn carrier(&self) -> bool {
        !self.iter().any(|it| it.effect == Effect::Down)
    }

    /// The share of the wire's rate that is left.
    pub(crate) fn fraction(&self) -> f64 {
        let fractions = self.iter().map(|it| match it.effect {
            Effect::Slow { fraction } => fraction,
            _ => 1.0,
        });
        fractions.product::<f64>().max(LEAST_FRACTION)
    }

    /// Whether a sender that keeps to the link's rate can still overrun it.
    pub(crate) fn takes_capacity(&self) -> bool {
        self.fraction() < 1.0 || self.next_background() != Time::NEVER
    }

    pub(crate) fn next_background(&self) -> Time {
        let times = self.iter().map(|it| it.source.next_at);
        times.min().unwrap_or(Time::NEVER)
    }

    /// Takes a background frame, if one is due.
    pub(crate) fn take_background(&mut self, now: Time, times: FrameTimes) -> bool {
        let mut hazards = self.places[..self.count].iter_mut().flatten();
        let due = hazards.find(|it| it.source.next_at <= now);
        due.map(|it| it.source.step(&it.effect, times, &mut it.rng)).is_some()
    }

    fn iter(&self) -> impl Iterator<Item = &Hazard> {
        self.places[..self.count].iter().flatten()
    }
}
