//! What a run showed, beside its fault-free twin.

use graywire_scenario::{Scale, Scenario};
use graywire_wire::Symptom;
use serde::{Deserialize, Serialize};

use crate::{HostLoad, Ruling};

/// The findings of one run, as `--report` writes them. Times count from the start of the job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// Ranks in the job.
    pub ranks: u32,
    /// Ranks in each server.
    pub nics: u32,
    /// The run's seed.
    pub seed: u64,
    /// Whether time was virtual.
    pub simulated: bool,
    /// How far the run was scaled down. Counts of bytes, frames and elements are the model's own.
    #[serde(default)]
    pub scale: Scale,
    /// The least time in which the NICs could carry one step.
    pub floor_ms: f64,
    /// If false, the emulator fell behind its link rates or other work starved the ranks, here or in
    /// the twin. Times and ratios are then no evidence.
    pub machine_kept_up: bool,
    /// What the machines and their own network added, in this run but not its twin.
    #[serde(default)]
    #[serde(rename = "carriage")]
    pub host_load: HostLoad,
    /// Whether the last step succeeded.
    pub finished: bool,
    /// Whether the job or its twin stopped short, with no event in force to explain that.
    #[serde(default)]
    pub stalled: bool,
    /// From the launch until every rank had joined.
    pub startup_ms: f64,
    /// The median time from when the last rank holds a result until the last rank has returned it.
    pub commit_ms_p50: f64,
    /// The same job without the faults.
    pub twin: Twin,
    /// Every attempt at every step.
    pub steps: Vec<Step>,
    /// Elements compared with the oracle, over all ranks.
    pub elements_checked: u64,
    /// At least this many were wrong, here or in the twin.
    pub wrong_elements: u64,
    /// Every fault that began, in the scenario's order.
    pub faults: Vec<Fault>,
    /// Every time that an access link left service.
    pub reroutes: Vec<Reroute>,
    /// Every time that the switches took an uplink out of service.
    pub uplink_reroutes: Vec<Reroute>,
    /// Every time that the job turned from a healthy link without taking it out of service.
    #[serde(default)]
    pub false_shifts: Vec<Shift>,
    /// How many of all three had no fault behind them.
    pub false_reroutes: u64,
    /// Frames that found a queue full.
    pub congestion_drops: u64,
    /// The most private writable memory that any switch had.
    pub switch_bytes_max: u64,
    /// Whether each promise went unbroken, which decides the exit status. That is less than "held".
    pub promises: Promises<bool>,
    /// What the run showed of each.
    #[serde(default)]
    pub rulings: Promises<Ruling>,
    /// A line on why, for each.
    pub evidence: Promises<String>,
    /// Payload bytes that each server sent and received, headers included.
    pub server_bytes: Vec<u64>,
    /// What each link carried.
    pub links: Vec<LinkLoad>,
}

/// The fault-free run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Twin {
    /// The median of its timed steps.
    pub comm_ms_p50: f64,
    /// The worst of them.
    pub comm_ms_max: f64,
    /// The median, compute included.
    pub step_ms_p50: f64,
    /// What its links alone needed for a step: the busiest one's payload, and the path's delays.
    #[serde(default)]
    pub links_ms: Option<f64>,
    /// Whether it waited for processors, and so is no evidence for a ratio or for seconds lost.
    #[serde(default)]
    pub bound_by_processors: bool,
    /// All its steps.
    pub steps: Vec<Step>,
    /// How many reroutes healthy links caused in it.
    pub false_reroutes: u64,
    /// Whether its times are evidence.
    pub machine_kept_up: bool,
    /// The figures behind that.
    #[serde(default)]
    #[serde(rename = "carriage")]
    pub host_load: HostLoad,
    /// Its scenario's [`fingerprint`](Self::fingerprint).
    pub fingerprint: String,
}

impl Twin {
    /// The same for all scenarios whose twins differ in nothing but their seeds and lengths.
    pub fn fingerprint(scenario: &Scenario) -> String {
        let mut twin = scenario.twin();
        (twin.seed, twin.job.steps) = (0, 0);
        let text = serde_json::to_vec(&twin).unwrap_or_default();
        format!("{:016x}", twox_hash::XxHash3_64::oneshot(&text))
    }
}

/// One attempt at one step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The step, from 0.
    pub step: u64,
    /// The attempt, from 0.
    pub attempt: u32,
    /// Ranks on which all its collectives were OK.
    pub ok: u32,
    /// Ranks on which it failed.
    pub failed: u32,
    /// Ranks that were fenced.
    pub fenced: u32,
    /// From when the last rank made its first call until the last rank had its last result.
    pub comm_ms: f64,
    /// From the end of the attempt before to the end of this one.
    pub step_ms: f64,
    /// When the last rank made its first call.
    pub at_ms: f64,
    /// The job's own time when it ended: the clock, less what the driver spent on checking.
    pub elapsed_ms: f64,
    /// Why it failed.
    pub cause: Option<String>,
    /// Payload bytes on each rank's link, both ways, from this attempt's submission to the next's.
    pub nic_bytes: Vec<u64>,
}

