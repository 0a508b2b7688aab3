//! Everything that a driver writes down during one run.

use std::time::Duration;

use graywire_engine::outcome::Tree;
use graywire_link::{PortStats, SwitchId};
use graywire_plan::Layout;
use graywire_scenario::{Change, Effect, Event, Fabric, Kind, Link, Process, Scenario, When};
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{Rank, Time, Topology};
use serde::{Deserialize, Serialize};

use crate::{Disturbance, Entry, Harm, History, HostLoad};
use graywire_scenario::Target;
use std::collections::BTreeSet;

/// P4 calls a link healthy up to this wire loss.
pub(crate) const HEALTHY_LOSS: f64 = 1e-5;

/// One run, real or simulated. All times are on one clock, and no list needs to be in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    /// When the driver began to start switches and ranks.
    pub launched: Time,
    /// When every rank had joined. Reports count from here.
    pub started: Time,
    /// When the ranks were stopped.
    pub ended: Time,
    /// How late the driver may be in waking a rank, or in applying an event.
    pub slack: Duration,
    /// When the driver kept the whole job waiting for its own purposes, such as checking results,
    /// from and until. That is no part of any step's time.
    pub holds: Vec<(Time, Time)>,
    /// Every rank's calls and returns.
    pub entries: Vec<Entry>,
    /// Every engine's events.
    pub observations: Vec<Observation>,
    /// The timeline's changes, each at the time when it was applied.
    pub changes: Vec<Change>,
    /// The emulator's counters: every switch's at the end, and at best also whenever a step is
    /// submitted, an event changes or a link is excluded.
    pub samples: Vec<Sample>,
    /// The switches' decisions on their uplinks, of which no host hears.
    pub steering: Vec<Steering>,
    /// The most private writable memory that any switch had.
    pub switch_bytes_max: u64,
    /// Whether the machines kept up.
    #[serde(rename = "carriage")]
    pub host_load: HostLoad,
    /// Whether time was virtual.
    pub simulated: bool,
}

/// An engine's event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Observation {
    /// Whose engine.
    pub rank: Rank,
    /// When.
    pub at: Time,
    /// What.
    pub event: graywire_engine::Event,
}

/// One chassis's counters. They may start again from zero when it restarts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// When they were read.
    pub at: Time,
    /// Whose they are.
    pub switch: SwitchId,
    /// By port.
    pub ports: Vec<PortStats>,
}

/// A switch took an uplink out of service, or brought it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Steering {
    /// When.
    pub at: Time,
    /// Which link.
    pub link: Link,
    /// Whether it is out of service from now on.
    #[serde(rename = "sick")]
    pub faulty: bool,
}

/// A time for which one event was in force without a break.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ActiveInterval<'a> {
    pub index: usize,
    pub event: &'a Event,
    pub from: Time,
    pub until: Time,
}

impl ActiveInterval<'_> {
    pub fn overlaps(&self, from: Time, until: Time) -> bool {
        self.from <= until && self.until >= from
    }
}

impl Recording {
    /// The calls and returns, with what `scenario` did to the job.
    pub fn history(&self, scenario: &Scenario) -> History {
        let disturbances =
            self.active_intervals(scenario).into_iter().flat_map(|active_interval| {
                let harms = harms(active_interval.event, &scenario.fabric.topology);
                let (from, until) = (
                    active_interval.from,
                    active_interval.until + lingering(active_interval.event, &scenario.fabric),
                );
                harms.into_iter().map(move |harm| Disturbance { from, until, harm })
            });
        let Topology { servers, nics, .. } = scenario.fabric.topology;
        let layout = Layout::uniform(servers, nics, 1);
        History {
            entries: self.entries.clone(),
            disturbances: disturbances.collect(),
            ended: self.ended,
            deciders: Tree::new(&layout, 0).deciders().collect(),
        }
    }

    /// The time that the job itself had taken by `at`.
    pub(crate) fn elapsed(&self, at: Time) -> Duration {
        let held = self.holds.iter().map(|&(from, until)| until.min(at) - from.max(self.started));
        (at - self.started).saturating_sub(held.sum())
    }

