//! Checks that every failure names somebody who was at fault, and names nobody only if nobody was.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use graywire_engine::{Cause, Event as Seen, FailedRank, GroupId, settling_margin};
use graywire_scenario::{Effect, Event, Kind, Link, Process, Target};
use graywire_wire::{Rank, Time, Topology};

use super::SeedRun;

/// How one epoch ended.
struct Failure<'a> {
    group: GroupId,
    cause: &'a Cause,
    /// When some member first gave up on it, or learned of its end.
    first_sign: Time,
    has_fenced: bool,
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
    is_store_out: bool,
    /// Servers that were cut off or paused, and were back before the end.
    healed: BTreeSet<u32>,
}

impl SeedRun {
    /// The first failure whose cause is unjust.
    pub(super) fn misnaming(&self) -> Option<String> {
        let (mut ends, mut fences) = (BTreeMap::new(), BTreeMap::new());
        let mut members = BTreeMap::<GroupId, BTreeSet<Rank>>::new();
        for seen in &self.recording.observations {
            let (group, first) = match seen.event {
                Seen::Failed { group, epoch, ref cause, .. } => {
                    (group, Some(&mut ends.entry((group, epoch)).or_insert((seen.at, cause)).0))
                }
                Seen::Fenced { group, epoch } => {
                    (group, Some(fences.entry((group, epoch)).or_insert(seen.at)))
                }
                Seen::Joined { group, .. } => (group, None),
                _ => continue,
            };
            first.into_iter().for_each(|first| *first = seen.at.min(*first));
            members.entry(group).or_default().insert(seen.rank);
        }
        ends.into_iter().find_map(|((group, epoch), (closed, cause))| {
            let fenced = fences.get(&(group, epoch)).copied().unwrap_or(Time::NEVER);
            let (first_sign, has_fenced) = (fenced.min(closed), fenced < closed);
            let members = &members[&group];
            let failure = Failure { group, cause, first_sign, has_fenced, closed, members };
            let GroupId(group) = group;
            // A fault that is aimed at a return strikes when the round ends.
            let then =
                |at| Failure { first_sign: at, closed: at + self.recording.slack, ..failure };
            let gap_began = |rank| self.long_gap_began(rank, &failure).map(then);
            let is_just = self.is_just(&failure)
                || match cause {
                    Cause::Late(who) => gap_began(who.rank).is_some_and(|it| self.is_just(&it)),
                    Cause::Deadline => {
                        let late = members.iter().filter_map(|&it| Some((it, gap_began(it)?)));
                        self.has_no_culprit(&failure, &Vec::from_iter(late))
                    }
                    _ => false,
                };
            (!is_just).then(|| {
                format!("epoch {epoch} of communicator {group:x} was wrongly put down to: {cause}")
            })
        })
    }

    /// The first epoch whose end had two causes, among the processes that had joined it and were not fenced.
    pub(super) fn two_causes(&self) -> Option<String> {
        let (mut joined, mut causes) = (BTreeMap::new(), BTreeMap::new());
        let was_killed = |rank, from, until| {
            let mut kills = self.in_force(from, until).filter(|(it, _)| it.kind == Kind::Kill);
            kills.any(|(it, _)| it.names_rank(rank, &self.scenario.fabric.topology))
        };
        for seen in &self.recording.observations {
            match seen.event {
                Seen::Joined { group, epoch } => {
                    _ = joined.insert((group, epoch, seen.rank), seen.at)
                }
                Seen::Fenced { group, epoch } => _ = joined.remove(&(group, epoch, seen.rank)),
                Seen::Failed { group, epoch, ref cause, .. }
                    if joined
                        .get(&(group, epoch, seen.rank))
                        .is_some_and(|&at| !was_killed(seen.rank, at, seen.at)) =>
                {
                    let (first, GroupId(group)) =
                        (*causes.entry((group, epoch)).or_insert(cause), group);
                    if first != cause {
                        return Some(format!(
                            "epoch {epoch} of communicator {group:x} had two causes: {first}, and {cause}"
                        ));
                    }
                }
                _ => {}
            }
        }
        None
    }

