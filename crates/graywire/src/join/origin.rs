//! Who started a process, which is all that tells apart jobs that [no launcher identifies](super::identity).

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, SystemTime};

use graywire_wire::Rank;
use nix::errno::Errno;
use nix::sys::signal::kill;
use nix::time::ClockId;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use super::host::{digest, machine};
use super::spawn::IS_STORE;
use crate::settings::RANK_NAMES;

/// Processes that agree in these would meet at one store.
const JOB_VARIABLES: [&str; 5] =
    ["GRAYWIRE_KEY", "GRAYWIRE_STORE", "GRAYWIRE_JOB", "MASTER_PORT", "WORLD_SIZE"];
/// The places of some fields of `/proc/PID/stat`, after the command's name.
const STATE: usize = 0;
const PARENT: usize = 1;
const FLAGS: usize = 6;
const START_TICKS: usize = 19;
const TICK: Duration = Duration::from_millis(10);
/// The kernel's `PF_FORKNOEXEC`.
const IS_FORK: u64 = 0x40;
/// Its `PF_EXITING`. A large process takes seconds to go.
const IS_EXITING: u64 = 0x4;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// Stands for the machine and the namespace in which the ids below mean something.
    pub host: u64,
    pub rank: Rank,
    pub process: u32,
    start_ticks: u64,
    /// Stands for its command line and its working directory.
    command: u64,
    /// When it was started, and when it began to join.
    pub started_at: SystemTime,
    pub arrived_at: SystemTime,
    /// The nearest ancestor that is more than a wrapper of this rank.
    pub launcher: u32,
    /// The launcher, or if that is a subshell, its shell.
    script: u32,
    /// Whether the launcher is not expected to start every rank: a shell at a terminal, or one of several agents.
    is_piecemeal: bool,
}

impl Origin {
    pub fn of_this_process(rank: Rank) -> Self {
        let (process, arrived_at) = (std::process::id(), SystemTime::now());
        let launcher = launcher_of(process, rank);
        let is_fork = |&pid: &u32| number(pid, FLAGS).is_some_and(|it| it & IS_FORK != 0);
        let script = lineage(launcher).find(|pid| !is_fork(pid)).unwrap_or(launcher);
        let [here, all] = ["LOCAL_WORLD_SIZE", "WORLD_SIZE"]
            .map(|name| std::env::var(name).ok()?.parse::<u32>().ok());
        let is_piecemeal = here.is_some() && here < all || is_interactive_shell(script);
        let namespace = fs::metadata("/proc/self/ns/pid").map_or(0, |file| file.ino());
        let command = format!("{:?} {:?}", strings(process, "cmdline"), std::env::current_dir());
        let start_ticks = number(process, START_TICKS).unwrap_or(0);
        let uptime = ClockId::CLOCK_BOOTTIME.now().map_or(Duration::ZERO, Duration::from);
        // Rounded down, so that a process that began after another's arrival never seems the earlier.
        let age = uptime.saturating_sub(TICK.mul_f64((start_ticks + 1) as f64));
        Self {
            host: machine() ^ namespace,
            rank,
            process,
            start_ticks,
            command: digest(command.as_bytes()),
            started_at: arrived_at.checked_sub(age).unwrap_or(arrived_at),
            arrived_at,
            launcher,
            script,
            is_piecemeal,
        }
    }

    /// Whether it is of the job that `first` began, given the process that `last` had its rank. Several
    /// launchers may share a job, but none replaces another's rank: the rest may be orphans.
    pub fn may_join(self, first: Self, last: Option<Self>) -> bool {
        let may_share = self.is_piecemeal && first.is_piecemeal || self.script == first.script;
        self.is_kin(first) || may_share && last.is_none_or(|it| self.is_kin(it))
    }

    /// Whether one launcher started both. It may be a rank itself.
    pub fn is_kin(self, other: Self) -> bool {
        self.host == other.host
            && (self.launcher == other.launcher
                || self.launcher == other.process
                || self.process == other.launcher)
    }

    /// Whether the launcher of `other` has run the same command again.
    pub fn repeats(self, other: Self) -> bool {
        self.is_kin(other) && self.command == other.command
    }

    pub fn is_same_process(self, other: Self) -> bool {
        (self.host, self.process, self.start_ticks)
            == (other.host, other.process, other.start_ticks)
    }

