//! Refuses a join to a caller whose state may be older than steps that have committed.
//!
//! Other ranks may shrink a process away unknown to it, work, and end. Nothing can bring their steps
//! back. But the process that has *outlived* them must not hand its state to their replacements as
//! if it were the job's, so its next join is refused. A caller that joins again has chosen to go back.

use super::Outlook;
use crate::views::election::Support;
use crate::{Engine, Error, GroupId};

impl Engine {
    /// Says why the caller may not join this communicator, if it may not.
    pub(in crate::engine) fn check_join(&mut self, group: GroupId) -> Result<(), Error> {
        let verdict = self.check_outlived(self.shrinks.origin_of(group));
        if self.is_retired(group) { Err(Error::LeftOut) } else { verdict }
    }

    /// Every join is refused until a caller has [heard](Self::handle_heard) the error.
    pub(in crate::engine) fn check_outlived(&self, origin: GroupId) -> Result<(), Error> {
        if self.has_outlived(origin) { Err(Error::Outlived) } else { Ok(()) }
    }

    /// Refuses the joins that are already waiting, before they can vote with a replacement.
    pub(super) fn review_joins(&mut self) {
        let awaited = self.groups.active.iter().filter(|(_, group)| group.is_awaited());
        for id in Vec::from_iter(awaited.map(|(&id, _)| id)) {
            if let Err(error) = self.check_join(id)
                && let Some(group) = self.groups.get_mut(id)
            {
                group.dismiss(error, &mut self.effects);
            }
        }
    }

    pub(in crate::engine) fn renew_outlook(&mut self, origin: GroupId) {
        let (replacements, store) = (self.processes.replacements(), self.effects.store_instance);
        let outlook = Outlook { replacements, store };
        self.views.first_outlook.get_or_insert(outlook);
        // A job may have thousands of subgroups, and the first outlook will do for those until then.
        if replacements > 0 || origin == GroupId::WORLD {
            self.views.outlooks.insert(origin, outlook);
        }
    }

    /// Whether all the members of a communicator that lacks this rank have been replaced, or
    /// deciders that may have chosen one.
    fn has_outlived(&self, origin: GroupId) -> bool {
        let is_first = || self.config.incarnation == 0 && self.has_joined(origin);
        let first = self.views.first_outlook.filter(|_| is_first());
        let Some(since) = self.views.outlooks.get(&origin).copied().or(first) else {
            return false;
        };
        if since.replacements == self.processes.replacements() || self.is_superseded() {
            return false;
        }
        // Half can choose only by the log, and one process of the store forgets nothing.
        let is_log_whole = since.store.is_some() && since.store == self.effects.store_instance;
        let quorum = if is_log_whole { Support::Majority } else { Support::Half };
        let is_replaced = |rank| self.processes.is_replaced_since(rank, since.replacements);
        let has_made_way = |(rank, incarnation)| {
            is_replaced(rank) && incarnation < self.processes.stage_of(rank).incarnation
        };
        let mut rosters = self.views.possible().filter_map(|it| it.roster(origin));
        rosters.any(|it| it.members().all(has_made_way))
            || self.may_have_chosen(quorum, is_replaced)
    }
}
