//! A view: who holds each rank, who is in each communicator, and who chooses the next view.

use std::collections::BTreeMap;

use graywire_engine::views::election::Support;
use graywire_wire::Rank;

/// The most processes that choose a view.
const MOST_DECIDERS: usize = 9;

/// A communicator, whichever of its ranks it has at present.
pub type Group = u64;
pub const WORLD: Group = 0;

/// A rank's process, or one process of the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    /// No two have the same. The process draws it, so a store that goes back cannot repeat it.
    pub id: u32,
    pub rank: Rank,
    pub server: u32,
}

/// A view's place in the job's history. The default is before every view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ViewId {
    /// Which start of the job it belongs to, from 1.
    pub start: u32,
    pub number: u32,
}

/// What a communicator's members ask for. To shrink, to grow and to replace differ only in the members.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Change {
    pub group: Group,
    /// The ranks that the communicator was made with, in ascending order.
    pub origin: Vec<Rank>,
    /// Its next members, in that order. Only the whole job's may be new processes.
    pub members: Vec<Process>,
    /// The process of the store that is at hand, if the store is a single process.
    pub arbiter: Option<Process>,
}

/// One rank's part in a communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The view in which the communicator last changed. Calls of different epochs never meet.
    pub epoch: ViewId,
    /// The view since which this process has been a member without a break.
    pub since: ViewId,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Roster {
    changed_in: u32,
    /// Each member's rank, with the view in which that last came in.
    since: BTreeMap<Rank, u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    pub id: ViewId,
    /// Each rank's process, with the view that admitted it. A rank that is left out keeps its own.
    seats: Vec<(Process, u32)>,
    /// Only the communicators that have asked for a change. Others follow from the seats.
    rosters: BTreeMap<Group, Roster>,
    /// In the order of their ranks.
    deciders: Vec<Process>,
    /// The third vote of a job that has two sides.
    arbiter: Option<Process>,
}

impl View {
    /// The view with which a start begins, given a process for every rank.
    pub fn first(start: u32, processes: &[Process], arbiter: Option<Process>) -> Self {
        let (deciders, arbiter) = choose_deciders(processes, arbiter);
        let seats = processes.iter().map(|&it| (it, 0)).collect();
        Self { id: ViewId { start, number: 0 }, seats, rosters: BTreeMap::new(), deciders, arbiter }
    }

    /// The view that this change would lead to, if it makes sense.
    pub fn next(&self, change: &Change) -> Option<Self> {
        let Change { group, origin, members, arbiter } = change;
        let (mut next, number) = (self.clone(), self.id.number.checked_add(1)?);
        let mut since = BTreeMap::new();
        for &member in members {
            origin.binary_search(&member.rank).ok()?;
            let seat = next.seats.get_mut(member.rank as usize)?;
            if seat.0 != member {
                *seat = (*group == WORLD).then_some((member, number))?;
            }
            since.insert(member.rank, self.entered_in(*group, member.rank).unwrap_or(number));
        }
        next.id.number = number;
        next.rosters.insert(*group, Roster { changed_in: number, since });
        if *group == WORLD {
            (next.deciders, next.arbiter) = choose_deciders(members, *arbiter);
        }
        (!members.is_empty()).then_some(next)
    }

    pub fn holder(&self, rank: Rank) -> Option<Process> {
        self.seats.get(rank as usize).map(|it| it.0)
    }

    /// The view that admitted this process, if it holds its rank.
    pub fn seated_in(&self, process: Process) -> Option<ViewId> {
        let seat = self.seats.get(process.rank as usize).filter(|it| it.0 == process)?;
        Some(ViewId { number: seat.1, ..self.id })
    }

    /// The present members of the communicator that was made with these ranks.
    pub fn members(&self, group: Group, origin: &[Rank]) -> Vec<Process> {
        let ranks = origin.iter().filter(|&&it| self.entered_in(group, it).is_some());
        ranks.filter_map(|&it| self.holder(it)).collect()
    }

    /// Those of the communicator whose change made this view.
    pub fn changed_members(&self) -> Vec<Process> {
        let changed = self.rosters.values().filter(|it| it.changed_in == self.id.number);
        changed.flat_map(|it| it.since.keys()).filter_map(|&it| self.holder(it)).collect()
    }

    /// `None` unless the process is one of its members.
    pub fn place(&self, group: Group, origin: &[Rank], process: Process) -> Option<Place> {
        let in_view = |number| ViewId { number, ..self.id };
        origin.binary_search(&process.rank).ok()?;
        let since = in_view(self.entered_in(group, process.rank)?).max(self.seated_in(process)?);
        let changed_in = in_view(self.rosters.get(&group).map_or(0, |it| it.changed_in));
        let members = self.members(group, origin).into_iter();
        let epoch = members.filter_map(|it| self.seated_in(it)).fold(changed_in, ViewId::max);
        Some(Place { epoch, since })
    }

    pub fn deciders(&self) -> &[Process] {
        &self.deciders
    }

    /// The deciders, and the arbiter if there is one.
    pub fn electors(&self) -> impl Iterator<Item = Process> {
        self.deciders.iter().copied().chain(self.arbiter)
    }

    /// Whether the electors that `count` are most of them, or half with the first.
    pub fn is_quorum(&self, counts: impl Fn(Process) -> bool) -> bool {
        Support::of(&Vec::from_iter(self.electors()), counts) > Support::Short
    }

    fn entered_in(&self, group: Group, rank: Rank) -> Option<u32> {
        self.rosters.get(&group).map_or(Some(0), |it| it.since.get(&rank).copied())
    }
}

/// Every member of a small job decides. A larger one has as many on each server as fit, or one each
/// on servers that are spread evenly.
fn choose_deciders(
    members: &[Process],
    arbiter: Option<Process>,
) -> (Vec<Process>, Option<Process>) {
    let mut servers = BTreeMap::<u32, Vec<Process>>::new();
    members.iter().for_each(|&it| servers.entry(it.server).or_default().push(it));
    let servers = Vec::from_iter(servers.into_values());
    let used = servers.len().min(MOST_DECIDERS);
    let on = |it: usize| servers[it * servers.len() / used].iter().take(MOST_DECIDERS / used);
    let mut deciders = match members.len() {
        ..=MOST_DECIDERS => members.to_vec(),
        _ => (0..used).flat_map(on).copied().collect(),
    };
    deciders.sort_by_key(|it| it.rank);
    let has_two_sides = (servers.len() == 2 || members.len() == 2) && deciders.len() % 2 == 0;
    (deciders, arbiter.filter(|_| has_two_sides))
}
