//! Many small jobs under random faults. Each must keep P1, P2 and P4, and finish.
//!
//! Misses of P3's 200 ms are counted apart from those violations. The jobs have no twin, and are too
//! small for their links to set the pace, so the 15% is not judged here.

#[cfg(test)]
mod demand;
mod direct;
#[cfg(test)]
mod doctored;
mod draw;
mod family;
mod fencing;
mod large;
mod naming;
mod ordered;
mod pairing;
mod service;
mod story;

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt;
use std::ops::Range;
use std::panic;
use std::time::Duration;

use graywire_engine::{Cause, Event as Seen, GroupId};
use graywire_judge::{
    Act, CallId, Disturbance, Entry, Harm, History, Observation, Recording, check, false_reroutes,
    false_shifts, late_reroutes, overtakings,
};
use graywire_scenario::{Detection, Milestone, Options, Scenario};
use graywire_wire::{Rank, Time};
use rayon::prelude::*;

pub use story::story;

use crate::Bulk;
use crate::caller::{Ending, Script};
use crate::setup::Setup;
use crate::workload::Workload;
use crate::world::World;
pub use family::Family;

/// How many deadlines unruly callers get to settle in, once the job's own loop has ended.
const SETTLING_DEADLINES: u32 = 100;

/// How the judge begins its complaint of a failure without a cause.
const UNEXPLAINED: &str = "nothing that was done to the job explains";
/// And of a fence without one.
const FENCED: &str = "was fenced, though";

/// The scenario file of `seed`.
pub fn scenario(family: Family, seed: u64) -> String {
    match family {
        Family::Direct => direct::scenario(seed),
        Family::Large => large::scenario(seed),
        _ => draw::scenario(family, seed),
    }
}

/// What some seeds showed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// How many were run.
    pub seeds: u64,
    /// Their virtual time.
    pub simulated: Duration,
    /// Times that an event came into force.
    pub injections: u64,
    /// Times that a rank took a link back into service.
    pub returns: u64,
    /// Calls, over all ranks.
    pub calls: u64,
    /// Of those, how many failed.
    pub failed: u64,
    /// And how many were fenced.
    pub fenced: u64,
    /// Elements of all-reduces that were compared with the oracle.
    pub elements_checked: u64,
    /// What went by way of workers and trains.
    pub bulk: Bulk,
    /// Each seed that broke a promise other than P3, or did not finish, with how, in order.
    pub violations: Vec<(u64, String)>,
    /// Each seed that had a detector and missed P3's 200 ms, with how, in order.
    pub speed_misses: Vec<(u64, String)>,
    /// In direct mode, each seed that missed P4 or blamed the wrong rank, with how, in order.
    pub misjudged: Vec<(u64, String)>,
}

/// Runs `seeds` on all of rayon's threads, and tells `progress` of each that is done.
pub fn run(family: Family, seeds: Range<u64>, progress: &(dyn Fn(&Tally) + Sync)) -> Tally {
    let tallies = seeds.par_bridge().map(|seed| run_seed(family, seed)).inspect(progress);
    let mut tally = tallies.reduce(Tally::default, Tally::merge);
    tally.violations.sort();
    tally.speed_misses.sort();
    tally.misjudged.sort();
    tally
}

/// Runs one seed. A panic counts as a violation.
pub fn run_seed(family: Family, seed: u64) -> Tally {
    tally_seed(family, seed, false)
}

/// The same, with small calls that are planned and commit as large ones do. A seed that found a defect in that commit
/// may need this in order to reach it.
pub fn run_planned_seed(family: Family, seed: u64) -> Tally {
    tally_seed(family, seed, true)
}

