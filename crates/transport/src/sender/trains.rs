//! When a flow may send a message as a [train](crate::train), and the sending of one.

use graywire_wire::{FrameKind, Time};

use super::{Sender, StreamState, weight_bytes};
use crate::ack::span_segments;
use crate::context::FlowContext;
use crate::outbox::QueuedMessage;
use crate::segment::MessageHeader;
use crate::train::{self, Manifest};
use crate::{Outbound, Recovery};

impl Sender {
    /// Whether its turn can be a whole message, as a train. That takes a flow on which nothing is amiss,
    /// and windows beside which a message is small.
    pub fn has_train(&self, now: Time, context: &FlowContext) -> bool {
        let (config, StreamState { flight, receiver, .. }) = (&context.config, &self.progress);
        let is_sound = context.allows_trains
            && !self.id.urgent
            && config.recovery == Recovery::Selective
            && context.has_fast_link()
            && self.probation.is_over()
            && !self.probe_due
            && receiver.is_some()
            && flight.repair().is_none()
            && !context.outage.is_on(now)
            && !context.mtus.contains_key(&self.id.peer);
        is_sound
            && self.outbox.unbegun().is_some_and(|it| {
                let (bytes, (first, end)) = (it.message.body.len(), flight.places());
                let most_bytes = self
                    .window
                    .train_bytes()
                    .min(context.coupled.bytes() / 2)
                    .min(train::MOST_BYTES);
                it.kind == FrameKind::Data
                    && (config.frame_bytes + 1..=most_bytes).contains(&bytes)
                    && (end - first) as usize + bytes / config.frame_bytes < span_segments(config)
            })
    }

    /// The path that its latest frame took.
    pub fn path(&self) -> u8 {
        self.path.current()
    }

    /// Writes the head of the train that it [has](Self::has_train).
    pub fn poll_train(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        out: &mut [u8],
    ) -> Option<Outbound> {
        let QueuedMessage { message, .. } = self.outbox.unbegun()?;
        let (head, body) = (message.head, message.body.clone());
        let (config, StreamState { stream, origin, flight, unasked_train_bytes, .. }) =
            (&context.config, &mut self.progress);
        if flight.flying_bytes() == 0 {
            self.awaited_since = now;
        }
        let (mut first, mut frames, flying_bytes) = (None, 0, flight.flying_bytes());
        while let Some(cut) = self.outbox.cut(config.frame_bytes, 0) {
            let place = flight.push(cut, weight_bytes(config, cut));
            let (_, serial) = flight.transmit(now, now.max(context.link_free_at), place);
            first = first.or(Some((place, serial)));
            frames += 1;
            if cut.last {
                break;
            }
        }
        flight.end_train();
        let ((place, serial), weight_bytes) = (first?, flight.flying_bytes() - flying_bytes);
        *unasked_train_bytes = flying_bytes.min(*unasked_train_bytes) + weight_bytes;
        let ask = *unasked_train_bytes > train::MOST_UNASKED_BYTES
            || !self.window.admits(flight.flying_bytes() + 2 * weight_bytes)
            || !context.coupled.admits(3 * weight_bytes);
        *unasked_train_bytes *= usize::from(!ask);
        let (stream, number) = (*stream, origin.wrapping_add(place));
        let manifest = Manifest {
            ask,
            number,
            serial,
            stream: stream.id,
            backlogged: flight.flying_bytes() + self.outbox.uncut_bytes()
                > self.window.even_bytes(),
            detour: context.detours.is_wanted(self.id.peer),
            message: MessageHeader { body_bytes: body.len() as u32, head },
            digest: context.digests.of(&body),
            frame_bytes: config.frame_bytes as u16,
        };
        (self.active_at, self.interleaved, self.progress.unasked_bytes) = (now, 0, 0);
        self.progress.retry = None;
        self.repeats *= 1.0 - (frames as f32 / 1024.0).min(1.0);
        self.charge(now, &mut context.coupled, weight_bytes);
        context.counters.frames_sent += frames;
        context.counters.bytes_sent += body.len() as u64;
        let path = if config.repath { self.path.choose(now, 0, &context.firewall) } else { 0 };
        let length = manifest.write(&context.signer, stream, path, &body, out);
        Some(Outbound { to: self.id.peer, length, payload: None, cargo: Some(body) })
    }
}
