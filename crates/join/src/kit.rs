//! What the embedded store is made of: its key, its two listeners and its log.
//!
//! Every rank on the master's machine holds all of these, and hands them to each store daemon, as in
//! systemd's socket activation. So the store keeps its name, its port and its past for as long as
//! any of those processes lives, even a paused one, and it needs no directory.

use std::fs::{self, File};
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_os::private_dir::private_root;
use graywire_wire::Key;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};

/// How long a log is kept on disk after its last use. It is far longer than a rank waits for a
/// replacement by default.
const LOG_KEPT: Duration = Duration::from_secs(3600);
const LOG_SUFFIX: &str = ".log";
/// Whoever holds this lock on the log is the store daemon. It is apart from the log's `flock`.
const DAEMONS_LOCK: libc::flock = libc::flock {
    l_type: libc::F_WRLCK as _,
    l_whence: libc::SEEK_SET as _,
    l_start: 0,
    l_len: 0,
    l_pid: 0,
};

pub struct Kit {
    pub key: Key,
    /// Where the ranks of this machine find the daemon. It is an abstract socket.
    pub door: Unshared<UnixListener>,
    /// Where the store's clients come.
    pub listener: Unshared<TcpListener>,
    pub log: Unshared<File>,
}

/// What is said to the daemon at its door, in one byte.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Word {
    /// From a new rank. It is answered with the kit.
    Join,
    /// From a rank that has the kit, to a new daemon.
    Resume,
    /// It is answered with 1 if all the ranks here are leaving, and otherwise with 0.
    Leave,
    /// The whole job has closed. The daemon ends, unless a rank has come meanwhile.
    End,
    /// From another job, which wants the store's port.
    Yield,
}

impl Word {
    pub fn say(self, line: &UnixStream) -> io::Result<()> {
        Ok(rustix::net::send(line, &[self as u8], SendFlags::NOSIGNAL).map(drop)?)
    }
}

impl Kit {
    pub fn send(&self, line: &UnixStream) -> io::Result<()> {
        let files = self.files();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        Ok(sendmsg(line, &[IoSlice::new(&self.key.0)], &mut control, SendFlags::NOSIGNAL)
            .map(drop)?)
    }

    /// It fails with `ConnectionReset` if the other end has gone.
    pub fn receive(line: impl AsFd) -> io::Result<Self> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
        let (mut key, mut control) = (Key([0; 16]), RecvAncillaryBuffer::new(&mut space));
        let body = &mut [IoSliceMut::new(&mut key.0)];
        if recvmsg(line, body, &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes < size_of::<Key>() {
            return Err(ErrorKind::ConnectionReset.into());
        }
        let files = control.drain().flat_map(|message| match message {
            RecvAncillaryMessage::ScmRights(files) => Vec::from_iter(files),
            _ => Vec::new(),
        });
        let files = <[OwnedFd; 3]>::try_from(Vec::from_iter(files))
            .map_err(|_| io::Error::other("this process may open no more files"))?;
        Ok(Self::of(key, files))
    }

    pub fn files(&self) -> [BorrowedFd<'_>; 3] {
        [self.door.as_fd(), self.listener.as_fd(), self.log.as_fd()]
    }

    /// Takes another kit's [`files`](Self::files).
    pub fn of(key: Key, [door, listener, log]: [OwnedFd; 3]) -> Self {
        let (door, listener) = (Unshared::new(door.into()), Unshared::new(listener.into()));
        Self { key, door, listener, log: Unshared::new(log.into()) }
    }

    /// Makes this process the store daemon while it keeps the file, unless there is one.
    pub fn lock(&self) -> io::Result<Option<Unshared<File>>> {
        let own = Unshared::new(File::options().write(true).open(self.link())?);
        Ok(fcntl(&own, FcntlArg::F_OFD_SETLK(&DAEMONS_LOCK)).is_ok().then_some(own))
    }

    pub fn has_daemon(&self) -> bool {
        let mut lock = DAEMONS_LOCK;
        fcntl(&self.log, FcntlArg::F_OFD_GETLK(&mut lock)).is_ok()
            && lock.l_type == DAEMONS_LOCK.l_type
    }

    /// Removes the log from the disk, if it is there.
    pub fn remove_log(&self) {
        let _ = fs::read_link(self.link()).and_then(fs::remove_file);
    }

    fn link(&self) -> String {
        format!("/proc/self/fd/{}", self.log.as_raw_fd())
    }
}

pub fn log_in_memory() -> io::Result<File> {
    Ok(memfd_create(c"graywire-store.log", MFdFlags::MFD_CLOEXEC)?.into())
}

/// The log of a job that may live on at other machines. It first removes those of jobs that are over.
pub fn log_on_disk(name: u64) -> io::Result<File> {
    let root = private_root()?;
    for path in fs::read_dir(&root)?.flatten().map(|it| it.path()) {
        let age = path.metadata().and_then(|it| it.modified()).map(|it| it.elapsed());
        if path.to_string_lossy().ends_with(LOG_SUFFIX)
            && matches!(age, Ok(Ok(age)) if age > LOG_KEPT)
            && File::open(&path).is_ok_and(|it| it.try_lock().is_ok())
        {
            let _ = fs::remove_file(path);
        }
    }
    let path = root.join(format!("store-{name:016x}{LOG_SUFFIX}"));
    let log = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    let _ = log.try_lock_shared();
    Ok(log)
}
