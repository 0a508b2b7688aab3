//! One flow's congestion window: the receiver's grant times a [`Throttle`].
//!
//! The grant protects the last queue, and the throttle finds what the receiver cannot count, such as a slow link or
//! another tenant. What is added to the throttle is thus weighted by the flow's share, so the many flows into one
//! receiver grow like one (compare RFC 6356). Congestion marks cut it in proportion, as in DCTCP (RFC 8257).
//!
//! Each of a rank's threads has a flow to the peer, and a grant from the same thread there. Those flows
//! share the throttle, and count what they all have in flight. So they grow like one flow, and a loss
//! that any of them has cuts them all.

use std::time::Duration;

use graywire_wire::Time;

use crate::ack::{Ack, Grant};
use crate::base_rtt::BaseRtt;
use crate::common::{Common, Term};
use crate::context::FlowContext;
use crate::coupled::PathShare;
use crate::flight::AckSummary;
use crate::pace::{self, TokenBucket};
use crate::rtt::RttEstimator;
use crate::throttle::{Feedback, Throttle};
use crate::tuning::PRESUMED_SENDERS;
use crate::{FlowId, Recovery, TransportConfig};

/// What the throttle loses in a round trip in which every frame is marked. It is small because most marks come
/// from the last hop, whose queue the grants already bound.
const MARK_PENALTY: f32 = 0.1;

/// The marks of one round trip.
#[derive(Default)]
struct Marks {
    acks: u32,
    marked: u32,
    /// Whether the throttle has already paid for a loss among them.
    is_paid: bool,
}

/// One flow's allowance.
pub(crate) struct CongestionWindow {
    bytes: usize,
    granted_bytes: usize,
    even_bytes: usize,
    senders: u16,
    throttle: Common<Throttle>,
    flying_bytes: Term,
    /// What they may be, over all the flows that share the throttle.
    whole_bytes: usize,
    /// How many flows do.
    threads: usize,
    marks: Marks,
    has_run_dry: bool,
    marked_at: Option<Time>,
    base_rtt: BaseRtt,
    /// What all senders together may have in flight toward the receiver: the wire, and part of the last queue.
    capacity_bytes: usize,
    /// The time over which the window is spread; zero if unknown.
    pub period: Duration,
    pub pace: TokenBucket,
}

