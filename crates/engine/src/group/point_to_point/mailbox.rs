//! Matches whole messages with receives, oldest first. A receive is written to only once its whole message is here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use graywire_datapath::Garbage;
use graywire_plan::Member;
use graywire_wire::Time;

use super::stream::Reassembly;
use super::streams::Streams;
use super::transfer::{Transfer, extract};
use crate::effects::Effects;
use crate::group::context::SendContext;
use crate::group::copy_out::CopyOut;
use crate::message::{Content, StreamMessage};
use crate::{Done, Error, Ticket};

/// It may take a message from anyone.
pub(super) type Receiver = Transfer<Option<Member>>;

/// Some streams, each named by a tag and a sender, or by a tag alone for those of all senders.
#[derive(Default)]
struct StreamSet(BTreeSet<(u32, Option<Member>)>);

/// A stream whose next message has met a receive of the wrong size. Until the caller has heard that,
/// its later receives are meant for later messages, and so are refused too.
struct Misfit {
    from: Member,
    tag: u32,
    error: Error,
    refused: Vec<Ticket>,
}

#[derive(Default)]
pub(super) struct Mailbox {
    /// Each sender's messages in the order sent, and the gaps where some should have been.
    unread: VecDeque<Reassembly>,
    waiting: VecDeque<Receiver>,
    /// The number of each request that has not been cleared, by tag and sender.
    requests: BTreeMap<(u32, Member), u32>,
    /// The streams in which a receive has timed out.
    broken: StreamSet,
    /// Those in which one has been refused since the communicator was whole. The next must not take its message.
    refused: StreamSet,
    misfits: Vec<Misfit>,
    /// Messages of earlier epochs are discarded.
    pub resynced_in: u32,
    pub copy_out: CopyOut,
}

impl Mailbox {
    pub fn is_broken(&self, peer: Option<Member>, tag: u32) -> bool {
        self.broken.overlaps(peer, tag)
    }

    pub fn receive(
        &mut self,
        receiver: Receiver,
        streams: &mut Streams,
        context: &mut SendContext<'_>,
    ) {
        let Receiver { peer, tag, .. } = receiver;
        if self.is_broken(peer, tag) {
            return receiver.fail(Error::StreamBroken { tag }, context.effects);
        }
        if let Some(misfit) = self.misfits.iter_mut().find(|it| receiver.wants(it.from, it.tag)) {
            misfit.refused.push(receiver.ticket);
            return receiver.fail(misfit.error.clone(), context.effects);
        }
        let Some((index, unread)) =
            self.find(peer, tag).and_then(|index| Some((index, self.unread.remove(index)?)))
        else {
            self.waiting.push_back(receiver);
            return self.clear_requests(tag, streams, context);
        };
        if let Some(left) = self.deliver(unread, receiver, streams, context) {
            self.unread.insert(index, left);
        }
    }

    /// Notes that the caller has heard why this receive was refused.
    pub fn note_heard(&mut self, ticket: Ticket) {
        self.misfits.retain(|it| !it.refused.contains(&ticket));
    }

    /// Whether such a receive would find a message.
    pub fn has_message(&self, from: Option<Member>, tag: u32) -> bool {
        self.find(from, tag).is_some()
    }

    /// Takes a sender's next message.
    pub fn accept(
        &mut self,
        reassembly: Reassembly,
        streams: &mut Streams,
        context: &mut SendContext<'_>,
    ) {
        let Reassembly { from, tag, number, .. } = reassembly;
        self.requests.remove(&(tag, from));
        if reassembly.epoch < self.resynced_in {
            return discard(reassembly, streams, context);
        }
        if reassembly.content == Content::Request {
            self.requests.insert((tag, from), number);
            streams.tell_taken(from, context);
            return self.clear_requests(tag, streams, context);
        }
        let found = self.waiting.iter().position(|it| it.wants(from, tag));
        let found = found.filter(|_| !self.refused.overlaps(Some(from), tag));
        let left = match found.and_then(|index| self.waiting.remove(index)) {
            Some(receiver) => self.deliver(reassembly, receiver, streams, context),
            None => Some(reassembly),
        };
        self.unread.extend(left);
    }

    pub fn break_stream(&mut self, from: Option<Member>, tag: u32, effects: &mut Effects) {
        self.broken.0.insert((tag, from));
        self.expire(effects);
    }

    /// Breaks the streams of the receives that are overdue.
    pub fn expire(&mut self, effects: &mut Effects) {
        let overdue = self.waiting.iter().filter(|it| it.expires_at() <= effects.now);
        self.broken.0.extend(overdue.map(|it| (it.tag, it.peer)));
        while !self.broken.0.is_empty() {
            let failed = extract(&mut self.waiting, |it| self.broken.overlaps(it.peer, it.tag));
            if failed.is_empty() {
                break;
            }
            // A receive from anyone takes every sender's stream with it.
            self.broken.0.extend(failed.iter().map(|it| (it.tag, it.peer)));
            failed.into_iter().for_each(|it| it.fail_as_broken(effects));
        }
    }

    /// Fails the waiting receives from those for which there is an `error`, and says whether there were any.
    pub fn refuse(
        &mut self,
        error: impl Fn(Option<Member>) -> Option<Error>,
        effects: &mut Effects,
    ) -> bool {
        let refused = extract(&mut self.waiting, |it| error(it.peer).is_some());
        let any = !refused.is_empty();
        for receiver in refused {
            self.refused.0.insert((receiver.tag, receiver.peer));
            if let Some(error) = error(receiver.peer) {
                receiver.fail(error, effects);
            }
        }
        any
    }

