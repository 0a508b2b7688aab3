//! The sending end of a flow.
//!
//! The sender decides when it needs an acknowledgement, and asks: at the end of each message and a
//! few times a window. No answer that it may be waiting for is held back by a NIC that is idle.

use graywire_wire::{Direction, Rank, Time, prefetch};

use crate::ack::{Ack, span_segments};
use crate::endpoint::Context;
use crate::flight::Flight;
use crate::held::{HOLD, is_unawaited};
use crate::outbox::{Cut, Letter, Outbox};
use crate::path::Path;
use crate::rtt::Rtt;
use crate::segment::Segment;
use crate::signer::Stream;
use crate::waste::Waste;
use crate::window::{Window, grain_bytes};
use crate::{Config, Event, FlowId, Outbound, Recovery};

/// A probe repeats its segment if that is no larger, which saves a round trip when it was lost.
/// Larger repeats could overflow the socket of a peer that is only descheduled.
const MAX_PROBE_BYTES: usize = 4096;
/// The most full frames between requests for an acknowledgement.
const MAX_UNASKED_FRAMES: usize = 32;
/// How many messages a paced NIC works on at once. One at a time, each would be a burst at line rate
/// toward one port. Without pacing the processor is the limit, and long runs to one peer are cheaper.
const INTERLEAVED_MESSAGES: usize = 8;

/// What a sender knows that dies with its stream.
struct Progress {
    stream: Stream,
    origin: u64,
    flight: Flight,
    /// The receiver's incarnation, once it has answered.
    receiver: Option<u32>,
    /// The weight sent since the last request for an acknowledgement.
    unasked_bytes: usize,
    unanswered_probes: u32,
}

