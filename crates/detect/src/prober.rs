//! Fills a link with just enough frames to judge it by, as synthetic loss measurement does (ITU-T Y.1731).
//!
//! Evidence is counted in frames, not in time, so each tick tops the last one's traffic up to a quota.
//! Most probes are small, and on a slow link they are minimal probes of one byte. A judge that has seen a
//! loss *orders* more. Full-size probes never go while payload waits, nor unasked onto a link that other
//! tenants use.

use bitfield_struct::bitfield;
use graywire_wire::frame::{self, HEADER_BYTES, MINI_PROBE, TRAILER_BYTES};
use graywire_wire::{Frame, FrameKind};

use crate::DetectorTuning;
use crate::pace::MEASURABLE;
use crate::tuning::SMALL_PROBE_BYTES;

/// What a link has room for just now, besides reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SpareCapacity {
    /// None at all.
    None,
    /// Its queue is long, so another frame might push real traffic out. Only a loss justifies that.
    Urgent,
    /// Real traffic is waiting, but small probes would hardly delay it.
    Small,
    /// Nothing is waiting.
    Spare,
}

/// A judge's request for evidence, counted from the last frame that it has judged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProbeRequest {
    /// Until this many more frames of any kind have gone, send small probes.
    pub small: u16,
    /// Until this many large ones have, send full-size ones whenever the link is spare.
    pub full: u16,
}

impl ProbeRequest {
    /// What is left of it after `frames`, of which some were `large`.
    pub(crate) fn less(self, frames: u32, large: u16) -> Self {
        let frames = frames.try_into().unwrap_or(u16::MAX);
        Self { small: self.small.saturating_sub(frames), full: self.full.saturating_sub(large) }
    }

    pub(crate) fn max(self, other: Self) -> Self {
        Self { small: self.small.max(other.small), full: self.full.max(other.full) }
    }
}

/// Writes a probe of `length` bytes that stands for `count` of its kind, and returns its length.
pub fn write_probe(out: &mut [u8], length: usize, count: u16) -> usize {
    write_numbered_probe(out, length, count, 0)
}

/// The same with a `number`, unless it is a minimal probe.
pub(crate) fn write_numbered_probe(
    out: &mut [u8],
    length: usize,
    count: u16,
    number: u32,
) -> usize {
    if length == MINI_PROBE.len() {
        out[..length].copy_from_slice(&MINI_PROBE);
        return length;
    }
    // The filler is cleared so that no earlier frame leaks onto another link.
    let body = &mut out[HEADER_BYTES..length - TRAILER_BYTES];
    body.fill(0);
    body[..2].copy_from_slice(&count.to_le_bytes());
    let body_bytes = body.len();
    frame::seal(out, FrameKind::Probe, number & 0xffff, number >> 16, body_bytes)
}

