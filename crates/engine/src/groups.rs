//! All of a rank's communicators, of which a turn of the engine visits only those with something to do.
//!
//! One that the caller has let go of cannot simply be forgotten. Other members may hold it still, and it may be
//! opened again by its name, to go on where it was; if it began afresh, a new call could meet an old call's pieces.
//! So it is kept, with its counters and its unread messages and little else. It reads of exits and replacements
//! only when something else needs it, so they cost it nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Rank;

use crate::GroupId;
use crate::effects::Effects;
use crate::entry::LogEntry;
use crate::group::{Dormant, Group};

#[derive(Default)]
pub(crate) struct Groups {
    /// Those that may have work or a timer. The whole job's is always among them.
    pub active: BTreeMap<GroupId, Box<Group>>,
    /// Those that are held, and wait for input.
    idle: BTreeMap<GroupId, Box<Group>>,
    /// Those that are not held, each with how many entries of the log it has read.
    dormant: BTreeMap<GroupId, (usize, Dormant)>,
    /// How many times each communicator has been opened and not released.
    holders: BTreeMap<GroupId, u64>,
    /// The entries that a communicator may yet have to read, by the communicator that it concerns (`None` for all) and position.
    log: BTreeMap<(Option<GroupId>, usize), LogEntry>,
}

impl Groups {
    /// Adds a new communicator, and shows it the log so far.
    pub fn add(&mut self, id: GroupId, group: Group, effects: &mut Effects) -> &mut Group {
        self.replay(id, Box::new(group), 0, effects)
    }

    pub fn hold(&mut self, id: GroupId) {
        *self.holders.entry(id).or_default() += 1;
    }

    pub fn release(&mut self, id: GroupId) {
        if let Some(holders @ 2..) = self.holders.remove(&id) {
            self.holders.insert(id, holders - 1);
        }
        self.get_mut(id);
    }

    /// Those that are not dormant.
    pub fn iter(&self) -> impl Iterator<Item = &Group> {
        self.active.values().chain(self.idle.values()).map(Box::as_ref)
    }

    /// One that is not dormant.
    pub fn get(&self, id: GroupId) -> Option<&Group> {
        self.active.get(&id).or_else(|| self.idle.get(&id)).map(Box::as_ref)
    }

    /// The same, made active.
    pub fn get_mut(&mut self, id: GroupId) -> Option<&mut Group> {
        self.active.extend(self.idle.remove_entry(&id));
        self.active.get_mut(&id).map(Box::as_mut)
    }

    /// Finds a communicator wherever it is, and makes it active to deal with what comes.
    pub fn fetch(&mut self, id: GroupId, effects: &mut Effects) -> Option<&mut Group> {
        let Some((read, dormant)) = self.dormant.remove(&id) else { return self.get_mut(id) };
        Some(self.replay(id, dormant.wake(&self.active[&GroupId::WORLD]), read, effects))
    }

    /// A member's rank, even if its communicator is dormant.
    pub fn rank_of(&self, id: GroupId, member: Member) -> Option<Rank> {
        let awake = self.get(id).and_then(|it| it.ranks().nth(member as usize));
        awake.or_else(|| Some(self.dormant.get(&id)?.1.rank_of(member)))
    }

    /// Makes all active that are held, for news that concerns them all.
    pub fn activate_held(&mut self) {
        self.active.append(&mut self.idle);
    }

    /// Has each that is `chosen` [need a step](Group::require_step), and wakes none.
    pub fn require_step(&mut self, chosen: impl Fn(GroupId) -> bool) {
        let awake = self.active.iter_mut().chain(&mut self.idle);
        awake.filter(|it| chosen(*it.0)).for_each(|(_, it)| it.require_step());
        self.dormant.iter_mut().filter(|it| chosen(*it.0)).for_each(|(_, it)| it.1.require_step());
    }

    /// Whether a message of any communicator is on its way to this rank.
    pub fn is_in_transit(&self, to: Rank) -> bool {
        self.active.values().any(|it| it.is_in_transit(to))
    }

    /// Has every communicator that is held pass on the first cause, if this turn has changed that.
    pub fn pass_on_first_cause(&mut self, deadline: Duration, effects: &mut Effects) {
        let was_relied_on = |id, epoch| {
            self.holders.contains_key(&id) && self.get(id).is_some_and(|it| it.was_relied_on(epoch))
        };
        if effects.first_cause.review(effects.now, deadline, was_relied_on) {
            self.activate_held();
            self.active.values_mut().for_each(|it| it.give_excuse(effects));
        }
    }

    /// Sets aside those that have nothing under way.
    pub fn compact(&mut self) {
        let is_spare =
            |id: &GroupId, group: &mut Box<Group>| *id != GroupId::WORLD && group.is_idle();
        for (id, group) in self.active.extract_if(.., is_spare) {
            if self.holders.contains_key(&id) {
                self.idle.insert(id, group);
            } else {
                self.dormant.insert(id, (self.log.len(), Dormant::new(group)));
            }
        }
    }

    /// Keeps the log's next entry for those that have not read it: the dormant, and those that have yet to be opened.
    pub fn record(&mut self, entry: LogEntry) {
        let group = if let LogEntry::LogRecord { group, .. } = entry { Some(group) } else { None };
        if group.is_none_or(|id| self.get(id).is_none()) {
            self.log.insert((group, self.log.len()), entry);
        }
    }

    /// Shows a communicator the entries that concern it, from position `first` on, and makes it active.
    fn replay(
        &mut self,
        id: GroupId,
        mut group: Box<Group>,
        first: usize,
        effects: &mut Effects,
    ) -> &mut Group {
        let about = |group| self.log.range((group, first)..(group, usize::MAX));
        let mut entries: Vec<_> = about(None).chain(about(Some(id))).collect();
        entries.sort_by_key(|&(&(_, position), _)| position);
        entries.into_iter().for_each(|(_, entry)| group.handle_entry(entry, effects));
        self.active.entry(id).or_insert(group)
    }
}
