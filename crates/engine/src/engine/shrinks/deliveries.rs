//! What becomes of the messages that are on their way when a job shrinks or grows again.

use std::collections::BTreeSet;

use graywire_wire::Time;

use crate::{Engine, GroupId};

impl Engine {
    /// Whether a join of this communicator would end another for good, in which a message to one of
    /// its members may yet arrive. A receive there takes only what is whole, so the join waits.
    pub(in crate::engine) fn has_to_deliver_before(&self, id: GroupId) -> bool {
        let origin = self.shrinks.origin_of(id);
        let present = Some(self.views.view().group(origin)).filter(|&it| it != id && it != origin);
        let both = present.and_then(|it| self.groups.get(it)).zip(self.groups.get(id));
        both.is_some_and(|(present, next)| {
            present.on_their_way().any(|(rank, deadline)| {
                self.effects.now < deadline && next.has_rank(rank) && !self.has_exited(rank)
            })
        })
    }

    /// Lets such joins go on.
    pub(in crate::engine) fn await_deliveries(&mut self) {
        for id in self.effects.delivering.clone() {
            if !self.has_to_deliver_before(id) {
                self.effects.delivering.remove(&id);
                if let Some(group) = self.groups.get_mut(id) {
                    group.pursue_joins(&mut self.effects);
                }
            }
        }
    }

    /// Follows a resync. Other communicators may never have one, so it also gives up their messages
    /// to the ranks that are out, and those that cannot arrive. Otherwise every later flush would fail.
    pub(in crate::engine) fn forget_lost_messages(&mut self, id: GroupId) {
        let (origin, now) = (self.shrinks.origin_of(id), self.effects.now);
        let shrunk = self.groups.get(id).filter(|_| id != origin);
        let ranks = shrunk.map(|it| BTreeSet::from_iter(it.ranks()));
        let is_out = |rank| ranks.as_ref().is_some_and(|it| !it.contains(&rank));
        let is_covered = |it| origin == GroupId::WORLD || self.shrinks.origin_of(it) == origin;
        self.usage.unheard.forget(|it| is_covered(it.0));
        let exited = self.links.multipath.health().exited();
        for group in self.groups.active.values_mut().filter(|it| is_covered(it.id())) {
            // One that is only overdue is still expected, where no other resync is to come.
            let goes_on = self.shrinks.origin_of(group.id()) != origin && !group.is_adrift();
            let due = if goes_on { Time::ZERO } else { now };
            let lost = group.on_their_way().filter(|it| it.1 <= due || exited.contains(&it.0));
            let lost = BTreeSet::from_iter(lost.map(|it| it.0));
            group.forget_messages(|rank| is_out(rank) || lost.contains(&rank));
        }
    }
}
