//! What the callers saw, and what was done to them: all that P1 and P2 are judged from.
//!
//! A history is stored as JSON, one [`Line`] a line, in any order and over any number of files. All
//! its times are on one clock.

use std::io::{self, BufRead, Write};
use std::time::Duration;

use graywire_engine::Error;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use crate::{CallId, Inspection, Problem};

/// One thing that a rank's process did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The rank.
    pub rank: Rank,
    /// How many processes held it before this one.
    pub incarnation: u32,
    /// When.
    pub at: Time,
    /// What.
    pub act: Act,
}

/// What a process did. It may die between any two of these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Act {
    /// It entered a call, labelled with the problem's step.
    Called {
        /// The call.
        problem: Problem,
        /// How long it may take.
        deadline: Duration,
    },
    /// The call returned.
    Returned {
        /// Which.
        id: CallId,
        /// How.
        outcome: Outcome,
    },
    /// It checked the result of a call that was OK.
    Inspected {
        /// Which.
        id: CallId,
        /// What it found.
        inspection: Inspection,
    },
    /// It checked its buffer after a call that was not OK.
    Compared {
        /// Which.
        id: CallId,
        /// Whether the input was still there.
        intact: bool,
    },
    /// It learnt why a call that was not OK may have given up early.
    Starved {
        /// Which.
        id: CallId,
        /// The longest recent wait for a core, by the scheduler's count.
        wait: Duration,
    },
}

impl Act {
    /// The call that it concerns.
    pub fn id(&self) -> CallId {
        match self {
            Self::Called { problem: Problem { id, .. }, .. }
            | Self::Returned { id, .. }
            | Self::Inspected { id, .. }
            | Self::Compared { id, .. }
            | Self::Starved { id, .. } => *id,
        }
    }

    /// Checks `rank`'s buffer after a call that ended so, which takes time: keep it off timed paths.
    pub fn after(problem: &Problem, rank: Rank, outcome: &Outcome, buffer: &[u8]) -> Self {
        let id = problem.id;
        match outcome {
            Outcome::Ok => Self::Inspected { id, inspection: problem.inspect(rank, buffer) },
            _ => Self::Compared { id, intact: problem.is_intact(rank, buffer) },
        }
    }
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// With a result.
    Ok,
    /// With the claim that it has a result on no rank.
    Failed {
        /// The step that the error named.
        step: u64,
        /// The reason that it gave.
        cause: String,
    },
    /// With no claim about other ranks.
    Fenced {
        /// The step that the error named.
        step: u64,
    },
    /// In a way that the promises do not allow.
    Other(String),
}

impl Outcome {
    /// The outcome of a call that returned `result`.
    pub fn of<T>(result: &Result<T, Error>) -> Self {
        match result {
            Ok(_) => Self::Ok,
            Err(Error::Failed { step, cause, .. }) => {
                Self::Failed { step: *step, cause: cause.to_string() }
            }
            Err(Error::Fenced { step }) => Self::Fenced { step: *step },
            Err(other) => Self::Other(other.to_string()),
        }
    }
}

/// Something done to the job that may excuse an error or a delay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disturbance {
    /// When it began.
    pub from: Time,
    /// When it ended, or [`Time::NEVER`].
    pub until: Time,
    /// What it was.
    pub harm: Harm,
}

impl Disturbance {
    /// Whether it was in force at any time from `from` to `until`.
    pub(crate) fn overlaps(&self, from: Time, until: Time) -> bool {
        self.from <= until && self.until >= from
    }
}

/// The kinds of disturbance that the promises tell apart.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Harm {
    /// These ranks had no process.
    Killed(Vec<Rank>),
    /// These ranks did not run.
    Paused(Vec<Rank>),
    /// These ranks were cut off from the rest and from the store.
    CutOff(Vec<Rank>),
    /// The store was dead, paused or cut off.
    StoreOut,
    /// Links or switches lost, delayed or crowded out frames.
    Network,
    /// Ranks disagreed on a call, which the history leaves out.
    #[serde(rename = "quarrel")]
    Mismatch,
}

/// One line of a history file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Line {
    /// Written by a rank.
    Entry(Entry),
    /// Written by whoever injects the faults.
    Disturbance(Disturbance),
    /// When the ranks were stopped. Calls that were not yet due then need not have returned.
    Ended(Time),
    /// [`History::deciders`].
    Deciders(Vec<Rank>),
}

impl Line {
    /// Writes the line in one piece, so that a process killed meanwhile leaves all of it or none.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let mut text = serde_json::to_vec(self)?;
        text.push(b'\n');
        out.write_all(&text)
    }
}

/// A whole job's history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// What the ranks did.
    pub entries: Vec<Entry>,
    /// What was done to the job.
    pub disturbances: Vec<Disturbance>,
    /// When the ranks were stopped; at least the time of the last entry.
    pub ended: Time,
    /// The communicator's root and witnesses. Empty if they are not known.
    #[serde(default)]
    pub deciders: Vec<Rank>,
}

impl History {
    /// Adds the lines of one file. The error names the first line that makes no sense.
    pub fn read(&mut self, file: impl BufRead) -> io::Result<()> {
        for (number, text) in (1..).zip(file.lines()) {
            let invalid = |why: &dyn std::fmt::Display| {
                io::Error::new(io::ErrorKind::InvalidData, format!("line {number}: {why}"))
            };
            match serde_json::from_str(&text?).map_err(|error| invalid(&error))? {
                Line::Entry(Entry { act: Act::Called { problem, .. }, .. })
                    if !problem.is_possible() =>
                {
                    return Err(invalid(&"no job makes so large a call"));
                }
                Line::Entry(entry) => {
                    self.ended = self.ended.max(entry.at);
                    self.entries.push(entry);
                }
                Line::Disturbance(disturbance) => self.disturbances.push(disturbance),
                Line::Deciders(deciders) => self.deciders = deciders,
                Line::Ended(at) => self.ended = self.ended.max(at),
            }
        }
        Ok(())
    }

    /// Writes the whole history as one file.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let disturbances = self.disturbances.iter().cloned().map(Line::Disturbance);
        let entries = self.entries.iter().cloned().map(Line::Entry);
        let last = [Line::Deciders(self.deciders.clone()), Line::Ended(self.ended)];
        let mut lines = disturbances.chain(entries).chain(last);
        lines.try_for_each(|line| line.write(out))
    }
}
