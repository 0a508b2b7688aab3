//! What is being done to the job, and the record of it.
//!
//! Most events are ordered: by the scenario, or by an [`operator`]. The rest are [`process_fault`]s.

mod operator;
mod process_fault;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire::{Event as Seen, now};
use graywire_judge::{Observation, Recording, Steering};
use graywire_link::SwitchId;
use graywire_scenario::{Change, Kind, Link, Milestone, Scenario, Target, Timeline};
use graywire_wire::{Rank, Time};

use super::{Progress, Roster};
use crate::Error;
use crate::protocol::{AgentCommand, AgentMessage, Exit, RankMessage};
use process_fault::ProcessFault;

/// How late a busy machine may be in waking a rank, or in applying an event.
const SLACK: Duration = Duration::from_millis(100);
/// How long a stuck job waits for a person to end what a person began.
const HUMAN_PATIENCE: Duration = Duration::from_secs(120);
/// No repair is worth a longer wait than a reload.
const RELOAD: Duration = Duration::from_secs(2400);

/// Why a rank may not keep up. The later is the graver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    #[default]
    None,
    CutOff,
    /// Paused, and it will resume.
    Paused,
    /// Dead or on a lost machine, and it may come back.
    Away,
    /// The scenario has killed or paused it to the end.
    ForGood,
}

pub struct Stage<'a> {
    pub roster: &'a mut Roster,
    pub scenario: &'a Scenario,
    pub timeline: Timeline,
    pub recording: Recording,
    /// Until then, something that holds the job up may yet end.
    pub hope_until: Time,
    show: &'a mut dyn FnMut(Progress),
    is_twin: bool,
    nonce: [u8; 16],
    absences: Vec<Absence>,
    process_faults: Vec<ProcessFault>,
    /// Each lost machine's process fault.
    lost: BTreeMap<u32, usize>,
    /// The ranks that exclude each link.
    excluding: BTreeMap<Rank, BTreeSet<Rank>>,
}

impl<'a> Stage<'a> {
    pub fn new(
        roster: &'a mut Roster,
        scenario: &'a Scenario,
        is_twin: bool,
        show: &'a mut dyn FnMut(Progress),
    ) -> Result<Self, Error> {
        Ok(Self {
            roster,
            scenario,
            timeline: Timeline::new(&scenario.events),
            recording: Recording {
                launched: now(),
                started: Time::NEVER,
                slack: SLACK,
                ..Recording::default()
            },
            hope_until: Time::ZERO,
            show,
            is_twin,
            nonce: graywire::fresh_key().map_err(std::io::Error::other)?.0,
            absences: vec![Absence::None; scenario.fabric.topology.ranks() as usize],
            process_faults: Vec::new(),
            lost: BTreeMap::new(),
            excluding: BTreeMap::new(),
        })
    }

    /// Tells a machine's agent to begin, and what is already in force.
    pub fn brief(&self, machine: u32) {
        let begin = AgentCommand::Begin {
            scenario: Box::new(self.scenario.clone()),
            nonce: self.nonce,
            life: self.roster.life(machine),
        };
        self.roster.send(machine, begin);
        for (id, event) in self.timeline.active() {
            let (id, event) = (id as u32, Some(event.clone()));
            self.roster.send(machine, AgentCommand::Change { id, event });
        }
    }

    pub fn show(&mut self, progress: Progress) {
        (self.show)(progress);
    }

    pub fn notice(&mut self, text: String) {
        self.show(Progress::Notice(now() - self.recording.started, text));
    }

    pub fn has_started(&self) -> bool {
        self.recording.started < Time::NEVER
    }

    /// Takes note of a milestone, and applies what is due at once.
    pub fn reach(&mut self, at: Time, milestone: Milestone) {
        if milestone == Milestone::Start && !self.has_started() {
            self.recording.started = at;
            for request in std::mem::take(&mut self.roster.deferred) {
                // Its sender has been answered already.
                let _ = self.handle_request(request);
            }
        }
        self.timeline.handle_milestone(at, milestone);
        self.apply_changes();
    }

    pub fn apply_changes(&mut self) {
        let due = now();
        while let Some(Change { event: id, on, .. }) = self.timeline.poll_change(due) {
            let (event, at) = (self.timeline.events()[id].clone(), now());
            let text = format!(
                "{} on {} {}",
                event.kind.name(),
                event.name,
                if on { "begins" } else { "ends" }
            );
            let is_news = event.is_fault()
                && (event.pattern.is_empty()
                    || at >= self.timeline.ends_at(id)
                    || !self.recording.changes.iter().any(|change| change.event == id));
            let event = on.then_some(event);
            self.roster.broadcast(&AgentCommand::Change { id: id as u32, event });
            self.recording.changes.push(Change { event: id, on, at });
            self.hope_until = self.hope_until.max(match self.timeline.ends_at(id) {
                Time::NEVER if id < self.scenario.events.len() => Time::ZERO,
                Time::NEVER => at + HUMAN_PATIENCE,
                end => end.min(at + RELOAD),
            });
            self.count_absences();
            if is_news {
                self.notice(text);
            }
        }
    }

