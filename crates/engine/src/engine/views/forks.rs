//! Keeps a regrowth from taking two histories for one.
//!
//! A rank that is lost may have finished the step that failed on the others. They shrink, and repeat
//! it with other sums. So equal steps do not show equal states once the ranks meet again. Those who
//! went on say so in their votes. The rest then differ from them, whatever step they give.

use crate::{Engine, GroupId};

impl Engine {
    /// Follows a call that has succeeded.
    pub(in crate::engine) fn note_work(&mut self, id: GroupId) {
        if !self.usage.has_ever_erred() {
            return;
        }
        for origin in [GroupId::WORLD, self.shrinks.origin_of(id)] {
            let shrunk = Some(self.views.view.group(origin)).filter(|&it| it != origin);
            if let Some(size) = shrunk.and_then(|it| Some(self.groups.get(it)?.size())) {
                let fork = self.views.forks.entry(origin).or_default();
                let (fewest, _) = fork.apart.get_or_insert((size, fork.given));
                *fewest = size.min(*fewest);
            }
        }
    }

    /// Comes before a resync at this `step`. One that has not moved may be a constant, whose callers
    /// compare their states themselves.
    pub(in crate::engine) fn note_fork_step(&mut self, id: GroupId, step: u64) {
        let (origin, size) = (self.shrinks.origin_of(id), self.groups.get(id).map(|it| it.size()));
        if origin != GroupId::WORLD && self.views.view.roster(origin).is_none() {
            return;
        }
        let fork = self.views.forks.entry(origin).or_default();
        let apart = fork.apart.take_if(|it| Some(it.0) < size);
        fork.met_at = Some(step).filter(|_| {
            fork.met_at == Some(step) || apart.is_some_and(|(_, began_at)| began_at != step)
        });
        fork.given = step;
    }

    /// Whether its caller's step is of a history that other members may lack. The job's resync
    /// speaks for its subgroups.
    pub(in crate::engine) fn has_forked(&self, origin: GroupId) -> bool {
        let met_at = |origin| self.views.forks.get(&origin)?.met_at;
        met_at(origin).is_some()
            && (origin == GroupId::WORLD || met_at(origin) != met_at(GroupId::WORLD))
    }
}
