//! A wrapper's n-th run of a program meets only the other wrappers' n-th.
//!
//! Unnamed trials look alike, so only their order says which belong together. Any run that ends on
//! one rank alone puts that order off, whatever ended it. So each wrapper's runs are counted on its
//! own machine, where no kill, timeout or loss of the store changes the count. Once ranks have been
//! refused for their counts, nothing shows how to bring them together, and the wrapper begins no
//! unnamed job again. See `journal/counting-runs.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileTypeExt;
use std::sync::{Mutex, PoisonError};

use graywire_os::Error;
use graywire_os::host::{Ancestor, ancestors, digest, stat, ticks_since_boot};
use serde::{Deserialize, Serialize};

use crate::notes;
use crate::progress::{GROUP, SESSION, START_TICKS, command_line, field};

const OUT_OF_STEP: &str = "the ranks' wrappers are out of step, and two trials could be summed; \
    start the wrappers again, or give each job a GRAYWIRE_ATTEMPT of its own, which its retries keep";

/// Where this process has been counted, by its id, since a forked child has not.
static COUNTED: Mutex<Vec<(u32, Wrapper)>> = Mutex::new(Vec::new());

/// The processes that may run one program after another as a rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wrapper {
    /// The outermost, which keeps the count.
    task: u32,
    /// The one that has run this process's command.
    parent: u32,
    /// Stands for what is counted.
    topic: u32,
    /// This process's rank, if it may start other ranks too.
    rank: Option<u32>,
}

/// The runs that a wrapper had made before this one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs {
    /// How many had ended.
    pub count: u32,
    /// Whether one has ended without its job. Otherwise each was in step with the other ranks',
    /// and the counts differ only where runs go side by side.
    pub has_gap: bool,
    /// Stands for the last run of any of the wrapper's ranks, and for the nearest process that has
    /// lasted since then. Ranks that have the same were started afresh, by one script.
    driver: Option<u64>,
    is_refused: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Starting,
    Joined,
    Refused,
}

/// A run's id and birth, its rank, when it wrote this, and how far it had come.
type Note = ((u32, u64), Option<u32>, u64, Stage);

impl Wrapper {
    /// That of the first of a task's `line`, whose runs of these `words` it counts.
    pub(crate) fn of(line: &[Ancestor], words: &[String]) -> Self {
        let own = command_line(line[0].pid);
        // A profiler or `timeout` is given the command, and ends with it.
        let is_given =
            |it: &&Ancestor| command_line(it.pid).ends_with(own.get(1..).unwrap_or(&own));
        let task = line[line.len() - 1].pid;
        let parent = line.iter().find(|it| !is_given(it)).map_or(task, |it| it.pid);
        Self { task, parent, topic: topic(&words.join("\0")), rank: None }
    }

    /// With no launcher, any process of this one's session may be a loop, up to an interactive shell.
    /// A server gives what it starts a new session. So beyond that it is only scripts' shells,
    /// whatever has this `rank`, and whatever names a script below it, as `sudo` does.
    pub(crate) fn around(script: Option<&str>, rank: u32) -> Self {
        let mut scripts = BTreeSet::from_iter(script.map(file_name));
        let mut below = std::process::id();
        let mut is_inside = |it: &Ancestor| {
            let below = std::mem::replace(&mut below, it.pid);
            let shares = |place| field(it.pid, place) == field(below, place);
            let words = command_line(it.pid);
            let script = words.iter().skip(1).find(|it| !it.starts_with('-'));
            let is_shell =
                words.first().is_some_and(|it| it.ends_with("sh") && !it.ends_with("ssh"));
            let mut named = words.iter().flat_map(|it| it.split_whitespace().chain([it.as_str()]));
            let names_script = named.any(|it| scripts.contains(&file_name(it)));
            scripts.extend(script.filter(|_| is_shell).map(|it| file_name(it)));
            // An interactive shell gives each command a process group.
            shares(if is_shell { GROUP } else { SESSION })
                || is_shell && (script.is_some() || reads_script(it.pid, &words))
                || names_script
                || it.environment.get("RANK") == Some(&rank.to_string())
        };
        let mut all = ancestors();
        let mut line = vec![all.next().unwrap_or_default()];
        line.extend(all.take_while(|it| is_inside(it)));
        Self::of(&line, &[])
    }

    /// The same, if it may start several ranks with any commands. It counts the runs that come to
    /// one `place` as this `rank`.
    pub fn counting(self, place: &str, rank: u32) -> Self {
        Self { topic: topic(place), rank: Some(rank), ..self }
    }

    /// Stands for the process that runs this one, and that runs the next only when this has ended.
    pub fn mark(self) -> Option<u64> {
        (self.parent != std::process::id()).then(|| notes::mark(self.parent))
    }

