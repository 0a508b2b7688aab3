//! A worker: the data path again, for one more thread, with none of the decisions.
//!
//! The engine plans every call and deals its rounds out, as NCCL deals a buffer to channels. It keeps
//! the first share itself, so a call of one round never leaves the engine's thread. A worker has a
//! carrier of its own on every rail, and exchanges its share's pieces with the same worker of other
//! ranks. So one thread receives, verifies, sums, tags and sends a piece while it is in cache, and
//! sends it again by another rail without asking anyone. See `journal/workers.md`.

mod errands;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Packet, PrivateBoard};
use graywire_nic::FrameCarrier;
use graywire_transport::{Heap, Outbound};
use graywire_wire::{Key, Rank, Time};

use self::errands::Errands;
pub use self::errands::{LEAST_SHARED_BYTES, worker_for};
use crate::compute::{Claim, Compute, Purpose};
use crate::config::Config;
use crate::counters::Totals;
use crate::dataflow::{Dataflow, Run, ShareProgress};
use crate::links::Links;
use crate::message::{DataKind, Message};
use crate::names::GroupId;
use crate::orders::{Command, Epoch, News, Order, Report, Share};
use crate::output::{Context, Output};

/// One more thread's part of a rank, as a state machine that opens no socket and reads no clock.
///
/// A driver loops as it does for the engine. A worker may run late or never: the
/// engine keeps the deadlines, and a call that ends takes its buffers back from every worker.
pub struct Worker {
    index: usize,
    config: Config,
    links: Links,
    /// Each communicator's latest epoch in which this worker has had a share.
    groups: BTreeMap<GroupId, (Epoch, Dataflow)>,
    /// Each communicator's first epoch that has not ended.
    ended_before: BTreeMap<GroupId, u32>,
    /// Messages of epochs in which this worker has yet to have a share.
    premature: Vec<Message<DataKind>>,
    /// The calls whose results it may help to copy.
    committed: VecDeque<Claim>,
    errands: Errands,
    output: Output,
    /// The latest time that the driver gave.
    now: Time,
    reports: VecDeque<Report>,
    work_time: Duration,
    has_work: bool,
    is_silenced: bool,
}

impl Worker {
    pub(crate) fn new(index: usize, config: &Config, heap: Arc<dyn Heap>, now: Time) -> Self {
        // With a key of its own, no frame of one worker can pass for another's.
        let half = |half: u8| config.key.tag("worker", &[&[half], &(index as u64).to_le_bytes()]);
        let key = Key((u128::from(half(0)) << 64 | u128::from(half(1))).to_le_bytes());
        let config = Config { key, ..config.clone() };
        let board = Arc::new(PrivateBoard::new(config.rank));
        let mut links = Links::following(&config, Arc::clone(&heap), board, now);
        let output = links.output(heap, None);
        Self {
            index,
            links,
            config,
            groups: BTreeMap::new(),
            ended_before: BTreeMap::new(),
            premature: Vec::new(),
            committed: VecDeque::new(),
            errands: Errands::default(),
            output,
            now,
            reports: VecDeque::new(),
            work_time: Duration::ZERO,
            has_work: false,
            is_silenced: false,
        }
    }

    /// Has `compute` do its sums and copies, in place of the processor. No call may be under way.
    pub fn set_compute(&mut self, compute: Box<dyn Compute>) {
        self.output.compute = compute;
    }

    /// What sends and takes its frames on the rank's interface of this index.
    pub fn carrier(&mut self, index: usize) -> &mut FrameCarrier {
        self.links.multipath.carriers_mut()[index].frames_mut()
    }

    /// Takes a packet from the same worker of a rank of this server. They must come in the order sent.
    pub fn handle_local(&mut self, now: Time, from: Rank, packet: Packet) {
        self.links.multipath.handle_local(now, from, packet);
    }

