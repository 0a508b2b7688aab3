//! The key and the store of a job that was given none.
//!
//! The ranks on the master's machine share a [directory](super::runtime_dir) that is private to the user. The first of a
//! new job leaves the key there and starts the [store daemon](super::store_daemon). Any of them
//! starts another if that one dies, so no rank is special.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

use graywire_store::{Access, Client, Credentials};
use graywire_wire::{Key, Rank};

use super::identity::job_name;
use super::lease::Lease;
use super::{Countdown, Process, attempts};
use crate::error::During;
use crate::net::interface::resolve;
use crate::tuning::{LINGER, PATIENCE, POLL_INTERVAL};
use crate::{Error, Settings};

/// A job's key and store, however they came about.
pub struct Bootstrap {
    pub key: Key,
    pub store: String,
    /// Whether ranks on other machines rely on a store on the master.
    is_spread: bool,
    lease: Option<Lease>,
    /// The job's, as far as it is known: one that stands for the [latest](attempts::LATEST) or the next has yet to be looked up.
    pub attempt: Option<String>,
}

impl Bootstrap {
    pub fn find(settings: &Settings, countdown: Countdown) -> Result<Self, Error> {
        let attempt = settings
            .attempt
            .clone()
            .filter(|it| ![attempts::LATEST, attempts::NEXT].contains(&&it[..]));
        Ok(Self { attempt, ..Self::locate(settings, countdown)? })
    }

    fn locate(settings: &Settings, countdown: Countdown) -> Result<Self, Error> {
        if let (Some(key), Some(store)) = (settings.key, settings.store.clone()) {
            return Ok(Self { key, store, is_spread: false, lease: None, attempt: None });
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
                    attempt: None,
                });
            }
        }
        let (name, began) = (job_name(settings), Instant::now());
        loop {
            match Self::take_lease(settings, name, address, is_spread, countdown) {
                // The process that is in the way may be on its way out.
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                    if began.elapsed() > PATIENCE || countdown.rest().is_zero() {
                        return Err(Error::Settings(error.to_string()));
                    }
                    std::thread::sleep(POLL_INTERVAL);
                }
                result => return result.during("setting up the embedded store"),
            }
        }
    }

    fn take_lease(
        settings: &Settings,
        name: u64,
        address: SocketAddr,
        is_spread: bool,
        countdown: Countdown,
    ) -> io::Result<Self> {
        let lease = Lease::take(settings, name, address, is_spread, countdown)?;
        let store = settings.store.clone().unwrap_or_else(|| lease.address.to_string());
        Ok(Self { key: lease.key, store, is_spread, lease: Some(lease), attempt: None })
    }

    pub fn access(&self, settings: &Settings) -> Access {
        let credentials = settings.etcd.clone().unwrap_or_else(Credentials::from_env);
        let (attempt, clients) = (self.attempt.clone(), settings.size as usize);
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
        let settings = Settings { key: Some(fresh_key().unwrap()), ..Settings::new(0, 2) };
        let mut here = Bootstrap::take_lease(
            &settings,
            job_name(&settings),
            ([127, 0, 0, 1], 0).into(),
            true,
            Countdown::start(settings.join_timeout),
        )
        .unwrap();
        let runtime_dir =
            Gate::enter(job_name(&settings), true, PATIENCE).unwrap().runtime_dir().clone();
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
