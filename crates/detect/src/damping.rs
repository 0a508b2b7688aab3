//! Flap damping, as for routes (RFC 2439): leave service at once, and return slowly.
//!
//! A link that has been found faulty must then stay clean for a *hold-down*, which is some four times as
//! long after each relapse. So a link that flaps stays out, and one that fails only under real traffic
//! costs the job ever less. Relapses are forgiven one by one while the link serves.

use core::time::Duration;

use graywire_wire::{Direction, LinkFault, Symptom};

use crate::DetectorTuning;

/// The third is short enough that a link returns within 20 s even if a third of its ticks go unseen.
const HOLDS_S: [u8; 5] = [1, 4, 12, 60, 255];
const FORGIVE_AFTER: Duration = Duration::from_secs(60);
const ALL_PPM: u32 = 1_000_000;
/// A link that was dead has revived once it has worked for this long.
const REVIVED_AFTER: Duration = Duration::from_millis(50);
/// Each further revival in one hold-down takes so many times as long.
const REVIVAL_BACKOFF: u32 = 8;
/// What it then counts as losing: so much less than any gray link that it is preferred to one, and that going gray is news.
const REVIVED_PPM: u32 = 100;

/// Whether one loss exceeds another by so much that hosts must be told.
pub fn loses_far_more(loss_ppm: u32, other_ppm: u32) -> bool {
    loss_ppm > other_ppm.saturating_mul(16)
}

/// Something found wrong in one tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding {
    /// What.
    pub symptom: Symptom,
    /// Which way.
    pub direction: Direction,
    /// The share of frames lost, in millionths.
    pub loss_ppm: u32,
}

impl Finding {
    /// A finding that nothing gets through.
    pub fn dead(symptom: Symptom, direction: Direction) -> Self {
        Self { symptom, direction, loss_ppm: ALL_PPM }
    }

    /// As a verdict states it.
    pub fn with_hold(self, hold_ms: u32) -> LinkFault {
        LinkFault {
            symptom: self.symptom,
            direction: self.direction,
            loss_ppm: self.loss_ppm,
            delay_us: 0,
            hold_ms,
        }
    }

    /// Hosts choose among faulty links by their loss, so a great change is worth a new verdict.
    fn is_far_from(&self, earlier: &Self) -> bool {
        let (now, then) = (self.loss_ppm, earlier.loss_ppm);
        match self.symptom {
            Symptom::Slow => false,
            Symptom::VerySlow => earlier.symptom == Symptom::Slow,
            // A link is silent for a while as it becomes late, and in each stall.
            Symptom::Late => matches!(earlier.symptom, Symptom::Silent | Symptom::Stalling),
            Symptom::Stalling => earlier.symptom == Symptom::Silent,
            _ => loses_far_more(now.max(then), now.min(then)),
        }
    }
}

/// A [`Finding`] in five bytes, since a port has no more.
#[derive(Clone, Copy, Debug)]
struct PackedFinding(Symptom, Direction, [u8; 3]);

/// No loss needs the last byte's upper half. It counts the link's revivals since it left service.
const LOSS_BITS: u8 = 4;
/// After so many, a link would have to work for longer than any hold-down.
const MOST_REVIVALS: u8 = 5;

impl PackedFinding {
    fn new(finding: Finding, revivals: u8) -> Self {
        let [low, middle, high, _] = finding.loss_ppm.min(ALL_PPM).to_le_bytes();
        Self(finding.symptom, finding.direction, [low, middle, high | revivals << LOSS_BITS])
    }

    fn revivals(self) -> u8 {
        self.2[2] >> LOSS_BITS
    }

    fn unpack(self) -> Finding {
        let Self(symptom, direction, [low, middle, high]) = self;
        Finding {
            symptom,
            direction,
            loss_ppm: u32::from_le_bytes([low, middle, high % (1 << LOSS_BITS), 0]),
        }
    }
}

/// Whether something is in service, and its record.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub struct Damping {
    finding: Option<PackedFinding>,
    /// Out of service, the clean ticks that it still owes. In service, the ticks until a removal is
    /// forgiven.
    ticks_left: u16,
    removals: u8,
}

impl Damping {
    /// Why it is out of service, if it is.
    pub fn fault(&self) -> Option<LinkFault> {
        Some(self.finding?.unpack().with_hold(self.hold().as_millis() as u32))
    }

    /// Whether it is in service.
    #[inline]
    pub fn is_healthy(&self) -> bool {
        self.finding.is_none()
    }

    /// Whether it is in the last `ticks` of a hold-down.
    pub fn returns_within(&self, ticks: u16) -> bool {
        !self.is_healthy() && self.ticks_left <= ticks
    }

