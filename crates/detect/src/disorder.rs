//! How many frames a link has lately had out of order, in one byte.

/// Counts up to this are exact, and larger ones are rounded up to a step.
const EXACT: u32 = 192;
const STEP: u32 = 64;

/// Up to 4,224 frames. A fast link that reorders keeps thousands of small ones in the air.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Disorder(u8);

impl Disorder {
    pub fn of(frames: u32) -> Self {
        let code = frames.min(EXACT) + frames.saturating_sub(EXACT).div_ceil(STEP);
        Self(code.try_into().unwrap_or(u8::MAX))
    }

    pub fn frames(self) -> u32 {
        let code = u32::from(self.0);
        code.min(EXACT) + code.saturating_sub(EXACT) * STEP
    }

    pub fn is_any(self) -> bool {
        self.0 > 0
    }

    /// Raises it to at least so many `frames`.
    pub fn raise(&mut self, frames: u32) {
        self.0 = self.0.max(Self::of(frames).0);
    }

    /// Forgets half, and returns how many frames that was.
    pub fn halve(&mut self) -> u32 {
        let before = self.frames();
        *self = Self::of(before / 2);
        before - self.frames()
    }
}
