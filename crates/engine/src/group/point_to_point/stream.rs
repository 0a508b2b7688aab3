//! Fragmentation, reassembly and flow control for the messages between this process and one other, of all tags. As in
//! QUIC (RFC 9000, section 4), flow control is by cumulative counts of bytes.
//!
//! One window bounds the memory that unread messages take. The other, much smaller, bounds what is in
//! the NIC's queue, where other communicators' pieces must wait behind it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use graywire_datapath::{Garbage, LEAST_SHARED_BYTES, Pieces, worker_for};
use graywire_plan::Member;
use graywire_wire::Time;

use crate::message::{Content, Fragment, StreamMessage};

/// How far a sender may get ahead of one receiver, beyond its last message.
const WINDOW_BYTES: u64 = 256 << 20;
/// The steps in which that window moves.
const STEP_BYTES: u64 = WINDOW_BYTES / 16;
/// What a message or a fragment is charged besides its contents, so that empty ones are bounded too.
pub(super) const ENVELOPE_BYTES: usize = 1024;

/// A message at its receiver.
pub(super) struct Reassembly {
    pub from: Member,
    /// The last that its sender had joined.
    pub epoch: u32,
    pub number: u32,
    pub tag: u32,
    pub content: Content,
    /// The fragments up to the first that is missing, and their bytes.
    pub pieces: Pieces,
    bytes: usize,
    /// The others, by index.
    out_of_order: BTreeMap<u32, Bytes>,
}

/// A message that has not all been posted.
struct Outgoing {
    epoch: u32,
    next: Fragment,
    bodies: VecDeque<Bytes>,
}

/// A fragment that is ready to go.
pub(super) struct Posting {
    pub epoch: u32,
    pub fragment: Fragment,
    pub body: Bytes,
    /// Who sends it, unless the engine does.
    pub worker: Option<usize>,
}

#[derive(Default)]
pub(super) struct PeerStream {
    /// How many messages have been sent, and how many of those are whole at the other.
    sent: u64,
    confirmed: u64,
    /// How many had been sent with the last of which workers carry a part.
    dealt: u64,
    /// How many of the other's are whole here, and how many it has been told of.
    released: u64,
    told: u64,
    /// The latest epoch that the other's fragments have borne, if any has come.
    pub heard_in: Option<u32>,
    outgoing: VecDeque<Outgoing>,
    assembling: BTreeMap<u32, Reassembly>,
    /// The messages that were sent OK and are not confirmed, by number, each with its deadline.
    pub owed: BTreeMap<u64, Time>,
    /// Messages sent, until the other's caller has received them.
    pub unread: Window,
    /// Until so many bytes have been sent in all, that window holds nothing up.
    overdraft_bytes: u64,
    /// Fragments posted, until they have reached the other.
    in_flight: Window,
}

/// Flow control by cumulative counts of bytes, in both directions.
#[derive(Default)]
pub(super) struct Window {
    sent: u64,
    acknowledged: u64,
    received: u64,
    /// How much of that the other member has been told of.
    told: u64,
}

impl Window {
    pub fn acknowledge(&mut self, bytes: u64) {
        self.acknowledged = self.acknowledged.max(bytes);
    }

    fn is_below(&self, limit: u64) -> bool {
        self.sent.saturating_sub(self.acknowledged) < limit
    }

    fn receive(&mut self, bytes: u64) {
        self.received += bytes + ENVELOPE_BYTES as u64;
    }

    /// The total received, each time that it has grown by `step`.
    fn poll_total(&mut self, step: u64) -> Option<u64> {
        (self.received - self.told >= step).then(|| {
            self.told = self.received;
            self.told
        })
    }
}

impl PeerStream {
    /// Whether it takes another message.
    pub fn has_room(&self) -> bool {
        self.unread.is_below(WINDOW_BYTES) || self.unread.sent < self.overdraft_bytes
    }

    /// Takes one more step's worth of messages, whatever is unread.
    pub fn overdraw(&mut self) {
        self.overdraft_bytes = self.unread.sent + STEP_BYTES;
    }

    /// Returns the message's number.
    pub fn send(&mut self, epoch: u32, tag: u32, content: Content, bodies: VecDeque<Bytes>) -> u64 {
        let next = Fragment { message: self.sent as u32, index: 0, tag, content };
        self.outgoing.push_back(Outgoing { epoch, next, bodies });
        if let Content::Data(bytes) = content {
            self.unread.sent += bytes + ENVELOPE_BYTES as u64;
        }
        self.sent += 1;
        self.sent - 1
    }

