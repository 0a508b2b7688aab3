//! A host's own verdict on its link, for when the leaf is dead and cannot give one.
//!
//! The lease runs out if the leaf is silent for too long. On an overloaded machine a live leaf is
//! silent too, and to leave it would only add to the load. So if the host is being kept waiting too, a silence
//! that ends just in time lengthens the lease for a while.
//!
//! Time for which the driver knows that an emulated link was not being carried does not count at all. That
//! includes the time before its leaf has started.

use core::time::Duration;

use graywire_wire::{Direction, LinkFault, Symptom};

use crate::{Damping, DetectorTuning, Finding};

/// The longest lease.
const LONGEST: Duration = Duration::from_secs(1);
/// The lease is at least this many times the longest recent stall.
const STALL_MARGIN: u16 = 3;
/// A stall is remembered as one tick shorter after each this many.
const FORGET_TICKS: u8 = 128;

#[derive(Debug, Default)]
pub(crate) struct HostLease {
    damping: Damping,
    quiet_ticks: u16,
    stall_ticks: u16,
    age_ticks: u8,
    /// For how many more ticks the machine is taken for overloaded.
    overloaded_ticks: u8,
    no_carrier: bool,
    /// Whether this tick's silence is not the leaf's doing.
    excused: bool,
    /// Changes of mind made, and how many of them have been polled.
    changes: u32,
    polled: u32,
}

impl HostLease {
    /// The leaf has shown that its notices would get through.
    #[inline]
    pub fn renew(&mut self, met_before: bool) {
        self.excused = false;
        let quiet_ticks = core::mem::take(&mut self.quiet_ticks);
        let is_stall = met_before && self.overloaded_ticks > 0 && self.damping.is_healthy();
        if is_stall && quiet_ticks > self.stall_ticks {
            self.stall_ticks = quiet_ticks;
        }
    }

    /// A stall is known only once it has lasted a while, and its beginning was no more the leaf's doing.
    pub fn excuse(&mut self) {
        (self.excused, self.quiet_ticks) = (true, self.quiet_ticks.min(1));
    }

    /// The host itself has missed a tick.
    pub fn note_overload(&mut self) {
        self.overloaded_ticks = FORGET_TICKS;
    }

    pub fn handle_carrier(&mut self, up: bool, tuning: &DetectorTuning) {
        self.no_carrier = !up;
        if !up {
            self.fail(Finding::dead(Symptom::NoCarrier, Direction::Both), tuning);
        }
    }

    /// Gives a verdict even if nothing has changed, to replace one that an earlier process left.
    pub fn speak_up(&mut self) {
        self.changes = self.changes.max(1);
    }

    /// Ends a tick. While the leaf is silent, a host's ticks are a quarter longer than the leaf's.
    pub fn tick(&mut self, tuning: &DetectorTuning) {
        if core::mem::take(&mut self.excused) {
            return;
        }
        let usual = tuning.lease_ticks - tuning.lease_ticks.div_ceil(5);
        let wanted = self.stall_ticks.saturating_mul(STALL_MARGIN);
        let heard = self.quiet_ticks == 0 && !self.no_carrier;
        if self.quiet_ticks >= wanted.min(tuning.ticks_in(LONGEST)).max(usual) {
            self.fail(Finding::dead(Symptom::Silent, Direction::Down), tuning);
        } else if heard && (self.damping.credit(true, tuning) || self.damping.revive(tuning)) {
            self.changes += 1;
        }
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        self.overloaded_ticks = self.overloaded_ticks.saturating_sub(1);
        self.age_ticks = (self.age_ticks + 1) % FORGET_TICKS;
        self.stall_ticks = self.stall_ticks.saturating_sub((self.age_ticks == 0).into());
    }

    /// The latest change of mind and its number, if it has not been polled.
    pub fn poll_change(&mut self) -> Option<(u32, Option<LinkFault>)> {
        let polled = core::mem::replace(&mut self.polled, self.changes);
        (polled != self.changes).then(|| (self.changes, self.damping.fault()))
    }

    fn fail(&mut self, finding: Finding, tuning: &DetectorTuning) {
        self.changes += u32::from(self.damping.fail(finding, tuning));
    }
}
