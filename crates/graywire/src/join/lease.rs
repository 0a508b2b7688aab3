//! A rank's share in its job's [`RuntimeDir`], and with it the duty to keep the job's store running.

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use graywire_store::Client;
use graywire_wire::Key;
use parking_lot::Mutex;

use super::Countdown;
use super::marker::Marker;
use super::membership::ROSTER;
use super::runtime_dir::{Gate, RuntimeDir, is_removed, lock_within, patiently};
use super::spawn;
use super::store_daemon::DaemonArgs;
use crate::fork::Unshared;
use crate::net::interface;
use crate::tuning::{PATIENCE, POLL_INTERVAL, SHORT_PATIENCE};
use crate::{Settings, fresh_key};

/// How long a store daemon may take to start again, on a machine that is busy and must first load Python.
const RESTART_PATIENCE: Duration = Duration::from_secs(60);

pub struct Lease {
    pub key: Key,
    /// Where the store listens.
    pub address: SocketAddr,
    /// This rank restarts the store daemon only while it has this.
    locks: Arc<Mutex<Locks>>,
}

struct Locks {
    runtime_dir: RuntimeDir,
    presence: Unshared<File>,
    lease: Unshared<File>,
    /// If it would make the directory again, and its store's port is not one that a replacement could know.
    marker: Option<Marker>,
    has_left: bool,
}

/// What it takes to make the job's directory.
struct Terms {
    settings: Settings,
    name: u64,
    is_spread: bool,
    address: SocketAddr,
}

/// Who comes to the job's directory.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Comer {
    New,
    /// A rank whose files have been removed.
    Member,
}

impl Lease {
    /// The first rank to do this on its machine chooses the key, and starts the store at `address`.
    pub fn take(
        settings: &Settings,
        name: u64,
        address: SocketAddr,
        is_spread: bool,
        countdown: Countdown,
    ) -> io::Result<Self> {
        spawn::refuse_recursion()?;
        let terms = Terms { settings: settings.clone(), name, is_spread, address };
        let (mut locks, key, address) = loop {
            match terms.take(settings.key, Comer::New, countdown) {
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock && !countdown.rest().is_zero() =>
                {
                    std::thread::sleep(POLL_INTERVAL)
                }
                taken => break taken?,
            }
        };
        if settings.store.is_none() && !is_spread {
            locks.marker = Some(Marker::new(name)?);
        }
        let locks = Arc::new(Mutex::new(locks));
        if settings.store.is_none() {
            let (terms, duty) = (Terms { address, ..terms }, Arc::downgrade(&locks));
            let thread = std::thread::Builder::new().name("graywire-heir".into());
            thread.spawn(move || terms.stand_by(key, &duty))?;
        }
        Ok(Self { key, address, locks })
    }

    /// Gives up the duty, and says whether no other rank is left on this machine.
    pub fn is_last(&self, patience: Duration) -> bool {
        let mut locks = self.locks.lock();
        locks.leave(patience).is_some_and(|_gate| locks.presence.try_lock_shared().is_ok())
    }

    /// Gives up the duty, and removes the job's files unless another rank is left on this machine.
    pub fn remove_if_last(&self, patience: Duration) {
        if let Some(gate) = self.locks.lock().leave(patience) {
            gate.remove();
        }
    }
}

impl Locks {
    /// Returns the gate if this rank is the last.
    fn leave(&mut self, patience: Duration) -> Option<Gate> {
        (self.has_left, self.marker) = (true, None);
        let gate = self.runtime_dir.gate(patience).ok().filter(|_| !is_removed(&self.presence))?;
        // A failed attempt gives up the shared lock too, so that one of several leavers succeeds.
        self.presence.try_lock().is_ok().then_some(gate)
    }
}

impl Terms {
    /// It fails with `WouldBlock` if the directory is for the job's ranks to make again.
    fn take(
        &self,
        key: Option<Key>,
        comer: Comer,
        countdown: Countdown,
    ) -> io::Result<(Locks, Key, SocketAddr)> {
        let (Self { settings, name, is_spread, .. }, mut address) = (self, self.address);
        let gate = Gate::enter(*name, *is_spread, countdown.rest())?;
        let runtime_dir = gate.runtime_dir().clone();
        let lease = Unshared::new(runtime_dir.open("lease")?);
        lock_within(countdown.rest(), || lease.try_lock_shared())?;
        let presence = Unshared::new(runtime_dir.open("key")?);
        let is_first = presence.try_lock().is_ok();
        if is_first && comer == Comer::New && Marker::exists(*name) {
            let what = "the job's files have been removed, and its ranks have not made them again; are they paused?";
            return Err(io::Error::new(io::ErrorKind::WouldBlock, what));
        }
        // A job that spans machines may live on at the others, and finds its log as it left it.
        if is_first {
            let key = key.map_or_else(fresh_key, Ok).map_err(io::Error::other)?;
            presence.write_all_at(&key.0, 0)?;
            if settings.store.is_none() {
                let args =
                    DaemonArgs { is_back: true, ..self.daemon_args(&runtime_dir, countdown)? };
                // There may be no room for another file when the store has to be started again.
                runtime_dir.open("heir")?;
                address = match args.start(countdown) {
                    // The job's last rank here had another `TMPDIR`, and its store has outlived it.
                    Err(_) if *is_spread && is_store_of(key, address, countdown) => address,
                    started => started?,
                };
            }
            presence.write_all_at(&address.port().to_le_bytes(), 16)?;
        }
        presence.try_lock_shared()?;
        let (mut key, mut port) = (Key([0; 16]), [0; 2]);
        presence.read_exact_at(&mut key.0, 0)?;
        presence.read_exact_at(&mut port, 16)?;
        address.set_port(u16::from_le_bytes(port));
        Ok((Locks { runtime_dir, presence, lease, marker: None, has_left: false }, key, address))
    }

