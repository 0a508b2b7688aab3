//! Measures the processor's time that sending a probe takes, for the prober's budget.

use std::time::Duration;

use graywire_verbs::processor_time;
use graywire_wire::FrameKind;

/// Fewer probes are heartbeats, whose time is mostly the system call's.
const LEAST_PROBES: u32 = 4;

/// Follows one batch.
#[derive(Default)]
pub struct SendTimer {
    probes: u32,
    has_others: bool,
}

impl SendTimer {
    pub fn note(&mut self, frame: &[u8]) {
        match FrameKind::of(frame) {
            Some(FrameKind::HostProbe) => self.probes += 1,
            _ => self.has_others = true,
        }
    }

    /// Runs `send`. If the batch is all trains of probes or echoes, returns what each of those took.
    pub fn time(self, send: impl FnOnce()) -> Option<Duration> {
        let began = (!self.has_others && self.probes >= LEAST_PROBES).then(processor_time);
        send();
        began.map(|began| processor_time().saturating_sub(began) / self.probes)
    }
}
