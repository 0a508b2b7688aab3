//! Keeps apart the jobs that one program makes in turn, as a sweep does.
//!
//! They all have one launch and one store. A process that is started again begins at the first,
//! and would meet the others in a later one. So each process counts, and ranks that have not had
//! as many jobs are not let in together. Nor are those of two `srun`s that were given one launch.
//!
//! A start that has failed may be tried again, or skipped, and the calls are the same. So it fails
//! on the ranks that come to it late too, and each program then does on all ranks what it did on one.

use std::fmt;

use graywire_settings::{Caller, Origin, Progress, Runs, Threads, is_first_child_with_a_job};
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

/// Where a process is in its program, as it starts a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    pub jobs: Jobs,
    /// The first [part](crate::parts) of its launch that it may go to.
    pub part: u32,
    /// That of an earlier job which it is still in.
    pub open_part: Option<u32>,
    /// The call's [site](Caller::site), and those of the jobs that were started from there.
    pub here: Option<(u64, Jobs)>,
    pub tries: Option<Tries>,
    pub child: Option<Child>,
    pub threads: Threads,
    /// Its launcher's [start](Origin::start), if it has one.
    pub start: Option<u64>,
    /// Its [restarts](Origin::restarts), unless the user has named its job.
    pub restarts: Option<u32>,
    /// Its wrapper's earlier runs, unless the user has named its job.
    pub runs: Option<Runs>,
    /// The [mark](graywire_settings::Wrapper::mark) of its wrapper.
    pub wrapper: Option<u64>,
}

/// How many jobs a process has had at one place. After an error its caller may repeat the job or
/// go on to the next, so it may be anywhere between these two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jobs {
    /// Those that it left with no error.
    pub finished: u32,
    pub joined: u32,
}

/// A process's starts since its last job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tries {
    /// Ranks that began at one site have the same code around it, and so treat a failure alike.
    pub first_site: Option<u64>,
    /// Names the last join of that job that it was told of.
    pub follows: Option<u64>,
    pub failed: u32,
    /// How many starts came before these, whatever became of them.
    pub earlier: u32,
}

/// A child that a program has made of itself, perhaps for each of its jobs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Child {
    pub(crate) number: u32,
    /// Whether all the earlier ones were mere helpers.
    is_first: bool,
    /// These show whether the program has been started again, by its launcher or by a wrapper.
    restarts: u32,
    progress: Progress,
}

impl Child {
    pub fn of(Caller { child: number, restarts, .. }: Caller, origin: &Origin) -> Option<Self> {
        (origin.is_child && number > 0 && !origin.is_named).then(|| Self {
            number,
            is_first: is_first_child_with_a_job(number),
            restarts,
            progress: origin.progress,
        })
    }

    /// A parent that has run as long as the other may have made a helper, or replaced a child.
    fn fits(self, other: Self) -> bool {
        self.number == other.number
            || self.is_first && other.is_first
            || self.restarts == other.restarts && self.progress.is_in_step_with(other.progress)
    }
}

impl Jobs {
    fn fits(self, other: Self) -> bool {
        self.finished <= other.joined && other.finished <= self.joined
    }
}

impl Turn {
    /// Why `rank`, which has this turn, cannot join an `other` rank or a running job, if it cannot.
    pub fn problem(self, rank: Rank, other: Option<Rank>, theirs: Self) -> Option<String> {
        const REMEDY: &str =
            "start all ranks again, or give each job a GRAYWIRE_ATTEMPT of its own";
        let other = other.map_or("the others are".into(), |it| format!("rank {it} is"));
        if self.start.zip(theirs.start).is_some_and(|(own, theirs)| own != theirs) {
            return Some(format!(
                "rank {rank} is of one srun or mpirun, but {other} of another; give each job a new \
                 GRAYWIRE_LAUNCH, the same on all its ranks"
            ));
        }
        if let Some((own, theirs)) = self.child.zip(theirs.child).filter(|it| !it.0.fits(it.1)) {
            return Some(format!(
                "rank {rank} is in its program's child number {}, but {other} in number {}; {REMEDY}",
                own.number, theirs.number
            ));
        }
        if self.threads.are_crossed_with(theirs.threads) {
            return Some(format!(
                "rank {rank} is in one of its program's threads, but {other} in another; {REMEDY}"
            ));
        }
        if let Some(why) = self.runs.zip(theirs.runs).and_then(|(a, b)| a.problem(rank, &other, b))
        {
            return Some(why);
        }
        // A replacement may have skipped the jobs that the program makes elsewhere.
        let is_same_call =
            self.here.zip(theirs.here).is_some_and(|(a, b)| a.0 == b.0 && a.1.fits(b.1));
        let may_meet = self.may_go_on_with(theirs.jobs) && theirs.may_go_on_with(self.jobs);
        (!may_meet || !is_same_call && !self.jobs.fits(theirs.jobs)).then(|| {
            format!(
                "rank {rank} is at its program's job number {}, but {other} at number {}; {REMEDY}",
                self.jobs, theirs.jobs
            )
        })
    }

