//! Matches whole messages with receives, oldest first. A receive is written to only once its whole message is here.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use graywire_plan::Member;
use graywire_wire::Time;

use super::stream::Reassembly;
use super::streams::Streams;
use super::transfer::{Transfer, extract};
use crate::effects::Effects;
use crate::garbage::Garbage;
use crate::group::context::SendContext;
use crate::group::copy_out::CopyOut;
use crate::message::{Content, StreamMessage};
use crate::{Done, Error, Ticket};

/// It may take a message from anyone.
pub(super) type Receiver = Transfer<Option<Member>>;

enum Unread {
    /// A message, or the gap where one should have been.
    Whole(Reassembly),
    /// Where a process's messages end and its replacement's begin. It fails one receive, of any tag.
    End { from: Member, warning: Warning },
    /// The same for one tag, whose messages were still unread when the caller had that warning.
    EndOfTag { from: Member, tag: u32 },
}

/// What the caller must have seen before it gets a message from an ended process's replacement.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Warning {
    /// A receive's error.
    Receive,
    /// That or a collective's that names it, since nothing came from the process.
    Any,
}

/// Some streams, each named by a tag and a sender, or by a tag alone for those of all senders.
#[derive(Default)]
struct StreamSet(BTreeSet<(u32, Option<Member>)>);

#[derive(Default)]
pub(super) struct Mailbox {
    /// Each sender's in the order sent.
    unread: VecDeque<Unread>,
    waiting: VecDeque<Receiver>,
    /// The number of each request that has not been cleared, by tag and sender.
    requests: BTreeMap<(u32, Member), u32>,
    /// The streams in which a receive has timed out.
    broken: StreamSet,
    /// Those in which one has been refused since the communicator was whole. The next must not take its message.
    refused: StreamSet,
    /// The warnings that have yet to be given of processes that have not been replaced.
    warnings: BTreeMap<Member, Warning>,
    /// For each of those processes, the tags of its messages that have been received since the caller's last error.
    read_since: BTreeMap<Member, BTreeSet<u32>>,
    /// Messages of earlier epochs are discarded.
    pub resynced_in: u32,
    pub copy_out: CopyOut,
}

impl Mailbox {
    /// `restarted` gives the error for the end of a member's messages.
    pub fn receive(
        &mut self,
        receiver: Receiver,
        restarted: impl Fn(Member) -> Error,
        streams: &mut Streams,
        context: &mut SendContext<'_>,
    ) {
        let Receiver { peer, tag, .. } = receiver;
        if self.broken.overlaps(peer, tag) {
            return receiver.fail(Error::StreamBroken { tag }, context.effects);
        }
        let Some((index, unread)) =
            self.find(peer, tag).and_then(|index| Some((index, self.unread.remove(index)?)))
        else {
            self.waiting.push_back(receiver);
            return self.clear_requests(tag, streams, context);
        };
        match unread {
            Unread::Whole(it) => {
                let left = self.deliver(it, receiver, streams, context);
                left.into_iter().for_each(|it| self.unread.insert(index, Unread::Whole(it)));
            }
            Unread::End { from, .. } => {
                self.mark_ends(from, index, BTreeSet::new());
                receiver.fail(restarted(from), context.effects);
            }
            Unread::EndOfTag { from, .. } => receiver.fail(restarted(from), context.effects),
        }
    }

    /// Whether such a receive would find a message.
    pub fn has_message(&self, from: Option<Member>, tag: u32) -> bool {
        self.find(from, tag).is_some_and(|index| matches!(self.unread[index], Unread::Whole(_)))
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
            return self.clear_requests(tag, streams, context);
        }
        let found = self.waiting.iter().position(|it| it.wants(from, tag));
        let found = found.filter(|_| !self.refused.overlaps(Some(from), tag));
        let left = match found.and_then(|index| self.waiting.remove(index)) {
            Some(receiver) => self.deliver(reassembly, receiver, streams, context),
            None => Some(reassembly),
        };
        self.unread.extend(left.map(Unread::Whole));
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
            let is_told = |member| receiver.peer.is_none_or(|it| it == member);
            self.note_warned(|member, _| is_told(member));
            self.read_since.iter_mut().filter(|it| is_told(*it.0)).for_each(|it| it.1.clear());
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

    /// Learns that a process which may have sent messages has ended, and whether any of that `has_come`.
    pub fn handle_exit(&mut self, member: Member, has_come: bool) {
        self.warnings.insert(member, if has_come { Warning::Receive } else { Warning::Any });
        self.read_since.entry(member).or_default();
    }

