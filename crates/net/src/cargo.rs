//! Tells a train's cargo from the datagrams that hold frames.
//!
//! ```text
//! envelope  frames...  head  padding  cargo... | cargo... | cargo...
//! ```
//!
//! Cargo has no headers, so only its source address and its order say which train it belongs to.
//! Neither is believed: the train's tag decides.

use std::net::SocketAddr;

use graywire_engine::{FrameCarrier, TrainId};
use graywire_wire::Time;
use graywire_wire::datagram::{ENVELOPE_BYTES, Envelope, PREFIX_BYTES};
use graywire_wire::frame::KEEPALIVE_BYTES;
use rustc_hash::FxHashMap;

/// Where in its slot a datagram begins. That puts the payload of a message's first frame at the
/// start of a cache line, and just leaves room for the largest datagram.
pub(super) const SKEW_BYTES: usize = 25;
/// What an envelope that is not sealed has for a tag. Cargo that happens to look like such an
/// envelope only costs its train.
pub const MARK: u32 = 0x6b1f_d3a7;
const LINE_BYTES: usize = 64;
/// A train is remembered until at least so many other addresses have begun one.
const REMEMBERED_SOURCES: usize = 1024;

/// Where cargo begins in a datagram whose frames end here: on a cache line, once it is received.
pub fn start_after(frames_end: usize) -> usize {
    (frames_end + SKEW_BYTES).next_multiple_of(LINE_BYTES) - SKEW_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part<'a> {
    /// An envelope and its frames, unchecked.
    Frames(&'a [u8]),
    /// With the session's number that its head's envelope had.
    Cargo(u32, TrainId, &'a [u8]),
}

impl Part<'_> {
    pub fn give_to(self, carrier: &mut FrameCarrier, now: Time) {
        match self {
            Self::Frames(datagram) => from_peer(carrier, now, datagram),
            Self::Cargo(_, train, cargo) => carrier.handle_cargo(now, train, cargo),
        }
    }
}

/// Anyone can forge an envelope, so nothing in one is believed. Nor is anything after a frame that is invalid, of which
/// one datagram could hold thousands.
pub fn from_peer(carrier: &mut FrameCarrier, now: Time, datagram: &[u8]) {
    let mut frames = Envelope::open(datagram).into_iter().flat_map(|(_, frames)| frames).peekable();
    if frames.peek().is_none() {
        // So that it is counted as invalid.
        carrier.handle_frame(now, &[]);
    }
    let invalid = carrier.frames_invalid;
    while let Some(frame) = frames.next_if(|_| carrier.frames_invalid == invalid) {
        // Only a switch sends a frame with no header.
        carrier.handle_frame(now, if frame.len() < KEEPALIVE_BYTES { &[] } else { frame });
    }
}

/// The latest train from each source of one socket, in a newer and an older generation.
#[derive(Default)]
pub struct LatestTrains([FxHashMap<Option<SocketAddr>, (Envelope, TrainId)>; 2]);

impl LatestTrains {
    /// Shows `take` the parts of a `run` of datagrams of `segment_bytes` each.
    pub fn split<'a>(
        &mut self,
        from: Option<SocketAddr>,
        (mut run, segment_bytes): (&'a [u8], usize),
        mut take: impl FnMut(Part<'a>),
    ) {
        let mut latest = self.0.iter().find_map(|it| it.get(&from).copied());
        while let Some(first) = run.chunks(segment_bytes).next() {
            let mut start = 0;
            if latest.is_none() || has_frames(first) {
                let found = find_head(first);
                take(Part::Frames(found.map_or(first, |(end, _)| &first[..end])));
                let Some((end, train)) = found else {
                    run = &run[first.len()..];
                    continue;
                };
                self.remember(from, train);
                (start, latest) = (start_after(end).min(first.len()), Some(train));
            }
            let Some((head, train)) = latest else { return };
            let rest = run.chunks(segment_bytes).skip(1).take_while(|it| !has_frames(it));
            let end = first.len() + rest.map(<[u8]>::len).sum::<usize>();
            take(Part::Cargo(head.boot, train.sent_from(from), &run[start..end]));
            run = &run[end..];
        }
    }

    fn remember(&mut self, from: Option<SocketAddr>, train: (Envelope, TrainId)) {
        if self.0[0].len() >= REMEMBERED_SOURCES {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(from, train);
    }
}

/// Whether `datagram` has an envelope. It may be anybody's, since an address passes from one process to another.
fn has_frames(datagram: &[u8]) -> bool {
    Envelope::open(datagram).is_some_and(|(it, _)| (it.tag, it.receipt) == (MARK, None))
}

/// Where a train's head ends in `datagram`, if it has one.
fn find_head(datagram: &[u8]) -> Option<(usize, (Envelope, TrainId))> {
    let ((envelope, mut frames), mut end) = (Envelope::open(datagram)?, ENVELOPE_BYTES);
    frames.find_map(|frame| {
        end += PREFIX_BYTES + frame.len();
        Some((end, (envelope, TrainId::of(frame)?)))
    })
}

#[cfg(test)]
mod tests {
    use graywire_engine::{Heap, Outbound};
    use graywire_wire::FrameKind;
    use graywire_wire::frame::{HEADER_BYTES, seal};
    use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
    use std::os::fd::AsFd;

    use super::super::batch::{Batch, DatagramPath};
    use super::super::socket::{DatagramSocket, RecvBatch};
    use super::super::source_ports::SourcePorts;
    use super::*;
    use graywire_shm::heap::SharedHeap;

    /// Some cargo is spliced, and some is too small, too large for one packet, or all zeros.
    #[test]
    fn cargo_and_the_frames_between_come_apart_with_offload_or_without() {
        let bind = || DatagramSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (sender, receiver, heap) = (bind(), bind(), SharedHeap::create(1).unwrap().0);
        let to = Some(DatagramPath { to: receiver.address().unwrap(), max_bytes: usize::MAX });
        let (mut arrivals, ports) = (RecvBatch::new(heap.clone()), SourcePorts::default());
        for (datagram_bytes, segments) in [(1472, 64), (8972, 64), (8972, 1), (548, 64)] {
            let envelope = Envelope { tag: MARK, ..Envelope::default() };
            let segments = sender.max_segments().min(segments);
            let mut batch = Batch::new(envelope, datagram_bytes, datagram_bytes, segments);
            batch.splice_from(heap.clone());
            for (number, bytes) in (0_u8..).zip([50_000, 1, 1342, 2684, 40_001, 61_440, 100_000]) {
                let mut block = heap.allocate(bytes);
                let values = (0..251).cycle().map(|it: u8| it.wrapping_mul(number));
                (*block).as_mut().iter_mut().zip(values).for_each(|(to, it)| *to = it);
                let cargo = block.freeze(bytes);
                let mut kinds = [FrameKind::Ack, FrameKind::Train, FrameKind::Data].into_iter();
                batch.fill(&ports, |out| {
                    let kind = kinds.next()?;
                    out[HEADER_BYTES..][..8].fill(number);
                    let cargo = (kind == FrameKind::Train).then(|| cargo.clone());
                    Some((to, Outbound { cargo, ..(1, seal(out, kind, 0, 1, 8)).into() }))
                });
                batch.send(&sender, &ports);

                let (mut heads, mut found) = (Vec::new(), Vec::new());
                while heads.len() < 3 {
                    let readable = PollFd::new(receiver.as_fd(), PollFlags::POLLIN);
                    assert_eq!(poll(&mut [readable], PollTimeout::from(30_000_u16)), Ok(1));
                    receiver.receive(&mut arrivals);
                    arrivals.drain(|run| {
                        assert!(run.datagrams().all(|it| it.len() <= datagram_bytes));
                        run.parts(|part| match part {
                            Part::Frames(it) => {
                                heads.extend(Envelope::open(it).unwrap().1.map(TrainId::of))
                            }
                            Part::Cargo(_, train, it) => {
                                let from = sender.address().ok();
                                let sent = heads.iter().map(|&it| Some(it?.sent_from(from)));
                                assert!(sent.eq([None, Some(train)]));
                                found.extend_from_slice(it);
                            }
                        });
                    });
                }
                assert!(found == cargo, "{bytes} bytes in datagrams of {datagram_bytes}");
            }
        }
    }

    #[test]
    fn another_rank_is_heard_at_the_address_of_a_train() {
        let (mut trains, from) = (LatestTrains::default(), Some(([1; 4], 1).into()));
        for (link, kind) in [(3, FrameKind::Train), (4, FrameKind::Data)] {
            let (envelope, mut frame) =
                (Envelope { link, tag: MARK, ..Envelope::default() }, [0; 18]);
            seal(&mut frame, kind, link, 1, 8);
            let datagram = [&envelope.to_bytes()[..], &[18, 0], &frame].concat();
            let mut parts = Vec::new();
            trains.split(from, (&datagram, 1400), |part| parts.push(part));
            assert_eq!(parts[0], Part::Frames(&datagram));
        }
    }

    #[test]
    fn a_flood_of_sources_is_forgotten_and_a_recent_one_is_not() {
        let mut head = [0; 18];
        seal(&mut head, FrameKind::Train, 0, 1, 8);
        let datagram = [&Envelope::default().to_bytes()[..], &[18, 0], &head].concat();
        let (mut trains, source) = (LatestTrains::default(), |port| Some(([1; 4], port).into()));
        (0..5000).for_each(|port| trains.split(source(port), (&datagram, 1400), drop));
        for (port, is_known) in [(0, false), (4000, true)] {
            trains.split(source(port), (&[7; 100], 1400), |part| {
                assert_eq!(matches!(part, Part::Cargo(..)), is_known);
            });
        }
    }
}
