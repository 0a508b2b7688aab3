//! All of one NIC's flows, served by strict priority and then first come, first served.
//!
//! Acknowledgements go first, then urgent flows, then bulk ones. Among those that may send, the flow
//! with the oldest message is served, so messages finish in about the order queued and a flow whose
//! window is shut delays nobody. A message for a bottleneck counts as older than it is, so that the
//! bottleneck is not left idle while others are served. An idle flow is in no list, and costs only its memory.

mod input;
mod scheduler;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_wire::frame::{HEADER_BYTES, TRAILER_BYTES};
use graywire_wire::{FrameKind, Rank, Time};
use rustc_hash::FxHashMap;

use self::scheduler::{FlowEntry, Scheduler};
use crate::backoff::Backoff;
use crate::context::FlowContext;
use crate::coupled::CoupledWindow;
use crate::detour::AckCopy;
use crate::held::DelayedAcks;
use crate::outage::Reticence;
use crate::outbox::{BULK, QueuedMessage, UNCOUPLED};
use crate::receiver::Receiver;
use crate::retries::{Kind, QUEUED_KINDS, Retries, RetryWindow};
use crate::sender::Sender;
use crate::shares::CreditAllocator;
use crate::signer::Signer;
use crate::{
    Counters, Digests, FlowId, Heap, MAX_BODY_BYTES, Outbound, Queue, Tally, TransportConfig,
    TransportEvent, TransportMessage,
};

/// How many earlier messages one that is bound for a bottleneck may pass: about as many as a NIC ever holds.
const HEAD_START: u64 = 64;

/// All of one NIC's flows.
pub struct Endpoint {
    context: FlowContext,
    senders: FxHashMap<FlowId, Box<FlowEntry>>,
    receivers: FxHashMap<FlowId, Box<Receiver>>,
    scheduler: Scheduler,
    acks_due: VecDeque<FlowId>,
    held: DelayedAcks,
    queued: u64,
    /// The peers whose links are a bottleneck.
    bottlenecks: BTreeSet<Rank>,
    reticence: Reticence,
}

impl Endpoint {
    /// An endpoint that assembles bodies in `heap`.
    pub fn new(config: TransportConfig, heap: Arc<dyn Heap>) -> Self {
        Self {
            context: FlowContext {
                config,
                signer: Signer::new(config.key),
                digests: Digests::new(&config),
                heap,
                shares: vec![CreditAllocator::new(&config)],
                lane: 0,
                events: VecDeque::new(),
                counters: Counters::default(),
                link_free_at: Time::ZERO,
                tally: Tally::default(),
                streams: 0,
                backoff: Backoff::new(&config),
                retries: Retries::new(config.rate.is_none().then(|| RetryWindow::new(1, 0))),
                mtus: BTreeMap::new(),
                arrived_at: Time::NEVER,
                waiting: Duration::ZERO,
                detours: Default::default(),
                outage: Default::default(),
                allows_trains: false,
                firewall: Default::default(),
                coupled: CoupledWindow::new(&config),
                queue_target: Default::default(),
            },
            senders: FxHashMap::default(),
            receivers: FxHashMap::default(),
            scheduler: Scheduler::default(),
            acks_due: VecDeque::new(),
            held: DelayedAcks::default(),
            queued: 0,
            bottlenecks: BTreeSet::new(),
            reticence: Reticence::default(),
        }
    }

    /// Makes this endpoint, which has sent nothing yet, share its NIC's window with `other`. Together they
    /// then take no more of a link than one would, and each may be on a thread of its own.
    pub fn share_window_with(&mut self, other: &Self) {
        self.context.coupled = other.context.coupled.sibling();
    }

    /// Makes this endpoint, which has sent nothing yet, take the places for its retries from `window`.
    pub fn retry_within(&mut self, window: &RetryWindow) {
        self.context.retries =
            Retries::new(self.context.config.rate.is_none().then(|| window.clone()));
    }

    /// Says whether a second copy of a message may be sent now, by any endpoint that shares this one's
    /// [`RetryWindow`], and takes a place for it if so. It `is_trial` if it only measures its path.
    pub fn admit_copy(&mut self, now: Time, is_trial: bool) -> bool {
        let is_admitted = self.context.retries.take_for_copy(now, is_trial);
        self.context.counters.own_packets += u64::from(is_admitted);
        is_admitted
    }

    /// Learns that such a copy has arrived before its original.
    pub fn handle_useful_copy(&mut self) {
        self.context.retries.give_back(Kind::Copy);
    }

