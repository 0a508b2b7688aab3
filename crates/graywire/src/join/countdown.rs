//! One timeout for waits that follow one another.

use std::time::{Duration, Instant};

/// A timeout that has begun to run.
#[derive(Clone, Copy)]
pub struct Countdown {
    pub whole: Duration,
    began: Instant,
}

impl Countdown {
    pub fn start(whole: Duration) -> Self {
        Self { whole, began: Instant::now() }
    }

    pub fn endless() -> Self {
        Self::start(Duration::MAX)
    }

    pub fn rest(self) -> Duration {
        self.whole.saturating_sub(self.began.elapsed())
    }
}
