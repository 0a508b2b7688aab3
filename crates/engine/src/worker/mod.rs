//! A worker: the data path again, for one more thread, with none of the decisions.
//!
//! The engine plans every call and deals its rounds out, as NCCL deals a buffer to channels. It keeps
//! the first share itself, so a call of one round never leaves the engine's thread. A worker has a
//! carrier of its own on every rail, and exchanges its share's pieces with the same worker of other
//! ranks. So one thread receives, verifies, sums, tags and sends a piece while it is in cache, and
//! sends it again by another rail without asking anyone. See `journal/workers.md`.

mod demand;
mod errands;
mod orders;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Packet, PrivateBoard};
use graywire_nic::FrameCarrier;
use graywire_transport::{Heap, Outbound};
use graywire_wire::{Key, Rank, Time};

pub(crate) use self::demand::{Demand, DemandMeter, Load};
use self::errands::Errands;
pub(crate) use self::errands::{LEAST_SHARED_BYTES, worker_for};
use self::orders::Totals;
pub(crate) use self::orders::{Command, Epoch, Fragments, News, Orders, Share};
pub use self::orders::{Order, Report};
use crate::compute::{Claim, Compute, Processor, Purpose};
use crate::effects::Effects;
use crate::group::{Dataflow, Run, SendContext, ShareProgress};
use crate::links::Links;
use crate::message::{Message, MessageKind};
use crate::{Config, GroupId};

