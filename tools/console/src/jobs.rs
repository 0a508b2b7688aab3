//! The jobs of one machine, surveyed at one time.

use std::io;

use graywire::control::Job;
use serde_json::json;

use crate::status::Problem;
use crate::words::count;
use crate::{Health, Status, Survey, Text};

/// What some jobs said, of which at least one answered.
#[derive(Debug)]
pub struct Jobs {
    pub(crate) jobs: Vec<Job>,
    pub(crate) surveys: Vec<Survey>,
    /// Why each of the others could not be asked.
    pub(crate) troubles: Vec<io::Error>,
}

impl Jobs {
    /// Surveys those that were `found`. One that is stopped, or of another build, hides no other.
    pub fn survey(found: Vec<io::Result<Job>>) -> io::Result<Self> {
        let take = |job: io::Result<Job>| job.and_then(|job| Ok((Survey::take(&job)?, job)));
        let results: Vec<_> = std::thread::scope(|scope| {
            let threads = Vec::from_iter(found.into_iter().map(|it| scope.spawn(move || take(it))));
            threads.into_iter().map(|it| it.join().map_err(|_| io::ErrorKind::Other)?).collect()
        });
        let mut all = Self { jobs: Vec::new(), surveys: Vec::new(), troubles: Vec::new() };
        for result in results {
            match result {
                Ok((mut survey, job)) => {
                    // `GRAYWIRE_JOB` gives its name to every job that a process takes part in.
                    if let namesakes @ 1.. =
                        all.jobs.iter().filter(|it| it.name == job.name).count()
                    {
                        survey.name = format!("{}#{}", job.name, namesakes + 1);
                    }
                    all.surveys.push(survey);
                    all.jobs.push(job);
                }
                Err(error) => all.troubles.push(error),
            }
        }
        match all.jobs.is_empty() {
            true => Err(all.troubles.pop().unwrap_or(io::ErrorKind::NotFound.into())),
            false => Ok(all),
        }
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
        let unasked = |error: &io::Error| Problem {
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
        let those = |health: Health| statuses.iter().filter(|it| it.health == health).count();
        let health = gravest.into_iter().find(|&it| those(it) > 0).unwrap_or(Health::Healthy);
        let jobs = count(self.jobs.len() + self.troubles.len(), "job");
        let title = format!("{jobs} on this machine, {} {health}", those(health));
        Text { health, title, problems, footer }
    }

    /// Every job's status, and why any other could not be asked.
    pub fn to_json(&self) -> String {
        let troubles = Vec::from_iter(self.troubles.iter().map(io::Error::to_string));
        format!("{:#}", json!({"jobs": Status::of_all(&self.surveys), "unasked": troubles}))
    }
}
