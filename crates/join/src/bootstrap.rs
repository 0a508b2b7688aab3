//! The key and the store of a job that was given none.
//!
//! The ranks on the master's machine each take a [lease](super::lease) on the store. The first starts the
//! [store daemon](super::store_daemon), and any of them starts another if that one dies, so no rank is special.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use graywire_os::Process;
use graywire_os::error::During;
use graywire_os::host::digest;
use graywire_os::tuning::LINGER;
use graywire_os::{Error, ports};
use graywire_settings::{ATTEMPT, PROGRAM, Settings, without_word};
use graywire_store::{Access, Client, Credentials, Error as StoreError, Server};
use graywire_wire::{Key, Rank};

use crate::lease::{Lease, Terms};
use crate::site::Site;
use crate::store_daemon::DaemonArgs;
use crate::{Countdown, Turn, launches, parts};

const NO_KEY: &str = "a job that spans machines needs a secret in GRAYWIRE_KEY; give every rank the \
    same, as by `export GRAYWIRE_KEY=$(openssl rand -hex 16)`";
const SETTING_UP: &str = "setting up the embedded store";

/// A job's key and store, however they came about.
pub struct Bootstrap {
    pub key: Key,
    pub store: String,
    /// Where the store is instead, if another program has its port.
    spare_store: Option<String>,
    /// The port that the store would have liked, if it is on this machine and has another.
    missed_port: Option<u16>,
    /// Whether ranks on other machines rely on a store on the master.
    is_spread: bool,
    lease: Option<Lease>,
    /// The start's [identity](Settings::identity).
    pub launch: String,
}

/// The store of a job that spans machines, started on a free port before the other ranks are told of it.
/// Keep it until this process has joined the job.
pub struct Reservation {
    /// The job's `master` and `store_port`.
    pub address: SocketAddr,
    _lease: Lease,
}

/// Which store the ranks on the master's machine share. One that spans machines serves every launch
/// of its key and address, since ranks of the last may linger at its port.
fn terms(settings: &Settings, launch: &str, site: &Site) -> Terms {
    let Settings { size, master_port, .. } = *settings;
    let launch = without_word(&without_word(&parts::whole(launch), PROGRAM), ATTEMPT);
    let is_spread = site.is_spread();
    let name = if is_spread { site.address(site.port) } else { format!("{launch} {master_port}") };
    let name = match settings.key {
        Some(key) => key.tag("home", &[name.as_bytes()]),
        None => digest(name.as_bytes()),
    };
    let daemon = DaemonArgs { is_spread, rails: site.rails.clone(), size, is_back: false };
    Terms { port: site.port, name, daemon }
}

/// A launcher that has all its ranks here keeps its job on the loopback, whatever `MASTER_ADDR`
/// says. This has a replacement, which has no launcher to tell it so, go there too.
pub fn follow_to_loopback(settings: &mut Settings) {
    let local = Settings { master: Ipv4Addr::LOCALHOST.to_string(), ..settings.clone() };
    if settings.master != local.master
        && let (Ok(launch), Ok(site)) = (local.identity(), Site::of(&local))
        && settings.origin.is_none()
        && terms(&local, &launch, &site).are_met()
    {
        *settings = local;
    }
}

fn find_site(settings: &Settings, countdown: Countdown) -> Result<Site, Error> {
    let settings = settings.clone();
    countdown.within(move || Site::of(&settings)).during("looking up the master")?
}

impl Reservation {
    /// Call it on the master, with the job's key. The port is the settings' `store_port`, or else one of their `ports`.
    pub fn new(settings: &Settings) -> Result<Self, Error> {
        let countdown = Countdown::start(settings.join_timeout);
        let site = find_site(settings, countdown)?;
        if !site.is_spread() {
            return Err(Error::Settings(
                "this machine's name leads to its loopback, and the job spans machines: set \
                 MASTER_ADDR to its address, or name its NIC in GRAYWIRE_INTERFACES"
                    .into(),
            ));
        }
        let listener = match settings.store_port {
            Some(_) => site.listen(settings.key, countdown),
            None => ports::bind_one(site.bound, settings.ports.as_ref(), Server::listen),
        };
        let listener = listener.during(SETTING_UP)?;
        let port = listener.local_addr().during(SETTING_UP)?.port();
        let site = Site { port, ..site };
        let terms = terms(settings, "", &site);
        let lease = Lease::take(settings, terms, || Ok(listener), countdown);
        Ok(Self { address: (site.host, port).into(), _lease: lease.during(SETTING_UP)? })
    }
}

