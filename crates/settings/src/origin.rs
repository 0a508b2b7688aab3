//! What a process can find out about the program that it runs, in its launcher's task.
//!
//! A launcher names its start once, and a wrapper in a task may run several programs under that
//! name. Those are different jobs. A task that runs only one program needs no telling apart, so
//! its ranks may have any commands. See `journal/who-is-in-a-job.md`.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use graywire_os::host::{Ancestor, ancestors, digest};
use serde::{Deserialize, Serialize};

use crate::likeness::{Likeness, OwnNumbers};
use crate::progress::{PARENT, Progress, command_line, field, working_directory};
use crate::trial::Trial;
use crate::wrapper::Wrapper;

/// An option with one of these in its name says where a rank runs, and not what.
const PLACING: [&str; 6] = ["RANK", "LOCAL", "NODE", "DEVICE", "GPU", "CUDA"];

static COMMAND: Mutex<Option<Command>> = Mutex::new(None);

/// What a process runs.
#[derive(Clone, Default)]
pub struct Command {
    /// The program or the script, and its arguments.
    pub words: Vec<String>,
    /// Where it began, as far as that is known.
    pub directory: Option<PathBuf>,
    /// Whether the program itself cannot have gone there.
    pub is_directory_sure: bool,
    /// Whether it is a child that the program has made of itself, by another command.
    pub is_spawned: bool,
}

/// Says which script an interpreter runs, in place of the interpreter's own command line.
pub fn set_command(command: Command) {
    *COMMAND.lock().unwrap_or_else(PoisonError::into_inner) = Some(command);
}

impl Wrapper {
    /// That of this process's script as this `rank`, if it has no launcher.
    pub fn by_hand(rank: u32) -> Self {
        let command = COMMAND.lock().unwrap_or_else(PoisonError::into_inner).clone();
        Self::around(command.unwrap_or_default().words.first().map(String::as_str), rank)
    }
}

/// What an interpreter knows of a call that starts a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Caller {
    /// Stands for every line of the program that the call is within.
    pub site: u64,
    /// This process's number among the children that its parent has made of itself, or 0.
    pub child: u32,
    /// How often its launcher has started the task again.
    pub restarts: u32,
    /// What it and the other threads are running.
    pub threads: Threads,
}

/// The functions that a process's threads run, as Bloom filters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Threads {
    /// The caller's.
    pub own: u64,
    /// All the rest.
    pub others: u64,
    /// Stands for the process, whose threads may be the ranks of one job.
    pub process: u64,
    /// Whether the caller is another thread than the main one.
    pub is_spawned: bool,
}

impl Threads {
    /// Whether each caller's counterpart may be another thread of the other's process. A spawned
    /// thread's may have yet to begin, or have ended.
    pub fn are_crossed_with(self, other: Self) -> bool {
        let are_seen = self.own & !other.others == 0 && other.own & !self.others == 0;
        self.process != other.process
            && self.own != other.own
            && (are_seen || self.is_spawned && other.is_spawned)
            && self.own.min(other.own) > 0
    }
}

/// A process's place in its launcher's task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The process that the launcher started, or the outermost of its descendants that is seen.
    pub task: u32,
    /// Whether the user has named the start or the job, and so has said which processes are one job.
    /// Nothing that is inferred of the program then counts.
    pub is_named: bool,
    /// Whether that name is the whole start's.
    pub has_launch: bool,
    /// Stands for Slurm's step or the `mpirun`, which a launch that the user has named does not show.
    pub start: Option<u64>,
    /// Stands for Slurm's job.
    pub allocation: Option<u64>,
    /// Whether the task may run other programs.
    pub is_wrapped: bool,
    /// Whether its program has made it, as `multiprocessing` does, and may have a job of its own.
    pub is_child: bool,
    /// How often its launcher has started this rank again. `None` if the user has named the job.
    pub restarts: Option<u32>,
    /// The script's name, without its directory.
    pub script: String,
    /// What counts the runs of its command.
    pub wrapper: Wrapper,
    /// How far its wrappers had come.
    pub progress: Progress,
    /// The same, less what its own script had run before it started this process.
    scripts_progress: Progress,
    /// With its directory, if the wrapper chose that.
    command: Likeness,
    /// The same, where only its name can show that a number is the rank's own.
    named_command: Likeness,
    /// The command with the directory in any case. A wrapper that has used `exec` leaves no trace.
    placed: u64,
    trial: Trial,
    /// Whether its wrapper has numbered it, and so may have given it any arguments of its own.
    is_renumbered: bool,
    /// Whether its task may have several ranks, whose own numbers the launcher does not know.
    pub is_one_of_several: bool,
    seat: OwnNumbers,
}

