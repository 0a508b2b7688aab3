//! The communicators that the caller has let go of.
//!
//! One cannot simply be forgotten. Other members may hold it still, and it may be opened again by its
//! name, to go on where it was; if it began afresh, a new call could meet an old call's pieces. So it is
//! kept, with its counters and its unread messages and little else, and out of the engine's loop.

use std::collections::BTreeMap;

use graywire_wire::Time;

use crate::GroupId;
use crate::group::Group;

type Groups = BTreeMap<GroupId, Box<Group>>;

#[derive(Default)]
pub(crate) struct Shelf {
    /// How many times each communicator has been opened and not released.
    holders: BTreeMap<GroupId, u64>,
    groups: Groups,
}

impl Shelf {
    pub fn hold(&mut self, id: GroupId) {
        *self.holders.entry(id).or_default() += 1;
    }

    pub fn release(&mut self, id: GroupId) {
        if let Some(holders @ 2..) = self.holders.remove(&id) {
            self.holders.insert(id, holders - 1);
        }
    }

    /// Takes those of `active` that nobody holds, and that have nothing under way.
    pub fn stow(&mut self, active: &mut Groups) {
        let is_spare = |id: &GroupId, group: &mut Box<Group>| {
            *id != GroupId::WORLD
                && !self.holders.contains_key(id)
                && group.next_wake() == Time::NEVER
        };
        for (id, mut group) in active.extract_if(.., is_spare) {
            group.shed();
            self.groups.insert(id, group);
        }
    }

    /// Finds a communicator wherever it is, and leaves it in `active` to deal with what comes.
    pub fn fetch<'a>(&mut self, id: GroupId, active: &'a mut Groups) -> Option<&'a mut Group> {
        active.extend(self.groups.remove_entry(&id));
        active.get_mut(&id).map(Box::as_mut)
    }

    pub fn fetch_all(&mut self, active: &mut Groups) {
        active.append(&mut self.groups);
    }
}
