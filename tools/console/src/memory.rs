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

#[test]
fn the_count_of_failures_outlasts_its_witnesses() {
    let key = graywire::fresh_key().unwrap();
    let socket = graywire::control::ControlSocket::bind([127, 0, 0, 1].into(), "").unwrap();
    let name = format!("{:x}", key.tag("name", &[]));
    let _mute = socket.open(Some(&name), Some(0), key, String::new(), |_| None).unwrap();
    let find = |_| Job::found(Some(&name)).ok().filter(|it| it.1.is_ok());
    let (found, mut memory) = (|| Vec::from_iter((0..100).find_map(find)), Memory::default());
    memory.survey(found());
    memory.jobs.values_mut().for_each(|it| it.1 = 3);
    assert_eq!(crate::Status::of(&memory.survey(found()).surveys[0]).failures, 3);
}