impl Origin {
    /// The task is the line of ancestors of which `is_inside` holds.
    pub(crate) fn find(
        is_inside: impl Fn(&Ancestor) -> bool,
        seat: OwnNumbers,
        is_named: bool,
    ) -> Self {
        let mut all = ancestors();
        let mut line = vec![all.next().unwrap_or_default()];
        line.extend(all.take_while(is_inside));
        let (own, task) = (&line[0], &line[line.len() - 1]);
        // In a container, whatever is between the launcher and its first process is hidden.
        let launcher = field(task.pid, PARENT).unwrap_or(1);
        let own_words = command_line(own.pid);
        let given = COMMAND.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let command = given.unwrap_or_else(|| Command {
            words: own_words.clone(),
            directory: std::env::current_dir().ok(),
            ..Command::default()
        });
        let words = &command.words;
        let script = words.first().and_then(|it| Path::new(it).file_name()).unwrap_or_default();

        let commands = Vec::from_iter(line.iter().map(|it| command_line(it.pid)));
        let is_child = command.is_spawned && line.len() > 1 || commands[1..].contains(&own_words);
        // A profiler, `numactl` or `time` is given the command, and runs nothing else.
        let outermost = commands.iter().rposition(|it| it.ends_with(words) || *it == own_words);
        let outermost = outermost.unwrap_or(0).max(command.is_spawned.into()).min(line.len() - 1);
        let is_given = outermost == line.len() - 1;
        let directory = wrappers_directory(&command, &line, launcher, is_given);
        let place = directory.clone().or_else(|| shells_directory(own));

        let program = |it: &Ancestor| fs::read_link(format!("/proc/{}/exe", it.pid)).ok();
        let runs_script = |(it, theirs): (&Ancestor, &Vec<String>)| {
            let mut theirs = theirs.iter().skip(1).skip_while(|it| it.starts_with('-'));
            program(it) == program(own)
                && theirs.next().is_some_and(|it| Path::new(it).file_name() == Some(script))
                && theirs.eq(words.iter().skip(1))
        };
        let first_run = line.iter().zip(&commands).rposition(runs_script).unwrap_or(0);

        let host = fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let text = format!("{}\0{directory:?}", spell(words));
        Self {
            task: task.pid,
            is_named,
            has_launch: false,
            wrapper: Wrapper::of(&line, words),
            start: None,
            allocation: None,
            is_wrapped: launcher == 0
                || line.len() > 1 && (is_child || directory.is_some())
                || !is_given,
            is_child,
            script: script.to_string_lossy().into_owned(),
            progress: Progress::of(&line[outermost..]),
            scripts_progress: Progress::of(&line[first_run.max(outermost)..]),
            // With the wrappers hidden, only its name can show that a number is the rank's own.
            command: Likeness::of(&text, host.trim(), |name| launcher != 0 || is_placing(name)),
            named_command: Likeness::of(&text, host.trim(), is_placing),
            placed: digest(format!("{words:?} {place:?}").as_bytes()),
            trial: if is_named {
                Trial::default()
            } else {
                Trial::find(&line, words, command.directory.as_deref())
            },
            is_renumbered: false,
            is_one_of_several: false,
            restarts: None,
            seat,
        }
    }

    /// The same in a job that has more ranks than the launcher has `tasks`.
    pub fn in_a_larger_job(mut self, tasks: u32) -> Self {
        // The task's children and their siblings are ranks, and not one for each job.
        (self.is_child, self.progress) = (false, Progress { elders: 0, ..self.scripts_progress });
        (self.trial, self.is_one_of_several) = (Trial::default(), true);
        // Or the ranks have been started in several steps, such as one for each node.
        if self.has_launch || tasks == 1 {
            self.start = self.allocation.filter(|_| !self.has_launch);
        }
        self
    }

    /// The same for a rank that its wrapper has numbered. Only its script counts, and that only
    /// if one wrapper has come further than another.
    pub fn numbered_by_its_wrapper(self) -> Self {
        Self { is_renumbered: true, start: None, ..self.in_a_larger_job(1) }
    }

    /// Stands for the command, and for its directory if the wrapper chose that.
    pub fn program(&self) -> u64 {
        self.command.exact ^ u64::from(self.is_child)
    }

    /// Stands for this program as this rank.
    pub fn seated_program(&self) -> u64 {
        digest(format!("{} {:?}", self.program(), self.seat).as_bytes())
    }

    /// Whether this process and the `other` may be two ranks of one job.
    pub fn agrees_with(&self, other: &Self) -> bool {
        // A sweep's `--seed 1` on rank 1 looks like a rank, but its wrapper has started one program more.
        self.may_replace(other)
            || (self.is_wrapped, self.is_child) == (other.is_wrapped, other.is_child)
                && self.command.is_like(self.seat, &other.command, other.seat)
                && (self.progress.is_in_step_with(other.progress) || self.is_like(other))
                && !self.trial.is_apart_from(&other.trial)
    }

    /// Whether their commands differ at most in each one's host, and in numbers that are named as its own.
    pub fn is_like(&self, other: &Self) -> bool {
        self.named_command.is_like(self.seat, &other.named_command, other.seat)
    }

    /// Whether it may hold the same rank as the `other`.
    pub fn may_replace(&self, other: &Self) -> bool {
        let (is_one_script, is_in_step) =
            (self.script == other.script, self.progress.is_in_step_with(other.progress));
        let is_same = self.command.exact == other.command.exact
            || self.placed == other.placed
            || self.is_one_of_several && is_one_script && is_in_step
            || (self.is_renumbered || other.is_renumbered) && (is_one_script || is_in_step);
        let is_one_program =
            !(self.is_wrapped || other.is_wrapped) || is_same && self.is_child == other.is_child;
        self.is_named || other.is_named || is_one_program && !self.trial.is_apart_from(&other.trial)
    }

