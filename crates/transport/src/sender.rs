//! The sending end of a flow: a sliding window with tail loss probes (RFC 8985).
//!
//! The sender decides when it needs an acknowledgement, and asks: at the end of each message and a
//! few times a window. No answer that it may be waiting for is held back by a NIC that is idle.

mod answers;
mod retry;
mod trains;

use std::time::Duration;

use graywire_wire::{FrameKind, Rank, Time};

use self::retry::Retry;
use crate::ack::span_segments;
use crate::context::FlowContext;
use crate::coupled::CoupledWindow;
use crate::flight::Scoreboard;
use crate::mtu::MAX_PROBES;
use crate::outbox::{BULK, Outbox, QueuedMessage, SegmentRef, UNCOUPLED};
use crate::path::PathSelector;
use crate::probation::Probation;
use crate::rtt::RttEstimator;
use crate::segment::{MessageHeader, Segment};
use crate::signer::StreamId;
use crate::window::CongestionWindow;
use crate::{FlowId, HEAD_BYTES, Outbound, Recovery, TransportConfig};

/// A flow whose oldest segment has been lost this often is getting nowhere, whatever else arrives. That is long after
/// the search for the path's MTU would have made it smaller.
const HOPELESS_SETBACKS: u32 = 5 * MAX_PROBES;

/// HighwayHash has done with less than this before AEGIS has begun.
const LEAST_AEGIS_BYTES: usize = 1024;

/// What a sender knows that dies with its stream.
struct StreamState {
    stream: StreamId,
    origin: u64,
    flight: Scoreboard,
    /// The receiver's incarnation, once it has answered.
    receiver: Option<u32>,
    /// The weight sent since the last request for an acknowledgement.
    unasked_bytes: usize,
    /// What has gone in trains since the last request or answer. The receiver answers those unasked.
    unasked_train_bytes: usize,
    unanswered_probes: u32,
    /// Whether a timeout has passed since the last answer.
    has_timed_out: bool,
    /// What awaits a place in the window for retries.
    retry: Option<Retry>,
    /// When the first retry since the last answer was given its place.
    retried_at: Option<Time>,
}

impl StreamState {
    fn new(context: &mut FlowContext, peer: Rank) -> Self {
        let stream = context.new_stream(peer);
        Self {
            stream,
            origin: context.signer.origin(stream),
            flight: Scoreboard::default(),
            receiver: None,
            unasked_bytes: 0,
            unasked_train_bytes: 0,
            unanswered_probes: 0,
            has_timed_out: false,
            retry: None,
            retried_at: None,
        }
    }
}

/// Why a segment is being sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    New,
    Repair,
    Probe,
}

/// One flow to one peer.
pub(crate) struct Sender {
    id: FlowId,
    /// Whether it comes under the NIC's coupled window.
    pub is_coupled: bool,
    outbox: Outbox,
    progress: StreamState,
    window: CongestionWindow,
    rtt: RttEstimator,
    path: PathSelector,
    /// When a frame was last sent or usefully answered.
    active_at: Time,
    /// Since when an answer has been owed, if one is.
    awaited_since: Time,
    /// The part of its last thousand frames or so that were repeats.
    pub repeats: f32,
    probe_due: bool,
    /// The size of the last message queued.
    latest_bytes: usize,
    /// Among how many messages this flow's takes turns.
    interleaved: usize,
    /// The least [crowd](QueuedMessage::crowd) of the messages that have been queued since it was last idle.
    crowd: u32,
    /// Whether all of those only check the path.
    has_only_checks: bool,
    /// What the NIC's [backoff](crate::backoff) has it wait, if its own timeout is shorter.
    least_wait: Duration,
    /// The same, on account of its latest round trip.
    delay_wait: Duration,
    /// Whether it has been [hurried](Self::hurry) since its last answer.
    was_hurried: bool,
    probation: Probation,
}

