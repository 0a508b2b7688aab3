//! Shrinks, of which only one wins.
//!
//! A communicator and those that are shrunk from it, however many times, are one *lineage*, and only one of them is
//! the job at a time. A shrink has three steps. Each member leaves the lineage's other communicators. The members
//! join a new one, named by their ranks and by how many shrinks have come before, its *generation*. Then they claim
//! that generation, and an [`election`] chooses one claim only.
//!
//! Only a member of the last winner may claim the next generation, unless one of its ancestors has been whole
//! since, and its members have [been told so](regrowths). A process that has taken over a rank and joined nothing yet
//! may take part, but cannot claim. What else holds for replacements is in [`enquiry`], [`doubles`] and [`outlived`].

mod detours;
mod doubles;
mod election;
mod enquiry;
mod outlived;
mod regrowths;
mod steps;
mod succession;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::{Rank, Time};

use self::detours::Stay;
use self::election::Candidacy;
use super::Engine;
use crate::entry::{Ancestor, Claim, Runs};
use crate::outcome::paxos::Acceptor;
use crate::outcome::{Instance, Intent};
use crate::relays::Relays;
use crate::{Done, Error, GroupId, Ticket, Votes};

const NO_MEMBER: &str = "timed out: only a running member can let a replacement into a shrunk job, and none has \
    answered; if none is left, stop all of the job's processes, and start it anew from its last checkpoint";

/// The name under which [`Engine::open`] finds the communicator that a shrink has made.
pub fn shrunk_name(origin: GroupId, generation: u32) -> String {
    format!("{:x} shrunk {generation}", origin.0)
}

#[derive(Default)]
pub(super) struct Shrinks {
    /// By their first communicators.
    lineages: BTreeMap<GroupId, Lineage>,
    requests: Vec<Shrink>,
    /// For each of those, the latest claim that has been [set aside](Engine::set_aside).
    set_aside: BTreeMap<GroupId, Claim>,
    /// Winners that have had a successor, and cannot be joined again.
    retired: BTreeSet<GroupId>,
    /// By the origins of the lineages in which the caller has asked for a shrink.
    stays: BTreeMap<GroupId, Stay>,
    /// The origin of each communicator of those.
    origins: BTreeMap<GroupId, GroupId>,
    /// Those that this process has asked for before it was [known](Engine::is_known), until it may reopen them. The same
    /// name may have won long ago, with other processes.
    unvouched: BTreeSet<GroupId>,
    /// By their origins, for the lineages that the caller has joined.
    outlooks: BTreeMap<GroupId, Outlook>,
    /// That of its first join, which stands for any that is not among those.
    first_outlook: Option<Outlook>,
    /// Whether it had been [warned](outlived) when it last reviewed the waiting joins. `None` after news.
    reviewed_with: Option<bool>,
    votes: Votes,
    /// Whether the barred ranks have changed since the requests to join were last pursued.
    has_bar_moved: bool,
    has_told_of_admission: bool,
}

/// How things stood when the caller last joined a communicator of a lineage, or was [refused](outlived).
#[derive(Clone, Copy)]
struct Outlook {
    replacements: u64,
    store: Option<Instance>,
}

#[derive(Default)]
struct Lineage {
    /// The last winner.
    latest: Option<Claim>,
    /// For the next generation.
    acceptor: Acceptor<Claim>,
    /// When that was last asked anything.
    asked_at: Option<Time>,
    /// The ranks that have answered this process's enquiries, each with whether it has vouched for the last winner.
    replies: BTreeMap<Rank, bool>,
    /// Whether one of those is in the last winner.
    has_member: bool,
    /// The communicator in which a member has last replied that it [waits](Engine::awaited_in).
    awaited_in: Option<GroupId>,
    /// Whether this process had sealed another claim when it heard of the last winner.
    is_disowned: bool,
    /// Another claim, which may have been chosen by processes that had not heard of the last.
    rival: Option<Claim>,
    /// The epoch of this process's last join of the last winner, and the incarnations of the ranks replaced by then.
    joined_with: Option<(u32, BTreeMap<Rank, u32>)>,
    /// The last epoch in which the origin has been [found whole](Engine::follow_origins), and whether in use too.
    whole_in: Option<(u32, bool)>,
}

impl Lineage {
    fn generation(&self) -> u32 {
        self.latest.as_ref().map_or(0, |it| it.generation)
    }

    fn winner(&self, origin: GroupId) -> GroupId {
        self.latest.as_ref().map_or(origin, |it| it.child)
    }

    fn ancestors(&self) -> Vec<Ancestor> {
        self.latest.as_ref().map_or(Vec::new(), |it| it.ancestors.clone())
    }