/// The number of a probe, which takes the place of its addresses.
pub(crate) fn probe_number(frame: &Frame<'_>) -> u32 {
    frame.destination << 16 | frame.source
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ProbeKind {
    /// Goes straight after the tick's report whatever the load, for the other end to time.
    Ruler,
    Small,
    Full,
    OrderedSmall,
    OrderedFull,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ProbeSender {
    /// Frames of real traffic since the last tick, and the large ones among them.
    traffic: u16,
    full_traffic: u16,
    /// What is left of this tick's batch.
    small: u16,
    full: u16,
    /// Ticks since the last batch that could have full-size probes.
    full_rest: u8,
    flags: Flags,
    pub order: ProbeRequest,
}

#[bitfield(u8)]
struct Flags {
    owes_ruler: bool,
    is_crowded: bool,
    needs_numbers: bool,
    #[bits(5)]
    __: u8,
}

impl ProbeSender {
    /// Learns whether the other end sees other tenants fill this direction, and whether it gets frames late or twice.
    pub fn handle_conditions(&mut self, is_crowded: bool, has_surplus: bool) {
        self.flags = self.flags.with_is_crowded(is_crowded).with_needs_numbers(has_surplus);
    }

    /// Whether traffic and minimal probes, which have no numbers, could hide losses.
    pub fn needs_numbers(&self) -> bool {
        self.flags.needs_numbers()
    }

    pub fn count_traffic(&mut self, length: usize, tuning: &DetectorTuning) {
        self.traffic = self.traffic.saturating_add(1);
        let large = tuning.is_large(length);
        self.full_traffic = self.full_traffic.saturating_add(large.into());
        self.full = self.full.saturating_sub(large.into());
        self.small = self.small.saturating_sub((!self.needs_numbers()).into());
    }

    /// Plans the next batch.
    pub fn tick(&mut self, tuning: &DetectorTuning) {
        if self.flags.is_crowded() {
            self.full_traffic = u16::MAX;
        }
        // Taking only half of what traffic left unused lets the traffic win it back.
        let unused_frames = usize::from(tuning.busy_frames.saturating_sub(self.full_traffic));
        let room = usize::from(tuning.busy_probes)
            + unused_frames * tuning.full_bytes / 2 / tuning.small_bytes().max(2);
        self.full_rest = (self.full_rest + 1) % tuning.full_every_ticks;
        let full_frames = if self.full_rest == 0 { tuning.full_frames } else { 0 };
        self.full = full_frames.saturating_sub(self.full_traffic);
        self.small = (tuning.evidence_frames)
            .saturating_sub(if self.needs_numbers() { 0 } else { self.traffic })
            .saturating_sub(self.full)
            .min(room.try_into().unwrap_or(u16::MAX));
        (self.traffic, self.full_traffic) = (0, 0);
        self.flags.set_owes_ruler(true);
    }

    pub fn small_bytes(&self, tuning: &DetectorTuning) -> usize {
        if self.needs_numbers() { SMALL_PROBE_BYTES } else { tuning.small_bytes() }
    }

    pub fn next(&self, room: SpareCapacity) -> Option<ProbeKind> {
        let small_needs =
            if self.needs_numbers() { SpareCapacity::Urgent } else { SpareCapacity::Small };
        [
            (self.flags.owes_ruler(), SpareCapacity::None, ProbeKind::Ruler),
            (self.small > 0, small_needs, ProbeKind::Small),
            (self.order.small > 0, SpareCapacity::Urgent, ProbeKind::OrderedSmall),
            (self.full > 0, SpareCapacity::Spare, ProbeKind::Full),
            (self.order.full > 0, SpareCapacity::Spare, ProbeKind::OrderedFull),
        ]
        .into_iter()
        .find_map(|(wanted, needs, probe)| (wanted && room >= needs).then_some(probe))
    }

    /// Takes `probe` off the plan, and returns its length and how many it stands for: if `trains` are
    /// allowed, all of its kind in the batch.
    pub fn take(
        &mut self,
        probe: ProbeKind,
        trains: bool,
        tuning: &DetectorTuning,
    ) -> (usize, u16) {
        let take = |left: &mut u16| {
            let count = if trains { (*left).max(1) } else { 1 };
            *left = left.saturating_sub(count);
            count
        };
        self.flags.set_owes_ruler(false);
        match probe {
            ProbeKind::Ruler if tuning.rate.time_for(SMALL_PROBE_BYTES) < MEASURABLE => {
                (tuning.full_bytes, take(&mut self.full))
            }
            // A minimal probe has no room for a train's count.
            ProbeKind::Ruler | ProbeKind::Small if trains => {
                (SMALL_PROBE_BYTES, take(&mut self.small))
            }
            ProbeKind::Small if self.flags.is_crowded() && !self.needs_numbers() => {
                (MINI_PROBE.len(), take(&mut self.small))
            }
            ProbeKind::Ruler | ProbeKind::Small => {
                (self.small_bytes(tuning), take(&mut self.small))
            }
            ProbeKind::Full => (tuning.full_bytes, take(&mut self.full)),
            ProbeKind::OrderedSmall => (self.small_bytes(tuning), 1),
            ProbeKind::OrderedFull => (tuning.full_bytes, 1),
        }
    }
}