    fn is_just(&self, failure: &Failure<'_>) -> bool {
        let topology = &self.scenario.fabric.topology;
        let facts = self.facts(failure);
        let servers = failure.servers(topology);
        let is_network = facts.is_fabric || !facts.shaken.is_empty();
        // A server that loses all the others cannot tell at which end the paths broke, nor can they.
        let is_toss_up = |server| {
            let others = || servers.iter().filter(|&&it| it != server);
            let is_elusive = |it| facts.shaken.contains(it) || facts.healed.contains(it);
            let is_struck = |&it| facts.struck.iter().any(|rank| rank / topology.nics == it);
            others().any(is_elusive) && others().all(|it| is_elusive(it) || is_struck(it))
        };
        let is_out_of_reach = |who: FailedRank| {
            facts.struck.contains(&who.rank)
                || facts.is_fabric
                || facts.shaken.contains(&who.server)
                || is_toss_up(who.server)
        };
        // A member that was fenced has no call left to describe.
        let lacks_observer = is_network || facts.is_struck() || failure.has_fenced;
        match *failure.cause {
            Cause::Exited(who) | Cause::Restarted(who) => {
                self.in_force(Time::ZERO, failure.closed).any(|(event, _)| {
                    event.kind == Kind::Kill
                        && event.processes(topology).contains(&Process::Rank(who.rank))
                })
            }
            // Callers act on the first of two names, so that is held to the same standard.
            Cause::Silent(who) | Cause::Partitioned(who, _) | Cause::Slow(who) => {
                is_out_of_reach(who)
            }
            Cause::Late(who) => facts.stragglers.contains(&who.rank) || is_out_of_reach(who),
            Cause::Waiting => self.passes_messages(failure) && (is_network || facts.is_struck()),
            Cause::Deadline => is_network,
            Cause::Mismatch { odd, other, .. } => self.odd_one().is_some_and(|rank| {
                // With no third voice there is no majority.
                rank == odd.rank
                    || rank == other.rank && (failure.members.len() == 2 || lacks_observer)
            }),
            Cause::SizeMismatch(_) => self.odd_one().is_some() && lacks_observer,
            // Descriptions go through the store, so without that the two names may be all there is.
            Cause::Unlike(one, other) => self.odd_one().is_some_and(|odd| {
                lacks_observer || facts.is_store_out && [one.rank, other.rank].contains(&odd)
            }),
            Cause::Abandoned(_) | Cause::OutOfStep(_) | Cause::Shortened(..) | Cause::Adrift => {
                false
            }
            Cause::Unacknowledged(_)
            | Cause::Crowded(..)
            | Cause::Busy(..)
            | Cause::Invalid(..)
            | Cause::Resync(_)
            | Cause::Withdrew(_) => false,
        }
    }

    /// Whether nothing was done to any rank while the call waited, and each member that was `late` for it had
    /// been held up in its last call by a fault that was not its own, and had computed no longer than usual since.
    fn has_no_culprit(&self, failure: &Failure<'_>, late: &[(Rank, Failure<'_>)]) -> bool {
        let job = &self.scenario.job;
        let alarm = failure.first_sign - settling_margin(job.deadline) / 2;
        let was_held_up = |(rank, then): &(Rank, Failure<'_>)| {
            let is_prompt = alarm - then.first_sign <= job.compute + job.jitter + job.deadline / 8;
            is_prompt
                && self.is_anothers_fault(*rank, then)
                && self.own_stall(*rank, then) < job.deadline / 4
        };
        let called = failure.first_sign - job.deadline;
        // What begins once the reports are written has not held the call up, and cannot be named.
        let mut meanwhile = self.in_force(called, alarm);
        !late.is_empty()
            && late.iter().all(was_held_up)
            && meanwhile.all(|(event, _)| event.targets == [Target::Store])
    }

    /// Whether a fault was in force `then` that was not `rank`'s own. Of two servers, a broken path may be either's.
    fn is_anothers_fault(&self, rank: Rank, then: &Failure<'_>) -> bool {
        let (topology, facts) = (&self.scenario.fabric.topology, self.facts(then));
        let is_pair = then.servers(topology).len() <= 2;
        let mut events = self.in_force(then.first_sign - self.scenario.job.deadline, then.closed);
        facts.is_fabric
            || facts.struck.iter().any(|&it| it != rank)
            || facts.shaken.iter().any(|&it| is_pair || it != rank / topology.nics)
            || is_pair && events.any(|(event, _)| event.kind == Kind::Partition)
    }

    /// For how much of the deadline before `then` it was paused or cut off. Of two servers, neither can tell which was cut off.
    fn own_stall(&self, rank: Rank, then: &Failure<'_>) -> Duration {
        let topology = &self.scenario.fabric.topology;
        let (from, until) = (then.first_sign - self.scenario.job.deadline, then.first_sign);
        let can_tell = |kind| {
            kind == Kind::Pause || kind == Kind::Partition && then.servers(topology).len() > 2
        };
        let own = self
            .in_force(from, until)
            .filter(|(it, _)| can_tell(it.kind) && it.names_rank(rank, topology));
        own.map(|(_, it)| it.end.min(until) - it.start.max(from)).sum()
    }

    /// When `rank` began a gap that is longer than the deadline, if by the alarm
    /// all its calls had returned and it had made no other. What made it late was in force then, and may
    /// be long over.
    fn long_gap_began(&self, rank: Rank, failure: &Failure<'_>) -> Option<Time> {
        let job = Some(&self.scenario.job).filter(|job| job.compute > job.deadline)?;
        let alarm = failure.first_sign - settling_margin(job.deadline);
        let own = self.recording.observations.iter().filter(|it| it.rank == rank);
        let mut own = Vec::from_iter(own.filter(|it| it.at <= alarm));
        own.sort_by_key(|it| it.at);
        let (mut in_flight, mut returned) = (BTreeSet::new(), None);
        for seen in own {
            match seen.event {
                // The calls of an earlier epoch have ended, and those that failed left no event.
                Seen::Joined { group, .. } if group == failure.group => {
                    (in_flight, returned) = (BTreeSet::new(), None);
                }
                Seen::Called { group, seq, .. } if group == failure.group => {
                    in_flight.insert(seq);
                }
                Seen::Returned { group, seq } if group == failure.group => {
                    in_flight.remove(&seq);
                    returned = Some(seen.at);
                }
                _ => {}
            }
        }
        returned.filter(|_| in_flight.is_empty())
    }

    /// Whether a member can be truly late for a call because it waits for another's message.
    fn passes_messages(&self, failure: &Failure<'_>) -> bool {
        let mut workloads = self.beside.iter().map(|(workload, _)| workload);
        failure.group != GroupId::WORLD
            && workloads.any(|it| {
                !it.prelude.message_bytes.is_empty()
                    && failure.members.iter().all(|rank| it.members.contains(rank))
            })
    }

    /// The rank that makes another call than the rest.
    fn odd_one(&self) -> Option<Rank> {
        let mut workloads = self.beside.iter().map(|(workload, _)| workload);
        workloads.find_map(|it| Some(it.members[it.prelude.mismatch?.odd as usize]))
    }

    /// A call fails a deadline after it was made, and a rank may be late for it by its last one.
    fn facts(&self, failure: &Failure<'_>) -> Facts {
        let from = failure.first_sign - 2 * self.scenario.job.deadline;
        let mut facts = Facts::default();
        let topology = &self.scenario.fabric.topology;
        for (event, interval) in self.in_force(from, failure.closed) {
            facts.add(event, topology, failure.members, self.scenario.job.deadline);
            // Of two servers, only the one that ran can have waited for the other.
            let is_confusing = event.kind == Kind::Partition
                || event.kind == Kind::Pause && failure.servers(topology).len() > 2;
            if is_confusing && interval.end < failure.closed {
                let named = (0..topology.ranks()).filter(|&rank| event.names_rank(rank, topology));
                facts.healed.extend(named.map(|rank| rank / topology.nics));
            }
        }
        facts
    }

    /// The events that were in force at some time `from` `until`, each with that whole interval.
    pub(super) fn in_force(
        &self,
        from: Time,
        until: Time,
    ) -> impl Iterator<Item = (&Event, Range<Time>)> {
        let changes = &self.recording.changes;
        let onsets = changes.iter().enumerate().filter(move |(_, it)| it.on && it.at <= until);
        onsets.filter_map(move |(index, onset)| {
            let end = changes[index + 1..].iter().find(|it| it.event == onset.event);
            let (event, end) =
                (&self.scenario.events[onset.event], end.map_or(Time::NEVER, |it| it.at));
            let lingering = match event.kind {
                Kind::Straggle { by }
                | Kind::Wire(Effect::Delay { by } | Effect::Reorder { by, .. }) => by,
                _ => Duration::ZERO,
            };
            (end + lingering >= from).then_some((event, onset.at..end))
        })
    }
}