    /// Has a warning of this member's end ready, though the caller may have had one.
    pub fn warn_again(&mut self, member: Member, is_replaced: bool) {
        let is_ready = |it: &Unread| matches!(*it, Unread::End { from, .. } if from == member);
        if !is_replaced {
            self.warnings.entry(member).or_insert(Warning::Any);
        } else if !self.unread.iter().any(is_ready) {
            self.unread.push_back(Unread::End { from: member, warning: Warning::Any });
        }
    }

    /// Marks the end of the last process's messages. The new one's streams are whole.
    pub fn handle_replacement(&mut self, member: Member, garbage: &mut Garbage) {
        self.requests.retain(|&(_, from), _| from != member);
        let read = self.read_since.remove(&member).unwrap_or_default();
        match self.warnings.remove(&member) {
            Some(warning) => self.unread.push_back(Unread::End { from: member, warning }),
            None => self.mark_ends(member, self.unread.len(), read),
        }
        let is_broken = |it: &Reassembly| {
            it.content == Content::Gap || self.broken.0.contains(&(it.tag, Some(member)))
        };
        let is_useless =
            |it: &Unread| matches!(it, Unread::Whole(it) if it.from == member && is_broken(it));
        for unread in extract(&mut self.unread, is_useless) {
            if let Unread::Whole(reassembly) = unread {
                reassembly.discard(garbage);
            }
        }
        self.broken.0.retain(|&(_, from)| from != Some(member));
    }

    /// Notes that a collective's error has told of this member's end.
    pub fn note_named(&mut self, named: Member) {
        self.note_warned(|member, warning| member == named && warning == Warning::Any);
    }

    /// Discards what was sent before `epoch`, and mends every stream.
    pub fn resync(&mut self, epoch: u32, streams: &mut Streams, context: &mut SendContext<'_>) {
        self.resynced_in = epoch;
        self.broken.0.clear();
        self.read_since.values_mut().for_each(BTreeSet::clear);
        let is_old = |it: &Unread| match *it {
            Unread::Whole(ref it) => it.epoch < epoch,
            Unread::End { from, .. } | Unread::EndOfTag { from, .. } => {
                streams.first_epoch(from, from) <= epoch
            }
        };
        for unread in extract(&mut self.unread, is_old) {
            if let Unread::Whole(reassembly) = unread {
                discard(reassembly, streams, context);
            }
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
        self.unread.iter().position(|unread| {
            let (sender, its_tag) = unread.stream();
            its_tag.is_none_or(|it| it == tag)
                && from.is_none_or(|from| from == sender)
                && !self.refused.overlaps(Some(sender), tag)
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
                self.read_since.get_mut(from).into_iter().for_each(|it| _ = it.insert(*tag));
                let (Receiver { ticket, buffers, .. }, done) = (receiver, Done::Received(*from));
                self.copy_out.push_message(ticket, buffers, reassembly.pieces, done);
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

    /// Drops the warnings that `pick` selects, which the caller has now had.
    fn note_warned(&mut self, pick: impl Fn(Member, Warning) -> bool) {
        self.warnings.retain(|&member, &mut warning| !pick(member, warning));
        let is_picked =
            |it: &Unread| matches!(*it, Unread::End { from, warning } if pick(from, warning));
        while let Some(index) = self.unread.iter().position(is_picked)
            && let Some(end) = self.unread.remove(index)
        {
            self.mark_ends(end.stream().0, index, BTreeSet::new());
        }
    }

    /// Ends, at `index`, each of the sender's streams that has a message before that and no end yet, and
    /// those of these `tags`.
    fn mark_ends(&mut self, from: Member, index: usize, mut tags: BTreeSet<u32>) {
        for unread in self.unread.range(..index).filter(|it| it.stream().0 == from) {
            match unread {
                Unread::Whole(it) => _ = tags.insert(it.tag),
                Unread::EndOfTag { tag, .. } => _ = tags.remove(tag),
                Unread::End { .. } => tags.clear(),
            }
        }
        let mut later = self.unread.split_off(index);
        self.unread.extend(tags.into_iter().map(|tag| Unread::EndOfTag { from, tag }));
        self.unread.append(&mut later);
    }
}

fn discard(reassembly: Reassembly, streams: &mut Streams, context: &mut SendContext<'_>) {
    streams.take(&reassembly, context);
    reassembly.discard(&mut context.effects.garbage);
}

impl Unread {
    /// Its sender, and its tag unless it is for all.
    fn stream(&self) -> (Member, Option<u32>) {
        match *self {
            Self::Whole(Reassembly { from, tag, .. }) | Self::EndOfTag { from, tag } => {
                (from, Some(tag))
            }
            Self::End { from, .. } => (from, None),
        }
    }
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
