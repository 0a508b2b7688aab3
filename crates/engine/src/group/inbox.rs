//! Messages from one member to another. They fail over as pieces do, but nobody votes on them.

use std::collections::{BTreeMap, VecDeque};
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

/// A receive that has not been matched.
pub(super) struct Receiver {
    pub ticket: Ticket,
    pub from: Option<Member>,
    pub tag: u32,
    pub buffers: Box<dyn Buffers>,
    pub called_at: Time,
    pub deadline: Duration,
}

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
}

#[derive(Default)]
pub(super) struct Inbox {
    streams: BTreeMap<Member, Stream>,
    /// Whole messages, each sender's in the order sent.
    arrived: VecDeque<Parcel>,
    waiting: VecDeque<Receiver>,
}

impl Inbox {
    pub fn send(
        &mut self,
        to: Member,
        tag: u32,
        data: &[u8],
        piece_bytes: usize,
        heap: &dyn Heap,
        pen: &mut Pen<'_>,
    ) {
        let stream = self.streams.entry(to).or_default();
        let (message, total_bytes) = (stream.sent, data.len() as u64);
        stream.sent = stream.sent.wrapping_add(1);
        let bodies = data.chunks(piece_bytes).map(|chunk| share(chunk, heap));
        for (index, body) in (0..).zip(bodies.chain(data.is_empty().then(Bytes::new))) {
            pen.send(to, Note::Fragment(Fragment { message, index, tag, total_bytes }), body);
        }
    }

    pub fn receive(&mut self, receiver: Receiver, effects: &mut Effects) {
        let found = self.arrived.iter().position(|parcel| receiver.wants(parcel));
        match found.and_then(|index| self.arrived.remove(index)) {
            Some(parcel) => receiver.fill(&parcel, effects),
            None => self.waiting.push_back(receiver),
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
                Some(receiver) => receiver.fill(&parcel, pen.effects),
                None => self.arrived.push_back(parcel),
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        self.waiting.iter().map(Receiver::expires_at).min().unwrap_or(Time::NEVER)
    }

    pub fn expire(&mut self, effects: &mut Effects) {
        while let Some(index) =
            self.waiting.iter().position(|each| each.expires_at() <= effects.now)
            && let Some(Receiver { ticket, buffers, deadline, .. }) = self.waiting.remove(index)
        {
            effects.complete(ticket, Err(Error::TimedOut(deadline)), Some(buffers));
        }
    }

    pub fn fail(&mut self, error: &Error, effects: &mut Effects) {
        for Receiver { ticket, buffers, .. } in self.waiting.drain(..) {
            effects.complete(ticket, Err(error.clone()), Some(buffers));
        }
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

impl Receiver {
    fn expires_at(&self) -> Time {
        self.called_at + self.deadline
    }

    fn wants(&self, parcel: &Parcel) -> bool {
        self.tag == parcel.tag && self.from.is_none_or(|from| from == parcel.from)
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