fn tally_seed(family: Family, seed: u64, is_planned: bool) -> Tally {
    let mut tally = Tally { seeds: 1, ..Tally::default() };
    let trial = || {
        let trial = SeedRun::run_as(family, seed, &scenario(family, seed), is_planned)
            .map_err(|error| error.to_string())?;
        let late = late_reroutes(&trial.scenario, &trial.recording);
        if !late.is_empty() && trial.scenario.job.detection != Detection::Off {
            tally.speed_misses.push((seed, late.join("; ")));
        }
        trial.judge(&mut tally)
    };
    let outcome = panic::catch_unwind(panic::AssertUnwindSafe(trial));
    let outcome = outcome.unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str);
        Err(format!("panicked: {}", text.or(panic.downcast_ref().copied()).unwrap_or("?")))
    });
    tally.violations.extend(outcome.err().map(|what| (seed, what)));
    tally
}

/// One seed's run.
struct SeedRun {
    family: Family,
    /// See [`run_planned_seed`].
    is_planned: bool,
    scenario: Scenario,
    recording: Recording,
    /// The other communicators' workloads, each with its history.
    beside: Vec<(Workload, Vec<Entry>)>,
    /// Each workload's communicator. The scenario's own is workload 0.
    groups: BTreeMap<usize, GroupId>,
    /// A workload that did not finish, and the step that it was at.
    stuck: Option<(usize, u64)>,
    /// How the unruly callers' calls ended, and whether their retries succeeded in the end.
    unruly: Option<(Vec<Ending>, bool)>,
    script: Option<Script>,
    /// When the store lost an instance.
    store_restarts: Vec<Time>,
    /// Each rank's last process.
    incarnations: Vec<u32>,
    bulk: Bulk,
}

impl SeedRun {
    fn run(family: Family, seed: u64) -> Result<Self, Box<dyn Error>> {
        Self::run_file(family, seed, &scenario(family, seed))
    }

    fn run_file(family: Family, seed: u64, file: &str) -> Result<Self, Box<dyn Error>> {
        Self::run_as(family, seed, file, false)
    }

    fn run_as(
        family: Family,
        seed: u64,
        file: &str,
        is_planned: bool,
    ) -> Result<Self, Box<dyn Error>> {
        let scenario = Scenario::parse(file, &Options::default())?;
        let is_unruly = matches!(family, Family::Unruly | Family::Rejoining);
        let beside = match family {
            _ if is_unruly => Vec::new(),
            Family::Large => large::side_workloads(&scenario),
            _ => draw::side_workloads(&scenario),
        };
        let mut setup = Setup::new(&scenario, &beside);
        let script = is_unruly.then(|| draw::script(family, &scenario));
        setup.script = script.clone();
        (setup.plans_small_calls, setup.plans_catch_up) = (is_planned, is_planned);
        setup.store_forgets = family == Family::Forgetful;
        setup.threading = (family == Family::Large).then(|| large::threading(seed));
        setup.lends = seed % 2 == 1;
        let mut world = World::new(setup)?;
        world.timeline.handle_milestone(Time::ZERO, Milestone::Start);
        world.run(&|_| {})?;
        let (groups, stuck) = (world.groups(), world.stuck());
        let patience = SETTLING_DEADLINES * scenario.job.deadline;
        let unruly = is_unruly.then(|| world.settle(patience)).transpose()?;
        let (store_restarts, incarnations) = (world.store.restarts.clone(), world.incarnations());
        let mut bulk = Bulk::default();
        world.servers.iter().for_each(|server| bulk += server.output.bulk);
        let (recording, histories) = world.finish();
        let beside = beside.into_iter().zip(histories).collect();
        Ok(Self {
            family,
            is_planned,
            scenario,
            recording,
            beside,
            groups,
            stuck,
            unruly,
            script,
            store_restarts,
            incarnations,
            bulk,
        })
    }

