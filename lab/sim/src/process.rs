//! One life of a rank: its engine and workers, and the loop that drives them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::outcome::Instance;
use graywire_engine::{
    Append, Completion, Engine, GroupId, Packet, Report, Request, Ticket, Votes,
};
use graywire_judge::Observation;
use graywire_scenario::Milestone;
use graywire_transport::Queue;
use graywire_wire::{Rank, Time};

use crate::batch::Duplex;
use crate::caller::{Caller, Ending};
use crate::processor::{Meter, Processors, Work};
use crate::setup::Setup;
use crate::sockets::Sockets;
use crate::threading::Bulk;
use crate::threads::{DataThread, DirtyHeap, Letter, Local, MOST_TURNS};
use crate::view::View;
use crate::worker::{Context, Worker};

/// Anything but a frame that reaches an engine.
pub(crate) enum Input {
    Local(Rank, Packet),
    Report(Box<Report>),
    Entry(Arc<[u8]>),
    StoreInstance(Instance),
    StoreSilence(Option<Time>),
    Exit {
        process: (Rank, u32),
        votes: Option<Votes>,
    },
    Carrier(bool),
    /// Its caller shrinks the job to these ranks, and makes no more calls.
    Shrink(Arc<[Rank]>),
}

/// What hosts have done that the rest of the simulation must hear of.
#[derive(Default)]
pub(crate) struct Output {
    pub locals: Vec<Local>,
    pub appends: Vec<(Rank, Append)>,
    pub observations: Vec<Observation>,
    pub progress: Vec<(Time, Milestone, u32)>,
    /// Those of the unruly callers, which stay here until the end.
    pub endings: Vec<Ending>,
    /// Whether each [shrink](Input::Shrink) that has ended succeeded.
    pub shrinks: Vec<bool>,
    /// For how long they have become busy in this round, in all.
    pub busy: Duration,
    /// All that they have been charged for while they had calls open.
    pub work: Work,
    pub bulk: Bulk,
}

pub(crate) struct Process {
    pub engine: Engine,
    pub threads: Vec<DataThread>,
    sockets: Sockets,
    /// Each with the index of its workload.
    pub workers: Vec<(usize, Worker)>,
    pub caller: Option<Caller>,
    pub inputs: VecDeque<(Time, Input)>,
    /// What stragglers add to each gap.
    pub extra_compute: Duration,
    rank: Rank,
    /// The index of its endpoint on the NIC that it owns.
    home: usize,
    neighbours: Arc<View>,
    /// The end of a step, kept from the caller until the events aimed at that moment have struck.
    held: Option<Completion>,
    shrink: Option<Ticket>,
    ran_at: Time,
    timer: Time,
    /// `None` if computing takes no time.
    meter: Option<Meter>,
}

/// What a process takes from its host as it starts.
pub(crate) struct Boot<'a> {
    pub rank: Rank,
    pub incarnation: u32,
    pub carrier: bool,
    pub extra_compute: Duration,
    pub neighbours: &'a Arc<View>,
}

