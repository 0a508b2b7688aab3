//! The thresholds of an agent's ports.

use std::time::Duration;

use graywire_detect::DetectorTuning;
use graywire_wire::{Rate, Topology, Wiring};

/// How often [`Port::tick`](super::Port::tick) must be called.
pub const TICK: Duration = Duration::from_millis(8);
pub const SECOND_TICKS: u8 = 125;

/// What all of an agent's ports share.
#[derive(Clone, Copy, Debug)]
pub struct PortConfig {
    /// The thresholds and holds.
    pub tuning: DetectorTuning,
    /// The frames a second that a link should carry each way, if need be as probes.
    pub probes_per_s: u32,
    /// The share of those that the agent has time for.
    pub routine_share: f32,
    /// The most that it has time for in one round, for each port that is in doubt.
    pub doubt_probes: u32,
    /// How far its ports' cases have grown, and those that have just ended in verdicts, all together.
    pub suspicion: u32,
}

impl PortConfig {
    /// The threshold for probes. They are a thousand times fewer than a fast link's traffic, so a lower one
    /// keeps the budget, and they are too costly to send more of.
    pub const PROBE_THRESHOLD: u8 = 8;
    /// The default of `probes_per_s`. At 0.5%, one onset in 1,800 then has no loss within 150 ms.
    pub const PROBES_PER_S: u32 = 10_000;
    /// What one port can add to the suspicion.
    pub(crate) const MOST_SUSPICION: u32 = Self::PROBE_THRESHOLD as u32 - 1;

    /// With thresholds that keep the false-alarm budget for 4,096 hosts' links at 400 Gbit/s, and their uplinks.
    pub fn new(probes_per_s: u32) -> Self {
        let (wiring, rate) = (Wiring::Rail, Rate(400_000_000_000));
        let fabric = Topology { servers: 512, nics: 8, wiring, servers_per_leaf: 32, spines: 32 };
        Self {
            tuning: DetectorTuning::new(&fabric, TICK, rate, Duration::ZERO, 1500, 0),
            probes_per_s,
            routine_share: 1.0,
            doubt_probes: u32::MAX,
            suspicion: 0,
        }
    }

    pub(crate) fn probes_a_tick(&self) -> u32 {
        self.probes_per_s.div_ceil(SECOND_TICKS.into())
    }

    /// Whether more is wrong than one link could explain.
    pub(super) fn suspects_all(&self) -> bool {
        self.suspicion > Self::MOST_SUSPICION
    }
}
