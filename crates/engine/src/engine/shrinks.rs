//! Shrinks, of which only one wins.
//!
//! Of a communicator, its *origin*, and those that are shrunk from it, a [view](super::views) lets
//! only one run calls. A shrink's members leave the others, and join a new one, which is named by
//! their ranks and by how many changes have come before, its *generation*. They then ask for a view
//! that has that join. A process that has been left out takes no part, but a new process may.

mod deliveries;
mod detours;
mod retirements;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::{Rank, Time};

use self::detours::Stay;
use super::Engine;
use super::views::{Petition, Progress};
use crate::outcome::Intent;
use crate::{Done, Error, GroupId, Ticket};

const NO_MEMBER: &str = "timed out: only a running member can let a replacement into a shrunk job, and none has \
    answered; if none is left, stop all of the job's processes, and start it anew from its last checkpoint";

/// How long a shrink waits for the end of the epochs that it leaves, unless its deadline is short.
/// Their own deciders may be lost, though the job's are not.
const LEAVING: Duration = Duration::from_secs(2);

/// The name under which [`Engine::open`] finds the communicator that a shrink has made.
pub fn shrunk_name(origin: GroupId, generation: u32) -> String {
    format!("{:x} shrunk {generation}", origin.0)
}

#[derive(Default)]
pub(super) struct Shrinks {
    requests: Vec<Shrink>,
    /// By the origins in which the caller has asked for a shrink.
    stays: BTreeMap<GroupId, Stay>,
    /// The origin of each communicator of those.
    origins: BTreeMap<GroupId, GroupId>,
    /// The origins whose stays may have fresh counts.
    with_fresh: BTreeSet<GroupId>,
    /// The communicators that failed shrinks have joined, and have kept for a retry.
    kept: BTreeSet<GroupId>,
    /// Those that have ended for good.
    retired: BTreeSet<GroupId>,
}

/// A request that has not been answered.
pub(super) struct Shrink {
    ticket: Ticket,
    /// The communicator that it was made on.
    parent: GroupId,
    origin: GroupId,
    ranks: Vec<Rank>,
    called_at: Time,
    deadline: Duration,
    /// The generation of the communicator that it is joining, and holds open.
    child: Option<(u32, Petition)>,
    /// The communicator that these ranks would be in each generation. Naming one hashes them all.
    children: BTreeMap<u32, GroupId>,
    /// Until when it waits for the epochs that it leaves to end, if it still does.
    leaves_by: Option<Time>,
}

impl Shrink {
    pub fn new(
        ticket: Ticket,
        [origin, parent]: [GroupId; 2],
        ranks: Vec<Rank>,
        called_at: Time,
        deadline: Duration,
    ) -> Self {
        let (child, children) = Default::default();
        let leaves_by = Some(called_at + LEAVING.min(deadline / 2));
        Self { ticket, parent, origin, ranks, called_at, deadline, child, children, leaves_by }
    }
}

impl Shrinks {
    pub fn add(&mut self, shrink: Shrink) {
        self.requests.push(shrink);
    }

    pub fn origin_of(&self, group: GroupId) -> GroupId {
        self.origins.get(&group).copied().unwrap_or(group)
    }

    /// The communicators that have the same origin, if that has ever been shrunk.
    pub fn family_of(&self, group: GroupId) -> Vec<GroupId> {
        let origin = self.origin_of(group);
        self.origins.iter().filter(|it| *it.1 == origin).map(|it| *it.0).collect()
    }

    pub fn next_wake(&self) -> Time {
        let wake = |it: &Shrink| {
            it.child.as_ref().map_or(it.called_at + it.deadline, |it| it.1.next_wake())
        };
        self.requests
            .iter()
            .flat_map(|it| [Some(wake(it)), it.leaves_by])
            .flatten()
            .min()
            .unwrap_or(Time::NEVER)
    }
}

impl Engine {
    pub(super) fn advance_shrinks(&mut self) {
        for mut shrink in std::mem::take(&mut self.shrinks.requests) {
            match self.pursue(&mut shrink).transpose() {
                Some(result) => self.end_shrink(shrink, result),
                None => self.shrinks.requests.push(shrink),
            }
        }
    }

    pub(super) fn abandon_shrinks(&mut self, parent: GroupId) {
        let shrinks = self.shrinks.requests.extract_if(.., |it| it.parent == parent);
        for shrink in Vec::from_iter(shrinks) {
            self.end_shrink(shrink, Err(Error::Fenced { step: self.calls(parent) }));
        }
    }

