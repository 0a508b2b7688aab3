//! Messages from one member to another. They fail over as pieces do, but nobody votes on them.
//!
//! A send does not wait for its receive, unless a whole window of messages is waiting already.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Member;
use graywire_transport::Heap;
use graywire_wire::Time;

use super::roster::Pen;
use super::run::share;
use crate::effects::Effects;
use crate::mail::{Fragment, Note};
use crate::{Buffers, Done, Error, Ticket};

/// How far a sender may get ahead of one receiver, beyond its last message.
const WINDOW_BYTES: u64 = 256 << 20;
/// What a message is charged besides its contents, so that empty ones are bounded too.
const ENVELOPE_BYTES: u64 = 1024;

/// A send or a receive that has not ended.
pub(super) struct Transfer<Peer> {
    pub ticket: Ticket,
    pub peer: Peer,
    pub tag: u32,
    pub buffers: Box<dyn Buffers>,
    pub called_at: Time,
    pub deadline: Duration,
}

type Sender = Transfer<Member>;
/// It may take a message from anyone.
type Receiver = Transfer<Option<Member>>;

struct Parcel {
    from: Member,
    epoch: u32,
    tag: u32,
    total_bytes: u64,
    received_bytes: u64,
    fragments: BTreeMap<u32, Bytes>,
}

/// The messages between this member and one other.
#[derive(Default)]
struct Stream {
    sent: u32,
    released: u32,
    assembling: BTreeMap<u32, Parcel>,
    /// What has been sent, and how much of it the other's caller is known to have received.
    sent_bytes: u64,
    credited_bytes: u64,
    /// What this member's caller has received, and how much of that the other has been told of.
    taken_bytes: u64,
    told_bytes: u64,
}

pub(super) struct Inbox {
    heap: Arc<dyn Heap>,
    piece_bytes: usize,
    streams: BTreeMap<Member, Stream>,
    /// Whole messages, each sender's in the order sent.
    arrived: VecDeque<Parcel>,
    waiting: VecDeque<Receiver>,
    /// The sends that wait for room in their windows.
    blocked: VecDeque<Sender>,
}

impl Inbox {
    pub fn new(heap: Arc<dyn Heap>, piece_bytes: usize) -> Self {
        let (arrived, waiting, blocked) = Default::default();
        Self { heap, piece_bytes, streams: BTreeMap::new(), arrived, waiting, blocked }
    }

    pub fn send(&mut self, sender: Sender, pen: &mut Pen<'_>) {
        let Sender { ticket, peer: to, tag, .. } = sender;
        let stream = self.streams.entry(to).or_default();
        if stream.sent_bytes.saturating_sub(stream.credited_bytes) >= WINDOW_BYTES {
            return self.blocked.push_back(sender);
        }
        let data = sender.buffers.input();
        let (message, total_bytes) = (stream.sent, data.len() as u64);
        stream.sent = stream.sent.wrapping_add(1);
        stream.sent_bytes += total_bytes + ENVELOPE_BYTES;
        let bodies = data.chunks(self.piece_bytes).map(|chunk| share(chunk, &*self.heap));
        for (index, body) in (0..).zip(bodies.chain(data.is_empty().then(Bytes::new))) {
            pen.send(to, Note::Fragment(Fragment { message, index, tag, total_bytes }), body);
        }
        pen.effects.complete(ticket, Ok(Done::Finished), Some(sender.buffers));
    }

    pub fn receive(&mut self, receiver: Receiver, pen: &mut Pen<'_>) {
        let found = self.arrived.iter().position(|parcel| receiver.wants(parcel));
        match found.and_then(|index| self.arrived.remove(index)) {
            Some(parcel) if parcel.epoch == pen.epoch => {
                self.streams.entry(parcel.from).or_default().take(&parcel, receiver, pen)
            }
            Some(parcel) => receiver.fill(&parcel, pen.effects),
            None => self.waiting.push_back(receiver),
        }
    }

    pub fn handle_taken(&mut self, from: Member, bytes: u64, pen: &mut Pen<'_>) {
        let stream = self.streams.entry(from).or_default();
        stream.credited_bytes = stream.credited_bytes.max(bytes);
        for sender in std::mem::take(&mut self.blocked) {
            self.send(sender, pen);
        }
    }