    /// Takes one of the engine's orders.
    pub fn handle_order(&mut self, now: Time, Order(command): Order) {
        (self.now, self.has_work) = (now, true);
        match command {
            Command::Run(work) => self.run(work.0, work.1),
            Command::Drop(group, epoch, number) => {
                let found = self.groups.get_mut(&group).filter(|it| it.0.number == epoch);
                if let Some(run) = found.and_then(|(_, dataflow)| dataflow.remove(number)) {
                    run.discard(&mut self.output.garbage);
                }
            }
            Command::Write(claim) => self.committed.push_back(claim),
            Command::Copy(job) => self.errands.copies.push_back(*job),
            Command::Post(message) => self.output.messages.push_back(*message),
            Command::End(group, epoch) => self.end_before(group, epoch),
            Command::Health(health) => self.links.multipath.follow(now, *health),
            Command::Exit(rank, successor) => {
                self.links.send(now, &mut self.output);
                self.links.handle_exit(now, rank, successor)
            }
            Command::Start(endpoints, at) => self.links.handle_start(&endpoints, at),
            Command::Ping => {
                self.report(News::Pong { worker: self.index, work_time: self.work_time })
            }
            Command::Silence => self.is_silenced = true,
        }
    }

    /// Takes the pieces that have arrived, and does a bounded amount of copying and arithmetic.
    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.links.multipath.service(now);
        while let Some(message) = self.links.receive(now) {
            match DataKind::unpack(message.kind) {
                Some(kind) => self.handle_message(message.with_kind(kind)),
                None => self.errands.done.arrived.push(message),
            }
        }
        let Self { links, groups, errands, output, config, .. } = self;
        while let Some(finished) = output.compute.poll(now) {
            if let Purpose::Send(_) = finished.id.purpose {
                errands.done.copied.push(finished);
            } else if let Some((epoch, dataflow)) = groups.get_mut(&finished.id.group) {
                dataflow.handle_finished(finished, &mut context(now, epoch, output));
            }
        }
        let mut has_work =
            errands.copy(now, config.network.sizes().turn_bytes, &mut *output.compute);
        let mut news = Vec::from_iter(errands.poll().map(News::Fragments));
        for (&group, (epoch, dataflow)) in groups.iter_mut().filter(|it| !it.1.1.is_empty()) {
            // Calls are dealt to workers only on fast links.
            let mut budget = links.budget(config, group, true);
            dataflow.work(&mut budget, &mut context(now, epoch, output));
            has_work |= budget.work_bytes == 0;
            while let Some(progress) = dataflow.poll_progress() {
                let (number, outcome) = match progress {
                    ShareProgress::SizeMismatch(number, with) => (number, Err(with)),
                    ShareProgress::Whole(number) => match dataflow.remove(number) {
                        Some(run) => (number, Ok(run.end(&mut output.garbage))),
                        None => continue,
                    },
                };
                news.push(News::Share { group, epoch: epoch.number, number, outcome });
            }
        }
        news.into_iter().for_each(|it| self.report(it));
        self.has_work = has_work | self.copy_out() | self.output.garbage.collect();
        self.links.send(now, &mut self.output);
        // The engine tells observers of the links.
        self.links.multipath.take_change();
        while self.links.multipath.poll_event().is_some() {}
    }

    /// Learns how long a turn `took` that had input or work, so that an error can say if this thread was the limit.
    pub fn handle_work(&mut self, took: Duration) {
        self.work_time += took;
    }

    /// The next thing to tell the engine.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }

    /// The next packet for the same worker of a rank of this server.
    pub fn poll_local(&mut self) -> Option<(Rank, Packet)> {
        self.links.multipath.poll_local()
    }

    /// The next frame of the interface of this index, with its head written to `out`.
    pub fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound> {
        (!self.is_silenced).then(|| self.carrier(index).poll_frame(now, out))?
    }

    /// See [`Links::coalesce_interval`].
    pub fn coalesce_interval(&self) -> Duration {
        let awaited_pieces = self.groups.values().map(|it| it.1.awaited_pieces());
        self.links.coalesce_interval(&self.config, awaited_pieces)
    }

    /// Whether it has a share of a call, or a result to copy.
    pub fn is_busy(&self) -> bool {
        !self.committed.is_empty()
            || !self.errands.copies.is_empty()
            || !self.links.multipath.is_drained()
            || self.groups.values().any(|it| !it.1.is_empty())
    }

    /// When to run the loop again if no input comes; in the past if there is work now.
    pub fn next_wake(&self) -> Time {
        match self.has_work || self.links.multipath.has_output() {
            true => Time::ZERO,
            false if self.is_silenced => self.output.compute.next_wake(),
            false => self.links.multipath.next_wake().min(self.output.compute.next_wake()),
        }
    }

    fn run(&mut self, epoch: Epoch, Share { number, tasks, terms, bandwidths }: Share) {
        let (group, epoch_number) = (epoch.group, epoch.number);
        if self.ended_before.get(&group).is_some_and(|&first| epoch_number < first) {
            return;
        }
        self.end_before(group, epoch_number);
        let new = || (epoch, Dataflow::new(&self.config.network));
        let (_, dataflow) = self.groups.entry(group).or_insert_with(new);
        dataflow.suit(bandwidths);
        dataflow.add(number, Box::new(Run::new(tasks, terms)));
        let is_due = |it: &mut Message<_>| (it.group, it.epoch) == (group, epoch_number);
        for message in Vec::from_iter(self.premature.extract_if(.., is_due)) {
            self.handle_message(message);
        }
    }

    fn end_before(&mut self, group: GroupId, epoch: u32) {
        let first = self.ended_before.entry(group).or_default();
        if *first >= epoch {
            return;
        }
        *first = epoch;
        for (_, (_, dataflow)) in self.groups.extract_if(group..=group, |_, it| it.0.number < epoch)
        {
            dataflow.discard(&mut self.output.garbage);
        }
        self.premature.retain(|it| it.group != group || it.epoch >= epoch);
        self.links.send(self.now, &mut self.output);
        self.links.cancel(group, epoch, |words| DataKind::unpack(words).is_none());
    }

    fn handle_message(&mut self, message: Message<DataKind>) {
        let found = self.groups.get_mut(&message.group).filter(|it| it.0.number == message.epoch);
        let Some((epoch, dataflow)) = found else {
            let first = self.ended_before.get(&message.group).copied().unwrap_or(0);
            return self.premature.extend((message.epoch >= first).then_some(message));
        };
        let Some(from) = epoch.members.member_of(message.from) else { return };
        let successor = epoch.successors.binary_search_by_key(&from, |it| it.0).ok();
        if !successor.is_some_and(|at| message.incarnation.precedes(epoch.successors[at].1)) {
            dataflow.handle(
                from,
                message.kind,
                message.body,
                &mut context(self.now, epoch, &mut self.output),
            );
        }
    }

    /// Copies some of a committed result, and says whether there may be more.
    fn copy_out(&mut self) -> bool {
        while let Some(claim) = self.committed.front() {
            match claim.write(self.config.network.sizes().turn_bytes) {
                Some(pieces) => {
                    self.output.compute.write(self.now, pieces);
                    return true;
                }
                None => drop(self.committed.pop_front()),
            }
        }
        false
    }

    fn report(&mut self, news: News) {
        self.reports.push_back(Report { worker: self.index, news, totals: self.totals() });
    }

    fn totals(&self) -> Totals {
        let multipath = &self.links.multipath;
        Totals {
            counters: self.links.counters(),
            nics: multipath.loads(self.now),
            bytes_duplicated: multipath.counters().bytes_duplicated,
        }
    }
}

fn context<'a>(now: Time, epoch: &'a Epoch, output: &'a mut Output) -> Context<'a> {
    Context { now, group: epoch.group, epoch: epoch.number, members: &epoch.members, output }
}