impl Sender {
    pub fn new(context: &mut FlowContext, id: FlowId) -> Self {
        Self {
            id,
            is_coupled: !id.urgent && context.config.is_coupled(id.peer),
            outbox: Outbox::default(),
            progress: StreamState::new(context, id.peer),
            window: CongestionWindow::new(context, id),
            rtt: RttEstimator::new(&context.config),
            path: PathSelector::default(),
            active_at: Time::ZERO,
            awaited_since: Time::ZERO,
            repeats: 0.0,
            probe_due: false,
            latest_bytes: 0,
            interleaved: 0,
            crowd: 0,
            has_only_checks: false,
            least_wait: Duration::ZERO,
            delay_wait: Duration::ZERO,
            was_hurried: false,
            probation: Probation::default(),
        }
    }

    pub fn backlog_bytes(&self) -> usize {
        self.outbox.uncut_bytes()
    }

    /// What counts against the NIC's coupled window.
    pub fn awaited_bytes(&self) -> usize {
        let StreamState { flight, unasked_bytes, has_timed_out, .. } = &self.progress;
        let counts = self.is_coupled && !has_timed_out;
        if counts { flight.flying_bytes().saturating_sub(*unasked_bytes) } else { 0 }
    }

    /// Tells the other threads what is in flight.
    pub fn publish(&mut self) {
        self.window.publish(self.progress.flight.flying_bytes());
    }

    /// If a timeout has passed with no answer, or the answers bring no progress, since when one has been owed.
    pub fn silent_since(&self) -> Option<Time> {
        let StreamState { flight, has_timed_out, .. } = &self.progress;
        let is_unanswered = *has_timed_out && flight.flying_bytes() > 0;
        (is_unanswered || self.is_hopeless()).then_some(self.awaited_since)
    }

    fn is_hopeless(&self) -> bool {
        self.progress.flight.setbacks() >= HOPELESS_SETBACKS
    }

    pub fn push(&mut self, now: Time, context: &FlowContext, message: QueuedMessage) {
        let (is_idle, is_check) =
            (self.outbox.oldest().is_none(), message.kind == FrameKind::PathCheck);
        if is_idle && now - self.active_at > 4 * self.rtt.smoothed() {
            self.window.reopen(&context.config);
        }
        if is_idle && now - self.active_at > self.delay_wait {
            self.delay_wait = Duration::ZERO;
        }
        if is_idle || self.has_only_checks && !is_check {
            (self.has_only_checks, self.least_wait) =
                (is_check, context.backoff.first_wait(now, is_check));
        }
        self.crowd = self.outbox.oldest().map_or(message.crowd, |_| self.crowd.min(message.crowd));
        self.latest_bytes = message.message.body.len();
        self.outbox.push(message);
        self.hold_check(now);
    }

    /// Learns that the peer has been heard again, so that the next probe may well be answered. A
    /// peer that goes on being heard and does not answer is behind, and is left alone.
    pub fn hurry(&mut self) {
        if !std::mem::replace(&mut self.was_hurried, true) {
            self.least_wait = Duration::ZERO;
        }
    }

    pub fn withdraw(&mut self, context: &mut FlowContext, pick: impl FnMut(u64) -> bool) {
        if self.outbox.withdraw(pick) {
            self.restart(context);
        }
        self.hold_check(self.active_at);
    }

    /// Begins every undelivered message again, in a new stream.
    fn restart(&mut self, context: &mut FlowContext) {
        self.outbox.rewind();
        self.path.handle_repeat();
        self.progress = StreamState::new(context, self.id.peer);
        self.window.reopen(&context.config);
        self.probe_due = false;
    }

    /// The order of the message that this flow would work on, if it may send now.
    pub fn turn(&self, config: &TransportConfig) -> Option<u64> {
        if self.probe_due {
            return self.outbox.oldest().map(|order| order & !(BULK | UNCOUPLED));
        }
        self.turn_once_rested(config).filter(|_| self.window.pace.resumes_at().is_none())
    }

    fn turn_once_rested(&self, config: &TransportConfig) -> Option<u64> {
        let StreamState { flight, unasked_bytes, retry, .. } = &self.progress;
        if matches!(retry, Some(Retry::Check(_))) {
            return None;
        }
        // A window that has just shrunk must not strand frames that nobody was asked to acknowledge.
        let flying = flight.flying_bytes();
        if !self.window.admits(flying + segment_bytes(config, self.window.bytes()))
            && flying > *unasked_bytes
        {
            return None;
        }
        if flight.repair().is_some() {
            return self.outbox.oldest();
        }
        let (first, end) = flight.places();
        self.outbox
            .upcoming(self.interleaved)
            .filter(|_| end - first < span_segments(config) as u64)
    }

