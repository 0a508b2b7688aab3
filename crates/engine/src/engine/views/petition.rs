//! One member's wait for a view that has its join.
//!
//! The members that the present view has ask the deciders in turn, so that as a rule only the first
//! asks. An asker first leaves the communicator that is to lose its place. Every call needs every
//! member, so that communicator has ended before the next view is chosen.
//!
//! A process that is new, or has been left out, has no state. Its caller is told only after the
//! caller of a member that has, so no such process can ever leave out members that were not told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::Told;
use super::steps::{Step, questions_of};
use crate::outcome::Start;
use crate::relays::Relays;
use crate::runs::Runs;
use crate::views::election::Support;
use crate::views::{Change, ViewId, deciders_of};
use crate::{Engine, Error, GroupId};

/// How long a member gives each before it to ask, unless the deadline is short.
const TURN: Duration = Duration::from_millis(100);
/// The round trips from a request for a view to its announcement.
const ROUND_TRIPS: u32 = 4;
/// An enquiry goes to so many members at a time.
const SAMPLE: usize = 3;

pub(in crate::engine) struct Petition {
    pub origin: GroupId,
    pub group: GroupId,
    called_at: Time,
    deadline: Duration,
    /// When it next asks a few members what they know, and how often it has.
    enquires_at: Option<Time>,
    enquiries: usize,
    asking: Option<Asking>,
    wake: Time,
}

/// The part of a member that may ask the deciders.
struct Asking {
    since: Time,
    next_at: Time,
    /// The view that it last asked to change, and how often it has asked.
    asked_in: Option<ViewId>,
    tries: usize,
    /// Whether its turn has come, and it waits for the ranks outside.
    awaits_outsiders: bool,
}

/// What other ranks have replied since this process began to wait in an origin.
#[derive(Default)]
pub(super) struct Replies {
    pub from: BTreeSet<Rank>,
    /// The communicator that the last of them was joining, and that rank's last join.
    pub joining: Option<(GroupId, Option<Told>)>,
}

pub(in crate::engine) enum Progress {
    Waiting,
    /// The caller must be told now.
    Granted,
    /// The join's epoch has ended, and a member that was never told of the join waits for another.
    Void,
}

impl Petition {
    pub fn new([origin, group]: [GroupId; 2], (called_at, deadline): (Time, Duration)) -> Self {
        let (enquires_at, enquiries, asking) = Default::default();
        let wake = called_at + deadline;
        Self { origin, group, called_at, deadline, enquires_at, enquiries, asking, wake }
    }

    pub fn next_wake(&self) -> Time {
        self.wake
    }
}

impl Told {
    fn covers(&self, group: GroupId, start: Start) -> bool {
        self.group == group && self.epoch >= start.epoch
    }
}

impl Engine {
    /// Takes it as far as it can go now, given the join if that has committed.
    pub(in crate::engine) fn pursue_petition(
        &mut self,
        petition: &mut Petition,
        start: Option<Start>,
    ) -> Result<Progress, Error> {
        let &mut Petition { origin, group, called_at, deadline, .. } = petition;
        petition.wake = called_at + deadline;
        if self.is_superseded() {
            return Err(Error::Superseded);
        }
        if let Some(start) = start {
            self.check_outlived(origin)?;
            if start.is_spent() {
                // No call can follow it, and the resync that does will have its own petition.
                return Ok(Progress::Granted);
            }
            if self.is_granted(origin, group, start) {
                self.grant(petition, start);
                return Ok(Progress::Granted);
            }
        }
        if petition.wake <= self.effects.now {
            return Err(Error::TimedOut(deadline));
        }
        self.enquire(petition);
        let Some(start) = start else { return Ok(Progress::Waiting) };
        let has_ended = self.groups.get(group).is_some_and(|it| it.epoch() > start.epoch);
        let replies = self.views.replies.entry(origin).or_default();
        let is_untold = |&mut (id, told): &mut (_, Option<Told>)| {
            id == group && told.is_none_or(|it| !it.covers(group, start))
        };
        if has_ended && replies.joining.take_if(is_untold).is_some() {
            return Ok(Progress::Void);
        }
        if !self.has_join(origin, group, start) && self.may_ask(origin, group, start) {
            self.ask_in_turn(petition, start);
        }
        Ok(Progress::Waiting)
    }

