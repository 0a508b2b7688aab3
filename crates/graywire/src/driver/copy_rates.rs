//! How long a result takes to copy out: as on a usual machine, or as the last one took here if that was longer.

use std::time::Duration;

use graywire_engine::Buffers;
use graywire_shm::mapping::is_resident;
use graywire_wire::Time;

/// A smaller result is copied in less than a turn.
const LEAST_COUNTED_BYTES: usize = 1 << 20;
/// A smaller one takes too few turns to be timed by them.
const LEAST_TIMED_BYTES: usize = 32 << 20;
/// What a busy core can be counted on to copy in a second, to pages that have to be faulted in and to those that are there.
const USUAL_RATES: [f64; 2] = [5e8, 2e9];
/// The next copy may be so much slower than the last.
const HEADROOM: f64 = 1.25;
/// The rest of a longer turn was a pause or a long wait for a core, which says nothing of copying.
const LONGEST_TURN: Duration = Duration::from_millis(100);

/// Where a large result goes.
#[derive(Clone, Copy)]
pub struct Output {
    bytes: usize,
    is_resident: bool,
}

impl Output {
    pub fn of(buffers: &mut dyn Buffers) -> Option<Self> {
        if buffers.lengths()[1] < LEAST_COUNTED_BYTES || buffers.device().is_some() {
            return None;
        }
        // To ask for a shared buffer's output might make it copy itself.
        let output = if buffers.as_shared().is_some() { buffers.input() } else { buffers.output() };
        let samples = [1, 3, 5].map(|sixths| &output[output.len() / 6 * sixths]);
        Some(Self { bytes: output.len(), is_resident: samples.into_iter().all(is_resident) })
    }
}

#[derive(Default)]
pub struct CopyRates {
    /// For each kind of page, the seconds that a byte last took.
    measured: [f64; 2],
    /// For how long the engine has been copying since a large result was last handed over.
    spent: Duration,
    /// When the last turn began, if it had a copy to go on with.
    copying_at: Option<Time>,
}

impl CopyRates {
    pub fn time_to_fill(&self, output: Option<Output>) -> Duration {
        let Some(Output { bytes, is_resident }) = output else { return Duration::ZERO };
        let (kind, bytes) = (usize::from(is_resident), bytes as f64);
        let measured = bytes * self.measured[kind] * HEADROOM;
        Duration::from_secs_f64(measured.max(bytes / USUAL_RATES[kind]))
    }

    pub fn handle_turn(&mut self, now: Time, is_copying: bool) {
        let last = std::mem::replace(&mut self.copying_at, is_copying.then_some(now));
        self.spent += last.map_or(Duration::ZERO, |last| (now - last).min(LONGEST_TURN));
    }

    /// A failure forgets the measurement, which may be its cause, and which only a success could correct.
    pub fn handle_end(&mut self, output: Output, is_ok: bool) {
        let spent = std::mem::take(&mut self.spent);
        let measured = &mut self.measured[usize::from(output.is_resident)];
        if !is_ok {
            *measured = 0.0;
        } else if output.bytes >= LEAST_TIMED_BYTES {
            *measured = spent.as_secs_f64() / output.bytes as f64;
        }
    }
}
