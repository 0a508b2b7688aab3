//! One rank: its process, when it has one, and what waits for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Append, Block, Completion, Engine, GroupId, Heap, Message};
use graywire_judge::{Entry, Observation};
use graywire_scenario::Milestone;
use graywire_transport::Queue;
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{Rank, Time};

use crate::batch::Batch;
use crate::meter::Meter;
use crate::processor::{Processors, Work};
use crate::setup::Setup;
use crate::view::View;
use crate::worker::{Context, Worker};

/// An engine that asks this often to be run again at once will never stop asking.
const MOST_TURNS: u32 = 1_000_000;

/// Whether a process exists and runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Life {
    Running,
    Paused,
    Dead,
}

/// Anything but a frame that reaches an engine.
pub(crate) enum Input {
    Local(Rank, Message),
    Entry(Arc<[u8]>),
    StoreSilence(Option<Time>),
    Exit { rank: Rank, incarnation: u32 },
    Carrier(bool),
}

/// What hosts have done that the rest of the simulation must hear of.
#[derive(Default)]
pub(crate) struct Output {
    pub locals: Vec<(Rank, Message)>,
    pub appends: Vec<(Rank, Append)>,
    pub observations: Vec<Observation>,
    pub progress: Vec<(Time, Milestone, u32)>,
    /// For how long they have become busy in this round, in all.
    pub busy: Duration,
    /// All that they have been charged for while they had calls open.
    pub work: Work,
}

struct Process {
    engine: Engine,
    /// Each with the index of its workload.
    workers: Vec<(usize, Worker)>,
    inputs: VecDeque<(Time, Input)>,
    /// The end of a step, kept from the caller until the events aimed at that moment have struck.
    held: Option<Completion>,
    ran_at: Time,
    timer: Time,
    /// `None` if computing takes no time.
    meter: Option<Meter>,
}

pub(crate) struct Host {
    pub rank: Rank,
    pub incarnation: u32,
    pub life: Life,
    pub carrier: bool,
    pub extra_compute: Duration,
    pub from_leaf: Batch,
    pub to_leaf: Batch,
    /// The histories of earlier processes, by workload.
    entries: Vec<Vec<Entry>>,
    neighbours: Arc<View>,
    process: Option<Process>,
}

/// Gives out blocks that are not zero, since a real heap's hold whatever they held before.
struct DirtyHeap;

impl Heap for DirtyHeap {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        Box::new(vec![0xa5; bytes])
    }
}

impl Host {
    pub fn new(setup: &Setup, rank: Rank, neighbours: Arc<View>, output: &mut Output) -> Self {
        let mut host = Self {
            rank,
            incarnation: 0,
            life: Life::Running,
            carrier: true,
            extra_compute: Duration::ZERO,
            from_leaf: Batch::default(),
            to_leaf: Batch::default(),
            entries: vec![Vec::new(); setup.workloads.len()],
            neighbours,
            process: None,
        };
        host.boot(setup, Time::ZERO, output);
        host
    }

    pub fn boot(&mut self, setup: &Setup, now: Time, output: &mut Output) {
        let config = setup.engine(self.rank, self.incarnation);
        let mut engine = Engine::new(config, Arc::new(DirtyHeap), self.neighbours.clone(), now);
        engine.handle_carrier(now, self.carrier);
        let mut workers = Vec::new();
        for (index, workload) in setup.workloads.iter().enumerate() {
            let Some(member) = workload.members.iter().position(|&rank| rank == self.rank) else {
                continue;
            };
            let group = workload
                .name
                .as_ref()
                .map_or(Ok(GroupId::WORLD), |name| engine.open(now, name, &workload.members));
            let group = group.expect("a workload's members are distinct ranks of the job");
            let mut context = Context {
                now,
                engine: &mut engine,
                job: &setup.scenario.job,
                extra_compute: self.extra_compute,
                progress: &mut output.progress,
            };
            let shelf = self.neighbours.shelves.get(self.neighbours.own).filter(|_| index == 0);
            let (member, shelf) = (member as u32, shelf.cloned());
            let worker =
                Worker::new(workload.clone(), group, member, self.incarnation, shelf, &mut context);
            workers.push((index, worker));
        }
        self.from_leaf.clear();
        self.process = Some(Process {
            engine,
            workers,
            inputs: VecDeque::new(),
            held: None,
            ran_at: now,
            timer: now,
            meter: setup.processors.as_ref().map(|_| Meter::new(&setup.scenario)),
        });
    }

