//! Machines that are lost, and processes that are killed, by others.
//!
//! These are only observed. In the end they join the scenario's events, so that they are judged alike.

use graywire::now;
use graywire_scenario::{Change, Event, Kind, Scenario, Target, When};
use graywire_wire::{Direction, Rank, Time};

use super::{HUMAN_PATIENCE, Stage};
use crate::Run;

pub struct ProcessFault {
    pub event: Event,
    from: Time,
    until: Time,
}

impl Stage<'_> {
    pub fn is_lost(&self, machine: u32) -> bool {
        self.lost.contains_key(&machine)
    }

    pub fn is_on_lost_machine(&self, rank: Rank) -> bool {
        self.lost.keys().any(|&machine| self.roster.placement.ranks_on(machine).contains(&rank))
    }

    pub fn notice_silence(&mut self) {
        let is_silent = |&machine: &u32| !self.is_lost(machine) && self.roster.is_silent(machine);
        for machine in Vec::from_iter(self.roster.present().filter(is_silent)) {
            self.mark_lost(machine, Kind::Partition, "has fallen silent");
        }
    }

    /// A machine's agent has gone, and its processes with it. If it fell silent first, that was why.
    pub fn lose(&mut self, machine: u32) {
        match self.lost.get(&machine) {
            Some(&process_fault) => self.process_faults[process_fault].event.kind = Kind::Kill,
            None => self.mark_lost(machine, Kind::Kill, "is lost"),
        }
    }

    fn mark_lost(&mut self, machine: u32, kind: Kind, news: &str) {
        let (targets, from) =
            (self.roster.placement.targets_on(machine), self.roster.heard_at(machine));
        self.lost.insert(machine, self.process_faults.len());
        self.add_process_fault(format!("machine{machine}"), targets, kind, from, Time::NEVER);
        self.hope_until = self.hope_until.max(now() + HUMAN_PATIENCE);
        self.count_absences();
        self.notice(format!("machine {machine} {news}"));
    }

    pub(super) fn regain(&mut self, machine: u32) {
        if let Some(process_fault) = self.lost.remove(&machine) {
            self.process_faults[process_fault].until = now();
            self.count_absences();
            self.notice(format!("machine {machine} is back"));
        }
    }

    pub(super) fn add_process_fault(
        &mut self,
        name: String,
        targets: Vec<Target>,
        kind: Kind,
        from: Time,
        until: Time,
    ) {
        let event = Event {
            at: When::START,
            lasts: None,
            pattern: Vec::new(),
            name,
            targets,
            direction: Direction::Both,
            background: false,
            kind,
        };
        self.process_faults.push(ProcessFault { event, from, until });
    }

    pub fn into_run(mut self, failure: Option<String>) -> Run {
        let mut events = self.timeline.events().to_vec();
        for ProcessFault { event, from, until } in self.process_faults {
            let change = |on, at| Change { event: events.len(), on, at };
            self.recording.changes.push(change(true, from));
            self.recording.changes.extend((until < Time::NEVER).then(|| change(false, until)));
            events.push(event);
        }
        self.recording.started = self.recording.started.min(self.recording.ended);
        Run {
            scenario: Scenario { events, ..self.scenario.clone() },
            recording: self.recording,
            failure,
            has_lost_machine: !self.lost.is_empty(),
        }
    }
}
