//! The process that serves the store of a job that was given none.
//!
//! Inside a rank the store would stop with that rank, just when the others need it to agree on what
//! happened. The keeper is a [`twin`] of a rank's program. It lasts while the job has a rank on this
//! machine or a client on another, and then removes the job's [`Quarters`].

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Weak;
use std::time::{Duration, Instant};

use graywire_store::Server;
use graywire_wire::Key;
use serde::{Deserialize, Serialize};

use super::quarters::{Quarters, patiently};
use super::twin;
use crate::fork::Unshared;

const RETRY: Duration = Duration::from_millis(20);
/// How long a port may stay taken by a keeper that is on its way out.
const PORT_PATIENCE: Duration = Duration::from_secs(2);
/// How long ranks on other machines may all be between connections.
const RECONNECT_PATIENCE: Duration = Duration::from_secs(2);

/// What a keeper is to do. The key is not in it, but in the job's quarters.
#[derive(Clone, Serialize, Deserialize)]
pub struct Commission {
    pub quarters: Quarters,
    /// Port 0 stands for any.
    pub address: SocketAddr,
}

/// Where the store listens, or why it does not.
type Answer = Result<SocketAddr, String>;

impl Commission {
    /// Starts a keeper unless the job has one, and returns the store's address.
    pub fn start(&self) -> io::Result<SocketAddr> {
        let answer = twin::run(&serde_json::to_string(self)?)?;
        serde_json::from_slice::<Answer>(&answer)
            .map_err(|_| "its process did not start; name a store in GRAYWIRE_STORE".into())
            .flatten()
            .map_err(io::Error::other)
    }

    /// Starts another keeper whenever there is none, for as long as `rank` lives. Every rank of the
    /// machine does so, since any of them may be paused. A wait for a lock cannot be called off, so
    /// the thread may outlast the rank's membership, until the keeper ends.
    pub fn stand_by(self, rank: Weak<()>) -> io::Result<()> {
        let log = Unshared::new(self.quarters.open("log")?);
        let watch = move || {
            while patiently(|| log.lock_shared()).and_then(|()| log.unlock()).is_ok()
                && rank.strong_count() > 0
            {
                if let Err(error) = self.start() {
                    tracing::warn!(%error, "the job's store could not be started again");
                    std::thread::sleep(PORT_PATIENCE);
                }
                std::thread::sleep(RETRY);
            }
        };
        std::thread::Builder::new().name("graywire-heir".into()).spawn(watch).map(drop)
    }
}

/// All that the keeper's process does. It closes `answer` as soon as it has given one.
pub fn main(commission: &str, mut answer: File) -> io::Result<()> {
    let commission: Commission = serde_json::from_str(commission)?;
    let keeper = Keeper::start(&commission);
    let said: Answer = match &keeper {
        Ok(keeper) => Ok(keeper.as_ref().map_or(commission.address, |it| it.server.address())),
        Err(error) => Err(format!("serving on {}: {error}", commission.address)),
    };
    // The rank that asked may have died meanwhile, which is no reason to fail the others.
    let _ = writeln!(answer, "{}", serde_json::to_string(&said)?);
    drop(answer);
    keeper?.map_or(Ok(()), |keeper| keeper.outlive_job(&commission.quarters))
}

struct Keeper {
    server: Server,
    presence: File,
    lease: File,
}

impl Keeper {
    /// `None` if another holds the log.
    fn start(Commission { quarters, address }: &Commission) -> io::Result<Option<Self>> {
        let log = quarters.open("log")?;
        match log.try_lock() {
            Err(TryLockError::WouldBlock) => return Ok(None),
            locked => locked?,
        }
        let (presence, lease, mut key) = (quarters.open("key")?, quarters.open("lease")?, [0; 16]);
        presence.read_exact_at(&mut key, 0)?;
        let began = Instant::now();
        loop {
            match Server::start(*address, Key(key), log.try_clone()?) {
                Ok(server) => return Ok(Some(Self { server, presence, lease })),
                Err(error) if began.elapsed() > PORT_PATIENCE => {
                    return Err(io::Error::other(error));
                }
                Err(_) => std::thread::sleep(RETRY),
            }
        }
    }

    fn outlive_job(&self, quarters: &Quarters) -> io::Result<()> {
        let is_spread = !self.server.address().ip().is_loopback();
        let is_removed = || self.presence.metadata().map(|file| file.nlink() == 0);
        let mut needed_at = Instant::now();
        loop {
            patiently(|| self.lease.lock())?;
            self.lease.unlock()?;
            if self.server.clients() > 0 {
                needed_at = Instant::now();
            }
            // Asked again inside the gate, since a later job may have taken the directory's name.
            if is_removed()? {
                return Ok(());
            } else if !is_spread || needed_at.elapsed() > RECONNECT_PATIENCE {
                let gate = quarters.gate()?;
                if !is_removed()? && self.presence.try_lock().is_ok() {
                    quarters.remove(&gate);
                    return Ok(());
                }
            }
            std::thread::sleep(RETRY);
        }
    }
}
