//! Turns the recordings of a run and its twin into a [`Report`].

use graywire_scenario::{Link, Scenario};

use crate::LinkLoad;
use crate::attempts::millis;
use crate::case::Case;
use crate::outages::Outage;
use crate::{Promises, Recording, Report, Ruling, Shift, Twin, faults, rerouting, ruling};

impl<'a> Case<'a> {
    pub fn new(scenario: &'a Scenario, recording: &'a Recording) -> Self {
        let case = Self::unshifted(scenario, recording);
        Self { shifts: crate::shifts::list(&case), ..case }
    }
}

impl Report {
    /// Judges a `run` of `scenario`, given a run of [`Scenario::twin`]. A wrong answer in either
    /// breaks P1 or P2, and a false reroute in either breaks P4.
    pub fn new(scenario: &Scenario, twin: &Recording, run: &Recording) -> Self {
        let twin_scenario = scenario.twin();
        let (twin, mut case) = (Case::new(&twin_scenario, twin), Case::new(scenario, run));
        case.compare_with(&twin);
        let bytes_max = run.switch_bytes_max.max(twin.recording.switch_bytes_max);
        Self::of(&case, twin.as_twin(), bytes_max)
    }

    /// Judges a `run` of `scenario` by the twin in an earlier report, whose seed may differ.
    pub fn beside(scenario: &Scenario, twin: Twin, run: &Recording) -> Self {
        Self::of(&Case::new(scenario, run), twin, run.switch_bytes_max)
    }

    fn of(case: &Case<'_>, twin: Twin, switch_bytes_max: u64) -> Self {
        let (scenario, run) = (case.scenario, case.recording);
        let fault_windows = faults::fault_windows(case);
        let faults: Vec<_> =
            fault_windows.iter().map(|fault_window| fault_window.report(&twin)).collect();
        let links = links(case);
        let congestion_drops = links.iter().map(|link| link.congestion_drops).sum();
        let ruled = Promises {
            exact: case.findings.rule_on_exactness(),
            agreed: case.findings.rule_on_agreement(),
            rerouted: rerouting::sum_up(
                fault_windows.iter().filter_map(|fault_window| fault_window.rule(&twin)).collect(),
            ),
            quiet: case.rule_on_quiet(&twin, congestion_drops),
            bounded: ruling::rule_on_memory(switch_bytes_max, run.simulated),
        };
        Self {
            ranks: scenario.fabric.topology.ranks(),
            nics: scenario.fabric.topology.nics,
            seed: scenario.seed,
            simulated: run.simulated,
            scale: scenario.scale,
            floor_ms: scenario.floor_ms(),
            machine_kept_up: run.host_load.kept_up() && twin.machine_kept_up,
            host_load: run.host_load,
            finished: case.is_finished(),
            stalled: case.is_stalled(),
            startup_ms: millis(run.started - run.launched),
            commit_ms_p50: case.commit_latency().map_or(0.0, millis),
            twin,
            steps: case.steps(),
            elements_checked: case.findings.elements_checked,
            wrong_elements: case.findings.wrong_elements,
            faults,
            reroutes: case.reroutes(|link| matches!(link, Link::Access(_))),
            uplink_reroutes: case.reroutes(|link| matches!(link, Link::Uplink { .. })),
            false_shifts: case.shifts.clone(),
            false_reroutes: case.false_reroutes(),
            congestion_drops,
            switch_bytes_max,
            promises: ruled.map(|&(ruling, _)| ruling != Ruling::Broken),
            rulings: ruled.map(|&(ruling, _)| ruling),
            evidence: ruled.map(|(_, why)| why.clone()),
            server_bytes: case.server_bytes(),
            links,
        }
    }
}

/// One time that a healthy link was taken out of service.
#[derive(Clone, Debug)]
pub struct FalseReroute {
    /// Which.
    pub link: Link,
    /// When the first sender excluded it.
    pub at_ms: f64,
}

/// The times that a healthy link was taken out of service. They need no twin.
pub fn false_reroutes(scenario: &Scenario, recording: &Recording) -> Vec<FalseReroute> {
    let case = Case::new(scenario, recording);
    let reroute =
        |outage: &Outage| FalseReroute { link: outage.link, at_ms: case.clock_ms(outage.from) };
    case.outages.iter().filter(|outage| case.is_false(outage)).map(reroute).collect()
}

/// The other reroutes that healthy links caused. They need no twin either.
pub fn false_shifts(scenario: &Scenario, recording: &Recording) -> Vec<Shift> {
    Case::new(scenario, recording).shifts
}

fn links(case: &Case<'_>) -> Vec<LinkLoad> {
    let mut states = crate::link_states::list(case);
    let loads = case.traffic.finals().map(|(link, [up, down])| LinkLoad {
        lately: states.remove(&link).unwrap_or_default(),
        link: link.name(&case.scenario.fabric.topology),
        up_bytes: up.data_bytes,
        down_bytes: down.data_bytes,
        frames_dropped: up.dropped + down.dropped,
        congestion_drops: up.queue_drops + down.queue_drops,
    });
    loads.collect()
}
