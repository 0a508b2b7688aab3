//! What a process can find out about the program that it runs, in its launcher's task.
//!
//! A launcher names its start once, and a wrapper in a task may run several programs under that
//! name. Those are different jobs. A task that runs only one program needs no telling apart, so
//! its ranks may have any commands. See `journal/who-is-in-a-job.md`.
//!
//! Arguments may hold secrets, and PyTorch's store has no readers' check. So an origin has only
//! the script's name, digests, and the small numbers among the arguments.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use graywire_os::host::{Ancestor, ancestors, digest, stat};
use serde::{Deserialize, Serialize};

/// Places in [`stat`].
const PARENT: usize = 1;
const CHILDRENS_FAULTS: usize = 8;
/// More page faults than a shell's `mkdir` or `hostname` takes, and fewer than Python's start.
const A_PROGRAMS_FAULTS: u64 = 400;

static COMMAND: Mutex<Option<Command>> = Mutex::new(None);

/// What a process runs.
#[derive(Clone)]
pub struct Command {
    /// The program or the script, and its arguments.
    pub words: Vec<String>,
    /// Where it began, as far as that is known.
    pub directory: Option<PathBuf>,
}

/// Says which script an interpreter runs, in place of the interpreter's own command line.
pub fn set_command(command: Command) {
    *COMMAND.lock().unwrap_or_else(PoisonError::into_inner) = Some(command);
}

/// A process's place in its launcher's task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The process that the launcher started, or the outermost of its descendants that is seen.
    pub task: u32,
    /// Whether the user has named the start, and so has said which processes are one job.
    pub is_named: bool,
    /// Stands for Slurm's step or the `mpirun`, which a launch that the user has named does not show.
    pub start: Option<u64>,
    /// Whether the task may run other programs.
    pub is_wrapped: bool,
    /// The script's name, without its directory.
    pub script: String,
    /// Stands for the command, and for its directory if the wrapper chose that.
    pub program: u64,
    /// The same, with the directory in any case. A wrapper that has used `exec` leaves no trace.
    placed: u64,
    /// The `program`, without the host's name and the `numbers`.
    shape: u64,
    numbers: Vec<u16>,
    /// The launcher's rank, local rank and number of the node.
    seat: [Option<u32>; 3],
    /// The page faults of what the wrappers have run to its end, which is all the trace it leaves.
    earlier_faults: u64,
}

impl Origin {
    /// The task is the line of ancestors of which `is_inside` holds.
    pub(crate) fn find(
        is_inside: impl Fn(&Ancestor) -> bool,
        seat: [Option<u32>; 3],
        is_named: bool,
    ) -> Self {
        let mut line = ancestors();
        let own = line.next().unwrap_or_default();
        let wrappers = Vec::from_iter(line.take_while(is_inside));
        let task = wrappers.last().unwrap_or(&own);
        // In a container, whatever is between the launcher and its first process is hidden.
        let launcher = field(task.pid, PARENT).unwrap_or(1);
        let own_words = command_line(own.pid);
        let given = COMMAND.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let Command { mut words, directory } = given.unwrap_or_else(|| Command {
            words: own_words.clone(),
            directory: std::env::current_dir().ok(),
        });
        let script = words.first().and_then(|it| Path::new(it).file_name()).unwrap_or_default();
        let script = script.to_string_lossy().into_owned();

        // A shell says in `PWD` where it runs a command, whatever the program has done since.
        let is_shell =
            |it: &Ancestor| command_line(it.pid).first().is_some_and(|it| it.ends_with("sh"));
        let is_given = command_line(task.pid).ends_with(&words);
        let parent = wrappers.first().filter(|it| !is_given && !is_shell(it));
        let parents = parent.and_then(|it| working_directory(it.pid.into()));
        let shells = own.environment.get("PWD").filter(|&it| {
            let is_launchers = fs::canonicalize(it).ok() == working_directory(launcher);
            launcher == 0 || Some(it) != task.environment.get("PWD") && !is_launchers
        });
        let directory = directory.filter(|it| parents.as_ref().is_some_and(|other| it != other));
        let directory = directory.or_else(|| fs::canonicalize(shells?).ok());
        let place =
            directory.clone().or_else(|| fs::canonicalize(own.environment.get("PWD")?).ok());
        let is_fork = wrappers.iter().any(|it| command_line(it.pid) == own_words);
        let placed = digest(format!("{words:?} {place:?} {is_fork}").as_bytes());
        words.extend(directory.map(|it| format!("in {}", it.display())));
        if is_fork {
            words.push("in a fork".into());
        }
        // A profiler, `numactl` or `time` is given the command, and runs nothing else.
        let is_only = wrappers.is_empty() || command_line(task.pid).ends_with(&words);
        let faults = wrappers.iter().filter_map(|it| field(it.pid, CHILDRENS_FAULTS));
        Self {
            task: task.pid,
            is_named,
            is_wrapped: launcher == 0 || !is_only,
            script,
            placed,
            seat,
            earlier_faults: faults.sum(),
            ..Self::of(&words.join("\0"))
        }
    }

