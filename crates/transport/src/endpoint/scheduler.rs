//! The lists of busy flows, and whose turn it is.

use std::collections::BTreeSet;

use graywire_wire::Time;

use super::Endpoint;
use crate::FlowId;
use crate::context::FlowContext;
use crate::outbox::{BULK, UNCOUPLED};
use crate::retries::{Kind, QUEUED_KINDS};
use crate::sender::Sender;

/// A sender, and what the [`Scheduler`] has on file for it.
pub(super) struct FlowEntry {
    pub sender: Sender,
    pub turn: Option<u64>,
    pub deadline: Option<Time>,
    pub retry_turns: [Option<Time>; 2],
    pub need: Option<Kind>,
    pub backlog_bytes: usize,
    pub awaited_bytes: usize,
}

/// The busy senders. Each may send, awaits an answer, or awaits a place for a [retry](crate::retries).
#[derive(Default)]
pub(super) struct Scheduler {
    pub ready: BTreeSet<(u64, FlowId)>,
    pub waiting: BTreeSet<(Time, FlowId)>,
    /// For each of the [`QUEUED_KINDS`].
    pub retrying: [BTreeSet<(Time, FlowId)>; 2],
    pub backlog_bytes: usize,
}

impl Scheduler {
    /// Brings the lists up to date after anything has happened to a sender.
    pub fn refile(&mut self, context: &mut FlowContext, id: FlowId, flow: &mut FlowEntry) {
        let (config, awaited_bytes) = (&context.config, flow.sender.awaited_bytes());
        context
            .coupled
            .recount(std::mem::replace(&mut flow.awaited_bytes, awaited_bytes), awaited_bytes);
        flow.sender.publish();
        let turn = flow.sender.turn(config);
        let deadline = if turn.is_none() { flow.sender.deadline(config) } else { None };
        relist(&mut self.ready, id, &mut flow.turn, turn);
        relist(&mut self.waiting, id, &mut flow.deadline, deadline);
        context.retries.count(&mut flow.need, flow.sender.need());
        context.retries.set_turns(QUEUED_KINDS.map(|kind| {
            let (list, filed) =
                (&mut self.retrying[kind as usize], &mut flow.retry_turns[kind as usize]);
            relist(
                list,
                id,
                filed,
                flow.sender.retry_turn().filter(|_| flow.sender.retry_kind() == kind),
            );
            list.first().map_or(Time::NEVER, |it| it.0)
        }));
        self.backlog_bytes -= flow.backlog_bytes;
        flow.backlog_bytes = flow.sender.backlog_bytes();
        self.backlog_bytes += flow.backlog_bytes;
    }
}

/// The least key that a ready flow of this class can have.
fn first_in(class: u64) -> (u64, FlowId) {
    (class, FlowId { peer: 0, urgent: false })
}

fn relist<K: Ord + Copy>(
    list: &mut BTreeSet<(K, FlowId)>,
    id: FlowId,
    filed: &mut Option<K>,
    key: Option<K>,
) {
    if *filed != key {
        if let Some(old) = std::mem::replace(filed, key) {
            list.remove(&(old, id));
        }
        list.extend(key.map(|key| (key, id)));
    }
}

impl Endpoint {
    /// Runs the timers, and returns the flow whose turn it is.
    pub(super) fn next_sender(&mut self, now: Time) -> Option<FlowId> {
        while let Some((deadline, id)) = self.next_deadline()
            && deadline <= now
        {
            self.with_sender(id, |sender, context| sender.expire(now, context))?;
        }
        for kind in QUEUED_KINDS {
            while self.context.retries.opens_at(kind) <= now {
                let &(_, id) = self.scheduler.retrying[kind as usize].first()?;
                self.with_sender(id, |sender, context| sender.begin_retry(now, context))?;
            }
        }
        let open = self.next_turns().into_iter().flatten().filter(|&(at, _)| at <= now);
        open.map(|(_, (order, id))| (order & !UNCOUPLED, id)).min().map(|(_, id)| id)
    }

    /// The first timer to run out. While the coupled window is shut, a flow that could send awaits an answer too.
    pub(super) fn next_deadline(&self) -> Option<(Time, FlowId)> {
        let first = self.scheduler.waiting.first().copied();
        if self.context.coupled.opens_at() != Time::NEVER {
            return first;
        }
        let shut_out = self.scheduler.ready.range(first_in(BULK)..first_in(BULK | UNCOUPLED));
        let deadlines = shut_out.filter_map(|&(_, id)| {
            let flow = self.senders.get(&id).filter(|flow| flow.awaited_bytes > 0)?;
            Some((flow.sender.deadline(&self.context.config)?, id))
        });
        deadlines.chain(first).min()
    }

    /// The first flow that has something to send, and when it may. If that is a coupled one, also the first that is not.
    pub(super) fn next_turns(&self) -> [Option<(Time, (u64, FlowId))>; 2] {
        let (ready, at_once) = (&self.scheduler.ready, |&key| (Time::ZERO, key));
        match ready.first() {
            Some(&key) if key.0 & (BULK | UNCOUPLED) == BULK => {
                let has_both = self.context.config.oversubscribed.is_some();
                let others = has_both.then(|| ready.range(first_in(BULK | UNCOUPLED)..));
                let other = others.and_then(|mut it| it.next());
                [Some((self.context.coupled.opens_at(), key)), other.map(at_once)]
            }
            first => [first.map(at_once), None],
        }
    }
}
