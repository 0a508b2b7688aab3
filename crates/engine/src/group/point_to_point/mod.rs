//! Point-to-point `send` and `receive`, matched by sender and tag as in MPI. They fail over as pieces do, but
//! nobody votes on them.
//!
//! The messages of one tag from one process to another are a *stream*. It lasts as long as the two processes,
//! whatever becomes of the epochs, and a receiver never gets a message out of its place without an error first:
//!
//! - While the communicator has failed, transfers are refused, and the messages that were sent OK go on their way.
//!   If members have only closed in good order, the others' transfers go on too.
//! - A transfer that times out breaks its stream, since those behind it would each take the place of another.
//! - A resync discards the messages from before it, and so mends every stream. Each message bears the epoch that its
//!   sender had last joined, by which its receiver knows an old one, however late that comes.
//! - Messages that are whole outlive their sender, and receives beyond them fail.
//! - A replacement may be anywhere in its program. So once one has joined, nothing is sent and no
//!   receive waits until all members have given one step.
//!
//! | Part | Concern |
//! |---|---|
//! | [`admission`] | What the communicator's state means for sends and receives |
//! | [`transfer`] | A send or a receive, and its deadline |
//! | [`outbox`] | Sends that have not ended |
//! | [`stream`], [`streams`] | Fragments, order, acknowledgements and flow control |
//! | [`mailbox`] | Matching messages with receives |

mod admission;
mod mailbox;
mod outbox;
mod stream;
mod streams;
mod transfer;

use std::collections::BTreeMap;

use bytes::Bytes;
use graywire_datapath::{Garbage, Resources};
use graywire_plan::Member;
use graywire_wire::Time;

use self::mailbox::Mailbox;
use self::outbox::Outbox;
use self::streams::Streams;
use self::transfer::Departure;
use super::context::SendContext;
use crate::compute::Finished;
use crate::effects::Effects;
use crate::message::StreamMessage;
use crate::probes::Probe;
use crate::{Cause, Error, GroupId, StreamEnd, Ticket};

pub(super) struct PointToPoint {
    outbox: Outbox,
    streams: Streams,
    mailbox: Mailbox,
    departures: BTreeMap<Member, Departure>,
    /// The streams that the caller has broken between two joins. Its transfer was with whichever process joins next,
    /// so they are broken again then.
    pending_breaks: Vec<StreamEnd>,
    /// Whether more than orderly exits has befallen the communicator since it was whole.
    is_disturbed: bool,
    /// Whether the others have begun new streams, by a resync that this caller was told had not happened.
    pub has_missed_resync: bool,
}

impl PointToPoint {
    pub fn new(resources: &Resources) -> Self {
        Self {
            outbox: Outbox::new(resources),
            streams: Streams::new(resources),
            mailbox: Mailbox::default(),
            departures: BTreeMap::new(),
            pending_breaks: Vec::new(),
            is_disturbed: false,
            has_missed_resync: false,
        }
    }