    pub fn absence(&self, rank: Rank) -> Absence {
        self.absences.get(rank as usize).copied().unwrap_or_default()
    }

    /// A rank that the scenario has stopped to the end.
    pub fn gone_for_good(&self) -> Option<usize> {
        self.absences.iter().position(|&absence| absence == Absence::ForGood)
    }

    fn count_absences(&mut self) {
        let topology = &self.scenario.fabric.topology;
        self.absences.fill(Absence::None);
        let mut mark = |rank: Rank, absence: Absence| {
            self.absences[rank as usize] = absence.max(self.absences[rank as usize]);
        };
        for (id, event) in self.timeline.active() {
            let is_endless = self.timeline.ends_at(id) == Time::NEVER && event.pattern.is_empty();
            let absence = match event.kind {
                Kind::Partition | Kind::Split => Absence::CutOff,
                Kind::Kill | Kind::Pause if is_endless && id < self.scenario.events.len() => {
                    Absence::ForGood
                }
                Kind::Pause if !is_endless => Absence::Paused,
                Kind::Kill | Kind::Pause => Absence::Away,
                _ => continue,
            };
            let ranks = event.targets.iter().flat_map(|target| target.ranks(topology));
            ranks.for_each(|rank| mark(rank, absence));
        }
        for &machine in self.lost.keys() {
            self.roster.placement.ranks_on(machine).for_each(|rank| mark(rank, Absence::Away));
        }
    }

    pub fn handle_note(&mut self, machine: u32, note: AgentMessage) -> Result<(), Error> {
        let kind = self
            .lost
            .get(&machine)
            .map(|&process_fault| self.process_faults[process_fault].event.kind);
        let is_heard = kind == Some(Kind::Partition) && !self.roster.is_silent(machine);
        if is_heard || kind.is_some() && matches!(note, AgentMessage::Up) {
            self.regain(machine);
        }
        match note {
            AgentMessage::Word(_, RankMessage::Did(entry)) => self.recording.entries.push(entry),
            AgentMessage::Word(rank, RankMessage::Saw(at, event)) => {
                self.observe(Observation { rank, at, event })
            }
            AgentMessage::Exited(rank, at, Exit::Restarting(_) | Exit::Failed(_)) => {
                self.add_process_fault(
                    format!("rank{rank}"),
                    vec![Target::Rank(rank)],
                    Kind::Kill,
                    at - SLACK,
                    at,
                );
            }
            AgentMessage::Spawned(rank) => {
                for ranks in self.excluding.values_mut() {
                    ranks.remove(&rank);
                }
            }
            AgentMessage::Sample(sample) => self.recording.samples.push(sample),
            AgentMessage::Steering(steering) => self.steer(steering),
            AgentMessage::Request { ticket, request } => {
                let answer = self.handle_request(request);
                self.roster.send(machine, AgentCommand::Answer { ticket, answer });
            }
            AgentMessage::Down { switch_bytes_max, host_load } => {
                self.recording.switch_bytes_max =
                    self.recording.switch_bytes_max.max(switch_bytes_max);
                self.recording.host_load += host_load;
            }
            AgentMessage::Trouble { what, is_input: true } => return Err(Error::Input(what)),
            AgentMessage::Trouble { what, .. } if self.roster.placement.machines() == 1 => {
                return Err(Error::Broken(what));
            }
            AgentMessage::Trouble { what, .. } => {
                return Err(Error::Broken(format!("on machine {machine}: {what}")));
            }
            _ => {}
        }
        Ok(())
    }

    /// No host hears of an uplink's verdict, so none logs it. Both its ends may speak.
    fn steer(&mut self, turn: Steering) {
        let last = self.recording.steering.iter().rfind(|it| it.link == turn.link);
        if matches!(turn.link, Link::Uplink { .. })
            && last.is_some_and(|it| it.faulty) != turn.faulty
        {
            self.announce(turn.link, turn.faulty);
        }
        self.recording.steering.push(turn);
    }

    fn announce(&mut self, link: Link, is_out: bool) {
        let name = link.name(&self.scenario.fabric.topology);
        self.notice(format!("{name} {} service", if is_out { "leaves" } else { "returns to" }));
    }

    fn observe(&mut self, seen: Observation) {
        if seen.at > self.recording.ended && self.recording.ended > Time::ZERO {
            return;
        }
        if let Seen::Excluded { link } | Seen::Restored { link } = seen.event {
            let is_out = matches!(seen.event, Seen::Excluded { .. });
            let ranks = self.excluding.entry(link).or_default();
            let was_used = ranks.is_empty();
            match is_out {
                true => ranks.insert(seen.rank),
                false => ranks.remove(&seen.rank),
            };
            if ranks.is_empty() != was_used {
                let (leaf, _) = self.scenario.fabric.topology.attachment(link);
                let machine = self.roster.placement.machine_of_switch(SwitchId::Leaf(leaf));
                self.roster.send(machine, AgentCommand::Sample);
                self.announce(Link::Access(link), is_out);
            }
        }
        self.recording.observations.push(seen);
    }
}
