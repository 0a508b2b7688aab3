//! One rank's training loop, as a state machine.
//!
//! It joins, learns from the others which step is next, and then computes and calls by turns. Any
//! error sends it back to the join. A restarted process is just a worker that knows of no step.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{
    Buffers, Call, Cause, Completion, Done, Engine, Error, GroupId, Request, Ticket,
};
use graywire_judge::{Act, CallId, Entry, Outcome};
use graywire_plan::{Collective, Member};
use graywire_scenario::{Job, Milestone};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_wire::Time;

use crate::attempts::Attempts;
use crate::deferred::{Deferred, SharedInputs};
use crate::lending;
use crate::prelude::Place;
use crate::rng;
use crate::workload::{Operands, Workload};

/// In a scale model, how long a result may take up memory before it is checked.
const CHECK_WITHIN: Duration = Duration::from_micros(500);

/// What a process's workers use, and where they leave their traces.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub engine: &'a mut Engine,
    pub job: &'a Job,
    /// Whether the catch-up is planned, and whether other small calls are.
    pub plans: [bool; 2],
    /// `None` if the store forgets nothing. An epoch that is joined twice is then a bug, which the judge must see.
    pub attempts: Option<&'a Attempts>,
    /// What stragglers add to each gap.
    pub extra_compute: Duration,
    /// The milestones of the job's own workload that this rank has passed, each with its attempt.
    pub progress: &'a mut Vec<(Time, Milestone, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Joining(Ticket),
    CatchingUp(Ticket),
    Computing { until: Time },
    Prelude { turn: usize, ticket: Ticket },
    Calling { made: usize, failed: bool },
    Finished,
}

pub(crate) struct Worker {
    workload: Arc<Workload>,
    pub group: GroupId,
    member: Member,
    incarnation: u32,
    phase: Phase,
    step: u64,
    /// The [number](Attempts) of its latest join, which is the same on all members and never repeats.
    attempt: u32,
    /// Whether some member cannot go on without a resync.
    resyncs: bool,
    /// See [`Place::era`].
    era: u32,
    /// How many of this step's sends and receives have succeeded in this era.
    transferred: usize,
    /// Whether its inputs may lie where its neighbours can read them.
    pub lends: bool,
    /// Empty while the engine has them.
    operands: Vec<Operands>,
    in_flight: Vec<(Ticket, usize)>,
    unchecked: Vec<(Time, CallId, Outcome)>,
    is_filled: bool,
    /// Where inputs are shown, if buffers are [`Deferred`].
    shelf: Option<Arc<SharedInputs>>,
    pub entries: Vec<Entry>,
}

impl Worker {
    pub fn new(
        workload: Arc<Workload>,
        group: GroupId,
        member: Member,
        incarnation: u32,
        shelf: Option<Arc<SharedInputs>>,
        context: &mut Context<'_>,
    ) -> Self {
        let mut worker = Self {
            lends: false,
            operands: workload.calls.iter().map(|_| Operands::default()).collect(),
            workload,
            group,
            member,
            incarnation,
            phase: Phase::Finished,
            step: 0,
            attempt: 0,
            resyncs: false,
            era: 0,
            transferred: 0,
            in_flight: Vec::new(),
            unchecked: Vec::new(),
            is_filled: false,
            shelf,
            entries: Vec::new(),
        };
        // A call leaves three entries, and thousands of lists that doubled would waste a gigabyte.
        worker
            .entries
            .reserve_exact(3 * worker.operands.len() * context.job.steps.min(64) as usize);
        worker.join(context);
        worker
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        match self.phase {
            Phase::Joining(own) | Phase::CatchingUp(own) | Phase::Prelude { ticket: own, .. } => {
                own == ticket
            }
            _ => self.in_flight.iter().any(|&(own, _)| own == ticket),
        }
    }

    /// The step that `completion` would end well.
    pub fn step_ended_by(&self, completion: &Completion) -> Option<u32> {
        let last = (completion.ticket, self.operands.len() - 1);
        (completion.result.is_ok() && self.in_flight.contains(&last)).then_some(self.step as u32)
    }

    pub fn is_calling(&self) -> bool {
        matches!(self.phase, Phase::Calling { .. })
    }

    /// How many steps are behind it.
    pub fn step(&self) -> u64 {
        self.step
    }

    pub fn next_wake(&self) -> Time {
        match self.phase {
            Phase::Computing { until } => until,
            _ => Time::NEVER,
        }
    }

    /// When [`Self::do_housekeeping_tasks`] can be put off no longer.
    pub fn housekeeping_tasks_due(&self) -> Time {
        match self.shelf {
            Some(_) => self.unchecked.first().map_or(Time::NEVER, |&(at, ..)| at + CHECK_WITHIN),
            None if self.is_filled => Time::NEVER,
            None => self.next_wake(),
        }
    }