    /// Only a confirmation shows that the workers' fragments have gone.
    pub fn has_sent_all(&self) -> bool {
        self.outgoing.is_empty() && self.confirmed >= self.dealt
    }

    pub fn has_outgoing(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn is_confirmed(&self, number: u64) -> bool {
        number < self.confirmed
    }

    /// The next fragment, unless each thread that carries its message has `flight_bytes` in flight.
    pub fn poll_fragment(&mut self, flight_bytes: u64, workers: usize) -> Option<Posting> {
        let later_messages = self.outgoing.len().checked_sub(1)? as u64;
        let Outgoing { epoch, next, bodies } = self.outgoing.front_mut()?;
        let bytes = next.content.bytes() as usize;
        let threads = if bytes < LEAST_SHARED_BYTES { 1 } else { 1 + workers as u64 };
        if !self.in_flight.is_below(flight_bytes * threads) {
            return None;
        }
        let worker = worker_for(next.index as usize, bytes, workers);
        if worker.is_some() {
            self.dealt = self.sent - later_messages;
        }
        let (epoch, fragment, body) = (*epoch, *next, bodies.pop_front().unwrap_or_default());
        next.index += 1;
        self.outgoing.pop_front_if(|it| it.bodies.is_empty());
        self.in_flight.sent += (body.len() + ENVELOPE_BYTES) as u64;
        Some(Posting { epoch, fragment, body, worker })
    }

    pub fn handle_arrived(&mut self, bytes: u64, messages: u64) {
        self.in_flight.acknowledge(bytes);
        self.confirmed = self.confirmed.max(messages);
        self.owed = self.owed.split_off(&self.confirmed);
    }

    /// Says whether the fragment is new.
    pub fn handle_fragment(
        &mut self,
        from: Member,
        epoch: u32,
        fragment: Fragment,
        body: Bytes,
    ) -> bool {
        let Fragment { message: number, index, tag, content } = fragment;
        if number.wrapping_sub(self.released as u32) > u32::MAX / 2 {
            return false;
        }
        let (pieces, bytes, out_of_order) = Default::default();
        let empty = Reassembly { from, epoch, number, tag, content, pieces, bytes, out_of_order };
        let reassembly = self.assembling.entry(number).or_insert(empty);
        if (index as usize) < reassembly.pieces.len()
            || reassembly.out_of_order.contains_key(&index)
        {
            return false;
        }
        self.heard_in = self.heard_in.max(Some(epoch));
        self.in_flight.receive(body.len() as u64);
        reassembly.out_of_order.insert(index, body);
        while let Some(body) = reassembly.out_of_order.remove(&(reassembly.pieces.len() as u32)) {
            let offset = reassembly.bytes;
            reassembly.bytes += body.len();
            reassembly.pieces.push((offset, body));
        }
        true
    }

    /// The next message in the order sent, if it is whole.
    pub fn poll_reassembly(&mut self) -> Option<Reassembly> {
        let number = self.released as u32;
        self.assembling.get(&number).filter(|it| it.bytes as u64 == it.content.bytes())?;
        self.released += 1;
        self.assembling.remove(&number)
    }

    /// Says what has arrived, once a message is whole or `step_bytes` have come.
    pub fn poll_arrived(&mut self, step_bytes: u64) -> Option<StreamMessage> {
        let has_news = std::mem::replace(&mut self.told, self.released) < self.released;
        let bytes = self.in_flight.poll_total(if has_news { 0 } else { step_bytes })?;
        Some(StreamMessage::Arrived { bytes, messages: self.released })
    }

    /// Notes that a message is unread no more, and now and then has its sender told how much is not.
    pub fn take(&mut self, bytes: u64) -> Option<StreamMessage> {
        self.unread.receive(bytes);
        self.unread.poll_total(STEP_BYTES).map(StreamMessage::Taken)
    }

    /// The same at once, if there is news.
    pub fn tell_taken(&mut self) -> Option<StreamMessage> {
        self.unread.poll_total(1).map(StreamMessage::Taken)
    }

    pub fn stop_sending(&mut self, garbage: &mut Garbage) {
        self.dealt = 0;
        std::mem::take(&mut self.outgoing).into_iter().for_each(|it| garbage.add(it.bodies));
    }

    pub fn discard(mut self, garbage: &mut Garbage) {
        self.stop_sending(garbage);
        self.assembling.into_values().for_each(|reassembly| reassembly.discard(garbage));
    }
}

impl Reassembly {
    pub fn discard(self, garbage: &mut Garbage) {
        garbage.add(self.pieces);
        garbage.add(self.out_of_order);
    }
}
