//! Measures what a probe costs at its bottleneck, alone and when all who share that bottleneck probe.
//!
//! The first is how far apart a train's echoes come (packet-train dispersion: Dovrolis, Ramanathan and
//! Moore, 2004). The second takes no message between the NICs or their servers. Their rounds fall on
//! multiples of one interval, so their trains leave together, and a bottleneck that they share makes
//! each wait for the others. The time until a train's last echo is thus its NIC's part of the whole.
//!
//! That shows only in a pause of the job. Until there has been one, the guess is that a wire is one
//! link's, and that a processor serves at least all of a server's. A wire takes longer over a padded probe.

use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::Rate;

use crate::signal::{SMALL_BYTES, Size};

/// No kernel takes less to send a datagram and to receive its echo.
const LEAST_COST: Duration = Duration::from_micros(5);
/// The deadline needs 2,300 probes a second from each NIC. At this cost they take 15% of the time.
const DEAR: Duration = Duration::from_micros(65);
/// Each estimate is made from so many trains.
const SAMPLES: usize = 7;
/// A train that waited for longer than those of so many servers would take has met something else.
const MOST_SERVERS: u32 = 8;
/// Long trains that come so many times closer together than they should are on a path that has changed.
const FAR_FASTER: u32 = 16;

/// How a train that leaves with those of the other NICs measures the path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Timing {
    /// In a pause of the job.
    Quiet,
    /// At the start or beside payload, with its first half padded.
    Padded,
}

/// What such a train showed.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    pub timing: Timing,
    /// The round trip of the last of its `echoes`.
    pub took: Duration,
    pub echoes: u32,
    /// Whether the padded ones came far further apart.
    pub is_by_bytes: bool,
}

#[derive(Clone, Default)]
struct Samples(VecDeque<f32>);

impl Samples {
    fn add(&mut self, sample: f32) {
        self.0.drain(..self.0.len() / SAMPLES);
        self.0.push_back(sample);
    }

    /// The sample that this `part` of them is below.
    fn quantile(&self, part: f32) -> Option<f32> {
        let mut sorted = Vec::from(self.0.clone());
        sorted.sort_by(f32::total_cmp);
        sorted.get((sorted.len() as f32 * part) as usize).copied()
    }
}

pub(crate) struct Gauge {
    /// What a probe of each size takes alone.
    pub costs: [Duration; 2],
    /// The processor's time that sending one has lately taken.
    pub sending: Duration,
    /// How many NICs the server has.
    pub links: u32,
    /// Whether the link's rate is known. It then shares no bottleneck, and nothing is measured.
    pub is_known: bool,
    /// The median of what the server's NICs have found for [`own`](Self::own).
    pub usual: Duration,
    spacings: Samples,
    has_timed_full: bool,
    /// The spacing of small probes, however short.
    spacing: Duration,
    /// What rounds have taken for each echo, in seconds, for each [`Timing`].
    waits: [Samples; 2],
    /// The spacing when the last of them was timed in a pause.
    timed_cost: Duration,
    /// How many NICs each padded train has suggested to share the bottleneck.
    guesses: Samples,
    /// What a probe took then, when all sent together.
    wait: Duration,
    /// How many small probes have the bytes of a full one.
    small_in_full: u32,
    /// Whether the last long train was far faster than the estimate allows.
    was_refuted: bool,
    /// Whether this NIC has found the path fast again, and most of the others have yet to.
    is_ahead: bool,
    /// Whether it has ever dropped what it had measured.
    pub has_started_afresh: bool,
}

impl Gauge {
    pub fn new(rate: Option<Rate>, full_bytes: usize, links: usize) -> Self {
        let on_wire = |rate: Rate| [SMALL_BYTES, full_bytes].map(|bytes| rate.time_for(bytes));
        Self {
            costs: rate.map_or([LEAST_COST, 2 * LEAST_COST], on_wire),
            sending: Duration::ZERO,
            links: links as u32,
            is_known: rate.is_some(),
            usual: Duration::ZERO,
            spacings: Samples::default(),
            has_timed_full: false,
            spacing: Duration::ZERO,
            waits: Default::default(),
            guesses: Samples::default(),
            wait: if rate.is_some() { Duration::ZERO } else { LEAST_COST * links as u32 },
            timed_cost: LEAST_COST,
            small_in_full: (full_bytes / SMALL_BYTES) as u32,
            was_refuted: false,
            is_ahead: false,
            has_started_afresh: false,
        }
    }

    /// Takes the `spacing` of a long train. Nothing passes faster than its bottleneck, so two in a row
    /// that are far faster refute all that was measured. It then starts afresh, and says so.
    pub fn check(&mut self, spacing: Duration) -> bool {
        let is_refuted = self.is_dear() && spacing.max(self.sending) * FAR_FASTER < self.costs[0];
        if !(std::mem::replace(&mut self.was_refuted, is_refuted) && is_refuted) {
            return false;
        }
        let fresh = Self::new(None, self.small_in_full as usize * SMALL_BYTES, self.links as usize);
        *self = Self { sending: self.sending, is_ahead: true, has_started_afresh: true, ..fresh };
        self.usual = self.own();
        true
    }

    /// Takes the median of what the server's NICs have found. A scarce path's trains are rare, so that may be old.
    pub fn set_usual(&mut self, usual: Duration) {
        self.is_ahead &= usual > DEAR && self.own() <= DEAR;
        self.usual = if self.is_ahead { self.own() } else { usual };
    }

