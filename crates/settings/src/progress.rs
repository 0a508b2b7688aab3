//! How far a task's wrappers have come, as far as the kernel shows it.

use std::fs;
use std::path::PathBuf;

use graywire_os::host::{Ancestor, stat};
use serde::{Deserialize, Serialize};

/// Places in [`stat`].
pub const PARENT: usize = 1;
pub const GROUP: usize = 2;
pub const SESSION: usize = 3;
pub const CHILDRENS_FAULTS: usize = 8;
pub const START_TICKS: usize = 19;
/// More page faults than a shell's `mkdir` or `hostname` takes, and fewer than Python's start.
const A_PROGRAMS_FAULTS: u64 = 400;

/// What the wrappers had started before this process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The page faults of what they have run to its end, which is all the trace that it leaves.
    pub(crate) faults: u64,
    /// How many of the same name they have yet to wait for.
    pub(crate) elders: usize,
}

impl Progress {
    /// Each of the `line` is the parent of the one before. The first is no wrapper.
    pub(crate) fn of(line: &[Ancestor]) -> Self {
        let faults = line.iter().skip(1).filter_map(|it| field(it.pid, CHILDRENS_FAULTS));
        let elders = line.windows(2).map(|it| elders(it[0].pid, it[1].pid));
        Self { faults: faults.sum(), elders: elders.sum() }
    }

    /// Whether the two tasks seem to have started as many programs.
    pub fn is_in_step_with(self, other: Self) -> bool {
        self.faults.abs_diff(other.faults) < A_PROGRAMS_FAULTS && self.elders == other.elders
    }
}

fn elders(child: u32, parent: u32) -> usize {
    let name = |pid: u32| fs::read(format!("/proc/{pid}/comm")).ok();
    let birth = |pid| (field(pid, START_TICKS), pid);
    children(parent)
        .into_iter()
        .filter(|&it| name(it) == name(child) && birth(it) < birth(child))
        .count()
}

pub fn children(parent: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|it| fs::read_to_string(it.path().join("children")).ok());
    String::from_iter(lists).split_whitespace().flat_map(str::parse).collect()
}

pub fn working_directory(pid: u64) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{pid}/cwd")).ok()
}

pub fn command_line(pid: u32) -> Vec<String> {
    let bytes = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    String::from_utf8_lossy(&bytes).split_terminator('\0').map(Into::into).collect()
}

pub fn field(pid: u32, place: usize) -> Option<u64> {
    stat(pid)?.get(place)?.parse().ok()
}
