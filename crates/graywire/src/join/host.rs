//! Numbers that stand for where this process runs.

use std::os::unix::fs::MetadataExt;

/// Stands for this running kernel, and so for its cores.
pub fn machine() -> u64 {
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id");
    let host = || nix::unistd::gethostname().unwrap_or_default().into_encoded_bytes();
    digest(&boot.unwrap_or_else(|_| host()))
}

/// Stands for the processes that can reach each other's abstract sockets and loopback.
pub fn network_namespace() -> u64 {
    let namespace = std::fs::metadata("/proc/thread-self/ns/net").map_or(0, |file| file.ino());
    digest(&[machine().to_le_bytes(), namespace.to_le_bytes()].concat())
}

pub fn digest(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
