//! For how long a flow that has lost frames sends no train.
//!
//! Cargo fills its datagrams, and frames do not. So a path may carry every frame and no train, and
//! trains that never arrive are tried ever less often.

/// How many frames a flow sends one by one after a loss. At 0.5% it hardly ever gets so far.
const CLEAN_FRAMES: u32 = 1024;
const MOST_DOUBLINGS: u32 = 8;

#[derive(Default)]
pub(crate) struct Probation {
    /// How many more frames must go with no loss.
    frames: u32,
    /// How many tries of trains have failed since one last arrived.
    failures: u32,
}

impl Probation {
    pub fn is_over(&self) -> bool {
        self.frames == 0
    }

    pub fn handle_frame(&mut self) {
        self.frames = self.frames.saturating_sub(1);
    }

    pub fn handle_loss(&mut self, has_trains: bool) {
        self.failures += u32::from(has_trains && self.is_over());
        self.frames = CLEAN_FRAMES << self.failures.saturating_sub(1).min(MOST_DOUBLINGS);
    }

    /// Learns that a train has arrived.
    pub fn handle_arrival(&mut self) {
        self.failures = 0;
    }
}
