//! The clock that the driver gives to the engine.

use std::time::Duration;

use graywire_wire::Time;
use nix::time::{ClockId, clock_gettime};

/// `CLOCK_MONOTONIC`, which stamps every event. All processes of a machine read it alike.
pub fn now() -> Time {
    let reading = clock_gettime(ClockId::CLOCK_MONOTONIC).map_or(Duration::ZERO, Duration::from);
    Time::ZERO + reading
}

/// How long this thread has run.
pub fn processor_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
}