    /// Why this start must fail, if it has already failed on the `other` rank.
    pub fn lateness(self, other: Rank, theirs: Self) -> Option<String> {
        let (own, others) = self.tries.zip(theirs.tries)?;
        // Ranks count from the join that they have shared, since one may have been started again
        // before it. If their last has succeeded on one of them only, they count all their starts.
        let is_late = match own.follows == others.follows {
            true => own.failed < others.failed,
            false => (others.earlier..others.number()).contains(&own.number()),
        };
        is_late.then(|| {
            format!(
                "this start came too late: it has failed on rank {other}, which has gone on; all \
                 ranks must try again or none, so a rank that is to wait needs a longer \
                 GRAYWIRE_JOIN_TIMEOUT"
            )
        })
    }

    /// The same for a process that would replace another. A new one that calls from elsewhere
    /// is not repeating their start, and may not expect it to fail.
    pub fn lateness_as_replacement(self, other: Rank, theirs: Self) -> Option<String> {
        let (own, others) = self.tries.zip(theirs.tries)?;
        let is_same_call = own.first_site.is_some() && own.first_site == others.first_site;
        self.lateness(other, theirs).filter(|_| is_same_call || self.follows_one_join(theirs))
    }

    /// Whether its count of runs must be the others'.
    pub fn has_gap(self) -> bool {
        self.runs.is_some_and(|it| it.has_gap)
    }

    /// Whether it has gone on to a job or a run that comes after the `other`'s.
    pub(crate) fn is_ahead_of(self, other: Self) -> bool {
        self.jobs.finished > other.jobs.joined
            || self.runs.zip(other.runs).is_some_and(|(a, b)| a.count > b.count && !a.fits(b))
    }

    /// Whether the two have had their last job together.
    pub(crate) fn follows_one_join(self, other: Self) -> bool {
        let [own, theirs] = [self, other].map(|it| it.tries?.follows);
        own.is_some() && own == theirs
    }
}

impl Tries {
    /// How many starts the process has made before the present one.
    pub(crate) fn number(self) -> u32 {
        self.earlier.saturating_add(self.failed)
    }
}

impl fmt::Display for Jobs {
    /// The number of the job that is to begin, from 1.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match [self.finished, self.joined].map(|it| u64::from(it) + 1) {
            [first, last] if first == last => write!(f, "{first}"),
            [first, last] => write!(f, "{first} to {last}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(join: u64, earlier: u32, failed: u32) -> Turn {
        let tries = Some(Tries { first_site: Some(1), follows: Some(join), failed, earlier });
        Turn { tries, ..Turn::default() }
    }

    #[test]
    fn a_rank_is_late_though_an_earlier_join_succeeded_only_on_the_other() {
        assert!(after(2, 3, 0).lateness(0, after(3, 3, 1)).is_some());
        assert_eq!(after(2, 2, 0).lateness(0, after(1, 1, 1)), None);
    }

    #[test]
    fn and_straight_after_such_a_join() {
        after(1, 1, 1).lateness(0, after(2, 2, 1)).expect("it is late");
    }

    #[test]
    fn ranks_that_have_each_missed_a_join_are_in_step() {
        assert_eq!(after(2, 3, 0).lateness(0, after(1, 2, 1)), None);
    }

    #[test]
    fn so_is_one_that_had_been_started_again_before_their_last_job() {
        assert_eq!(after(1, 1, 1).lateness(0, after(1, 2, 1)), None);
    }
}
