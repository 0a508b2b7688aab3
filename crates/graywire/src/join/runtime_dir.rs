//! The directory in which a job's ranks on one machine keep what they share.
//!
//! | File | Holds | Its lock |
//! |---|---|---|
//! | `key` | The job's key, and the store's port | Shared by every rank, so whoever can have it alone knows that there is none |
//! | `lease` | Nothing | Likewise. The store daemon waits on this one, where it cannot be mistaken for a rank |
//! | `log` | The store | The store daemon's, for as long as it lives |
//! | `heir` | Nothing | That of the rank which is starting the store daemon again |
//! | `port-N` | Nothing | Shared by the daemons of other jobs that want this store's port |
//!
//! The kernel drops a process's locks however it ends, and keeps them while it is paused. So no wait for
//! one is without a limit, and none is shared by different jobs.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::fork::Unshared;
use crate::tuning::{LINGER, POLL_INTERVAL};

/// How a job's directory begins, if it has ranks only here and if it has some elsewhere.
const LOCAL: &str = "local-";
const SPREAD: &str = "spread-";
/// How long the log of a job that may live on at other machines is kept after its store has ended. It is
/// far longer than a rank waits for a replacement by default.
const SPREAD_KEPT: Duration = Duration::from_secs(3600);

/// One job's directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct RuntimeDir(PathBuf);

/// A lock that lets one process at a time set up or clear up a job's directory.
pub struct Gate {
    runtime_dir: RuntimeDir,
    _lock: Unshared<File>,
}

/// The user's directory, which is checked to be private. If another user has taken its name, a number is added.
pub fn private_root() -> io::Result<PathBuf> {
    private_root_in(&std::path::absolute(std::env::temp_dir())?)
}

fn private_root_in(parent: &Path) -> io::Result<PathBuf> {
    let user = nix::unistd::geteuid().as_raw();
    let usual = format!("graywire-{user}");
    let path = |number: u64| match number {
        0 => parent.join(&usual),
        _ => parent.join(format!("{usual}.{number}")),
    };
    let is_own = |number: &u64| path(*number).symlink_metadata().is_ok_and(|it| it.uid() == user);
    // One that is in use stays so, even if the other user has given an earlier name back.
    let existing = || {
        let entries = fs::read_dir(parent).into_iter().flatten().flatten();
        let names = entries.filter_map(|it| it.file_name().into_string().ok());
        let numbers =
            names.filter_map(|it| it.strip_prefix(&usual)?.strip_prefix('.')?.parse().ok());
        numbers.filter(is_own).min()
    };
    let mut number = Some(0).filter(is_own).or_else(existing).unwrap_or(0);
    DirBuilder::new().mode(0o700).recursive(true).create(parent)?;
    while !is_own(&number) {
        match DirBuilder::new().mode(0o700).create(path(number)) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                number += u64::from(!is_own(&number));
            }
            made => return made.and_then(|()| open_private(&path(number))).map(|_| path(number)),
        }
    }
    open_private(&path(number)).map(|_| path(number))
}

fn open_private(root: &Path) -> io::Result<Unshared<File>> {
    let flags = libc::O_NOFOLLOW | libc::O_DIRECTORY;
    let directory = Unshared::new(File::options().read(true).custom_flags(flags).open(root)?);
    let found = directory.metadata()?;
    if found.uid() != nix::unistd::geteuid().as_raw() || found.mode() & 0o077 != 0 {
        return Err(io::Error::other(format!("{} is not private to this user", root.display())));
    }
    Ok(directory)
}

impl Gate {
    /// Finds or makes a job's directory. First it removes those of jobs that are over.
    pub fn enter(job: u64, is_spread: bool, patience: Duration) -> io::Result<Self> {
        let name = format!("{}{job:016x}", if is_spread { SPREAD } else { LOCAL });
        loop {
            let own = RuntimeDir(private_root()?.join(&name));
            own.siblings().for_each(|other| other.sweep());
            DirBuilder::new().mode(0o700).recursive(true).create(&own.0)?;
            match own.gate(patience) {
                Ok(gate) if gate.is_over() => fs::remove_dir_all(&own.0)?,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => return result,
            }
        }
    }