    /// Ends the process. What it had returned is checked first, so that nothing escapes the judge.
    pub fn kill(&mut self) {
        for (index, mut worker) in
            self.process.take().into_iter().flat_map(|process| process.workers)
        {
            worker.do_chores();
            self.entries[index].append(&mut worker.entries);
        }
        self.incarnation += 1;
    }

    /// Every history of this rank, by workload.
    pub fn into_entries(mut self) -> Vec<Vec<Entry>> {
        self.kill();
        self.entries
    }

    /// Queues `input` behind all the others. A rank with no process loses it.
    pub fn post(&mut self, at: Time, input: Input) {
        if let Some(process) = &mut self.process {
            process.inputs.push_back((at, input));
        }
    }

    pub fn workers(&self) -> impl Iterator<Item = &(usize, Worker)> {
        self.process.iter().flat_map(|process| &process.workers)
    }

    pub fn do_chores(&mut self) {
        let workers = self.process.iter_mut().flat_map(|process| &mut process.workers);
        workers.for_each(|(_, worker)| worker.do_chores());
    }

    /// When it next runs, in a round that ends at `end`.
    pub fn next_wake(&self, setup: &Setup, end: Time) -> Time {
        let Some(process) = self.process.as_ref().filter(|_| self.life == Life::Running) else {
            return Time::NEVER;
        };
        let input = process.inputs.front().map_or(Time::NEVER, |&(at, _)| at);
        let wanted = match setup.processors.as_ref().and_then(|it| it.tick) {
            // As the library's driver does, it dozes for as long as its engine has patience.
            Some(tick) => {
                let nic = self.neighbours.own as u32;
                let frame = Processors::arrival(tick, self.from_leaf.first_at(), nic);
                frame.min(input).max(process.ran_at + process.engine.patience()).min(process.timer)
            }
            // It leaves no frame for the round after.
            None => {
                let rested = process.ran_at + setup.nap;
                let frame = self.from_leaf.first_at().max(rested.min(end));
                frame.min(input.min(process.timer).max(rested).min(process.timer.max(end)))
            }
        };
        wanted.max(self.busy_until())
    }

    /// When it will have done what it last woke for.
    pub fn busy_until(&self) -> Time {
        let meter = self.process.as_ref().and_then(|process| process.meter.as_ref());
        meter.map_or(Time::ZERO, |meter| meter.busy_until)
    }

    /// Starts to bring into the cache what a wake-up needs.
    pub fn prefetch(&self) {
        self.from_leaf.prefetch();
        self.to_leaf.prefetch_room();
        if let Some(process) = &self.process {
            process.inputs.prefetch(16);
            process.engine.prefetch();
        }
    }

    /// The same for its frames' flows, which can be found only once [`Self::prefetch`] has borne fruit.
    pub fn anticipate(&self) {
        if let Some(process) = self.process.as_ref().filter(|_| self.life == Life::Running) {
            self.from_leaf.frames().for_each(|frame| process.engine.anticipate(frame));
        }
    }

