//! Gives the colours' DSCPs up to other traffic that uses them, and tries again when that has long been gone.
//!
//! The neighbour erases them for a moment after each clash, so the wait grows with each relapse. It must end, though:
//! another link's colours look just the same, and they leak for a moment when its agent is killed.

use super::config::SECOND_TICKS;

/// The wait is four times as long each time, from 4 s up to 4.6 hours.
const MOST_RELAPSES: u8 = 7;
/// A relapse is forgiven after an hour without one.
const FORGIVE_AFTER_S: u16 = 3600;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub struct Clashes {
    /// The low bits of the programs' count.
    count: u8,
    /// How many there have been lately; negative while it waits.
    relapses: i8,
    /// Until it tries again, or until a relapse is forgiven.
    seconds_left: u16,
    ticks: u8,
}

impl Clashes {
    /// Whether colours are given up.
    pub fn is_waiting(&self) -> bool {
        self.relapses < 0
    }

    /// Takes the count of frames that other traffic has sent with those DSCPs.
    pub fn handle_count(&mut self, count: u32) {
        if std::mem::replace(&mut self.count, count as u8) != count as u8 {
            if !self.is_waiting() {
                self.relapses = -(self.relapses + 1).min(MOST_RELAPSES as i8);
            }
            self.seconds_left = 1 << (2 * self.relapses.unsigned_abs());
        }
    }

    pub fn tick(&mut self) {
        self.ticks = (self.ticks + 1) % SECOND_TICKS;
        if self.ticks > 0 {
            return;
        }
        self.seconds_left = self.seconds_left.saturating_sub(1);
        if self.seconds_left == 0 {
            self.relapses =
                if self.is_waiting() { -self.relapses } else { (self.relapses - 1).max(0) };
            self.seconds_left = FORGIVE_AFTER_S;
        }
    }
}