    /// Whether it is out of service, but has been clean for half the shortest hold-down.
    pub fn is_recovering(&self, tuning: &DetectorTuning) -> bool {
        let half_ticks = tuning.ticks_in(Duration::from_secs(HOLDS_S[0].into()) / 2);
        !self.is_healthy() && self.clean_ticks(tuning) >= half_ticks
    }

    /// How much of its hold-down it has served.
    pub(crate) fn clean_ticks(&self, tuning: &DetectorTuning) -> u16 {
        self.hold_ticks(tuning).saturating_sub(self.ticks_left)
    }

    /// Takes it out of service, or starts its hold-down again. Returns whether the verdict changed.
    pub fn fail(&mut self, finding: Finding, tuning: &DetectorTuning) -> bool {
        if self.is_healthy() {
            self.removals = (self.removals + 1).min(HOLDS_S.len() as u8);
        }
        self.ticks_left = self.hold_ticks(tuning);
        let changed = self.finding.is_none_or(|earlier| finding.is_far_from(&earlier.unpack()));
        if changed {
            // A very slow link's queue can silence it, and it must not then revive as if it were sound.
            let revivals = self.finding.map_or(0, |it| match it.unpack().symptom {
                Symptom::VerySlow => MOST_REVIVALS,
                _ => it.revivals(),
            });
            self.finding = Some(PackedFinding::new(finding, revivals));
        }
        changed
    }

    /// Goes on from another's [`fault`](Self::fault), with the whole of its hold-down to serve.
    pub fn adopt(&mut self, fault: Option<LinkFault>, tuning: &DetectorTuning) {
        (self.finding, self.ticks_left) = (None, tuning.ticks_in(FORGIVE_AFTER));
        if let Some(LinkFault { symptom, direction, loss_ppm, hold_ms, .. }) = fault {
            self.removals = 0;
            self.hold_for_at_least(Duration::from_millis(hold_ms.into()));
            self.fail(Finding { symptom, direction, loss_ppm }, tuning);
        }
    }

    /// Makes the hold-down of a removal that is about to come last for `span`, as if there had been relapses.
    pub(crate) fn hold_for_at_least(&mut self, span: Duration) {
        let is_short = |&&hold_s: &&u8| Duration::from_secs(hold_s.into()) < span;
        if self.is_healthy() {
            self.removals = self.removals.max(HOLDS_S.iter().filter(is_short).count() as u8);
        }
    }

    /// Credits a tick in which it was seen to work. It returns to service only in one that leaves it
    /// `above_suspicion`. Returns whether it did.
    pub fn credit(&mut self, above_suspicion: bool, tuning: &DetectorTuning) -> bool {
        self.ticks_left = self.ticks_left.saturating_sub(1);
        if self.ticks_left > 0 || !(self.is_healthy() || above_suspicion) {
            return false;
        }
        self.ticks_left = tuning.ticks_in(FORGIVE_AFTER);
        if self.is_healthy() {
            self.removals = self.removals.saturating_sub(1);
        }
        self.set(None)
    }

    /// Tells a link that was dead and works again from one that still is, for a server that has no better.
    /// It stays out of service. Each revival takes longer than the last, so a link that flaps soon
    /// makes no more news. Returns whether it revived.
    pub fn revive(&mut self, tuning: &DetectorTuning) -> bool {
        let Some(packed) = self.finding.filter(|it| it.revivals() < MOST_REVIVALS) else {
            return false;
        };
        let (finding, revivals) = (packed.unpack(), packed.revivals());
        let wait = REVIVED_AFTER * REVIVAL_BACKOFF.pow(revivals.into());
        let has_revived =
            finding.loss_ppm == ALL_PPM && self.clean_ticks(tuning) >= tuning.ticks_in(wait);
        if has_revived {
            let revived = Finding { loss_ppm: REVIVED_PPM, ..finding };
            self.finding = Some(PackedFinding::new(revived, revivals + 1));
        }
        has_revived
    }

    /// Sets the verdict with no regard to holds. Returns whether it left service or returned.
    pub(crate) fn set(&mut self, finding: Option<Finding>) -> bool {
        let changed = self.is_healthy() != finding.is_none();
        if changed {
            self.finding = finding.map(|it| PackedFinding::new(it, 0));
        }
        changed
    }

    fn hold_ticks(&self, tuning: &DetectorTuning) -> u16 {
        tuning.ticks_in(self.hold()).max(tuning.proof_ticks + 1)
    }

    fn hold(&self) -> Duration {
        Duration::from_secs(HOLDS_S[usize::from(self.removals.saturating_sub(1))].into())
    }
}
