//! Finding and trusting this user's other processes on this machine.
//!
//! They listen on abstract Unix sockets, which leave no file behind and which the kernel lists. Such
//! a socket has no permissions, so each end must check the other's user.

use std::io;
use std::os::unix::net::UnixStream;

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use nix::unistd::geteuid;

/// Whether the kernel vouches that the other end belongs to this user.
pub fn is_same_user(stream: &UnixStream) -> bool {
    getsockopt(stream, PeerCredentials).is_ok_and(|peer| peer.uid() == geteuid().as_raw())
}

/// What follows `prefix` in the names of the abstract sockets that begin with it. A name is there
/// again for each connection to it.
pub fn names_after(prefix: &str) -> io::Result<Vec<String>> {
    let (table, prefix) = (std::fs::read("/proc/net/unix")?, format!("@{prefix}"));
    let rest = |line: &str| Some(line.split_once(&prefix)?.1.to_owned());
    let table = String::from_utf8_lossy(&table);
    Ok(table.lines().filter_map(rest).collect())
}

/// Whether process `pid` has the same working directory as this one.
pub fn is_in_this_directory(pid: impl std::fmt::Display) -> bool {
    let directory = |link: &str| std::fs::read_link(link).ok();
    directory(&format!("/proc/{pid}/cwd")) == directory("/proc/self/cwd")
}
