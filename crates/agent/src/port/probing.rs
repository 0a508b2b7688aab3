//! How many probes a port sends.
//!
//! A link carries a steady rate of frames that can be counted exactly, so that a first loss shows soon.
//! A loss then raises the rate for a few rounds, to settle whether there are more. A token bucket bounds
//! what that can cost. Probes are sent only once the last round has been answered, so they slow down with
//! the link, as a window does.

use std::time::Duration;

/// How often [`Port::tick`](super::Port::tick) must be called.
pub const TICK: Duration = Duration::from_millis(8);
pub const SECOND_TICKS: u8 = 125;

/// How many times the steady rate is sent after a loss.
const BOOST: u32 = 8;
/// At the default rate that is 4,000 probes, among which 0.5% loses 20.
const BOOSTED_ROUNDS: u8 = 5;
/// A boosted round takes this many tokens, and every tick adds one, up to 255.
const TOKENS_A_BOOST: u8 = 8;
/// Kept for losses of probes, so that counts which merely disagree cannot use all the tokens.
const RESERVE: u8 = 128;
/// One probe in so many is full-size, for faults that spare small frames.
const FULL_EVERY: u32 = 32;
const BOOSTED_FULL_EVERY: u32 = 8;
/// After a loss more are, up to one for so many frames of traffic.
const TRAFFIC_PER_FULL: u16 = 3;
/// The least frame, with its preamble and gap.
const SMALL_BYTES: u64 = 84;

#[derive(Clone, Copy, Debug, Default)]
pub struct Probing {
    /// Coloured frames in the last round, which stand in for probes.
    pub traffic: u16,
    boosted_rounds: u8,
    tokens_spent: u8,
}

impl Probing {
    /// Asks for more probes, because some are missing, or other frames are.
    pub fn boost(&mut self, for_probes: bool) {
        if for_probes || self.heeds_traffic() {
            self.boosted_rounds = BOOSTED_ROUNDS;
        }
    }

    pub fn is_boosted(&self) -> bool {
        self.boosted_rounds > 0
    }

    pub fn end_boost(&mut self) {
        self.boosted_rounds = 0;
    }

    /// How many to send in a round that follows one of `ticks`, and one in how many is full-size. The
    /// round stands for `span` ticks.
    pub fn next(
        &mut self,
        (per_s, routine_share): (u32, f32),
        (ticks, span): (u8, u8),
        speed: Option<u64>,
        mtu: u16,
    ) -> (u32, u32) {
        let spent = self.tokens_spent.saturating_sub(span);
        let charged = spent.checked_add(TOKENS_A_BOOST).filter(|_| self.boosted_rounds > 0);
        self.tokens_spent = charged.unwrap_or(spent);
        self.boosted_rounds = self.boosted_rounds.saturating_sub(1);
        let (per_s, full_every, percent_of_link) = match charged {
            Some(_) => (per_s.saturating_mul(BOOST), BOOSTED_FULL_EVERY, 25),
            None => (per_s, FULL_EVERY, 3),
        };
        let count_with = |full_every: u32| {
            let bits = 8 * (SMALL_BYTES + u64::from(mtu) / u64::from(full_every));
            let room = speed.map_or(u64::MAX, |speed| speed / 100 * percent_of_link / bits);
            (room.min(per_s.into()) * TICK.as_micros() as u64 / 1_000_000) as u32
        };
        let count = count_with(full_every);
        // An interface may claim more speed than its wire has, so only traffic earns more bytes.
        let is_earned = |&every: &u32| {
            count / every <= u32::from(self.traffic / TRAFFIC_PER_FULL)
                && count_with(every) == count
        };
        let full_every =
            charged.and_then(|_| (1..full_every).find(is_earned)).unwrap_or(full_every);
        // A late response means a queue, as in a tunnel's underlay, which probes must not overflow.
        let count = if ticks > 1 && charged.is_some() { count / 2 } else { count };
        if charged.is_some() {
            return (count, full_every);
        }
        // Traffic shows a first loss a little later than probes do, and cannot settle the case.
        let stands_in = if self.heeds_traffic() { u32::from(self.traffic / 2) } else { 0 };
        let count = (count * u32::from(span)).saturating_sub(stands_in);
        ((count as f32 * routine_share) as u32, full_every)
    }

    /// Whether a loss of traffic would raise the rate.
    fn heeds_traffic(&self) -> bool {
        self.tokens_spent < u8::MAX - RESERVE
    }
}
