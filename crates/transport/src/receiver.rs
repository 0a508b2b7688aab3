//! The receiving end of a flow: reassembly, and selective acknowledgements (RFC 2018).
//!
//! Segments that arrive in order are copied straight into their message's block. Under selective
//! repeat, those that arrive beyond a gap wait in buffers of their own until it closes; under
//! go-back-N they are dropped.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_wire::{Direction, Frame, FrameKind, Rank, Time};

use crate::ack::Grant;
use crate::ack::{Ack, MAX_HELD_BYTES, span_segments};
use crate::arrival::Arrival;
use crate::context::FlowContext;
use crate::segment::{MessageHeader, Segment};
use crate::shares::Claim;
use crate::signer::StreamId;
use crate::tally::{FrameCounts, PathCounts};
use crate::train::{Manifest, TrainId};
use crate::tuning::PRESUMED_SENDERS;
use crate::{
    Block, HEAD_BYTES, Recovery, TransportConfig, TransportEvent, TransportMessage, base_rtt, path,
};

/// A message that has begun to arrive.
struct Assembly {
    head: [u8; HEAD_BYTES],
    block: Box<dyn Block>,
    body_bytes: usize,
    filled_bytes: usize,
}

/// A segment that came before its turn.
struct Early {
    opening: Option<MessageHeader>,
    payload: Vec<u8>,
}

/// Whether a segment calls for an acknowledgement, beyond any that is already due.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum AckUrgency {
    Nothing,
    /// With the next frame that goes that way, or after a moment.
    Soon,
    /// Likewise, or as soon as the NIC has nothing else to do.
    OnceIdle,
    Now,
}

/// One stream from one peer.
pub(crate) struct Receiver {
    stream: StreamId,
    urgent: bool,
    expected: u64,
    assembly: Option<Assembly>,
    train: Option<Box<Arrival>>,
    /// Entry `n` is segment `expected + n`.
    early: VecDeque<Option<Early>>,
    /// The serial of the latest frame.
    echo: u16,
    /// The path that it took, or that of the frame which is still owed an answer.
    path: u8,
    /// The highest serial, which a frame that was overtaken does not set back.
    newest: u16,
    /// Whether the latest frame came in a train.
    was_train: bool,
    pub arrived_at: Time,
    /// Frames since the last acknowledgement, and how many of them were marked.
    arrivals: u32,
    marked: u32,
    /// The largest payload among them.
    largest_bytes: usize,
    /// The weight of the messages completed since then.
    unanswered_bytes: usize,
    /// The receive buffer that its frames wait in, and its part in the tallies of that.
    lane: usize,
    claim: Claim,
    ack_due: bool,
    /// Whether the latest frame asked for copies of acknowledgements.
    pub wants_detour: bool,
}