    /// From the origin down to the last winner.
    fn chain(&self, origin: GroupId) -> Vec<GroupId> {
        self.ancestors().iter().map(|it| it.id).chain([self.winner(origin)]).collect()
    }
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
    generation: u32,
    candidacy: Option<Candidacy>,
    /// When it next asks whether the last winner is still the job, if it waits to hear that.
    enquires_at: Option<Time>,
    /// How often it has asked, and whether it has also asked all by a canvass.
    enquiries: usize,
    has_canvassed: bool,
    /// The communicator that these ranks would be in each generation. Naming one hashes them all.
    children: BTreeMap<u32, GroupId>,
    /// Whether it is waiting for any member of the last winner to answer that.
    lacks_member: bool,
}

impl Shrink {
    pub fn new(
        ticket: Ticket,
        [origin, parent]: [GroupId; 2],
        ranks: Vec<Rank>,
        called_at: Time,
        deadline: Duration,
    ) -> Self {
        let (child, generation, candidacy, enquires_at, lacks_member) = Default::default();
        Self {
            ticket,
            parent,
            origin,
            ranks,
            called_at,
            deadline,
            child,
            generation,
            candidacy,
            enquires_at,
            enquiries: 0,
            has_canvassed: false,
            children: BTreeMap::new(),
            lacks_member,
        }
    }
}

impl Shrinks {
    pub fn add(&mut self, shrink: Shrink) {
        self.requests.push(shrink);
    }

    pub fn is_retired(&self, group: GroupId) -> bool {
        self.retired.contains(&group)
    }

    pub fn origin_of(&self, group: GroupId) -> GroupId {
        self.origins.get(&group).copied().unwrap_or(group)
    }

    pub fn next_wake(&self) -> Time {
        let turns = self.requests.iter().filter_map(|it| Some(it.candidacy.as_ref()?.wake));
        let deadlines = self.requests.iter().map(|it| it.called_at + it.deadline);
        let enquiries = self.requests.iter().filter_map(|it| it.enquires_at);
        turns.chain(enquiries).chain(deadlines).min().unwrap_or(Time::NEVER)
    }
}

impl Engine {
    /// This process's present votes. Before a driver passes on any output, it must see to it that whoever sees this
    /// process exit will be [given](Self::handle_exit_with) these, or else none.
    pub fn votes(&self) -> Votes {
        let mut votes = self.shrinks.votes;
        for (&origin, stay) in &self.shrinks.stays {
            stay.vote
                .into_iter()
                .for_each(|(generation, epoch)| votes.add(origin, generation, epoch));
        }
        votes
    }

    /// The ranks that the job has shrunk away and not taken back, if this rank is one of the rest.
    pub fn left_out(&mut self) -> Vec<Rank> {
        let lineage = self.shrinks.lineages.get(&GroupId::WORLD);
        let Some(Claim { child: winner, ancestors, .. }) =
            lineage.and_then(|it| it.latest.as_ref())
        else {
            return Vec::new();
        };
        let mut ranks_of = |id, since: Option<u32>| {
            let group = self.groups.fetch(id, &mut self.effects)?;
            since
                .is_none_or(|it| group.was_whole_since(it))
                .then(|| BTreeSet::from_iter(group.ranks()))
        };
        let regrown = ancestors.iter().find_map(|it| ranks_of(it.id, Some(it.since)));
        let job = regrown.or_else(|| ranks_of(*winner, None));
        let all = job.as_ref().and_then(|_| ranks_of(GroupId::WORLD, None));
        all.zip(job).map_or(Vec::new(), |(all, job)| all.difference(&job).copied().collect())
    }

    /// Takes a claim that has been chosen, and says whether it is news.
    pub(super) fn read_claim(&mut self, claim: Claim) -> bool {
        // A shrink of the job may leave out all that had been warned.
        (self.effects.subgroups_shrink, self.shrinks.reviewed_with) = (true, None);
        if self.set_aside(&claim) {
            return false;
        }
        let lineage = self.shrinks.lineages.entry(claim.origin).or_default();
        let is_news = claim.generation > lineage.generation();
        let is_other = |it: &&Claim| it.generation == claim.generation && it.child != claim.child;
        let sealed = lineage.acceptor.sealed().filter(is_other).cloned();
        let held = [lineage.latest.as_ref(), lineage.acceptor.accepted(), lineage.rival.as_ref()];
        let held = held.into_iter().flatten().find(|it| it.is_rival_of(&claim));
        let rival = held.cloned().filter(|_| self.is_outgrown(&claim));
        if is_news {
            self.retire_before(&claim);
            let is_disowned = sealed.is_some_and(|it| !self.is_outgrown(&it));
            if is_disowned {
                self.retire(claim.child);
            }
            let (origin, latest) = (claim.origin, Some(claim));
            let lineage = Lineage { latest, rival, is_disowned, ..Lineage::default() };
            self.shrinks.lineages.insert(origin, lineage);
            self.review_doubles();
            self.has_work = true;
        } else if rival.is_some() {
            self.shrinks.lineages.entry(claim.origin).or_default().rival = rival;
        }
        is_news
    }

