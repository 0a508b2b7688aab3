//! The jobs of one machine, surveyed at one time.

use std::collections::BTreeMap;
use std::io;

use graywire::control::{Found, Job, JobId};
use serde_json::json;

use crate::status::Problem;
use crate::words::count;
use crate::{Health, Status, Survey, Text};

/// What some jobs said.
#[derive(Debug)]
pub struct Jobs {
    pub(crate) jobs: Vec<(JobId, Job)>,
    pub(crate) surveys: Vec<Survey>,
    /// The name of each of the others, and why it could not be asked.
    pub(crate) troubles: Vec<(String, io::Error)>,
}

impl Jobs {
    /// Surveys those that were `found`. One that is stopped, or of another build, hides no other,
    /// but at least one must answer.
    pub fn survey(found: Vec<Found>) -> io::Result<Self> {
        let mut all = Self::survey_as(found, &mut BTreeMap::new());
        match all.jobs.is_empty() {
            true => Err(all.troubles.pop().map_or(io::ErrorKind::NotFound.into(), |it| it.1)),
            false => Ok(all),
        }
    }

    /// The same, where jobs keep the `names` that they have been given.
    pub(crate) fn survey_as(found: Vec<Found>, names: &mut BTreeMap<JobId, String>) -> Self {
        let (ids, found): (Vec<_>, Vec<_>) = found.into_iter().unzip();
        let take = |job: io::Result<Job>| job.and_then(|job| Ok((Survey::take(&job)?, job)));
        let results: Vec<_> = std::thread::scope(|scope| {
            let threads = Vec::from_iter(found.into_iter().map(|it| scope.spawn(move || take(it))));
            threads.into_iter().map(|it| it.join().map_err(|_| io::ErrorKind::Other)?).collect()
        });
        let mut all = Self { jobs: Vec::new(), surveys: Vec::new(), troubles: Vec::new() };
        for (id, result) in ids.into_iter().zip(results) {
            // `GRAYWIRE_JOB` gives its name to every job that a process takes part in.
            let numbered = (2..).map(|it| format!("{}#{it}", id.name));
            let free = [id.name.clone()]
                .into_iter()
                .chain(numbered)
                .find(|it| !names.values().any(|name| name == it));
            let name = names.entry(id.clone()).or_insert(free.unwrap_or_default()).clone();
            match result {
                Ok((survey, job)) => {
                    all.surveys.push(Survey { name, ..survey });
                    all.jobs.push((id, job));
                }
                Err(error) => all.troubles.push((name, error)),
            }
        }
        all
    }

    /// Whether more than one job was found.
    pub fn are_several(&self) -> bool {
        self.jobs.len() + self.troubles.len() > 1
    }

    /// One job's status, or the problems of several in one list, the gravest first.
    pub fn text(&self) -> Text {
        let statuses = Status::of_all(&self.surveys);
        if !self.are_several() {
            return statuses[0].text();
        }
        let unasked = |(_, error): &(_, io::Error)| Problem {
            headline: error.to_string(),
            details: Vec::new(),
            is_severe: true,
        };
        let (mut problems, mut footer) =
            (Vec::from_iter(self.troubles.iter().map(unasked)), vec![]);
        for status in &statuses {
            let text = status.text();
            let named = |it: Problem| Problem {
                headline: format!("job {}: {}", status.job, it.headline),
                ..it
            };
            problems.extend(text.problems.into_iter().map(named));
            footer.push(text.title);
            footer.extend(text.footer.iter().map(|line| format!("    {line}")));
        }
        problems.sort_by_key(|it| !it.is_severe);
        let gravest = [Health::Blocked, Health::Recovering, Health::Degraded, Health::Starting];
        let stopped = self.troubles.iter().filter(|it| it.1.kind() == io::ErrorKind::TimedOut);
        let healths = statuses.iter().map(|it| it.health).chain(stopped.map(|_| Health::Blocked));
        let those = |health: Health| healths.clone().filter(|&it| it == health).count();
        let health = gravest.into_iter().find(|&it| those(it) > 0).unwrap_or(Health::Healthy);
        let jobs = count(self.jobs.len() + self.troubles.len(), "job");
        let title = format!("{jobs} on this machine, {} {health}", those(health));
        Text { health, title, problems, footer }
    }

    /// Every job's status, and why any other could not be asked.
    pub fn to_json(&self) -> String {
        let troubles = Vec::from_iter(self.troubles.iter().map(|it| it.1.to_string()));
        format!("{:#}", json!({"jobs": Status::of_all(&self.surveys), "unasked": troubles}))
    }
}