    /// Takes the spacing of a train's echoes. A wait for a core only ever adds to it, so the estimate is low,
    /// and on a wire, which does not vary, the least. But a dear path may let a burst through
    /// unhindered, so there it is high.
    pub fn measure(&mut self, size: Size, spacing: Duration) {
        if self.is_known {
            return;
        }
        let [small, full] = self.costs;
        if size == Size::Full {
            // This one says which delays show an empty queue, so a few slow trains must not raise it by much.
            let is_first = !std::mem::replace(&mut self.has_timed_full, true);
            let most = if is_first { full.max(small * self.small_in_full) } else { full * 33 / 32 };
            self.costs[1] = spacing.clamp(full * 13 / 16, most).max(small);
            return;
        }
        let part = match (self.is_wire(), self.is_dear()) {
            (true, _) => 0.0,
            (_, false) => 0.3,
            (_, true) => 0.7,
        };
        self.spacings.add(spacing.as_secs_f32());
        self.spacing = Duration::from_secs_f32(self.spacings.quantile(part).unwrap_or_default());
        let small = self.spacing.max(LEAST_COST);
        self.costs =
            [small, if self.has_timed_full && !self.is_dear() { full } else { full.max(small) }];
    }

    /// Takes a timed train, on a path whose round trip is at least `base`.
    pub fn measure_round(&mut self, round: Round, base: Duration) {
        let most = self.spacing.max(self.sending) * self.links * MOST_SERVERS;
        // The first round's queue is part of every round trip so far.
        let base =
            if self.is_measured() || round.timing == Timing::Quiet { base } else { Duration::ZERO };
        let each = (round.took.saturating_sub(base) / round.echoes).min(most);
        let (cost, links) = (self.costs[0], self.links);
        self.waits[round.timing as usize].add(each.as_secs_f32());
        if round.timing == Timing::Padded {
            let guess = each.div_duration_f32(cost).max(links as f32);
            self.guesses.add(if round.is_by_bytes { 1.0 } else { guess });
        }
        // The guess counts as one round, so that one lucky train does not undo it.
        let mut quiet = self.waits[Timing::Quiet as usize].clone();
        quiet
            .0
            .extend(self.guess().filter(|_| !self.is_settled()).map(|it| it * cost.as_secs_f32()));
        let wait = Duration::from_secs_f32(quiet.quantile(0.5).unwrap_or_default());
        // A long wait on a wire is more likely for a core than for other servers.
        (self.wait, self.timed_cost) =
            (if self.is_wire() { wait.min(cost * links) } else { wait }, cost);
    }

    /// What a small probe takes when all send together, beside the job's payload.
    pub fn loaded(&self) -> Duration {
        Duration::from_secs_f32(
            self.waits[Timing::Padded as usize].quantile(0.5).unwrap_or_default(),
        )
    }

    /// Takes the processor's time that each probe of a train took to send. A NIC or a hypervisor
    /// that delivers in batches hides that time from the echoes' spacing. This is a moving average,
    /// which one long interrupt cannot raise by much.
    pub fn measure_sending(&mut self, each: Duration) {
        if !self.is_known {
            self.sending = (7 * self.sending + each.min(4 * self.sending.max(LEAST_COST))) / 8;
        }
    }

    /// How far apart an idle link's probes must be, to take no more than 5% of a core. Each comes
    /// with an echo for another NIC's probe, and to wake for and receive a frame costs as much as
    /// to send it.
    pub fn idle_spacing(&self) -> Duration {
        4 * self.sending * 20
    }

    /// The fewest probes that take as long as `most` would on a fast path, and so are worth a wake-up.
    pub fn worthwhile(&self, most: usize) -> usize {
        (most as f32 * LEAST_COST.div_duration_f32(self.costs[0]).min(1.0)) as usize
    }

    fn guess(&self) -> Option<f32> {
        self.guesses.quantile(0.49)
    }

    /// Whether the evidence for the deadline would take too much of the path.
    pub fn is_dear(&self) -> bool {
        !self.is_known && self.together() > DEAR
    }

    fn is_wire(&self) -> bool {
        self.guess() == Some(1.0)
    }

    /// Whether it no longer rests on a guess.
    pub fn is_settled(&self) -> bool {
        self.waits[Timing::Quiet as usize].0.len() >= 2
    }

    /// Whether any round has been timed, or none need be.
    pub fn is_measured(&self) -> bool {
        self.is_known || self.waits.iter().any(|it| !it.0.is_empty())
    }

    /// What a small probe takes when all send together, by this NIC's trains. Until a round has
    /// shown otherwise, all of the server's NICs are taken to share one bottleneck.
    pub fn own(&self) -> Duration {
        // A machine may have slowed since then. Only a round can show that it has not.
        let growth = self.costs[0].div_duration_f32(self.timed_cost).max(1.0);
        self.wait.mul_f32(growth).max(self.costs[0])
    }

    /// The same, by the server's. One NIC may always be the first in the queue, or have a queue of its own.
    pub fn together(&self) -> Duration {
        if self.usual.is_zero() { self.own() } else { self.usual.max(self.costs[0]) }
    }

    /// How many NICs share this one's bottleneck, of any server.
    pub fn sharers(&self) -> f32 {
        self.together().div_duration_f32(self.costs[0].max(Duration::from_nanos(1))).max(1.0)
    }
}