    /// What digests its trains' cargo. That may be replaced by another's that has the same key.
    pub fn digests(&mut self) -> &mut Digests {
        &mut self.context.digests
    }

    /// Lets large messages go as trains, which only a driver that sends straight to the peer can carry. It
    /// vouches that AES is quick here, so single frames are then digested by AEGIS too.
    pub fn allow_trains(&mut self) {
        self.context.allows_trains = true;
    }

    /// Ties the tags of every stream to `receiver`, which may be this endpoint, to one process. Both ends must be given
    /// the same `salt`. What was sent to any other process then proves nothing, even if it had the same incarnation.
    ///
    /// An endpoint's own salt never changes. Another that it is given for itself is its predecessor's.
    pub fn set_salt(&mut self, receiver: Rank, salt: u64) {
        let salts = &mut self.context.signer.salts;
        let former = match receiver == self.context.config.rank && salts.contains_key(&receiver) {
            true => salt,
            false => salts.insert(receiver, salt).unwrap_or(0),
        };
        self.context.signer.add_former_salt(receiver, former);
        self.context.digests.salt(&self.context.config.key, salt);
    }

    /// Learns how many ranks the job has. The more may be probing a silent peer, the slower each does.
    pub fn set_job_size(&mut self, ranks: u32) {
        self.context.backoff.ranks = ranks;
    }

    /// Queues `message`, to be retried until it is delivered or withdrawn. An `urgent` one goes ahead
    /// of all that are not, and its body is always authenticated.
    pub fn send(
        &mut self,
        now: Time,
        to: Rank,
        token: u64,
        message: TransportMessage,
        urgent: bool,
    ) {
        self.queue(now, FlowId { peer: to, urgent }, token, message, FrameKind::Data, 0);
    }

    /// The same for an urgent message that only tests the path, and whose frames say so.
    pub fn send_check(&mut self, now: Time, to: Rank, token: u64, message: TransportMessage) {
        self.send_among(now, to, token, message, true, 0);
    }

    /// Queues an urgent message or a check, as one of a `crowd` that one NIC sends or receives together. It is
    /// repeated more slowly, unless others are queued with it.
    pub fn send_among(
        &mut self,
        now: Time,
        to: Rank,
        token: u64,
        message: TransportMessage,
        is_check: bool,
        crowd: u32,
    ) {
        // A check that is padded may never pass, and must not hold up the urgent messages that would.
        let urgent = !is_check || message.body.len() <= message.head.len();
        let kind = if is_check { FrameKind::PathCheck } else { FrameKind::Data };
        self.queue(now, FlowId { peer: to, urgent }, token, message, kind, crowd);
    }

    fn queue(
        &mut self,
        now: Time,
        id: FlowId,
        token: u64,
        message: TransportMessage,
        kind: FrameKind,
        crowd: u32,
    ) {
        debug_assert!(message.body.len() <= MAX_BODY_BYTES);
        let flow = self.senders.entry(id).or_insert_with(|| {
            let sender = Sender::new(&mut self.context, id);
            Box::new(FlowEntry {
                sender,
                turn: None,
                deadline: None,
                retry_turns: [None; 2],
                need: None,
                backlog_bytes: 0,
                awaited_bytes: 0,
            })
        });
        self.queued += 1;
        let is_coupled = flow.sender.is_coupled;
        let crosses_uplinks = is_coupled && self.context.config.oversubscribed.is_some();
        let wait =
            if crosses_uplinks || self.bottlenecks.contains(&id.peer) { 0 } else { HEAD_START };
        let class = if is_coupled { BULK } else { BULK | UNCOUPLED };
        let order = if id.urgent { self.queued } else { (self.queued + wait) | class };
        let message = QueuedMessage { token, order, kind, crowd, queued_at: now, message };
        flow.sender.push(now, &self.context, message);
        self.scheduler.refile(&mut self.context, id, flow);
    }

    /// Gives up the undelivered messages whose peer and token `pick` selects, and returns their
    /// tokens. No frame of theirs is sent afterwards, though they may yet arrive.
    ///
    /// Withdrawing a message that has been begun makes its flow's other messages start again.
    pub fn withdraw(&mut self, mut pick: impl FnMut(Rank, u64) -> bool) -> Vec<u64> {
        let ready = self.scheduler.ready.iter().map(|&(_, id)| id);
        let others = self.scheduler.waiting.iter().chain(self.scheduler.retrying.iter().flatten());
        let busy: Vec<_> = ready.chain(others.map(|&(_, id)| id)).collect();
        let mut tokens = Vec::new();
        for id in busy {
            self.with_sender(id, |sender, context| {
                sender.withdraw(context, |token| {
                    let picked = pick(id.peer, token);
                    tokens.extend(picked.then_some(token));
                    picked
                });
            });
        }
        tokens
    }

