//! Sees one run through: start-up, the job with its events, and the last readings.

mod job;
mod launched;
mod progress;
mod roster;
mod stage;
mod training;

use std::collections::BTreeSet;
use std::time::Duration;

use graywire::now;
use graywire_scenario::Scenario;
use graywire_wire::Time;

use crate::protocol::{AgentCommand, AgentMessage, HEARTBEAT};
use crate::{Error, Run};
use job::{Ending, Job};
use launched::Launched;
pub use progress::Progress;
use roster::Arrival;
pub use roster::Roster;
use stage::Stage;
use training::Training;

/// How long the other machines may take to appear.
const MUSTER: Duration = Duration::from_secs(300);
/// How long they may take to stop.
const CURTAIN: Duration = Duration::from_secs(30);
/// The most arrivals that are handled between two looks at the clock.
const BATCH: usize = 256;

pub fn run(
    roster: &mut Roster,
    scenario: &Scenario,
    is_launch: bool,
    is_twin: bool,
    show: &mut dyn FnMut(Progress),
) -> Result<Run, Error> {
    let mut stage = Stage::new(roster, scenario, is_twin, show)?;
    let mut job: Box<dyn Job> = match is_launch {
        true => Box::new(Launched::new(scenario)),
        false => Box::new(Training::new(scenario)),
    };
    let ending = muster(&mut stage).and_then(|()| perform(&mut stage, job.as_mut()));
    stage.recording.ended = now();
    bring_down(&mut stage);
    match ending? {
        Ending::Finished => Ok(stage.into_run(None)),
        Ending::Failed(why) => Ok(stage.into_run(Some(why))),
        Ending::Broken(why) => Err(Error::Broken(why)),
    }
}

/// Waits until every machine's switches run, so that no rank ever meets half a fabric.
fn muster(stage: &mut Stage<'_>) -> Result<(), Error> {
    let all = 0..stage.roster.placement.machines();
    let (mut missing, until) = (BTreeSet::from_iter(all), now() + MUSTER);
    stage.roster.present().for_each(|machine| stage.brief(machine));
    while let Some(first) = missing.first().copied() {
        match stage.roster.receive(until).filter(|_| now() < until) {
            Some((machine, Arrival::Joined)) => {
                stage.recording.launched = now();
                stage.brief(machine);
            }
            Some((machine, Arrival::Left)) => drop(missing.insert(machine)),
            Some((machine, Arrival::Note(AgentMessage::Up))) => drop(missing.remove(&machine)),
            Some((machine, Arrival::Note(note))) => stage.handle_note(machine, note)?,
            None => {
                let count = missing.len();
                return Err(Error::Broken(format!(
                    "{count} machines never came; the first is {first}"
                )));
            }
        }
    }
    stage.roster.broadcast(&AgentCommand::StartRanks);
    Ok(())
}

fn perform(stage: &mut Stage<'_>, job: &mut dyn Job) -> Result<Ending, Error> {
    loop {
        let mut until = stage.timeline.next_wake().min(now() + HEARTBEAT);
        for _ in 0..BATCH {
            let Some((machine, arrival)) = stage.roster.receive(until) else {
                break;
            };
            dispatch(stage, job, machine, arrival)?;
            until = Time::ZERO;
        }
        stage.apply_changes();
        stage.notice_silence();
        if let Some(ending) = job.poll(stage) {
            return Ok(ending);
        }
    }
}

fn dispatch(
    stage: &mut Stage<'_>,
    job: &mut dyn Job,
    machine: u32,
    arrival: Arrival,
) -> Result<(), Error> {
    match arrival {
        Arrival::Joined => {
            stage.brief(machine);
            stage.roster.send(machine, AgentCommand::StartRanks);
        }
        Arrival::Left if machine == 0 => {
            return Err(Error::Broken("this machine's agent ended".into()));
        }
        Arrival::Left => {
            stage.lose(machine);
            for rank in stage.roster.placement.ranks_on(machine) {
                job.handle_loss(stage, rank);
            }
        }
        Arrival::Note(note) => {
            match &note {
                AgentMessage::Word(rank, word) => job.handle_word(stage, *rank, word),
                AgentMessage::Spawned(rank) => job.handle_spawn(*rank),
                AgentMessage::Exited(rank, _, exit) => job.handle_exit(stage, *rank, exit),
                _ => {}
            }
            stage.handle_note(machine, note)?;
        }
    }
    Ok(())
}

/// Stops every process, and takes what the agents still have to say.
fn bring_down(stage: &mut Stage<'_>) {
    stage.roster.broadcast(&AgentCommand::End);
    let heard = stage.roster.present().filter(|&machine| !stage.is_lost(machine));
    let (mut busy, until) = (BTreeSet::from_iter(heard), now() + CURTAIN);
    while !busy.is_empty() && now() < until {
        match stage.roster.receive(until) {
            Some((machine, Arrival::Note(note))) => {
                if matches!(note, AgentMessage::Down { .. }) {
                    busy.remove(&machine);
                }
                // Trouble in stopping changes nothing that was seen.
                let _ = stage.handle_note(machine, note);
            }
            Some((machine, Arrival::Left)) => drop(busy.remove(&machine)),
            Some((_, Arrival::Joined)) | None => {}
        }
    }
}