/// One more thread's part of a rank, as a state machine that opens no socket and reads no clock.
///
/// A driver loops as it does for the [`Engine`](crate::Engine). A worker may run late or never: the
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
    premature: Vec<Message>,
    /// The calls whose results it may help to copy.
    committed: VecDeque<Claim>,
    errands: Errands,
    effects: Effects,
    reports: VecDeque<Report>,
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
        let compute = Box::new(Processor::new(heap, None).preparing(links.share_digests()));
        Self {
            index,
            links,
            config,
            groups: BTreeMap::new(),
            ended_before: BTreeMap::new(),
            premature: Vec::new(),
            committed: VecDeque::new(),
            errands: Errands::default(),
            effects: Effects { now, compute, ..Effects::default() },
            reports: VecDeque::new(),
            has_work: false,
            is_silenced: false,
        }
    }

    /// Has `compute` do its sums and copies, in place of the processor. No call may be under way.
    pub fn set_compute(&mut self, compute: Box<dyn Compute>) {
        self.effects.compute = compute;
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
        (self.effects.now, self.has_work) = (now, true);
        match command {
            Command::Run(work) => self.run(work.0, work.1),
            Command::Drop(group, epoch, number) => {
                let found = self.groups.get_mut(&group).filter(|it| it.0.number == epoch);
                if let Some(run) = found.and_then(|(_, dataflow)| dataflow.remove(number)) {
                    run.discard(&mut self.effects.garbage);
                }
            }
            Command::Write(claim) => self.committed.push_back(claim),
            Command::Copy(job) => self.errands.copies.push_back(*job),
            Command::Post(message) => self.effects.messages.push_back(*message),
            Command::End(group, epoch) => self.end_before(group, epoch),
            Command::Health(health) => self.links.multipath.follow(now, *health),
            Command::Exit(rank, successor) => {
                self.links.handle_exit(rank, successor, &mut self.effects)
            }
            Command::Start(endpoints, at) => {
                self.links.handle_start(&endpoints, at, &mut self.effects)
            }
            Command::Silence => self.is_silenced = true,
        }
    }

    /// Takes the pieces that have arrived, and does a bounded amount of copying and arithmetic.
    pub fn advance(&mut self, now: Time) {
        self.effects.now = now;
        self.links.multipath.service(now);
        while let Some(message) = self.links.receive(&mut self.effects) {
            self.handle_message(message);
        }
        let Self { links, groups, errands, effects, config, .. } = self;
        while let Some(finished) = effects.compute.poll(now) {
            if let Purpose::Send(_) = finished.id.purpose {
                errands.done.copied.push(finished);
            } else if let Some((epoch, dataflow)) = groups.get_mut(&finished.id.group) {
                dataflow.handle_finished(finished, &mut context(epoch, effects));
            }
        }
        let mut has_work = errands.copy(config.network.sizes().turn_bytes, effects);
        let mut news = Vec::from_iter(errands.poll().map(News::Fragments));
        for (&group, (epoch, dataflow)) in groups.iter_mut().filter(|it| !it.1.1.is_empty()) {
            // Calls are dealt to workers only on fast links.
            let mut budget = links.budget(config, group, true);
            dataflow.work(&mut budget, &mut context(epoch, effects));
            has_work |= budget.work_bytes == 0;
            while let Some(progress) = dataflow.poll_progress() {
                let (number, outcome) = match progress {
                    ShareProgress::SizeMismatch(number, with) => (number, Err(with)),
                    ShareProgress::Whole(number) => match dataflow.remove(number) {
                        Some(run) => (number, Ok(run.end(&mut effects.garbage))),
                        None => continue,
                    },
                };
                news.push(News::Share { group, epoch: epoch.number, number, outcome });
            }
        }
        for news in news {
            let (worker, totals) = (self.index, self.totals());
            self.reports.push_back(Report { worker, news, totals });
        }
        self.has_work = has_work | self.copy_out() | self.effects.garbage.collect();
        self.links.send(&mut self.effects);
        // The engine tells observers of the links.
        self.links.multipath.take_change();
        self.effects.events.clear();
    }

    /// The next thing to tell the engine.
    pub fn poll_report(&mut self) -> Option<Report> {
        self.reports.pop_front()
    }

    /// The next packet for the same worker of a rank of this server.
    pub fn poll_local(&mut self) -> Option<(Rank, Packet)> {
        self.links.multipath.poll_local()
    }

    /// As [`Engine::poll_outbound`](crate::Engine::poll_outbound).
    pub fn poll_outbound(&mut self, now: Time, index: usize, out: &mut [u8]) -> Option<Outbound> {
        (!self.is_silenced).then(|| self.carrier(index).poll_frame(now, out))?
    }

    /// As [`Engine::coalesce_interval`](crate::Engine::coalesce_interval).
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
            false if self.is_silenced => self.effects.compute.next_wake(),
            false => self.links.multipath.next_wake().min(self.effects.compute.next_wake()),
        }
    }

    fn run(&mut self, epoch: Epoch, Share { number, tasks, terms, bandwidths }: Share) {
        let (group, epoch_number) = (epoch.membership.id, epoch.number);
        if self.ended_before.get(&group).is_some_and(|&first| epoch_number < first) {
            return;
        }
        self.end_before(group, epoch_number);
        let new = || (epoch, Dataflow::new(&self.config.network));
        let (_, dataflow) = self.groups.entry(group).or_insert_with(new);
        dataflow.suit(bandwidths);
        dataflow.add(number, Box::new(Run::new(tasks, terms)));
        let is_due = |it: &mut Message| (it.group, it.epoch) == (group, epoch_number);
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
            dataflow.discard(&mut self.effects.garbage);
        }
        self.premature.retain(|it| it.group != group || it.epoch >= epoch);
        self.links.cancel(group, epoch, &mut self.effects);
    }

    fn handle_message(&mut self, message: Message) {
        if let MessageKind::Stream(_) = message.kind {
            return self.errands.done.arrived.push(message);
        }
        let found = self.groups.get_mut(&message.group).filter(|it| it.0.number == message.epoch);
        let Some((epoch, dataflow)) = found else {
            let first = self.ended_before.get(&message.group).copied().unwrap_or(0);
            return self.premature.extend((message.epoch >= first).then_some(message));
        };
        let Some(from) = epoch.membership.member_of(message.from) else { return };
        let successor = epoch.successors.binary_search_by_key(&from, |it| it.0).ok();
        let sender = successor.map(|at| epoch.successors[at].1).zip(message.incarnation);
        if !sender.is_some_and(|(successor, it)| it.precedes(successor)) {
            dataflow.handle(
                from,
                message.kind,
                message.body,
                &mut context(epoch, &mut self.effects),
            );
        }
    }

    /// Copies some of a committed result, and says whether there may be more.
    fn copy_out(&mut self) -> bool {
        while let Some(claim) = self.committed.front() {
            match claim.write(self.config.network.sizes().turn_bytes) {
                Some(pieces) => {
                    self.effects.compute.write(self.effects.now, pieces);
                    return true;
                }
                None => drop(self.committed.pop_front()),
            }
        }
        false
    }

    fn totals(&self) -> Totals {
        let multipath = &self.links.multipath;
        Totals {
            counters: crate::NicCounters::of_each(multipath.carriers().iter().map(|it| &**it)),
            nics: multipath.loads(self.effects.now),
            bytes_duplicated: multipath.counters().bytes_duplicated,
        }
    }
}

fn context<'a>(epoch: &'a Epoch, effects: &'a mut Effects) -> SendContext<'a> {
    SendContext { membership: &epoch.membership, epoch: epoch.number, effects }
}
