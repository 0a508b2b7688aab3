//! A view: which processes are in each communicator, and which choose the next view.

use std::collections::BTreeMap;

use graywire_plan::Layout;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use crate::GroupId;
use crate::runs::Runs;

/// The most processes that choose a view.
const MOST_DECIDERS: usize = 9;

/// A view's place in the job's history. The default is before every view.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ViewId {
    /// It grows whenever the job starts anew, so as to pass any view that has been lost.
    pub start: u32,
    /// How many views have come before in that start.
    pub number: u32,
}

impl ViewId {
    pub(crate) const FIRST: Self = Self { start: 1, number: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Process {
    pub rank: Rank,
    pub incarnation: u32,
    /// When a replacement started. A store that has gone back may repeat an incarnation.
    pub started: Time,
}

/// What the members of a join ask for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    /// The communicator as it was made, before any shrink.
    pub origin: GroupId,
    /// The origin, or one that was shrunk from the origin, with the join's epoch and digest.
    pub group: GroupId,
    pub epoch: u32,
    pub digest: u64,
    /// By their incarnations.
    pub members: Vec<(u32, Runs)>,
    /// The next deciders, if the origin is the whole job.
    pub deciders: Option<Vec<Process>>,
    /// Whether the deciders are lost for good, and every process that may have state has joined.
    pub may_start_anew: bool,
}

/// What an origin has become.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// The only one of the origin's communicators in which calls may run.
    pub group: GroupId,
    /// How often `group` has changed.
    pub generation: u32,
    /// The epoch of the join by which `group` last changed.
    pub epoch: u32,
    /// The [digest](crate::outcome::Ledger::roster) of the members' processes.
    pub digest: u64,
    pub changed_in: ViewId,
    /// The last view that gave the origin's place to a shrunk communicator.
    pub shrunk_in: ViewId,
    cohorts: Vec<Cohort>,
}

/// The processes of one incarnation that have been members without a break since one view.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Cohort {
    incarnation: u32,
    since: ViewId,
    runs: Runs,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    pub id: ViewId,
    /// The view whose deciders chose this one.
    pub follows: ViewId,
    /// In the order of their ranks.
    pub deciders: Vec<Process>,
    /// By their origins. A subgroup has none until it shrinks.
    rosters: BTreeMap<GroupId, Roster>,
}

impl Roster {
    /// Each member's rank and incarnation.
    pub fn members(&self) -> impl Iterator<Item = (Rank, u32)> {
        self.cohorts.iter().flat_map(|it| it.runs.ranks().map(|rank| (rank, it.incarnation)))
    }

    pub fn contains(&self, rank: Rank) -> bool {
        self.cohorts.iter().any(|it| it.runs.contains(rank))
    }
}

impl View {
    pub fn first(layout: &Layout) -> Self {
        let (id, runs) = (ViewId::FIRST, Runs::all(layout.size()));
        let process = |rank| Process { rank, incarnation: 0, started: Time::ZERO };
        let deciders = deciders_of(&runs, layout).into_iter().map(process).collect();
        let roster = Roster {
            group: GroupId::WORLD,
            generation: 0,
            epoch: 0,
            digest: 0,
            changed_in: id,
            shrunk_in: id,
            cohorts: vec![Cohort { incarnation: 0, since: id, runs }],
        };
        Self { id, follows: ViewId::default(), deciders, rosters: [(roster.group, roster)].into() }
    }

    pub fn roster(&self, origin: GroupId) -> Option<&Roster> {
        self.rosters.get(&origin)
    }

    /// The communicator that has the `origin`'s place.
    pub fn group(&self, origin: GroupId) -> GroupId {
        self.roster(origin).map_or(origin, |it| it.group)
    }

    pub fn has_rank(&self, origin: GroupId, rank: Rank) -> bool {
        self.roster(origin).is_none_or(|it| it.contains(rank))
    }

    /// The view since which this process has been a member of that communicator, if it is one.
    pub fn since(&self, origin: GroupId, rank: Rank, incarnation: u32) -> Option<ViewId> {
        let Some(roster) = self.roster(origin) else { return Some(ViewId::FIRST) };
        let has_it = |it: &&Cohort| it.incarnation == incarnation && it.runs.contains(rank);
        roster.cohorts.iter().find(has_it).map(|it| it.since)
    }