    pub fn handle_fragment(
        &mut self,
        from: Member,
        fragment: Fragment,
        body: Bytes,
        pen: &mut Pen<'_>,
    ) {
        let Fragment { message, index, tag, total_bytes } = fragment;
        let stream = self.streams.entry(from).or_default();
        if message.wrapping_sub(stream.released) > u32::MAX / 2 {
            pen.effects.stale_letters += 1;
            return;
        }
        let fragments = BTreeMap::new();
        let empty =
            Parcel { from, epoch: pen.epoch, tag, total_bytes, received_bytes: 0, fragments };
        let parcel = stream.assembling.entry(message).or_insert(empty);
        parcel.fragments.entry(index).or_insert_with(|| {
            parcel.received_bytes += body.len() as u64;
            body
        });
        let is_whole = |parcel: &Parcel| parcel.received_bytes == parcel.total_bytes;
        while stream.assembling.get(&stream.released).is_some_and(is_whole)
            && let Some(parcel) = stream.assembling.remove(&stream.released)
        {
            stream.released = stream.released.wrapping_add(1);
            let found = self.waiting.iter().position(|receiver| receiver.wants(&parcel));
            match found.and_then(|index| self.waiting.remove(index)) {
                Some(receiver) => stream.take(&parcel, receiver, pen),
                None => self.arrived.push_back(parcel),
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        let sends = self.blocked.iter().map(Sender::expires_at);
        self.waiting.iter().map(Receiver::expires_at).chain(sends).min().unwrap_or(Time::NEVER)
    }

    pub fn expire(&mut self, effects: &mut Effects) {
        expire(&mut self.waiting, effects);
        expire(&mut self.blocked, effects);
    }

    pub fn fail(&mut self, error: &Error, effects: &mut Effects) {
        self.waiting.drain(..).for_each(|receiver| receiver.fail(error.clone(), effects));
        self.blocked.drain(..).for_each(|sender| sender.fail(error.clone(), effects));
    }

    /// Whole messages outlive their epoch, since a sender may exit before its last is read.
    pub fn end_epoch(&mut self) {
        self.streams.clear();
    }

    /// But a retry must not meet them.
    pub fn join_epoch(&mut self, epoch: u32) {
        self.arrived.retain(|parcel| parcel.epoch == epoch);
    }
}

fn expire<Peer>(transfers: &mut VecDeque<Transfer<Peer>>, effects: &mut Effects) {
    while let Some(index) = transfers.iter().position(|each| each.expires_at() <= effects.now)
        && let Some(transfer) = transfers.remove(index)
    {
        let error = Error::TimedOut(transfer.deadline);
        transfer.fail(error, effects);
    }
}

impl Stream {
    /// Hands a message over, and now and then tells its sender how much has been.
    fn take(&mut self, parcel: &Parcel, receiver: Receiver, pen: &mut Pen<'_>) {
        receiver.fill(parcel, pen.effects);
        self.taken_bytes += parcel.total_bytes + ENVELOPE_BYTES;
        if self.taken_bytes - self.told_bytes >= WINDOW_BYTES / 16 {
            self.told_bytes = self.taken_bytes;
            pen.say(parcel.from, Note::Taken(self.taken_bytes));
        }
    }
}

impl<Peer> Transfer<Peer> {
    fn expires_at(&self) -> Time {
        self.called_at + self.deadline
    }

    pub fn fail(self, error: Error, effects: &mut Effects) {
        effects.complete(self.ticket, Err(error), Some(self.buffers));
    }
}

impl Receiver {
    fn wants(&self, parcel: &Parcel) -> bool {
        self.tag == parcel.tag && self.peer.is_none_or(|from| from == parcel.from)
    }

    fn fill(mut self, parcel: &Parcel, effects: &mut Effects) {
        let (output, Parcel { from, total_bytes, .. }) = (self.buffers.output(), parcel);
        let result = if output.len() as u64 == *total_bytes {
            let mut offset = 0;
            for fragment in parcel.fragments.values() {
                output[offset..][..fragment.len()].copy_from_slice(fragment);
                offset += fragment.len();
            }
            Ok(Done::Received(*from))
        } else {
            let room = output.len();
            Err(Error::Invalid(format!(
                "member {from} sent {total_bytes} bytes to a receive of {room}"
            )))
        };
        effects.complete(self.ticket, result, Some(self.buffers));
    }
}
