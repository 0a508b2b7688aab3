//! Every interval and threshold, derived from what a link is.

use core::time::Duration;

use graywire_wire::datagram::batch_time;
use graywire_wire::frame::{HEADER_BYTES, MINI_PROBE, TRAILER_BYTES};
use graywire_wire::{Rate, Topology};

use crate::cusum;
use crate::delay::DelayLimits;
use crate::queue_clock::QueueClock;
use crate::report::REPORT_BYTES;

/// The length of a small probe that is not a minimal probe.
pub const SMALL_PROBE_BYTES: usize = HEADER_BYTES + 2 + TRAILER_BYTES;

/// Waking a process costs as much as hundreds of probes, so they go in batches this far apart.
const TICK: Duration = Duration::from_millis(8);
/// At 0.5% loss, this many frames a second show a first loss within 160 ms in all but 1 case in 20,000.
const EVIDENCE_FRAMES_PER_S: u64 = 12_500;
/// How many of those should be full-size, for faults that spare small frames.
const FULL_FRAMES_PER_S: u64 = 3_000;
/// Hardware keeps a link talking while its software is stalled, so this can be short.
const SILENCE: Duration = Duration::from_millis(40);
/// Nothing speaks for a stalled switch, so this is as long as a reroute within 200 ms allows.
const LEASE: Duration = Duration::from_millis(140);
/// The verdict then waits for a batch this often on its way to the other hosts, which tells on a slow link.
const BATCHES_TO_TELL: u32 = 8;

/// The numbers that govern one kind of link.
#[derive(Clone, Copy, Debug)]
pub struct DetectorTuning {
    /// The link's speed.
    pub rate: Rate,
    /// The time from one batch of reports and probes to the next.
    pub tick: Duration,
    /// The length of a full-size probe.
    pub full_bytes: usize,
    /// The sum at which a [`Score`](crate::Score) fails a link.
    pub threshold: u8,
    /// Whether small probes are minimal probes, because a busy link has no room for enough of the usual kind.
    pub mini_probes: bool,
    /// The frames that a link should carry in each tick, probes included, if it has room.
    pub evidence_frames: u16,
    /// How many of them should be full-size.
    pub full_frames: u16,
    /// Those go only once in this many ticks, which is more than one where a single frame would take over
    /// a quarter of a tick.
    pub full_every_ticks: u8,
    /// The most small probes that a busy link carries in a tick.
    pub busy_probes: u16,
    /// The full-size frames in a tick that make a link busy.
    pub busy_frames: u16,
    /// Ticks with nothing heard before a link is dead.
    pub silence_ticks: u16,
    /// Ticks with frames but no report before a link is dead: one may wait behind a full queue.
    pub unreported_ticks: u16,
    /// Ticks with no word from a switch before it is taken for dead.
    pub lease_ticks: u16,
    /// For how many ticks a link is loaded before it returns to service.
    pub proof_ticks: u16,
    /// The whole ticks for which a working link may deliver nothing, not even a keepalive.
    pub(crate) gap_ticks: u16,
    pub(crate) delay_limits: DelayLimits,
    pub(crate) queue_clock: QueueClock,
}

impl DetectorTuning {
    /// The tick of a fabric, which is longer only where reports would take over 1% of a NIC's link.
    pub fn tick_for(nic_rate: Rate) -> Duration {
        TICK.max(nic_rate.time_for(100 * REPORT_BYTES))
    }

    /// For a link of `topology` whose ends act once a `tick`, and queue at most `queue_frames`.
    pub fn new(
        topology: &Topology,
        tick: Duration,
        rate: Rate,
        delay: Duration,
        frame_bytes: usize,
        queue_frames: u32,
    ) -> Self {
        // As long as the longest frames of real traffic, so that no fault by size can spare it.
        let full_bytes = frame_bytes + graywire_wire::frame::MAX_OVERHEAD_BYTES / 2;
        let tick_bytes = rate.bytes_in(tick);
        let each_tick = |per_s: u64| (per_s * tick.as_micros() as u64 / 1_000_000) as usize;
        let ticks = |span| ticks_in(span, tick);
        let in_flight = 2 * delay + rate.time_for(2 * full_bytes);
        let silence = SILENCE.max(3 * tick) + in_flight;
        let lease = LEASE.saturating_sub(BATCHES_TO_TELL * batch_time(rate));
        let full_queue = rate.time_for(queue_frames as usize * full_bytes);
        // Where a ten-thousandth of a link buys more probes than that, it gets them, for losses that come in runs.
        let evidence =
            each_tick(EVIDENCE_FRAMES_PER_S).max(tick_bytes / 10_000 / SMALL_PROBE_BYTES);
        let evidence = evidence.min(tick_bytes / 2 / SMALL_PROBE_BYTES);
        let full_frames = each_tick(FULL_FRAMES_PER_S).max(evidence / 12);
        let busy_bytes = (tick_bytes / 55).saturating_sub(REPORT_BYTES);
        // Each probe also costs its share of a report, which is about a byte.
        let usual_probes = busy_bytes / (SMALL_PROBE_BYTES + 1);
        let mini_probes = usual_probes < evidence;
        let busy_mini_probes = busy_bytes / MINI_PROBE.len();
        Self {
            rate,
            tick,
            full_bytes,
            threshold: cusum::threshold(frames_per_hour(topology, rate, frame_bytes)),
            mini_probes,
            evidence_frames: narrow(evidence),
            full_frames: narrow(full_frames.min(tick_bytes.div_ceil(16 * full_bytes))),
            full_every_ticks: (4 * full_bytes).div_ceil(tick_bytes.max(1)).min(255) as u8,
            busy_probes: narrow(if mini_probes { busy_mini_probes } else { usual_probes }),
            busy_frames: narrow(tick_bytes / 8 * 7 / full_bytes),
            silence_ticks: ticks(silence),
            unreported_ticks: ticks(silence + full_queue),
            lease_ticks: ticks(lease.max(silence + tick)),
            proof_ticks: ticks(rate.time_for(1024 * full_bytes)).clamp(24, 256),
            gap_ticks: ticks(in_flight + tick / 4).saturating_sub(1),
            delay_limits: DelayLimits::new(rate, delay, full_bytes),
            queue_clock: QueueClock::new(rate, frame_bytes, queue_frames),
        }
    }

    /// Whether a frame is large, as those of payload are.
    #[inline]
    pub fn is_large(&self, length: usize) -> bool {
        2 * length > self.full_bytes
    }

    /// The length of a small probe.
    pub fn small_bytes(&self) -> usize {
        if self.mini_probes { MINI_PROBE.len() } else { SMALL_PROBE_BYTES }
    }

    /// How many ticks `span` takes, rounded up.
    pub fn ticks_in(&self, span: Duration) -> u16 {
        ticks_in(span, self.tick)
    }
}

fn ticks_in(span: Duration, tick: Duration) -> u16 {
    narrow(span.as_nanos().div_ceil(tick.as_nanos()) as usize)
}

fn narrow(count: usize) -> u16 {
    count.try_into().unwrap_or(u16::MAX)
}

/// What the whole fabric would carry, were every link as fast as this one and always full.
fn frames_per_hour(topology: &Topology, rate: Rate, frame_bytes: usize) -> f64 {
    let uplinks = f64::from(topology.leaves()) * f64::from(topology.spines);
    let directions = 2.0 * (f64::from(topology.ranks()) + uplinks);
    directions * (rate.0 as f64 / (8 * frame_bytes) as f64 + EVIDENCE_FRAMES_PER_S as f64) * 3600.0
}
