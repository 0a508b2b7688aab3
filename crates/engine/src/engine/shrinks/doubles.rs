//! Keeps replacements from going on beside the processes that they replace.
//!
//! A rank is *doubled* from its replacement until that has joined the job, unless the old process is known to have
//! ended. It may only be cut off, and may have won a shrink, or win one yet. So doubled ranks are *barred* from every join
//! and shrink while that is possible: if no process remains of a communicator that may be the job, or if those that are
//! gone, and whose votes are not known, are a quorum of it.

use std::collections::BTreeSet;

use graywire_wire::Rank;

use crate::entry::LogEntry;
use crate::outcome::paxos::Support;
use crate::{Engine, GroupId};

impl Engine {
    /// The ranks that cannot join, since the processes that they replace may be going on as the job.
    pub fn barred(&self) -> &BTreeSet<Rank> {
        &self.effects.barred
    }

    /// Comes after each change in what is known of the job's processes or shrinks.
    pub(in crate::engine) fn review_doubles(&mut self) {
        self.retire_forsaken();
        let doubled = BTreeSet::from_iter(self.processes.doubled());
        let barred = if self.may_be_a_job(&doubled) { doubled } else { BTreeSet::new() };
        if barred != self.effects.barred {
            self.effects.barred = barred;
            (self.shrinks.has_bar_moved, self.has_work) = (true, true);
        }
    }

    pub(super) fn advance_doubles(&mut self) {
        if std::mem::take(&mut self.shrinks.has_bar_moved) {
            self.groups.activate_held();
            for group in self.groups.active.values_mut().filter(|it| it.is_joining()) {
                group.pursue_joins(&mut self.effects);
            }
        }
        // As long as every exit is seen, nobody needs to know.
        let (rank, incarnation) = (self.config.rank, self.config.incarnation);
        if incarnation > 0
            && !self.shrinks.has_told_of_admission
            && self.processes.has_doubts()
            && self.is_known(GroupId::WORLD)
        {
            self.shrinks.has_told_of_admission = true;
            self.effects.entries.push_back(LogEntry::Admitted { rank, incarnation });
        }
    }

    fn may_be_a_job(&mut self, doubled: &BTreeSet<Rank>) -> bool {
        if doubled.is_empty() {
            return false;
        }
        let contest = self.contest(GroupId::WORLD);
        let candidates = self.possible_jobs(GroupId::WORLD);
        let remains = |&rank: &Rank| self.processes.is_admitted(rank) && !self.has_exited(rank);
        let may_vote = |rank| self.processes.may_have_voted(rank, contest);
        candidates.iter().any(|ranks| {
            // With no process left, nobody may know that the job has grown since.
            !ranks.iter().any(remains)
                || ranks.iter().any(|it| doubled.contains(it))
                    && Support::of(ranks, may_vote) != Support::Short
        })
    }

    /// The ranks of each communicator of this lineage that may be the job.
    pub(super) fn possible_jobs(&mut self, origin: GroupId) -> Vec<Vec<Rank>> {
        let mut jobs = self.electorates(origin);
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        let accepted = lineage.acceptor.accepted().cloned().filter(|it| !self.is_outgrown(it));
        jobs.extend(accepted.map(|it| it.runs.ranks().collect()));
        jobs
    }
}
