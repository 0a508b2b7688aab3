//! Sends that have not ended.
//!
//! A send does not wait for its receive, unless a whole window of messages is waiting already: it is MPI's eager
//! protocol. It is copied a little in each turn, and none of it leaves until all has been.
//!
//! A full window must deadlock nobody, and so there are two ways past it. As in MPI's rendezvous protocol, a send that
//! waits sends a *request*, which its receiver *clears* once a receive waits for that very message. And it sends a
//! *probe*, which each rank passes to those whose windows it waits for, in any communicator (Chandy, Misra and Haas, 1983).
//! If the probe comes back, the ranks of a cycle are all sending first, and the one that it came back to goes on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use graywire_datapath::{Command, Resources, worker_for};
use graywire_plan::Member;
use graywire_wire::Time;

use super::stream::{ENVELOPE_BYTES, PeerStream};
use super::streams::Streams;
use super::transfer::{Departure, Transfer, extract};
use crate::compute::{Finished, Job, JobId, Purpose};
use crate::effects::Effects;
use crate::group::context::SendContext;
use crate::message::Content;
use crate::probes::Probe;
use crate::{Done, Error, Ticket};

pub(super) type Sender = Transfer<Member>;
type Departures = BTreeMap<Member, Departure>;
/// A receiver and a tag.
type StreamId = (Member, u32);

/// A send that is being copied, or waits for room.
struct Copying {
    sender: Sender,
    /// Whether it ends only once its message is whole at the receiver.
    confirms: bool,
    /// One for each piece whose copying has begun. It is empty until that has finished.
    bodies: VecDeque<Bytes>,
    unfinished: usize,
}

impl Copying {
    /// The bytes of the next piece to begin.
    fn next_piece(&self, piece_bytes: usize) -> Option<Range<usize>> {
        let (start, end) = (self.bodies.len() * piece_bytes, self.sender.buffers.lengths()[0]);
        (start < end).then(|| start..end.min(start + piece_bytes))
    }

    /// Whether all that is left is to wait for jobs.
    fn is_waiting(&self, piece_bytes: usize) -> bool {
        self.unfinished > 0 && self.next_piece(piece_bytes).is_none()
    }

    /// A piece that could not be made leaves the send to time out.
    fn take(&mut self, Finished { id, outcome, .. }: Finished) {
        if let (Some(body), Ok(product)) = (self.bodies.get_mut(id.index), outcome) {
            (*body, self.unfinished) = (product.bytes, self.unfinished - 1);
        }
    }
}

/// How far a stream's oldest send has got past a full window.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rendezvous {
    /// The request has this number.
    Requested(u32),
    Cleared,
}

pub(super) struct Outbox {
    piece_bytes: usize,
    copying: VecDeque<Copying>,
    /// The sends that wait to be confirmed, each with its message's number.
    confirming: VecDeque<(Sender, u64)>,
    broken: BTreeSet<StreamId>,
    rendezvous: BTreeMap<StreamId, Rendezvous>,
}

impl Outbox {
    pub fn new(resources: &Resources) -> Self {
        let piece_bytes = resources.options.piece_bytes;
        let (copying, confirming, broken, rendezvous) = Default::default();
        Self { piece_bytes, copying, confirming, broken, rendezvous }
    }

    pub fn is_broken(&self, stream: StreamId) -> bool {
        self.broken.contains(&stream)
    }

    pub fn send(&mut self, sender: Sender, confirms: bool, effects: &mut Effects) {
        let (peer, tag) = sender.stream();
        match self.is_broken((peer, tag)) {
            true => sender.fail(Error::StreamBroken { tag }, effects),
            false => self.copying.push_back(Copying {
                sender,
                confirms,
                bodies: VecDeque::new(),
                unfinished: 0,
            }),
        }
    }

    /// Copies about `bytes`, and ends the sends that are overdue.
    pub fn work(
        &mut self,
        bytes: usize,
        streams: &mut Streams,
        departures: &Departures,
        context: &mut SendContext<'_>,
    ) {
        if self.is_empty() {
            return;
        }
        self.copy(bytes, streams, departures, context);
        let overdue = self.senders().filter(|it| it.expires_at() <= context.effects.now);
        self.break_streams(
            overdue.map(Sender::stream).collect(),
            streams,
            departures,
            context.effects,
        );
        self.request(streams, departures, context);
    }

    /// Takes a piece whose copying did not finish at once, unless its send has ended.
    pub fn handle_finished(&mut self, finished: Finished) {
        let is_its = |it: &&mut Copying| finished.id.purpose == Purpose::Send(it.sender.ticket);
        if let Some(send) = self.copying.iter_mut().find(is_its) {
            send.take(finished);
        }
    }

    /// Ends the sends whose messages have been confirmed.
    pub fn confirm(&mut self, streams: &Streams, effects: &mut Effects) {
        let is_confirmed = |(sender, number): &(Sender, u64)| {
            streams.get(sender.peer).is_some_and(|it| it.is_confirmed(*number))
        };
        for (sender, _) in extract(&mut self.confirming, is_confirmed) {
            sender.succeed(effects);
        }
    }

