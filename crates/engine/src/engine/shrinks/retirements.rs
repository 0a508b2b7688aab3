//! Keeps communicators that the job has moved on from out of its later changes.

use std::collections::BTreeSet;

use crate::{Engine, GroupId};

impl Engine {
    /// Whether a recovery of this communicator would leave out members of one that has had its
    /// place. Only a shrink may, unless the caller is in that one and has had no part in a call there.
    pub(in crate::engine) fn is_retired(&mut self, id: GroupId) -> bool {
        self.shrinks.retired.contains(&id)
            || self.larger_than(id).is_some_and(|(larger, epoch)| {
                let larger = self.groups.fetch(larger, &mut self.effects);
                larger.is_none_or(|it| it.may_be_used_since(epoch))
            })
    }

    /// Comes before each new view, which will not say what had the place in this one.
    pub(in crate::engine) fn remember_retirements(&mut self) {
        let known = self.shrinks.origins.keys().filter(|it| !self.shrinks.retired.contains(it));
        for id in Vec::from_iter(known.copied()) {
            if let Some((larger, epoch)) = self.larger_than(id)
                && let Some(larger) = self.groups.fetch(larger, &mut self.effects)
                && larger.may_be_used_since(epoch)
            {
                self.shrinks.retired.insert(id);
            }
        }
    }

    /// Follows a join of which the caller is told. Its failed shrinks of that origin no longer have
    /// its consent, or one member could later finish them alone.
    pub(super) fn withdraw_from_shrinks(&mut self, joined: GroupId) {
        let origin = self.shrinks.origin_of(joined);
        self.shrinks.kept.remove(&joined);
        if self.shrinks.requests.iter().all(|it| it.origin != origin) {
            let is_of_it = |it: &GroupId| self.shrinks.origins.get(it) == Some(&origin);
            for id in Vec::from_iter(self.shrinks.kept.extract_if(.., is_of_it)) {
                self.groups.fetch(id, &mut self.effects).map(|it| it.leave(&mut self.effects));
            }
        }
    }

    /// The communicator that has this one's place and members that it lacks, and since which epoch.
    fn larger_than(&self, id: GroupId) -> Option<(GroupId, u32)> {
        let origin = self.shrinks.origin_of(id);
        let roster =
            self.views.view().roster(origin).filter(|it| id != origin && id != it.group)?;
        let ranks = BTreeSet::from_iter(self.groups.get(id)?.ranks());
        roster.members().any(|it| !ranks.contains(&it.0)).then_some((roster.group, roster.epoch))
    }
}
