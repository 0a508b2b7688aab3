//! Tells apart the runs of one command that a wrapper makes with different variables or directories.
//!
//! Those differ between one job's ranks too, so a difference alone shows nothing. But if another
//! rank has a value that this task gave to *another* run of the command, it is that run's partner.
//! Runs that are under way are found in `/proc`. Each also leaves a note for those that follow it.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use graywire_os::host::{Ancestor, digest};
use serde::{Deserialize, Serialize};

use crate::notes;
use crate::progress::{CHILDRENS_FAULTS, children, command_line, field, working_directory};

/// The shell's own variables.
const INCIDENTAL: [&str; 4] = ["_", "PWD", "OLDPWD", "SHLVL"];

/// Digests, each of a name and its value.
type Values = BTreeSet<u32>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    /// What the wrappers have given this run.
    pub own: Values,
    /// What they have given other runs, and not this one.
    others: Values,
}

impl Trial {
    /// That of the first of a task's `line`, which runs these `words` in this `directory`.
    pub fn find(line: &[Ancestor], words: &[String], directory: Option<&Path>) -> Self {
        let (process, task) = (&line[0], &line[line.len() - 1]);
        let own = values(process, Some(task), directory);
        let command = digest(words.join("\0").as_bytes()) as u32;
        // With nowhere to write, only runs that are side by side are told apart.
        let news = if line.len() > 1 { own.clone() } else { Values::new() };
        let has_run_any = line.len() > 1 || field(task.pid, CHILDRENS_FAULTS) > Some(0);
        let notes = has_run_any.then(|| exchange_notes(task.pid, command, &news).ok());
        let mut others = notes.flatten().unwrap_or_default();

        let is_outside = |pid: &u32| line.iter().all(|it| it.pid != *pid);
        let mut rest =
            Vec::from_iter(line[1..].iter().flat_map(|it| children(it.pid)).filter(is_outside));
        let own_words = command_line(process.pid);
        while let Some(pid) = rest.pop() {
            match Ancestor::of(pid).filter(|_| command_line(pid) == own_words) {
                Some(it) => {
                    others.extend(values(&it, Some(task), working_directory(pid.into()).as_deref()))
                }
                None => rest.extend(children(pid)),
            }
        }
        // A wrapper that has used `exec` is this process, so all its variables are looked at.
        Self { own, others: &others - &values(process, None, directory) }
    }

    pub fn is_apart_from(&self, other: &Self) -> bool {
        !(self.others.is_disjoint(&other.own) && other.others.is_disjoint(&self.own))
    }
}

/// Notes that this process, its parent's child of this `number`, starts a job. Says whether it is
/// known that no earlier child has.
pub fn is_first_child_with_a_job(number: u32) -> bool {
    const CHILDREN: u32 = 0;
    let earlier = exchange_notes(std::os::unix::process::parent_id(), CHILDREN, &[number].into());
    earlier.is_ok_and(|all| all.iter().all(|&it| it >= number))
}

/// The `directory`, and the variables with which a `process` began and its `task` did not.
fn values(process: &Ancestor, task: Option<&Ancestor>, directory: Option<&Path>) -> Values {
    let counts = |&(name, value): &(&String, &String)| {
        !(INCIDENTAL.contains(&name.as_str()) || name.starts_with("GRAYWIRE_"))
            && task.is_none_or(|it| it.environment.get(name) != Some(value))
    };
    let variables = process.environment.iter().filter(counts).map(|it| format!("{it:?}"));
    variables
        .chain(directory.map(|it| format!("{it:?}")))
        .map(|it| digest(it.as_bytes()) as u32)
        .collect()
}

/// Adds `news` to the values that the `task` has given this `command`, and returns the earlier ones.
fn exchange_notes(task: u32, command: u32, news: &Values) -> io::Result<Values> {
    let known = Values::from_iter(notes::read(task, command)?.iter().flat_map(|it| it.parse()));
    let news = Vec::from_iter(news.difference(&known).map(u32::to_string));
    if !news.is_empty() {
        let _ = notes::add(task, command, &news);
    }
    Ok(known)
}
