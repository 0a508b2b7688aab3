//! Once the faults stop, the job must commit a step in every communicator.

use std::sync::Arc;

use crate::protocol::view::{Group, Process, View, WORLD};
use crate::world::{Action, World};

/// Enough ticks to ask each decider twice, in each of a few views.
const ROUNDS: usize = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    WentOn,
    /// Most of the latest view's electors had ended.
    StartedAnew,
}

impl World {
    /// The latest that any running process has.
    pub fn latest_view(&self) -> Option<Arc<View>> {
        self.running.values().filter_map(|it| it.node.view()).max_by_key(|it| it.id).cloned()
    }

    /// Starts the ranks that have no process, loses no message, and has the job grow whole. It fails
    /// unless that commits a step, or most electors have ended and a new start does.
    pub fn finish(&mut self) -> Result<Ending, &'static str> {
        for (rank, process) in self.latest.clone() {
            if !self.running.contains_key(&process) {
                self.apply(Action::Start(rank));
            }
        }
        let mut ending = Ending::WentOn;
        if !self.grows_whole(WORLD) {
            if self
                .latest_view()
                .is_some_and(|it| it.is_quorum(|it| self.running.contains_key(&it)))
            {
                return Err(self.violation.unwrap_or("the job is stuck though most electors run"));
            }
            for process in Vec::from_iter(self.ranks().filter(|it| self.latest[&it.rank] != *it)) {
                self.apply(Action::Kill(process));
            }
            self.apply(Action::StartAnew);
            ending = Ending::StartedAnew;
        }
        let goes_on = self.groups().all(|it| self.grows_whole(it));
        self.violation.or((!goes_on).then_some("a communicator is stuck")).map_or(Ok(ending), Err)
    }

    fn grows_whole(&mut self, group: Group) -> bool {
        (0..ROUNDS).any(|_| {
            let Some(members) = self.ask_again(group) else { return false };
            for process in Vec::from_iter(self.running.keys().copied()) {
                self.apply(Action::Tick(process));
            }
            self.drain(|_| false);
            self.commits(group, &members)
        })
    }

    /// Has a member ask for all ranks, and returns their processes. Only that member may use the
    /// store, so the others must hear from their peers.
    fn ask_again(&mut self, group: Group) -> Option<Vec<Process>> {
        let (view, origin) = (self.latest_view()?, self.origin(group));
        let runs = |it: &Process| self.running.contains_key(it);
        let asker = view.members(group, origin).into_iter().rfind(runs)?;
        let process_of = |&rank| view.holder(rank).filter(runs).unwrap_or(self.latest[&rank]);
        let members = Vec::from_iter(origin.iter().map(process_of));
        self.apply(Action::Look(asker, view.id));
        if !self.running[&asker].node.is_asking(group) {
            self.apply(Action::Ask(asker, group, members.clone()));
        }
        Some(members)
    }

    /// Whether just these processes commit a step, in a new epoch.
    pub fn commits(&mut self, group: Group, members: &[Process]) -> bool {
        members.iter().for_each(|&it| _ = self.apply(Action::Settle(it, group)));
        let view = self.running[&members[0]].node.view().cloned();
        let place = self.running[&members[0]].node.place(group, self.origin(group));
        let Some((view, place)) = view.zip(place) else { return false };
        let actions = [Action::Agree(members[0], group)]
            .into_iter()
            .chain(members.iter().map(|&it| Action::Vote(it, group)))
            .chain([Action::Commit((group, place.epoch))])
            .chain(members.iter().map(|&it| Action::Settle(it, group)));
        view.members(group, self.origin(group)) == members
            && Vec::from_iter(actions).into_iter().all(|it| self.apply(it).is_some())
    }
}