    pub(in crate::engine) fn end_petition(&mut self, origin: GroupId) {
        if self.views.replies.remove(&origin).is_some() {
            self.cancel(questions_of(origin));
        }
    }

    /// The communicator of this `origin` in which another member has said that it waits.
    pub(in crate::engine) fn awaited_in(&self, origin: GroupId) -> Option<GroupId> {
        Some(self.views.replies.get(&origin)?.joining?.0)
    }

    /// Whether another process has said that its caller is in this communicator.
    pub(in crate::engine) fn has_member(&self, origin: GroupId, group: GroupId) -> bool {
        self.views.welcomes.get(&origin).is_some_and(|it| it.group == group)
    }

    /// Whether the caller has been told of a join in this shrunk communicator's present epoch.
    pub(in crate::engine) fn has_told_of_present_join(&mut self, id: GroupId) -> bool {
        let told = self.views.told.get(&self.shrinks.origin_of(id)).filter(|it| it.group == id);
        let group = self.groups.fetch(id, &mut self.effects);
        told.zip(group).is_some_and(|(told, group)| told.epoch >= group.epoch())
    }

    /// What this process tells others of the `origin`.
    pub(super) fn reply(&self, origin: GroupId) -> Step {
        let is_of_it = |id: &GroupId| self.shrinks.origin_of(*id) == origin;
        let mut joining = self.groups.iter().filter(|it| it.is_joining()).map(|it| it.id());
        let (told, joining) = (self.views.told.get(&origin).copied(), joining.find(is_of_it));
        Step::Reply { origin, told, joining }
    }

    /// Whether the present view has the processes of this join, in that communicator.
    fn has_join(&self, origin: GroupId, group: GroupId, start: Start) -> bool {
        let view = &self.views.view;
        start.standing.is_met_by(view.id)
            && !self.views.asked.contains(&origin)
            && view.group(origin) == group
            && view.roster(origin).is_none_or(|it| it.digest == start.roster)
    }

    fn is_granted(&self, origin: GroupId, group: GroupId, start: Start) -> bool {
        let is_welcome = self.views.welcomes.get(&origin).is_some_and(|it| it.covers(group, start));
        self.has_join(origin, group, start)
            && (self.has_state(origin) || is_welcome || self.is_stateless(origin, group, start))
    }

    /// Whether all the `origin`'s ranks have joined, and none has made steps in a shrunk one.
    fn is_stateless(&self, origin: GroupId, group: GroupId, start: Start) -> bool {
        let roster = self.views.view.roster(origin);
        group == origin && roster.is_none_or(|it| { start.standing.told_in } < it.shrunk_in)
    }

    fn may_ask(&self, origin: GroupId, group: GroupId, start: Start) -> bool {
        let mut members = self.views.view.roster(origin).into_iter().flat_map(|it| it.members());
        self.has_state(origin)
            || self.is_stateless(origin, group, start)
                && (self.is_member(origin, self.config.rank)
                    || !members.any(|it| self.is_member(origin, it.0)))
    }

    /// Whether the view has the rank's latest process.
    pub(in crate::engine) fn is_member(&self, origin: GroupId, rank: Rank) -> bool {
        self.views.view.since(origin, rank, self.processes.stage_of(rank).incarnation).is_some()
    }