/// One fault, and what it cost. Durations count from its onset, and `None` is never.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// As the scenario names it.
    pub target: String,
    /// What was done to it.
    pub kind: String,
    /// The onset.
    pub at_ms: f64,
    /// When it was over for good.
    pub ended_at_ms: Option<f64>,
    /// Frames lost or damaged on its links while it lasted.
    pub frames_dropped: u64,
    /// Until the first of them. A dead or paused switch counts none.
    #[serde(default)]
    pub first_loss_ms: Option<f64>,
    /// Until the first verdict, or for a process, until the first rank reported it.
    pub detected_ms: Option<f64>,
    /// Until every sender had excluded all its links.
    pub rerouted_ms: Option<f64>,
    /// Frames that each of those links carried meanwhile, both ways, on average.
    pub frames_to_reroute: Option<u64>,
    /// Payload entered one of them this long after the onset, when all should have been idle.
    pub leaked_ms: Option<f64>,
    /// The median communication time of the settled steps, over the twin's.
    pub settled_comm_ratio: Option<f64>,
    /// The same for the slowest of them.
    #[serde(default)]
    pub worst_comm_ratio: Option<f64>,
    /// The median for whole steps.
    pub settled_step_ratio: Option<f64>,
    /// The best communication ratio that the remaining links allow.
    pub bound_comm_ratio: Option<f64>,
    /// The extra time over the twin's until the next onset, plus a reload if the job could not go on.
    pub seconds_lost: f64,
    /// P3's ruling on the time until the next onset; `None` if no link was gray then.
    #[serde(default)]
    pub ruling: Option<Ruling>,
}

/// One time that a link was out of service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reroute {
    /// Which.
    pub link: String,
    /// When the first sender excluded it.
    pub at_ms: f64,
    /// When the first used it again.
    pub returned_at_ms: Option<f64>,
    /// Whether nothing was wrong with it.
    pub is_false: bool,
}

/// A reroute that a healthy link caused, and that took no link out of service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shift {
    /// What was done.
    pub kind: ShiftKind,
    /// To which server or link.
    pub target: String,
    /// When the first rank took up the plan, or the step was submitted.
    pub at_ms: f64,
}

/// The ways to turn from a link without taking it out of service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShiftKind {
    /// A new plan gave its server a smaller share.
    Replan,
    /// It had room, and was given no payload for one or more whole steps.
    IdleLink,
}

impl std::fmt::Display for Shift {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let what = match self.kind {
            ShiftKind::Replan => "was given a smaller share",
            ShiftKind::IdleLink => "had room, and was given no payload",
        };
        write!(f, "healthy {} {what} at {} ms", self.target, self.at_ms)
    }
}

/// One thing for each of the five promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promises<T> {
    /// P1: a completed all-reduce is the exact sum.
    pub exact: T,
    /// P2: a step has one outcome, by the deadline.
    pub agreed: T,
    /// P3: a gray link is left within 200 ms, and then costs at most 15%.
    pub rerouted: T,
    /// P4: healthy links stay in service.
    pub quiet: T,
    /// P5: a switch stays within 32 KB.
    pub bounded: T,
}

impl<T> Promises<T> {
    pub(crate) fn map<U>(&self, each: impl Fn(&T) -> U) -> Promises<U> {
        let [exact, agreed, rerouted, quiet, bounded] = self.named().map(|(_, it)| each(it));
        Promises { exact, agreed, rerouted, quiet, bounded }
    }

    /// Each with its name, from P1 to P5.
    pub fn named(&self) -> [(&'static str, &T); 5] {
        [
            ("exact", &self.exact),
            ("agreed", &self.agreed),
            ("rerouted", &self.rerouted),
            ("quiet", &self.quiet),
            ("bounded", &self.bounded),
        ]
    }
}

/// What one link carried in the whole run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkLoad {
    /// Which.
    pub link: String,
    /// Payload bytes toward the spines, headers included.
    pub up_bytes: u64,
    /// And toward the hosts.
    pub down_bytes: u64,
    /// Frames that faults lost or damaged.
    pub frames_dropped: u64,
    /// Frames that found a queue full.
    pub congestion_drops: u64,
    /// How it was doing over the last third of the steps.
    #[serde(default)]
    pub lately: LinkState,
}

/// How one link was doing, by the emulator's own counts of both directions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkState {
    /// The part of its frames that faults lost or damaged.
    pub loss_rate: f64,
    /// A frame's mean time in its queue and on its wire.
    pub delay_ms: f64,
    /// Its part of the payload of its *siblings*: its server's links, or its leaf's uplinks.
    pub share: f64,
    /// Why it had that share.
    pub cause: ShareCause,
    /// If it was out of service, what the latest verdict that the ranks heard had found.
    pub symptom: Option<Symptom>,
}

/// Why a link had its share of the load, from the least remarkable to the most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ShareCause {
    /// It carried about as much as its siblings in service, or more.
    #[default]
    KeepsUp,
    /// It carried less, and was no worse: the plan, or the far ends, had less for it.
    LessToCarry,
    /// It carried less, and its frames took longer than a sibling's.
    Slower,
    /// It carried less, and lost frames.
    Lossy,
    /// It was out of service for some of the time.
    OutOfService,
}

impl Report {
    /// Each promise's name, ruling and evidence, from P1 to P5.
    pub fn rulings(&self) -> [(&'static str, Ruling, &str); 5] {
        std::array::from_fn(|at| {
            let (name, why) = self.evidence.named()[at];
            // A report from before there were rulings says only what broke.
            let ruling = match self.promises.named()[at].1 {
                true => *self.rulings.named()[at].1,
                false => Ruling::Broken,
            };
            (name, ruling, why.as_str())
        })
    }

    /// Whether no promise broke.
    pub fn held(&self) -> bool {
        self.promises.named().iter().all(|(_, held)| **held)
    }

    /// The report as JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report has no maps, and so cannot fail") + "\n"
    }
}
