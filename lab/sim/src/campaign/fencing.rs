//! Checks that nobody is fenced for less than a real loss of touch, or the loss of all who knew the outcome.

use std::time::Duration;

use graywire_engine::outcome::Tree;
use graywire_engine::{Event as Seen, GroupId, settling_margin};
use graywire_judge::Observation;
use graywire_plan::Layout;
use graywire_scenario::{Cut, Event, Kind, Process, Scenario};
use graywire_wire::{Rank, Time};

use super::SeedRun;

/// The root's place in a communicator of these ranks.
pub(super) fn tree(scenario: &Scenario, members: &[Rank]) -> Tree {
    let topology = &scenario.fabric.topology;
    Tree::new(&Layout::uniform(topology.servers, topology.nics, 1).subset(members), 0)
}

impl SeedRun {
    /// The first rank that was fenced, though it and the store were out of touch for no more than a blink,
    /// and the outcome could be proved.
    pub(super) fn needless_fencing(&self) -> Option<String> {
        self.recording.observations.iter().find_map(|seen| {
            let Seen::Fenced { group, epoch } = seen.event else { return None };
            let is_store_out = |event: &Event| self.strikes(event, Process::Store);
            let isolates = |event: &Event| is_store_out(event) || self.isolates(event, seen.rank);
            (!self.lasted(seen.at, isolates) && !self.was_in_doubt(seen, group)).then(|| {
                let (rank, GroupId(group)) = (seen.rank, group);
                format!(
                    "rank {rank} was needlessly fenced in epoch {epoch} of communicator {group:x}"
                )
            })
        })
    }

    /// Whether the `fenced` rank had the result of a call that had not returned, and most of those who decide
    /// were lost: two of the root and its witnesses, which with two sides must include the far witness, or else one of them and the arbiter.
    fn was_in_doubt(&self, fenced: &Observation, group: GroupId) -> bool {
        let topology = &self.scenario.fabric.topology;
        let mut unreturned = 0;
        for seen in self.recording.observations.iter().filter(|it| it.rank == fenced.rank) {
            match seen.event {
                _ if seen.at > fenced.at => {}
                Seen::Joined { group: it, .. } if it == group && seen.at < fenced.at => {
                    unreturned = 0
                }
                Seen::Held { group: it, .. } if it == group => unreturned += 1,
                Seen::Returned { group: it, .. } if it == group && seen.at < fenced.at => {
                    unreturned -= 1
                }
                _ => {}
            }
        }
        let index = self.groups.iter().find(|it| *it.1 == group).map_or(0, |it| *it.0);
        let members = match index.checked_sub(1) {
            Some(index) => self.beside[index].0.members.clone(),
            None => (0..topology.ranks()).collect(),
        };
        let tree = tree(&self.scenario, &members);
        let deciders = Vec::from_iter(tree.deciders());
        let is_lost = |&&member: &&u32| {
            let rank = members[member as usize];
            let mut events = self.in_force(fenced.at - 2 * self.scenario.job.deadline, fenced.at);
            events.any(|(it, _)| it.kind == Kind::Kill && self.strikes(it, Process::Rank(rank)))
                || self.lasted(fenced.at, |event| self.isolates(event, rank))
        };
        let lost = deciders.iter().filter(is_lost).count();
        let lately = fenced.at - 2 * self.scenario.job.deadline..=fenced.at;
        let is_restarted = self.store_restarts.iter().any(|at| lately.contains(at));
        unreturned > 0
            && match tree.has_two_sides {
                true => lost > 0 && is_restarted || lost > 1 && is_lost(&&deciders[1]),
                false => 2 * lost > deciders.len(),
            }
    }

    fn strikes(&self, event: &Event, process: Process) -> bool {
        event.processes(&self.scenario.fabric.topology).contains(&process)
    }

    fn isolates(&self, event: &Event, rank: Rank) -> bool {
        event.kind == Kind::Pause && self.strikes(event, Process::Rank(rank))
            || event.cut(rank, &self.scenario.fabric.topology) != Cut::default()
    }

    /// Whether events of some kind were in force for more than a blink in the deadline before `at`.
    fn lasted(&self, at: Time, is_of_kind: impl Fn(&Event) -> bool) -> bool {
        let deadline = self.scenario.job.deadline;
        let intervals = self.in_force(at - deadline, at).filter(|(event, _)| is_of_kind(event));
        let lasted: Duration = intervals.map(|(_, it)| it.end.min(at) - it.start).sum();
        lasted >= settling_margin(deadline) / 10
    }
}
