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
use graywire_os::now;
use graywire_os::tuning::SEND_PATIENCE;
use graywire_shm::heap::SharedHeap;
use graywire_wire::datagram::{Addressee, ENVELOPE_BYTES, Envelope, MAX_BYTES, PREFIX_BYTES};
use graywire_wire::frame::{MAX_OVERHEAD_BYTES, path_of};
use graywire_wire::{Key, Time};
use smallvec::SmallVec;

use super::cargo;
use super::socket::{DatagramSocket, Outgoing, Sent};
use super::source_ports::SourcePorts;
use super::splice::{DatagramParts, Splicer};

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

/// The payload of a frame that fills a datagram.
pub fn frame_bytes(datagram_bytes: usize) -> usize {
    datagram_bytes.saturating_sub(ENVELOPE_BYTES + PREFIX_BYTES + MAX_OVERHEAD_BYTES)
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
    /// Whether it ends in a message's cargo, after which no frame may follow.
    has_cargo: bool,
    /// Whether no cargo may follow, as after other cargo, or a probe that must meet its own fate.
    is_closed: bool,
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
    /// Whether cargo fills its datagrams. If not, a route that carries full frames carries it too.
    fills_datagrams: bool,
    /// With the only memory that the kernel may go on reading after a send.
    splicer: Option<(Splicer, SharedHeap)>,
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
            fills_datagrams: true,
            splicer: None,
        }
    }

    /// Sends large payloads that lie in `heap` by reference.
    pub fn splice_from(&mut self, heap: SharedHeap) {
        self.splicer = (self.max_segments > 1).then(Splicer::new).flatten().zip(Some(heap));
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
        let (mut free, mut cargo_bytes) = (0..self.arena.len(), 0);
        while free.len() >= cargo_bytes + PREFIX_BYTES + self.frame_room + ENVELOPE_BYTES {
            let (prefix, out) = self.arena[free.start..].split_at_mut(PREFIX_BYTES);
            let Some((to, mut frame)) = poll(&mut out[..self.frame_room]) else {
                return false;
            };
            let from = ports.index_of(path_of(out));
            prefix.copy_from_slice(&(frame.length as u16).to_le_bytes());
            let span = free.start..free.start + PREFIX_BYTES + frame.length;
            free.start = span.end;
            cargo_bytes += frame.whole_bytes() - frame.length;
            match (to, frame.cargo.take()) {
                (Some(to), None) => {
                    self.place(from, to, &span, &mut free).append_frame(span, frame)
                }
                (Some(to), Some(cargo)) => self.place_cargo((from, to.to), span, cargo, &mut free),
                (None, _) => {}
            }
        }
        true
    }

    /// Adds the `head` at this place in the arena, and its `cargo` in as few messages as can be.
    fn place_cargo(
        &mut self,
        (from, to): (usize, SocketAddr),
        head: Range<usize>,
        mut cargo: Bytes,
        free: &mut Range<usize>,
    ) {
        let segment_bytes = match self.fills_datagrams {
            true => self.datagram_bytes.min(MAX_BYTES - 20),
            false => frame_bytes(self.datagram_bytes) + ENVELOPE_BYTES,
        };
        let most_bytes = self.max_segments.min((MAX_BYTES - 20) / segment_bytes) * segment_bytes;
        // Small frames that were just written, such as acknowledgements, ride in front.
        let shares = |it: &GsoBatch| {
            (it.datagrams, it.is_closed) == (1, false)
                && cargo::start_after(it.bytes + head.len()) <= segment_bytes
        };
        let shared = self.latest(from, to).filter(|&it| shares(&self.trains[it]));
        let mut place = shared.unwrap_or(self.trains.len());
        let mut train = shared.map_or_else(|| GsoBatch::new(from, to), |it| self.trains.remove(it));
        if train.datagrams == 0 {
            train.append(self.write_envelope(free));
        }
        train.append(head);
        train.refer(Bytes::from_static(&[0; 64][..cargo::start_after(train.bytes) - train.bytes]));
        while !cargo.is_empty() {
            let bytes = Splicer::most_bytes(&cargo, false).min(most_bytes - train.bytes);
            train.refer(cargo.split_to(bytes));
            train.datagrams = train.bytes.div_ceil(segment_bytes);
            (train.has_cargo, train.is_closed) = (true, true);
            train.segment_bytes = if train.datagrams > 1 { segment_bytes } else { 0 };
            self.trains.insert(place, std::mem::replace(&mut train, GsoBatch::new(from, to)));
            place += 1;
        }
    }

    /// The last train from this port to this address, if it is recent.
    fn latest(&self, from: usize, to: SocketAddr) -> Option<usize> {
        let mut recent = (0..self.trains.len()).rev().take(OPEN_TRAINS);
        recent.find(|&it| (self.trains[it].from, self.trains[it].to) == (from, to))
    }

    fn write_envelope(&mut self, free: &mut Range<usize>) -> Range<usize> {
        free.end -= ENVELOPE_BYTES;
        let place = free.end..free.end + ENVELOPE_BYTES;
        let sealed = self.seal.map(|(key, to)| self.envelope.sealed(&key, to));
        self.arena[place.clone()].copy_from_slice(&sealed.unwrap_or(self.envelope).to_bytes());
        place
    }

    /// A train whose last datagram has room for the frame at this place in the arena.
    fn place(
        &mut self,
        from: usize,
        DatagramPath { to, max_bytes }: DatagramPath,
        frame: &Range<usize>,
        free: &mut Range<usize>,
    ) -> &mut GsoBatch {
        // An emulated link loses frames one by one, however they ride.
        let batching = self.seal.map_or_else(
            || Batching::of(&self.arena[frame.start + PREFIX_BYTES..frame.end]),
            |_| Batching::Shared,
        );
        let found = self.latest(from, to).and_then(|index| {
            Some((index, self.fit(&self.trains[index], frame.len(), max_bytes, batching)?))
        });
        let (index, fit) = found.unwrap_or_else(|| {
            self.trains.push(GsoBatch::new(from, to));
            (self.trains.len() - 1, Fit::NewDatagram)
        });
        let envelope = matches!(fit, Fit::NewDatagram).then(|| self.write_envelope(free));
        let train = &mut self.trains[index];
        if let Some(envelope) = envelope {
            train.segment_bytes = std::mem::take(&mut train.last_bytes);
            train.datagrams += 1;
            train.append(envelope);
        }
        train.is_closed |= batching != Batching::Shared;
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
            || train.has_cargo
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
                    let train = &self.trains[self.sent];
                    match train.has_cargo && train.segment_bytes == self.datagram_bytes {
                        true => self.fills_datagrams = false,
                        false => self.max_segments = 1,
                    }
                    self.sent += 1;
                }
            }
        }
        self.trains.clear();
        self.sent = 0;
    }

    /// `None` if the next train must be copied after all.
    fn splice_next(&mut self, socket: &DatagramSocket) -> Option<Sent> {
        let train = Some(&self.trains[self.sent])
            .filter(|it| self.is_for_splicing(it) && socket.is_bound())?;
        let mut slices: SmallVec<[_; 8]> = train.slices(&self.arena).map(IoSlice::new).collect();
        let (trailer, segment_bytes) = match train.has_cargo {
            true => (None, train.segment_bytes),
            false => (Some((*slices.pop()?).try_into().ok()?), 0),
        };
        let segment_bytes = if segment_bytes > 0 { segment_bytes } else { train.bytes };
        let (payload, head) = slices.split_last()?;
        let parts = DatagramParts { head, payload, trailer, segment_bytes };
        let sent = self.splicer.as_mut()?.0.send(socket, train.to, parts);
        if sent.is_none() {
            self.splicer = None;
        }
        sent
    }

    fn is_for_splicing(&self, train: &GsoBatch) -> bool {
        let payload = match &train.spans[..] {
            [.., Span::Payload(cargo)] => cargo,
            [.., Span::Payload(payload), Span::Arena(_)] if train.datagrams == 1 => payload,
            _ => return false,
        };
        // A splice takes several calls, between which another thread could send by a further port.
        train.from == 0
            && Splicer::suits(payload, !train.has_cargo)
            && self.splicer.as_ref().is_some_and(|it| it.1.mapping().offset_of(payload).is_some())
    }

    /// Sends the next train, and all that follow it until one that is for splicing or from another port.
    fn copy_next(&self, socket: &DatagramSocket) -> Sent {
        let (next, later) = self.trains[self.sent..].split_at(1);
        let is_copied =
            |train: &&GsoBatch| train.from == next[0].from && !self.is_for_splicing(train);
        socket.send(next.iter().chain(later.iter().take_while(is_copied)).map(|train| Outgoing {
            to: train.to,
            spans: train.slices(&self.arena),
            segment_bytes: train.segment_bytes,
        }))
    }
}

