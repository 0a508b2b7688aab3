//! Who started a process, which is all that tells apart jobs that [nothing identifies](super::identity).

use std::fs;

use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::settings::RANK_NAMES;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Origin {
    process: u32,
    /// The nearest ancestor that is more than a wrapper of this rank.
    pub launcher: u32,
    /// Whether the launcher is not expected to start every rank: a shell at a terminal, or one of several agents.
    is_piecemeal: bool,
}

impl Origin {
    pub fn of_this_process(rank: Rank) -> Self {
        let parent = std::os::unix::process::parent_id();
        let mut ancestors = std::iter::successors(Some(parent), |&pid| parent_of(pid));
        let launcher = ancestors.find(|&pid| !is_wrapper(pid, rank)).unwrap_or(0);
        let [here, all] = ["LOCAL_WORLD_SIZE", "WORLD_SIZE"]
            .map(|name| std::env::var(name).ok()?.parse::<u32>().ok());
        let is_piecemeal = here.is_some() && here < all || is_interactive_shell(launcher);
        Self { process: std::process::id(), launcher, is_piecemeal }
    }

    /// Whether it is of the job that `first` began, given the process that `last` had its rank. A launcher may be
    /// a rank itself. Several may share a job, but none replaces another's rank: the rest may be orphans.
    pub fn may_join(self, first: Self, last: Option<Self>) -> bool {
        let is_kin = |it: Self| {
            self.launcher == it.launcher
                || self.launcher == it.process
                || self.process == it.launcher
        };
        is_kin(first) || self.is_piecemeal && first.is_piecemeal && last.is_none_or(is_kin)
    }
}

fn parent_of(pid: u32) -> Option<u32> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()
}

/// A process's arguments or variables.
fn strings(pid: u32, file: &str) -> Vec<String> {
    let bytes = fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default();
    String::from_utf8_lossy(&bytes).split_terminator('\0').map(Into::into).collect()
}

/// Whether it was itself started as a rank, or to start only this one, as by `timeout 60 env RANK=1 ...`.
fn is_wrapper(pid: u32, rank: Rank) -> bool {
    fn rank_in(word: &str) -> Option<&str> {
        word.split_once('=').filter(|(name, _)| RANK_NAMES.contains(name)).map(|(_, value)| value)
    }
    let command = strings(pid, "cmdline").join(" ");
    strings(pid, "environ").iter().any(|it| rank_in(it).is_some())
        || command.split([' ', '\n', ';', '(']).filter_map(rank_in).eq([rank.to_string()])
}

/// Whether it is a shell that has no script, and reads from a terminal.
fn is_interactive_shell(pid: u32) -> bool {
    let command = strings(pid, "cmdline");
    let input = fs::read_link(format!("/proc/{pid}/fd/0")).unwrap_or_default();
    command.split_first().is_some_and(|(name, arguments)| {
        name.ends_with("sh") && arguments.iter().all(|it| it.starts_with('-'))
    }) && ["/dev/pts/", "/dev/tty"].iter().any(|it| input.to_string_lossy().starts_with(it))
}
