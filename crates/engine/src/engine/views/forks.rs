//! Keeps a regrowth from taking two histories for one.
//!
//! A rank that is lost may have finished the step that failed on the others. They shrink, and repeat
//! it with other sums. So equal steps do not show equal states once the ranks meet again. Those who
//! went on say so in their votes, which makes a mismatch. So does any rank that gives that step
//! again after an error, since the copy of the state may have failed.

use super::{Fork, Meeting};
use crate::outcome::{Agreement, Start};
use crate::{Engine, GroupId};

impl Fork {
    /// Whether it has worked with fewer members than `size`. Callers whose step is a constant
    /// compare their states themselves.
    fn is_apart_from(&self, size: u32) -> bool {
        self.has_varied && self.apart.is_some_and(|it| it < size)
    }
}

impl Engine {
    /// Follows a call that has succeeded.
    pub(in crate::engine) fn note_work(&mut self, id: GroupId) {
        if !self.usage.has_ever_erred() {
            return;
        }
        for origin in [GroupId::WORLD, self.shrinks.origin_of(id)] {
            let shrunk = Some(self.views.view.group(origin)).filter(|&it| it != origin);
            let size = shrunk.and_then(|it| Some(self.groups.get(it)?.size()));
            if size.is_some() || self.views.forks.contains_key(&origin) {
                let fork = self.views.forks.entry(origin).or_default();
                fork.apart = size;
                fork.meeting.iter_mut().for_each(|it| it.has_called = true);
            }
        }
    }

    /// Follows an error that the caller has heard.
    pub(in crate::engine) fn note_setback(&mut self) {
        let meetings = self.views.forks.values_mut().flat_map(|it| &mut it.meeting);
        meetings.filter(|it| it.has_called).for_each(|it| it.has_failed = true);
    }

    /// Comes before a resync at this `step`.
    pub(in crate::engine) fn note_fork_step(&mut self, id: GroupId, step: u64) {
        let origin = self.shrinks.origin_of(id);
        if origin == GroupId::WORLD || self.views.view.roster(origin).is_some() {
            let fork = self.views.forks.entry(origin).or_default();
            fork.has_varied |= fork.given.is_some_and(|it| it != step);
            // A program that has worked apart and only now gives a step shows a constant by a 0.
            fork.has_varied |= fork.given.is_none() && fork.apart.is_some() && step != 0;
            fork.given = Some(step);
            fork.meeting.take_if(|it| it.step != step);
        }
    }

    /// Comes before the caller is told of this join.
    pub(super) fn follow_fork(&mut self, origin: GroupId, start: Start) {
        if let Agreement::Differs { highest: step, .. } = start.agreement
            && start.standing.doubts_states
        {
            let fork = self.views.forks.entry(origin).or_default();
            let leads = fork.apart.is_some() || fork.meeting.is_some_and(|it| it.leads);
            fork.meeting = Some(Meeting { step, leads, has_called: false, has_failed: false });
        }
    }

    /// Whether members that give its caller's step may have another state, and whether its own is
    /// then the one to keep. The job's resync speaks for its subgroups.
    pub(in crate::engine) fn doubts_states(&self, id: GroupId) -> (bool, bool) {
        let origin = self.shrinks.origin_of(id);
        let (Some(fork), Some(group)) = (self.views.forks.get(&origin), self.groups.get(id)) else {
            return (false, false);
        };
        let job = self.views.forks.get(&GroupId::WORLD).filter(|_| origin != GroupId::WORLD);
        if job.and_then(|it| it.meeting).is_some_and(|it| Some(it.step) == fork.given) {
            return (false, false);
        }
        let is_apart = fork.is_apart_from(group.size());
        let may_lack_copy = fork.meeting.is_some_and(|it| !it.has_called || it.has_failed);
        (is_apart || may_lack_copy, is_apart || fork.meeting.is_some_and(|it| it.leads))
    }
}