impl Process {
    pub fn boot(host: &Boot<'_>, setup: &Setup, now: Time, output: &mut Output) -> Self {
        let config = setup.engine(host.rank, host.incarnation);
        let mut engine = Engine::new(config, Arc::new(DirtyHeap), host.neighbours.clone(), now);
        engine.plan_small_calls(setup.plans_small_calls);
        let threads = DataThread::start_all(setup, (host.rank, host.incarnation), &mut engine, now);
        let home = host.neighbours.own % setup.map.endpoints_of(host.rank).len();
        engine.carrier(home).handle_carrier(now, host.carrier);
        let spare = setup.scenario.fabric.direct.map_or(100, |it| it.spare_core_percent);
        for index in (0..setup.map.endpoints_of(host.rank).len()).filter(|_| spare < 100) {
            let prober = engine.carrier(index).prober();
            prober.into_iter().for_each(|it| it.handle_spare_cores(now, f32::from(spare) / 100.0));
        }
        let mut workers = Vec::new();
        for (index, workload) in setup.workloads.iter().enumerate() {
            let Some(member) = workload.members.iter().position(|&rank| rank == host.rank) else {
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
                plans: [setup.plans_catch_up, setup.plans_small_calls],
                attempts: setup.store_forgets.then_some(&setup.attempts),
                extra_compute: host.extra_compute,
                progress: &mut output.progress,
            };
            let shelf = host.neighbours.shelves.get(host.neighbours.own).filter(|_| index == 0);
            let (member, shelf) = (member as u32, shelf.cloned());
            let mut worker =
                Worker::new(workload.clone(), group, member, host.incarnation, shelf, &mut context);
            worker.lends = setup.lends || setup.threading.is_some();
            workers.push((index, worker));
        }
        let caller = |script| Caller::new(script, (host.rank, host.incarnation), &mut engine, now);
        Self {
            caller: setup.script.as_ref().and_then(caller),
            engine,
            threads,
            sockets: Sockets::new(setup, host.rank),
            workers,
            inputs: VecDeque::new(),
            extra_compute: host.extra_compute,
            rank: host.rank,
            home,
            neighbours: host.neighbours.clone(),
            held: None,
            shrink: None,
            ran_at: now,
            timer: now,
            meter: setup.processors.as_ref().map(|_| Meter::new(&setup.scenario, host.rank)),
        }
    }

    /// When it next runs, if its next frame comes `frame_at`, in a round that ends at `end`.
    pub fn next_wake(&self, setup: &Setup, frame_at: Time, end: Time) -> Time {
        let input = self.inputs.front().map_or(Time::NEVER, |&(at, _)| at);
        let wanted = match setup.tick() {
            // As the library's driver does, it dozes for as long as its engine has patience.
            Some(tick) => {
                let nic = self.neighbours.own as u32;
                let frame = Processors::arrival(tick, frame_at, nic);
                frame.min(input).max(self.ran_at + self.engine.coalesce_interval()).min(self.timer)
            }
            // It leaves no frame for the round after.
            None => {
                let rested = self.ran_at + setup.sleep;
                let frame = frame_at.max(rested.min(end));
                frame.min(input.min(self.timer).max(rested).min(self.timer.max(end)))
            }
        };
        wanted.max(self.busy_until())
    }

    /// When it will have done what it last woke for.
    pub fn busy_until(&self) -> Time {
        self.meter.as_ref().map_or(Time::ZERO, |meter| meter.busy_until)
    }

    /// Whether it waits for the round to end.
    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// One wake-up: all input, then as many turns of the driver's loop as the engine asks for.
    pub fn run(&mut self, setup: &Setup, now: Time, sockets: &mut [Duplex], output: &mut Output) {
        self.ran_at = now;
        let count = |frame: &[u8]| self.meter.iter_mut().for_each(|it| it.count_frame(frame));
        self.sockets.receive(now, sockets, &mut self.engine, count);
        self.take_input(setup, now);
        let comes_to_rest = (0..MOST_TURNS).any(|_| !self.take_turn(setup, now, sockets, output));
        assert!(comes_to_rest, "rank {}'s engine spins at {now:?}", self.rank);
        if let Some(processors) = &setup.processors {
            self.pay(now, processors, output);
        }
    }

    fn take_input(&mut self, setup: &Setup, now: Time) {
        while self.inputs.front().is_some_and(|&(at, _)| at <= now)
            && let Some((_, input)) = self.inputs.take_next()
        {
            match input {
                Input::Local(from, message) => self.engine.handle_local(now, from, message),
                Input::Report(report) => self.engine.handle_report(now, *report),
                Input::StoreSilence(since) => self.engine.handle_store_silence(since),
                Input::StoreInstance(it) => self.engine.handle_store_instance(it),
                Input::Entry(value) => self.engine.handle_entry(now, &value),
                Input::Exit { process, votes } => {
                    self.engine.handle_exit_with(now, process, false, votes)
                }
                Input::Carrier(up) => self.engine.carrier(self.home).handle_carrier(now, up),
                Input::Shrink(ranks) => {
                    let (origin, deadline) = (GroupId::WORLD, setup.scenario.job.deadline);
                    let request = Request::Shrink { origin, ranks: ranks.to_vec() };
                    self.shrink = Some(self.engine.submit(now, origin, request, deadline));
                }
            }
        }
    }

