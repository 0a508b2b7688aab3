//! What becomes of the messages that are on their way when a job shrinks or grows again.

use std::collections::BTreeSet;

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

    /// Follows a resync of a shrunk communicator. It discards the messages to the ranks that are
    /// out too, or every later flush would fail.
    pub(in crate::engine) fn forget_outsiders(&mut self, id: GroupId) {
        let origin = self.shrinks.origin_of(id);
        let Some(shrunk) = self.groups.get(id).filter(|_| id != origin) else { return };
        let ranks = BTreeSet::from_iter(shrunk.ranks());
        for (&other, group) in &mut self.groups.active {
            if origin == GroupId::WORLD || self.shrinks.origin_of(other) == origin {
                group.forget_messages(|rank| !ranks.contains(&rank));
            }
        }
    }
}