    /// When to end a rest, or else to probe if nothing is sent or heard before then.
    pub fn deadline(&self, config: &TransportConfig) -> Option<Time> {
        let StreamState { flight, unanswered_probes, .. } = &self.progress;
        // The end of a rest is worth a wake-up only if there will be something to send.
        if let Some(at) = self.window.pace.resumes_at()
            && self.turn_once_rested(config).is_some()
        {
            return Some(at);
        }
        let mut timeout = self.rtt.timeout_among(self.crowd, *unanswered_probes);
        let unanswered_bytes = flight.flying_bytes().max(self.latest_bytes);
        let may_be_held =
            unanswered_bytes <= config.small_bytes() || self.progress.unasked_train_bytes > 0;
        if *unanswered_probes == 0 && may_be_held {
            timeout += config.max_ack_delay();
        }
        (flight.flying_bytes() > 0 && self.progress.retry.is_none())
            .then(|| self.active_at + timeout.max(self.least_wait).max(self.delay_wait))
    }

    /// Acts on the deadline.
    pub fn expire(&mut self, now: Time, context: &mut FlowContext) {
        if self.window.pace.resume() {
            return;
        }
        context.counters.timeouts += 1;
        context.outage.handle_timeout(now);
        self.progress.has_timed_out = true;
        // The longer a flow has been silent, the less likely is its next probe to help.
        self.progress.retry = Some(Retry::Probe(now + (now - self.awaited_since)));
    }

    /// Writes the frame that [`turn`](Self::turn) promised.
    pub fn poll(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        out: &mut [u8],
    ) -> Option<Outbound> {
        let frame_bytes = context.frame_bytes_to(self.id.peer);
        if self.progress.flight.is_repair_over(frame_bytes) {
            // A number always means the same bytes, so only a new stream can cut them smaller.
            self.restart(context);
        }
        if let Some(probe) = self.poll_mtu_probe(now, context, out) {
            return Some(probe);
        }
        let config = &context.config;
        if self.progress.flight.flying_bytes() == 0 && !self.is_hopeless() {
            self.awaited_since = now;
        }
        let coupled_bytes =
            if config.is_coupled(self.id.peer) { context.coupled.bytes() } else { usize::MAX };
        let window_bytes = self.window.bytes().min(coupled_bytes / 2);
        let (place, reason) =
            self.choose(config, segment_bytes(config, window_bytes).min(frame_bytes))?;
        let (cut, serial) =
            self.progress.flight.transmit(now, now.max(context.link_free_at), place);
        (self.active_at, self.progress.retry) = (now, None);
        self.hold_check(now);
        self.interleaved = config.interleaved_messages(context.has_fast_link());
        self.charge(now, &mut context.coupled, weight_bytes(config, cut));
        let ask = self.should_ask(config, window_bytes, cut, reason);
        let StreamState { stream, origin, flight, receiver, unanswered_probes, .. } =
            &self.progress;
        let bare = context.outage.is_on(now)
            || reason == Reason::Probe
                && (cut.bytes as usize > config.max_probe_bytes()
                    || cut.bytes > 0 && *unanswered_probes > 2);
        let (opening, payload) = if bare { (None, &[][..]) } else { self.outbox.read(cut) };
        // A receiver that may not know the stream, being new or restarted, must be told its name.
        let named = opening.is_some() || receiver.is_none() || reason == Reason::Probe;
        let segment = Segment {
            urgent: self.id.urgent,
            ask,
            backlogged: flight.flying_bytes() + self.backlog_bytes() > self.window.even_bytes(),
            bare,
            detour: context.detours.is_wanted(self.id.peer),
            by_aegis: context.allows_trains && payload.len() >= LEAST_AEGIS_BYTES,
            number: origin.wrapping_add(place),
            serial,
            stream: named.then_some(stream.id),
            opening,
            payload,
        };
        context.counters.frames_sent += 1;
        self.repeats += (f32::from(reason == Reason::Repair) - self.repeats) / 1024.0;
        self.probation.handle_frame();
        match reason {
            Reason::New => context.counters.bytes_sent += u64::from(cut.bytes),
            Reason::Repair | Reason::Probe => context.counters.frames_resent += u64::from(!bare),
        }
        let probes = if reason == Reason::Probe { *unanswered_probes } else { 0 };
        let path = if config.repath { self.path.choose(now, probes, &context.firewall) } else { 0 };
        if reason == Reason::Probe && (!bare || cut.bytes == 0) {
            self.path.handle_repeat();
        }
        Some(Outbound {
            to: self.id.peer,
            length: segment.write(
                config,
                &context.signer,
                *stream,
                (if bare { FrameKind::PathCheck } else { self.outbox.kind(cut) }, path),
                out,
            ),
            payload: segment.leaves_hole().then(|| self.outbox.share(cut)),
            cargo: None,
        })
    }

