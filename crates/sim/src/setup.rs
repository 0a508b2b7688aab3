//! What all parts of one simulation share, and none changes.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::Config;
use graywire_plan::Layout;
use graywire_scenario::{Milestone, Scenario};
use graywire_wire::{Key, Rank};

use crate::luck;
use crate::workload::Workload;

/// A busy host wakes once for this many frames, as a NIC that moderates its interrupts would have it.
const FRAMES_PER_WAKE: u32 = 8;
const LONGEST_NAP: Duration = Duration::from_micros(200);

#[derive(Debug)]
pub(crate) struct Setup {
    pub scenario: Scenario,
    /// The scenario's own first, then any that run beside it on communicators of their own.
    pub workloads: Vec<Arc<Workload>>,
    pub key: Key,
    /// The least time between two wake-ups of a host, unless a round ends between them.
    pub nap: Duration,
    layout: Arc<Layout>,
}

impl Setup {
    pub fn new(scenario: &Scenario, beside: &[Workload]) -> Self {
        let fabric = &scenario.fabric;
        let workloads = [Workload::of(scenario)]
            .into_iter()
            .chain(beside.iter().cloned());
        Self {
            scenario: scenario.clone(),
            workloads: workloads.map(Arc::new).collect(),
            key: Key(luck::stream(scenario.seed, "key", &[])
                .u128(..)
                .to_le_bytes()),
            nap: (fabric.nic_rate.time_for(fabric.frame_bytes) * FRAMES_PER_WAKE)
                .clamp(Duration::from_nanos(1), LONGEST_NAP),
            layout: Arc::new(fabric.layout()),
        }
    }

    pub fn engine(&self, rank: Rank, incarnation: u32) -> Config {
        Config {
            rank,
            incarnation,
            layout: self.layout.clone(),
            key: self.key,
            policy: self.scenario.policy(),
            network: self.scenario.network(),
        }
    }

    /// Whether an event is aimed at the moment before `step` returns.
    pub fn aims_at_return(&self, step: u32) -> bool {
        (self.scenario.events.iter()).any(|event| event.at.after == Milestone::Return(step))
    }
}