impl Receiver {
    pub fn new(context: &FlowContext, stream: StreamId, urgent: bool) -> Self {
        Self {
            stream,
            urgent,
            expected: context.signer.origin(stream),
            assembly: None,
            train: None,
            early: VecDeque::new(),
            echo: u16::MAX,
            path: 0,
            newest: u16::MAX,
            was_train: false,
            arrived_at: Time::ZERO,
            arrivals: 0,
            marked: 0,
            largest_bytes: 0,
            unanswered_bytes: 0,
            lane: context.lane,
            claim: Claim::default(),
            ack_due: false,
            wants_detour: false,
        }
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Drops what it has of the present stream, in favour of a later one.
    pub fn follow(&mut self, context: &FlowContext, stream: StreamId) {
        *self = Self {
            lane: self.lane,
            claim: std::mem::take(&mut self.claim),
            ack_due: self.ack_due,
            ..Self::new(context, stream, self.urgent)
        };
    }

    /// Whether a segment that does not name its stream is numbered as one of this stream's would be.
    pub fn recognises(&self, context: &FlowContext, segment: &Segment<'_>) -> bool {
        let distance = (segment.number.wrapping_sub(self.expected) as i64).unsigned_abs();
        distance <= span_segments(&context.config) as u64
    }

    /// Takes a segment of this stream, and says what that calls for.
    pub fn handle(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        segment: &Segment<'_>,
        frame: &Frame<'_>,
    ) -> AckUrgency {
        let skipped = self.note_arrival(now, context, segment, frame, (1, segment.payload.len()));
        let is_new = !segment.bare && self.accept(context, segment);
        context.counters.frames_discarded += u64::from(!segment.bare && !is_new);
        if self.ack_due || !segment.ask && skipped <= 0 {
            return AckUrgency::Nothing;
        }
        self.answer(&context.config, segment, is_new && skipped == 0)
    }

    /// Takes a train's head, which was parsed from `frame`.
    pub fn open_train(&mut self, context: &mut FlowContext, manifest: Manifest, frame: &Frame<'_>) {
        let ahead = manifest.number.wrapping_sub(self.expected);
        if manifest.stream != self.stream.id || ahead >= span_segments(&context.config) as u64 {
            context.counters.frames_discarded += 1;
        } else if context.admits(self.stream, |it, salted| {
            Manifest::is_authentic(&it.signer, salted, frame.body)
        }) && self.train.as_ref().is_none_or(|it| it.manifest.precedes(&manifest))
        {
            self.train = Some(Box::new(Arrival::new(manifest, frame)));
        }
    }

    /// Takes the next `cargo` that has followed the head of `id`, and says what that calls for.
    pub fn handle_cargo(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        id: TrainId,
        cargo: &[u8],
    ) -> AckUrgency {
        let Some(train) = self.train.as_mut().and_then(|it| it.admits(id).then_some(it)) else {
            context.counters.frames_discarded += 1;
            return AckUrgency::Nothing;
        };
        let Some(body) = train.add(cargo, &*context.heap) else { return AckUrgency::Nothing };
        let (manifest, frame) = (train.manifest, &{ train.frame });
        self.train = None;
        if !context.digests.is_right(&manifest.digest, &body) {
            // That shows no forgery: datagrams get out of order, and the memory of a message that
            // has been withdrawn is used again.
            context.counters.frames_discarded += 1;
            return AckUrgency::Nothing;
        }
        let frames = manifest.frames();
        if manifest.number != self.expected || self.assembly.is_some() || !self.early.is_empty() {
            let each = |index| self.handle(now, context, &manifest.segment(index, &body), frame);
            return (0..frames).map(each).fold(AckUrgency::Nothing, Ord::max);
        }
        let first = manifest.segment(0, &body);
        let skipped = self.note_arrival(now, context, &first, frame, (frames as u16, body.len()));
        self.expected = self.expected.wrapping_add(frames as u64);
        self.deliver(context, TransportMessage { head: manifest.message.head, body: body.clone() });
        match self.ack_due {
            true => AckUrgency::Nothing,
            false if !manifest.ask && skipped == 0 => AckUrgency::Soon,
            false => self.answer(&context.config, &first, skipped == 0),
        }
    }

    /// Counts so many frames and bytes, from `segment` on, and returns how many serials they skipped.
    fn note_arrival(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        segment: &Segment<'_>,
        frame: &Frame<'_>,
        (frames, bytes): (u16, usize),
    ) -> i16 {
        let marked = frame.congested;
        let skipped = segment.serial.wrapping_sub(self.echo).wrapping_sub(1) as i16;
        let missing = segment.serial.wrapping_sub(self.newest).wrapping_sub(1) as i16;
        let is_train = frame.kind == FrameKind::Train;
        let was_train = std::mem::replace(&mut self.was_train, is_train);
        if missing != 0 {
            let lost = if is_train || was_train { missing.min(1) } else { missing }.max(0) as u32;
            let mut counts = FrameCounts { frames: lost, ..Default::default() };
            // Within a message, the frame before was full. Else it was likely much like this one.
            let each =
                segment.opening.map_or(context.config.frame_bytes, |_| segment.payload.len());
            if missing < 0 {
                // A probe of the path's MTU repeats a serial.
                counts.late = u32::from(!segment.bare);
            } else if marked || self.marked > 0 {
                counts.marked = lost;
            } else {
                (counts.lost, counts.lost_bytes) = (lost, lost * each as u32);
                (counts.runs, counts.long_runs) = (1, u32::from(lost > 1));
            }
            self.count(context, counts);
        }
        self.echo = segment.serial.wrapping_add(frames).wrapping_sub(1);
        self.newest = if missing < 0 { self.newest } else { self.echo };
        self.path = if self.ack_due { self.path } else { frame.path };
        self.wants_detour = segment.detour;
        self.arrived_at = now.min(context.arrived_at);
        self.largest_bytes = self.largest_bytes.max(segment.payload.len());
        self.arrivals = self.arrivals.saturating_add(frames.into());
        self.marked = self.marked.saturating_add(marked.into());
        if std::mem::replace(&mut self.lane, context.lane) != context.lane {
            self.claim = Claim::default();
        }
        if !self.urgent {
            context.shares[self.lane].count(now, &mut self.claim, bytes, segment.backlogged);
        }
        skipped
    }

    fn count(&self, context: &mut FlowContext, counts: FrameCounts) {
        let (peer, direction) = (self.stream.source, Direction::Down);
        context.tally.add(PathCounts { peer, direction, counts });
    }

    /// When to acknowledge `segment`, which `is_next` if it was new and followed no gap.
    fn answer(
        &mut self,
        config: &TransportConfig,
        segment: &Segment<'_>,
        is_next: bool,
    ) -> AckUrgency {
        let is_routine = is_next && self.early.is_empty() && self.assembly.is_none();
        let may_wait = is_routine && !config.max_ack_delay().is_zero();
        if may_wait && !segment.backlogged && self.unanswered_bytes <= config.small_bytes() {
            AckUrgency::Soon
        } else if may_wait && segment.opening.is_some() {
            AckUrgency::OnceIdle
        } else {
            self.ack_due = true;
            AckUrgency::Now
        }
    }

    fn accept(&mut self, context: &mut FlowContext, segment: &Segment<'_>) -> bool {
        let ahead = segment.number.wrapping_sub(self.expected);
        if ahead == 0 {
            if !self.append(context, segment.opening, segment.payload) {
                return false;
            }
            while let Some(early) = self.early.front_mut().and_then(Option::take) {
                self.append(context, early.opening, &early.payload);
            }
            return true;
        }
        let config = &context.config;
        if config.recovery == Recovery::GoBackN || ahead >= span_segments(config) as u64 {
            return false;
        }
        let index = ahead as usize;
        if self.early.len() <= index {
            self.early.resize_with(index + 1, || None);
        }
        let fresh = self.early[index].is_none();
        self.early[index].get_or_insert_with(|| Early {
            opening: segment.opening,
            payload: segment.payload.to_vec(),
        });
        fresh
    }

    /// Adds the expected segment to its message. It refuses one that does not fit, which no sender
    /// would have made.
    fn append(
        &mut self,
        context: &mut FlowContext,
        opening: Option<MessageHeader>,
        payload: &[u8],
    ) -> bool {
        match (opening, &self.assembly) {
            (Some(opening), None) if payload.len() <= opening.body_bytes as usize => {
                self.begin(context, opening, payload);
            }
            (None, Some(it)) if payload.len() <= it.body_bytes - it.filled_bytes => {}
            _ => return false,
        }
        if let Some(it) = &mut self.assembly {
            (*it.block).as_mut()[it.filled_bytes..][..payload.len()].copy_from_slice(payload);
            it.filled_bytes += payload.len();
        }
        if let Some(it) = self.assembly.take_if(|it| it.filled_bytes == it.body_bytes) {
            self.deliver(
                context,
                TransportMessage { head: it.head, body: it.block.freeze(it.body_bytes) },
            );
        }
        self.expected = self.expected.wrapping_add(1);
        self.early.pop_front();
        true
    }

    fn begin(&mut self, context: &mut FlowContext, opening: MessageHeader, payload: &[u8]) {
        let MessageHeader { body_bytes, head } = opening;
        let body_bytes = body_bytes as usize;
        if body_bytes == 0 {
            self.deliver(context, TransportMessage { head, body: Bytes::new() });
        } else if body_bytes == payload.len()
            && let Some(body) = context.heap.adopt(payload)
        {
            self.deliver(context, TransportMessage { head, body });
        } else {
            let block = context.heap.allocate(body_bytes);
            self.assembly = Some(Assembly { head, block, body_bytes, filled_bytes: 0 });
        }
    }

    fn deliver(&mut self, context: &mut FlowContext, message: TransportMessage) {
        self.unanswered_bytes += message.body.len().max(context.config.grain_bytes());
        context.counters.bytes_received += message.body.len() as u64;
        context.events.push_back(TransportEvent::Received(self.stream.source, message));
    }

    /// Writes the acknowledgement that is due, for its usual path unless `path` is given.
    pub fn write_ack(
        &mut self,
        context: &mut FlowContext,
        path: Option<u8>,
        out: &mut [u8],
    ) -> (Rank, usize) {
        self.count(context, FrameCounts { frames: self.arrivals, ..Default::default() });
        let mut held = [0; MAX_HELD_BYTES];
        for (index, early) in self.early.iter().enumerate() {
            held[index / 8] |= u8::from(early.is_some()) << (index % 8);
        }
        let ack = Ack {
            urgent: self.urgent,
            incarnation: context.config.incarnation,
            expected: self.expected,
            echo: self.echo,
            arrived: base_rtt::stamp(self.arrived_at),
            // Urgent flows are not counted.
            grant: if self.urgent {
                Grant::even(PRESUMED_SENDERS / 2)
            } else {
                context.shares[self.lane].grant(&self.claim)
            },
            marked: (255 * u64::from(self.marked)).div_ceil(self.arrivals.max(1).into()) as u8,
            rate: context.shares[self.lane].peak_rate(),
            largest_bytes: std::mem::take(&mut self.largest_bytes).try_into().unwrap_or(u16::MAX),
            held: &held[..self.early.len().div_ceil(8)],
        };
        (self.arrivals, self.marked, self.ack_due) = (0, 0, false);
        self.unanswered_bytes = 0;
        ack.write(&context.signer, self.stream, path.unwrap_or(path::reverse(self.path)), out)
    }
}
