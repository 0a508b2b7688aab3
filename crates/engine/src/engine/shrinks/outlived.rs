//! Tells a caller that its state may be older than steps that have committed.
//!
//! Other ranks may shrink a process away unknown to it, work, and end. Nothing can bring their steps back. But the
//! process that has *outlived* them must not hand its state to their replacements as if it were the job's, so its next
//! join is refused. A caller that joins again has chosen to go back.

use super::Outlook;
use crate::outcome::paxos::Support;
use crate::votes::Contest;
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
        let awaited = self.groups.active.iter().filter(|(_, group)| group.is_awaited());
        for id in Vec::from_iter(awaited.map(|(&id, _)| id)) {
            if let Err(error) = self.check_outlived(self.shrinks.origin_of(id))
                && let Some(group) = self.groups.get_mut(id)
            {
                group.dismiss(error, &mut self.effects);
            }
        }
    }

    pub(super) fn renew_outlook(&mut self, group: GroupId) {
        let (replacements, store) = (self.processes.replacements(), self.effects.store_instance);
        let origin = self.shrinks.origin_of(group);
        // A job may have thousands of subgroups, and the default will do for those until then.
        if replacements > 0 || self.may_shrink(origin) {
            self.shrinks.outlooks.insert(origin, Outlook { replacements, store });
        }
    }

    /// Whether all members of a job that lacks this rank have been replaced, or a quorum that may have chosen one.
    fn has_outlived(&mut self, origin: GroupId) -> bool {
        let is_first = self.config.incarnation == 0 && self.has_joined(origin);
        let outlook = self.shrinks.outlooks.get(&origin).copied();
        let Some(since) = outlook.or(is_first.then(Outlook::default)) else { return false };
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

    /// The loss of one host takes a quorum of many subgroups, so a subgroup needs some sign of a shrink.
    fn may_shrink(&self, origin: GroupId) -> bool {
        let first = Contest { origin, generation: 1, regrown_in: None };
        origin == GroupId::WORLD
            || self.shrinks.lineages.contains_key(&origin)
            || self.processes.incarnations().any(|it| self.processes.has_voted(it.0, 0, first))
    }
}
