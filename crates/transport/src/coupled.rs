//! One congestion window for all of a NIC's bulk flows, as in the Congestion Manager (RFC 3124).
//!
//! A collective's flows are many, short and take turns, and the call ends with the slowest. Left to themselves they
//! learn a shared link's limit slowly and unevenly, and together they crowd out a TCP flow. This window sees only the
//! queue that all of them meet, and under it messages still leave oldest first. A flow's own throttle has a
//! higher target, so it acts only on a path that stands out.
//!
//! On a fabric that was declared it covers only the flows that cross oversubscribed uplinks, and its size is known.
//!
//! A rank's threads each have an endpoint on the NIC. Those share one controller, and each that is busy
//! may use an equal part of its window. Their flows to one peer also share one window.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;

use crate::TransportConfig;
use crate::common::{Common, Term};
use crate::pace::{TokenBucket, burst_bytes};
use crate::throttle::{Feedback, Throttle};
use crate::tuning::PRESUMED_SENDERS;

/// More than any NIC has in flight.
const MOST_BYTES: f32 = (1 << 30) as f32;

/// What a NIC's endpoints have in common.
struct Controller {
    /// It is never waited for, so a thread that is stuck holds up no other.
    throttle: Mutex<Throttle>,
    /// What the throttle last gave.
    bytes: AtomicUsize,
    queueing_ns: AtomicU64,
    /// It is locked only to open a flow.
    paths: Mutex<FxHashMap<Rank, PathShare>>,
}

/// What one flow shares with the other threads' flows to the same peer.
pub(crate) struct PathShare {
    pub throttle: Common<Throttle>,
    pub flying_bytes: Term,
}

pub(crate) struct CoupledWindow {
    controller: Arc<Controller>,
    /// What the flows have in flight and have asked to have acknowledged. A peer that is silent counts for nothing.
    awaited_bytes: Term,
    /// One if that is anything.
    busy: Term,
    was_limited: bool,
    pace: TokenBucket,
    /// The window that the pace was set for.
    paced_bytes: usize,
}

impl CoupledWindow {
    pub fn new(config: &TransportConfig) -> Self {
        let initial_bytes = config.initial_bytes() * usize::from(PRESUMED_SENDERS);
        let part = config.uplink_share_bytes().unwrap_or(initial_bytes) as f32 / MOST_BYTES;
        let throttle = Throttle::new(part, config.has_marks());
        let paced_bytes = (throttle.part * MOST_BYTES) as usize;
        let controller = Controller {
            bytes: paced_bytes.into(),
            throttle: Mutex::new(throttle),
            queueing_ns: 0.into(),
            paths: Mutex::default(),
        };
        Self::under(Arc::new(controller), Term::first(), Term::first())
    }

    /// One for another endpoint on the same NIC.
    pub fn sibling(&self) -> Self {
        Self::under(Arc::clone(&self.controller), self.awaited_bytes.sibling(), self.busy.sibling())
    }

    fn under(controller: Arc<Controller>, awaited_bytes: Term, busy: Term) -> Self {
        let (paced_bytes, pace) = (controller.bytes.load(Relaxed), TokenBucket::default());
        Self { controller, awaited_bytes, busy, was_limited: false, pace, paced_bytes }
    }

    /// The NIC's window.
    pub fn whole_bytes(&self) -> usize {
        self.controller.bytes.load(Relaxed)
    }

    /// This endpoint's part of it.
    pub fn bytes(&self) -> usize {
        self.whole_bytes() / (self.busy.sum() + 1 - self.busy.own()).max(1)
    }

    /// How many endpoints the NIC has.
    pub fn threads(&self) -> usize {
        Arc::strong_count(&self.controller)
    }

    /// A place among the bulk flows to `peer`, whose throttle is `first` if there are none yet.
    pub fn share_path(&self, peer: Rank, first: Throttle) -> PathShare {
        let mut paths = self.controller.paths.lock().unwrap_or_else(PoisonError::into_inner);
        let new = || PathShare { throttle: Common::shared(first), flying_bytes: Term::first() };
        let path = paths.entry(peer).or_insert_with(new);
        PathShare { throttle: path.throttle.clone(), flying_bytes: path.flying_bytes.sibling() }
    }

    /// Learns that a flow, which awaited so many bytes `before`, now awaits so many.
    pub fn recount(&mut self, before: usize, after: usize) {
        self.awaited_bytes.set(self.awaited_bytes.own() + after - before);
        self.busy.set((self.awaited_bytes.own() > 0).into());
    }

    /// The queue that every flow met throughout the last round trip.
    pub fn queueing(&self) -> Duration {
        Duration::from_nanos(self.controller.queueing_ns.load(Relaxed))
    }

    /// Whether the window would still be open after so many more `bytes`.
    pub fn admits(&self, bytes: usize) -> bool {
        self.awaited_bytes.own() + bytes < self.bytes()
            && self.awaited_bytes.sum() + bytes < self.whole_bytes()
    }

    /// When a bulk frame may next be sent, unless an acknowledgement comes first.
    pub fn opens_at(&self) -> Time {
        // No acknowledgement would wake an endpoint that awaits none, so that one may always send.
        match self.awaited_bytes.own() == 0 || self.admits(0) {
            true => self.pace.resumes_at().unwrap_or(Time::ZERO),
            false => Time::NEVER,
        }
    }

    /// Learns that a flow has sent so many `bytes`, and whether it `has_more`.
    pub fn handle_sent(&mut self, now: Time, bytes: usize, has_more: bool) {
        self.pace.resume();
        self.pace.charge(now, bytes, has_more);
        self.was_limited |= 2 * (self.awaited_bytes.sum() + bytes) > self.whole_bytes();
    }

    /// Takes what an acknowledgement has shown one flow, which spreads its window over `period`.
    /// Returns whether the NIC's queue has [run dry](Throttle::take_run_dry).
    pub fn update(
        &mut self,
        now: Time,
        config: &TransportConfig,
        feedback: Feedback,
        period: Duration,
    ) -> bool {
        if feedback.lost > 0 {
            self.pace.handle_loss();
        }
        if config.oversubscribed.is_some() {
            return false;
        }
        let Ok(mut throttle) = self.controller.throttle.try_lock() else { return false };
        let frame = config.increase_bytes() as f32 / MOST_BYTES;
        let is_limited = std::mem::take(&mut self.was_limited);
        let has_changed =
            throttle.update(now, &Feedback { is_limited, ..feedback }, feedback.target, frame)
                || feedback.lost > 0;
        if has_changed {
            throttle.part = throttle.part.max(4.0 * config.grain_bytes() as f32 / MOST_BYTES);
            self.controller.bytes.store((throttle.part * MOST_BYTES) as usize, Relaxed);
            self.controller.queueing_ns.store(throttle.queueing.as_nanos() as u64, Relaxed);
        }
        let has_run_dry = throttle.take_run_dry();
        drop(throttle);
        let bytes = self.bytes();
        if std::mem::replace(&mut self.paced_bytes, bytes) != bytes || has_changed {
            self.pace.set(bytes, period, burst_bytes(bytes, period, feedback.target).min(bytes));
        }
        has_run_dry
    }
}
