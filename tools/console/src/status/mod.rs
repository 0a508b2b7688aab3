//! What a survey means.

mod links;
mod loads;
mod numbers;
mod place;
mod ranks;
mod stragglers;
#[cfg(test)]
mod tests;
mod text;
mod waits;

use graywire::control::Launcher;
use serde::Serialize;

use crate::Survey;
use crate::words::millis;
pub(crate) use links::{FaultyLink, FaultySwitch};
pub(crate) use place::Place;
pub(crate) use text::Problem;
pub use text::Text;

/// A call that has waited this long is worth a word.
const LONG_WAIT_MS: u64 = 1000;

/// A running job, as `graywire status --json` prints it. `docs/internals/operations.md` has the fields.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    pub(crate) job: String,
    pub(crate) health: Health,
    /// One sentence each, the gravest first.
    pub(crate) problems: Vec<String>,
    pub(crate) step: Option<u64>,
    pub(crate) waiting_ms: Option<u64>,
    pub(crate) ranks: u32,
    pub(crate) servers: usize,
    pub(crate) answering: usize,
    pub(crate) fabric: &'static str,
    pub(crate) exited: Vec<ranks::Who>,
    /// Those that have ended in good order, and that no call has needed since.
    pub(crate) closed: Vec<ranks::Who>,
    pub(crate) silent: Vec<ranks::Who>,
    /// Those that do not answer, but take part in the steps.
    pub(crate) unreachable: Vec<ranks::Who>,
    pub(crate) missing: Vec<ranks::Who>,
    pub(crate) late: Vec<ranks::Who>,
    /// Those that the job has shrunk away, and does not wait for.
    pub(crate) left_out: Vec<ranks::Who>,
    pub(crate) stragglers: Vec<stragglers::SlowServer>,
    pub(crate) bad_numbers: Vec<numbers::BadNumbers>,
    /// Under `graywire.run`.
    pub(crate) launcher: Option<Launcher>,
    /// That of the last snapshot, or save by `graywire.torch.checkpoint`.
    pub(crate) snapshot_age_ms: Option<u64>,
    #[serde(rename = "sick_switches")]
    pub(crate) faulty_switches: Vec<FaultySwitch>,
    #[serde(rename = "sick_links")]
    pub(crate) faulty_links: Vec<FaultyLink>,
    pub(crate) links: Vec<loads::LinkLoad>,
    pub(crate) failures: u64,
    pub(crate) last_failure: Option<Failure>,
    pub(crate) store_trouble: Option<String>,
}

/// The job in a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// Its ranks have not all joined yet.
    Starting,
    /// Nothing is wrong.
    Healthy,
    /// It goes on, with some link or switch out of service, or some rank slow, sick or out of sight.
    Degraded,
    /// Some rank holds it up.
    Blocked,
    /// A step has failed, and its ranks have not all joined again.
    Recovering,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Failure {
    pub cause: String,
    pub ago_ms: u64,
}

impl Status {
    /// Works out who and what is at fault.
    pub fn of(survey: &Survey) -> Self {
        Self::of_all(std::slice::from_ref(survey)).remove(0)
    }

    /// The same for several jobs, whose ranks may share processes, as they do under torchft.
    pub fn of_all(surveys: &[Survey]) -> Vec<Self> {
        let late = waits::late_ranks(surveys);
        let each = surveys.iter().enumerate().map(|(job, survey)| {
            Self::new(survey, ranks::Roll::of(survey, |rank| late.get(&(job, rank)).copied()))
        });
        each.collect()
    }

    fn new(survey: &Survey, roll: ranks::Roll) -> Self {
        let vitals = || survey.ranks.values().map(|reply| &reply.answer);
        let (faulty_switches, faulty_links) = links::diagnose(survey);
        let failures = vitals()
            .filter_map(|it| Some((it.now, it.tally.last_failure.as_ref()?, it.tally.failures)));
        // A replacement learns of old failures late, so the earliest word of the last one is best.
        let last_failure = failures.max_by_key(|&(now, (at, _), count)| (count, now - *at));
        let protections = || vitals().map(|it| it.tally.protection);
        let mut status = Self {
            job: survey.name.clone(),
            health: Health::Healthy,
            problems: Vec::new(),
            step: roll.step,
            waiting_ms: roll.longest_wait.map(millis),
            ranks: survey.size,
            servers: survey.servers().len(),
            answering: survey.ranks.len(),
            fabric: match survey.overview.topology {
                Some(_) => "emulated",
                None if survey.overview.is_under_nccl => "NCCL",
                None => "direct",
            },
            exited: roll.exited,
            closed: roll.closed,
            silent: roll.silent,
            unreachable: roll.unreachable,
            missing: roll.missing,
            late: roll.late,
            left_out: roll.left_out,
            stragglers: stragglers::of(survey),
            bad_numbers: numbers::of(survey),
            launcher: protections().find_map(|it| it.launcher),
            snapshot_age_ms: protections().filter_map(|it| it.snapshot_age).min().map(millis),
            links: loads::of(survey, &faulty_links),
            faulty_switches,
            faulty_links,
            failures: last_failure.map_or(0, |(.., count)| count).max(survey.least_failures),
            last_failure: last_failure.map(|(now, (at, cause), _)| Failure {
                cause: cause.to_string(),
                ago_ms: millis(now - *at),
            }),
            store_trouble: survey.store_trouble.clone(),
        };
        let culprits = [&status.exited, &status.silent, &status.late];
        status.health = match (roll.is_joined, status.failures) {
            _ if culprits.iter().any(|ranks| !ranks.is_empty()) => Health::Blocked,
            (false, 0) => Health::Starting,
            (false, _) => Health::Recovering,
            // Ranks that could not be located may be well, unless the others have long been waiting.
            _ if !status.missing.is_empty() && status.waiting_ms >= Some(LONG_WAIT_MS) => {
                Health::Blocked
            }
            _ if status.missing.len() + status.unreachable.len() > 0 => Health::Degraded,
            _ if status.faulty_links.len() + status.faulty_switches.len() > 0 => Health::Degraded,
            _ if !status.stragglers.is_empty() => Health::Degraded,
            _ if status.bad_numbers.iter().any(|it| it.is_problem()) => Health::Degraded,
            _ if status.store_trouble.is_some() => Health::Degraded,
            _ => Health::Healthy,
        };
        status.problems = status.text().problems.into_iter().map(|it| it.headline).collect();
        status
    }

    /// All of it.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).unwrap_or_default()
    }
}
