//! The directory in which a job's ranks on one machine keep what they share.
//!
//! | File | Holds | Its lock |
//! |---|---|---|
//! | `key` | The job's key, and the store's port | Shared by every rank, so whoever can have it alone knows that there is none |
//! | `lease` | Nothing | Likewise. The store daemon waits on this one, where it cannot be mistaken for a rank |
//! | `log` | The store | The store daemon's, for as long as it lives |
//! | `launcher`, `rank-N` | Who started a job that [nothing identifies](super::identity) | The process's that is rank N |
//!
//! The kernel drops a process's locks however it ends, and keeps them while it is paused.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::fork::Unshared;

/// How a job's directory begins, if it has ranks only here and if it has some elsewhere.
const LOCAL: &str = "local-";
const SPREAD: &str = "spread-";

/// One job's directory.
#[derive(Clone, Serialize, Deserialize)]
pub struct RuntimeDir(PathBuf);

/// A lock that lets one process at a time set up or clear up in the user's directory.
pub struct Gate {
    root: PathBuf,
    _lock: Unshared<File>,
}

/// The user's directory, which is checked to be private.
pub fn private_root() -> io::Result<PathBuf> {
    let user = nix::unistd::geteuid().as_raw();
    let root = std::path::absolute(std::env::temp_dir().join(format!("graywire-{user}")))?;
    DirBuilder::new().mode(0o700).recursive(true).create(&root)?;
    open_private(&root).map(|_| root)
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
    pub fn enter(root: &Path) -> io::Result<Self> {
        let lock = open_private(root)?;
        patiently(|| lock.lock())?;
        Ok(Self { root: root.into(), _lock: lock })
    }

    /// Finds or makes a job's directory. First it removes those of jobs that had ranks on this
    /// machine alone, and have none left.
    pub fn runtime_dir(&self, job: u64, is_spread: bool) -> io::Result<RuntimeDir> {
        for entry in fs::read_dir(&self.root).into_iter().flatten().flatten() {
            let is_unheld = || {
                File::open(entry.path().join("key"))
                    .is_ok_and(|key| Unshared::new(key).try_lock().is_ok())
            };
            if entry.file_name().to_string_lossy().starts_with(LOCAL) && is_unheld() {
                RuntimeDir(entry.path()).remove(self);
            }
        }
        let path = self.root.join(format!("{}{job:016x}", if is_spread { SPREAD } else { LOCAL }));
        DirBuilder::new().mode(0o700).recursive(true).create(&path)?;
        Ok(RuntimeDir(path))
    }
}

impl RuntimeDir {
    pub fn gate(&self) -> io::Result<Gate> {
        Gate::enter(self.0.parent().ok_or(io::ErrorKind::NotFound)?)
    }

    pub fn open(&self, name: &str) -> io::Result<File> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).open(self.0.join(name))
    }

    pub fn remove(&self, _: &Gate) {
        let _ = fs::remove_dir_all(&self.0);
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
