//! A rank that runs the scenario's training loop, through the library's public interface alone.
//!
//! ```text
//! Quiet | check results, make inputs | Ready | rest of the gap | buckets, then scalars | Quiet...
//! ```
//!
//! After an error it recovers while it checks its buffers, and then asks the others which step is
//! next: a rank that was fenced or restarted cannot know that by itself.

mod housekeeping_tasks;
mod line;

use std::time::Duration;

use graywire::{
    Buffers, Call, Collective, Communicator, Done, Handle, Op, Request, Settings, Time, now,
};
use graywire_judge::{Act, CallId, Entry, Outcome, Problem};
use graywire_scenario::{Milestone, Scenario};
use graywire_wire::Key;

use crate::barrier::{Gate, Position, Turn};
use crate::crowd::Stopwatch;
use crate::protocol::RankMessage;
use housekeeping_tasks::{Buffer, quietly};
use line::{Commands, Reporter, Stopped};

/// The agreement on a step is none of the scenario's calls, and a short deadline should not fail it.
const LEAST_AGREEMENT_DEADLINE: Duration = Duration::from_secs(2);

/// One of a step's collectives.
struct Slot {
    problem: Problem,
    /// The library has it during a call.
    buffer: Option<Box<dyn Buffers>>,
    /// How the last call ended, until its buffer has been checked.
    unchecked: Option<Outcome>,
}

struct Worker {
    scenario: Scenario,
    world: Communicator,
    reporter: Reporter,
}

/// Why the loop ended.
enum Halt {
    Stopped,
    Library(graywire::Error),
}

impl From<Stopped> for Halt {
    fn from(_: Stopped) -> Self {
        Self::Stopped
    }
}

pub fn serve() -> Result<(), crate::Error> {
    let broken = |error: graywire::Error| crate::Error::Broken(error.to_string());
    let (scenario, reporter, commands) = line::open()?;
    let settings = Settings::from_env().map_err(broken)?;
    let world = Communicator::connect(settings).map_err(broken)?;
    reporter.relay_events(&world);
    let mut slots = make_slots(&scenario, &world)?;
    let worker = Worker { scenario, world, reporter };
    let halt = worker.train(&mut slots, &commands);
    worker.reporter.flush();
    match halt {
        // The engine relays for the others until the agent ends the process, when all have stopped.
        Ok(()) | Err(Halt::Stopped) => worker.reporter.hang_up(),
        Err(Halt::Library(error)) => Err(broken(error)),
    }
}

fn make_slots(scenario: &Scenario, world: &Communicator) -> std::io::Result<Vec<Slot>> {
    let slots = (0..).zip(scenario.job.tensors()).map(|(index, tensor)| {
        Ok(Slot {
            problem: Problem {
                seed: scenario.seed,
                ranks: scenario.fabric.topology.ranks(),
                id: CallId { step: 0, attempt: 0, index },
                dtype: tensor.dtype,
                elements: tensor.elements,
                sum: scenario.job.sum,
            },
            buffer: Some(match scenario.job.shared_buffers {
                true => world.allocate::<u8>(tensor.bytes()).into_buffers(),
                false => match world.allocate_bucket(tensor.bytes()) {
                    Some(bucket) => Box::new(bucket),
                    None => Box::new(Buffer::new(tensor.bytes())?),
                },
            }),
            unchecked: None,
        })
    });
    slots.collect()
}

impl Worker {
    fn train(&self, slots: &mut [Slot], commands: &Commands) -> Result<(), Halt> {
        let mut turn = self.rejoin(0, commands)?;
        let mut stopwatch: Option<Stopwatch> = None;
        loop {
            let is_over = turn.step >= self.scenario.job.steps;
            let quiet = commands.await_gate(self.arrive(turn, Gate::Quiet));
            if let Some(stopwatch) = stopwatch.take() {
                self.reporter.say(RankMessage::Waited(stopwatch.stop()));
            }
            self.reporter.flush();
            self.do_housekeeping_tasks(slots, (quiet.is_ok() && !is_over).then_some(turn));
            quiet?;
            let ready = self.arrive(turn, Gate::Ready);
            commands.await_gate(ready)?;
            if is_over {
                return Ok(());
            }
            commands.compute(ready, self.jitter(turn))?;
            let started = Stopwatch::start();
            if self.communicate(slots, turn, commands) {
                stopwatch = Some(started);
                turn.step += 1;
                continue;
            }
            self.record_starvation(slots);
            self.reporter.say(RankMessage::Arrived(now(), Position::left(turn.epoch)));
            turn = std::thread::scope(|scope| {
                scope.spawn(|| self.do_housekeeping_tasks(slots, None));
                self.rejoin(turn.step, commands)
            })?;
        }
    }

    fn arrive(&self, turn: Turn, gate: Gate) -> Position {
        let position = Position { turn, gate };
        self.reporter.say(RankMessage::Arrived(now(), position));
        position
    }