    /// Writes the next frame into `out` and returns its destination and length; also runs the timers.
    /// Without `data`, the link is full and only acknowledgements are made.
    ///
    /// `out` must hold `frame_bytes + MAX_OVERHEAD_BYTES`.
    pub fn poll_frame(&mut self, now: Time, data: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        self.poll_outbound(now, data, out).map(|frame| frame.fill(out))
    }

    /// As [`poll_frame`](Self::poll_frame), but a large payload is not copied.
    pub fn poll_outbound(&mut self, now: Time, data: bool, out: &mut [u8]) -> Option<Outbound> {
        if let Some(id) = self.acks_due.take_next() {
            return self.write_ack(id, None, out);
        }
        if let Some(frame) = self.context.detours.poll(self.context.config.rank, out) {
            return Some(frame);
        }
        let next = if data && now >= self.context.outage.resumes_at {
            self.next_sender(now)
        } else {
            None
        };
        let sender = next.and_then(|id| self.senders.get(&id)).map(|it| &it.sender);
        let train_path = sender.filter(|it| it.has_train(now, &self.context)).map(Sender::path);
        // One that shares a datagram goes in front, since only a datagram's end can be sent by reference.
        if let Some(id) = self.held.due(now, next.map(|id| id.peer)) {
            // Each path has a source port, so only one on the train's own path can ride with it.
            return self.write_ack(id, train_path, out);
        }
        let frame = self.with_sender(next?, |sender, context| match train_path {
            Some(_) => sender.poll_train(now, context, out),
            None => sender.poll(now, context, out),
        })?;
        self.held.handle_segment(now);
        frame
    }

    fn write_ack(&mut self, id: FlowId, path: Option<u8>, out: &mut [u8]) -> Option<Outbound> {
        self.held.release(id);
        let (receiver, context) = (self.receivers.get_mut(&id)?, &mut self.context);
        let (to, length) = receiver.write_ack(context, path, out);
        if receiver.wants_detour {
            let (from, ack) = (context.config.rank, &out[HEADER_BYTES..length - TRAILER_BYTES]);
            let copy = AckCopy { from, to, ack }.encode(&context.signer);
            context.events.push_back(TransportEvent::AckCopy(to, copy));
        }
        Some((to, length).into())
    }

    fn with_sender<T>(
        &mut self,
        id: FlowId,
        act: impl FnOnce(&mut Sender, &mut FlowContext) -> T,
    ) -> Option<T> {
        let flow = self.senders.get_mut(&id)?;
        let result = act(&mut flow.sender, &mut self.context);
        self.scheduler.refile(&mut self.context, id, flow);
        Some(result)
    }

    /// Learns whether `peer`'s link has more to carry than others have, and so must not be kept waiting.
    pub fn set_bottleneck(&mut self, peer: Rank, is_bottleneck: bool) {
        match is_bottleneck {
            true => self.bottlenecks.insert(peer),
            false => self.bottlenecks.remove(&peer),
        };
    }

    /// Learns that the NIC has heard from the network, in a frame of any kind. One that is told so takes a long silence
    /// for an outage of its own.
    pub fn handle_heard(&mut self, now: Time) {
        self.context.outage.handle_heard(now);
    }

    /// Says whether this NIC's link is faulty, while a peer that returns from an outage would not wait for that news.
    pub fn set_reticent(&mut self, is_reticent: bool) {
        self.reticence.is_wanted = is_reticent;
    }

    /// Takes silence for no outage, until [`handle_heard`](Self::handle_heard) is next called.
    pub fn forget_outage(&mut self) {
        self.context.outage = Default::default();
    }

    /// Learns that the link's monitor has sent a frame, so that an idle NIC can tell an outage too.
    pub fn handle_probe(&mut self, now: Time) {
        self.context.outage.handle_probe(now);
    }

    /// Learns when the frames written so far will have left, in a NIC that runs ahead of its wire.
    pub fn set_link_free_at(&mut self, time: Time) {
        self.context.link_free_at = time;
    }

    /// Learns when the kernel received the frames that follow. Their wait in a socket is then not taken for congestion.
    pub fn set_arrived_at(&mut self, time: Time) {
        self.context.arrived_at = time;
    }

