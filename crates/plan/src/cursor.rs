//! How far a plan has been written, and how it is dealt.

/// The most shares that a call can be dealt into.
pub const MOST_SHARES: usize = 16;

/// Where a part of a plan begins. The default is the start of a plan of one share.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    /// How many iterations and tasks came before it.
    pub(crate) iterations: usize,
    pub(crate) tasks: usize,
    /// How many elements of an all-reduce those had, in each share.
    pub(crate) elements: [usize; MOST_SHARES],
    pub(crate) last_share: usize,
    pub(crate) may_hold: bool,
}

impl Cursor {
    /// The start of a plan whose rounds are dealt in turn to so many `shares`, up to [`MOST_SHARES`].
    /// That changes no sum, and all members must deal alike.
    pub fn dealing(shares: usize) -> Self {
        Self { last_share: shares.clamp(1, MOST_SHARES) - 1, ..Self::default() }
    }

    /// The same, for a member that `may_hold` its neighbours' staged pieces until other servers' sums
    /// have come, and so sum them all at once. No other member's plan depends on that.
    #[must_use]
    pub fn holding(self, may_hold: bool) -> Self {
        Self { may_hold, ..self }
    }

    /// The same, but with no more than so many `shares`.
    pub(crate) fn among(self, shares: usize) -> Self {
        Self { last_share: self.last_share.min(shares.saturating_sub(1)), ..self }
    }

    /// The share that a round falls to.
    pub(crate) fn share_of(&self, round: usize) -> u8 {
        (round % (self.last_share + 1)) as u8
    }
}