impl CongestionWindow {
    pub fn new(FlowContext { config, coupled, .. }: &FlowContext, id: FlowId) -> Self {
        let capacity_bytes = config.queue_allowance_bytes().max(1);
        let threads = if id.urgent { 1 } else { coupled.threads() };
        let initial_bytes = config.initial_bytes() * usize::from(PRESUMED_SENDERS) / threads;
        let throttle =
            Throttle::new(initial_bytes as f32 / capacity_bytes as f32, config.has_marks());
        let PathShare { throttle, flying_bytes } = match threads {
            1 => PathShare { throttle: Common::private(throttle), flying_bytes: Term::default() },
            _ => coupled.share_path(id.peer, throttle),
        };
        let mut window = Self {
            bytes: 0,
            granted_bytes: 0,
            even_bytes: 0,
            senders: PRESUMED_SENDERS,
            throttle,
            flying_bytes,
            whole_bytes: 0,
            threads,
            marks: Marks::default(),
            has_run_dry: false,
            marked_at: None,
            base_rtt: BaseRtt::default(),
            capacity_bytes,
            period: Duration::ZERO,
            pace: TokenBucket::default(),
        };
        window.reopen(config);
        window
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The largest train. A window that only the receiver's buffer holds down says nothing against the path, so a
    /// train may fill it.
    pub fn train_bytes(&self) -> usize {
        if self.bytes < self.granted_bytes { self.bytes / 2 } else { self.bytes }
    }

    /// Whether this flow may have so much in flight, beside what other threads have.
    pub fn admits(&self, bytes: usize) -> bool {
        bytes <= self.bytes && bytes + self.others_bytes() <= self.whole_bytes
    }

    fn others_bytes(&self) -> usize {
        self.flying_bytes.sum().saturating_sub(self.flying_bytes.own())
    }

    /// Tells the other threads what this flow has in flight.
    pub fn publish(&mut self, flying_bytes: usize) {
        self.flying_bytes.set(flying_bytes);
    }

    /// What this flow may have without asking for more.
    pub fn even_bytes(&self) -> usize {
        self.even_bytes
    }

    /// Starts a burst after a pause. All senders may do so in the same instant, so each begins with an even share.
    /// The throttle outlasts the pause, as in RFC 7661.
    pub fn reopen(&mut self, config: &TransportConfig) {
        let assured = self.assured_part(config);
        self.throttle.change(|it| it.part = it.part.max(assured));
        let even_bytes = self.capacity_bytes / usize::from(self.senders.max(1));
        self.resize(config, even_bytes, even_bytes);
    }

    /// The part of its grant that it may take back without finding room. There is none while frames wait far longer than
    /// the declared rate allows, if an overflow costs the whole window: such a link would carry little but repeats.
    fn assured_part(&self, config: &TransportConfig) -> f32 {
        let is_slow = self.throttle.queueing > 2 * config.queue_time();
        if is_slow && config.recovery == Recovery::GoBackN { 0.0 } else { config.assured_part() }
    }

    fn resize(&mut self, config: &TransportConfig, granted_bytes: usize, even_bytes: usize) {
        let lossless_bytes = config.lossless_window_bytes().min(granted_bytes);
        let least_bytes = match self.throttle.is_lossless() {
            true => lossless_bytes.max(2 * config.grain_bytes()),
            false => 2 * config.grain_bytes(),
        };
        let all_bytes = (granted_bytes * self.threads) as f32;
        self.throttle.change(|it| it.part = it.part.max(least_bytes as f32 / all_bytes).min(1.0));
        let part = self.throttle.part;
        self.whole_bytes = ((all_bytes * part) as usize).max(least_bytes);
        self.bytes = self.whole_bytes.min(granted_bytes.max(least_bytes));
        self.granted_bytes = granted_bytes;
        let own_part = (part * self.threads as f32).clamp(config.assured_part(), 1.0);
        self.even_bytes = (even_bytes as f32 * own_part) as usize;
        // With no acknowledgements to space it out, what is not paced must fit the queue alone.
        let burst_bytes = config.queue_allowance_bytes() / usize::from(self.senders.max(1));
        let burst_bytes =
            burst_bytes.min(pace::burst_bytes(self.bytes, self.period, config.queue_time()));
        self.pace.set(self.bytes, self.period, burst_bytes.max(least_bytes));
    }

    /// Takes an acknowledgement, which found `flying_bytes` in flight, and says what it showed if it was fresh.
    /// `target` is the queueing to aim for.
    pub fn update(
        &mut self,
        now: Time,
        config: &TransportConfig,
        rtt: &RttEstimator,
        (ack, news): (&Ack<'_>, &AckSummary),
        flying_bytes: usize,
        target: Duration,
    ) -> Option<Feedback> {
        let sent = news.echoed?;
        if news.lost > 0 {
            self.pace.handle_loss();
        }
        let feedback = Feedback {
            sent,
            queueing: self.base_rtt.sample(now, now - sent, news.departed, ack.arrived),
            length: self.base_rtt.length(),
            target,
            frames: news.retired,
            lost: news.lost,
            is_limited: 2 * (flying_bytes + self.others_bytes()) >= self.whole_bytes,
        };
        // A sender's own link marks nothing, so a wait far longer than any marking queue allows counts as a mark.
        let is_long = config.has_marks() && feedback.queueing > 2 * config.queue_time();
        self.marked_at = (ack.marked > 0 || is_long).then_some(now).or(self.marked_at);
        self.marks.acks += 1;
        self.marks.marked += u32::from(ack.marked);
        let frame =
            config.increase_bytes() as f32 / (self.capacity_bytes.max(1) * self.threads) as f32;
        // The NIC's coupled window sees to the queue that all flows meet.
        let limit = 4 * target;
        if self.throttle.change(|it| it.update(now, &feedback, limit, frame)) {
            let Marks { acks, marked, .. } = std::mem::take(&mut self.marks);
            let assured = self.assured_part(config);
            self.has_run_dry = self.throttle.change(|it| {
                it.scale(1.0 - MARK_PENALTY * marked as f32 / (255.0 * acks as f32));
                it.part += assured / 16.0;
                it.take_run_dry()
            });
        }
        if news.lost > 0 && self.is_congested(now, rtt) && !self.marks.is_paid {
            // A full queue drops runs of frames. Only selective repeat can see that a loss was alone.
            let is_alone = config.recovery == Recovery::Selective && news.lost == 1;
            self.throttle.change(|it| it.scale(if is_alone { 0.875 } else { 0.5 }));
            self.marks.is_paid = true;
        }

        // The way back holds about one queue: any longer wait was a process that was not running.
        let covered = |least: Duration| feedback.length.min(least + config.queue_time());
        self.period = covered(rtt.least());
        // No path is much longer than twice the near one that was declared; a longer first sample was queueing.
        let declared = covered(rtt.least().min(3 * config.round_trip));
        let wire_bytes = config.first_rate().bytes_in(declared).max(ack.rate.bytes_in(rtt.least()));
        self.capacity_bytes = wire_bytes.min(u32::MAX as usize) + config.queue_allowance_bytes();
        self.senders = ack.grant.senders;
        let part = |it: Grant| self.capacity_bytes * usize::from(it.share) / usize::from(u16::MAX);
        self.resize(config, part(ack.grant), part(Grant::even(self.senders)));
        Some(feedback)
    }

    /// See [`Throttle::take_run_dry`].
    pub fn take_run_dry(&mut self) -> bool {
        std::mem::take(&mut self.has_run_dry)
    }

    /// Whether the path has marked frames within the last couple of round trips.
    pub fn is_congested(&self, now: Time, rtt: &RttEstimator) -> bool {
        self.marked_at.is_some_and(|at| now - at <= 2 * rtt.smoothed())
    }
}