    /// The view that has these changes, each of another origin.
    pub fn next<'a>(&self, changes: impl Iterator<Item = &'a Change>) -> Self {
        self.with(ViewId { number: self.id.number.saturating_add(1), ..self.id }, changes)
    }

    /// The first view of a new start. A later try has a later epoch or fewer members, and so a
    /// higher number.
    pub fn anew(&self, change: &Change) -> Self {
        let members = self.roster(change.origin).into_iter().flat_map(Roster::members);
        let lost = members.filter(|it| !change.has(it.0)).count() as u32;
        let start = self.id.start.max(change.epoch).saturating_add(1 + lost);
        self.with(ViewId { start, number: 0 }, [change].into_iter())
    }

    /// Whether it makes sense in a job of so many `ranks`.
    pub fn fits(&self, ranks: u32) -> bool {
        let fits = |it: &Roster| Runs::fit(it.cohorts.iter().map(|it| &it.runs), ranks);
        self.rosters.values().all(fits) && are_deciders(&self.deciders, ranks)
    }

    fn with<'a>(&self, id: ViewId, changes: impl Iterator<Item = &'a Change>) -> Self {
        let mut next = Self { id, follows: self.id, ..self.clone() };
        for change in changes {
            next.rosters.insert(change.origin, self.roster_after(change, id));
            change.deciders.iter().for_each(|it| next.deciders.clone_from(it));
        }
        next
    }

    fn roster_after(&self, change: &Change, id: ViewId) -> Roster {
        let &Change { origin, group, epoch, digest, ref members, .. } = change;
        let mut cohorts = BTreeMap::<_, Vec<Rank>>::new();
        for &(incarnation, ref runs) in members {
            for rank in runs.ranks() {
                let since = self.since(origin, rank, incarnation).unwrap_or(id);
                cohorts.entry((incarnation, since)).or_default().push(rank);
            }
        }
        let cohort = |((incarnation, since), it)| Cohort { incarnation, since, runs: Runs::of(it) };
        let cohorts = cohorts.into_iter().map(cohort).collect();
        let last = self.roster(origin);
        if let Some(same) = last.filter(|it| it.group == group) {
            return Roster { digest, changed_in: id, cohorts, ..*same };
        }
        let generation = last.map_or(0, |it| it.generation).saturating_add(1);
        let shrunk_in = last.filter(|_| group == origin).map_or(id, |it| it.shrunk_in);
        Roster { group, generation, epoch, digest, changed_in: id, shrunk_in, cohorts }
    }
}

impl Change {
    pub fn has(&self, rank: Rank) -> bool {
        self.members.iter().any(|it| it.1.contains(rank))
    }

    /// Whether it makes sense in a job of so many `ranks`.
    pub fn fits(&self, ranks: u32) -> bool {
        Runs::fit(self.members.iter().map(|it| &it.1), ranks)
            && self.deciders.as_ref().is_none_or(|it| are_deciders(it, ranks))
    }
}

fn are_deciders(processes: &[Process], ranks: u32) -> bool {
    (1..=MOST_DECIDERS).contains(&processes.len()) && processes.iter().all(|it| it.rank < ranks)
}

/// Every member of a small job decides. A larger job has as many on each server as fit, or one
/// each on servers that are spread evenly. A server's last ranks decide, since its first is the
/// busiest.
pub(crate) fn deciders_of(members: &Runs, layout: &Layout) -> Vec<Rank> {
    if members.ranks().nth(MOST_DECIDERS).is_none() {
        return members.ranks().collect();
    }
    let on = |server| layout.members_of(server).iter().copied().filter(|&it| members.contains(it));
    let servers = Vec::from_iter((0..layout.servers()).filter(|&it| on(it).next().is_some()));
    let used = servers.len().min(MOST_DECIDERS);
    let share = |it: usize| on(servers[it * servers.len() / used]).rev().take(MOST_DECIDERS / used);
    let mut deciders = Vec::from_iter((0..used).flat_map(share));
    deciders.sort_unstable();
    deciders
}
