//! One budget of processor time for all of an agent's ports, as a token bucket.
//!
//! The agent has one thread. If that is always at work its ticks come late, and so does every
//! verdict. So the probes that only watch a link get the time that all else leaves.

use std::time::Duration;

use crate::port::TICK;

/// The share of a core that the thread may use. The rest lets it answer its neighbours promptly.
const SHARE: f32 = 0.8;
/// The bucket, in ticks. Only what goes beyond half of it thins the probes, so one doubt does not.
const DEPTH_TICKS: f32 = 8.0;

#[derive(Default)]
pub struct Budget {
    /// The two clocks at the last tick.
    last: Option<(Duration, Duration)>,
    debt_ticks: f32,
}

impl Budget {
    /// Takes the time, and the thread's processor time. Gives the share of routine probes to send.
    pub fn tick(&mut self, now: Duration, used: Duration) -> f32 {
        if let Some((then, before)) = self.last.replace((now, used)) {
            let ticks = |span: Duration| span.div_duration_f32(TICK);
            let excess = ticks(used - before) - SHARE * ticks(now - then);
            self.debt_ticks = (self.debt_ticks + excess).clamp(0.0, DEPTH_TICKS);
        }
        (2.0 - 2.0 * self.debt_ticks / DEPTH_TICKS).min(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of probes and the length of a tick, once settled, if all probes and all other work
    /// would take so many ticks.
    fn settled(probes: f32, other: f32) -> (f32, Duration) {
        let (mut budget, mut now, mut used) = (Budget::default(), Duration::ZERO, Duration::ZERO);
        let (mut share, mut tick) = (1.0, TICK);
        for _ in 0..200 {
            let work = TICK.mul_f32(share * probes + other);
            tick = work.max(TICK);
            (now, used) = (now + tick, used + work);
            share = budget.tick(now, used);
        }
        (share, tick)
    }

    #[test]
    fn probes_get_only_the_time_that_is_left() {
        assert_eq!(settled(0.6, 0.15), (1.0, TICK));
        let (share, tick) = settled(3.0, 0.5);
        assert!((share - 0.1).abs() < 0.01 && tick == TICK, "{share} {tick:?}");
        assert_eq!(settled(3.0, 0.9).0, 0.0);
    }
}
