//! What a rank asks the other ranks of its machine, for an operator who may be elsewhere and who
//! has not the keys of their jobs.

use std::net::SocketAddr;

use graywire_os::tuning::SHORT_PATIENCE;
use graywire_wire::Key;

use crate::discovery::{enter, group};
use crate::listener::ControlListener;
use crate::{Job, Kept, LinkUse, NCCL_JOB, OtherJob, Question};

/// The answer to a `question` that is an errand, from the rank that is listed as `own`.
pub fn run(own: &ControlListener, key: Key, question: Question) -> Option<Vec<u8>> {
    let ranks = ControlListener::all().ok()?.into_iter().filter(|it| it.rank.is_some());
    let (siblings, others): (Vec<_>, Vec<_>) = ranks.partition(|it| it.job_id() == own.job_id());
    match question {
        Question::KeepThrough { link, owner } => {
            let owners = siblings.iter().filter(|it| it.rank == Some(owner));
            let kept = ask::<Kept>(key, owners, Question::Keep { link }).pop()?;
            postcard::to_allocvec(&kept).ok()
        }
        _ => std::thread::scope(|scope| {
            let start = |ranks: Vec<_>| {
                std::thread::Builder::new().spawn_scoped(scope, move || other_job(&ranks))
            };
            let threads = Vec::from_iter(group(others).into_values().map(start));
            let jobs: Option<Vec<_>> = threads.into_iter().map(|it| it.ok()?.join().ok()).collect();
            postcard::to_allocvec(&Vec::from_iter(jobs?.into_iter().flatten())).ok()
        }),
    }
}

/// `None` for a job on loopback, which uses no link. NCCL's plugin only answers there.
fn other_job(ranks: &[ControlListener]) -> Option<OtherJob> {
    let first = ranks.iter().find(|it| !it.address.ip().is_loopback() || it.job == NCCL_JOB)?;
    let answers =
        enter(ranks).map(|it| ask::<Vec<LinkUse>>(it.0.key, ranks.iter(), Question::Uses));
    let links = answers.filter(|it| !it.is_empty()).map(|it| it.concat());
    // One that has ended meanwhile needs nothing.
    let is_there =
        || ControlListener::all().is_ok_and(|all| all.iter().any(|it| ranks.contains(it)));
    (links.is_some() || is_there()).then(|| OtherJob {
        name: first.job.clone(),
        pid: first.pid,
        links,
    })
}

fn ask<'a, T: serde::de::DeserializeOwned>(
    key: Key,
    ranks: impl Iterator<Item = &'a ControlListener>,
    question: Question,
) -> Vec<T> {
    let mut job = Job::new(String::new(), key);
    let whom: Vec<SocketAddr> = ranks.map(|it| job.add_local(it)).collect();
    let replies = job.ask(&whom, question, SHORT_PATIENCE).unwrap_or_default();
    replies.into_values().map(|it| it.answer).collect()
}