    /// Tells the pacers of what has been sent.
    fn charge(&mut self, now: Time, coupled: &mut CoupledWindow, bytes: usize) {
        let has_more = self.backlog_bytes() > 0;
        self.window.pace.charge(now, bytes, has_more);
        if self.is_coupled {
            coupled.handle_sent(now, bytes, has_more);
        }
    }

    /// A padded frame, if the search for the path's MTU wants one. The next acknowledgement tells its fate.
    fn poll_mtu_probe(
        &mut self,
        now: Time,
        context: &mut FlowContext,
        out: &mut [u8],
    ) -> Option<Outbound> {
        let StreamState { stream, origin, flight, unanswered_probes, .. } = &self.progress;
        let mtu = context.mtus.get_mut(&self.id.peer).filter(|_| *unanswered_probes == 0)?;
        let padding = vec![0; mtu.poll_probe(now, &context.config, self.rtt.timeout(0))?];
        // It has the longest header that a frame can have.
        let segment = Segment {
            urgent: self.id.urgent,
            ask: false,
            backlogged: false,
            bare: true,
            detour: context.detours.is_wanted(self.id.peer),
            by_aegis: false,
            number: origin.wrapping_add(flight.places().0),
            serial: flight.latest_serial(),
            stream: Some(stream.id),
            opening: Some(MessageHeader { body_bytes: 0, head: [0; HEAD_BYTES] }),
            payload: &padding,
        };
        let length = segment.write(
            &context.config,
            &context.signer,
            *stream,
            (FrameKind::PathCheck, self.path.current()),
            out,
        );
        Some(Outbound {
            to: self.id.peer,
            length,
            payload: segment.leaves_hole().then(|| padding.into()),
            cargo: None,
        })
    }

    fn choose(&mut self, config: &TransportConfig, limit_bytes: usize) -> Option<(u64, Reason)> {
        let progress = &mut self.progress;
        if std::mem::take(&mut self.probe_due) {
            progress.unanswered_probes = progress.unanswered_probes.saturating_add(1);
            return Some((progress.flight.tail()?, Reason::Probe));
        }
        if let Some(place) = progress.flight.repair() {
            return Some((place, Reason::Repair));
        }
        let cut = self.outbox.cut(limit_bytes, config.opening_bytes(limit_bytes))?;
        Some((progress.flight.push(cut, weight_bytes(config, cut)), Reason::New))
    }

    fn should_ask(
        &mut self,
        config: &TransportConfig,
        window: usize,
        cut: SegmentRef,
        reason: Reason,
    ) -> bool {
        let unasked = &mut self.progress.unasked_bytes;
        *unasked += weight_bytes(config, cut);
        let ask = cut.last
            || *unasked >= config.ack_interval_bytes(window)
            || reason == Reason::Probe
            || reason == Reason::Repair && config.recovery == Recovery::Selective;
        if ask {
            *unasked = 0;
        }
        ask
    }
}

/// Jumbo frames shrink to fit a small window, so that even a crowded socket has room for all.
fn segment_bytes(config: &TransportConfig, window_bytes: usize) -> usize {
    (window_bytes / 2).min(config.frame_bytes).max(config.grain_bytes())
}

fn weight_bytes(config: &TransportConfig, cut: SegmentRef) -> usize {
    (cut.bytes as usize).max(config.grain_bytes())
}
