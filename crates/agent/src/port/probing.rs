//! How many probes a port sends, and of what size.
//!
//! A link carries a steady rate of frames that can be counted exactly, so that a first loss shows soon.
//! A loss then raises the rate for a few rounds, to settle whether there are more. A token bucket bounds
//! what that can cost. Probes are sent only once the last round has been answered, so they slow down with
//! the link, as a window does.

use super::config::{PortConfig, SECOND_TICKS};
use super::width::Width;
use crate::meter::Change;

/// How many times the steady rate is sent after a loss: if the link is known to be [wide](Width), and if not.
pub const BOOST: u32 = 16;
const CAUTIOUS_BOOST: u32 = 8;
/// A token buys a tick's steady probes, and every tick adds one. At the default rate a search is of
/// 4,000 probes, among which 0.5% loses 20, and 400 take a unit off a case.
const TOKENS_A_SEARCH: u8 = 50;
const TOKENS_A_UNIT: u8 = 5;
/// Searches may spend only the first of these, so that neither a mild loss nor counts which merely
/// disagree leave a real fault without probes.
const OPEN_TOKENS: u16 = 128;
const TOKENS: u16 = 1024;
/// At least one probe in so many is full-size, for faults that spare small frames.
const FULL_EVERY: u32 = 32;
const BOOSTED_FULL_EVERY: u32 = 8;
/// Unless the link is wide, more are only after a loss, and up to one for so many frames of traffic.
const TRAFFIC_PER_FULL: u16 = 3;
/// To copy more than this for each steady probe would cost much beside the frames themselves. It lets every steady
/// probe fill an MTU of 1,500, and one in six a jumbo frame.
const BYTES_A_PROBE: u32 = 1600;
/// So many frames, missing at once, may be a run that fell between two rounds' probes.
const RUN_FRAMES: u32 = 3;
/// The least frame, with its preamble and gap.
const SMALL_BYTES: u64 = 84;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub struct Probing {
    /// Coloured frames in the last round, which stand in for probes.
    pub traffic: u16,
    /// What the doubt is still to be given, and what the bucket lacks.
    tokens_owed: u8,
    tokens_spent: u16,
    pub width: Width,
}

impl Probing {
    /// Asks for enough probes to find the next loss, even if losses come in runs.
    pub fn search(&mut self) {
        if self.heeds_traffic() {
            self.tokens_owed = self.tokens_owed.max(TOKENS_A_SEARCH);
        }
    }

    /// Whether thin traffic seems to have lost a run, which probes may not meet again for long. Where
    /// traffic stands in for probes, it soon loses more, and a query often overtakes some of it.
    /// The bucket must be full, so that a false alarm leaves enough for a real loss.
    pub fn suspects_a_run(self, glance: Change, config: &PortConfig) -> bool {
        let is_thin = glance.frames <= 4 * config.probes_a_tick();
        is_thin && glance.lost >= RUN_FRAMES && self.tokens_spent == 0
    }

    /// Asks for the probes that would close a case of this height, which is cheap if the loss is mild.
    pub fn pursue(&mut self, height: u32) {
        self.tokens_owed = self.tokens_owed.max(TOKENS_A_UNIT * (height.min(8) as u8 + 1));
    }

    pub fn is_boosted(&self) -> bool {
        self.tokens_owed > 0
    }

    pub fn end_boost(&mut self) {
        self.tokens_owed = 0;
    }

    /// The probes that a tick needs if nothing is in doubt.
    pub fn routine(&self, config: &PortConfig) -> u32 {
        config.probes_a_tick().saturating_sub(self.stands_in() / 2)
    }

    /// How many to send in a round that follows one of `ticks`, and one in how many is full-size. The
    /// round stands for `span` ticks.
    pub fn next(
        &mut self,
        config: &PortConfig,
        (ticks, span): (u8, u8),
        speed: Option<u64>,
        mtu: u16,
    ) -> (u32, u32) {
        self.tokens_spent = self.tokens_spent.saturating_sub(span.into());
        let steady = config.probes_a_tick();
        let is_trial = self.width.is_on_trial();
        let is_wide = is_trial || self.width.is_wide();
        let is_boosted = is_trial || self.is_boosted() && self.tokens_spent < TOKENS;
        let boost = if is_wide { BOOST } else { CAUTIOUS_BOOST };
        let boosted = match is_trial {
            true => steady.saturating_mul(BOOST),
            false => {
                steady.saturating_mul(boost.min(self.tokens_owed.into())).min(config.doubt_probes)
            }
        };
        let (wanted, full_every, percent_of_link) = match is_boosted {
            true => (boosted, BOOSTED_FULL_EVERY, 25),
            false => (steady, FULL_EVERY, 3),
        };
        let count_with = |full_every: u32| {
            let bits = 8 * (SMALL_BYTES + u64::from(mtu) / u64::from(full_every));
            let per_s = speed.map_or(u64::MAX, |it| it / 100 * percent_of_link / bits);
            (per_s / u64::from(SECOND_TICKS)).min(wanted.into()) as u32
        };
        let count = count_with(full_every);
        let earned = if is_boosted { u32::from(self.traffic / TRAFFIC_PER_FULL) } else { 0 };
        let fits = |&every: &u32| {
            (is_wide || is_boosted && count / every <= earned) && count_with(every) == count
        };
        let least_every =
            if is_boosted { 1 } else { u32::from(mtu).div_ceil(BYTES_A_PROBE).max(1) };
        let full_every = (least_every..full_every).find(fits).unwrap_or(full_every);
        if !is_boosted {
            self.tokens_owed = self.tokens_owed.saturating_sub(CAUTIOUS_BOOST as u8);
            let count = (count * u32::from(span)).saturating_sub(self.stands_in());
            return ((count as f32 * config.routine_share) as u32, full_every);
        }
        // A late response may mean a queue, as in a tunnel's underlay, which probes must not overflow.
        let count = if ticks > 1 && !is_wide { count / 2 } else { count };
        let tokens = count.div_ceil(steady.max(1)).clamp(1, BOOST) as u8;
        self.tokens_owed = self.tokens_owed.saturating_sub(tokens);
        self.tokens_spent += u16::from(tokens);
        (count, full_every)
    }

    /// Traffic shows a first loss a little later than probes do, and cannot settle the case. So it takes two
    /// of its frames to stand in for a probe, and then no link is found later than an idle one.
    fn stands_in(&self) -> u32 {
        if self.heeds_traffic() { u32::from(self.traffic) / 2 } else { 0 }
    }

    /// Whether a loss of traffic would raise the rate.
    fn heeds_traffic(&self) -> bool {
        self.tokens_spent < OPEN_TOKENS
    }
}