impl Failure<'_> {
    fn servers(&self, topology: &Topology) -> BTreeSet<u32> {
        self.members.iter().map(|rank| rank / topology.nics).collect()
    }
}

impl Facts {
    fn is_struck(&self) -> bool {
        !self.struck.is_empty() || !self.stragglers.is_empty()
    }

    fn add(
        &mut self,
        event: &Event,
        topology: &Topology,
        members: &BTreeSet<Rank>,
        deadline: Duration,
    ) {
        let named = || (0..topology.ranks()).filter(|&rank| event.names_rank(rank, topology));
        let server_of = |rank: Rank| rank / topology.nics;
        match event.kind {
            Kind::Straggle { .. } => self.stragglers.extend(named()),
            Kind::Wire(Effect::Incast { .. } | Effect::Cross { .. }) => self.is_fabric = true,
            Kind::Kill | Kind::Pause | Kind::Partition => {
                self.is_fabric |= event.targets.iter().any(|it| matches!(it, Target::Switch(_)));
                self.is_store_out |= event.targets.contains(&Target::Store);
                self.struck.extend(named());
                // A partition that flickers is a lossy link, through which a rank may keep answering.
                let flickers = event.kind == Kind::Partition
                    && event
                        .pattern
                        .iter()
                        .max()
                        .is_some_and(|&it| it < settling_margin(deadline) / 10);
                // A rank is its server's relay as well, and its NIC may be cut while it runs on.
                let is_whole = |rank| {
                    named().filter(|&it| server_of(it) == server_of(rank)).count() as u32
                        == topology.nics
                };
                let is_felt_by_others = |rank: &Rank| {
                    flickers
                        || !members.contains(rank)
                        || event.kind == Kind::Partition && !is_whole(*rank)
                };
                self.shaken.extend(named().filter(is_felt_by_others).map(server_of));
            }
            _ => {
                for link in event.targets.iter().flat_map(|it| it.links(topology)) {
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
