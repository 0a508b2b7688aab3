//! How fast a scout probes and how long it waits, derived from what its link is.
//!
//! A link of known rate is charged by the byte, so probes go in batches and an idle link is patrolled.
//! A link of unknown rate belongs to a kernel that charges by the datagram and loses a batch as one,
//! so probes go singly and an idle link gets only a heartbeat.

use std::time::Duration;

use graywire_detect::Tuning;
use graywire_plan::Layout;
use graywire_transport::Config;
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{Rate, Topology, Wiring};

use crate::panel::JURY;
use crate::signal::SMALL_BYTES;

const MS: Duration = Duration::from_millis(1);
/// No Ethernet frame is larger, and padding for loopback's 64 KiB would only waste time.
const MOST_FULL_BYTES: usize = 9000;
/// What an unknown link is taken for when setting thresholds. A faster guess only makes them stricter.
const PRESUMED_RATE: Rate = Rate(100_000_000_000);

/// One round of probes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    /// The time until the next round.
    pub interval: Duration,
    /// Small probes for each juror.
    pub small: usize,
    /// How many of those follow a full-size one.
    pub full: usize,
}

impl Pace {
    /// Up to `per_s` small probes a second in `1 / small_part` of the link, and full-size ones in
    /// `1 / full_part` of it.
    fn budgeted(
        rate: Rate,
        tuning: &Tuning,
        least: Duration,
        per_s: u64,
        [small_part, full_part]: [usize; 2],
    ) -> Self {
        let interval = least.max(rate.time_for(4 * JURY * SMALL_BYTES * small_part));
        let bytes = rate.bytes_in(interval) / JURY;
        let most = (per_s * interval.as_micros() as u64 / 1_000_000) as usize / JURY;
        let small = (bytes / small_part / SMALL_BYTES).min(most).max(1);
        let full = (bytes / full_part / tuning.full_bytes).clamp(1, small.div_ceil(2));
        Self { interval, small, full }
    }
}

/// The numbers that govern one scout.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cadence {
    /// The thresholds and holds that the switches use too.
    pub tuning: Tuning,
    /// The body of a full-size probe.
    pub full_bytes: usize,
    /// The time between rounds when there is nothing to find out but that the link lives.
    pub heartbeat: Duration,
    /// For a link with no traffic to learn from, if it can be afforded.
    pub patrol: Option<Pace>,
    /// For a link that is out of service, or whose trial can learn little for now.
    pub probation: Pace,
    /// For a link under suspicion.
    pub trial: Pace,
    /// For a link that has lost one of its trial's probes too.
    pub pursuit: Pace,
    /// The most probes that may go to a witness after the last that it answered.
    pub most_unanswered: usize,
    /// An echo vouches for the queues that a probe met if its own probe left at most this much later,
    pub vouch_within: Duration,
    /// and came back at most this much later.
    pub vouch_round_trip: Duration,
    /// How long an overtaken probe is waited for.
    pub reordering: Duration,
    /// How long nobody may answer before everybody is asked.
    pub patience: Duration,
    /// How long a witness that is known to be running may fail to answer.
    pub grace: Duration,
}

impl Cadence {
    pub fn new(config: &Config, layout: &Layout) -> Self {
        let tuning = tuning(config, layout);
        let single = |interval| Pace { interval, small: 1, full: 1 };
        let unpaced = Self {
            tuning,
            full_bytes: (config.frame_bytes + MAX_OVERHEAD_BYTES / 2).min(MOST_FULL_BYTES),
            heartbeat: 25 * MS,
            patrol: None,
            probation: single(tuning.tick),
            trial: single(Duration::from_micros(100)),
            pursuit: single(Duration::from_micros(100)),
            most_unanswered: 32,
            vouch_within: 2 * tuning.tick,
            vouch_round_trip: 2 * MS + 2 * config.round_trip,
            reordering: 2 * MS + config.round_trip,
            patience: 6 * MS + 2 * config.round_trip,
            grace: 40 * MS + 2 * config.round_trip,
        };
        let Some(rate) = config.rate else {
            return unpaced;
        };
        let queue = rate.time_for(config.queue_bytes);
        let patrol = Pace::budgeted(rate, &tuning, tuning.tick, 6000, [32, 32]);
        Self {
            heartbeat: tuning.tick,
            patrol: Some(patrol),
            probation: patrol,
            trial: Pace::budgeted(rate, &tuning, MS, 48_000, [8, 4]),
            pursuit: Pace::budgeted(rate, &tuning, MS, 144_000, [8, 4]),
            most_unanswered: 1024,
            // A queue that was full goes on marking until half of it has drained.
            vouch_within: queue / 3,
            vouch_round_trip: 2 * (unpaced.vouch_round_trip + queue),
            patience: unpaced.patience + queue,
            grace: unpaced.grace + queue,
            ..unpaced
        }
    }
}

fn tuning(config: &Config, layout: &Layout) -> Tuning {
    // Only the number of links matters, since they share the budget of false alarms.
    let servers = layout.size();
    let links = Topology {
        servers,
        nics: 1,
        wiring: Wiring::Packed,
        servers_per_leaf: servers.max(1),
        spines: 0,
    };
    let rate = config.rate.unwrap_or(PRESUMED_RATE);
    let queue_frames = config.queue_bytes / config.frame_bytes.max(1);
    let delay = config.round_trip / 4;
    Tuning::new(
        &links,
        Tuning::tick_for(rate),
        rate,
        delay,
        config.frame_bytes,
        queue_frames as u32,
    )
}
