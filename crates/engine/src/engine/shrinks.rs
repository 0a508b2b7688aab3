//! Shrinks, of which only one wins.
//!
//! A communicator and those that are shrunk from it, however many times, are one *lineage*, and only one of them is
//! the job at a time. A shrink has three steps. Each member leaves the lineage's other communicators. The members
//! join a new one, named by their ranks and by how many shrinks have come before, its *generation*. Then they claim
//! that generation in the log, which keeps the first claim only.
//!
//! Only a member of the last winner may claim the next generation, unless one of its ancestors has been whole
//! since. A process that has taken over a rank and joined nothing yet may take part, but cannot claim.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::Engine;
use crate::entry::{Claim, LogEntry};
use crate::group::Group;
use crate::outcome::Intent;
use crate::{Done, Error, GroupId, Ticket};

/// The name under which [`Engine::open`] finds the communicator that a shrink has made.
pub fn shrunk_name(origin: GroupId, generation: u32) -> String {
    format!("{:x} shrunk {generation}", origin.0)
}

#[derive(Default)]
pub(super) struct Shrinks {
    /// By their first communicators.
    lineages: BTreeMap<GroupId, Lineage>,
    requests: Vec<Shrink>,
}

#[derive(Default)]
struct Lineage {
    /// The last winner, and its generation.
    latest: Option<(u32, GroupId)>,
    /// Those that it comes from, oldest first, each with the first epoch in which a join makes it the job again.
    ancestors: Vec<(GroupId, u32)>,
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
    /// The communicator that it is joining, and holds open.
    child: Option<GroupId>,
    has_claimed: bool,
}

impl Shrink {
    pub fn new(
        ticket: Ticket,
        [origin, parent]: [GroupId; 2],
        ranks: Vec<Rank>,
        called_at: Time,
        deadline: Duration,
    ) -> Self {
        Self { ticket, parent, origin, ranks, called_at, deadline, child: None, has_claimed: false }
    }
}

impl Shrinks {
    pub fn add(&mut self, shrink: Shrink) {
        self.requests.push(shrink);
    }

    pub fn next_wake(&self) -> Time {
        self.requests.iter().map(|it| it.called_at + it.deadline).min().unwrap_or(Time::NEVER)
    }
}

impl Engine {
    /// The ranks that the job has shrunk away and not taken back, if this rank is one of the rest.
    pub fn left_out(&mut self) -> Vec<Rank> {
        let Some(Lineage { latest: Some((_, winner)), ancestors }) =
            self.shrinks.lineages.get(&GroupId::WORLD)
        else {
            return Vec::new();
        };
        let mut ranks_of = |id, since: Option<u32>| {
            let group = self.groups.fetch(id, &mut self.effects)?;
            since
                .is_none_or(|it| group.was_whole_since(it))
                .then(|| BTreeSet::from_iter(group.ranks()))
        };
        let regrown = ancestors.iter().find_map(|&(id, since)| ranks_of(id, Some(since)));
        let job = regrown.or_else(|| ranks_of(*winner, None));
        let all = job.as_ref().and_then(|_| ranks_of(GroupId::WORLD, None));
        all.zip(job).map_or(Vec::new(), |(all, job)| all.difference(&job).copied().collect())
    }

    pub(super) fn read_claim(&mut self, claim: Claim) {
        let lineage = self.shrinks.lineages.entry(claim.origin).or_default();
        if lineage.latest.is_some_and(|(generation, _)| generation >= claim.generation) {
            return;
        }
        lineage.latest = Some((claim.generation, claim.child));
        let ancestors = &mut lineage.ancestors;
        ancestors.truncate(ancestors.iter().take_while(|it| it.0 != claim.parent).count());
        for (id, since) in ancestors.iter_mut() {
            if let Some(group) = self.groups.fetch(*id, &mut self.effects) {
                *since = group.epoch() + u32::from(group.was_whole_since(group.epoch()));
            }
        }
        ancestors.push((claim.parent, claim.parent_epoch));
    }

    pub(super) fn advance_shrinks(&mut self) {
        for mut shrink in std::mem::take(&mut self.shrinks.requests) {
            let result = match self.pursue(&mut shrink) {
                Ok(None) if self.effects.now < shrink.called_at + shrink.deadline => {
                    self.shrinks.requests.push(shrink);
                    continue;
                }
                result => result.and_then(|it| it.ok_or(Error::TimedOut(shrink.deadline))),
            };
            self.end_shrink(shrink, result);
        }
    }

    pub(super) fn abandon_shrinks(&mut self, parent: GroupId) {
        let shrinks = self.shrinks.requests.extract_if(.., |it| it.parent == parent);
        for shrink in Vec::from_iter(shrinks) {
            self.end_shrink(shrink, Err(Error::Fenced { step: self.calls(parent) }));
        }
    }