    fn daemon_args(
        &self,
        runtime_dir: &RuntimeDir,
        countdown: Countdown,
    ) -> io::Result<DaemonArgs> {
        let settings = self.is_spread.then(|| self.settings.clone());
        let rails =
            settings.map(|it| countdown.within(move || interface::rails(&it))).transpose()?;
        let rails = rails.into_iter().flatten().map(|rail| rail.address).collect();
        let (address, size) = (self.address, self.settings.size);
        Ok(DaemonArgs { runtime_dir: runtime_dir.clone(), address, rails, size, is_back: false })
    }

    /// Starts another store daemon whenever there is none, for as long as `duty` lives. Every rank of the
    /// machine does so, since any of them may be paused. A wait for a lock cannot be called off, so
    /// the thread may outlast the rank's membership, until the store daemon ends.
    fn stand_by(&self, key: Key, duty: &Weak<Mutex<Locks>>) {
        let mut pause = POLL_INTERVAL;
        while let Some((runtime_dir, _)) = look(duty) {
            let began = Instant::now();
            if let Ok(log) = runtime_dir.find("log").map(Unshared::new) {
                let _ = patiently(|| log.lock_shared());
            }
            // A store that fails as soon as it is started is started ever less often.
            pause =
                if began.elapsed() > PATIENCE { POLL_INTERVAL } else { PATIENCE.min(2 * pause) };
            if let Err(error) = self.restart(key, duty) {
                tracing::warn!(%error, "the job's store could not be started again");
            }
            std::thread::sleep(pause);
        }
    }

    /// If the job's files have been removed, as by a cleaner of `/tmp`, it makes them again first. The ranks
    /// then give the store back its log.
    fn restart(&self, key: Key, duty: &Weak<Mutex<Locks>>) -> io::Result<()> {
        let Some((runtime_dir, is_swept)) = look(duty) else {
            return Ok(());
        };
        if !is_swept {
            // One rank at a time, unless that one is paused.
            let turn = Unshared::new(runtime_dir.open("heir")?);
            let patience = SHORT_PATIENCE
                + POLL_INTERVAL * self.settings.local_rank.unwrap_or(self.settings.rank % 64);
            let is_served = || {
                runtime_dir
                    .find("log")
                    .is_ok_and(|log| Unshared::new(log).try_lock_shared().is_err())
            };
            let _ = lock_within(patience, || if is_served() { Ok(()) } else { turn.try_lock() });
            if is_served() {
                return Ok(());
            }
            let countdown = Countdown::start(RESTART_PATIENCE);
            return self.daemon_args(&runtime_dir, countdown)?.start(countdown).map(drop);
        }
        let (fresh, found, address) =
            self.take(Some(key), Comer::Member, Countdown::start(self.settings.join_timeout))?;
        if (found, address) != (key, self.address) {
            return Err(io::Error::other("another job has taken the name of its directory"));
        }
        if let Some(locks) = duty.upgrade() {
            let mut locks = locks.lock();
            *locks = Locks { marker: locks.marker.take(), has_left: locks.has_left, ..fresh };
        }
        Ok(())
    }
}

/// Whether a store that has this key answers at `address`.
fn is_store_of(key: Key, address: SocketAddr, countdown: Countdown) -> bool {
    let client = Client::connect(&address.to_string(), key, Box::new(drop));
    client.is_ok_and(|it| it.wait_all(ROSTER, 0, PATIENCE.min(countdown.rest())).is_ok())
}

/// While the rank is on duty, its job's directory, and whether the rank's files have been removed from it.
fn look(duty: &Weak<Mutex<Locks>>) -> Option<(RuntimeDir, bool)> {
    let locks = duty.upgrade()?;
    let locks = locks.lock();
    let is_swept = is_removed(&locks.presence) || is_removed(&locks.lease);
    (!locks.has_left).then(|| (locks.runtime_dir.clone(), is_swept))
}
