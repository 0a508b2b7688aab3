//! Packet coalescing and UDP segmentation offload (GSO), as in QUIC stacks: as few trips through the kernel as can be.
//!
//! The engine writes frames one after another into an arena, except for large payloads, which stay in
//! their messages. Nothing is moved: a *train* lists the spans that go to one address. A train is one datagram, or with segmentation offload
//! many of equal size, which the kernel carries as one for as long as it can.

use std::io::IoSlice;
use std::net::SocketAddr;
use std::ops::Range;

use bytes::Bytes;
use graywire_engine::{Batching, Outbound};
use graywire_wire::datagram::{Addressee, ENVELOPE_BYTES, Envelope, MAX_BYTES, PREFIX_BYTES};
use graywire_wire::frame::path_of;
use graywire_wire::{Key, Time};
use smallvec::SmallVec;

use super::socket::{DatagramSocket, Outgoing, Sent};
use super::source_ports::SourcePorts;
use super::splice::{DatagramParts, Splicer};
use crate::now;
use crate::tuning::SEND_PATIENCE;

/// Enough to share out the cost of a system call, and little enough to stay in cache.
const ARENA_BYTES: usize = 256 << 10;
/// Well within the kernel's limit on the pieces of one message.
const MAX_SPANS: usize = 512;
/// How far back to look for a train to the same address.
const OPEN_TRAINS: usize = 32;

/// Where a frame goes, and the largest datagram that is known to get there.
#[derive(Clone, Copy)]
pub struct DatagramPath {
    pub to: SocketAddr,
    pub max_bytes: usize,
}

enum Span {
    Arena(Range<usize>),
    Payload(Bytes),
}

struct GsoBatch {
    to: SocketAddr,
    /// The index of its source port.
    from: usize,
    spans: SmallVec<[Span; 4]>,
    bytes: usize,
    datagrams: usize,
    /// The size of every datagram but the last, once there are two.
    segment_bytes: usize,
    last_bytes: usize,
}

/// Where a frame goes in a train.
enum Fit {
    LastDatagram,
    NewDatagram,
}

pub struct Batch {
    /// Frames from the front, and their envelopes from the back.
    arena: Vec<u8>,
    trains: Vec<GsoBatch>,
    /// How many trains the kernel has taken.
    sent: usize,
    /// Since when it has had no room for the next.
    blocked_since: Option<Time>,
    envelope: Envelope,
    /// How envelopes are sealed, if their receiver believes them.
    pub seal: Option<(Key, Addressee)>,
    datagram_bytes: usize,
    frame_room: usize,
    max_segments: usize,
    splicer: Option<Splicer>,
}

impl Batch {
    pub fn new(
        envelope: Envelope,
        datagram_bytes: usize,
        frame_room: usize,
        max_segments: usize,
    ) -> Self {
        let arena = vec![0; ARENA_BYTES + frame_room];
        Self {
            arena,
            trains: Vec::new(),
            sent: 0,
            blocked_since: None,
            envelope,
            seal: None,
            datagram_bytes,
            frame_room,
            max_segments,
            splicer: (max_segments > 1).then(|| Splicer::new(frame_room)).flatten(),
        }
    }

    pub fn set_receipt(&mut self, receipt: Option<u16>) {
        self.envelope.receipt = receipt;
    }

