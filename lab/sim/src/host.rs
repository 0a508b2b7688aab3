//! One rank: its process, when it has one, and what waits for it.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Packet, Votes};
use graywire_judge::Entry;
use graywire_wire::{Rank, Time};

use crate::batch::Duplex;
use crate::caller::Caller;
use crate::process::{Boot, Input, Output, Process};
use crate::setup::Setup;
use crate::threading::ThreadSet;
use crate::threads::Letter;
use crate::view::View;
use crate::worker::Worker;

/// Whether a process exists and runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Life {
    Running,
    Paused,
    Dead,
}

pub(crate) struct Host {
    pub rank: Rank,
    pub incarnation: u32,
    pub life: Life,
    pub carrier: bool,
    pub extra_compute: Duration,
    /// The threads that do not run.
    pub paused: ThreadSet,
    /// For each thread, one for each of its endpoints.
    pub sockets: Vec<Box<[Duplex]>>,
    pub neighbours: Arc<View>,
    /// The histories of earlier processes, by workload.
    entries: Vec<Vec<Entry>>,
    process: Option<Process>,
}

impl Host {
    pub fn new(setup: &Setup, rank: Rank, neighbours: Arc<View>, output: &mut Output) -> Self {
        let open = |_| setup.map.endpoints_of(rank).iter().map(|_| Duplex::default()).collect();
        let mut host = Self {
            rank,
            incarnation: 0,
            life: Life::Running,
            carrier: true,
            extra_compute: Duration::ZERO,
            paused: ThreadSet::NONE,
            sockets: (0..setup.threads()).map(open).collect(),
            entries: vec![Vec::new(); setup.workloads.len()],
            neighbours,
            process: None,
        };
        host.boot(setup, Time::ZERO, output);
        host
    }

    pub fn boot(&mut self, setup: &Setup, now: Time, output: &mut Output) {
        self.sockets.iter_mut().flatten().for_each(|socket| socket.inbound.clear());
        let Self { rank, incarnation, carrier, extra_compute, .. } = *self;
        let boot = Boot { rank, incarnation, carrier, extra_compute, neighbours: &self.neighbours };
        self.process = Some(Process::boot(&boot, setup, now, output));
    }

    /// A `thread`'s socket on the NIC of this `rail`, which it must have opened.
    pub fn socket_on(&mut self, thread: usize, rail: usize) -> &mut Duplex {
        let sockets = &mut self.sockets[thread];
        &mut sockets[rail % sockets.len()]
    }

    pub fn votes(&self) -> Option<Votes> {
        self.process.as_ref().map(|it| it.engine.votes())
    }

    /// Ends the process. What it had returned is checked first, so that nothing escapes the judge.
    pub fn kill(&mut self) {
        for (index, mut worker) in
            self.process.take().into_iter().flat_map(|process| process.workers)
        {
            worker.do_housekeeping_tasks();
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

    /// Likewise, a neighbour's `packet` for one of its threads.
    pub fn post_local(&mut self, at: Time, from: Rank, thread: usize, packet: Packet) {
        match (thread.checked_sub(1), &mut self.process) {
            (Some(index), Some(it)) => it.threads[index].post(at, Letter::Local(from, packet)),
            _ => self.post(at, Input::Local(from, packet)),
        }
    }

    pub fn workers(&self) -> impl Iterator<Item = &(usize, Worker)> {
        self.process.iter().flat_map(|process| &process.workers)
    }

    /// Whether it has a process, and that one's unruly caller, if any, has had its retries succeed.
    pub fn is_settled(&self) -> bool {
        self.process.as_ref().is_some_and(|it| it.caller.as_ref().is_none_or(|it| it.is_settled))
    }

    /// Whether that process has been through a join of its unruly caller's first communicator.
    pub fn has_joined(&self) -> bool {
        let process = self.process.as_ref();
        process.is_some_and(|it| {
            it.caller.as_ref().is_some_and(|own| it.engine.has_joined(own.origin))
        })
    }

    /// Has that caller recover from now on, where it would have shrunk.
    pub fn stop_shrinking(&mut self) {
        self.process.iter_mut().flat_map(|it| &mut it.caller).for_each(Caller::stop_shrinking);
    }

    pub fn do_housekeeping_tasks(&mut self) {
        let workers = self.process.iter_mut().flat_map(|process| &mut process.workers);
        workers.for_each(|(_, worker)| worker.do_housekeeping_tasks());
    }

    /// When it next runs, in a round that ends at `end`, and on which thread.
    pub fn next_wake(&self, setup: &Setup, end: Time) -> (Time, usize) {
        let wake = |process: &Process, thread: usize| {
            let frames_at = self.sockets[thread].iter().map(|socket| socket.inbound.first_at());
            let frame_at = frames_at.fold(Time::NEVER, Time::min);
            match thread.checked_sub(1) {
                None => process.next_wake(setup, frame_at, end),
                Some(index) => process.threads[index].next_wake(frame_at),
            }
        };
        let running = (0..self.sockets.len()).filter(|&it| !self.paused.has(it));
        let wakes = running.filter_map(|it| Some((wake(self.process.as_ref()?, it), it)));
        wakes.min().unwrap_or((Time::NEVER, 0))
    }

    /// When it will have done what it last woke for.
    pub fn busy_until(&self) -> Time {
        self.process.as_ref().map_or(Time::ZERO, Process::busy_until)
    }

    /// Whether it waits for the round to end.
    pub fn is_held(&self) -> bool {
        self.process.as_ref().is_some_and(Process::is_held)
    }

    /// One wake-up of one `thread`.
    pub fn run(&mut self, setup: &Setup, now: Time, thread: usize, output: &mut Output) {
        let (Some(process), sockets) = (&mut self.process, &mut self.sockets[thread]) else {
            return;
        };
        let Some(index) = thread.checked_sub(1) else {
            process.extra_compute = self.extra_compute;
            return process.run(setup, now, sockets, output);
        };
        for (at, report) in
            process.threads[index].run(setup, now, sockets, (&mut output.locals, &mut output.bulk))
        {
            process.inputs.push_back((at, Input::Report(report.into())));
        }
    }
}
