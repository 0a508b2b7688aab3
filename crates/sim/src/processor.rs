//! What computing costs in a scale model.
//!
//! Each wake-up keeps a rank busy for the price of what it did. What it sends leaves that much later, and it
//! does not wake again before. Where more ranks are busy than there are cores, all of them slow down alike.

use std::ops::AddAssign;
use std::time::Duration;

use graywire_scenario::Scenario;
use graywire_wire::{Rate, Time};

/// In nanoseconds, as `scripts/calibrate-model` found them. They include the kernel and the switches.
/// Inputs go with the other counts too closely for it to tell their cost apart.
const PRICES: Work<f64> = Work {
    wakes: 30_900.0,
    frames: 843.0,
    wire_bytes: 2.07,
    local_messages: 19_500.0,
    input_bytes: 0.0,
    output_bytes: 0.038,
};

/// The machine that the prices are of, and the most that it can carry as real processes.
const CORES: f64 = 32.0;
const MOST_RANKS: u32 = 512;
const MOST_RATE: Rate = Rate(1_000_000_000);
/// Beyond that a rank has a core of its own, which is to its NIC as one of those is to a NIC of this rate.
const MATCHED_RATE: Rate = Rate(400_000_000);

/// An engine copies this much of a result in one turn.
const TURN_BYTES: f64 = (1 << 20) as f64;
/// A switch's process sends what is due once in this many frames' time, within these limits.
const TICK_FRAMES: usize = 4;
const TICK_LIMITS: [Duration; 2] = [Duration::from_micros(50), Duration::from_millis(1)];
/// For about how long a busy spell counts toward the crowding.
const MEMORY: Duration = Duration::from_millis(2);

/// What ranks have done, in the original's frames and bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Work<T = u64> {
    /// Times that they ran.
    pub wakes: T,
    /// Frames sent and received.
    pub frames: T,
    /// The bytes of those.
    pub wire_bytes: T,
    /// Messages to other ranks of their servers.
    pub local_messages: T,
    /// Bytes of callers' inputs that they fetched and folded.
    pub input_bytes: T,
    /// Bytes of results that they copied to their callers.
    pub output_bytes: T,
}

impl<T> Work<T> {
    fn into_array(self) -> [T; 6] {
        let Self { wakes, frames, wire_bytes, local_messages, input_bytes, output_bytes } = self;
        [wakes, frames, wire_bytes, local_messages, input_bytes, output_bytes]
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.wakes += other.wakes;
        self.frames += other.frames;
        self.wire_bytes += other.wire_bytes;
        self.local_messages += other.local_messages;
        self.input_bytes += other.input_bytes;
        self.output_bytes += other.output_bytes;
    }
}

/// The cores that all ranks run on.
#[derive(Debug)]
pub(crate) struct Processors {
    /// How many times as fast they are as those that were measured.
    speed: f64,
    /// Where the fabric is processes on the same cores, how often a switch sends.
    pub tick: Option<Duration>,
    /// How many ranks have lately been busy at once.
    crowd: f64,
}

impl Processors {
    pub fn new(scenario: &Scenario) -> Self {
        let (fabric, scale) = (&scenario.fabric, scenario.scale);
        let rate = fabric.nic_rate.0.saturating_mul(scale.bytes.into());
        let is_one_machine = rate <= MOST_RATE.0 && fabric.topology.ranks() <= MOST_RANKS;
        let tick = fabric.nic_rate.time_for(scale.frames_bytes(TICK_FRAMES, fabric.frame_bytes));
        Self {
            speed: if is_one_machine {
                1.0
            } else {
                (rate as f64 / MATCHED_RATE.0 as f64).max(1.0)
            },
            tick: is_one_machine.then(|| tick.clamp(TICK_LIMITS[0], TICK_LIMITS[1])),
            crowd: 0.0,
        }
    }

    /// How long `work` takes just now.
    pub fn time_for(&self, work: Work) -> Duration {
        let items = work.into_array().into_iter().zip(PRICES.into_array());
        let ns: f64 = items.map(|(count, price)| count as f64 * price).sum();
        Duration::from_nanos((ns / self.speed * (self.crowd / CORES).max(1.0)) as u64)
    }

    /// The most bytes of results that a rank copies before it sees to its NIC again.
    pub fn turn_bytes(&self) -> u64 {
        (TURN_BYTES * self.speed) as u64
    }

    /// When a frame that is due `at` reaches a rank. Each rail's leaf has a beat of its own.
    pub fn arrival(tick: Duration, at: Time, nic: u32) -> Time {
        let tick = tick.as_nanos() as u64;
        let phase = u64::from(nic) * tick * 3 / 8 % tick;
        Time(at.0.saturating_add((tick + phase - at.0 % tick) % tick))
    }

    /// Learns that in a round of this `length` the ranks became `busy` for so long in all.
    pub fn handle_round(&mut self, length: Duration, busy: Duration) {
        if self.tick.is_some() {
            self.crowd += busy.div_duration_f64(MEMORY);
            self.crowd /= 1.0 + length.div_duration_f64(MEMORY);
        }
    }
}