    /// In the order of their beginnings.
    pub(crate) fn active_intervals<'a>(&self, scenario: &'a Scenario) -> Vec<ActiveInterval<'a>> {
        let mut changes = self.changes.clone();
        changes.sort_by_key(|change| change.at);
        let mut active_intervals: Vec<ActiveInterval<'_>> = Vec::new();
        for Change { event: index, on, at } in changes {
            if let Some(event) = scenario.events.get(index).filter(|_| on) {
                active_intervals.push(ActiveInterval {
                    index,
                    event,
                    from: at,
                    until: Time::NEVER,
                });
            } else if let Some(active_interval) =
                active_intervals.iter_mut().rfind(|active_interval| active_interval.index == index)
            {
                active_interval.until = at;
            }
        }
        active_intervals
    }
}

/// How long frames that an event has touched can stay in the way after it has ended.
fn lingering(event: &Event, fabric: &Fabric) -> Duration {
    match event.kind {
        Kind::Wire(
            Effect::Delay { by } | Effect::Reorder { by, .. } | Effect::Stall { by, .. },
        ) => by,
        Kind::Wire(Effect::Slow { .. }) => queue_time(fabric),
        _ => Duration::ZERO,
    }
}

/// How long the slowest link takes to empty a full queue.
pub(crate) fn queue_time(fabric: &Fabric) -> Duration {
    let bytes = fabric.queue_frames as usize * (fabric.frame_bytes + MAX_OVERHEAD_BYTES);
    fabric.nic_rate.min(fabric.uplink_rate).time_for(bytes)
}

fn harms(event: &Event, topology: &Topology) -> Vec<Harm> {
    let mut harms = Vec::new();
    let mut stopped = Vec::new();
    for process in event.processes(topology) {
        match process {
            Process::Rank(rank) => stopped.push(rank),
            Process::Switch(_) => harms.push(Harm::Network),
            Process::Store => harms.push(Harm::StoreOut),
        }
    }
    if !stopped.is_empty() {
        harms.push(match event.kind {
            Kind::Kill => Harm::Killed(stopped),
            _ => Harm::Paused(stopped),
        });
    }
    let is_cut = |&rank: &Rank| event.cut(rank, topology) != Default::default();
    let cut_off: Vec<_> = (0..topology.ranks()).filter(is_cut).collect();
    if cut_off.len() == topology.ranks() as usize {
        harms.push(Harm::StoreOut);
    } else if !cut_off.is_empty() {
        harms.push(Harm::CutOff(cut_off));
    }
    if !event.faults(topology).is_empty() && !is_climate(event, topology) {
        harms.push(Harm::Network);
    }
    harms.dedup();
    harms
}

/// Whether `event` leaves every link healthy, and is in force from start to end. Then the job's usual
/// times include it, and it explains no failure. Otherwise any congested run could time out unblamed.
fn is_climate(event: &Event, topology: &Topology) -> bool {
    let is_constant = event.at == When::START && event.lasts.is_none() && event.pattern.is_empty();
    is_constant && !event.is_fault() && faulted(event, topology).is_empty()
}

/// The links that `event` makes worse than healthy. A leaf's fault is that of its hosts' links,
/// and a spine's that of its uplinks.
pub(crate) fn faulted(event: &Event, topology: &Topology) -> BTreeSet<Link> {
    match event.kind {
        kind if kind.is_load() => return BTreeSet::new(),
        Kind::Wire(
            Effect::Loss { rate, .. }
            | Effect::LossUnderLoad { rate, .. }
            | Effect::Corrupt { rate },
        ) if rate <= HEALTHY_LOSS => {
            return BTreeSet::new();
        }
        Kind::Split => return alone_on_their_side(event, topology),
        _ => {}
    }
    // A paused rank's NIC and cable are as healthy as ever.
    let harmed =
        |target: &&Target| event.kind != Kind::Pause || matches!(target, Target::Switch(_));
    event.targets.iter().filter(harmed).flat_map(|target| target.links(topology)).collect()
}

/// A split harms no link. But a server that is left with no other to reach cannot tell it from the
/// loss of its links, and so may blame them.
fn alone_on_their_side(split: &Event, topology: &Topology) -> BTreeSet<Link> {
    let sides: (Vec<_>, _) = (0..topology.ranks()).partition(|&it| split.names_rank(it, topology));
    let is_one_server =
        |side: &Vec<Rank>| side.iter().all(|rank| rank / topology.nics == side[0] / topology.nics);
    [sides.0, sides.1].into_iter().filter(is_one_server).flatten().map(Link::Access).collect()
}
