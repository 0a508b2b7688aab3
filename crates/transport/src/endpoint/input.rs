//! Checks each frame that arrives, and gives it to its flow.

use bytes::Bytes;
use graywire_wire::{Frame, FrameKind, Rank, Time};

use super::Endpoint;
use crate::ack::Ack;
use crate::detour::{AckCopy, is_ack_copy};
use crate::receiver::{AckUrgency, Receiver};
use crate::segment::Segment;
use crate::signer::StreamId;
use crate::train::{Manifest, TrainId};
use crate::{FlowId, TransportEvent};

impl Endpoint {
    /// Takes a `Data`, `Train` or `Ack` frame.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        let taken = match frame.kind {
            _ if frame.destination != self.context.config.rank => None,
            FrameKind::Data | FrameKind::PathCheck => self.handle_segment(now, frame),
            FrameKind::Train => self.open_train(frame),
            FrameKind::Ack if is_ack_copy(frame.body) => self.handle_copy(now, frame.body),
            FrameKind::Ack => self.handle_ack(now, frame.source, frame.body, Some(frame.path)),
            _ => None,
        };
        self.context.counters.frames_rejected += u64::from(taken.is_none());
    }

    /// Returns `None` if the frame is malformed.
    fn handle_segment(&mut self, now: Time, frame: &Frame<'_>) -> Option<()> {
        let context = &mut self.context;
        let unverified = Segment::parse(&context.config, frame.body)?;
        let segment = &unverified.segment;
        let id = FlowId { peer: frame.source, urgent: segment.urgent };
        let known = self.receivers.get(&id);
        let stream = match (segment.stream, known) {
            (Some(name), _) if known.is_none_or(|it| name >= it.stream().id) => {
                StreamId { source: frame.source, destination: frame.destination, id: name }
            }
            (None, Some(it)) if it.recognises(context, segment) => it.stream(),
            _ => {
                context.counters.frames_discarded += 1;
                return Some(());
            }
        };
        if !context
            .admits(stream, |it, salted| unverified.is_authentic(&it.config, &it.signer, salted))
        {
            return Some(());
        }
        if segment.bare
            && !id.urgent
            && known.is_some_and(|it| self.reticence.ignores(now, it.arrived_at))
        {
            return Some(());
        }
        let new = || Box::new(Receiver::new(context, stream, id.urgent));
        let receiver = self.receivers.entry(id).or_insert_with(new);
        if receiver.stream() != stream {
            receiver.follow(context, stream);
        }
        let urgency = receiver.handle(now, context, segment, frame);
        self.follow_arrival(now, id, urgency);
        Some(())
    }

    /// Likewise. A train never begins a stream, so only a receiver that exists can want one.
    fn open_train(&mut self, frame: &Frame<'_>) -> Option<()> {
        let manifest = Manifest::parse(frame.body)?;
        match self.receivers.get_mut(&FlowId { peer: frame.source, urgent: false }) {
            Some(receiver) => receiver.open_train(&mut self.context, manifest, frame),
            None => self.context.counters.frames_discarded += 1,
        }
        Some(())
    }

    /// Takes the next bytes that have followed the head of `train`.
    pub fn handle_cargo(&mut self, now: Time, train: TrainId, cargo: &[u8]) {
        let id = FlowId { peer: train.source, urgent: false };
        let Some(receiver) = self.receivers.get_mut(&id) else { return };
        let urgency = receiver.handle_cargo(now, &mut self.context, train, cargo);
        if urgency != AckUrgency::Nothing {
            self.follow_arrival(now, id, urgency);
        }
    }

    fn follow_arrival(&mut self, now: Time, id: FlowId, urgency: AckUrgency) {
        self.held.handle_segment(now);
        let until = now + self.context.config.max_ack_delay();
        match urgency {
            AckUrgency::Nothing => {}
            AckUrgency::Soon => self.held.hold(until, id, false),
            AckUrgency::OnceIdle => self.held.hold(until, id, true),
            AckUrgency::Now => self.acks_due.push_back(id),
        }
        if self.context.backoff.handle_heard(id.peer) {
            for urgent in [true, false] {
                self.with_sender(FlowId { urgent, ..id }, |sender, _| sender.hurry());
            }
        }
    }

    /// A copy has no `path`.
    fn handle_ack(&mut self, now: Time, peer: Rank, body: &[u8], path: Option<u8>) -> Option<()> {
        let ack = Ack::parse(body)?;
        let id = FlowId { peer, urgent: ack.urgent };
        let known = self.with_sender(id, |sender, context| {
            if sender.handle_ack(now, context, &ack, (body, path)) && path.is_some() {
                context.detours.note_straight_answer(peer);
            }
        });
        self.context.counters.frames_discarded += u64::from(known.is_none());
        Some(())
    }

    fn handle_copy(&mut self, now: Time, body: &[u8]) -> Option<()> {
        let AckCopy { from, to, ack } = AckCopy::parse(&self.context.signer, body)?;
        if to == self.context.config.rank {
            return self.handle_ack(now, from, ack, None);
        }
        self.context.events.push_back(TransportEvent::AckCopy(to, Bytes::copy_from_slice(body)));
        Some(())
    }

    /// Sends another endpoint's [`TransportEvent::AckCopy`] to NIC `to`, once, or takes it if that is this one.
    pub fn pass_ack(&mut self, now: Time, to: Rank, copy: Bytes) {
        match to == self.context.config.rank {
            true => _ = self.handle_copy(now, &copy),
            false => self.context.detours.push(to, copy),
        }
    }
}
