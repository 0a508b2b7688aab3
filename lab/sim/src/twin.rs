//! Finds a twin within its scenario's own run: until the first fault, the two are the same run.

use graywire_judge::{Entry, Recording};
use graywire_scenario::{Scenario, UNTIMED_STEPS};

/// The longest start of `run` that has no fault, if that has a timed step, and up to `most_steps`.
pub(crate) fn within(scenario: &Scenario, run: &Recording, most_steps: u32) -> Option<Recording> {
    (UNTIMED_STEPS + 1..=most_steps).rev().find_map(|steps| first(scenario, run, steps.into()))
}

fn first(scenario: &Scenario, run: &Recording, steps: u64) -> Option<Recording> {
    let entries: Vec<_> = run.entries.iter().filter(|it| step(it) < steps).cloned().collect();
    let ended = entries.iter().map(|entry| entry.at).max()?;
    let went_on = run.entries.iter().any(|entry| step(entry) >= steps);
    let mut changes: Vec<_> = run.changes.iter().filter(|it| it.at <= ended).copied().collect();
    if !went_on || changes.iter().any(|change| scenario.events[change.event].is_fault()) {
        return None;
    }
    for change in &mut changes {
        change.event = scenario.events[..change.event].iter().filter(|it| !it.is_fault()).count();
    }
    Some(Recording {
        ended,
        entries,
        changes,
        holds: Vec::new(),
        observations: run.observations.iter().filter(|it| it.at <= ended).cloned().collect(),
        samples: run.samples.iter().filter(|it| it.at <= ended).cloned().collect(),
        steering: run.steering.iter().filter(|it| it.at <= ended).copied().collect(),
        ..*run
    })
}

fn step(entry: &Entry) -> u64 {
    entry.act.id().step
}
