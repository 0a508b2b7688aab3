//! What all parts of one simulation share. But for the numbers of attempts, it changes only between rounds.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::Config;
use graywire_engine::{Interfaces, NicMap};
use graywire_scenario::{Fabric, Milestone, Scale, Scenario};
use graywire_wire::{Key, Rank};

use crate::attempts::Attempts;
use crate::caller::Script;
use crate::processor::Processors;
use crate::rng;
use crate::room::LONGEST_ROUND;
use crate::room::is_large;
use crate::threading::Threading;
use crate::workload::Workload;

/// A busy host wakes once for this many frames, as a NIC that moderates its interrupts would have it.
const FRAMES_PER_WAKE: usize = 8;
const LONGEST_SLEEP: Duration = Duration::from_micros(200);
/// Rounds are this long even if links are shorter, which delays frames by the difference.
const SHORTEST_ROUND: Duration = Duration::from_micros(1);

#[derive(Debug)]
pub(crate) struct Setup {
    pub scenario: Scenario,
    /// The scenario's own first, then any that run beside it on communicators of their own.
    pub workloads: Vec<Arc<Workload>>,
    /// What unruly callers do beside those, if there are any.
    pub script: Option<Script>,
    /// Whether the store may lose its latest entries whenever a fault begins or ends.
    pub store_forgets: bool,
    /// See [`Engine::plan_small_calls`](graywire_engine::Engine::plan_small_calls).
    pub plans_small_calls: bool,
    /// The same for the call by which the ranks find their step after a join. A scenario plans it, since that call
    /// decides how far apart the ranks start, and the recorded figures were taken so. The campaign carries it.
    pub plans_catch_up: bool,
    /// `None` if ranks have no workers and send no trains.
    pub threading: Option<Threading>,
    pub key: Key,
    /// Whether one run has work for every core, and far more state than the cache holds.
    pub is_large: bool,
    /// The least time between two wake-ups of a host, unless a round ends between them.
    pub sleep: Duration,
    /// The length of a round.
    pub round: Duration,
    /// The steps whose first return an event still waits for.
    pub awaited_returns: BTreeSet<u32>,
    /// Whether inputs may lie in buckets, which neighbours read where they lie.
    pub lends: bool,
    /// In a scale model, what stands in the place of every rank's inputs.
    pub blank: Option<Arc<[u8]>>,
    /// `None` if computing takes no time.
    pub processors: Option<Processors>,
    pub attempts: Attempts,
    pub map: Arc<NicMap>,
}

impl Setup {
    pub fn new(scenario: &Scenario, beside: &[Workload]) -> Self {
        let (fabric, scale) = (&scenario.fabric, scenario.scale);
        let round = (fabric.link_delay * scale.stretch).clamp(SHORTEST_ROUND, LONGEST_ROUND);
        let workloads = [Workload::of(scenario)].into_iter().chain(beside.iter().cloned());
        let returns = scenario.events.iter().filter_map(|event| match event.at.after {
            Milestone::Return(step) => Some(step),
            _ => None,
        });
        Self {
            scenario: scenario.clone(),
            workloads: workloads.map(Arc::new).collect(),
            script: None,
            attempts: Attempts::default(),
            store_forgets: false,
            plans_small_calls: false,
            plans_catch_up: true,
            threading: None,
            key: Key(rng::stream(scenario.seed, "key", &[]).u128(..).to_le_bytes()),
            sleep: match scale.stretch {
                1 => (fabric
                    .nic_rate
                    .time_for(scale.frames_bytes(FRAMES_PER_WAKE, fabric.frame_bytes)))
                .clamp(Duration::from_nanos(1), LONGEST_SLEEP),
                _ => (round / 2).min(LONGEST_SLEEP),
            },
            round,
            is_large: is_large(scenario),
            blank: (scale != Scale::FULL)
                .then(|| vec![0; scenario.job.step_bytes() as usize].into()),
            awaited_returns: returns.collect(),
            lends: false,
            processors: scenario.charges_computing.then(|| Processors::new(scenario)),
            map: Arc::new(nic_map(fabric)),
        }
    }

    /// How many threads each rank has, the engine's included.
    pub fn threads(&self) -> usize {
        1 + self.threading.map_or(0, |it| it.workers)
    }

    pub fn is_model(&self) -> bool {
        self.scenario.scale != Scale::FULL
    }

    /// Where the fabric is modelled as processes on the ranks' cores, how often a switch sends.
    pub fn tick(&self) -> Option<Duration> {
        self.processors.as_ref()?.tick
    }

    pub fn engine(&self, rank: Rank, incarnation: u32) -> Config {
        Config {
            rank,
            incarnation,
            // A host starts a process only once the last has ended.
            ended_from: 0,
            unannounced: Vec::new(),
            predecessors_stopped: false,
            // A worker keeps its place among its messages.
            retry_in_place: true,
            map: self.map.clone(),
            key: self.key,
            policy: self.scenario.policy(),
            network: match self.tick() {
                Some(_) => self.scenario.network_of_processes(),
                None => self.scenario.network(),
            },
        }
    }
}

/// Each rank owns the NIC at its own place in its server.
fn nic_map(fabric: &Fabric) -> NicMap {
    let (layout, nics) = (Arc::new(fabric.layout()), fabric.topology.nics as usize);
    if !fabric.direct.is_some_and(|it| it.shared_nics) {
        return NicMap::one_each(layout);
    }
    let opens_all = |rank| Interfaces { names: Vec::from_iter(0..nics), preferred: rank % nics };
    let interfaces = Vec::from_iter((0..layout.size() as usize).map(opens_all));
    NicMap::new(layout, &interfaces)
}