    pub(super) fn advance_shrinks(&mut self) {
        self.review_set_aside();
        self.advance_doubles();
        self.review_outlived();
        self.follow_winners();
        self.follow_origins();
        self.follow_joins();
        self.retire_outgrown();
        for id in std::mem::take(&mut self.effects.missed_joins) {
            self.retire_after(id);
        }
        for mut shrink in std::mem::take(&mut self.shrinks.requests) {
            let result = match self.pursue(&mut shrink) {
                Ok(None) if self.effects.now < shrink.called_at + shrink.deadline => {
                    self.shrinks.requests.push(shrink);
                    continue;
                }
                Ok(None) if shrink.lacks_member => Err(Error::NotJoined(NO_MEMBER.into())),
                result => result.and_then(|it| it.ok_or(Error::TimedOut(shrink.deadline))),
            };
            self.end_shrink(shrink, result);
        }
        self.vote_for_stays();
        self.advance_canvasses();
    }

    pub(super) fn abandon_shrinks(&mut self, parent: GroupId) {
        let shrinks = self.shrinks.requests.extract_if(.., |it| it.parent == parent);
        for shrink in Vec::from_iter(shrinks) {
            self.end_shrink(shrink, Err(Error::Fenced { step: self.calls(parent) }));
        }
    }

    /// Takes a shrink as far as it can go now. What it should join may change as the log is read.
    fn pursue(&mut self, shrink: &mut Shrink) -> Result<Option<Done>, Error> {
        shrink.lacks_member = false;
        if self.is_superseded() {
            return Err(Error::Superseded);
        }
        if self.processes.stage_of(self.config.rank).incarnation < self.config.incarnation {
            // It has yet to read of the shrinks that came before this process.
            return Ok(None);
        }
        let lineage = self.shrinks.lineages.entry(shrink.origin).or_default();
        let generation = lineage.generation();
        let (winner, is_disowned) = (lineage.winner(shrink.origin), lineage.is_disowned);
        let mut ancestors = lineage.ancestors();
        let last_parent = ancestors.last().map(|it| it.id);
        let earlier = BTreeMap::from_iter(ancestors.iter().map(|it| (it.id, it.since)));
        // Each that this process has opened, with whether it has been whole since the last shrink.
        let mut open = |id| {
            let group = self.groups.fetch(id, &mut self.effects)?;
            Some((id, earlier.get(&id).is_some_and(|&epoch| group.was_whole_since(epoch))))
        };
        let held: BTreeMap<_, _> =
            earlier.keys().chain([&winner]).filter_map(|&id| open(id)).collect();
        let regrown = held.iter().find(|&(_, &is_regrown)| is_regrown).map(|(&id, _)| id);

        if regrown.is_none()
            && !self.shrinks.is_retired(winner)
            && self.child_of(shrink, generation) == winner
        {
            self.stand_down(shrink);
            self.check_outlived(shrink.origin)?;
            let has_joined = self.may_reopen(shrink)
                && self.join_child(shrink, generation, last_parent)?.is_some();
            return Ok(has_joined.then_some(Done::Shrunk { generation }));
        }
        if let Some(generation) = self.follow_back(shrink) {
            self.stand_down(shrink);
            let has_joined = self.join_child(shrink, generation, None)?.is_some();
            return Ok(has_joined.then_some(Done::Shrunk { generation }));
        }
        let is_current = |id| {
            held.get(&id).is_some_and(|&is_regrown| is_regrown || id == winner && !is_disowned)
        };
        let parent = [Some(shrink.parent), regrown, Some(winner)]
            .into_iter()
            .flatten()
            .find(|&id| is_current(id));
        let is_known = self.is_known(shrink.origin);
        if parent.is_none() && is_known {
            return Err(Error::LeftOut);
        }
        let may_claim = self.may_claim(shrink, is_known) && self.effects.barred.is_empty();
        self.note_candidate(shrink, generation + 1, is_known);
        let mut has_left = true;
        for &id in held.keys() {
            has_left &= self
                .groups
                .fetch(id, &mut self.effects)
                .is_none_or(|it| it.leave(&mut self.effects));
        }
        if has_left
            && let Some(child) = self.join_child(shrink, generation + 1, parent)?
            && let Some(parent) = parent.filter(|_| may_claim)
            && let Some(group) = self.groups.fetch(parent, &mut self.effects)
        {
            // A claim lists every rank, and thousands of members need none before their turns.
            let is_waiting =
                shrink.candidacy.as_ref().is_some_and(|it| it.is_waiting(self.effects.now));
            if is_waiting && Relays::are_needed(shrink.ranks.len() as u32) {
                return Ok(None);
            }
            ancestors.truncate(ancestors.iter().take_while(|it| it.id != parent).count());
            ancestors.push(Ancestor { id: parent, runs: Runs::of(group.ranks()), since: 0 });
            for Ancestor { id, since, .. } in &mut ancestors {
                // A replacement may have read fewer of its closes than the last claimant had.
                let group = self.groups.fetch(*id, &mut self.effects);
                *since = group.map_or(*since, |it| it.epoch().max(*since));
            }
            let (origin, generation) = (shrink.origin, generation + 1);
            let runs = Runs::of(shrink.ranks.iter().copied());
            let claim = Claim { origin, generation, child, runs, ancestors };
            let electorates = self.electorates(origin);
            self.stand(shrink, claim, &electorates);
        } else {
            self.stand_down(shrink);
        }
        Ok(None)
    }