    /// Takes a message of any epoch that the log has reached here, which `context` gives.
    fn handle(
        &mut self,
        from: Member,
        message: StreamMessage,
        body: Bytes,
        context: &mut SendContext<'_>,
    ) {
        let Self { outbox, streams, mailbox, .. } = self;
        if context.epoch < streams.first_epoch(from, context.membership.me) {
            context.effects.output.stale_messages += 1;
            return;
        }
        match message {
            StreamMessage::Fragment(fragment) => {
                streams.handle_fragment(from, fragment, body, context);
                while let Some(reassembly) = streams.poll_reassembly(from) {
                    mailbox.accept(reassembly, streams, context);
                }
            }
            StreamMessage::Taken(bytes) => streams.with(from).unread.acknowledge(bytes),
            StreamMessage::Arrived { bytes, messages } => {
                streams.sending(from).handle_arrived(bytes, messages);
                outbox.confirm(streams, context.effects);
            }
            StreamMessage::Clear { tag, request } => outbox.handle_clear(from, tag, request),
            StreamMessage::Probe { origin, number } => {
                context.effects.probes.add(Probe { origin, number })
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        if self.is_copying_out() {
            return Time::ZERO;
        }
        self.outbox
            .next_wake(&self.streams, &self.departures)
            .min(self.mailbox.next_wake())
            .min(self.streams.next_wake())
    }

    /// Whether it may be set aside: every request has ended, and every message has arrived.
    pub fn is_idle(&self) -> bool {
        !self.has_transfers() && self.has_sent_all() && self.streams.undelivered().next().is_none()
    }

    /// Whether a new one would behave just as this one.
    pub fn is_unused(&self) -> bool {
        self.streams.is_unused()
            && self.outbox.is_unused()
            && self.mailbox.is_unused()
            && self.departures.is_empty()
            && self.pending_breaks.is_empty()
            && !self.is_disturbed
    }

    pub fn handle_finished(&mut self, finished: Finished) {
        self.outbox.handle_finished(finished);
    }

    pub fn is_copying_out(&self) -> bool {
        !self.mailbox.copy_out.is_empty()
    }

    pub fn copying_out(&self) -> impl Iterator<Item = Ticket> {
        self.mailbox.copy_out.tickets()
    }

    pub fn copy_to_callers(&mut self, bytes: usize, group: GroupId, effects: &mut Effects) {
        self.mailbox.copy_out.work(bytes, group, effects);
    }

    /// Whether every send that has completed has been posted, and every message that has come acknowledged.
    pub fn has_sent_all(&self) -> bool {
        self.streams.has_sent_all()
    }

    fn has_transfers(&self) -> bool {
        !self.outbox.is_empty() || self.mailbox.has_receivers()
    }

    /// Whether the communicator has failed only because members have closed in good order.
    pub fn goes_on(&self) -> bool {
        let mut departures = self.departures.values();
        !self.is_disturbed && departures.len() > 0 && departures.all(|it| it.is_orderly)
    }

    /// Follows a member's exit or its replacement.
    fn depart(&mut self, member: Member, departure: Departure, garbage: &mut Garbage) {
        let successor_from = departure.successor_from;
        self.departures.insert(member, departure);
        match successor_from {
            None => self.streams.handle_exit(member, garbage),
            Some(epoch) => {
                self.outbox.handle_replacement(member);
                self.streams.handle_replacement(member, epoch, garbage);
                self.mailbox.handle_replacement(member, garbage);
            }
        }
    }

    /// Notes that this member has joined `epoch`. It may have done so before its transfers with the processes that
    /// have been replaced were refused, and those must not go on with the new ones.
    fn join(
        &mut self,
        epoch: u32,
        is_calm: bool,
        failure: impl Fn(Cause) -> Error,
        effects: &mut Effects,
    ) {
        let is_over = |it: &Departure| it.successor_from.is_some_and(|first| first <= epoch);
        while let Some((&member, departure)) = self.departures.iter().find(|(_, it)| is_over(it)) {
            let error = failure(departure.cause.clone());
            self.refuse(|peer| peer.is_none_or(|it| it == member).then(|| error.clone()), effects);
            self.departures.remove(&member);
        }
        if std::mem::replace(&mut self.streams.epoch, epoch) != epoch {
            self.mailbox.resume();
        }
        self.is_disturbed &= !is_calm;
    }

    fn break_stream(&mut self, stream: StreamEnd, effects: &mut Effects) {
        let Self { outbox, streams, mailbox, departures, .. } = self;
        match stream {
            StreamEnd::To(peer, tag) => {
                outbox.break_streams([(peer, tag)].into(), streams, departures, effects)
            }
            StreamEnd::From(peer, tag) => mailbox.break_stream(peer, tag, effects),
        }
    }

    /// Follows a join that was no resync. A break waits on if its peer has ended since.
    fn apply_pending_breaks(&mut self, effects: &mut Effects) {
        for stream in std::mem::take(&mut self.pending_breaks) {
            match stream {
                StreamEnd::To(peer, _) | StreamEnd::From(Some(peer), _)
                    if self.departures.contains_key(&peer) =>
                {
                    self.pending_breaks.push(stream)
                }
                _ => self.break_stream(stream, effects),
            }
        }
    }

    /// Fails the transfers for which there is an `error`, and says whether there were any.
    fn refuse(
        &mut self,
        error: impl Fn(Option<Member>) -> Option<Error>,
        effects: &mut Effects,
    ) -> bool {
        let Self { outbox, mailbox, departures, .. } = self;
        outbox.refuse(|to| error(Some(to)), departures, effects) | mailbox.refuse(error, effects)
    }
}