    fn judge(self, tally: &mut Tally) -> Result<(), String> {
        tally.bulk = self.bulk;
        let breach = self.changed_bits().map_err(|error| error.to_string())?;
        let injustice = self.needless_fencing().or_else(|| self.needless_failure());
        let two_causes = self.two_causes();
        let mistakes =
            [self.false_reroute(), self.lost_link(), self.misnaming(), two_causes.clone()];
        let Self {
            scenario,
            recording,
            beside,
            groups,
            stuck,
            unruly,
            script,
            store_restarts,
            incarnations,
            ..
        } = self;
        tally.simulated = recording.ended - recording.launched;
        let is_return = |it: &&Observation| matches!(it.event, Seen::Restored { .. });
        tally.returns = recording.observations.iter().filter(is_return).count() as u64;
        tally.injections = recording.changes.iter().filter(|change| change.on).count() as u64;
        if let Some(((endings, have_settled), script)) = unruly.zip(script) {
            tally.admit_endings(&script, &endings, &incarnations)?;
            let unsettled = (!have_settled).then(|| "plain retries never succeeded".into());
            return unsettled.or(breach).or(two_causes).map_or(Ok(()), Err);
        }

        let doomed = |index: usize, entries: &[Entry]| {
            early_fence(&scenario, &recording, *groups.get(&index)?, entries)
        };
        // Whether a fence may be due to a lost arbiter. `needless_fencing` has judged those.
        let lost_arbiter = |members: &[Rank]| {
            fencing::tree(&scenario, members).has_two_sides && !store_restarts.is_empty()
        };
        let history = recording.history(&scenario);
        let everyone = Vec::from_iter(0..scenario.fabric.topology.ranks());
        tally.admit(
            &history,
            doomed(0, &history.entries),
            lost_arbiter(&everyone),
            recording.slack,
        )?;
        for (index, (workload, entries)) in (1..).zip(beside) {
            let disturbances =
                history.disturbances.iter().flat_map(|it| as_seen_by(&workload.members, it));
            let mismatch = workload.prelude.mismatch.and_then(|_| mismatch(&recording));
            let disturbances = disturbances.chain(mismatch);
            let tree = fencing::tree(&scenario, &workload.members);
            let history = History {
                entries,
                disturbances: disturbances.collect(),
                ended: history.ended,
                deciders: tree.deciders().collect(),
            };
            let doomed = doomed(index, &history.entries);
            let admitted =
                tally.admit(&history, doomed, lost_arbiter(&workload.members), recording.slack);
            admitted.map_err(|what| format!("communicator {index}, {what}"))?;
        }
        if let Some((index, step)) = stuck {
            return Err(format!(
                "communicator {index} never got past step {step}, though all faults had ended"
            ));
        }
        let mut mistakes = mistakes.into_iter().flatten();
        if scenario.fabric.direct.is_some() {
            tally.misjudged.extend(mistakes.by_ref().map(|how| (scenario.seed, how)));
        }
        // A wrong name comes last, so that it hides nothing else in a seed that is known for one.
        injustice.or(breach).or(mistakes.next()).map_or(Ok(()), Err)
    }

    fn false_reroute(&self) -> Option<String> {
        let Some(reroute) = false_reroutes(&self.scenario, &self.recording).into_iter().next()
        else {
            return false_shifts(&self.scenario, &self.recording).first().map(ToString::to_string);
        };
        let link = reroute.link.name(&self.scenario.fabric.topology);
        Some(format!("healthy {link} was taken out at {} ms", reroute.at_ms))
    }
}

/// The moment at which a call was first known to have failed over a disagreement.
fn mismatch(recording: &Recording) -> Option<Disturbance> {
    let failures = recording.observations.iter().filter(|seen| {
        matches!(
            seen.event,
            Seen::Failed {
                cause: Cause::Mismatch { .. } | Cause::SizeMismatch(_) | Cause::Unlike(..),
                ..
            }
        )
    });
    let at = failures.map(|seen| seen.at).min()?;
    Some(Disturbance { from: at, until: at, harm: Harm::Mismatch })
}

