//! Fences a caller that comes to one of an origin's communicators with a count that is out of date.
//!
//! The count of calls goes on through a shrink, but each communicator keeps its own. So a caller *stays* in one at a time:
//! the last that it was told it had joined. The counts of those that it has left, or has only asked for, are *fresh* until
//! its next call or resync. If it comes to any other, by a shrink or a recovery, its next call might run with one that is
//! many steps earlier or later, and so it is fenced there until all resync.

use std::collections::BTreeSet;

use super::Shrinks;
use crate::{Engine, GroupId};

/// Where the caller is among one origin's communicators.
pub(super) struct Stay {
    group: GroupId,
    fresh: BTreeSet<GroupId>,
}

impl Stay {
    fn is_up_to_date(&self, id: GroupId) -> bool {
        id == self.group || self.fresh.contains(&id)
    }
}

impl Shrinks {
    fn stay_of(&mut self, id: GroupId) -> Option<&mut Stay> {
        self.stays.get_mut(self.origins.get(&id)?)
    }
}

impl Engine {
    /// Comes before each collective, send or receive. A step may be made of those of any communicator,
    /// but for one that the caller has left. Another thread may make them while a shrink waits.
    pub(in crate::engine) fn note_call(&mut self, id: GroupId) {
        let own = self.shrinks.origin_of(id);
        let Shrinks { requests, stays, with_fresh, .. } = &mut self.shrinks;
        with_fresh.retain(|&origin| {
            let is_beside = origin != own && requests.iter().all(|it| it.origin != origin);
            let moved = stays.get_mut(&origin).filter(|it| it.group == id || is_beside);
            moved.map(|it| it.fresh.clear()).is_none()
        });
    }

    /// Whether the caller has made calls in another of the origin's communicators since it was in
    /// this one, or does not know how some ended there.
    pub(in crate::engine) fn comes_from_elsewhere(&self, id: GroupId) -> bool {
        let stay = self.shrinks.origins.get(&id).and_then(|it| self.shrinks.stays.get(it));
        stay.is_some_and(|it| {
            !it.is_up_to_date(id) || it.group != id && self.fenced_calls(it.group).is_some()
        })
    }

    /// Takes a recovery or a resync that the caller is told of.
    pub(in crate::engine) fn follow_join(&mut self, id: GroupId, is_resync: bool) {
        self.withdraw_from_shrinks(id);
        match is_resync {
            true => self.arrive_by_resync(id),
            false => self.arrive(id, true),
        }
        self.note_join(id, is_resync);
    }

    /// Notes that the caller asks for the `child`, which goes on from the count of its `parent`, if it has any.
    pub(super) fn note_child(&mut self, origin: GroupId, child: GroupId, parent: Option<GroupId>) {
        if self.shrinks.origins.insert(origin, origin).is_none() {
            let stay = Stay { group: origin, fresh: BTreeSet::new() };
            self.shrinks.stays.insert(origin, stay);
        }
        self.shrinks.origins.insert(child, origin);
        self.shrinks.with_fresh.insert(origin);
        let is_new = !self.has_joined(child);
        if let Some(stay) = self.shrinks.stay_of(child).filter(|_| is_new) {
            match parent.is_some_and(|it| stay.is_up_to_date(it)) {
                true => stay.fresh.insert(child),
                false => stay.fresh.remove(&child),
            };
        }
    }

    /// Notes that the caller has been given this communicator by a shrink, or else by a recovery.
    pub(super) fn arrive(&mut self, id: GroupId, is_recovery: bool) {
        let Some(&origin) = self.shrinks.origins.get(&id) else { return };
        let stays = self.shrinks.stays.extract_if(origin..=origin, |_, it| it.group != id);
        let Some((_, mut stay)) = stays.last() else { return };
        let Some(left) = self.groups.fetch(stay.group, &mut self.effects) else { return };
        let position = left.position();
        // A shrink hands these on by itself.
        let is_lost = is_recovery && (position.is_in_doubt || left.fenced_calls().is_some());
        if position.count.calls.is_some()
            && (is_lost || !stay.is_up_to_date(id))
            && let Some(group) = self.groups.fetch(id, &mut self.effects)
        {
            group.require_resync();
        }
        stay.fresh.insert(stay.group);
        self.shrinks.with_fresh.insert(origin);
        self.shrinks.stays.insert(origin, Stay { group: id, ..stay });
    }

    fn arrive_by_resync(&mut self, id: GroupId) {
        if let Some(stay) = self.shrinks.stay_of(id) {
            *stay = Stay { group: id, fresh: BTreeSet::new() };
        }
    }
}