    /// Whether this process knows all that its rank has had a part in: it is the first, or has been through a join.
    fn is_known(&mut self, origin: GroupId) -> bool {
        let chain = self.shrinks.lineages.entry(origin).or_default().chain(origin);
        self.config.incarnation == 0 || chain.into_iter().any(|id| self.has_entered(id))
    }

    /// The ranks of each communicator that some member may take for the job. One that has been whole again does not
    /// stand alone before a call has committed in it, since a member may have missed that join, and be in any later one.
    fn electorates(&mut self, origin: GroupId) -> Vec<Vec<Rank>> {
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        let mut electorates = Vec::new();
        for Ancestor { id, runs, since } in lineage.ancestors() {
            let group = self.groups.fetch(id, &mut self.effects);
            let regrown = group.filter(|it| it.was_whole_since(since));
            if regrown.is_some() || !electorates.is_empty() {
                electorates.push(runs.ranks().collect());
            }
            if regrown.is_some_and(|it| it.was_used_since(since)) {
                return electorates;
            }
        }
        let last = match &lineage.latest {
            Some(winner) => Some(winner.runs.clone()),
            None => self.groups.fetch(origin, &mut self.effects).map(|it| Runs::of(it.ranks())),
        };
        electorates.extend(last.map(|it| it.ranks().collect()));
        electorates
    }

    fn child_of(&self, shrink: &mut Shrink, generation: u32) -> GroupId {
        let name = || self.id_of(&shrunk_name(shrink.origin, generation), &shrink.ranks);
        *shrink.children.entry(generation).or_insert_with(name)
    }

    /// Joins the shrunk communicator of this `generation`, and returns it once that has succeeded.
    fn join_child(
        &mut self,
        shrink: &mut Shrink,
        generation: u32,
        parent: Option<GroupId>,
    ) -> Result<Option<GroupId>, Error> {
        let name = shrunk_name(shrink.origin, generation);
        let id = self.child_of(shrink, generation);
        if shrink.child != Some(id) {
            self.drop_child(shrink);
            shrink.generation = generation;
            shrink.child = Some(self.open(self.effects.now, &name, &shrink.ranks)?);
            let position = parent.and_then(|it| self.position_in(shrink.origin, it));
            self.note_child(shrink.origin, id, parent);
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
        if let Some(child) = shrink.child.filter(|_| result.is_ok()) {
            self.arrive(child, false);
            self.renew_outlook(child);
            self.shrinks.lineages.entry(shrink.origin).or_default().awaited_in = None;
        }
        let chain = self.shrinks.lineages.entry(shrink.origin).or_default().chain(shrink.origin);
        for id in chain.into_iter().chain([shrink.parent]) {
            self.release_messages(id);
        }
        self.stop_enquiring(&mut shrink);
        if Relays::are_needed(shrink.ranks.len() as u32) {
            // It may have passed on another's questions.
            self.drop_questions(shrink.origin);
        }
        self.drop_child(&mut shrink);
        self.effects.complete(shrink.ticket, result, None);
    }

    fn drop_child(&mut self, shrink: &mut Shrink) {
        self.stand_down(shrink);
        let Some(id) = shrink.child.take() else { return };
        if let Some(child) = self.groups.get_mut(id).filter(|it| it.is_joining()) {
            child.leave(&mut self.effects);
        }
        self.groups.release(id);
    }
}
