//! Hands a whole host's place to a spare, by way of a rank there and its `graywire.run`.

use std::io::{Error, ErrorKind, Result};

use graywire::control::Question;

use crate::Jobs;
use crate::survey::ERRAND;

/// Drains the `host`, or gives `None` if no rank of these jobs is on one of that name.
pub fn order(jobs: &Jobs, host: &str) -> Option<Result<String>> {
    let is_it = |name: &str| name == host || name.split('.').next() == Some(host);
    let each = jobs.jobs.iter().zip(&jobs.surveys).flat_map(|((_, job), survey)| {
        let servers = survey.hosts.iter().filter(|it| is_it(it.1));
        servers.map(move |(&server, _)| (job, survey.speaker_for(job, server)))
    });
    let refuse = |why: &str| Error::new(ErrorKind::InvalidInput, format!("{host} {why}"));
    let (job, speaker) = match Vec::from_iter(each)[..] {
        [] => return None,
        [(job, Some(speaker))] => (job, speaker),
        [_] => return Some(Err(Error::other(format!("no rank on {host} answers")))),
        _ => return Some(Err(refuse("is several servers; send SIGUSR1 to the launcher of one"))),
    };
    let replies =
        job.ask::<std::result::Result<(), String>>(&[speaker], Question::HandOver, ERRAND);
    Some(replies.and_then(|it| match it.into_values().next().map(|it| it.answer) {
        Some(Ok(())) => Ok(format!(
            "{host}'s launcher has been told. It exits once a spare has its place, and its log says when"
        )),
        Some(Err(why)) => Err(refuse(&why)),
        None => Err(Error::other(format!("{host} did not answer, and may not have been told"))),
    }))
}
