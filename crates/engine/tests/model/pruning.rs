//! Makes one state of those that have the same future, which is what lets the larger checks finish.

use std::hash::{Hash, Hasher};

use graywire_engine::outcome::{CommitMessage, Fact};

use crate::{Process, Protocol, State};

/// The checker tells states apart by their hashes alone.
impl Hash for Process {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let Self {
            member,
            participant,
            read,
            writing,
            has_evidence,
            roster,
            has_frozen,
            joined,
            held,
            caller,
            resyncs,
            is_lost,
            offered,
            first_vote,
            joins,
            is_done,
        } = self;
        (member, read, writing, caller, is_done).hash(hasher);
        if !is_done {
            (participant, has_evidence, roster, has_frozen, joined, held).hash(hasher);
            (resyncs, is_lost, offered, first_vote, joins).hash(hasher);
        }
    }
}

impl Protocol {
    /// Drops what can never matter again, so that states which differ only in that are one.
    pub(crate) fn prune(&self, state: &mut State) {
        let State { processes, network, log, told, holders, .. } = state;
        let may_restart = self.takeover && processes.len() == self.layout.size() as usize;
        let epoch_of = |it: &Process| it.participant.ledger().epoch();
        let oldest = processes.iter().map(epoch_of).min().unwrap_or(0);
        if !(self.forgets && may_restart) {
            told.retain(|it| processes.iter().any(|by| epoch_of(by) < it.0 || by.lacks(it)));
        }
        // Two rosters may then have an epoch of the same number, and what is doomed in one may commit in the other.
        let may_fork = self.forgets && self.takeover;
        for process in processes.iter_mut() {
            // Should such a call be OK after all, this can only add to the properties that break.
            let first_doomed = (epoch_of(process), process.participant.evidence().limit);
            if first_doomed.1 < u64::MAX && !may_fork {
                process.held.retain(|&it| it < first_doomed);
                holders.retain(|&(epoch, number, _)| {
                    epoch != first_doomed.0 || number < first_doomed.1
                });
            }
            if !self.unruly && epoch_of(process) >= self.epochs && process.joined.is_none() {
                // It has no call left, and nothing that it reads or sends can reach another.
                (process.is_done, process.read) = (true, log.len());
            }
        }
        if self.forgets && (may_restart || state.forgotten.is_none()) {
            return;
        }
        network.retain(|&(_, to, epoch, message)| {
            let is_news = |it: &Process| match message {
                CommitMessage::Propose(count, _)
                | CommitMessage::Accept(count)
                | CommitMessage::Commit(count) => count > it.participant.evidence().committed,
                CommitMessage::Vote(..) | CommitMessage::Join(..) => !it.participant.has_quit(),
                _ => true,
            };
            let needs = |it: &Process| epoch_of(it) < epoch || epoch_of(it) == epoch && is_news(it);
            processes.iter().any(|it| it.member == to && needs(it))
        });
        let is_over = |about| {
            about < oldest
                || log.iter().any(|it| matches!(*it, Fact::Closed(epoch, _) if epoch == about))
        };
        for process in processes.iter_mut().filter(|_| !self.asks) {
            process
                .writing
                .take_if(|fact| matches!(*fact, Fact::Known(epoch, _) if is_over(epoch)));
        }
        let read_by_all = processes.iter().map(|it| it.read).min().unwrap_or(0);
        let dropped = log.drain(..if may_restart { 0 } else { read_by_all }).count();
        for process in processes {
            process.read -= dropped;
        }
        holders.retain(|&(epoch, ..)| epoch >= oldest);
    }
}
