//! Notices a direction that carries nothing, as BFD does (RFC 5880). Counters cannot: they cross the same link.
//!
//! A process may be stalled for seconds while its link is fine. So the way in is dead only if not even
//! the far port's keepalives arrive, and the way out only if fresh reports keep saying that nothing has. Reports that
//! were queued may all date from one instant, so they get as long as a full queue takes.

use graywire_wire::{Direction, Symptom};

use crate::{DetectorTuning, Finding};

/// How long one direction has shown no progress.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
struct Stall {
    /// Ticks with no frame at all.
    empty: u8,
    /// Ticks with no report, though no keepalive said that the far end had nothing to send: a fault
    /// that takes only small frames, or nearly all.
    unreported: u16,
}

impl Stall {
    fn is_dead(&self, empty_ticks: u16, tuning: &DetectorTuning) -> bool {
        u16::from(self.empty) > empty_ticks.min(254)
            || self.unreported > tuning.unreported_ticks.max(empty_ticks)
    }
}

/// Half the shortest hold-down, at the usual tick.
const LONG_AWAY_TICKS: u8 = 64;

const FRAME_IN: u8 = 1;
const COUNTED_IN: u8 = 2;
const REPORT_IN: u8 = 4;
const FRAME_OUT: u8 = 8;
const REPORT_OUT: u8 = 16;
/// Unlike the others, this lasts until reports have crossed both ways.
const LOSS: u8 = 32;
/// A report that met no queue, and so tells of the present.
const PROMPT_IN: u8 = 64;
/// This lasts until the carrier is back.
const NO_CARRIER: u8 = 128;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct SilenceDetector {
    inbound: Stall,
    outbound: Stall,
    /// The far end's count of frames received, as it last reported it.
    peer_received: u16,
    /// What has been seen since the last tick.
    seen: u8,
    /// Ticks with no report, whatever the reason.
    away_ticks: u8,
}

impl SilenceDetector {
    /// A valid frame arrived, `counted` unless it was a keepalive.
    #[inline]
    pub fn handle_frame(&mut self, counted: bool) {
        self.seen |= FRAME_IN | if counted { COUNTED_IN } else { 0 };
    }

    pub fn handle_carrier(&mut self, up: bool) {
        self.seen = self.seen & !NO_CARRIER | if up { 0 } else { NO_CARRIER };
    }

    /// A fresh report arrived, whose sender has had a new one from this end if `answered`.
    pub fn handle_report(&mut self, peer_received: u16, answered: bool, was_queued: bool) {
        let moved = self.peer_received != peer_received;
        self.peer_received = peer_received;
        self.seen |= REPORT_IN
            | if was_queued { 0 } else { PROMPT_IN }
            | if moved { FRAME_OUT } else { 0 }
            | if answered { FRAME_OUT | REPORT_OUT } else { 0 };
    }

    /// A report showed that frames are missing, or cannot show that none are.
    pub fn handle_loss(&mut self) {
        self.seen |= LOSS;
    }

    /// Whether reports have crossed both ways in this tick, and no frame has been lost since they last did.
    pub fn is_intact(&self) -> bool {
        self.seen & (REPORT_OUT | LOSS) == REPORT_OUT
    }

    /// Whether nothing but keepalives has come in this tick, as from a process that is paused.
    pub fn is_idle(&self) -> bool {
        self.seen & COUNTED_IN == 0
    }

    /// Whether this tick has brought no answer, though a link that loses reports would not have gone long without.
    pub fn awaits_answer(&self, tuning: &DetectorTuning) -> bool {
        let unanswered_ticks = self.inbound.unreported.max(self.outbound.unreported);
        self.seen & REPORT_OUT == 0 && unanswered_ticks < tuning.silence_ticks
    }

    /// The whole ticks of a silence on the way in that has ended in this tick, if there were no more than `most`.
    pub fn ended_stall(&self, most: u16, tuning: &DetectorTuning) -> Option<u8> {
        let Stall { empty, .. } = self.inbound;
        let is_stall = u16::from(empty) > tuning.gap_ticks && !self.inbound.is_dead(most, tuning);
        (is_stall && self.seen & FRAME_IN != 0).then_some(empty)
    }

    /// Ends a tick, and returns whether reports crossed both ways in it.
    pub fn tick(&mut self) -> bool {
        let seen = core::mem::take(&mut self.seen);
        let saw = |what: u8| seen & what != 0;
        let age = |ticks: u8, ended: bool| if ended { 0 } else { ticks.saturating_add(1) };
        self.inbound.empty = age(self.inbound.empty, saw(FRAME_IN));
        self.away_ticks = age(self.away_ticks, saw(REPORT_IN));
        if saw(REPORT_IN) {
            self.inbound.unreported = 0;
            if saw(PROMPT_IN | FRAME_OUT) {
                self.outbound.empty = age(self.outbound.empty, saw(FRAME_OUT));
            }
            let waited = self.outbound.unreported.saturating_add(1);
            self.outbound.unreported = if saw(REPORT_OUT) { 0 } else { waited };
        } else if saw(COUNTED_IN) || !saw(FRAME_IN) {
            self.inbound.unreported = self.inbound.unreported.saturating_add(1);
        } else if self.was_away() {
            // Short outages must not add up for as long as a process is stopped.
            self.inbound.unreported = self.inbound.unreported.saturating_sub(1);
        }
        self.seen = seen & NO_CARRIER | if saw(REPORT_OUT) { 0 } else { seen & LOSS };
        saw(REPORT_OUT)
    }

    /// Whether the far end had long said nothing when this tick began.
    pub fn was_away(&self) -> bool {
        self.away_ticks >= LONG_AWAY_TICKS
    }

    /// Whether the last two ticks brought no report.
    pub fn missed_reports(&self) -> bool {
        self.away_ticks >= 2
    }

    /// Forgets the silence so far.
    pub fn excuse(&mut self) {
        (self.inbound, self.outbound) = Default::default();
    }

    /// Which way is dead, if either, given which way `outward` is and the `most` ticks that one may be empty.
    pub fn dead(&self, outward: Direction, most: u16, tuning: &DetectorTuning) -> Option<Finding> {
        if self.seen & NO_CARRIER != 0 {
            Some(Finding::dead(Symptom::NoCarrier, Direction::Both))
        } else if self.inbound.is_dead(most, tuning) {
            Some(Finding::dead(Symptom::Silent, outward.reversed()))
        } else {
            self.outbound.is_dead(most, tuning).then(|| Finding::dead(Symptom::Silent, outward))
        }
    }
}
