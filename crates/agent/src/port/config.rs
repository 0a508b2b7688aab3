//! The thresholds of an agent's ports.

use std::time::Duration;

use graywire_detect::DetectorTuning;
use graywire_wire::{Rate, Topology, Wiring};

use super::probing::TICK;

/// What all of an agent's ports share.
#[derive(Clone, Copy, Debug)]
pub struct PortConfig {
    /// The thresholds and holds.
    pub tuning: DetectorTuning,
    /// The frames a second that a link should carry each way, if need be as probes.
    pub probes_per_s: u32,
    /// The share of those that the agent has time for. A doubt gets its probes regardless.
    pub routine_share: f32,
}

impl PortConfig {
    /// The threshold for probes. They are a thousand times fewer than a fast link's traffic, so a lower one
    /// keeps the budget, and they are too costly to send more of.
    pub const PROBE_THRESHOLD: u8 = 8;

    /// With thresholds that keep the false-alarm budget for 4,096 hosts' links at 400 Gbit/s, and their uplinks.
    pub fn new(probes_per_s: u32) -> Self {
        let (wiring, rate) = (Wiring::Rail, Rate(400_000_000_000));
        let fabric = Topology { servers: 512, nics: 8, wiring, servers_per_leaf: 32, spines: 32 };
        Self {
            tuning: DetectorTuning::new(&fabric, TICK, rate, Duration::ZERO, 1500, 0),
            probes_per_s,
            routine_share: 1.0,
        }
    }
}