    /// The launcher's number for its task.
    pub fn rank(&self) -> Option<u32> {
        self.seat[0]
    }

    /// Whether both come from one task, and so have been made ranks of a job by that task itself.
    pub fn shares_a_task_with(&self, other: &Self) -> bool {
        (self.task, self.seat[0]) == (other.task, other.seat[0])
    }
}

/// The directory of the first of a `line`, if it is known that a wrapper chose that.
fn wrappers_directory(
    command: &Command,
    line: &[Ancestor],
    launcher: u64,
    is_given: bool,
) -> Option<PathBuf> {
    let (own, task) = (line.first()?, line.last()?);
    let is_shell =
        |it: &Ancestor| command_line(it.pid).first().is_some_and(|it| it.ends_with("sh"));
    let parent = line.get(1).filter(|it| !is_given && !is_shell(it));
    let parents = parent.and_then(|it| working_directory(it.pid.into()));
    let is_new = |it: &PathBuf| {
        let first = [working_directory(launcher), shells_directory(task)];
        launcher == 0 || !first.contains(&Some(it.clone()))
    };
    let is_chosen = |it: &PathBuf| {
        let is_profilers = is_given && working_directory(task.pid.into()).as_ref() == Some(it);
        parents.as_ref().is_some_and(|other| it != other)
            || command.is_directory_sure && is_new(it) && !is_profilers
    };
    command.directory.clone().filter(is_chosen).or_else(|| shells_directory(own).filter(is_new))
}

/// A shell says in `PWD` where it runs a command, whatever the program has done since.
fn shells_directory(process: &Ancestor) -> Option<PathBuf> {
    fs::canonicalize(process.environment.get("PWD")?).ok()
}

/// The `words` as one text, in which the value of an option such as `--seed` is no rank's own number.
fn spell(words: &[String]) -> String {
    let (mut text, mut previous) = (String::new(), "");
    for word in words.iter().flat_map(|it| it.split_inclusive('=')) {
        let is_fixed =
            previous.starts_with('-') && !is_placing(previous) && word.parse::<u16>().is_ok();
        text.extend([word, if is_fixed { "x\0" } else { "\0" }]);
        previous = word;
    }
    text
}

fn is_placing(name: &str) -> bool {
    PLACING.iter().any(|it| name.to_ascii_uppercase().contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wrapped(rank: u32, command: &str) -> Origin {
        let named_command = Likeness::of(command, "host", is_placing);
        let command = Likeness::of(command, "host", |_| true);
        Origin {
            task: 0,
            is_named: false,
            start: None,
            allocation: None,
            is_wrapped: true,
            is_child: false,
            script: String::new(),
            progress: Progress::default(),
            scripts_progress: Progress::default(),
            placed: command.exact,
            command,
            named_command,
            trial: Trial::default(),
            is_renumbered: false,
            is_one_of_several: false,
            has_launch: false,
            wrapper: Wrapper::default(),
            restarts: None,
            seat: [Some(rank), Some(rank % 8), Some(rank / 8)],
        }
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
        for faults in [0, 60_000] {
            let behind =
                Origin { progress: Progress { faults, elders: 0 }, ..wrapped(0, "a.py --seed 0") };
            for progress in
                [Progress { faults: faults + 900, elders: 0 }, Progress { faults, elders: 1 }]
            {
                assert!(!behind.agrees_with(&Origin { progress, ..wrapped(1, "a.py --seed 1") }));
            }
        }
    }

    #[test]
    fn a_number_that_is_named_as_the_rank_is_that_whatever_the_wrappers_have_run() {
        let progress = Progress { faults: 60_000, elders: 0 };
        let ahead = Origin { progress, ..wrapped(1, "a.py --rank 1") };
        assert!(wrapped(0, "a.py --rank 0").agrees_with(&ahead));
    }

    #[test]
    #[should_panic(expected = "SD2")]
    fn known_issue_wrappers_that_have_run_one_large_program_seem_out_of_step() {
        let after = |faults, it| Origin { progress: Progress { faults, elders: 0 }, ..it };
        let first = after(60_000, wrapped(0, "a.py log0.txt"));
        assert!(first.agrees_with(&after(60_500, wrapped(1, "a.py log1.txt"))), "SD2");
    }

    #[test]
    fn programs_are_compared_only_if_a_wrapper_chose_one_and_the_user_has_not_named_the_start() {
        let plain = |rank, command| Origin { is_wrapped: false, ..wrapped(rank, command) };
        assert!(plain(0, "a.py").agrees_with(&plain(1, "b.py")));
        assert!(!wrapped(0, "a.py").agrees_with(&plain(1, "b.py")));
        assert!(Origin { is_named: true, ..wrapped(0, "a.py") }.may_replace(&wrapped(0, "b.py")));
    }
}
