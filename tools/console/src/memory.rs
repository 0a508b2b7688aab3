//! What an exporter remembers between scrapes. An alert's wait begins again whenever a label
//! changes, and a counter that falls is taken to have started again.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use graywire::control::{Found, Job, JobId};

use crate::Jobs;

/// The jobs that the last scrape found.
#[derive(Default)]
pub struct Memory {
    names: BTreeMap<JobId, String>,
    jobs: BTreeMap<JobId, (Job, u64)>,
}

impl Memory {
    /// Surveys the jobs that were `found`. One whose processes here have all stopped answering is
    /// asked through its other ranks.
    pub fn survey(&mut self, mut found: Vec<Found>) -> Jobs {
        self.names.retain(|id, _| found.iter().any(|it| it.0 == *id));
        self.jobs.retain(|id, _| self.names.contains_key(id));
        for (id, job) in &mut found {
            let is_silent =
                job.as_ref().is_err_and(|it: &io::Error| it.kind() == ErrorKind::TimedOut);
            if let Some((known, _)) = self.jobs.get(id).filter(|_| is_silent) {
                *job = Ok(known.clone());
            }
        }
        let mut jobs = Jobs::survey_as(found, &mut self.names);
        for ((id, job), survey) in jobs.jobs.iter().zip(&mut jobs.surveys) {
            let counts = survey.ranks.values().map(|it| it.answer.tally.failures);
            survey.least_failures =
                counts.chain(self.jobs.get(id).map(|it| it.1)).max().unwrap_or(0);
            self.jobs.insert(id.clone(), (job.clone(), survey.least_failures));
        }
        jobs
    }
}
