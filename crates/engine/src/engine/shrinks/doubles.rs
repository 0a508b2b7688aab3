//! Keeps replacements from going on beside the processes that they replace.
//!
//! A rank is *doubled* from its replacement until that has joined the job, unless the old process is known to have
//! ended. It may only be cut off, and may have won a shrink, or win one yet. So doubled ranks are *barred* from every join
//! and shrink while that is possible: if no process remains of a communicator that may be the job, or if those that are
//! gone, and whose votes are not known, are a quorum of it.
//!
//! What is lost on a single server, or with a single host, bars nobody, since a job must survive that.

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

    /// Learns on which hosts these processes run, each given by its rank and incarnation. A driver that says must tell
    /// of all first processes, and of this one, before any entry.
    pub fn handle_hosts(&mut self, hosts: impl IntoIterator<Item = ((Rank, u32), u64)>) {
        self.processes.note_hosts(hosts);
        self.review_doubles();
    }

    /// Whether only this host's processes have `answered`, of a job that runs on others too. If it is cut off, the rest
    /// may have taken it for lost.
    pub(super) fn is_host_alone(&self, ranks: &[Rank], answered: impl Fn(Rank) -> bool) -> bool {
        let host_of =
            |&rank: &Rank| self.processes.host_of(rank, self.processes.stage_of(rank).incarnation);
        self.own_host().is_some_and(|own| {
            ranks.iter().filter(|&&it| answered(it)).all(|it| host_of(it) == Some(own))
                && ranks
                    .iter()
                    .filter(|&&it| !self.has_exited(it))
                    .filter_map(host_of)
                    .any(|it| it != own)
        })
    }

    fn own_host(&self) -> Option<u64> {
        self.processes.host_of(self.config.rank, self.config.incarnation)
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
        let mut candidates = self.electorates(GroupId::WORLD);
        let lineage = self.shrinks.lineages.entry(GroupId::WORLD).or_default();
        let accepted = lineage.acceptor.accepted().cloned().filter(|it| !self.is_outgrown(it));
        candidates.extend(accepted.map(|it| it.runs.ranks().collect()));
        let remains = |&rank: &Rank| self.processes.is_admitted(rank) && !self.has_exited(rank);
        let may_vote = |rank| self.processes.may_have_voted(rank, contest);
        let has_voted = |&&rank: &&Rank| self.processes.has_voted(rank, 0, contest);
        candidates.iter().any(|ranks| match ranks.iter().any(remains) {
            true => {
                ranks.iter().any(|it| doubled.contains(it))
                    && Support::of(ranks, may_vote) != Support::Short
                    && self.spans_hosts(ranks.iter().filter(|&&it| may_vote(it)))
            }
            // Nobody may know that the job has grown since. But processes that have ended, as the rest may well do when
            // one host is lost, count only if they are known to have chosen a winner first.
            false => self.spans_hosts(ranks.iter().filter(has_voted).chain(doubled)),
        })
    }

    fn spans_hosts<'a>(&self, ranks: impl IntoIterator<Item = &'a Rank>) -> bool {
        let ranks = Vec::from_iter(ranks.into_iter().copied());
        let mut servers = ranks.iter().map(|&it| self.config.layout().server_of(it));
        servers.next().is_some_and(|first| servers.any(|it| it != first))
            // This process's own has not been lost.
            && self.processes.host_of_doubles(&ranks).is_none_or(|it| Some(it) == self.own_host())
    }
}