    /// Takes a shrink as far as it can go now. What it should join may change with the view.
    fn pursue(&mut self, shrink: &mut Shrink) -> Result<Option<Done>, Error> {
        let &mut Shrink { origin, called_at, deadline, .. } = shrink;
        let (rank, is_new) = (self.config.rank, self.told_in(origin).is_none());
        shrink.leaves_by.take_if(|it| *it <= self.effects.now);
        if self.is_superseded() {
            return Err(Error::Superseded);
        }
        if !is_new && !self.views.view().has_rank(origin, rank) {
            return Err(Error::LeftOut);
        }
        self.uninvited.check(shrink.ranks.iter().copied())?;
        // Until then it has yet to read of the views that came before this process.
        if self.processes.stage_of(rank).incarnation >= self.config.incarnation {
            let generation = self.generation_for(shrink, is_new);
            self.join_child(shrink, generation)?;
        }
        let Some((generation, petition)) = &mut shrink.child else {
            let is_in_time = self.effects.now < called_at + deadline;
            return if is_in_time { Ok(None) } else { Err(Error::TimedOut(deadline)) };
        };
        let (child, is_in_time) = (petition.group, self.effects.now < called_at + deadline);
        let is_present = self.views.view().group(origin) == child;
        if is_present {
            self.check_outlived(origin)?;
        }
        let joined = self.groups.get(child).filter(|it| !it.is_joining() && is_in_time);
        match self.pursue_petition(petition, joined.and_then(|it| it.latest_start())) {
            Ok(Progress::Granted) => return Ok(Some(Done::Shrunk { generation: *generation })),
            Ok(Progress::Void) => self.join(child, None, Intent::Recover, (called_at, deadline)),
            Ok(Progress::Waiting) => {}
            Err(Error::TimedOut(_)) if is_new && is_present && !self.has_member(origin, child) => {
                return Err(Error::NotJoined(NO_MEMBER.into()));
            }
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    /// The present communicator's if that has the same ranks, or else the next. A new process also
    /// follows members that are going back to an earlier one.
    fn generation_for(&self, shrink: &mut Shrink, is_new: bool) -> u32 {
        let (origin, view) = (shrink.origin, self.views.view());
        let next = view.roster(origin).map_or(0, |it| it.generation).saturating_add(1);
        let awaited = self.awaited_in(origin).filter(|_| is_new);
        let mut generation_of = |id| (1..=next).rfind(|&it| self.child_of(shrink, it) == id);
        let present = Some(view.group(origin)).filter(|&it| it != origin);
        present.into_iter().chain(awaited).find_map(&mut generation_of).unwrap_or(next)
    }

    fn child_of(&self, shrink: &mut Shrink, generation: u32) -> GroupId {
        let name = || self.id_of(&shrunk_name(shrink.origin, generation), &shrink.ranks);
        *shrink.children.entry(generation).or_insert_with(name)
    }

    /// Begins to join the communicator of this `generation`, once the present one has been left.
    fn join_child(&mut self, shrink: &mut Shrink, generation: u32) -> Result<(), Error> {
        if shrink.child.as_ref().is_some_and(|it| it.0 == generation) {
            return Ok(());
        }
        self.drop_child(shrink, true);
        let (origin, id) = (shrink.origin, self.child_of(shrink, generation));
        let present = self.views.view().group(origin);
        let parent = Some(present).filter(|&it| it != id);
        let is_late = shrink.leaves_by.is_none();
        let mut leave = |it| self.leave(it) || is_late && self.forsake(it);
        let has_left = match parent {
            Some(_) => [origin, shrink.parent, present].map(&mut leave) == [true; 3],
            // A join that has answered one request proves nothing of the members' next.
            None => !self.has_told_of_present_join(id) || self.leave(id),
        };
        if !has_left {
            return Ok(());
        }
        self.open(self.effects.now, &shrunk_name(origin, generation), &shrink.ranks)?;
        let parent = parent.and_then(|it| self.groups.fetch(it, &mut self.effects));
        let position = parent.map(|it| it.position());
        self.note_child(origin, id, position.as_ref().map(|_| present));
        if let Some((child, position)) = self.groups.get_mut(id).zip(position) {
            child.inherit(position);
        }
        let request = (shrink.called_at, shrink.deadline);
        self.join(id, None, Intent::Recover, request);
        shrink.child = Some((generation, Petition::new([origin, id], request)));
        Ok(())
    }

    /// Says whether this process is out of that communicator's epoch.
    fn leave(&mut self, id: GroupId) -> bool {
        self.cancel_answers(id);
        self.groups.fetch(id, &mut self.effects).is_none_or(|it| it.leave(&mut self.effects))
    }

    fn forsake(&mut self, id: GroupId) -> bool {
        self.groups.get_mut(id).is_some_and(|it| it.forsake(&mut self.effects))
    }

    fn end_shrink(&mut self, mut shrink: Shrink, result: Result<Done, Error>) {
        self.end_petition(shrink.origin);
        if let (Some((_, petition)), Ok(_)) = (&shrink.child, &result) {
            self.shrinks.retired.remove(&petition.group);
            self.withdraw_from_shrinks(petition.group);
            self.arrive(petition.group, false);
            self.note_join(petition.group, false);
        }
        for id in [shrink.origin, shrink.parent, self.views.view().group(shrink.origin)] {
            self.release_messages(id);
        }
        self.drop_child(&mut shrink, result.is_err());
        self.effects.complete(shrink.ticket, result, None);
    }

    /// A new communicator that has been joined is kept for a retry, since no caller can use it.
    fn drop_child(&mut self, shrink: &mut Shrink, has_failed: bool) {
        let Some((generation, Petition { group: id, .. })) = shrink.child.take() else { return };
        let roster = self.views.view().roster(shrink.origin);
        let may_be_used = has_failed && roster.is_some_and(|it| generation <= it.generation);
        if let Some(child) = self.groups.get_mut(id).filter(|it| it.is_joining() || may_be_used) {
            child.leave(&mut self.effects);
        } else if has_failed {
            self.shrinks.kept.insert(id);
        }
        self.groups.release(id);
    }
}
