//! Measures the loss of a link that reorders, by marking off each probe as TCP's scoreboard does (RFC 6675).
//!
//! There the counters are of little use: late frames look lost, and copies cancel losses. But a probe that was
//! overtaken a whole tick ago and has still not come is lost, whatever else the link does. So the receiving end keeps
//! a bit for each of the first probes of two ticks, and judges those with a [`Score`] of its own.
//!
//! That is more than a switch can keep for each port. It has a few, and lends them to the ports that need one.

use graywire_wire::{Frame, FrameKind};

use crate::prober::probe_number;
use crate::{
    DetectorTuning, LinkEnd, ProbeRequest, ReportFields, ReportSummary, Sample, Score, Timestamp,
};

/// So many probes of each tick are judged, and no more are ordered. At 0.5% loss a verdict takes some six ticks' worth.
const BLOCK_PROBES: u32 = 1024;
/// Frames that found no room at this end may have been of either block, or of the next.
const EXCUSED_TICKS: u8 = 3;

/// One bit for each probe, in words as long as the counters' samples are.
type Block = [u64; BLOCK_PROBES as usize / 64];

/// The evidence of the numbered probes against the way in.
#[derive(Clone, Copy, Debug, Default)]
pub struct Scoreboard {
    /// The probes of two ticks that have come, and the number that each block begins with.
    blocks: [Block; 2],
    firsts: [u32; 2],
    /// The number after the highest that has come, once any has.
    next: Option<u32>,
    /// Which of the two is this tick's.
    newer: u8,
    /// How many more blocks are not to be judged.
    excused_ticks: u8,
    /// The other end's clock in its latest report, and in the last one before this tick.
    reported_at: Timestamp,
    began_at: Timestamp,
    score: Score,
}

impl Scoreboard {
    /// Forgets everything, for another link or a far end that has restarted.
    pub fn clear(&mut self) {
        self.blocks.as_flattened_mut().fill(0);
        (self.next, self.score) = (None, Score::default());
    }

    /// Marks off a frame that `end` has just counted, if it is a probe.
    #[inline]
    pub fn handle_frame(&mut self, frame: &Frame<'_>, end: &LinkEnd) {
        if frame.kind == FrameKind::Probe {
            self.handle_probes(probe_number(frame), end.frames_in(frame), end.next_probe());
        }
    }

    fn handle_probes(&mut self, first: u32, count: u32, next_low: u16) {
        let Some(next) = &mut self.next else {
            // This one may be late or a copy. So only the next block is judged, after all that the end has seen.
            let next = first.wrapping_add(next_low.wrapping_sub(first as u16).into());
            (self.next, self.firsts) = (Some(next), [next; 2]);
            self.excused_ticks = self.excused_ticks.max(2);
            return;
        };
        let is_before = |number: u32, other: u32| (number.wrapping_sub(other) as i32) < 0;
        if is_before(next.wrapping_add(BLOCK_PROBES), first) {
            // Either that was an outage, which the counters see, or the blocks began among old copies.
            self.excused_ticks = EXCUSED_TICKS;
        }
        if is_before(*next, first.wrapping_add(count)) {
            *next = first.wrapping_add(count);
        }
        let newer = usize::from(self.newer);
        for number in (0..count.min(BLOCK_PROBES)).map(|offset| first.wrapping_add(offset)) {
            let block = newer ^ usize::from(is_before(number, self.firsts[newer]));
            let place = number.wrapping_sub(self.firsts[block]) as usize;
            if let Some(word) = self.blocks[block].get_mut(place / 64) {
                *word |= 1 << (place % 64);
            }
        }
    }

    /// Learns that `frames` crossed the link but found no room at this end.
    pub fn count_missed(&mut self, frames: u32) {
        if frames > 0 {
            self.excused_ticks = EXCUSED_TICKS;
        }
    }

    /// Takes a fresh report.
    pub fn handle_report(&mut self, heard: &ReportSummary) {
        self.reported_at = heard.sent_at;
        if heard.restarted {
            self.clear();
        }
    }

    /// Ends tick number `tick`, which must have had its full length, and judges the probes of the one before.
    /// It goes on unless as long has passed at the other end, since a switch that is stalled holds up its wires too.
    pub fn tick(&mut self, tick: u32, tuning: &DetectorTuning) {
        if !self.reported_at.is_after(self.began_at, tuning.tick * 3 / 4) {
            return;
        }
        self.began_at = self.reported_at;
        self.newer ^= 1;
        let block = &mut self.blocks[usize::from(self.newer)];
        // Only a probe that another has overtaken can be missed.
        let last = block.iter().rposition(|&word| word != 0).filter(|_| self.excused_ticks == 0);
        for (place, word) in block[..last.map_or(0, |last| last + 1)].iter().enumerate() {
            let frames = if Some(place) == last { 64 - word.leading_zeros() } else { 64 };
            let lost = (frames - word.count_ones()) as i32;
            // Empty words are left out, so that a long run counts only at its ends.
            if *word != 0 {
                self.score.add(Sample { frames, lost, gaps: (lost > 0).into() });
            }
        }
        block.fill(0);
        self.firsts[usize::from(self.newer)] = self.next.unwrap_or_default();
        self.excused_ticks = self.excused_ticks.saturating_sub(1);
        self.score.tick(tick, tuning.threshold);
    }

    /// Whether the link has been found lossy, and has not since shown that to be over or below 0.5%.
    pub fn has_failed(&self) -> bool {
        self.score.has_failed()
    }

    /// Whether nothing is known against the link.
    pub fn is_clear(&self) -> bool {
        self.score.is_clear()
    }

    /// Adds its finding and its order to a report.
    pub fn amend(&self, fields: &mut ReportFields, tuning: &DetectorTuning) {
        let sent = self.next.unwrap_or_default().wrapping_sub(self.firsts[usize::from(self.newer)]);
        let wanted = if self.has_failed() { 0 } else { self.score.order(false, tuning).small };
        let small = u32::from(wanted).min(BLOCK_PROBES).saturating_sub(sent) as u16;
        fields.order = fields.order.max(ProbeRequest { small, full: 0 });
        fields.misses_probes = self.has_failed();
    }
}