    pub fn handle_clear(&mut self, from: Member, tag: u32, request: u32) {
        if self.rendezvous.get(&(from, tag)) == Some(&Rendezvous::Requested(request)) {
            self.rendezvous.insert((from, tag), Rendezvous::Cleared);
        }
    }

    /// Passes a probe on, or goes on if it is this rank's own.
    pub fn handle_probe(&self, probe: Probe, streams: &mut Streams, context: &mut SendContext<'_>) {
        let is_own = probe.origin == context.membership.rank_of(context.membership.me);
        for peer in self.awaited(streams) {
            match is_own {
                true => streams.with(peer).overdraw(),
                false => streams.say(peer, probe.into(), context),
            }
        }
    }

    /// Fails the sends to the members for which there is an `error`, and says whether there were any.
    ///
    /// One whose message is on its way cannot be taken back. It goes on waiting to be confirmed, unless that cannot be.
    pub fn refuse(
        &mut self,
        error: impl Fn(Member) -> Option<Error>,
        departures: &Departures,
        effects: &mut Effects,
    ) -> bool {
        let loss = |peer| {
            error(peer).filter(|it| departures.contains_key(&peer) || *it == Error::Superseded)
        };
        let lost = extract(&mut self.confirming, |it| loss(it.0.peer).is_some());
        let mut any = !lost.is_empty();
        for (sender, _) in lost {
            if let Some(error) = loss(sender.peer) {
                sender.fail(error, effects);
            }
        }
        let refused = extract(&mut self.copying, |it| error(it.sender.peer).is_some());
        any |= !refused.is_empty();
        for Copying { sender, bodies, .. } in refused {
            effects.output.garbage.add(bodies);
            self.rendezvous.remove(&sender.stream());
            if let Some(error) = error(sender.peer) {
                sender.fail(error, effects);
            }
        }
        any
    }

    /// Fails the sends that wait to be confirmed. Their messages may still be received, so their streams break.
    pub fn give_up(&mut self, error: &Error, streams: &mut Streams, effects: &mut Effects) {
        for (sender, _) in std::mem::take(&mut self.confirming) {
            if self.broken.insert(sender.stream()) {
                streams.send(sender.peer, sender.tag, Content::Gap, VecDeque::new());
            }
            sender.fail(error.clone(), effects);
        }
    }

    /// The new process's streams are whole.
    pub fn handle_replacement(&mut self, member: Member) {
        self.broken.retain(|&(peer, _)| peer != member);
    }

    /// Fails the sends that wait to be confirmed. Their messages are discarded, so they leave no gap.
    pub fn resync(&mut self, error: &Error, effects: &mut Effects) {
        self.confirming.drain(..).for_each(|(sender, _)| sender.fail(error.clone(), effects));
        self.broken.clear();
    }

    pub fn limit(&mut self, ticket: Option<Ticket>, until: Time) {
        self.senders_mut().for_each(|it| it.limit(ticket, until));
    }

    pub fn senders_mut(&mut self) -> impl Iterator<Item = &mut Sender> {
        let confirming = self.confirming.iter_mut().map(|it| &mut it.0);
        self.copying.iter_mut().map(|it| &mut it.sender).chain(confirming)
    }

    /// Whether a send waits for its message to be whole at this member.
    pub fn is_confirming(&self, member: Member) -> bool {
        self.confirming.iter().any(|it| it.0.peer == member)
    }

    pub fn next_wake(&self, streams: &Streams, departures: &Departures) -> Time {
        match self.next_to_copy(streams, departures) {
            Some(index) if !self.copying[index].is_waiting(self.piece_bytes) => Time::ZERO,
            _ => self.senders().map(Sender::expires_at).min().unwrap_or(Time::NEVER),
        }
    }

    /// The members to which a send has not ended, each with its deadline.
    pub fn receivers(&self) -> impl Iterator<Item = (Member, Time)> {
        self.senders().map(|it| (it.peer, it.expires_at()))
    }

    pub fn is_empty(&self) -> bool {
        self.copying.is_empty() && self.confirming.is_empty()
    }

    pub fn is_unused(&self) -> bool {
        self.is_empty() && self.broken.is_empty()
    }

    pub fn senders(&self) -> impl Iterator<Item = &Sender> {
        self.copying.iter().map(|it| &it.sender).chain(self.confirming.iter().map(|it| &it.0))
    }

    /// The members whose windows hold up a send.
    fn awaited(&self, streams: &Streams) -> BTreeSet<Member> {
        let peers = self.rendezvous.keys().map(|&(peer, _)| peer);
        peers.filter(|&peer| !has_room(streams, peer)).collect()
    }

    /// The place of the oldest send that may go. One to a process that has ended waits for the epoch's end.
    fn next_to_copy(&self, streams: &Streams, departures: &Departures) -> Option<usize> {
        self.copying.iter().position(|Copying { sender, .. }| {
            let is_cleared = || self.rendezvous.get(&sender.stream()) == Some(&Rendezvous::Cleared);
            !departures.contains_key(&sender.peer)
                && (has_room(streams, sender.peer) || is_cleared())
        })
    }