    /// Waits until the job is whole, and returns the first step that has succeeded on no rank.
    fn rejoin(&self, own_step: u32, commands: &Commands) -> Result<Turn, Halt> {
        use graywire::Error::{Failed, Fenced, TimedOut};
        let deadline = self.scenario.job.deadline.max(LEAST_AGREEMENT_DEADLINE);
        loop {
            // Every rank is at the same place, this function, and they agree on the step next.
            let epoch = match commands.await_call(&self.world.submit(Request::ResyncAt(0)))? {
                Ok(Done::Joined { epoch: 0, .. }) => return Ok(Turn::default()),
                Ok(Done::Joined { epoch, .. }) => epoch,
                Ok(_) | Err(Failed { .. } | Fenced { .. } | TimedOut(_)) => continue,
                Err(error) => return Err(Halt::Library(error)),
            };
            self.reporter.say(RankMessage::Arrived(now(), Position::joined(epoch)));
            let mut step = [i64::from(own_step)];
            match self.world.with_deadline(deadline).all_reduce(&mut step, Op::Max) {
                Ok(()) => {
                    return Ok(Turn { epoch, step: step[0] as u32 });
                }
                Err(Failed { .. } | Fenced { .. }) => {
                    self.reporter.say(RankMessage::Arrived(now(), Position::left(epoch)));
                }
                Err(error) => return Err(Halt::Library(error)),
            }
        }
    }

    /// Checks what the last calls left in the buffers, and then fills them for the `next` turn.
    fn do_housekeeping_tasks(&self, slots: &mut [Slot], next: Option<Turn>) {
        let rank = self.world.rank();
        let housekeeping_task = |slot: &mut Slot| {
            let Some(buffer) = &mut slot.buffer else {
                return;
            };
            if let Some(outcome) = slot.unchecked.take() {
                let act = Act::after(&slot.problem, rank, &outcome, buffer.input());
                self.record(now(), act);
            }
            if let Some(turn) = next {
                (slot.problem.id.step, slot.problem.id.attempt) = (turn.step.into(), turn.epoch);
                slot.problem.fill(rank, buffer.output());
            }
        };
        quietly(|| slots.iter_mut().for_each(housekeeping_task));
    }

    fn jitter(&self, turn: Turn) -> Duration {
        let identity =
            [self.scenario.seed, self.world.rank().into(), turn.step.into(), turn.epoch.into()];
        let draw = Key([0; 16]).tag("jitter", &[identity.map(u64::to_le_bytes).as_flattened()]);
        self.scenario.job.jitter.mul_f64(draw as f64 / u64::MAX as f64)
    }

    /// Makes the step's calls, and says whether all were OK.
    fn communicate(&self, slots: &mut [Slot], turn: Turn, commands: &Commands) -> bool {
        let last = slots.len() - 1;
        let watched =
            |event: &graywire_scenario::Event| event.at.after == Milestone::Return(turn.step);
        let is_watched = self.scenario.events.iter().any(watched);
        let (buckets, scalars) = slots.split_at_mut(self.scenario.job.buckets.len());
        self.arrive(turn, Gate::Submitted);
        std::iter::once(buckets).chain(scalars.chunks_mut(1)).all(|overlapping| {
            let handles: Vec<_> = overlapping.iter_mut().map(|slot| self.call(slot)).collect();
            let mut all_ok = true;
            for (slot, handle) in overlapping.iter_mut().zip(handles) {
                let result = handle.wait();
                if is_watched && result.is_ok() && slot.problem.id.index as usize == last {
                    self.reporter.say(RankMessage::Returning(turn.step));
                    commands.await_proceed(turn.step);
                }
                all_ok &= result.is_ok();
                self.finish(slot, &handle, outcome_of(result));
            }
            all_ok
        })
    }

    fn call(&self, slot: &mut Slot) -> Handle {
        let (problem, deadline) = (slot.problem, self.scenario.job.deadline);
        let call = Call {
            collective: Collective::AllReduce,
            elements: problem.elements,
            dtype: problem.dtype,
            op: Op::Sum,
            sum: problem.sum,
            step: Some(problem.id.step),
        };
        // A buffer that the library failed to give back makes the call invalid, which the judge sees.
        let buffer =
            slot.buffer.take().map_or(Box::<Vec<u8>>::default() as Box<dyn Buffers>, |it| it);
        self.record(now(), Act::Called { problem, deadline });
        self.world.submit_within(Request::Collective(call, buffer), deadline)
    }

    fn finish(&self, slot: &mut Slot, handle: &Handle, outcome: Outcome) {
        let id = slot.problem.id;
        slot.unchecked = Some(outcome.clone());
        self.record(now(), Act::Returned { id, outcome });
        slot.buffer = handle.take_buffers();
    }

    /// A rank that has had to wait for a core gives up sooner, which the judge must know of the step's first error.
    fn record_starvation(&self, slots: &[Slot]) {
        let erred = slots.iter().find(|it| it.unchecked != Some(Outcome::Ok));
        if let Some((slot, wait)) = erred.zip(self.world.allowed_wait().ok()) {
            self.record(now(), Act::Starved { id: slot.problem.id, wait });
        }
    }

    fn record(&self, at: Time, act: Act) {
        self.reporter.say(RankMessage::Did(Entry {
            rank: self.world.rank(),
            incarnation: self.world.incarnation(),
            at,
            act,
        }));
    }
}

fn outcome_of(result: Result<Done, graywire::Error>) -> Outcome {
    match result {
        Ok(_) => Outcome::Ok,
        Err(graywire::Error::Failed { step, cause, .. }) => {
            Outcome::Failed { step, cause: cause.to_string() }
        }
        Err(graywire::Error::Fenced { step }) => Outcome::Fenced { step },
        Err(other) => Outcome::Other(other.to_string()),
    }
}
