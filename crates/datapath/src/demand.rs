//! Finds out whether the processor is the limit, so that workers and plain partial sums are needed.
//!
//! One thread fills a slow link. Several would only send smaller packets, wake more often, and leave
//! TCP less. A link that is the limit shows it by a queue or by losses, however slow the processor
//! is. See `journal/workers.md`.

use std::time::Duration;

use graywire_transport::Counters;
use graywire_wire::Time;

/// More than a slow link's queue holds.
const SAMPLE_BYTES: u64 = 4 << 20;
/// A link that carries a sample in this time, at 3.4 Gbit/s, is too much for one thread.
const FAST_TIME: Duration = Duration::from_millis(10);
/// So many slow samples in a row that agree are no accident. A pause of a process can look like a
/// queue, and a full link has none while windows open or peers are late.
const SLOW_SAMPLES: u32 = 4;

/// Whether calls need workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Demand {
    /// Every call is dealt, from the first.
    #[default]
    Presumed,
    /// The links may be the limit.
    Unproven,
    /// The processor is.
    Proven,
}

/// What the engine's own links show in one turn.
pub(crate) struct Load {
    pub totals: Counters,
    /// Whether so much is on its way that a slow link would have a queue.
    pub is_loaded: bool,
    /// Whether the turn has added to a call that would load a slow link. A fast link may never be
    /// loaded, since it takes each piece before the next has been made.
    pub feeds_long_call: bool,
    pub has_queue: bool,
}

/// Judges each [`SAMPLE_BYTES`] that are sent under load, or for long calls.
#[derive(Default)]
pub(crate) struct DemandMeter {
    /// The last turn, and the totals then.
    last: (Time, Counters),
    was_loaded: bool,
    was_feeding: bool,
    sample: Sample,
    /// How many samples in a row have shown that the links are the limit, and that they are not.
    slow_samples: u32,
    clear_samples: u32,
}

#[derive(Default)]
struct Sample {
    /// For how long the links were loaded.
    time: Duration,
    bytes: u64,
    /// Those that were sent into a standing queue.
    queued_bytes: u64,
    has_repeats: bool,
}

impl DemandMeter {
    /// Returns the demand, if a sample has ended and shows it. The server's links carry about so
    /// many `times` what this thread sends.
    pub fn measure(&mut self, now: Time, times: u32, load: Load) -> Option<Demand> {
        let (then, before) = std::mem::replace(&mut self.last, (now, load.totals));
        let was_loaded = std::mem::replace(&mut self.was_loaded, load.is_loaded);
        let was_feeding = std::mem::replace(&mut self.was_feeding, load.feeds_long_call);
        let (sample, bytes) =
            (&mut self.sample, load.totals.bytes_sent.saturating_sub(before.bytes_sent));
        if was_loaded {
            sample.time += now - then;
        }
        if was_loaded || was_feeding {
            sample.bytes += bytes;
            sample.queued_bytes += bytes * u64::from(load.has_queue);
            sample.has_repeats |= load.totals.frames_resent > before.frames_resent;
        }
        let sample = (sample.bytes >= SAMPLE_BYTES).then(|| std::mem::take(sample))?;
        let is_fast = sample.time <= FAST_TIME * times;
        let is_slow = !is_fast && 4 * sample.queued_bytes > sample.bytes;
        self.slow_samples = if is_slow { self.slow_samples.saturating_add(1) } else { 0 };
        let is_clear = sample.queued_bytes == 0 && (is_fast || !sample.has_repeats);
        self.clear_samples = if is_clear { self.clear_samples.saturating_add(1) } else { 0 };
        if is_clear && is_fast || self.clear_samples >= SLOW_SAMPLES {
            return Some(Demand::Proven);
        }
        (self.slow_samples >= SLOW_SAMPLES).then_some(Demand::Unproven)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last finding in a second of sending so fast, with so many repeats in each millisecond.
    fn finding(mbits: u64, is_loaded: bool, has_queue: bool, repeats: u64) -> Option<Demand> {
        let mut meter = DemandMeter::default();
        (0..1000).fold(None, |last, ms| {
            let (bytes_sent, frames_resent) = (ms * mbits * 125, ms * repeats);
            let totals = Counters { bytes_sent, frames_resent, ..Counters::default() };
            meter
                .measure(
                    Time(ms * 1_000_000),
                    1,
                    Load { totals, is_loaded, feeds_long_call: false, has_queue },
                )
                .or(last)
        })
    }

    #[test]
    fn a_slow_thread_needs_workers_if_its_links_keep_up() {
        assert_eq!(finding(200, true, false, 0), Some(Demand::Proven));
    }

    #[test]
    fn a_slow_link_whose_queue_is_sometimes_gone_needs_no_workers() {
        let mut meter = DemandMeter::default();
        for ms in 0..1000 {
            let totals = Counters { bytes_sent: ms * 250_000, ..Counters::default() };
            let load =
                Load { totals, is_loaded: true, feeds_long_call: false, has_queue: ms % 200 > 50 };
            assert_ne!(meter.measure(Time(ms * 1_000_000), 1, load), Some(Demand::Proven));
        }
    }

    #[test]
    fn a_trickle_of_small_calls_proves_nothing() {
        assert_eq!(finding(200, false, false, 0), None);
    }

    #[test]
    fn a_long_call_needs_workers_if_it_never_loads_its_links_but_not_if_they_queue() {
        let found = [false, true].map(|is_slow| {
            let mut meter = DemandMeter::default();
            (0..1000).fold(None, |last, ms| {
                let totals = Counters { bytes_sent: ms * 25_000, ..Counters::default() };
                let (is_loaded, has_queue) = (is_slow, is_slow);
                let load = Load { totals, is_loaded, feeds_long_call: true, has_queue };
                meter.measure(Time(ms * 1_000_000), 1, load).or(last)
            })
        });
        assert_eq!(found, [Some(Demand::Proven), Some(Demand::Unproven)]);
    }

    #[test]
    fn only_a_fast_link_needs_workers_if_it_drops_frames() {
        let found = [200, 1000, 2500, 5000].map(|mbits| finding(mbits, true, false, 1));
        assert_eq!(found, [None, None, None, Some(Demand::Proven)]);
    }

    #[test]
    fn a_queue_takes_the_workers_from_a_slow_link_only() {
        let found = [1000, 5000].map(|mbits| finding(mbits, true, true, 0));
        assert_eq!(found, [Some(Demand::Unproven), None]);
    }
}