    /// Checks the last results and makes the next inputs. That takes no virtual time and much real
    /// time, so the simulation has all workers do it at once, on all cores.
    pub fn do_housekeeping_tasks(&mut self) {
        for (at, id, outcome) in std::mem::take(&mut self.unchecked) {
            self.check(at, id, &outcome);
        }
        if self.shelf.is_none() && self.housekeeping_tasks_due() < Time::NEVER {
            self.is_filled = true;
            for index in 0..self.operands.len() {
                self.workload.fill(self.id(index), self.member, &mut self.operands[index]);
            }
        }
    }

    fn check(&mut self, at: Time, id: CallId, outcome: &Outcome) {
        let operands = &mut self.operands[id.index as usize];
        let act = self.workload.check(id, self.member, outcome, operands);
        if self.shelf.is_some() {
            *operands = Operands::default();
        }
        self.record(at, act);
    }

    /// Ends the compute gap, if it is over.
    pub fn advance(&mut self, context: &mut Context<'_>) {
        if self.next_wake() > context.now {
            return;
        }
        self.do_housekeeping_tasks();
        self.is_filled = false;
        let drains = self.workload.prelude.drains.iter();
        for drain in drains.filter(|it| (it.step, it.through) == (self.step, self.member)) {
            context.engine.drain(context.now, drain.link, drain.drained, context.now.0);
        }
        self.play(self.transferred, context);
    }

    /// Takes this turn of the prelude, or makes the step's first calls if there is none left.
    fn play(&mut self, turn: usize, context: &mut Context<'_>) {
        let transfers = self.workload.prelude.transfers();
        self.transferred = turn.min(transfers);
        if let Some(request) = self.workload.prelude.request(self.place(), turn) {
            // A transfer that timed out would break its stream, so it waits for as long as it takes.
            let deadline = if turn < transfers { Duration::MAX } else { context.job.deadline };
            let ticket = context.engine.submit(context.now, self.group, request, deadline);
            self.phase = Phase::Prelude { turn, ticket };
            return;
        }
        self.pass(Milestone::Step(self.step as u32), context);
        let made = self.workload.overlapping;
        (0..made).for_each(|index| self.call(index, context));
        self.phase = Phase::Calling { made, failed: false };
    }

    pub fn handle_completion(&mut self, completion: Completion, context: &mut Context<'_>) {
        self.resyncs |= matches!(
            completion.result,
            Err(Error::Failed { cause: Cause::Resync(_), .. } | Error::ResyncNeeded)
        );
        if let Phase::Prelude { turn, .. } = self.phase {
            return match self.workload.prelude.after(self.place(), turn, completion) {
                Some(turn) => self.play(turn, context),
                None if self.may_retry(turn, context) => self.play(turn, context),
                None => self.join(context),
            };
        }
        let outcome = Outcome::of(&completion.result);
        let operands = completion.buffers.and_then(|it| reclaim(it, outcome == Outcome::Ok));
        match (self.phase, completion.result) {
            (Phase::Joining(_), Ok(Done::Joined { epoch, .. })) => {
                let roster = context.engine.roster(self.group).unwrap_or_default();
                self.attempt =
                    context.attempts.map_or(epoch, |it| it.number(self.group, epoch, roster));
                // It agrees on the step next, and so need not know how its fenced calls ended.
                if context.engine.acknowledge(self.group).is_err()
                    || context.engine.must_resync(self.group)
                {
                    self.resyncs = true;
                    return self.join(context);
                }
                if std::mem::take(&mut self.resyncs) {
                    (self.era, self.transferred) = (epoch, 0);
                }
                self.catch_up(context);
            }
            (Phase::CatchingUp(_), Ok(_)) => {
                let (before, agreed) = ((self.step, self.era), operands.unwrap_or_default().input);
                let mut words = agreed.as_chunks().0.iter().copied().map(u64::from_le_bytes);
                self.step = words.next().unwrap_or(self.step);
                self.era = words.next().map_or(self.era, |era| era as u32);
                if (self.step, self.era) != before {
                    self.transferred = 0;
                }
                self.pass(Milestone::Start, context);
                self.compute(context);
            }
            (Phase::Calling { made, failed }, _) => {
                let failed = failed || outcome != Outcome::Ok;
                self.note_return(completion.ticket, outcome, operands, context.now);
                self.phase = Phase::Calling { made, failed };
                match (self.in_flight.is_empty(), failed) {
                    (false, _) => {}
                    (true, true) => self.join(context),
                    (true, false) => self.go_on(made, context),
                }
            }
            _ => self.join(context),
        }
    }