    fn grant(&mut self, petition: &Petition, start: Start) {
        let &Petition { origin, group, .. } = petition;
        self.follow_handover(origin, start);
        self.renew_outlook(origin);
        self.views.has_been_whole |= group == GroupId::WORLD;
        if self.views.view.roster(origin).is_some() {
            let told = Told { view: self.views.view.id, group, epoch: start.epoch };
            self.views.told.insert(origin, told);
        }
        if petition.asking.as_ref().is_some_and(|it| it.asked_in.is_some()) {
            // As one of the members' own messages, it is given up with their epoch.
            self.announce((group, start.epoch), self.ranks_of(group), self.reply(origin));
        }
    }

    /// Any member may know of a later view, or have been told, or be waiting elsewhere.
    fn enquire(&mut self, petition: &mut Petition) {
        let (now, turn) = (self.effects.now, self.turn(petition));
        self.views.replies.entry(petition.origin).or_default();
        if *petition.enquires_at.get_or_insert(now + turn) <= now {
            petition.enquiries += 1;
            let pause = turn * (1 + petition.enquiries as u32 / 4);
            petition.enquires_at = Some(now + pause);
            let ranks = self.ranks_of(petition.group);
            let stride = ranks.len().div_ceil(SAMPLE).max(1);
            let first = (self.config.rank as usize + petition.enquiries) % stride;
            let sample = ranks.into_iter().skip(first).step_by(stride);
            self.send_step(questions_of(petition.origin), sample, Step::Enquire(petition.origin));
        }
        petition.wake = petition.enquires_at.into_iter().fold(petition.wake, Time::min);
    }

    fn ask_in_turn(&mut self, petition: &mut Petition, start: Start) {
        let (now, turn, view) = (self.effects.now, self.turn(petition), self.views.view.id);
        let &mut Petition { origin, group, .. } = petition;
        let asking = petition.asking.get_or_insert_with(|| {
            let mut ranks = self.ranks_of(group);
            // The root of a large communicator is its busiest member, and so comes last.
            let is_large = Relays::are_needed(ranks.len() as u32);
            ranks.rotate_left(is_large.into());
            let before = ranks.into_iter().take_while(|&it| it != self.config.rank);
            let is_own_kind =
                |&it: &Rank| self.is_member(origin, it) >= self.is_member(origin, self.config.rank);
            let place = before.filter(is_own_kind).count() as u32;
            // Later turns are longer, so that few ever ask at once.
            let next_at = now + turn * place * (1 + place / 8);
            Asking { since: now, next_at, asked_in: None, tries: 0, awaits_outsiders: false }
        });
        let is_due = asking.next_at <= now || asking.asked_in.is_some_and(|it| it < view);
        if is_due || asking.awaits_outsiders {
            let (pause, outsiders) = (turn.max((now - asking.since) / 4), self.outsiders(group));
            asking.awaits_outsiders = !outsiders.is_empty();
            if is_due {
                (asking.next_at, asking.asked_in) = (now + pause, Some(view));
            }
            if outsiders.is_empty() {
                self.ask(self.change(origin, group, start), asking.tries, pause);
                asking.tries += 1;
            } else if is_due {
                self.ask_all(origin, &self.ranks_of(group), outsiders, Step::Enquire(origin));
            }
        }
        petition.wake = petition.wake.min(asking.next_at);
    }

    /// The ranks outside a shrunk job that must reply before this process asks for `group`.
    ///
    /// Such a rank may start the job anew once all the processes that it knows of have ended. So a
    /// process that came after the job was last whole changes nothing until those ranks know of it.
    fn outsiders(&self, group: GroupId) -> Vec<Rank> {
        let is_known = self.config.incarnation == 0 || self.views.has_been_whole;
        if is_known || group == GroupId::WORLD || self.shrinks.origin_of(group) != GroupId::WORLD {
            return Vec::new();
        }
        let replies = self.views.replies.get(&GroupId::WORLD);
        let mut outsiders = self.left_out();
        outsiders
            .retain(|it| !self.has_exited(*it) && replies.is_none_or(|r| !r.from.contains(it)));
        outsiders
    }

