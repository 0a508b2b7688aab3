//! Follows a user's command by its engines' events, and decides when it is over.
//!
//! A *step* is the label that the command gives its collectives, which by default counts them.

use std::time::Duration;

use graywire::{Event as Seen, GroupId, now};
use graywire_scenario::{Milestone, Scenario};
use graywire_wire::{Rank, Time};

use super::stage::{Absence, Stage};
use super::{Ending, Job};
use crate::protocol::{Exit, RankMessage};

/// A command that has not joined a job by then may never, and its events are timed from then.
const JOIN_PATIENCE: Duration = Duration::from_secs(60);
/// After a rank has failed for good, the others have a deadline and this long to see it and exit.
const GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
struct Seat {
    has_joined: bool,
    /// Whether an earlier process held it.
    is_replacement: bool,
    is_over: bool,
    /// Whether any of its processes has ended with status 0.
    has_finished: bool,
    /// What stopped its last process, unless that was an event or a successor has joined.
    mishap: Option<String>,
    /// The label and number of its latest call.
    called: Option<(u64, u64)>,
    /// The latest label whose calls have all returned.
    returned: Option<u64>,
}

pub struct Launched {
    seats: Vec<Seat>,
    began: Time,
    failure: Option<(Time, String)>,
}

impl Launched {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            seats: vec![Seat::default(); scenario.fabric.topology.ranks() as usize],
            began: now(),
            failure: None,
        }
    }

    fn has_reached(&self, stage: &Stage<'_>, milestone: Milestone) -> bool {
        let mut present =
            (0..).zip(&self.seats).filter(|(rank, _)| stage.absence(*rank) < Absence::Paused);
        let has_returned = |seat: &Seat, step: u32| seat.returned >= Some(step.into());
        match milestone {
            Milestone::Start | Milestone::Gap(0) => true,
            Milestone::Gap(step) => present.all(|(_, seat)| has_returned(seat, step - 1)),
            Milestone::Step(step) => present.all(|(_, seat)| seat.called >= Some((step.into(), 0))),
            Milestone::Return(step) => self.seats.iter().any(|seat| has_returned(seat, step)),
        }
    }

    /// Whether nothing is left but ranks that can never be part of a job again.
    fn is_over(&self, stage: &Stage<'_>) -> bool {
        let is_stranded = |(rank, seat): (Rank, &Seat)| {
            // The ranks of a silent machine may be at work still.
            let is_awaited =
                seat.mishap.is_none() && stage.is_on_lost_machine(rank) && now() < stage.hope_until;
            let is_away = stage.absence(rank) >= Absence::Away;
            !is_awaited && (is_away || seat.is_replacement && !seat.has_joined)
        };
        let mut left = (0..).zip(&self.seats).filter(|(_, seat)| !seat.is_over);
        match self.seats.iter().any(|seat| seat.is_over && seat.has_joined) {
            true => left.all(is_stranded),
            false => left.all(|(rank, _)| stage.absence(rank) == Absence::ForGood),
        }
    }

    /// A job has finished if some rank has, and only events stopped the rest.
    fn conclude(&mut self, stage: &mut Stage<'_>) -> Ending {
        if let Some((_, why)) = self.failure.take() {
            return Ending::Failed(why);
        }
        let (mut stopped, mut lost) = (Vec::new(), Vec::new());
        for (rank, seat) in (0..).zip(&self.seats).filter(|(_, seat)| !seat.has_finished) {
            let silence = stage.is_on_lost_machine(rank).then_some("its machine fell silent");
            match seat.mishap.as_deref().or(silence) {
                Some(why) => lost.push(format!("rank {rank} did not finish ({why})")),
                None => stopped.push(rank.to_string()),
            }
        }
        if !lost.is_empty() {
            return Ending::Failed(lost.join("; "));
        }
        if stopped.len() == self.seats.len() {
            return Ending::Failed("events stopped every rank before it had finished".into());
        }
        if !stopped.is_empty() {
            stage.notice(format!("events kept these ranks from finishing: {}", stopped.join(", ")));
        }
        Ending::Finished
    }
}

impl Job for Launched {
    fn handle_word(&mut self, _: &mut Stage<'_>, rank: Rank, word: &RankMessage) {
        let (RankMessage::Saw(_, event), Some(seat)) = (word, self.seats.get_mut(rank as usize))
        else {
            return;
        };
        match *event {
            Seen::Joined { .. } => (seat.has_joined, seat.mishap) = (true, None),
            // A label that no scenario can name, such as a recovery's own, is no step.
            Seen::Called { group: GroupId::WORLD, seq, step, .. } if step <= u32::MAX.into() => {
                seat.called = Some((step, seq))
            }
            Seen::Returned { group: GroupId::WORLD, seq } => {
                let finished = seat.called.filter(|&(_, latest)| latest == seq);
                seat.returned = finished.map(|(step, _)| step).or(seat.returned);
            }
            _ => {}
        }
    }

    fn handle_spawn(&mut self, rank: Rank) {
        if let Some(seat) = self.seats.get_mut(rank as usize) {
            seat.is_over = false;
        }
    }

    fn handle_exit(&mut self, stage: &mut Stage<'_>, rank: Rank, exit: &Exit) {
        let Some(seat) = self.seats.get_mut(rank as usize) else {
            return;
        };
        match exit {
            Exit::Clean => (seat.is_over, seat.has_finished) = (true, true),
            Exit::Failed(_) => seat.is_over = true,
            Exit::Ordered | Exit::Restarting(_) => {
                (seat.is_replacement, seat.has_joined) = (true, false)
            }
        }
        match exit {
            Exit::Restarting(status) => {
                seat.mishap = Some(format!("it ended with {status}, and could not rejoin"));
                stage.notice(format!("rank {rank} ended ({status}) and restarts"))
            }
            Exit::Failed(status) if self.failure.is_none() => {
                self.failure = Some((now(), format!("rank {rank} failed ({status})")));
            }
            _ => {}
        }
    }

    fn handle_loss(&mut self, stage: &mut Stage<'_>, rank: Rank) {
        if let Some(seat) = self.seats.get_mut(rank as usize).filter(|seat| !seat.is_over) {
            seat.mishap = Some("its machine was lost".into());
            self.handle_exit(stage, rank, &Exit::Ordered);
        }
    }

    fn poll(&mut self, stage: &mut Stage<'_>) -> Option<Ending> {
        let has_joined = || self.seats.iter().all(|seat| seat.has_joined);
        if stage.has_started() || has_joined() || now() - self.began > JOIN_PATIENCE {
            stage.reach(now(), Milestone::Start);
            let awaited = stage.timeline.events().iter().map(|event| event.at.after);
            let reached =
                awaited.filter(|&it| stage.timeline.awaits(it) && self.has_reached(stage, it));
            for milestone in Vec::from_iter(reached) {
                stage.reach(now(), milestone);
            }
        }
        // Ranks that still wait to join would wait for the failed one in vain.
        let grace = match stage.has_started() {
            true => stage.scenario.job.deadline + GRACE,
            false => GRACE / 5,
        };
        let is_late = self.failure.as_ref().is_some_and(|(at, _)| now() - *at > grace);
        (is_late || self.is_over(stage)).then(|| self.conclude(stage))
    }
}