impl Bootstrap {
    pub fn find(settings: &Settings, countdown: Countdown) -> Result<Self, Error> {
        Self::find_after(Turn::default(), settings, countdown)
    }

    /// The same, for a process that may have been in other jobs of the launch.
    pub fn find_after(
        turn: Turn,
        settings: &Settings,
        countdown: Countdown,
    ) -> Result<Self, Error> {
        // The emulated fabric's switches know one job's processes.
        let part = if settings.fabric.is_some() { 0 } else { turn.part };
        let launch = parts::at_least(&settings.identity()?, part);
        if let (Some(key), Some(store)) = (settings.key, settings.store.clone()) {
            return Ok(Self {
                key,
                store,
                spare_store: None,
                missed_port: None,
                is_spread: false,
                lease: None,
                launch,
            });
        }
        let site = find_site(settings, countdown)?;
        let is_spread = site.is_spread();
        if is_spread && settings.key.is_none() {
            return Err(Error::Settings(NO_KEY.into()));
        }
        let listen = || site.listen(settings.key, countdown);
        let lease = (!is_spread || site.is_here())
            .then(|| Lease::take(settings, terms(settings, &launch, &site), listen, countdown))
            .filter(|it| !it.as_ref().is_err_and(|it| it.kind() == ErrorKind::AlreadyExists))
            .transpose()
            .during(SETTING_UP)?;
        let key = lease.as_ref().map(|it| it.key).or(settings.key);
        let key = key.ok_or_else(|| Error::Settings(NO_KEY.into()))?;
        let port = lease.as_ref().map_or(site.port, |it| it.address.port());
        // A master that comes back may have another address, as a pod does.
        let is_named = settings.master.parse::<IpAddr>().is_err() && !site.is_here();
        let address = |port| {
            if is_named { format!("{}:{port}", settings.master) } else { site.address(port) }
        };
        let store = settings.store.clone().unwrap_or_else(|| address(port));
        let spare_store = site.spare_port.filter(|_| lease.is_none()).map(address);
        let missed_port = Some(site.port).filter(|&it| is_spread && it != port);
        Ok(Self { key, store, spare_store, missed_port, is_spread, lease, launch })
    }

    /// Lets the ranks on other machines know the `store`, if it is at its spare port.
    pub fn sign(&self, store: &Client, countdown: Countdown) -> Result<(), StoreError> {
        self.missed_port.map_or(Ok(()), |it| store.stand_in_for(it, countdown.rest()))
    }

    pub fn access(&self, settings: &Settings) -> Access {
        let credentials = settings.etcd.clone().unwrap_or_else(Credentials::from_env);
        let (attempt, clients) = (Some(self.launch.clone()), settings.size as usize);
        let spare_address = self.spare_store.clone();
        Access { attempt, spare_address, credentials, clients, ..Access::new(self.key) }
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
            let _ = store.claim(
                &format!("closed/{}", crate::entry_of(process)),
                &[],
                linger(countdown),
            );
        }
        self.leave(store, process.rank, size, countdown);
    }

    /// Leaves on purpose. The last rank to do so ends the store.
    pub fn leave(&mut self, store: &Client, rank: Rank, size: u32, countdown: Countdown) {
        if !self.is_spread {
            return;
        }
        let _ = store.claim(&format!("left/{rank}"), &[], linger(countdown));
        if let Some(lease) = &self.lease
            && lease.is_last(linger(countdown))
            && store.wait_all("left/", size as usize, linger(countdown)).is_ok()
            // Every rank has left at some time, but may have been replaced since.
            && wait_for_latest_processes(store, linger(countdown)).is_some()
            // Another launch may have ranks elsewhere. The store then ends when it has no clients.
            && launches::listed(store, linger(countdown)).is_ok_and(|all| all.iter().all(|it| parts::whole(it) == parts::whole(&self.launch)))
        {
            lease.end(linger(countdown));
        }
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
        let processes: BTreeSet<_> = members.iter().filter_map(|it| crate::claimant(it)).collect();
        let latest: BTreeMap<_, _> = processes.into_iter().map(|it| (it.rank, it)).collect();
        let is_open =
            |it: &&Process| !closed.contains(&format!("closed/{}", crate::entry_of(**it)));
        match latest.values().filter(is_open).count() {
            0 => return Some(()),
            open => count = closed.len() + open,
        }
    }
}