    fn of(command: &str) -> Self {
        let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let (text, mut shape, mut numbers) = (command.replace(host.trim(), ""), vec![], vec![]);
        for word in text.split(|it: char| !it.is_alphanumeric()) {
            let stem = word.trim_end_matches(|it: char| it.is_ascii_digit());
            let number = word[stem.len()..].parse::<u16>().ok();
            shape.push(if number.is_some() { stem } else { word });
            numbers.extend(number);
        }
        let marks = text.replace(char::is_alphanumeric, "");
        Self {
            task: 0,
            is_named: false,
            start: None,
            is_wrapped: true,
            script: String::new(),
            program: digest(command.as_bytes()),
            placed: digest(command.as_bytes()),
            shape: digest(format!("{shape:?} {marks} {}", numbers.len()).as_bytes()),
            numbers,
            seat: [None; 3],
            earlier_faults: 0,
        }
    }

    /// Whether this process and the `other` may be two ranks of one job.
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.may_replace(other) || self.differs_by_seat(other) && self.is_in_step_with(other)
    }

    /// Whether it may hold the same rank as the `other`.
    pub fn may_replace(&self, other: &Self) -> bool {
        let is_same = self.program == other.program || self.placed == other.placed;
        let is_in_doubt = self.is_wrapped || other.is_wrapped;
        self.is_named || other.is_named || !is_in_doubt || is_same
    }

    /// Whether both come from one task, and so have been made ranks of a job by that task itself.
    pub fn shares_a_task_with(&self, other: &Self) -> bool {
        (self.task, self.seat[0]) == (other.task, other.seat[0])
    }

    /// Whether the commands differ only in each one's own numbers, as with `--rank $RANK`.
    fn differs_by_seat(&self, other: &Self) -> bool {
        let is_seat = |pair| self.seat.into_iter().zip(other.seat).any(|it| it == pair);
        let mut pairs = self.numbers.iter().zip(&other.numbers);
        (self.shape, self.is_wrapped) == (other.shape, other.is_wrapped)
            && pairs.all(|(&a, &b)| a == b || is_seat((Some(a.into()), Some(b.into()))))
    }

    /// A sweep's `--seed 1` on rank 1 looks like a rank, but its wrapper has run one program more.
    fn is_in_step_with(&self, other: &Self) -> bool {
        self.earlier_faults.abs_diff(other.earlier_faults) < A_PROGRAMS_FAULTS
    }
}

fn field(pid: u32, place: usize) -> Option<u64> {
    stat(pid)?.get(place)?.parse().ok()
}

fn working_directory(pid: u64) -> Option<PathBuf> {
    fs::read_link(format!("/proc/{pid}/cwd")).ok()
}

fn command_line(pid: u32) -> Vec<String> {
    let bytes = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    String::from_utf8_lossy(&bytes).split_terminator('\0').map(Into::into).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wrapped(rank: u32, command: &str) -> Origin {
        Origin { seat: [Some(rank), Some(rank % 8), Some(rank / 8)], ..Origin::of(command) }
    }

    #[test]
    fn wrapped_commands_may_differ_only_in_each_ranks_own_numbers() {
        let first = wrapped(0, "a.py --lr 0.1 --log rank0.txt cuda:0 --node=0");
        for (command, is_one_job) in [
            ("a.py --lr 0.1 --log rank0.txt cuda:0 --node=0", true),
            ("a.py --lr 0.1 --log rank11.txt cuda:3 --node=1", true),
            ("a.py --lr 0.3 --log rank11.txt cuda:3 --node=1", false),
            ("a.py --lr 0.1 --log rank12.txt cuda:3 --node=1", false),
            ("a.py --lr 0-1 --log rank0.txt cuda:0 --node=0", false),
            ("b.py --lr 0.1 --log rank0.txt cuda:0 --node=0", false),
        ] {
            let other = wrapped(11, command);
            assert_eq!([first.agrees_with(&other), other.agrees_with(&first)], [is_one_job; 2]);
        }
    }

    #[test]
    fn the_next_trial_of_a_sweep_does_not_pass_for_a_rank() {
        for earlier_faults in [0, 60_000] {
            let behind = Origin { earlier_faults, ..wrapped(0, "a.py --seed 0") };
            let ahead =
                Origin { earlier_faults: earlier_faults + 900, ..wrapped(1, "a.py --seed 1") };
            assert!(!behind.agrees_with(&ahead));
        }
    }

    #[test]
    fn programs_are_compared_only_if_a_wrapper_chose_one_and_the_user_has_not_named_the_start() {
        let plain = |rank, command| Origin { is_wrapped: false, ..wrapped(rank, command) };
        assert!(plain(0, "a.py").agrees_with(&plain(1, "b.py")));
        assert!(!wrapped(0, "a.py").agrees_with(&plain(1, "b.py")));
        assert!(Origin { is_named: true, ..wrapped(0, "a.py") }.may_replace(&wrapped(0, "b.py")));
    }
}
