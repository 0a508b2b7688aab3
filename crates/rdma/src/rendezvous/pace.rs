//! Finds a rail that is slow, and yet neither loses nor stalls.
//!
//! Only a sender can time a lane, since a grant may wait for a message that is not ready. It *complains*
//! of a lane that has twice in a row been slower than any sound fabric. The receiver then gives another
//! rail a *trial*: all its grants, until the sender has timed that too. So a rail is left only for one
//! that is far quicker, and no standby carries payload while the near rail keeps up.

use std::time::Duration;

use graywire_wire::Time;

use crate::Cause;
use crate::stall::Backoff;

/// A lane is timed over so many segments, or over a quarter of them if they take `LONGEST_WINDOW`.
const WINDOW_SEGMENTS: u32 = 64;
const LONGEST_WINDOW: Duration = Duration::from_millis(32);
/// At 400 Gbit/s the longest segment takes a tenth of this.
const SLOW_SEGMENT: Duration = Duration::from_micros(250);
/// A rail is left for one that is so many times as quick, and is taken back at half of that.
const LEFT_AT: u64 = 4;

/// Bytes a second, while a lane has something on its way.
pub(super) type Rate = u64;

/// The sender's measure of one lane.
#[derive(Default)]
pub(super) struct Pace {
    window: Window,
    /// The last window's rate, if that was slow. One pause falls in one window.
    last_rate: Option<Rate>,
    is_on_trial: bool,
    complaints: Backoff,
}

#[derive(Default)]
struct Window {
    segments: u32,
    bytes: u64,
    busy: Duration,
}

impl Pace {
    pub fn begin_trial(&mut self) {
        (self.window, self.is_on_trial) = (Window::default(), true);
    }

    /// Counts a segment that has taken this `wait` since the last, and returns the rate to tell of.
    pub fn count(&mut self, now: Time, bytes: usize, wait: Duration) -> Option<Rate> {
        let Window { segments, bytes: total, busy } = &mut self.window;
        (*segments, *total, *busy) = (*segments + 1, *total + bytes as u64, *busy + wait);
        if *segments < WINDOW_SEGMENTS / if *busy < LONGEST_WINDOW { 1 } else { 4 } {
            return None;
        }
        let Window { segments, bytes, busy } = std::mem::take(&mut self.window);
        let rate = (bytes as f64 / busy.as_secs_f64()) as Rate;
        let is_slow = busy > SLOW_SEGMENT * segments;
        let last_rate = std::mem::replace(&mut self.last_rate, is_slow.then_some(rate));
        if std::mem::take(&mut self.is_on_trial) {
            return Some(rate);
        } else if !is_slow {
            self.complaints = Backoff::default();
        }
        let last_rate = last_rate.filter(|_| is_slow && now >= self.complaints.until)?;
        self.complaints.fail(now, &Cause::Displaced);
        Some(rate.max(last_rate))
    }
}

/// What the receiver knows of its rails' speeds. Sets of rails are bits.
#[derive(Default)]
pub(super) struct Trials {
    pub slow: u64,
    /// The rail on trial, and the one that it is compared with.
    trial: Option<(usize, usize)>,
    /// That one's rate.
    rate: Rate,
    /// The latest to have taken a slow rail's load, with its rate then.
    relief: (usize, Rate),
    /// When a slow rail is next tried, and the last that was.
    retries: Backoff,
    retried: usize,
}

impl Trials {
    pub fn on_trial(&self) -> u64 {
        self.trial.map_or(0, |(rail, _)| 1 << rail)
    }

    /// Takes the sender's word on a rail. If that is a complaint, returns the rail to be tried: the
    /// first of the `others`, which have lanes that work.
    pub fn handle_rate(
        &mut self,
        now: Time,
        (rail, rate): (usize, Rate),
        mut others: impl Iterator<Item = usize>,
    ) -> Option<usize> {
        let Some((_, compared)) = self.trial.take_if(|it| it.0 == rail) else {
            let other = others.find(|&it| it != rail).filter(|_| self.slow >> rail & 1 == 0)?;
            (self.trial, self.rate) = (Some((other, rail)), rate);
            return Some(other);
        };
        if rate >= self.rate / (LEFT_AT / 2) {
            self.slow &= !(1 << rail);
        }
        if rate / LEFT_AT >= self.rate {
            (self.slow, self.relief) = (self.slow | 1 << compared, (rail, rate));
            self.retries = Backoff::default();
        }
        self.retries.fail(now, &Cause::Displaced);
        None
    }

    /// The slow rail that is to be tried again, if one is due. They take turns.
    pub fn poll_retry(&mut self, now: Time, working: u64) -> Option<usize> {
        let due = self.slow & working;
        if due == 0 || self.trial.is_some() || now < self.retries.until {
            return None;
        }
        let next = self.retried as u32 + 1;
        self.retried = ((next + due.rotate_right(next).trailing_zeros()) % u64::BITS) as usize;
        (self.trial, self.rate) = (Some((self.retried, self.relief.0)), self.relief.1);
        Some(self.retried)
    }

    /// Ends a trial whose rail is not among those `working`.
    pub fn keep_to(&mut self, working: u64) {
        self.trial.take_if(|it| working >> it.0 & 1 == 0);
    }
}
