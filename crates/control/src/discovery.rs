//! Which of this machine's listeners an operator means, and what they and the store say of their job.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::{Error, ErrorKind};
use std::time::{Duration, Instant};

use graywire_join::launches;
use graywire_os::tuning::SHORT_PATIENCE;
use graywire_store::{Access, Client};

use crate::listener::{self, ControlListener, launch_mark, listed_name};

/// Any one welcome will do, but some of a machine's processes may be stopped.
const MAX_KNOCKS: usize = 64;

/// The jobs that are `wanted`, of which there is at least one, each with its name and listeners. Unless it is to
/// look `everywhere`, those that run in the current directory are preferred.
pub fn choose(
    listeners: Vec<ControlListener>,
    wanted: Option<&str>,
    everywhere: bool,
) -> Result<Vec<(String, Vec<ControlListener>)>, Error> {
    let mut jobs: BTreeMap<_, Vec<ControlListener>> = BTreeMap::new();
    for listener in listeners {
        jobs.entry((listener.job.clone(), listener.mark)).or_default().push(listener);
    }
    if let Some(wanted) = wanted {
        jobs.retain(|(name, _), listeners| {
            *name == listed_name(wanted) || listeners.iter().any(|it| it.pid.to_string() == wanted)
        });
    }
    let is_here =
        |listeners: &[ControlListener]| graywire_os::local::is_in_this_directory(listeners[0].pid);
    if !everywhere && jobs.values().any(|listeners| is_here(listeners)) {
        jobs.retain(|_, listeners| is_here(listeners));
    }
    let missing =
        "found no such job of yours on this machine; for one elsewhere, give --store and its key";
    let jobs = Vec::from_iter(jobs.into_iter().map(|((name, _), listeners)| (name, listeners)));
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

/// The mark of the launch that is meant, since ranks of an earlier one may linger: that of the process that is `wanted`,
/// or else the latest that has a rank here.
pub fn choose_launch(
    listeners: &[ControlListener],
    wanted: Option<&str>,
    store: &str,
    access: &Access,
) -> Result<Option<u16>, Error> {
    let is_wanted = |it: &&ControlListener| wanted == Some(&it.pid.to_string());
    if let Some(rank) = listeners.iter().filter(|it| it.rank.is_some()).find(is_wanted) {
        return Ok(rank.launch);
    }
    let pids = BTreeMap::from_iter(listeners.iter().filter_map(|it| Some((it.launch?, it.pid))));
    if pids.len() < 2 {
        return Ok(pids.into_keys().next());
    }
    let listed = list_launches(store, access).unwrap_or_default();
    let latest =
        listed.iter().map(|it| launch_mark(access.key, it)).rfind(|it| pids.contains_key(it));
    latest.map(Some).ok_or_else(|| {
        let pids = BTreeSet::from_iter(pids.values());
        let problem = "several launches of the job have ranks here, and the store does not say which is the latest";
        Error::new(ErrorKind::InvalidInput, format!("{problem}; pick a process with --job: {pids:?}"))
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