    pub fn runtime_dir(&self) -> &RuntimeDir {
        &self.runtime_dir
    }

    pub fn remove(self) {
        let _ = fs::remove_dir_all(&self.runtime_dir.0);
    }

    /// Whether the job has no rank left here, and can have none elsewhere.
    fn is_over(&self) -> bool {
        let RuntimeDir(path) = &self.runtime_dir;
        let unheld = |name| {
            let file = Unshared::new(self.runtime_dir.find(name).ok()?);
            file.try_lock().is_ok().then_some(file)
        };
        let is_stale = || {
            let age =
                fs::metadata(path.join("log")).and_then(|it| it.modified()).map(|it| it.elapsed());
            matches!(age, Ok(Ok(age)) if age > SPREAD_KEPT) && unheld("log").is_some()
        };
        (self.runtime_dir.is(LOCAL) || is_stale()) && unheld("key").is_some()
    }
}

impl RuntimeDir {
    /// Fails with `NotFound` if the directory has been removed.
    pub fn gate(&self, patience: Duration) -> io::Result<Gate> {
        let lock = open_private(&self.0)?;
        lock_within(patience, || lock.try_lock())?;
        match fs::metadata(&self.0)?.ino() == lock.metadata()?.ino() {
            true => Ok(Gate { runtime_dir: self.clone(), _lock: lock }),
            false => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// The directories of this user's other jobs.
    pub fn siblings(&self) -> impl Iterator<Item = Self> {
        let entries = self.0.parent().and_then(|root| fs::read_dir(root).ok());
        let all = entries.into_iter().flatten().flatten().map(|entry| Self(entry.path()));
        all.filter(|it| it.0 != self.0 && (it.is(LOCAL) || it.is(SPREAD)))
    }

    fn is(&self, kind: &str) -> bool {
        self.0.file_name().is_some_and(|name| name.to_string_lossy().starts_with(kind))
    }

    /// Removes the directory if its job is over. One that has ranks is not held up even for a moment.
    fn sweep(&self) {
        if !self.find("lease").is_ok_and(|lease| Unshared::new(lease).try_lock().is_err())
            && let Ok(gate) = self.gate(Duration::ZERO)
            && gate.is_over()
        {
            gate.remove();
        }
    }

    /// Opens a file only if it is there.
    pub fn find(&self, name: &str) -> io::Result<File> {
        File::open(self.0.join(name))
    }

    pub fn open(&self, name: &str) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).open(self.0.join(name))
    }
}

pub fn is_removed(file: &File) -> bool {
    file.metadata().is_ok_and(|it| it.nlink() == 0)
}

/// Tries for a lock until `patience` has run out, ever less often, so that a crowd does not starve its holder.
pub fn lock_within(
    patience: Duration,
    try_lock: impl Fn() -> Result<(), TryLockError>,
) -> io::Result<()> {
    let began = Instant::now();
    loop {
        match try_lock() {
            Err(TryLockError::WouldBlock) if began.elapsed() < patience => {
                let pause = (began.elapsed() / 8).clamp(POLL_INTERVAL / 100, LINGER);
                std::thread::sleep(pause.min(patience.saturating_sub(began.elapsed())));
            }
            Err(TryLockError::WouldBlock) => {
                let what = format!(
                    "another process of the job has held its directory for {patience:?}; is it paused?"
                );
                return Err(io::Error::new(io::ErrorKind::TimedOut, what));
            }
            result => return Ok(result?),
        }
    }
}

/// Waits for a lock, through any signals.
pub fn patiently(lock: impl Fn() -> io::Result<()>) -> io::Result<()> {
    loop {
        match lock() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_is_paused_in_the_gate_holds_up_only_its_own_job_and_not_for_ever() {
        let [own, other] = [(); 2].map(|()| crate::fresh_key().unwrap().tag("job", &[]));
        let paused = Gate::enter(own, false, Duration::from_secs(60)).unwrap();
        let waited = Gate::enter(own, false, POLL_INTERVAL);
        assert!(waited.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut));
        Gate::enter(other, false, Duration::from_secs(60)).unwrap().remove();
        paused.remove();
    }
}
