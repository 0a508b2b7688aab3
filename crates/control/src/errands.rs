//! What a rank asks the other ranks of its machine, for an operator who may be elsewhere and who
//! has not the keys of their jobs.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use graywire_os::tuning::SHORT_PATIENCE;
use graywire_wire::Key;

use crate::discovery::{enter, group};
use crate::listener::ControlListener;
use crate::nameplate::{self, Nameplate};
use crate::{Job, Kept, LinkUse, NCCL_JOB, OtherJob, Question, Reach, Vitals, device};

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
        Question::Siblings => {
            postcard::to_allocvec(&ask::<Vitals>(key, siblings.iter(), Question::Vitals)).ok()
        }
        _ => postcard::to_allocvec(&other_jobs(siblings, others)?).ok(),
    }
}

/// The asker's own job is among them if it has two interfaces of one cable, or the routing table
/// sends one link's payload by another.
fn other_jobs(
    siblings: Vec<ControlListener>,
    others: Vec<ControlListener>,
) -> Option<Vec<OtherJob>> {
    let [own, foreign] = Nameplate::here().ok()?;
    // Anyone can make a nameplate, so only the kernel can bear out that two interfaces are one cable.
    let known = std::cell::LazyCell::new(graywire_os::cables::all);
    let is_true = |it: &&Nameplate| {
        it.interface == it.cable.name
            || (*known).get(&it.interface).is_some_and(|cable| cable.name == it.cable.name)
    };
    let plates = own.iter().chain(foreign.iter().filter(is_true));
    let cables = BTreeSet::from_iter(plates.map(|it| (&it.interface[..], &it.cable.name[..])));
    // The same use, under the name of each other interface of its cable.
    let aliases = |link: &LinkUse| {
        let own = device(&link.interface);
        let is_its = |cable| cable == own || cables.contains(&(own, cable));
        let alias = |&(interface, _): &(&str, _)| LinkUse {
            interface: interface.into(),
            through: Some(link.interface.clone()),
            ..link.clone()
        };
        Vec::from_iter(cables.iter().filter(|it| it.0 != own && is_its(it.1)).map(alias))
    };
    let with_aliases = |mut job: OtherJob| {
        job.links.iter_mut().for_each(|it| it.extend(Vec::from_iter(it.iter().flat_map(aliases))));
        job
    };
    let as_aliases = || {
        let job = other_job(&siblings)?;
        let elsewhere =
            |it: &LinkUse| aliases(it).into_iter().chain(it.through.is_some().then(|| it.clone()));
        let links = job.links.map(|it| Vec::from_iter(it.iter().flat_map(elsewhere)));
        let is_misrouted = links.as_ref().is_some_and(|it| !it.is_empty());
        (is_misrouted || cables.iter().any(|it| it.0 != it.1)).then_some(OtherJob { links, ..job })
    };
    let groups = group(others);
    let mut tasks: Vec<Box<dyn FnOnce() -> Vec<OtherJob> + Send>> = vec![
        Box::new(|| as_aliases().into_iter().collect()),
        Box::new(|| nameplate::other_users(&foreign).into_iter().map(with_aliases).collect()),
        Box::new(|| nameplate::other_namespaces().into_iter().map(with_aliases).collect()),
    ];
    for ranks in groups.values() {
        tasks.push(Box::new(|| other_job(ranks).into_iter().map(with_aliases).collect()));
    }
    std::thread::scope(|scope| {
        let start = |task| std::thread::Builder::new().spawn_scoped(scope, task);
        let threads = Vec::from_iter(tasks.into_iter().map(start));
        let jobs: Option<Vec<_>> = threads.into_iter().map(|it| it.ok()?.join().ok()).collect();
        jobs.map(|it| it.concat())
    })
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
        reach: Reach::Own,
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
