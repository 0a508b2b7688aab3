//! Shows that a job has a rank on this machine even while its [directory](super::runtime_dir) is gone.
//!
//! A cleaner of `/tmp` may remove that, and the ranks take a moment to make it again, or longer if they are paused. A
//! replacement that came meanwhile would begin another job there. A marker is an abstract socket, which nobody can remove.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use nix::unistd::geteuid;

use super::host::digest;
use crate::control::local::names_after;
use crate::fork::Unshared;
use crate::fresh_key;

pub struct Marker {
    _listener: Unshared<UnixListener>,
}

impl Marker {
    pub fn new(job: u64) -> io::Result<Self> {
        // Random, so that no other user can take the name first.
        let salt = hex::encode(&fresh_key().map_err(io::Error::other)?.0[..8]);
        let address = SocketAddr::from_abstract_name(prefix(job)? + &salt)?;
        Ok(Self { _listener: Unshared::new(UnixListener::bind_addr(&address)?) })
    }

    /// Whether any process of this user's has one.
    pub fn exists(job: u64) -> bool {
        prefix(job).and_then(|it| names_after(&it)).is_ok_and(|names| !names.is_empty())
    }
}

/// Jobs of one name are apart if their containers share a network, and not a directory for temporary files.
fn prefix(job: u64) -> io::Result<String> {
    let parent = std::fs::metadata(std::env::temp_dir())?;
    let words = [job, parent.dev(), parent.ino()].map(u64::to_le_bytes);
    Ok(format!("gw-rank/{}/{:016x}/", geteuid(), digest(words.as_flattened())))
}