impl GsoBatch {
    fn new(from: usize, to: SocketAddr) -> Self {
        let (spans, bytes, datagrams, segment_bytes, last_bytes) = Default::default();
        let (has_cargo, is_closed) = (false, false);
        Self { to, from, spans, bytes, datagrams, segment_bytes, last_bytes, has_cargo, is_closed }
    }

    /// `span` is the frame's place in the arena, with its prefix.
    fn append_frame(&mut self, span: Range<usize>, frame: Outbound) {
        let (hole, start) = (frame.hole(), span.start + PREFIX_BYTES);
        let Some(payload) = frame.payload else { return self.append(span) };
        self.append(span.start..start + hole.start);
        self.refer(payload);
        self.append(start + hole.end..span.end);
    }

    fn refer(&mut self, payload: Bytes) {
        self.bytes += payload.len();
        self.last_bytes += payload.len();
        self.spans.push(Span::Payload(payload));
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

    #[test]
    fn cargo_rides_with_the_last_small_frames_for_its_address_and_keeps_their_place() {
        let mut batch = Batch::new(Envelope::default(), 8972, 8954, 64);
        let mut frames = [(1, 0), (2, 0), (3, 100), (1, 100_000), (1, 100)].into_iter();
        batch.fill(&SourcePorts::default(), |out| {
            let (port, cargo_bytes) = frames.next()?;
            out[..40].fill(0);
            let cargo = (cargo_bytes > 0).then(|| vec![0; cargo_bytes].into());
            let to = DatagramPath { to: ([127, 0, 0, 1], port).into(), max_bytes: usize::MAX };
            Some((Some(to), Outbound { to: 0, length: 40, payload: None, cargo }))
        });
        let packets = batch.trains.iter().map(|it| (it.to.port(), it.has_cargo));
        assert!(packets.eq([(1, true), (1, true), (2, false), (3, true), (1, true)]));
    }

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
                let frame = Outbound { to: 0, length, payload, cargo: None };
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
