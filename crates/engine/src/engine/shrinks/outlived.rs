//! Tells a caller that its state may be older than steps that have committed.
//!
//! Other ranks may shrink a process away unknown to it, work, and end. Nothing can bring their steps back. But the
//! process that has *outlived* them must not hand its state to their replacements as if it were the job's, so its next
//! join is refused. A caller that joins again has chosen to go back.
//!
//! The loss of one host takes a quorum of many subgroups, and few jobs ever shrink one. So subgroups
//! are spared until anything may have shrunk. A subgroup's first shrink waits until a quorum of the whole
//! job has been warned of it, and every join passes the warning on. Thus a replacement has it before
//! it can join a subgroup, unless that whole quorum has been replaced at once, which counts as one.

use graywire_wire::Rank;

use super::Outlook;
use crate::outcome::paxos::Support;
use crate::{Engine, Error, GroupId};

impl Engine {
    /// Says why the caller may not join this communicator, if it may not.
    pub(in crate::engine) fn check_join(&mut self, group: GroupId) -> Result<(), Error> {
        self.follow_joins();
        let verdict = self.check_outlived(self.shrinks.origin_of(group));
        if self.shrinks.is_retired(group) { Err(Error::LeftOut) } else { verdict }
    }

    /// The caller must be given the error, which comes only once.
    pub(super) fn check_outlived(&mut self, origin: GroupId) -> Result<(), Error> {
        if !self.has_outlived(origin) {
            return Ok(());
        }
        self.renew_outlook(origin);
        Err(Error::Outlived)
    }

    /// Refuses the joins that are already waiting, before they can vote with a replacement.
    pub(super) fn review_outlived(&mut self) {
        let is_warned = self.effects.subgroups_shrink;
        if self.shrinks.reviewed_with.replace(is_warned) == Some(is_warned) {
            return;
        }
        let awaited = self.groups.active.iter().filter(|(_, group)| group.is_awaited());
        for id in Vec::from_iter(awaited.map(|(&id, _)| id)) {
            if let Err(error) = self.check_outlived(self.shrinks.origin_of(id))
                && let Some(group) = self.groups.get_mut(id)
            {
                group.dismiss(error, &mut self.effects);
            }
        }
    }

    /// Takes a join that the caller has been told of. If that itself brought the warning, it is
    /// fenced until it asks for another.
    pub(super) fn follow_join(&mut self, id: GroupId) {
        if !self.has_outlived(self.shrinks.origin_of(id)) {
            self.renew_outlook(id);
        } else if let Some(group) = self.groups.fetch(id, &mut self.effects) {
            group.require_resync();
        }
    }

    pub(super) fn renew_outlook(&mut self, group: GroupId) {
        let (replacements, store) = (self.processes.replacements(), self.effects.store_instance);
        let (origin, outlook) = (self.shrinks.origin_of(group), Outlook { replacements, store });
        self.shrinks.first_outlook.get_or_insert(outlook);
        // A job may have thousands of subgroups, and the first outlook will do for those until then.
        if replacements > 0 || self.may_shrink(origin) {
            self.shrinks.outlooks.insert(origin, outlook);
        }
    }

    /// The ranks that a subgroup's first shrink asks, until a quorum of the job has replied.
    pub(super) fn unwarned(&mut self, origin: GroupId) -> Vec<Rank> {
        if origin == GroupId::WORLD || self.shrinks.lineages[&origin].latest.is_some() {
            return Vec::new();
        }
        self.effects.subgroups_shrink = true;
        let mut jobs = self.possible_jobs(GroupId::WORLD);
        let replies = &self.shrinks.lineages[&origin].replies;
        let is_warned = |rank| rank == self.config.rank || replies.contains_key(&rank);
        jobs.retain(|ranks| Support::of(ranks, is_warned) == Support::Short);
        jobs.into_iter().flatten().filter(|&it| !is_warned(it) && !self.has_exited(it)).collect()
    }

    /// Comes after each exit and replacement. It takes the warning as given if all that had it may
    /// have been replaced since the job's last join.
    pub(in crate::engine) fn review_warning(&mut self) {
        (self.shrinks.reviewed_with, self.has_work) = (None, true);
        let outlook = self.shrinks.outlooks.get(&GroupId::WORLD).copied();
        let Some(since) = outlook.filter(|it| it.replacements < self.processes.replacements())
        else {
            return;
        };
        let jobs = self.possible_jobs(GroupId::WORLD);
        let is_replaced = |rank| self.processes.is_replaced_since(rank, since.replacements);
        self.effects.subgroups_shrink |=
            jobs.iter().any(|ranks| Support::of(ranks, is_replaced) != Support::Short);
    }

    /// Whether all members of a job that lacks this rank have been replaced, or a quorum that may have chosen one.
    fn has_outlived(&mut self, origin: GroupId) -> bool {
        let is_first = self.config.incarnation == 0 && self.has_joined(origin);
        let first = self.shrinks.first_outlook.filter(|_| is_first);
        let Some(since) = self.shrinks.outlooks.get(&origin).copied().or(first) else {
            return false;
        };
        let has_news = since.replacements < self.processes.replacements();
        if !has_news || self.is_superseded() || !self.may_shrink(origin) {
            return false;
        }
        let (contest, jobs) = (self.contest(origin), self.possible_jobs(origin));
        // Half can win only by the log, and one process of the store forgets nothing.
        let is_log_whole = since.store.is_some() && since.store == self.effects.store_instance;
        let quorum = if is_log_whole { Support::Majority } else { Support::Half };
        let is_replaced = |rank| self.processes.is_replaced_since(rank, since.replacements);
        let may_have_voted =
            |rank| is_replaced(rank) && self.processes.may_have_voted(rank, contest);
        jobs.iter().any(|ranks| {
            ranks.iter().copied().all(is_replaced) || Support::of(ranks, may_have_voted) >= quorum
        })
    }

    fn may_shrink(&self, origin: GroupId) -> bool {
        origin == GroupId::WORLD || self.effects.subgroups_shrink
    }
}