    /// Whether it has neither ended nor been stopped. It must be of this host.
    pub fn is_running(self) -> bool {
        number(self.process, START_TICKS) == Some(self.start_ticks) && is_running(self.process)
    }

    /// Whether `other` is known to hold its rank no more: this process has taken it again, or sees that it has ended.
    pub fn succeeds(self, other: Self) -> bool {
        let has_ended = || match number(other.process, START_TICKS) {
            Some(ticks) => {
                ticks != other.start_ticks
                    || number(other.process, FLAGS).is_none_or(|it| it & IS_EXITING != 0)
            }
            None => kill(Pid::from_raw(other.process as i32), None) == Err(Errno::ESRCH),
        };
        self.host == other.host && (self.is_same_process(other) || has_ended())
    }

    /// The ranks of this process's job for which its launcher runs a process, even one that has yet to
    /// join. It must be of this host.
    pub fn launched_ranks(self) -> BTreeSet<Rank> {
        self.launched().into_iter().map(|(_, rank)| rank).chain([self.rank]).collect()
    }

    /// Whether its launcher runs a process with the variables of `other`'s rank, which is not that, or a wrapper
    /// or child of it. It may have adopted `other`, whose own launcher has ended. Both must be of this host.
    pub fn has_double_of(self, other: Self) -> bool {
        let root = |pid| lineage(pid).find(|&it| number(it, PARENT) == Some(self.launcher.into()));
        let alike = self.launched().into_iter().filter(|&(_, rank)| rank == other.rank);
        alike.filter_map(|(pid, _)| root(pid)).any(|it| Some(it) != root(other.process))
    }

    fn launched(self) -> Vec<(u32, Rank)> {
        let job = |variables: &[String]| {
            JOB_VARIABLES.map(|name| value_of(variables, name).map(String::from))
        };
        let own = job(&strings(std::process::id(), "environ"));
        let rank_of = |pid| {
            lineage(pid).skip(1).find(|&it| it == self.launcher).filter(|_| is_running(pid))?;
            let variables = strings(pid, "environ");
            // A store has the variables of the rank that started it.
            value_of(&variables, IS_STORE).is_none().then_some(())?;
            let rank =
                RANK_NAMES.iter().find_map(|name| value_of(&variables, name))?.parse().ok()?;
            (job(&variables) == own && launcher_of(pid, rank) == self.launcher)
                .then_some((pid, rank))
        };
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        let processes = entries.filter_map(|it| it.file_name().to_str()?.parse().ok());
        processes.filter_map(rank_of).collect()
    }
}

fn value_of<'a>(variables: &'a [String], name: &str) -> Option<&'a str> {
    variables.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('='))
}

fn field(pid: u32, place: usize) -> Option<String> {
    let bytes = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let stat = String::from_utf8_lossy(&bytes);
    stat.rsplit_once(')')?.1.split_whitespace().nth(place).map(Into::into)
}

fn number(pid: u32, place: usize) -> Option<u64> {
    field(pid, place)?.parse().ok()
}

fn is_running(pid: u32) -> bool {
    field(pid, STATE).is_some_and(|it| ["R", "S", "D"].contains(&it.as_str()))
}

/// A process, and then its ancestors.
fn lineage(pid: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(pid), |&pid| number(pid, PARENT)?.try_into().ok())
}

fn launcher_of(pid: u32, rank: Rank) -> u32 {
    lineage(pid).skip(1).find(|&pid| !is_wrapper(pid, rank)).unwrap_or(0)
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
        || command
            .replace(['"', '\''], "")
            .split([' ', '\n', ';', '('])
            .filter_map(rank_in)
            .eq([rank.to_string()])
}

/// Whether it is a shell that has no script, and reads from a terminal.
fn is_interactive_shell(pid: u32) -> bool {
    let command = strings(pid, "cmdline");
    let input = fs::read_link(format!("/proc/{pid}/fd/0")).unwrap_or_default();
    command.split_first().is_some_and(|(name, arguments)| {
        name.ends_with("sh") && arguments.iter().all(|it| it.starts_with('-'))
    }) && ["/dev/pts/", "/dev/tty"].iter().any(|it| input.to_string_lossy().starts_with(it))
}
