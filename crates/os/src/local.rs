//! Finding and trusting this user's other processes on this machine.
//!
//! They listen on abstract Unix sockets, which leave no file behind and which the kernel lists. Such
//! a socket has no permissions, so each end must check the other's user.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Once};

use nix::errno::Errno;
use nix::sys::socket::sockopt::{PeerCredentials, PeerPidfd};
use nix::sys::socket::{self, AddressFamily, SockFlag, SockType, UnixAddr, getsockopt};
use nix::unistd::geteuid;

use crate::holder;

const CANNOT_TELL: &str = "a process of this machine was not trusted, since nothing here tells \
    `nobody` in a user namespace from other users; if it is this job's, run the job as another user";
const OWN_TABLE: &str = "/proc/thread-self/net/unix";
/// The flags of a listener in `/proc/net/unix`.
const LISTENING: &str = "00010000";

/// Whether the kernel vouches that the other end belongs to this user.
pub fn is_same_user(stream: &impl AsFd) -> bool {
    let own = geteuid().as_raw();
    getsockopt(stream, PeerCredentials).is_ok_and(|peer| peer.uid() == own)
        && (!stands_for_many(own) || has_rights_over(stream))
}

/// Rights over a process go by the true ids. No signal can be sent into another container, so
/// there it is the right to take its files, which Yama or seccomp may withhold.
fn has_rights_over(stream: &impl AsFd) -> bool {
    static WARNING: Once = Once::new();
    let peer = getsockopt(stream, PeerPidfd);
    match peer.as_ref().map(|it| (it, pidfd_send_nothing(it))) {
        Ok((peer, Err(Errno::EINVAL))) if pidfd_take_nothing(peer) => true,
        Ok((_, Err(Errno::EINVAL))) | Err(Errno::ENOPROTOOPT) => {
            WARNING.call_once(|| _ = writeln!(io::stderr(), "graywire: {CANNOT_TELL}"));
            false
        }
        answer => matches!(answer, Ok((_, Ok(())))),
    }
}

/// Whether this is the id under which a user namespace shows every user whom it does not map.
pub fn stands_for_many(user: u32) -> bool {
    static SHARED: LazyLock<Option<u32>> = LazyLock::new(|| {
        let read = |path| std::fs::read_to_string(path).ok();
        let maps_all = read("/proc/self/uid_map")?.contains(&u32::MAX.to_string());
        let overflow = read("/proc/sys/kernel/overflowuid").and_then(|it| it.trim().parse().ok());
        (!maps_all).then_some(overflow.unwrap_or(65_534))
    });
    *SHARED == Some(user)
}

#[allow(unsafe_code)]
fn pidfd_send_nothing(process: &OwnedFd) -> nix::Result<()> {
    let no_details = std::ptr::null::<libc::siginfo_t>();
    // SAFETY: the call takes a null pointer, and signal 0 only checks the right to send one.
    let result = unsafe {
        libc::syscall(libc::SYS_pidfd_send_signal, process.as_raw_fd(), 0, no_details, 0)
    };
    Errno::result(result).map(drop)
}

#[allow(unsafe_code)]
fn pidfd_take_nothing(process: &OwnedFd) -> bool {
    // SAFETY: the call takes no memory. It checks the right first, and then finds no such file.
    let result = unsafe { libc::syscall(libc::SYS_pidfd_getfd, process.as_raw_fd(), -1, 0) };
    Errno::result(result) == Err(Errno::EBADF)
}

/// Connects to an abstract socket. Neither that nor the connection blocks: a full queue is `WouldBlock`.
pub fn connect(name: &str, kind: SockType) -> io::Result<OwnedFd> {
    let flags = SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC;
    let socket = socket::socket(AddressFamily::Unix, kind, flags, None)?;
    socket::connect(socket.as_raw_fd(), &UnixAddr::new_abstract(name.as_bytes())?)?;
    Ok(socket)
}