    /// Counts this process as a run that has yet to get its job, and gives those before it.
    pub fn begin(self) -> Runs {
        let (pid, mut counted) = (std::process::id(), lock());
        if !counted.contains(&(pid, self)) {
            counted.push((pid, self));
        }
        self.note(Stage::Starting);
        // After an `exec` this process is as old as its wrapper.
        let birth = field(pid, START_TICKS).filter(|_| pid != self.task).unwrap_or(u64::MAX);
        let lines = notes::read(self.task, self.topic).unwrap_or_default();
        let all = Vec::from_iter(lines.iter().filter_map(|it| serde_json::from_str(it).ok()));
        self.runs(&all, birth, has_ended, |since| {
            let is_older = |pid| field(pid, START_TICKS).is_some_and(|it| it < since);
            let mut line = ancestors().map(|it| it.pid);
            notes::mark(line.find(|&it| it == self.task || is_older(it)).unwrap_or(pid))
        })
    }

    /// `lasting` stands for the nearest process of the line that was born before a given time.
    fn runs(
        self,
        notes: &[Note],
        birth: u64,
        has_ended: impl Fn((u32, u64)) -> bool,
        lasting: impl Fn(u64) -> u64,
    ) -> Runs {
        let mut latest = BTreeMap::from_iter(notes.iter().map(|it| ((it.0, it.1), *it)));
        latest.retain(|_, &mut (run, _, written, _)| written <= birth && has_ended(run));
        let last = latest.values().map(|it| it.2).max().filter(|_| self.rank.is_some());
        latest.retain(|_, it| it.1 == self.rank);
        Runs {
            count: latest.len() as u32,
            has_gap: latest.values().any(|it| it.3 != Stage::Joined),
            driver: last.map(|it| digest(format!("{it} {}", lasting(it)).as_bytes())),
            is_refused: notes.iter().any(|it| it.1 == self.rank && it.3 == Stage::Refused),
        }
    }

    /// With nowhere to write, runs go uncounted. A task that is this process has no next run.
    fn note(self, stage: Stage) {
        let pid = std::process::id();
        if pid != self.task {
            let run = (pid, field(pid, START_TICKS).unwrap_or(0));
            let note: Note = (run, self.rank, ticks_since_boot(), stage);
            let _ =
                notes::add(self.task, self.topic, &Vec::from_iter(serde_json::to_string(&note)));
        }
    }

    /// This process has joined a job.
    pub fn note_job() {
        Self::note_all(Stage::Joined);
    }

    /// This process's start has failed with this `error`.
    pub fn note_failure(error: &str) {
        if error.contains(OUT_OF_STEP) {
            Self::note_all(Stage::Refused);
        }
    }

    fn note_all(stage: Stage) {
        lock().iter().filter(|it| it.0 == std::process::id()).for_each(|it| it.1.note(stage));
    }
}

impl Runs {
    /// Refuses the start of a wrapper that has been found to be out of step.
    pub fn check(self) -> Result<(), Error> {
        match self.is_refused {
            true => Err(Error::Settings(format!("an earlier run has found that {OUT_OF_STEP}"))),
            false => Ok(()),
        }
    }

    /// Whether a run that has these before it may be of the same trial as the `other`.
    pub fn fits(self, other: Self) -> bool {
        self.count == other.count
            || !(self.has_gap || other.has_gap)
            || self.driver.is_some() && self.driver == other.driver
    }

    /// Why they do not fit, where `others` says who has the `other`.
    pub fn problem(self, rank: u32, others: &str, other: Self) -> Option<String> {
        let [own, theirs] = [self, other].map(|it| u64::from(it.count) + 1);
        (!self.fits(other)).then(|| {
            format!(
                "rank {rank} is its wrapper's run number {own}, but {others} number {theirs}, so \
                 {OUT_OF_STEP}"
            )
        })
    }
}

/// Whether a shell's commands come from a file, a pipe or a socket, as with `ssh host bash <<EOF`.
fn reads_script(shell: u32, words: &[String]) -> bool {
    let is_interactive =
        |it: &String| it.starts_with('-') && !it.starts_with("--") && it.contains('i');
    !words.iter().skip(1).any(is_interactive)
        && std::fs::metadata(format!("/proc/{shell}/fd/0"))
            .is_ok_and(|it| !it.file_type().is_char_device())
}

fn file_name(word: &str) -> String {
    word.rsplit('/').find(|it| !it.is_empty()).unwrap_or(word).into()
}

fn topic(text: &str) -> u32 {
    digest(format!("runs {text}").as_bytes()) as u32
}

fn lock() -> std::sync::MutexGuard<'static, Vec<(u32, Wrapper)>> {
    COUNTED.lock().unwrap_or_else(PoisonError::into_inner)
}

fn has_ended((pid, birth): (u32, u64)) -> bool {
    stat(pid).is_none_or(|it| {
        it.first().is_some_and(|it| it == "Z") || it.get(START_TICKS) != Some(&birth.to_string())
    })
}

#[cfg(test)]
mod tests;