    /// Asks one decider: this process if it is one, or else each in turn.
    fn ask(&mut self, change: Change, tries: usize, pause: Duration) {
        let (origin, present) = (change.origin, self.views.view.group(change.origin));
        let mut deciders = self.views.view.deciders.clone();
        deciders.retain(|&it| !self.processes.is_gone(it));
        if deciders.is_empty() && !change.may_start_anew {
            return;
        }
        self.views.asked.insert(origin);
        if present != change.group
            && let Some(group) = self.groups.fetch(present, &mut self.effects)
        {
            group.leave(&mut self.effects);
        }
        // Those that have just joined can surely be reached.
        deciders.sort_by_key(|it| !change.has(it.rank));
        let decider = self.as_decider().or(deciders.into_iter().cycle().nth(tries));
        let to = decider.map_or(self.config.rank, |it| it.rank);
        self.send_step(questions_of(origin), [to], Step::Ask(change, pause));
    }

    fn change(&self, origin: GroupId, group: GroupId, start: Start) -> Change {
        let (ranks, mut members) = (self.ranks_of(group), BTreeMap::<_, Vec<_>>::new());
        for &rank in &ranks {
            members.entry(self.processes.stage_of(rank).incarnation).or_default().push(rank);
        }
        let members = members.into_iter().map(|(it, ranks)| (it, Runs::of(ranks))).collect();
        let deciders = (origin == GroupId::WORLD).then(|| {
            let ranks = deciders_of(&Runs::of(ranks), self.config.layout());
            ranks.into_iter().map(|it| self.processes.latest(it)).collect()
        });
        let may_start_anew = origin == GroupId::WORLD && self.may_start_anew(group, start);
        let (epoch, digest) = (start.epoch, start.roster);
        Change { origin, group, epoch, digest, members, deciders, may_start_anew }
    }

    /// A join of all running ranks may give up views that are lost, since it has passed the bar and
    /// the warning. Fewer may go on with no decider only if none has voted, and all other members
    /// are gone.
    fn may_start_anew(&self, group: GroupId, start: Start) -> bool {
        let is_replaced = |rank| !self.is_member(GroupId::WORLD, rank);
        let (view, ranks) = (&self.views.view, BTreeSet::from_iter(self.ranks_of(group)));
        let mut members = view.roster(GroupId::WORLD).into_iter().flat_map(|it| it.members());
        let has_the_rest = view.deciders.iter().all(|&it| self.processes.is_gone(it))
            && !self.may_have_chosen(Support::Half, |_| true)
            && members.all(|(it, _)| ranks.contains(&it) || self.has_exited(it) || is_replaced(it));
        // A lost view may have taken in any rank outside. Epochs cannot order the new starts of two
        // communicators, so a decider must.
        let is_all_that_runs = group == view.group(GroupId::WORLD)
            && self.left_out().into_iter().all(|it| self.has_exited(it))
            && view.deciders.iter().any(|&it| !self.processes.is_gone(it));
        let is_whole =
            (group == GroupId::WORLD || is_all_that_runs) && self.effects.barred.is_empty();
        view.id >= { start.standing.view }
            && (has_the_rest || is_whole && self.may_have_chosen(Support::Half, is_replaced))
    }

    /// How long a member is left to get a view and announce it, before the next one tries.
    fn turn(&self, &Petition { group, deadline, .. }: &Petition) -> Duration {
        let usual = TURN.min(deadline / 16);
        let level = usual.max(2 * ROUND_TRIPS * self.effects.round_trip);
        let relays = self.groups.get(group).and_then(|it| Relays::of(it.size()));
        relays.map_or(usual, |it| (level * it.depth()).min(deadline / 4))
    }

    pub(super) fn ranks_of(&self, group: GroupId) -> Vec<Rank> {
        self.groups.get(group).into_iter().flat_map(|it| it.ranks()).collect()
    }
}