    /// Later datagrams are for the session of this number, and of at most this size.
    pub fn address_session(&mut self, number: u32, datagram_bytes: usize) {
        (self.envelope.boot, self.datagram_bytes) = (number, datagram_bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.trains.is_empty()
    }

    /// Takes frames from `poll` until it has none, or returns true if the arena fills first.
    pub fn fill(
        &mut self,
        ports: &SourcePorts,
        mut poll: impl FnMut(&mut [u8]) -> Option<(Option<DatagramPath>, Outbound)>,
    ) -> bool {
        let mut free = 0..self.arena.len();
        while free.len() >= PREFIX_BYTES + self.frame_room + ENVELOPE_BYTES {
            let (prefix, out) = self.arena[free.start..].split_at_mut(PREFIX_BYTES);
            let Some((to, frame)) = poll(&mut out[..self.frame_room]) else {
                return false;
            };
            let from = ports.index_of(path_of(out));
            prefix.copy_from_slice(&(frame.length as u16).to_le_bytes());
            let span = free.start..free.start + PREFIX_BYTES + frame.length;
            free.start = span.end;
            if let Some(to) = to {
                self.place(from, to, &span, &mut free).append_frame(span, frame);
            }
        }
        true
    }

    /// A train whose last datagram has room for the frame at this place in the arena.
    fn place(
        &mut self,
        from: usize,
        DatagramPath { to, max_bytes }: DatagramPath,
        frame: &Range<usize>,
        free: &mut Range<usize>,
    ) -> &mut GsoBatch {
        let mut recent = self.trains.iter().enumerate().rev().take(OPEN_TRAINS);
        let latest = recent.find(|(_, train)| train.to == to && train.from == from);
        // An emulated link loses frames one by one, however they ride.
        let batching = self.seal.map_or_else(
            || Batching::of(&self.arena[frame.start + PREFIX_BYTES..frame.end]),
            |_| Batching::Shared,
        );
        let found = latest.and_then(|(index, train)| {
            Some((index, self.fit(train, frame.len(), max_bytes, batching)?))
        });
        let (index, fit) = found.unwrap_or_else(|| {
            self.trains.push(GsoBatch {
                to,
                from,
                spans: SmallVec::new(),
                bytes: 0,
                datagrams: 0,
                segment_bytes: 0,
                last_bytes: 0,
            });
            (self.trains.len() - 1, Fit::NewDatagram)
        });
        let train = &mut self.trains[index];
        if let Fit::NewDatagram = fit {
            free.end -= ENVELOPE_BYTES;
            let envelope = free.end..free.end + ENVELOPE_BYTES;
            let sealed = self.seal.map(|(key, to)| self.envelope.sealed(&key, to));
            self.arena[envelope.clone()]
                .copy_from_slice(&sealed.unwrap_or(self.envelope).to_bytes());
            train.segment_bytes = std::mem::take(&mut train.last_bytes);
            train.datagrams += 1;
            train.append(envelope);
        }
        self.envelope.frames_before = self.envelope.frames_before.wrapping_add(1);
        train
    }

    fn fit(
        &self,
        train: &GsoBatch,
        bytes: usize,
        max_bytes: usize,
        batching: Batching,
    ) -> Option<Fit> {
        // A probe that is too large for the path must take nothing with it.
        if batching == Batching::OwnMessage
            || train.last_bytes > max_bytes
            || train.bytes + ENVELOPE_BYTES + bytes > MAX_BYTES - 20
            || train.spans.len() >= MAX_SPANS
        {
            return None;
        }
        let is_single = train.datagrams == 1;
        let limit =
            if is_single { self.datagram_bytes.min(max_bytes) } else { train.segment_bytes };
        if batching == Batching::Shared && train.last_bytes + bytes <= limit {
            return Some(Fit::LastDatagram);
        }
        let is_even = is_single || train.last_bytes == train.segment_bytes;
        let has_room =
            train.datagrams < self.max_segments && ENVELOPE_BYTES + bytes <= train.last_bytes;
        (is_even && has_room).then_some(Fit::NewDatagram)
    }

    /// Hands the kernel all that it will take. What it refuses outright, or for long, is lost, as on any wire.
    pub fn send(&mut self, first: &DatagramSocket, ports: &SourcePorts) {
        while self.sent < self.trains.len() {
            let blocked_since = self.blocked_since.take();
            let socket = ports.socket(first, self.trains[self.sent].from);
            match self.splice_next(socket).unwrap_or_else(|| self.copy_next(socket)) {
                Sent::Taken(count) => self.sent += count,
                Sent::Blocked if blocked_since.is_some_and(|at| now() - at > SEND_PATIENCE) => {
                    break;
                }
                Sent::Blocked => {
                    self.blocked_since = blocked_since.or_else(|| Some(now()));
                    return;
                }
                Sent::Refused => {
                    first.pin_again();
                    self.sent += 1;
                }
                Sent::CannotSegment => {
                    self.max_segments = 1;
                    self.sent += 1;
                }
            }
        }
        self.trains.clear();
        self.sent = 0;
    }

    /// `None` if the next train must be copied after all.
    fn splice_next(&mut self, socket: &DatagramSocket) -> Option<Sent> {
        let (splicer, train) = (self.splicer.as_mut()?, &self.trains[self.sent]);
        if !train.is_for_splicing() {
            return None;
        }
        let slices: SmallVec<[_; 8]> = train.slices(&self.arena).map(IoSlice::new).collect();
        let [head @ .., payload, trailer] = &slices[..] else { return None };
        let trailer = (**trailer).try_into().ok()?;
        let sent = splicer.send(socket, train.to, DatagramParts { head, payload, trailer });
        if sent.is_none() {
            self.splicer = None;
        }
        sent
    }

    /// Sends the next train, and all that follow it until one that is for splicing or from another port.
    fn copy_next(&self, socket: &DatagramSocket) -> Sent {
        let (next, later) = self.trains[self.sent..].split_at(1);
        let is_copied = |train: &&GsoBatch| {
            train.from == next[0].from && (self.splicer.is_none() || !train.is_for_splicing())
        };
        socket.send(next.iter().chain(later.iter().take_while(is_copied)).map(|train| Outgoing {
            to: train.to,
            spans: train.slices(&self.arena),
            segment_bytes: train.segment_bytes,
        }))
    }
}

impl GsoBatch {
    /// `span` is the frame's place in the arena, with its prefix.
    fn append_frame(&mut self, span: Range<usize>, frame: Outbound) {
        let (hole, start) = (frame.hole(), span.start + PREFIX_BYTES);
        let Some(payload) = frame.payload else { return self.append(span) };
        self.append(span.start..start + hole.start);
        self.bytes += payload.len();
        self.last_bytes += payload.len();
        self.spans.push(Span::Payload(payload));
        self.append(start + hole.end..span.end);
    }