/// The first collective that `entries` record, if a member of `group` had by then been fenced in its epoch.
/// It must fail. The judge would find the cause, if a gap longer than the deadline did not lie in between.
fn early_fence(
    scenario: &Scenario,
    recording: &Recording,
    group: GroupId,
    entries: &[Entry],
) -> Option<CallId> {
    let calls = entries.iter().filter_map(|entry| match &entry.act {
        Act::Called { problem, .. } => Some((entry.at, problem.id)),
        _ => None,
    });
    let (called, id) = calls.min().filter(|_| scenario.job.compute > scenario.job.deadline)?;
    let fence = Seen::Fenced { group, epoch: id.attempt };
    recording.observations.iter().any(|seen| seen.event == fence && seen.at < called).then_some(id)
}

/// A disturbance in the numbering of a communicator's `members`. Other ranks are only its relays.
fn as_seen_by(members: &[Rank], disturbance: &Disturbance) -> Vec<Disturbance> {
    let (Harm::Killed(ranks) | Harm::Paused(ranks) | Harm::CutOff(ranks)) = &disturbance.harm
    else {
        return vec![disturbance.clone()];
    };
    let inside: Vec<_> = (0..)
        .zip(members)
        .filter(|(_, rank)| ranks.contains(rank))
        .map(|(member, _)| member)
        .collect();
    let outside = (inside.len() < ranks.len()).then_some(Harm::Network);
    let inside = (!inside.is_empty()).then_some(match disturbance.harm {
        Harm::Killed(_) => Harm::Killed(inside),
        Harm::Paused(_) => Harm::Paused(inside),
        _ => Harm::CutOff(inside),
    });
    inside.into_iter().chain(outside).map(|harm| Disturbance { harm, ..*disturbance }).collect()
}

impl Tally {
    /// Judges `history`, in which the failure of the `doomed` collective needs no other cause.
    fn admit(
        &mut self,
        history: &History,
        doomed: Option<CallId>,
        lost_arbiter: bool,
        slack: Duration,
    ) -> Result<(), String> {
        let mut findings = check(history, slack);
        findings.disagreed.retain(|it| Some(it.id) != doomed || !it.what.starts_with(UNEXPLAINED));
        findings.disagreed.retain(|it| !lost_arbiter || !it.what.contains(FENCED));
        findings.inexact.extend(overtakings(history));
        self.calls += findings.calls;
        self.failed += findings.failed;
        self.fenced += findings.fenced;
        self.elements_checked += findings.elements_checked;
        let mut violations = findings.inexact.iter().chain(&findings.disagreed);
        violations.next().map_or(Ok(()), |violation| Err(violation.to_string()))
    }

    fn merge(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        self.simulated += other.simulated;
        self.injections += other.injections;
        self.returns += other.returns;
        self.calls += other.calls;
        self.failed += other.failed;
        self.fenced += other.fenced;
        self.elements_checked += other.elements_checked;
        self.bulk += other.bulk;
        self.violations.extend(other.violations);
        self.speed_misses.extend(other.speed_misses);
        self.misjudged.extend(other.misjudged);
        self
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (seed, how) in &self.misjudged {
            writeln!(f, "seed {seed} misjudged: {how}")?;
        }
        for (seed, what) in &self.violations {
            writeln!(f, "seed {seed}: {what}")?;
        }
        let Self { seeds, simulated, injections, calls, failed, fenced, elements_checked, .. } =
            self;
        writeln!(f, "{seeds} seeds, {simulated:.0?} of virtual time, {injections} faults")?;
        writeln!(
            f,
            "{calls} calls, of which {failed} failed and {fenced} were fenced; {elements_checked} elements checked"
        )?;
        if self.bulk != Bulk::default() {
            let Bulk { worker_reports, worker_trains, engine_trains } = self.bulk;
            let trains = worker_trains + engine_trains;
            writeln!(
                f,
                "{worker_reports} reports from workers, which sent {worker_trains} of {trains} trains"
            )?;
        }
        writeln!(f, "{} seeds missed P3's 200 ms", self.speed_misses.len())?;
        if !self.misjudged.is_empty() {
            let count = self.misjudged.len();
            writeln!(f, "{count} times, direct mode left a healthy link or named the wrong rank")?;
        }
        writeln!(f, "{} seeds broke a promise of safety", self.violations.len())
    }
}
