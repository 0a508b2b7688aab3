//! Whether a link has room for many full-size probes.
//!
//! An interface may claim more speed than its wire has, as behind a policer, and such a wire would be
//! condemned for what the probes' own bursts lose. So the largest burst is tried first, while the link
//! is calm, and what it loses is not held against the link.

/// A link may lose a few of the burst for another reason, and is then tried again. A narrow one loses more.
const TRIALS: u8 = 3;
const MOST_LOST_BY_CHANCE: u32 = 32;
/// Trials are this many rounds apart, which also keeps an agent's ports from all having theirs at once.
const ROUNDS_APART: u32 = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct Width(u8);

impl Width {
    /// The other bits count the trials that have failed.
    const WIDE: u8 = 0x80;
    const ON_TRIAL: u8 = 0x40;

    pub fn is_wide(self) -> bool {
        self.0 == Self::WIDE
    }

    pub fn is_on_trial(self) -> bool {
        self.0 & Self::ON_TRIAL != 0
    }

    /// Makes the round of this `number` a trial, if one is due.
    pub fn offer(&mut self, number: u32) {
        if self.0 < TRIALS && number.is_multiple_of(ROUNDS_APART) {
            self.0 |= Self::ON_TRIAL;
        }
    }

    pub fn end_trial(&mut self, lost: u32) {
        self.0 = match lost {
            0 => Self::WIDE,
            1..=MOST_LOST_BY_CHANCE => (self.0 & !Self::ON_TRIAL) + 1,
            _ => TRIALS,
        };
    }
}
