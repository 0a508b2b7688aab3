//! Checks that every failure names somebody who was at fault, and names nobody only if nobody was.

use std::collections::{BTreeMap, BTreeSet};

use graywire_engine::{Cause, Culprit, Event as Seen, GroupId};
use graywire_judge::sickened;
use graywire_scenario::{Event, Kind, Link, Process, Target};
use graywire_wire::{Rank, Time, Topology};

use super::Trial;

/// How one epoch ended.
struct Failure<'a> {
    cause: &'a Cause,
    /// When some member first gave up on it, or learned of its end.
    first_sign: Time,
    /// When the cause was first known.
    closed: Time,
    /// The ranks that reported on any epoch of the communicator.
    members: &'a BTreeSet<Rank>,
}

/// What was being done to the job while an epoch failed.
#[derive(Default)]
struct Facts {
    /// Ranks that were killed, paused or cut off.
    struck: BTreeSet<Rank>,
    stragglers: BTreeSet<Rank>,
    /// Servers that may have been hard to reach, though their ranks ran and could reach the store.
    shaken: BTreeSet<u32>,
    /// Whether the fault was in the fabric, where it is no one server's.
    is_fabric: bool,
    /// Whether a server was cut off and was back before the end, leaving no trace in the store.
    has_healed: bool,
}

impl Trial {
    /// The first failure whose cause is unjust.
    pub(super) fn misnaming(&self) -> Option<String> {
        let (mut ends, mut signs) = (BTreeMap::new(), BTreeMap::new());
        let mut members = BTreeMap::<GroupId, BTreeSet<Rank>>::new();
        for seen in &self.recording.observations {
            let (Seen::Failed { group, epoch, .. }
            | Seen::Fenced { group, epoch }
            | Seen::Joined { group, epoch }) = seen.event
            else {
                continue;
            };
            members.entry(group).or_default().insert(seen.rank);
            if !matches!(seen.event, Seen::Joined { .. }) {
                let sign = signs.entry((group, epoch)).or_insert(seen.at);
                *sign = seen.at.min(*sign);
            }
            if let Seen::Failed { cause, .. } = &seen.event {
                let (closed, _) = ends.entry((group, epoch)).or_insert((seen.at, cause));
                *closed = seen.at.min(*closed);
            }
        }
        ends.into_iter().find_map(|(key @ (group, epoch), (closed, cause))| {
            let (first_sign, members) = (signs[&key], &members[&group]);
            let GroupId(group) = group;
            (!self.is_just(&Failure { cause, first_sign, closed, members })).then(|| {
                format!("epoch {epoch} of communicator {group:x} was wrongly put down to: {cause}")
            })
        })
    }

    fn is_just(&self, failure: &Failure<'_>) -> bool {
        let topology = &self.scenario.fabric.topology;
        let facts = self.facts(failure);
        let servers: BTreeSet<_> = failure.members.iter().map(|it| it / topology.nics).collect();
        let is_network = facts.is_fabric || !facts.shaken.is_empty();
        // Between two servers, nobody can tell at which end the path broke.
        let is_toss_up = servers.len() == 2 && (is_network || facts.has_healed);
        let is_out_of_reach = |who: Culprit| {
            facts.struck.contains(&who.rank)
                || facts.is_fabric
                || facts.shaken.contains(&who.server)
                || is_toss_up
        };
        match *failure.cause {
            Cause::Exited(who) | Cause::Restarted(who) => {
                self.in_force(Time::ZERO, failure.closed).any(|(event, _)| {
                    event.kind == Kind::Kill
                        && event.processes(topology).contains(&Process::Rank(who.rank))
                })
            }
            Cause::Silent(who) => is_out_of_reach(who),
            Cause::Late(who) => facts.stragglers.contains(&who.rank) || is_out_of_reach(who),
            Cause::Deadline => is_network,
            Cause::Mismatch { odd, other, .. } => self.odd_one().is_some_and(|rank| {
                // With no third voice there is no majority.
                let lacks_witness = failure.members.len() == 2 || is_network || facts.is_struck();
                rank == odd.rank || rank == other.rank && lacks_witness
            }),
            Cause::Misfit(_) => self.odd_one().is_some() && (is_network || facts.is_struck()),
            Cause::Abandoned(_) => false,
        }
    }

    /// The rank that makes another call than the rest.
    fn odd_one(&self) -> Option<Rank> {
        let mut workloads = self.beside.iter().map(|(workload, _)| workload);
        workloads.find_map(|it| Some(it.members[it.prelude.quarrel?.odd as usize]))
    }

    /// A call fails a deadline after it was made, and a rank may be late for it by its last one.
    fn facts(&self, failure: &Failure<'_>) -> Facts {
        let from = failure.first_sign - 2 * self.scenario.job.deadline;
        let mut facts = Facts::default();
        for (event, until) in self.in_force(from, failure.closed) {
            facts.add(event, &self.scenario.fabric.topology, failure.members);
            facts.has_healed |= event.kind == Kind::Partition && until < failure.closed;
        }
        facts
    }

    /// The events that were in force at some time `from` `until`, each with when that spell ended.
    fn in_force(&self, from: Time, until: Time) -> impl Iterator<Item = (&Event, Time)> {
        let changes = &self.recording.changes;
        let onsets = changes.iter().enumerate().filter(move |(_, it)| it.on && it.at <= until);
        onsets.filter_map(move |(index, onset)| {
            let end = changes[index + 1..].iter().find(|it| it.event == onset.event);
            let (event, end) = (&self.scenario.events[onset.event], end.map_or(Time::NEVER, |it| it.at));
            let lingering = match event.kind {
                Kind::Straggle { by } | Kind::Delay { by } | Kind::Reorder { by, .. } => by,
                _ => Default::default(),
            };
            (end + lingering >= from).then_some((event, end))
        })
    }
}

impl Facts {
    fn is_struck(&self) -> bool {
        !self.struck.is_empty() || !self.stragglers.is_empty()
    }

    fn add(&mut self, event: &Event, topology: &Topology, members: &BTreeSet<Rank>) {
        let named = || (0..topology.ranks()).filter(|&rank| event.names_rank(rank, topology));
        let server_of = |rank: Rank| rank / topology.nics;
        match event.kind {
            Kind::Straggle { .. } => self.stragglers.extend(named()),
            Kind::Incast { .. } | Kind::Cross { .. } => self.is_fabric = true,
            Kind::Kill | Kind::Pause | Kind::Partition => {
                self.is_fabric |= event.targets.iter().any(|it| matches!(it, Target::Switch(_)));
                self.struck.extend(named());
                // A rank is its server's courier as well, and its NIC may be cut while it runs on.
                let is_whole = |rank| {
                    named().filter(|&it| server_of(it) == server_of(rank)).count() as u32
                        == topology.nics
                };
                let is_felt_by_others = |rank: &Rank| {
                    !members.contains(rank) || event.kind == Kind::Partition && !is_whole(*rank)
                };
                self.shaken.extend(named().filter(is_felt_by_others).map(server_of));
            }
            _ => {
                for link in sickened(event, topology) {
                    match link {
                        Link::Access(rank) => _ = self.shaken.insert(server_of(rank)),
                        Link::Uplink { .. } => self.is_fabric = true,
                    }
                }
                self.is_fabric |= event.targets.iter().any(|it| matches!(it, Target::Switch(_)));
            }
        }
    }
}