    /// Learns which of the NIC's receive buffers held the frames that follow. Each buffer holds the configured
    /// `queue_bytes`, and is shared out among only those senders whose frames wait in it.
    pub fn set_lane(&mut self, lane: usize) {
        let FlowContext { shares, config, .. } = &mut self.context;
        shares.extend((shares.len()..=lane).map(|_| CreditAllocator::new(config)));
        self.context.lane = lane;
    }

    /// The most payload that a frame to `peer` carries, if the path's MTU makes that less than a full frame's.
    pub fn path_frame_bytes(&self, peer: Rank) -> Option<usize> {
        Some(self.context.frame_bytes_to(peer)).filter(|&it| it < self.context.config.frame_bytes)
    }

    /// Whether every flow meets a queue in the network.
    pub fn has_standing_queue(&self) -> bool {
        self.context.has_standing_queue()
    }

    /// How long input can wait while a queue keeps the link busy. Flows that take turns often leave some port's
    /// queue empty, so messages that wait long in any queue, this NIC's included, count as a full one.
    pub fn batch_interval(&self) -> Duration {
        let FlowContext { config, coupled, queue_target, waiting, .. } = &self.context;
        let standing =
            self.has_standing_queue().then(|| coupled.queueing().min(config.queue_time()));
        let longest = 2 * config.queue_time();
        let full =
            (*waiting >= longest).then(|| queue_target.get(config).min(*waiting / 2).min(longest));
        standing.max(full).unwrap_or_default() / 2
    }

    /// The next thing to act on.
    pub fn poll_event(&mut self) -> Option<TransportEvent> {
        self.context.events.take_next()
    }

    /// Whether sending has left an event, which nothing that arrives will prompt anyone to take.
    pub fn has_ack_copy(&self) -> bool {
        matches!(self.context.events.back(), Some(TransportEvent::AckCopy(..)))
    }

    /// What has become of its frames, since a detector last took that.
    #[inline]
    pub fn tally(&mut self) -> &mut Tally {
        &mut self.context.tally
    }

    /// When `poll_frame` next has something to do with this `data`; in the past if it has now.
    pub fn next_wake(&self, data: bool) -> Time {
        if !self.acks_due.is_empty() || self.context.detours.has_output() {
            return Time::ZERO;
        }
        if self.is_drained() {
            return self.held.next_wake();
        }
        let deadline = self.next_deadline().map_or(Time::NEVER, |(deadline, _)| deadline);
        let places = QUEUED_KINDS.map(|it| self.context.retries.opens_at(it));
        let deadline = places.into_iter().fold(deadline, Time::min);
        let turns = self.next_turns().into_iter().flatten().map(|(at, _)| at);
        let sends_at = if data { turns.fold(deadline, Time::min) } else { Time::NEVER };
        sends_at.max(self.context.outage.resumes_at).min(self.held.next_wake())
    }

    /// Bytes queued and not yet sent once.
    pub fn backlog_bytes(&self) -> usize {
        self.scheduler.backlog_bytes
    }

    /// If `peer` has let a timeout pass on either flow, since when it has owed an answer.
    pub fn silent_since(&self, peer: Rank) -> Option<Time> {
        let flows = [true, false].map(|urgent| self.senders.get(&FlowId { peer, urgent }));
        flows.into_iter().filter_map(|flow| flow?.sender.silent_since()).min()
    }

    /// How long answers have lately taken on any flow, or zero if this NIC is emulated.
    pub fn round_trip(&self, now: Time) -> Duration {
        self.context.backoff.round_trip(now)
    }

    /// The longest that a retry would now keep its place in the [`RetryWindow`], or zero if this NIC is emulated.
    pub fn retry_time(&self, now: Time) -> Duration {
        self.context.retries.retry_time(now)
    }

    /// The part of the latest frames of payload to `peer` that were repeats.
    pub fn repeats(&self, peer: Rank) -> f32 {
        self.senders.get(&FlowId { peer, urgent: false }).map_or(0.0, |flow| flow.sender.repeats)
    }

    /// Whether every message has been delivered or withdrawn.
    pub fn is_drained(&self) -> bool {
        let Scheduler { ready, waiting, retrying, .. } = &self.scheduler;
        ready.is_empty() && waiting.is_empty() && retrying.iter().all(BTreeSet::is_empty)
    }

    /// Running totals.
    pub fn counters(&self) -> Counters {
        self.context.counters
    }
}
