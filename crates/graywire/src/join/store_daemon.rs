//! The process that serves the store of a job that was given none.
//!
//! Inside a rank the store would stop with that rank, just when the others need it to agree on what
//! happened. So a rank runs `graywire store`, which becomes a daemon. It lasts while the job has a rank on this
//! machine or a client on another, and then removes the job's [`RuntimeDir`].

use std::fs::{File, TryLockError};
use std::io::{self, BufRead, BufReader, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Weak;
use std::time::Instant;

use graywire_store::Server;
use graywire_wire::Key;
use serde::{Deserialize, Serialize};

use super::runtime_dir::{RuntimeDir, patiently};
use super::{build, spawn};
use crate::fork::Unshared;
use crate::tuning::{PATIENCE, POLL_INTERVAL};

/// What a store daemon is to do. The key is not in it, but in the job's runtime directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct DaemonArgs {
    pub runtime_dir: RuntimeDir,
    /// Port 0 stands for any.
    pub address: SocketAddr,
}

/// Where the store listens, or why it does not.
type Answer = Result<SocketAddr, String>;

impl DaemonArgs {
    /// Starts a store daemon unless the job has one, and returns the store's address.
    pub fn start(&self) -> io::Result<SocketAddr> {
        let job = serde_json::to_string(&(build::OWN, self))?;
        let ask = |command: &Vec<_>| serde_json::from_slice(&spawn::run(command, &job).ok()?).ok();
        let answer: Option<Answer> = spawn::commands().iter().find_map(ask);
        answer.map_or_else(|| self.start_here(), Ok)?.map_err(io::Error::other)
    }

    /// Serves the store on a thread. Another rank takes over if this one ends, but not if it is paused.
    fn start_here(&self) -> io::Result<Answer> {
        // Not through `tracing`, which a program without a subscriber would never show.
        let _ = writeln!(
            io::stderr(),
            "graywire: no `graywire` or `graywire-store` command of this build was found, so the job's \
             store runs inside a rank; if that rank is paused past a deadline, all are fenced"
        );
        let (daemon_args, (reader, writer)) = (self.clone(), io::pipe()?);
        let thread = std::thread::Builder::new().name("graywire-store".into());
        thread.spawn(move || serve(&daemon_args, writer))?;
        Ok(serde_json::from_str(
            &BufReader::new(reader).lines().next().transpose()?.unwrap_or_default(),
        )?)
    }

    /// Starts another store daemon whenever there is none, for as long as `rank` lives. Every rank of the
    /// machine does so, since any of them may be paused. A wait for a lock cannot be called off, so
    /// the thread may outlast the rank's membership, until the store daemon ends.
    pub fn stand_by(self, rank: Weak<()>) -> io::Result<()> {
        let log = Unshared::new(self.runtime_dir.open("log")?);
        let watch = move || {
            while patiently(|| log.lock_shared()).and_then(|()| log.unlock()).is_ok()
                && rank.strong_count() > 0
            {
                if let Err(error) = self.start() {
                    tracing::warn!(%error, "the job's store could not be started again");
                    std::thread::sleep(PATIENCE);
                }
                std::thread::sleep(POLL_INTERVAL);
            }
        };
        std::thread::Builder::new().name("graywire-heir".into()).spawn(watch).map(drop)
    }
}

/// Turns this process into the store that a rank has asked for with the argument `job`, and returns when
/// the job is over. It forks, so call it before starting any thread.
pub fn serve_store(job: &str) -> io::Result<()> {
    let (build, daemon_args): (String, DaemonArgs) = serde_json::from_str(job)?;
    if build != build::OWN {
        return Err(io::Error::other(format!("the job runs {build}, and this is {}", build::OWN)));
    }
    serve(&daemon_args, spawn::detach()?)
}

/// Closes `answer` as soon as it has given one.
fn serve(daemon_args: &DaemonArgs, mut answer: impl Write) -> io::Result<()> {
    let store_daemon = StoreDaemon::start(daemon_args);
    let said: Answer = match &store_daemon {
        Ok(store_daemon) => {
            Ok(store_daemon.as_ref().map_or(daemon_args.address, |it| it.server.address()))
        }
        Err(error) => Err(format!("serving on {}: {error}", daemon_args.address)),
    };
    // The rank that asked may have died meanwhile, which is no reason to fail the others.
    let _ = writeln!(answer, "{}", serde_json::to_string(&said)?);
    drop(answer);
    store_daemon?.map_or(Ok(()), |store_daemon| store_daemon.outlive_job(&daemon_args.runtime_dir))
}

struct StoreDaemon {
    server: Server,
    presence: File,
    lease: File,
}

impl StoreDaemon {
    /// `None` if another holds the log.
    fn start(DaemonArgs { runtime_dir, address }: &DaemonArgs) -> io::Result<Option<Self>> {
        let log = runtime_dir.open("log")?;
        match log.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        let (presence, lease, mut key) =
            (runtime_dir.open("key")?, runtime_dir.open("lease")?, [0; 16]);
        presence.read_exact_at(&mut key, 0)?;
        // A job on loopback ends with this machine, so a sync would only make it wait for a busy disk.
        let start = if address.ip().is_loopback() { Server::start_unsynced } else { Server::start };
        let began = Instant::now();
        loop {
            match start(*address, Key(key), log.try_clone()?) {
                Ok(server) => return Ok(Some(Self { server, presence, lease })),
                // The port may still be taken by a store daemon that is on its way out.
                Err(error) if began.elapsed() > PATIENCE => {
                    return Err(io::Error::other(error));
                }
                Err(_) => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }

    fn outlive_job(&self, runtime_dir: &RuntimeDir) -> io::Result<()> {
        let is_spread = !self.server.address().ip().is_loopback();
        let is_removed = || self.presence.metadata().map(|file| file.nlink() == 0);
        let mut needed_at = Instant::now();
        loop {
            patiently(|| self.lease.lock())?;
            self.lease.unlock()?;
            // Ranks on other machines may all be between connections for a while.
            if self.server.clients() > 0 {
                needed_at = Instant::now();
            }
            // Asked again inside the gate, since a later job may have taken the directory's name.
            if is_removed()? {
                return Ok(());
            } else if !is_spread || needed_at.elapsed() > PATIENCE {
                let gate = runtime_dir.gate()?;
                if !is_removed()? && self.presence.try_lock().is_ok() {
                    runtime_dir.remove(&gate);
                    return Ok(());
                }
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}
