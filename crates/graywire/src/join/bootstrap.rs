//! The key and the store of a job that was given none.
//!
//! The ranks on the master's machine share a [directory](super::runtime_dir) that is private to the user. The first of a
//! new job leaves the key there and starts the [store daemon](super::store_daemon). Any of them
//! starts another if that one dies, so no rank is special.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use graywire_store::{Access, Client, Credentials};
use graywire_wire::{Key, Rank};
use parking_lot::Mutex;

use super::host::{digest, network_namespace};
use super::lease::Lease;
use super::{Countdown, Process};
use crate::error::During;
use crate::net::interface::resolve;
use crate::tuning::LINGER;
use crate::{Error, Settings};

/// A job's key and store, however they came about.
pub struct Bootstrap {
    pub key: Key,
    pub store: String,
    /// Whether ranks on other machines rely on a store on the master.
    is_spread: bool,
    lease: Option<Lease>,
    /// The start's [identity](Settings::identity).
    pub launch: String,
}

/// How many times this process has joined a job of each name, as each rank, with no key. To join
/// again is to start a new job, even while the last one's other ranks are still leaving.
static JOINS: Mutex<BTreeMap<(String, Rank), u32>> = Mutex::new(BTreeMap::new());

/// What the ranks on the master's machine call their store. One that has a fixed port serves every
/// launch of its key, since ranks of the last may linger.
fn job_name(settings: &Settings, launch: &str, is_spread: bool) -> u64 {
    let (port, launch) = (settings.master_port, Some(launch).filter(|_| !is_spread));
    let name = format!("{launch:?} {port} {}", network_namespace());
    if let Some(key) = settings.key {
        return key.tag("home", &[name.as_bytes()]);
    }
    let mut joins = JOINS.lock();
    let count = joins.entry((name.clone(), settings.rank)).or_default();
    *count += 1;
    digest(format!("{name} {count}").as_bytes())
}

impl Bootstrap {
    pub fn find(settings: &Settings, countdown: Countdown) -> Result<Self, Error> {
        let launch = settings.identity()?;
        if let (Some(key), Some(store)) = (settings.key, settings.store.clone()) {
            return Ok(Self { key, store, is_spread: false, lease: None, launch });
        }
        let master = settings.master.clone();
        let mut address =
            countdown.within(move || resolve((master, 0))).during("looking up the master")??;
        let is_spread = !address.ip().is_loopback();
        if is_spread {
            let key = settings.key.ok_or_else(|| {
                Error::Settings("a job that spans machines needs a secret in GRAYWIRE_KEY".into())
            })?;
            let is_master = TcpListener::bind(address).is_ok();
            address.set_port(settings.master_port.wrapping_add(1));
            if !is_master {
                return Ok(Self {
                    key,
                    store: address.to_string(),
                    is_spread,
                    lease: None,
                    launch,
                });
            }
        }
        let name = job_name(settings, &launch, is_spread);
        let lease = Lease::take(settings, name, address, is_spread, countdown)
            .during("setting up the embedded store")?;
        let store = settings.store.clone().unwrap_or_else(|| lease.address.to_string());
        Ok(Self { key: lease.key, store, is_spread, lease: Some(lease), launch })
    }

    pub fn access(&self, settings: &Settings) -> Access {
        let credentials = settings.etcd.clone().unwrap_or_else(Credentials::from_env);
        let (attempt, clients) = (Some(self.launch.clone()), settings.size as usize);
        Access { key: self.key, attempt, credentials, is_visitor: false, clients }
    }

    /// Adds to a failure to reach the store what it takes to reach this one.
    pub fn explain(&self, error: Error) -> Error {
        match error {
            Error::Start(what) if self.is_spread && self.lease.is_none() => Error::Start(format!(
                "{what}; the ranks on MASTER_ADDR serve the store, so either rank 0 has not started, \
                 or TCP to {} is blocked",
                self.store
            )),
            error => error,
        }
    }

    /// Leaves as a process that has held a rank, and may be replaced.
    pub fn close(&mut self, store: &Client, process: Process, size: u32, countdown: Countdown) {
        store.retire();
        if self.is_spread {
            let _ = store.claim(&format!("closed/{}", process.entry()), &[], linger(countdown));
        }
        self.leave(store, process.rank, size, countdown);
    }

    /// Leaves on purpose. The last rank to do so removes the job's files.
    pub fn leave(&mut self, store: &Client, rank: Rank, size: u32, countdown: Countdown) {
        if self.is_spread {
            let _ = store.claim(&format!("left/{rank}"), &[], linger(countdown));
        }
        let Some(lease) = &self.lease else { return };
        if self.is_spread {
            if !lease.is_last(linger(countdown))
                || store.wait_all("left/", size as usize, linger(countdown)).is_err()
            {
                return;
            }
            // Every rank has left at some time, but may have been replaced since.
            if wait_for_latest_processes(store, linger(countdown)).is_none() {
                return;
            }
        }
        lease.remove_if_last(linger(countdown));
    }
}

fn linger(countdown: Countdown) -> Duration {
    LINGER.min(countdown.rest())
}

/// Waits until the latest process of every rank has closed, or gives up after `patience`.
fn wait_for_latest_processes(store: &Client, patience: Duration) -> Option<()> {
    let (deadline, mut count) = (Instant::now() + patience, 0);
    let names = |prefix, count| -> Option<BTreeSet<String>> {
        let rest = deadline.checked_duration_since(Instant::now())?;
        Some(store.wait_all(prefix, count, rest).ok()?.into_iter().map(|(name, _)| name).collect())
    };
    loop {
        // In this order, so that a replacement that joins during the wait is seen.
        let (closed, members) = (names("closed/", count)?, names("member/", 0)?);
        let processes: BTreeSet<_> =
            members.iter().filter_map(|it| Process::of_entry(it)).collect();
        let latest: BTreeMap<_, _> = processes.into_iter().map(|it| (it.rank, it)).collect();
        let is_open = |it: &&Process| !closed.contains(&format!("closed/{}", it.entry()));
        match latest.values().filter(is_open).count() {
            0 => return Some(()),
            open => count = closed.len() + open,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::runtime_dir::Gate;
    use super::*;
    use crate::fresh_key;

    /// With the gate held, the other rank would leave only after this one had given up on it.
    #[test]
    fn other_jobs_can_start_while_the_last_rank_here_waits_for_those_elsewhere() {
        let (key, countdown) = (fresh_key().unwrap(), Countdown::endless());
        let (settings, name) =
            (Settings { key: Some(key), ..Settings::new(0, 2) }, key.tag("", &[]));
        let lease =
            Lease::take(&settings, name, ([127, 0, 0, 1], 0).into(), true, countdown).unwrap();
        let (store, launch) = (lease.address.to_string(), String::new());
        let mut here = Bootstrap { key, store, is_spread: true, lease: Some(lease), launch };
        let runtime_dir = Gate::enter(name, true, Duration::MAX).unwrap().runtime_dir().clone();
        let [ours, theirs] =
            [(); 2].map(|()| Client::connect(&here.store, here.key, Box::new(drop)).unwrap());
        let patience = std::time::Duration::from_secs(60);
        std::thread::scope(|scope| {
            scope.spawn(|| here.leave(&ours, 0, 2, Countdown::endless()));
            theirs.wait("left/0", patience).unwrap();
            std::thread::sleep(LINGER / 20);
            let _gate = runtime_dir.gate(patience).unwrap();
            theirs.claim("left/1", &[], patience).unwrap();
        });
        assert!(runtime_dir.open("key").is_err(), "the job's files are still there");
    }
}
