//! Where this process runs, and what started it.

use std::collections::BTreeMap;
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

/// Stands for the processes that can share memory and a store's daemon: one user's, in one network namespace.
///
/// Nothing else tells machines apart. Containers may share a host's name, and not its temporary files.
pub fn neighbourhood() -> u64 {
    digest(format!("{} {}", network_namespace(), nix::unistd::geteuid()).as_bytes())
}

pub fn digest(bytes: &[u8]) -> u64 {
    let hash = blake3::hash(bytes);
    u64::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}

/// The fields of `/proc/PID/stat` that follow the command's name.
pub fn stat(pid: u32) -> Option<Vec<String>> {
    let bytes = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    Some(text.rsplit_once(')')?.1.split_whitespace().map(Into::into).collect())
}

/// The present time, in the hundredths of a second in which [`stat`] gives a process's birth.
pub fn ticks_since_boot() -> u64 {
    let now = nix::time::clock_gettime(nix::time::ClockId::CLOCK_BOOTTIME);
    now.map_or(0, |it| std::time::Duration::from(it).as_millis() as u64 / 10)
}

/// A process, and the variables with which it was started.
#[derive(Default)]
pub struct Ancestor {
    pub pid: u32,
    pub environment: BTreeMap<String, String>,
}

/// This process, and then its ancestors, while they can be read.
pub fn ancestors() -> impl Iterator<Item = Ancestor> {
    let parent = |&pid: &u32| stat(pid)?.get(1)?.parse().ok();
    std::iter::successors(Some(std::process::id()), parent).map_while(Ancestor::of)
}

impl Ancestor {
    pub fn of(pid: u32) -> Option<Self> {
        let bytes = std::fs::read(format!("/proc/{pid}/environ")).ok()?;
        let pair = |it: &str| it.split_once('=').map(|(name, value)| (name.into(), value.into()));
        let environment = String::from_utf8_lossy(&bytes).split('\0').filter_map(pair).collect();
        Some(Self { pid, environment })
    }
}