    fn is_for_splicing(&self) -> bool {
        let [.., Span::Payload(payload), Span::Arena(_)] = &self.spans[..] else { return false };
        self.datagrams == 1 && Splicer::suits(payload)
    }

    fn slices<'a>(&'a self, arena: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.spans.iter().map(|span| match span {
            Span::Arena(range) => &arena[range.clone()],
            Span::Payload(bytes) => &bytes[..],
        })
    }

    fn append(&mut self, span: Range<usize>) {
        self.bytes += span.len();
        self.last_bytes += span.len();
        match self.spans.last_mut() {
            Some(Span::Arena(last)) if last.end == span.start => last.end = span.end,
            _ => self.spans.push(Span::Arena(span)),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Cuts the trains as the kernel would, and reads the frames back.
        #[test]
        fn every_frame_arrives_in_order_within_the_mtu(
            frames in prop::collection::vec((0..3_u16, prop_oneof![Just(1400), 1..1400_usize]), 0..150),
            max_segments in prop_oneof![Just(1), Just(64)],
        ) {
            let mut batch = Batch::new(Envelope::default(), 1472, 1454, max_segments);
            let mut source = frames.iter().zip(0_u8..);
            batch.fill(&SourcePorts::default(), |out| {
                let (&(port, length), number) = source.next()?;
                out[..length].fill(number);
                let payload = (number % 2 == 0 && length > 20).then(|| vec![number; length - 20].into());
                let frame = Outbound { to: 0, length, payload };
                out[frame.hole()].fill(!number);
                Some((Some(DatagramPath { to: ([127, 0, 0, 1], port).into(), max_bytes: usize::MAX }), frame))
            });
            let mut arrived = Vec::new();
            for train in &batch.trains {
                let bytes: Vec<u8> = train.slices(&batch.arena).flatten().copied().collect();
                let cut = if train.segment_bytes == 0 { bytes.len() } else { train.segment_bytes };
                prop_assert!(cut <= 1472 && bytes.len() <= MAX_BYTES && bytes.len().div_ceil(cut) <= max_segments);
                for datagram in bytes.chunks(cut) {
                    let opened = Envelope::open(datagram).unwrap().1;
                    arrived.extend(opened.map(|frame| (train.to.port(), frame.to_vec())));
                }
            }
            let mut sent: Vec<_> = frames.iter().zip(0_u8..).map(|(&(port, length), n)| (port, vec![n; length])).collect();
            sent.sort_by_key(|frame| frame.0);
            arrived.sort_by_key(|frame| frame.0);
            prop_assert!(arrived == sent);
        }
    }
}