    /// Takes a shrink as far as it can go now. What it should join may change as the log is read.
    fn pursue(&mut self, shrink: &mut Shrink) -> Result<Option<Done>, Error> {
        if self.is_superseded() {
            return Err(Error::Superseded);
        }
        if self.processes.stage_of(self.config.rank).incarnation < self.config.incarnation {
            // It has yet to read of the shrinks that came before this process.
            return Ok(None);
        }
        let lineage = self.shrinks.lineages.entry(shrink.origin).or_default();
        let (generation, winner) = lineage.latest.unwrap_or((0, shrink.origin));
        let last_parent = lineage.ancestors.last().map(|it| it.0);
        let earlier = BTreeMap::from_iter(lineage.ancestors.clone());
        let mut open =
            |id| self.groups.fetch(id, &mut self.effects).map(|it| Whole::of(it, earlier.get(&id)));
        let held: BTreeMap<_, _> =
            earlier.keys().chain([&winner]).filter_map(|&id| Some((id, open(id)?))).collect();
        let regrown = held.iter().find(|(_, it)| it.is_regrown).map(|(&id, _)| id);

        if regrown.is_none()
            && self.id_of(&shrunk_name(shrink.origin, generation), &shrink.ranks) == winner
        {
            let has_joined = self.join_child(shrink, generation, last_parent)?.is_some();
            return Ok(has_joined.then_some(Done::Shrunk { generation }));
        }
        let is_current = |id| held.get(&id).is_some_and(|it| it.is_regrown || id == winner);
        let parent = [Some(shrink.parent), regrown, Some(winner)]
            .into_iter()
            .flatten()
            .find(|&id| is_current(id));
        let is_known = self.config.incarnation == 0 || held.values().any(|it| it.has_joined);
        if parent.is_none() && is_known {
            return Err(Error::LeftOut);
        }
        let mut has_left = true;
        for &id in held.keys() {
            has_left &= self
                .groups
                .fetch(id, &mut self.effects)
                .is_none_or(|it| it.leave(&mut self.effects));
        }
        if has_left
            && let Some(child) = self.join_child(shrink, generation + 1, parent)?
            && let Some(parent) = parent.filter(|_| is_known && !shrink.has_claimed)
        {
            shrink.has_claimed = true;
            let parent_epoch =
                self.groups.fetch(parent, &mut self.effects).map_or(0, |it| it.epoch());
            let (origin, generation) = (shrink.origin, generation + 1);
            let claim = Claim { origin, generation, child, parent, parent_epoch };
            self.effects.entries.push_back(LogEntry::Shrunk(claim));
        }
        Ok(None)
    }

    /// Joins the shrunk communicator of this `generation`, and returns it once that has succeeded.
    fn join_child(
        &mut self,
        shrink: &mut Shrink,
        generation: u32,
        parent: Option<GroupId>,
    ) -> Result<Option<GroupId>, Error> {
        let name = shrunk_name(shrink.origin, generation);
        let id = self.id_of(&name, &shrink.ranks);
        if shrink.child != Some(id) {
            self.drop_child(shrink);
            shrink.child = Some(self.open(self.effects.now, &name, &shrink.ranks)?);
            let position = parent
                .and_then(|it| self.groups.fetch(it, &mut self.effects))
                .map(|it| it.position());
            if let Some(child) = self.groups.get_mut(id) {
                position.into_iter().for_each(|it| child.inherit(it));
                child.join(
                    None,
                    Intent::Recover,
                    (shrink.called_at, shrink.deadline),
                    &mut self.effects,
                );
            }
        }
        let is_in_time = self.effects.now < shrink.called_at + shrink.deadline;
        let has_joined = self.groups.get(id).is_some_and(|it| it.has_joined() && !it.is_joining());
        Ok((has_joined && is_in_time).then_some(id))
    }

    fn end_shrink(&mut self, mut shrink: Shrink, result: Result<Done, Error>) {
        self.drop_child(&mut shrink);
        self.effects.complete(shrink.ticket, result, None);
    }

    fn drop_child(&mut self, shrink: &mut Shrink) {
        shrink.has_claimed = false;
        let Some(id) = shrink.child.take() else { return };
        if let Some(child) = self.groups.get_mut(id).filter(|it| it.is_joining()) {
            child.leave(&mut self.effects);
        }
        self.groups.release(id);
    }
}

/// How far this process has had a part in one communicator of a lineage.
struct Whole {
    has_joined: bool,
    /// Whether it has been whole since the last shrink.
    is_regrown: bool,
}

impl Whole {
    fn of(group: &Group, since: Option<&u32>) -> Self {
        let is_regrown = since.is_some_and(|&epoch| group.was_whole_since(epoch));
        Self { has_joined: group.has_joined(), is_regrown }
    }
}