    fn copy(
        &mut self,
        mut bytes: usize,
        streams: &mut Streams,
        departures: &Departures,
        context: &mut SendContext<'_>,
    ) {
        while bytes > 0
            && let Some(index) = self.next_to_copy(streams, departures)
            && !self.copying[index].is_waiting(self.piece_bytes)
        {
            let (send, Effects { output, orders, now, .. }) =
                (&mut self.copying[index], &mut *context.effects);
            let piece = send.next_piece(self.piece_bytes);
            bytes = bytes.saturating_sub(ENVELOPE_BYTES);
            let message_bytes = send.sender.buffers.lengths()[0];
            if let Some(piece) = piece {
                let (group, purpose) = (send.sender.group, Purpose::Send(send.sender.ticket));
                let id = JobId { group, purpose, index: send.bodies.len() };
                send.bodies.push_back(Bytes::new());
                send.unfinished += 1;
                let job = Job::copy(id, send.sender.buffers.claim(), piece);
                match worker_for(id.index, message_bytes, orders.workers()) {
                    Some(worker) => orders.push(worker, Command::Copy(Box::new(job))),
                    None => {
                        bytes = bytes.saturating_sub(job.elements);
                        output.compute.start(*now, job).into_iter().for_each(|it| send.take(it));
                    }
                }
            }
            let content = Content::Data(message_bytes as u64);
            if send.unfinished == 0
                && send.next_piece(self.piece_bytes).is_none()
                && let Some(Copying { sender, confirms, bodies, .. }) = self.copying.remove(index)
            {
                self.rendezvous.remove(&sender.stream());
                let number = streams.send(sender.peer, sender.tag, content, bodies);
                if self.awaited(streams).contains(&sender.peer) {
                    // The other streams' probes are spent, if they made room for this message.
                    probe(sender.peer, streams, context);
                }
                match confirms {
                    true => self.confirming.push_back((sender, number)),
                    false => sender.hand_over(number, streams, context.effects),
                }
            }
        }
    }

    /// Fails these streams' sends, and all later ones. A gap tells each receiver where.
    pub fn break_streams(
        &mut self,
        broken: BTreeSet<StreamId>,
        streams: &mut Streams,
        departures: &Departures,
        effects: &mut Effects,
    ) {
        self.fail_sends(&broken, effects);
        for (peer, tag) in broken {
            if !departures.contains_key(&peer) && self.broken.insert((peer, tag)) {
                streams.send(peer, tag, Content::Gap, VecDeque::new());
            }
        }
    }

    /// Breaks every stream that has an open send. It sends no gap, since the receivers are about to
    /// see this process's exit, and that error names it.
    pub fn abandon(&mut self, effects: &mut Effects) {
        let open = self.senders().map(Sender::stream).collect();
        self.fail_sends(&open, effects);
        self.broken.extend(open);
    }

    fn fail_sends(&mut self, broken: &BTreeSet<StreamId>, effects: &mut Effects) {
        for (sender, _) in extract(&mut self.confirming, |it| broken.contains(&it.0.stream())) {
            sender.fail_as_broken(effects);
        }
        for it in extract(&mut self.copying, |it| broken.contains(&it.sender.stream())) {
            effects.output.garbage.add(it.bodies);
            it.sender.fail_as_broken(effects);
        }
        self.rendezvous.retain(|stream, _| !broken.contains(stream));
    }

    /// Sends a request and a probe for each stream that has begun to wait for its window.
    fn request(
        &mut self,
        streams: &mut Streams,
        departures: &Departures,
        context: &mut SendContext<'_>,
    ) {
        for Copying { sender, .. } in &self.copying {
            let (peer, tag) = sender.stream();
            if !has_room(streams, peer)
                && !departures.contains_key(&peer)
                && !self.rendezvous.contains_key(&(peer, tag))
            {
                let request = streams.send(peer, tag, Content::Request, VecDeque::new());
                self.rendezvous.insert((peer, tag), Rendezvous::Requested(request as u32));
                probe(peer, streams, context);
            }
        }
    }
}

fn probe(peer: Member, streams: &Streams, context: &mut SendContext<'_>) {
    let probe = context.effects.probes.begin(context.membership.rank_of(context.membership.me));
    streams.say(peer, probe.into(), context);
}

fn has_room(streams: &Streams, peer: Member) -> bool {
    streams.get(peer).is_none_or(PeerStream::has_room)
}

impl Sender {
    fn stream(&self) -> StreamId {
        (self.peer, self.tag)
    }

    fn succeed(self, effects: &mut Effects) {
        effects.give_back(self.group, self.ticket, Ok(Done::Finished), self.buffers);
    }

    /// Ends OK a send whose message has yet to arrive, and leaves its deadline to that message.
    fn hand_over(self, number: u64, streams: &mut Streams, effects: &mut Effects) {
        streams.with(self.peer).owed.insert(number, self.expires_at());
        self.succeed(effects);
    }
}
