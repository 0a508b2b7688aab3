//! Which of this machine's listeners an operator means, and what they and the store say of their job.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{Error, ErrorKind};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use graywire_join::launches;
use graywire_os::tuning::SHORT_PATIENCE;
use graywire_store::{Access, Client};

use crate::listener::{self, ControlListener, JobId, launch_mark, listed_name};

/// Any one welcome will do, but some of a machine's processes may be stopped.
pub const MAX_KNOCKS: usize = 64;

/// Which of a machine's jobs are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The latest launch of each key, among those of [`Here`](Self::Here).
    Latest,
    /// Those that run in the current directory, or all if none does.
    Here,
    /// All.
    Everywhere,
}

/// Each launch at each store is a job. A monitor of switches has no launch, and belongs to all of its key.
pub fn group(listeners: Vec<ControlListener>) -> BTreeMap<JobId, Vec<ControlListener>> {
    let (ranks, monitors): (Vec<_>, Vec<_>) =
        listeners.into_iter().partition(|it| it.rank.is_some());
    let mut jobs: BTreeMap<_, Vec<ControlListener>> = BTreeMap::new();
    for rank in ranks {
        jobs.entry(rank.job_id()).or_default().push(rank);
    }
    for monitor in monitors {
        let is_its = |id: &JobId| (&id.name, id.mark) == (&monitor.job, monitor.mark);
        if !jobs.keys().any(is_its) {
            jobs.insert(monitor.job_id(), Vec::new());
        }
        jobs.iter_mut().filter(|it| is_its(it.0)).for_each(|it| it.1.push(monitor.clone()));
    }
    jobs
}

/// A job's ranks may spell its store's address differently. So of the `jobs` that differ in nothing
/// else, this makes one of those that have a rank in common. `ranks` finds where a job's listen.
pub fn unite(
    jobs: BTreeMap<JobId, Vec<ControlListener>>,
    ranks: impl Fn(&JobId, &[ControlListener]) -> BTreeSet<SocketAddr> + Sync,
) -> BTreeMap<JobId, Vec<ControlListener>> {
    let (jobs, mut united) = (Vec::from_iter(jobs), BTreeMap::<_, Vec<_>>::new());
    for alike in jobs.chunk_by(|(one, _), (other, _)| one.launch_id() == other.launch_id()) {
        let found = match alike {
            [_] => vec![Ok(BTreeSet::new())],
            _ => at_once(alike, |(id, listeners)| Ok(ranks(id, listeners))),
        };
        let found = Vec::from_iter(found.into_iter().map(Result::unwrap_or_default));
        let mut leaders = Vec::new();
        for (index, own) in found.iter().enumerate() {
            let earlier = found[..index].iter().position(|it| !it.is_disjoint(own));
            leaders.push(earlier.map_or(index, |it| leaders[it]));
            let leader = united.entry(alike[leaders[index]].0.clone()).or_default();
            leader.extend(alike[index].1.iter().cloned());
        }
    }
    united
}

/// The jobs that are `wanted`, of which there is at least one, each with its listeners. Unless it is to
/// look `everywhere`, those that run in the current directory are preferred.
pub fn choose(
    mut jobs: BTreeMap<JobId, Vec<ControlListener>>,
    wanted: Option<&str>,
    everywhere: bool,
) -> Result<Vec<(JobId, Vec<ControlListener>)>, Error> {
    if let Some(wanted) = wanted {
        jobs.retain(|id, listeners| {
            id.name == listed_name(wanted)
                || listeners.iter().any(|it| it.pid.to_string() == wanted)
        });
    }
    let is_here =
        |listeners: &[ControlListener]| graywire_os::local::is_in_this_directory(listeners[0].pid);
    if !everywhere && jobs.values().any(|listeners| is_here(listeners)) {
        jobs.retain(|_, listeners| is_here(listeners));
    }
    let missing =
        "found no such job of yours on this machine; for one elsewhere, give --store and its key";
    let jobs = Vec::from_iter(jobs);
    Some(jobs).filter(|it| !it.is_empty()).ok_or(Error::new(ErrorKind::NotFound, missing))
}