/// A stream to a listener of this user's. It never waits for one whose queue is full.
pub fn connect_to_own(name: &str) -> io::Result<UnixStream> {
    let stream = UnixStream::from(connect(name, SockType::Stream)?);
    stream.set_nonblocking(false)?;
    is_same_user(&stream).then_some(stream).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// The names of anyone's listeners that begin with `prefix`.
pub fn listeners(prefix: &str) -> io::Result<BTreeSet<String>> {
    names(OWN_TABLE.as_ref(), prefix, |flags| flags == LISTENING)
}

/// The same, in the other network namespaces that have a process which this one can see, by one
/// such process of each.
pub fn listeners_elsewhere(prefix: &str) -> Vec<(u32, BTreeSet<String>)> {
    // Each namespace's table has an inode of its own, and it takes no rights to read that.
    let inode = |path: &Path| Some(path.metadata().ok()?.ino());
    let mut seen = BTreeSet::from_iter(inode(OWN_TABLE.as_ref()));
    let read = |pid: u32| {
        let table = PathBuf::from(format!("/proc/{pid}/net/unix"));
        let namespace = inode(&table).filter(|it| !seen.contains(it))?;
        let found = names(&table, prefix, |flags| flags == LISTENING).ok()?;
        seen.insert(namespace);
        Some((pid, found))
    };
    let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    processes.filter_map(|it| it.file_name().to_str()?.parse().ok()).filter_map(read).collect()
}

/// The names of this namespace's sockets of any kind that begin with `prefix`.
pub fn sockets(prefix: &str) -> io::Result<BTreeSet<String>> {
    names(OWN_TABLE.as_ref(), prefix, |_| true)
}

fn names(
    table: &Path,
    prefix: &str,
    is_wanted: impl Fn(&str) -> bool,
) -> io::Result<BTreeSet<String>> {
    let mut found = BTreeSet::new();
    for line in String::from_utf8_lossy(&std::fs::read(table)?).lines() {
        if let [_, _, _, flags, _, _, _, path] = Vec::from_iter(line.split_whitespace())[..]
            && is_wanted(flags)
            && let Some(name) = path.strip_prefix('@').filter(|name| name.starts_with(prefix))
        {
            found.insert(name.into());
        }
    }
    Ok(found)
}

/// What follows `prefix` in the names of this user's listeners that begin with it.
pub fn names_after(prefix: &str) -> io::Result<Vec<String>> {
    let held = LazyCell::new(own_sockets);
    let is_held = |inode| held.contains(Path::new(&format!("socket:[{inode}]")));
    let is_own = |name: &String| match connect_to_own(name) {
        // Its process has been stopped for long, or someone has filled its queue.
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
            holder::inode(name, SockType::Stream).is_some_and(is_held)
        }
        connection => connection.is_ok(),
    };
    let own = listeners(prefix)?.into_iter().filter(is_own);
    Ok(own.map(|name| name[prefix.len()..].into()).collect())
}

/// The sockets that this user has made and still has, as `/proc` names them.
fn own_sockets() -> BTreeSet<PathBuf> {
    let list = |path: PathBuf| std::fs::read_dir(path).into_iter().flatten().flatten();
    let is_own = |path: &PathBuf| path.metadata().is_ok_and(|it| it.uid() == geteuid().as_raw());
    let processes = list("/proc".into()).map(|it| it.path()).filter(is_own);
    let socket = |path: PathBuf| {
        let target = path.read_link().ok()?;
        (target.to_str()?.starts_with("socket:") && is_own(&path)).then_some(target)
    };
    processes.flat_map(|it| list(it.join("fd"))).filter_map(|it| socket(it.path())).collect()
}

/// Whether process `pid` has the same working directory as this one.
pub fn is_in_this_directory(pid: impl std::fmt::Display) -> bool {
    let directory = |link: &str| std::fs::read_link(link).ok();
    directory(&format!("/proc/{pid}/cwd")) == directory("/proc/self/cwd")
}