impl Progress {
    fn new(context: &mut Context, peer: Rank) -> Self {
        let stream = context.new_stream(peer);
        Self {
            stream,
            origin: context.signer.origin(stream),
            flight: Flight::default(),
            receiver: None,
            unasked_bytes: 0,
            unanswered_probes: 0,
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
    outbox: Outbox,
    progress: Progress,
    window: Window,
    rtt: Rtt,
    path: Path,
    waste: Waste,
    /// When a frame was last sent or usefully answered.
    active_at: Time,
    probe_due: bool,
    /// The size of the last message queued.
    latest_bytes: usize,
}

impl Sender {
    pub fn new(context: &mut Context, id: FlowId) -> Self {
        Self {
            id,
            outbox: Outbox::default(),
            progress: Progress::new(context, id.peer),
            window: Window::new(&context.config),
            rtt: Rtt::new(&context.config),
            path: Path::default(),
            waste: Waste::default(),
            active_at: Time::ZERO,
            probe_due: false,
            latest_bytes: 0,
        }
    }

    /// Asks for all of its state at once.
    pub fn prefetch(&self) {
        prefetch(self);
        self.outbox.prefetch();
        self.progress.flight.prefetch();
    }

    pub fn backlog_bytes(&self) -> usize {
        self.outbox.uncut_bytes()
    }

    pub fn wants_more(&self, now: Time) -> bool {
        self.waste.allows_more(now, self.outbox.oldest().is_none())
    }

    pub fn push(&mut self, now: Time, config: &Config, letter: Letter) {
        if self.outbox.oldest().is_none() && now - self.active_at > 4 * self.rtt.smoothed() {
            self.window.reopen(config);
        }
        self.latest_bytes = letter.message.body.len();
        self.outbox.push(letter);
    }

    pub fn withdraw(&mut self, context: &mut Context, pick: impl FnMut(u64) -> bool) {
        if self.outbox.withdraw(pick) {
            self.restart(context);
        }
    }

    /// Begins every undelivered message again, in a new stream.
    fn restart(&mut self, context: &mut Context) {
        self.outbox.rewind();
        self.progress = Progress::new(context, self.id.peer);
        self.window.reopen(&context.config);
        self.probe_due = false;
    }

    /// The order of the message that this flow would work on, if it may send now.
    pub fn turn(&self, config: &Config) -> Option<u64> {
        if self.probe_due {
            return self.outbox.oldest();
        }
        self.turn_once_rested(config).filter(|_| self.window.pace.resumes_at().is_none())
    }

    fn turn_once_rested(&self, config: &Config) -> Option<u64> {
        let Progress { flight, unasked_bytes, .. } = &self.progress;
        // A window that has just shrunk must not strand frames that nobody was asked to acknowledge.
        let flying = flight.flying_bytes();
        if flying + self.segment_bytes(config) > self.window.bytes() && flying > *unasked_bytes {
            return None;
        }
        if flight.repair().is_some() {
            return self.outbox.oldest();
        }
        let (first, end) = flight.places();
        self.outbox
            .upcoming(config.rate.map_or(0, |_| INTERLEAVED_MESSAGES))
            .filter(|_| end - first < span_segments(config) as u64)
    }

    /// When to end a rest, or else to probe if nothing is sent or heard before then.
    pub fn deadline(&self, config: &Config) -> Option<Time> {
        let Progress { flight, unanswered_probes, .. } = &self.progress;
        // The end of a rest is worth a wake-up only if there will be something to send.
        if let Some(at) = self.window.pace.resumes_at()
            && self.turn_once_rested(config).is_some()
        {
            return Some(at);
        }
        let mut timeout = self.rtt.timeout(*unanswered_probes);
        let unanswered_bytes = flight.flying_bytes().max(self.latest_bytes);
        if *unanswered_probes == 0 && is_unawaited(config, unanswered_bytes) {
            timeout += HOLD;
        }
        (flight.flying_bytes() > 0).then(|| self.active_at + timeout)
    }

    /// Acts on the deadline.
    pub fn expire(&mut self, context: &mut Context) {
        if self.window.pace.resume() {
            return;
        }
        context.counters.timeouts += 1;
        if self.progress.flight.is_exhausted() {
            self.restart(context);
        } else {
            self.probe_due = true;
        }
    }

    /// Writes the frame that [`turn`](Self::turn) promised.
    pub fn poll(&mut self, now: Time, context: &mut Context, out: &mut [u8]) -> Option<Outbound> {
        let config = &context.config;
        let (place, reason) = self.choose(config)?;
        let (cut, serial) =
            self.progress.flight.transmit(now, now.max(context.link_free_at), place);
        self.active_at = now;
        self.window.pace.charge(now, weight_bytes(config, cut));
        let ask = self.should_ask(config, cut, reason);
        let Progress { stream, origin, flight, receiver, unanswered_probes, .. } = &self.progress;
        let bare = reason == Reason::Probe
            && (cut.bytes as usize > config.scale.shrink(MAX_PROBE_BYTES)
                || cut.bytes > 0 && *unanswered_probes > 2);
        let (opening, payload) = if bare { (None, &[][..]) } else { self.outbox.read(cut) };
        // A receiver that may not know the stream, being new or restarted, must be told its name.
        let named = opening.is_some() || receiver.is_none() || reason == Reason::Probe;
        let segment = Segment {
            urgent: self.id.urgent,
            ask,
            hungry: flight.flying_bytes() + self.backlog_bytes() > self.window.even_bytes(),
            bare,
            number: origin.wrapping_add(place),
            serial,
            stream: named.then_some(stream.id),
            opening,
            payload,
        };
        context.counters.frames_sent += 1;
        self.waste.handle_transmission(now);
        match reason {
            Reason::New => context.counters.bytes_sent += u64::from(cut.bytes),
            Reason::Repair | Reason::Probe => context.counters.frames_resent += u64::from(!bare),
        }
        let probes = if reason == Reason::Probe { *unanswered_probes } else { 0 };
        let path = if config.repath { self.path.choose(now, probes) } else { 0 };
        Some(Outbound {
            to: self.id.peer,
            length: segment.write(config, &context.signer, *stream, path, out),
            payload: segment.leaves_hole().then(|| self.outbox.share(cut)),
        })
    }

    fn choose(&mut self, config: &Config) -> Option<(u64, Reason)> {
        let limit_bytes = self.segment_bytes(config);
        let progress = &mut self.progress;
        if std::mem::take(&mut self.probe_due) {
            progress.unanswered_probes = progress.unanswered_probes.saturating_add(1);
            return Some((progress.flight.tail()?, Reason::Probe));
        }
        if let Some(place) = progress.flight.repair() {
            return Some((place, Reason::Repair));
        }
        let cut = self.outbox.cut(limit_bytes)?;
        Some((progress.flight.push(cut, weight_bytes(config, cut)), Reason::New))
    }

    /// Jumbo frames shrink to fit a small window, so that even a crowded socket has room for all.
    fn segment_bytes(&self, config: &Config) -> usize {
        (self.window.bytes() / 2).min(config.frame_bytes).max(grain_bytes(config))
    }

    fn should_ask(&mut self, config: &Config, cut: Cut, reason: Reason) -> bool {
        let window = self.window.bytes();
        let frames = |count| config.scale.frames_bytes(count, config.frame_bytes);
        let interval =
            (window / 8).max((window / 2).min(frames(4))).min(frames(MAX_UNASKED_FRAMES));
        let unasked = &mut self.progress.unasked_bytes;
        *unasked += weight_bytes(config, cut);
        let ask = cut.last
            || *unasked >= interval
            || reason == Reason::Probe
            || reason == Reason::Repair && config.recovery == Recovery::Selective;
        if ask {
            *unasked = 0;
        }
        ask
    }

    /// Takes `ack`, which was parsed from `body`.
    pub fn handle_ack(&mut self, now: Time, context: &mut Context, ack: &Ack<'_>, body: &[u8]) {
        let progress = &mut self.progress;
        let expected = ack.expected.wrapping_sub(progress.origin);
        let (first, end) = progress.flight.places();
        if expected > end {
            context.counters.frames_discarded += 1;
        } else if !Ack::is_authentic(&context.signer, progress.stream, body) {
            context.counters.frames_rejected += 1;
        } else if ack.incarnation > *progress.receiver.get_or_insert(ack.incarnation) {
            self.restart(context);
        } else if progress.receiver != Some(ack.incarnation) || expected < first {
            context.counters.frames_discarded += 1;
        } else {
            self.advance(now, context, expected, ack);
        }
    }

    fn advance(&mut self, now: Time, context: &mut Context, expected: u64, ack: &Ack<'_>) {
        let flight = &mut self.progress.flight;
        let news = flight.acknowledge(expected, ack, context.config.recovery);
        self.probe_due &= flight.flying_bytes() > 0;
        let tokens = (0..news.delivered).filter_map(|_| self.outbox.deliver());
        context.events.extend(tokens.map(Event::Delivered));
        let Some(sent) = news.echoed else { return };
        self.rtt.sample(now - sent);
        (self.active_at, self.probe_due) = (now, false);
        self.progress.unanswered_probes = 0;
        self.window.update(now, &context.config, &self.rtt, ack, &news);
        if news.lost > 0 && !self.window.is_congested(now, &self.rtt) {
            self.path.handle_loss(now, self.rtt.smoothed());
            self.waste.handle_loss(self.progress.flight.repairs());
            context.hobbled_until = context.hobbled_until.max(self.waste.hobbled_until());
            context.note_loss(self.id.peer, Direction::Up, news.lost);
        }
    }
}

fn weight_bytes(config: &Config, cut: Cut) -> usize {
    (cut.bytes as usize).max(grain_bytes(config))
}