/// The first welcome from any of the listeners.
pub fn enter(listeners: &[ControlListener]) -> Option<(Access, String)> {
    let spread = listeners.iter().step_by(listeners.len().div_ceil(MAX_KNOCKS).max(1));
    let streams: Vec<_> = spread.filter_map(|listener| listener.connect().ok()).collect();
    let until = Instant::now() + SHORT_PATIENCE;
    let welcome = |stream| listener::welcome(stream, Duration::from_millis(1));
    let turns = streams.iter().cycle().take_while(|_| Instant::now() < until);
    turns.filter_map(welcome).next()
}

/// Leaves out the launches that are known not to be their key's latest.
pub fn latest(jobs: &[(JobId, Vec<ControlListener>)]) -> Vec<(JobId, Vec<ControlListener>)> {
    let keys =
        jobs.chunk_by(|(one, _), (other, _)| (&one.name, one.mark) == (&other.name, other.mark));
    keys.flat_map(|it| only(it.to_vec()).map_or(it.to_vec(), |only| vec![only])).collect()
}

/// The one of these `jobs` that is meant. Ranks of an earlier launch may linger, so of one key's
/// launches that is the latest. Nothing says which of two stores' launches that is.
pub fn only(
    mut jobs: Vec<(JobId, Vec<ControlListener>)>,
) -> Result<(JobId, Vec<ControlListener>), Error> {
    if jobs.len() == 1 {
        return Ok(jobs.remove(0));
    }
    let refusal = |problem: String| Error::new(ErrorKind::InvalidInput, problem);
    if BTreeSet::from_iter(jobs.iter().map(|(id, _)| (&id.name, id.mark))).len() != 1 {
        let each = jobs.iter().map(|(id, all)| format!("{} (process {})", id.name, all[0].pid));
        let listed = Vec::from_iter(each).join(", ");
        return Err(refusal(format!("several jobs are running; pick one with --job: {listed}")));
    }
    let mut stores = BTreeMap::<_, Vec<_>>::new();
    jobs.iter().for_each(|it| stores.entry(it.0.store).or_default().extend(it.1.clone()));
    let latest_at = |listeners: &Vec<_>| {
        let (access, store) = enter(listeners).ok_or(ErrorKind::TimedOut)?;
        let listed = list_launches(&store, &access)?;
        let mut marks = listed.iter().rev().map(|it| Some(launch_mark(access.key, it)));
        Ok(marks.find(|&mark| jobs.iter().any(|it| it.0.launch == mark)))
    };
    let stores = Vec::from_iter(stores.into_values());
    let marks = Vec::from_iter(at_once(&stores, latest_at).into_iter().flatten().flatten());
    let meant = Vec::from_iter((0..jobs.len()).filter(|&it| marks.contains(&jobs[it].0.launch)));
    let latest = meant.first().copied().filter(|_| meant.len() == 1);
    let pids = BTreeSet::from_iter(jobs.iter().map(|it| it.1[0].pid));
    latest.map(|it| jobs.remove(it)).ok_or_else(|| {
        let problem = "several launches of the job have ranks here, and the store does not say which is the latest";
        refusal(format!("{problem}; pick a process with --job: {pids:?}"))
    })
}

pub fn list_launches(store: &str, access: &Access) -> Result<Vec<String>, Error> {
    launches::listed(&visit(store, access, None)?, SHORT_PATIENCE).map_err(unread)
}

pub fn visit(store: &str, access: &Access, launch: Option<String>) -> Result<Client, Error> {
    launches::connect(store, Access { attempt: launch, is_visitor: true, ..access.clone() })
        .map_err(unread)
}

pub fn unread(why: impl Display) -> Error {
    Error::other(format!("cannot read the job's directory: {why}"))
}

/// Does the `work` for each of the `items` on a thread of its own.
pub fn at_once<I: Sync, T: Send>(
    items: &[I],
    work: impl Fn(&I) -> Result<T, Error> + Sync,
) -> Vec<Result<T, Error>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter().map(|it| scope.spawn(|| work(it))));
        threads.into_iter().map(|it| it.join().map_err(|_| ErrorKind::Other)?).collect()
    })
}