    fn note_return(
        &mut self,
        ticket: Ticket,
        outcome: Outcome,
        operands: Option<Operands>,
        now: Time,
    ) {
        let Some(place) = self.in_flight.iter().position(|&(own, _)| own == ticket) else {
            return;
        };
        let (_, index) = self.in_flight.remove(place);
        let id = self.id(index);
        self.operands[index] = operands.unwrap_or_default();
        self.record(now, Act::Returned { id, outcome: outcome.clone() });
        // The few ranks that consult the oracle are neighbours, and would hold up the whole round.
        if self.shelf.is_none() || self.workload.problem(id).is_checked_by(self.member) {
            return self.unchecked.push((now, id, outcome));
        }
        self.check(now, id, &outcome);
    }

    fn go_on(&mut self, made: usize, context: &mut Context<'_>) {
        if made < self.operands.len() {
            self.call(made, context);
            self.phase = Phase::Calling { made: made + 1, failed: false };
        } else {
            (self.step, self.transferred) = (self.step + 1, 0);
            self.compute(context);
        }
    }

    fn join(&mut self, context: &mut Context<'_>) {
        // All that resync are at the same place, and agree on the step next.
        let request = if self.resyncs { Request::ResyncAt(0) } else { Request::Join };
        self.phase = Phase::Joining(self.submit(request, context));
    }

    /// A receive fails once where a replacement's messages begin, though the communicator is whole.
    fn may_retry(&self, turn: usize, context: &Context<'_>) -> bool {
        let request = self.workload.prelude.request(self.place(), turn);
        matches!(&request, Some(it @ Request::Receive { .. }) if !context.engine.needs_recovery(self.group, it))
    }

    /// A step that was OK on any rank is done, so all go on from the furthest.
    fn catch_up(&mut self, context: &mut Context<'_>) {
        let era = (self.workload.prelude.transfers() > 0).then_some(self.era.into());
        let input = Vec::from_iter([self.step].into_iter().chain(era).flat_map(u64::to_le_bytes));
        let call = Call {
            collective: Collective::AllReduce,
            elements: input.len() / 8,
            dtype: Dtype::I64,
            op: Op::Max,
            sum: SumMode::Exact,
            step: None,
        };
        let operands = Box::new(Operands { input, output: None });
        context.engine.plan_small_calls(context.plans[0]);
        self.phase = Phase::CatchingUp(self.submit(Request::Collective(call, operands), context));
        context.engine.plan_small_calls(context.plans[1]);
    }

    fn compute(&mut self, context: &mut Context<'_>) {
        let job = context.job;
        if self.step >= job.steps.into() {
            self.phase = Phase::Finished;
            return;
        }
        self.pass(Milestone::Gap(self.step as u32), context);
        let mut rng = rng::stream(self.workload.seed, "jitter", &[self.member.into(), self.step]);
        let gap = rng::between(&mut rng, job.compute, job.compute + job.jitter);
        let until = context.now + gap + context.extra_compute;
        self.phase = Phase::Computing { until };
    }

    fn call(&mut self, index: usize, context: &mut Context<'_>) {
        let id = self.id(index);
        let (problem, deadline) = (self.workload.problem(id), context.job.deadline);
        self.record(context.now, Act::Called { problem, deadline });
        let operands: Box<dyn Buffers> = match &self.shelf {
            Some(shelf) => Box::new(Deferred::new(problem, self.member, shelf.clone())),
            None if self.lends => {
                let names = [self.group.0, self.member.into(), index as u64];
                lending::place(
                    std::mem::take(&mut self.operands[index]),
                    self.workload.seed,
                    &names,
                )
            }
            None => Box::new(std::mem::take(&mut self.operands[index])),
        };
        let request = Request::Collective(self.workload.call(id, self.member), operands);
        self.in_flight.push((self.submit(request, context), index));
    }

    fn submit(&self, request: Request, context: &mut Context<'_>) -> Ticket {
        context.engine.submit(context.now, self.group, request, context.job.deadline)
    }

    fn place(&self) -> Place {
        let size = self.workload.members.len() as u32;
        Place { member: self.member, size, step: self.step, attempt: self.attempt, era: self.era }
    }

    fn id(&self, index: usize) -> CallId {
        CallId { step: self.step, attempt: self.attempt, index: index as u32 }
    }

    fn record(&mut self, at: Time, act: Act) {
        let (rank, incarnation) = (self.member, self.incarnation);
        self.entries.push(Entry { rank, incarnation, at, act });
    }

    fn pass(&self, milestone: Milestone, context: &mut Context<'_>) {
        if self.group == GroupId::WORLD {
            context.progress.push((context.now, milestone, self.attempt));
        }
    }
}

fn reclaim(buffers: Box<dyn Buffers>, committed: bool) -> Option<Operands> {
    let any: Box<dyn Any> = buffers;
    match any.downcast::<Deferred>() {
        Ok(deferred) => Some(Operands { input: deferred.into_bytes(), output: None }),
        Err(any) => lending::take_back(any, committed),
    }
}