    /// Whether it waits for the round to end.
    pub fn is_held(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.held.is_some())
    }

    /// One wake-up, and the bill for it.
    pub fn run(&mut self, setup: &Setup, now: Time, output: &mut Output) {
        self.take_turns(setup, now, output);
        if let Some(processors) = &setup.processors
            && let Some(Process { meter: Some(meter), workers, timer, .. }) = &mut self.process
        {
            meter.work.local_messages += output.locals.len() as u64;
            let work = meter.settle(now, processors);
            output.busy += meter.busy_until - now;
            if workers.iter().any(|(_, worker)| worker.is_calling()) {
                output.work += work;
            }
            if meter.is_landing() {
                *timer = now;
            }
        }
    }

    /// All input, then as many turns of the driver's loop as the engine asks for.
    fn take_turns(&mut self, setup: &Setup, now: Time, output: &mut Output) {
        let Some(process) = &mut self.process else {
            return;
        };
        process.ran_at = now;
        process.take_input(now, &mut self.from_leaf);
        let longest = setup.scenario.fabric.frame_bytes + MAX_OVERHEAD_BYTES;
        for _ in 0..MOST_TURNS {
            let has_called = process.work(setup, now, self.extra_compute, output);
            let engine = &mut process.engine;
            if process.held.is_some() {
                process.timer = now;
                return;
            }
            output.locals.extend(std::iter::from_fn(|| engine.poll_local()));
            let mut sent_at = now;
            if let Some((meter, processors)) = process.meter.as_mut().zip(setup.processors.as_ref())
            {
                meter.count_input(self.neighbours.take_bytes_read());
                sent_at = now + processors.time_for(meter.work);
            }
            while let Some((_, length)) = engine.poll_frame(now, self.to_leaf.room(longest)) {
                process.meter.iter_mut().for_each(|it| it.count_frame(self.to_leaf.room(length)));
                self.to_leaf.commit(sent_at, length);
            }
            let rank = self.rank;
            output.appends.extend(std::iter::from_fn(|| Some((rank, engine.poll_append()?))));
            while let Some((at, event)) = engine.poll_event() {
                output.observations.push(Observation { rank, at, event });
            }
            let gaps = process.workers.iter().map(|(_, worker)| worker.next_wake());
            process.timer = gaps.fold(engine.next_wake(), Time::min);
            if process.timer > now && !has_called {
                return;
            }
        }
        panic!("rank {}'s engine spins at {now:?}", self.rank);
    }
}

impl Process {
    fn take_input(&mut self, now: Time, frames: &mut Batch) {
        while let Some((_, frame)) = frames.pop(now) {
            self.meter.iter_mut().for_each(|meter| meter.count_frame(frame));
            self.engine.handle_frame(now, frame);
        }
        if let missed @ 1.. = frames.take_missed() {
            self.engine.handle_missed(missed);
        }
        while self.inputs.front().is_some_and(|&(at, _)| at <= now)
            && let Some((_, input)) = self.inputs.take_next()
        {
            match input {
                Input::Local(from, message) => self.engine.handle_local(now, from, message),
                Input::StoreSilence(since) => self.engine.handle_store_silence(since),
                Input::Entry(value) => self.engine.handle_entry(now, &value),
                Input::Exit { rank, incarnation } => {
                    self.engine.handle_exit(now, rank, incarnation, false)
                }
                Input::Carrier(up) => self.engine.handle_carrier(now, up),
            }
        }
    }

    /// Runs the workers and the engine, and returns whether a worker was given anything to act on.
    fn work(
        &mut self,
        setup: &Setup,
        now: Time,
        extra_compute: Duration,
        output: &mut Output,
    ) -> bool {
        let mut context = Context {
            now,
            engine: &mut self.engine,
            job: &setup.scenario.job,
            extra_compute,
            progress: &mut output.progress,
        };
        for (_, worker) in &mut self.workers {
            worker.advance(&mut context);
        }
        context.engine.advance(now);
        if let Some(meter) = &mut self.meter {
            std::iter::from_fn(|| context.engine.poll_completion())
                .for_each(|it| meter.hold(it, setup.is_large));
        }
        let mut has_completed = false;
        let mut released = self.held.take();
        loop {
            let is_fresh = released.is_none();
            let next = || match &mut self.meter {
                Some(meter) => meter.release(),
                None => context.engine.poll_completion(),
            };
            let Some(completion) = released.take().or_else(next) else {
                return has_completed;
            };
            has_completed = true;
            let owner = self.workers.iter_mut().find(|(_, worker)| worker.owns(completion.ticket));
            let (index, worker) =
                owner.expect("an engine completes only what it was asked, and once");
            let ends = worker.step_ended_by(&completion).filter(|_| is_fresh && *index == 0);
            if let Some(step) = ends.filter(|step| setup.awaited_returns.contains(step)) {
                context.progress.push((now, Milestone::Return(step), 0));
                self.held = Some(completion);
                return true;
            }
            worker.handle_completion(completion, &mut context);
        }
    }
}