    /// Notes that the communicator is whole, or that the caller has left it.
    pub fn resume(&mut self) {
        self.refused.0.clear();
    }

    /// Forgets the last process's requests and its broken streams. Its other messages stay.
    pub fn handle_replacement(&mut self, member: Member, garbage: &mut Garbage) {
        self.requests.retain(|&(_, from), _| from != member);
        let is_broken = |it: &Reassembly| {
            it.content == Content::Gap || self.broken.0.contains(&(it.tag, Some(member)))
        };
        for reassembly in extract(&mut self.unread, |it| it.from == member && is_broken(it)) {
            reassembly.discard(garbage);
        }
        self.broken.0.retain(|&(_, from)| from != Some(member));
    }

    /// Discards what was sent before `epoch`, and mends every stream.
    pub fn resync(&mut self, epoch: u32, streams: &mut Streams, context: &mut SendContext<'_>) {
        self.resynced_in = epoch;
        self.broken.0.clear();
        self.misfits.clear();
        for reassembly in extract(&mut self.unread, |it| it.epoch < epoch) {
            discard(reassembly, streams, context);
        }
    }

    pub fn limit(&mut self, ticket: Option<Ticket>, until: Time) {
        self.waiting.iter_mut().for_each(|it| it.limit(ticket, until));
    }

    pub fn next_wake(&self) -> Time {
        self.waiting.iter().map(Receiver::expires_at).min().unwrap_or(Time::NEVER)
    }

    pub fn receivers(&mut self) -> impl Iterator<Item = &mut Receiver> {
        self.waiting.iter_mut()
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Receiver> {
        self.waiting.iter()
    }

    pub fn has_receivers(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn is_unused(&self) -> bool {
        self.unread.is_empty()
            && self.broken.0.is_empty()
            && self.refused.0.is_empty()
            && self.resynced_in == 0
    }

    /// The place of the first thing that such a receive meets.
    fn find(&self, from: Option<Member>, tag: u32) -> Option<usize> {
        self.unread.iter().position(|it| {
            it.tag == tag
                && from.is_none_or(|from| from == it.from)
                && !self.refused.overlaps(Some(it.from), tag)
        })
    }

    /// Gives back a message that the receive has no room for, or a gap. Either stays at the head of its stream, so
    /// the receives that wait behind this one fail with it.
    fn deliver(
        &mut self,
        reassembly: Reassembly,
        receiver: Receiver,
        streams: &mut Streams,
        context: &mut SendContext<'_>,
    ) -> Option<Reassembly> {
        let (Reassembly { from, tag, .. }, room) = (&reassembly, receiver.buffers.lengths()[1]);
        let error = match reassembly.content {
            Content::Data(bytes) if bytes == room as u64 => {
                streams.take(&reassembly, context);
                if self.requests.keys().any(|it| it.1 == *from) {
                    streams.tell_taken(*from, context);
                }
                let due = receiver.expires_at();
                let (Receiver { ticket, buffers, .. }, done) = (receiver, Done::Received(*from));
                let pieces = reassembly.pieces;
                self.copy_out.push_message((ticket, due), buffers, pieces, done, context.effects);
                return None;
            }
            Content::Data(bytes) => {
                Error::Invalid(format!("member {from} sent {bytes} bytes to a receive of {room}"))
            }
            Content::Gap | Content::Request => {
                context.effects.first_cause.note_timeout();
                Error::StreamBroken { tag: *tag }
            }
        };
        let behind = extract(&mut self.waiting, |it| it.wants(*from, *tag));
        if let Error::Invalid(_) = error {
            let refused = [&receiver].into_iter().chain(&behind).map(|it| it.ticket).collect();
            self.misfits.push(Misfit { from: *from, tag: *tag, error: error.clone(), refused });
        }
        for receiver in [receiver].into_iter().chain(behind) {
            receiver.fail(error.clone(), context.effects);
        }
        Some(reassembly)
    }

    /// Lets the sends of this tag pass their full windows, if a receive waits for them.
    fn clear_requests(&mut self, tag: u32, streams: &Streams, context: &mut SendContext<'_>) {
        let is_awaited =
            |&(_, from): &_, _: &mut _| self.waiting.iter().any(|it| it.wants(from, tag));
        for ((_, from), request) in
            self.requests.extract_if((tag, 0)..=(tag, Member::MAX), is_awaited)
        {
            streams.say(from, StreamMessage::Clear { tag, request }, context);
        }
    }
}

fn discard(reassembly: Reassembly, streams: &mut Streams, context: &mut SendContext<'_>) {
    streams.take(&reassembly, context);
    reassembly.discard(&mut context.effects.output.garbage);
}

impl StreamSet {
    fn overlaps(&self, from: Option<Member>, tag: u32) -> bool {
        let mut senders = self.0.range((tag, None)..=(tag, Some(Member::MAX))).map(|it| it.1);
        senders.any(|it| it.is_none() || from.is_none() || it == from)
    }
}

impl Receiver {
    fn wants(&self, from: Member, tag: u32) -> bool {
        self.tag == tag && self.peer.is_none_or(|peer| peer == from)
    }
}