    /// Returns whether it wants another.
    fn take_turn(
        &mut self,
        setup: &Setup,
        now: Time,
        sockets: &mut [Duplex],
        output: &mut Output,
    ) -> bool {
        let has_called = self.work(setup, now, output);
        if self.is_held() {
            self.timer = now;
            return false;
        }
        while let Some((to, packet)) = self.engine.poll_local() {
            output.locals.push((to, 0, packet));
        }
        self.transmit(setup, now, sockets, output);
        while let Some((index, order)) = self.engine.poll_order() {
            let at = self.threads[index].handed_over_at(now);
            self.threads[index].post(at, Letter::Order(order));
        }
        let (rank, engine) = (self.rank, &mut self.engine);
        output.appends.extend(std::iter::from_fn(|| Some((rank, engine.poll_append()?))));
        while let Some((at, event)) = engine.poll_event() {
            output.observations.push(Observation { rank, at, event });
        }
        let gaps = self.workers.iter().map(|(_, worker)| worker.next_wake());
        let gaps = gaps.chain(self.caller.as_ref().map(|caller| caller.wake));
        self.timer = gaps.fold(engine.next_wake(), Time::min);
        self.timer <= now || has_called
    }

    /// Runs the workers and the engine, and returns whether a worker was given anything to act on.
    fn work(&mut self, setup: &Setup, now: Time, output: &mut Output) -> bool {
        let mut context = Context {
            now,
            engine: &mut self.engine,
            job: &setup.scenario.job,
            plans: [setup.plans_catch_up, setup.plans_small_calls],
            attempts: setup.store_forgets.then_some(&setup.attempts),
            extra_compute: self.extra_compute,
            progress: &mut output.progress,
        };
        for (_, worker) in &mut self.workers {
            worker.advance(&mut context);
        }
        self.caller.iter_mut().for_each(|caller| caller.advance(now, context.engine));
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
            if let Some(shrink) = self.shrink {
                output
                    .shrinks
                    .extend((shrink == completion.ticket).then_some(completion.result.is_ok()));
                continue;
            }
            if let Some(caller) = self.caller.as_mut().filter(|it| it.owns(completion.ticket)) {
                output.endings.extend(caller.handle_completion(now, completion, context.engine));
                continue;
            }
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

    fn transmit(&mut self, setup: &Setup, now: Time, sockets: &mut [Duplex], output: &mut Output) {
        let mut sent_at = now;
        if let Some((meter, processors)) = self.meter.as_mut().zip(setup.processors.as_ref()) {
            meter.count_input(self.neighbours.take_bytes_read());
            sent_at = now + meter.elapsed(processors);
        }
        let count = |frame: &[u8]| self.meter.iter_mut().for_each(|it| it.count_frame(frame));
        output.bulk.engine_trains +=
            self.sockets.send([now, sent_at], sockets, &mut self.engine, count);
    }

    /// Settles the bill for the wake-up that began `now`.
    fn pay(&mut self, now: Time, processors: &Processors, output: &mut Output) {
        let Some(meter) = &mut self.meter else {
            return;
        };
        meter.work.local_messages += output.locals.len() as u64;
        let work = meter.settle(now, processors);
        output.busy += meter.busy_until - now;
        if self.workers.iter().any(|(_, worker)| worker.is_calling()) {
            output.work += work;
        }
        if meter.is_copying_out() {
            self.timer = now;
        }
    }
}
